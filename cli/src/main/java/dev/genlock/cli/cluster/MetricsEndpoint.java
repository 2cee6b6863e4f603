package dev.genlock.cli.cluster;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.security.NodeCredentials;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics}, {@code /health} and {@code /live} for every role but the gateway. */
final class MetricsEndpoint {
  private MetricsEndpoint() {}

  /** Returns a registry that already holds the JVM's memory, collector and CPU meters. */
  static PrometheusMeterRegistry createMeterRegistry() {
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    new JvmMemoryMetrics().bindTo(meters);
    new JvmGcMetrics().bindTo(meters);
    new ProcessorMetrics().bindTo(meters);
    return meters;
  }

  /** Listens on {@code address} until the process exits. */
  static HttpServer start(
      Address address,
      @Nullable NodeCredentials credentials,
      PrometheusMeterRegistry meters,
      BooleanSupplier isReady) {
    HttpServer server;
    try {
      server = createServer(new InetSocketAddress(address.host(), address.port()), credentials);
    } catch (IOException error) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE, "cannot listen on " + address + ": " + error.getMessage(), error);
    }
    if (credentials != null) {
      Gauge.builder(
              "genlock.certificate.expiry.seconds", () -> credentials.getExpiry().getEpochSecond())
          .register(meters);
    }
    server.createContext(
        "/metrics",
        exchange -> {
          try {
            NodeCredentials.getAuthenticator(credentials)
                .authenticateHeader(exchange.getRequestHeaders().getFirst("Authorization"))
                .checkMonitor();
          } catch (GenlockException error) {
            sendText(
                exchange,
                error.getCode() == ErrorCode.UNAUTHENTICATED ? 401 : 403,
                error.getMessage() + "\n");
            return;
          }
          sendText(exchange, 200, meters.scrape());
        });
    addProbe(server, "/health", isReady);
    addProbe(server, "/live", () -> true);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    return server;
  }

  /** Answers {@code path} with 200 or 503, without authentication. */
  static void addProbe(HttpServer server, String path, BooleanSupplier isReady) {
    server.createContext(
        path,
        exchange -> {
          boolean ready = isReady.getAsBoolean();
          sendText(exchange, ready ? 200 : 503, ready ? "ready\n" : "not ready\n");
        });
  }

  private static HttpServer createServer(
      InetSocketAddress address, @Nullable NodeCredentials credentials) throws IOException {
    // The JDK's server has no other way to set its limits.
    System.setProperty("jdk.httpserver.maxConnections", "128");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    if (credentials == null) {
      return HttpServer.create(address, 0);
    }
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(credentials.createHttpsContext()));
    return server;
  }

  static void sendText(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
