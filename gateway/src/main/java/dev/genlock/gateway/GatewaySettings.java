package dev.genlock.gateway;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import java.util.List;

/**
 * The settings of a gateway.
 *
 * @param listenAddress the address to bind; port 0 selects a free port
 * @param storeAddresses the client addresses of some store nodes, which supply the others
 */
public record GatewaySettings(Address listenAddress, List<Address> storeAddresses) {
  public GatewaySettings {
    storeAddresses = List.copyOf(storeAddresses);
    if (storeAddresses.isEmpty()) {
      throw GenlockException.invalidArgument(
          "storeAddresses is empty; name at least one store node");
    }
  }

  /** Returns settings that accept connections from this machine only. */
  public static GatewaySettings onLoopback(int port, List<Address> storeAddresses) {
    return new GatewaySettings(new Address("127.0.0.1", port), storeAddresses);
  }
}
