package dev.genlock.gateway.console;

import dev.genlock.gateway.http.Router;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * The recent latency of this gateway's reads and writes, from the differences between samples of
 * its request timers. Quantiles are interpolated within a histogram bucket. Thread-safe.
 */
public final class LatencyHistory {
  public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_SAMPLE_COUNT = 180;
  private static final Set<String> SUCCESS_STATUSES = Set.of("200", "OK");

  /** The requests that ended in the interval before {@code time}. Without any, quantiles are 0. */
  record Sample(
      Instant time, long requestCount, long failureCount, double p50Millis, double p99Millis) {}

  record Reply(List<Sample> reads, List<Sample> writes) {}

  /** Counts since the gateway started. Each bucket counts the requests up to its bound. */
  private static final class Totals {
    final SortedMap<Double, Long> countsByBoundMillis = new TreeMap<>();
    long requestCount;
    long failureCount;
  }

  private final MeterRegistry meters;
  private final Series reads =
      new Series(".*/(vectors|packed-vectors|get-online-features|GetVectors|GetOnlineFeatures)");
  private final Series writes =
      new Series(".*/(rows|push|write-to-online-store|WriteRows|WriteKeyedRows)");

  public LatencyHistory(MeterRegistry meters) {
    this.meters = meters;
  }

  public void register(Router router) {
    router
        .allowAnyRole()
        .addGet(
            "/v1/latency",
            List.of(),
            request -> {
              request.getPrincipal().checkMonitor();
              return getSamples();
            });
  }

  /** Must be called once per {@link #SAMPLE_INTERVAL}. */
  public synchronized void recordSample() {
    Instant now = Instant.now();
    reads.addSample(now);
    writes.addSample(now);
  }

  synchronized Reply getSamples() {
    return new Reply(List.copyOf(reads.samples), List.copyOf(writes.samples));
  }

  private final class Series {
    private final Pattern routes;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private Totals previous = new Totals();

    Series(String routes) {
      this.routes = Pattern.compile(routes);
    }

    void addSample(Instant time) {
      Totals current = readTotals();
      if (samples.size() == MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
      samples.add(
          new Sample(
              time,
              current.requestCount - previous.requestCount,
              current.failureCount - previous.failureCount,
              estimateQuantile(current, 0.5),
              estimateQuantile(current, 0.99)));
      previous = current;
    }

    private Totals readTotals() {
      Totals totals = new Totals();
      for (Timer timer :
          meters.find(Router.TIMER_NAME).tag("route", routes.asMatchPredicate()).timers()) {
        HistogramSnapshot snapshot = timer.takeSnapshot();
        totals.requestCount += snapshot.count();
        if (!SUCCESS_STATUSES.contains(timer.getId().getTag("status"))) {
          totals.failureCount += snapshot.count();
        }
        for (CountAtBucket bucket : snapshot.histogramCounts()) {
          totals.countsByBoundMillis.merge(
              bucket.bucket(TimeUnit.MILLISECONDS), (long) bucket.count(), Long::sum);
        }
      }
      return totals;
    }

    /** Returns the highest bound for a quantile that lies above all buckets. */
    private double estimateQuantile(Totals current, double quantile) {
      double rank = quantile * (current.requestCount - previous.requestCount);
      if (rank == 0) {
        return 0;
      }
      double lowerMillis = 0;
      long lowerCount = 0;
      for (Map.Entry<Double, Long> bucket : current.countsByBoundMillis.entrySet()) {
        long count =
            bucket.getValue() - previous.countsByBoundMillis.getOrDefault(bucket.getKey(), 0L);
        if (count >= rank) {
          double fraction = (rank - lowerCount) / (count - lowerCount);
          return lowerMillis + fraction * (bucket.getKey() - lowerMillis);
        }
        lowerMillis = bucket.getKey();
        lowerCount = count;
      }
      return lowerMillis;
    }
  }
}
