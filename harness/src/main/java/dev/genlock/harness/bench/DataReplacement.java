package dev.genlock.harness.bench;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.workload.Oracle;
import dev.genlock.harness.workload.RowEncoder;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.launcher.cluster.Polling;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Replaces all rows of the workload's first source by a new snapshot, and rolls that back. The
 * snapshot is dated at its start, so the checks of the read load hold throughout.
 */
final class DataReplacement {
  private static final int LOAD_THREAD_COUNT = 6;
  private static final int PROBED_KEY_COUNT = 256;
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(5);

  /** Long enough for the replaced version to leave memory, so that the rollback reads the disk. */
  private static final Duration ROLLBACK_DELAY = Duration.ofSeconds(30);

  private final WorkloadView view;
  private final GenlockClient client;
  private final EventLog events;
  private final long snapshotMicros;
  private volatile Phase phase = Phase.LOADING;

  /** What a read may return, if it begins and ends in the phase. */
  private enum Phase {
    LOADING,
    SEALING,
    SERVED,
    ROLLING_BACK,
    RESTORED,
    ENDED
  }

  DataReplacement(Workload workload, GenlockClient client, EventLog events) {
    this.client = client;
    this.events = events;
    view = workload.getViews().getFirst();
    snapshotMicros = client.getClusterTimeMicros();
  }

  void run() {
    CompletableFuture<Boolean> probe =
        CompletableFuture.supplyAsync(
            () -> events.runStep("the probe of the data versions", this::probeVersions),
            Thread.ofPlatform().name("bench-probe").daemon()::start);
    if (events.runStep("the replace load", this::replaceRows)) {
      Polling.waitFor(ROLLBACK_DELAY);
      events.runStep("the rollback", this::rollBack);
      Polling.waitFor(Duration.ofSeconds(1));
    }
    phase = Phase.ENDED;
    probe.join();
  }

  private String replaceRows() {
    long startNanos = System.nanoTime();
    Instant asOf = Timestamps.toInstant(snapshotMicros);
    SourceWriter writer = client.openWriter(view.getSourceName(), 1, null);
    AdminRequest.BeginReplace request =
        new AdminRequest.BeginReplace(view.getSourceName(), 1, asOf, asOf, 0, 0, null, List.of());
    try (ReplaceLoad load =
        client.getDataVersionClient().beginReplace(writer, request, AdminOptions.DEFAULT)) {
      long rowCount =
          InitialRows.writeAll(
              List.of(view),
              snapshotMicros,
              LOAD_THREAD_COUNT,
              () -> new Sink(load, writer.getSource().id()),
              _ -> {})[0];
      phase = Phase.SEALING;
      load.seal();
      phase = Phase.SERVED;
      return String.format(
          Locale.ROOT,
          "%s replaced by %,d rows, at %,.0f rows/s",
          view.getSourceName(),
          rowCount,
          rowCount * 1e9 / (System.nanoTime() - startNanos));
    }
  }

  private String rollBack() {
    phase = Phase.ROLLING_BACK;
    client
        .getDataVersionClient()
        .rollBack(
            new AdminRequest.RollBackSource(view.getSourceName(), 1, null), AdminOptions.DEFAULT);
    phase = Phase.RESTORED;
    return view.getSourceName() + " rolled back";
  }

  /** Reads a few keys without pause, and fails if one shows a version too early or too late. */
  private String probeVersions() {
    int keyCount = view.getEntity().spec().keyCount();
    try (FeatureReader reader = client.openViewReader(view.getName(), 1)) {
      List<Map<String, Object>> keys =
          LongStream.range(0, PROBED_KEY_COUNT)
              .map(index -> index * keyCount / PROBED_KEY_COUNT)
              .filter(key -> Oracle.isCovered(view, key))
              .mapToObj(view.getEntity()::createKeyFields)
              .toList();
      boolean[] hasSwitched = new boolean[keys.size()];
      boolean[] hasReturned = new boolean[keys.size()];
      long rowCount = 0;
      for (Phase start = phase; start != Phase.ENDED; start = phase) {
        FeatureBatch batch = reader.getVectors(keys);
        Phase end = phase;
        for (int i = 0; i < keys.size(); i++, rowCount++) {
          int order = Long.compare(batch.getVector(i).getEventTimeMicros(0), snapshotMicros);
          boolean isWrong =
              order == 0
                  ? end == Phase.LOADING || start == Phase.RESTORED || hasReturned[i]
                  : order < 0
                      && end.compareTo(Phase.ROLLING_BACK) < 0
                      && (start == Phase.SERVED || hasSwitched[i]);
          if (isWrong) {
            throw new IllegalStateException(
                "%s has the %s version in phase %s"
                    .formatted(keys.get(i), order == 0 ? "new" : "old", start));
          }
          hasReturned[i] |= hasSwitched[i] && order < 0;
          hasSwitched[i] |= order == 0;
        }
        Polling.waitFor(PROBE_INTERVAL);
      }
      return String.format(Locale.ROOT, "%,d probed rows had a permitted data version", rowCount);
    }
  }

  private record Sink(ReplaceLoad load, int sourceId) implements InitialRows.Sink {
    @Override
    public RowEncoder createEncoder(WorkloadView view) {
      return new RowEncoder(view, Oracle.SOURCE, sourceId);
    }

    @Override
    public void writeBlock(WorkloadView view, RowBlockWriter block) {
      load.writeBlockAsync(block.toByteArray()).join();
    }

    @Override
    public void close() {}
  }
}
