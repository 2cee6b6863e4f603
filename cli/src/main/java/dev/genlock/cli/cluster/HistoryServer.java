package dev.genlock.cli.cluster;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.history.node.HistoryNode;
import dev.genlock.location.DataLocation;
import dev.genlock.location.LocalLocation;
import dev.genlock.protocol.admin.LogQuery;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.training.monitor.LogMonitor;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A running history node and its HTTP port. */
final class HistoryServer {
  private static final int MAX_QUERY_BYTES = 17 << 20;
  private static final int QUERY_DRAIN_SECONDS = 8;

  private final HistoryNode node;
  private final HttpServer endpoint;

  private HistoryServer(HistoryNode node, HttpServer endpoint) {
    this.node = node;
    this.endpoint = endpoint;
  }

  /** Makes a local path absolute, because other processes read it too. */
  static DataLocation parseLocation(String text) {
    DataLocation location = DataLocation.parse(text);
    return location instanceof LocalLocation(Path path)
        ? DataLocation.of(path.toAbsolutePath().normalize())
        : location;
  }

  static HistoryServer start(
      Address address,
      List<Address> storeAddresses,
      String output,
      @Nullable NodeCredentials credentials) {
    DataLocation location = parseLocation(output);
    // The port is bound first, so that a node that cannot start does not fence the running one.
    CompletableFuture<HistoryNode> started = new CompletableFuture<>();
    PrometheusMeterRegistry meters = MetricsEndpoint.createMeterRegistry();
    CompletableFuture<LogMonitor> monitor = started.thenApply(LogMonitor::new);
    HttpServer endpoint = MetricsEndpoint.start(address, credentials, meters, started::isDone);
    endpoint.createContext(LogQuery.PATH, exchange -> answerQuery(exchange, credentials, monitor));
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
    monitor.join().startGauges(meters);
    return new HistoryServer(started.join(), endpoint);
  }

  CompletableFuture<Void> getTermination() {
    return node.getTermination();
  }

  /** Finishes the queries in progress, and collects the reads that were logged until now. */
  void close() {
    try (node) {
      if (!node.getTermination().isDone()) {
        endpoint.stop(QUERY_DRAIN_SECONDS);
        node.publishRecentReads();
      }
    } catch (IOException | InterruptedException e) {
      LoggerFactory.getLogger(HistoryServer.class).warn("Cannot publish the logged reads", e);
    }
  }

  private static void answerQuery(
      HttpExchange exchange,
      @Nullable NodeCredentials credentials,
      CompletableFuture<LogMonitor> monitor)
      throws IOException {
    Object reply;
    try {
      reply = runQuery(exchange, credentials, monitor);
    } catch (GenlockException e) {
      reply = Refusal.fromException(e);
    } catch (IOException | InterruptedException e) {
      reply = new Refusal(ErrorCode.UNAVAILABLE, "cannot read the history: " + e);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(HistoryServer.class).error("A query of a feature log failed", e);
      reply = new Refusal(ErrorCode.INTERNAL, "internal error; see the history node's log");
    }
    MetricsEndpoint.sendText(
        exchange,
        reply instanceof Refusal ? 400 : 200,
        JsonCodec.getMapper().writeValueAsString(reply));
  }

  private static Object runQuery(
      HttpExchange exchange,
      @Nullable NodeCredentials credentials,
      CompletableFuture<LogMonitor> monitor)
      throws IOException, InterruptedException {
    Principal principal =
        NodeCredentials.getAuthenticator(credentials)
            .authenticateHeader(exchange.getRequestHeaders().getFirst("Authorization"));
    if (exchange.getRequestHeaders().containsKey("Origin")) {
      throw new GenlockException(
          ErrorCode.PERMISSION_DENIED, "a browser must send its request to a gateway");
    } else if (!monitor.isDone()) {
      throw new GenlockException(ErrorCode.UNAVAILABLE, "the history node is starting");
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_QUERY_BYTES);
    LogQuery query =
        MessageCodec.decodeRequest(FrameType.MESSAGE, body, 0, body.length, LogQuery.class);
    query.checkAccess(principal);
    return monitor.join().runQuery(query);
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
