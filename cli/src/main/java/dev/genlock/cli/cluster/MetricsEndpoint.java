package dev.genlock.cli.cluster;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;

/** Serves {@code /metrics} and {@code /health} for a registry or store node. */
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
  static void start(Address address, PrometheusMeterRegistry meters, BooleanSupplier isReady) {
    HttpServer server;
    try {
      server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
    } catch (IOException error) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE, "cannot listen on " + address + ": " + error.getMessage(), error);
    }
    server.createContext("/metrics", exchange -> sendText(exchange, 200, meters.scrape()));
    server.createContext(
        "/health",
        exchange -> {
          boolean ready = isReady.getAsBoolean();
          sendText(exchange, ready ? 200 : 503, ready ? "ready\n" : "not ready\n");
        });
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
