package dev.genlock.harness.bench;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadView;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Replaces every source of a workload that does not stream, and probes the served versions. */
public final class NightlyRewrite {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final List<WorkloadView> views;
  private final List<Address> addresses;
  private final ClientOptions options;
  private final Instant asOf;
  private final Consumer<String> progress;

  /** Creates a rewrite whose rows are dated {@code asOf}. */
  public NightlyRewrite(
      Workload workload,
      List<Address> addresses,
      ClientOptions options,
      Instant asOf,
      Consumer<String> progress) {
    views = workload.getViews().stream().filter(view -> !view.isStreaming()).toList();
    this.addresses = addresses;
    this.options = options.withRequestTimeout(TIMEOUT).withWriteTimeout(TIMEOUT);
    this.asOf = asOf;
    this.progress = progress;
  }

  public int getSourceCount() {
    return views.size();
  }

  /**
   * Replaces {@code parallelism} sources at a time, and returns the number of rows. A source that
   * fails is reported to {@code progress}, and {@link #listOutdatedSources} then returns it.
   */
  public long replaceSources(int parallelism) {
    Queue<WorkloadView> pendingViews = new ConcurrentLinkedQueue<>(views);
    LongAdder rowCount = new LongAdder();
    long startNanos = System.nanoTime();
    Runnable replacePendingViews =
        () -> {
          try (GenlockClient client = GenlockClient.connect(addresses, options)) {
            Stream.generate(pendingViews::poll)
                .takeWhile(Objects::nonNull)
                .forEach(view -> rowCount.add(replaceSource(client, view, startNanos)));
          }
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(parallelism)) {
      Stream.generate(() -> CompletableFuture.runAsync(replacePendingViews, threads))
          .limit(parallelism)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return rowCount.sum();
  }

  private long replaceSource(GenlockClient client, WorkloadView view, long startNanos) {
    try {
      long rowCount = SnapshotLoad.replaceRows(client, view, Timestamps.toMicros(asOf), () -> {});
      progress.accept(
          String.format(
              Locale.ROOT,
              "%.1f s: %s has %,d new rows",
              (System.nanoTime() - startNanos) / 1e9,
              view.getSourceName(),
              rowCount));
      return rowCount;
    } catch (GenlockException | CompletionException error) {
      progress.accept(view.getSourceName() + " failed: " + error.getMessage());
      return 0;
    }
  }

  /** Returns the sources in which a probed key has no row dated {@code asOf}. */
  public List<String> listOutdatedSources() {
    try (GenlockClient client = GenlockClient.connect(addresses, options)) {
      return views.stream()
          .filter(view -> !isSnapshotServed(client, view))
          .map(WorkloadView::getSourceName)
          .toList();
    }
  }

  private boolean isSnapshotServed(GenlockClient client, WorkloadView view) {
    List<Map<String, Object>> keys = SnapshotLoad.listProbedKeys(view);
    try (FeatureReader reader = client.openViewReader(view.getName(), 1)) {
      FeatureBatch batch = reader.getVectors(keys);
      return IntStream.range(0, keys.size())
          .allMatch(i -> batch.getVector(i).getEventTimeMicros(0) == Timestamps.toMicros(asOf));
    }
  }
}
