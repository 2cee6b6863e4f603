package dev.genlock.cli.cluster;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.history.node.HistoryNode;
import dev.genlock.location.DataLocation;
import dev.genlock.location.LocalLocation;
import dev.genlock.protocol.security.NodeCredentials;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Starts a history node and its HTTP port. */
final class HistoryServer {
  private HistoryServer() {}

  /** Makes a local path absolute, because other processes read it too. */
  static DataLocation parseLocation(String text) {
    DataLocation location = DataLocation.parse(text);
    return location instanceof LocalLocation(Path path)
        ? DataLocation.of(path.toAbsolutePath().normalize())
        : location;
  }

  static HistoryNode start(
      Address address,
      List<Address> storeAddresses,
      String output,
      @Nullable NodeCredentials credentials) {
    DataLocation location = parseLocation(output);
    // The port is bound first, so that a node that cannot start does not fence the running one.
    CompletableFuture<HistoryNode> started = new CompletableFuture<>();
    PrometheusMeterRegistry meters = MetricsEndpoint.createMeterRegistry();
    MetricsEndpoint.start(address, credentials, meters, started::isDone);
    GenlockClient client =
        connectClient(
            storeAddresses,
            ClientOptions.DEFAULT.withCredentials(
                credentials == null ? null : credentials.createClientCredentials()));
    NodeCredentials.useClusterTime(credentials, client::getClusterTimeMicros);
    started.complete(
        HistoryNode.start(
            client,
            location,
            URI.create((credentials == null ? "http://" : "https://") + address),
            meters));
    return started.join();
  }

  /** Waits for store nodes that start later. */
  private static GenlockClient connectClient(List<Address> addresses, ClientOptions options) {
    while (true) {
      try {
        return GenlockClient.connect(addresses, options);
      } catch (GenlockException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        LoggerFactory.getLogger(HistoryServer.class).warn(e.getMessage());
      }
    }
  }
}
