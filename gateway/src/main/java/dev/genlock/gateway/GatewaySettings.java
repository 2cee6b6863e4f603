package dev.genlock.gateway;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.security.NodeCredentials;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a gateway.
 *
 * @param listenAddress the address to bind; port 0 selects a free port
 * @param storeAddresses the client addresses of some store nodes, which supply the others
 * @param credentials null for a gateway without TLS and tokens
 */
public record GatewaySettings(
    Address listenAddress, List<Address> storeAddresses, @Nullable NodeCredentials credentials) {
  /** Creates settings without credentials. */
  public GatewaySettings(Address listenAddress, List<Address> storeAddresses) {
    this(listenAddress, storeAddresses, null);
  }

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
