package dev.genlock.gateway.monitoring;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.client.ClientCounters;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.gateway.http.Authentication;
import dev.genlock.gateway.http.ErrorReplies;
import dev.genlock.gateway.read.ReadLoops;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.function.ToDoubleFunction;

/**
 * /health and /metrics. They bypass the router's admission limit, so they answer under overload.
 */
public final class MonitoringRoutes {
  private static final MediaType PROMETHEUS_TEXT =
      MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

  /** A gateway refuses the rows that are within its skew of their {@code max_staleness}. */
  private static final long MAX_HEALTHY_SKEW_MILLIS = 5000;

  private final ReadLoops loops;
  private final GenlockClient client;
  private final PrometheusMeterRegistry meters;
  private final ClusterMetrics clusterMetrics;

  public MonitoringRoutes(ReadLoops loops, PrometheusMeterRegistry meters) {
    this.loops = loops;
    client = loops.listClients().getFirst();
    this.meters = meters;
    clusterMetrics = new ClusterMetrics(client, meters);
  }

  public void register(ServerBuilder builder) {
    new JvmMemoryMetrics().bindTo(meters);
    new ProcessorMetrics().bindTo(meters);
    Gauge.builder("genlock.gateway.epoch", client, GenlockClient::getEpoch).register(meters);
    registerCounter("vectors", ClientCounters::vectorCount);
    registerCounter("read.rows", ClientCounters::readRowCount);
    registerCounter("read.stale.rows", ClientCounters::staleRowCount);
    registerCounter("read.messages", ClientCounters::readMessageCount);
    registerCounter("read.hedges", ClientCounters::hedgeCount);
    registerCounter("read.retries", ClientCounters::readRetryCount);
    registerCounter("written.rows", ClientCounters::writtenRowCount);
    registerCounter("write.retries", ClientCounters::writeRetryCount);
    builder.route().get("/health").head("/health").build((context, request) -> getHealth());
    builder.route().get("/metrics").build((context, request) -> getMetrics(context));
  }

  private HttpResponse getMetrics(ServiceRequestContext context) {
    try {
      Authentication.getPrincipal(context).checkMonitor();
    } catch (GenlockException e) {
      return ErrorReplies.create(e.getCode(), e.getMessage()).toHttpResponse();
    }
    return HttpResponse.of(
        () -> {
          clusterMetrics.refresh();
          return HttpResponse.of(HttpStatus.OK, PROMETHEUS_TEXT, meters.scrape());
        },
        context.blockingTaskExecutor());
  }

  private HttpResponse getHealth() {
    long skewMillis = client.getClockSkewMicros() / 1000;
    if (Math.abs(skewMillis) > MAX_HEALTHY_SKEW_MILLIS) {
      return ErrorReplies.create(
              ErrorCode.CLOCK_SKEW,
              "the gateway's clock is %d ms %s cluster time"
                  .formatted(Math.abs(skewMillis), skewMillis > 0 ? "ahead of" : "behind"))
          .toHttpResponse();
    }
    return loops.isConnected()
        ? HttpResponse.of(HttpStatus.OK, MediaType.JSON, "{\"status\":\"ready\"}")
        : ErrorReplies.create(ErrorCode.UNAVAILABLE, "no store node with a lease is connected")
            .toHttpResponse();
  }

  private void registerCounter(String name, ToDoubleFunction<ClientCounters> counter) {
    FunctionCounter.builder(
            "genlock.gateway." + name,
            loops,
            source ->
                source.listClients().stream()
                    .map(GenlockClient::getCounters)
                    .mapToDouble(counter)
                    .sum())
        .register(meters);
  }
}
