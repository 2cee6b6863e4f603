package dev.genlock.gateway.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.linecorp.armeria.server.Server;
import dev.genlock.gateway.http.MemoryBudget;
import dev.genlock.gateway.http.Router;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyHistoryTest {
  private final MeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Router router = new Router(Server.builder(), meters, new MemoryBudget(1, 1));
  private final LatencyHistory history = new LatencyHistory(meters);

  @Test
  void sampleCoversOnlyItsOwnIntervalAndKindOfRequest() {
    recordRequests("/v1/vectors", "200", 1000, 60_000);
    history.recordSample();
    recordRequests("/v1/vectors", "200", 60, 7);
    recordRequests("/genlock.v1.FeatureService/GetVectors", "OK", 38, 7);
    recordRequests("/feast/get-online-features", "503", 2, 2000);
    recordRequests("/v1/status", "200", 500, 300);
    recordRequests("/feast/push", "200", 3, 20);
    history.recordSample();
    history.recordSample();

    List<LatencyHistory.Sample> reads = history.getSamples().reads();
    assertEquals(10_000, reads.get(0).p50Millis());
    assertEquals(100, reads.get(1).requestCount());
    assertEquals(2, reads.get(1).failureCount());
    assertThat(reads.get(1).p50Millis()).isBetween(5.0, 10.0);
    assertThat(reads.get(1).p99Millis()).isBetween(1000.0, 10_000.0);
    assertEquals(new LatencyHistory.Sample(reads.get(2).time(), 0, 0, 0, 0), reads.get(2));
    assertEquals(3, history.getSamples().writes().get(1).requestCount());
  }

  @Test
  void historyKeepsFifteenMinutes() {
    for (int i = 0; i < 200; i++) {
      history.recordSample();
    }

    assertEquals(
        Duration.ofMinutes(15),
        LatencyHistory.SAMPLE_INTERVAL.multipliedBy(history.getSamples().reads().size()));
  }

  private void recordRequests(String route, String status, int count, long millis) {
    for (int i = 0; i < count; i++) {
      router.createTimer(route, status).record(Duration.ofMillis(millis));
    }
  }
}
