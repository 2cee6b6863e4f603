package dev.genlock.harness.bench;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.workload.Oracle;
import dev.genlock.harness.workload.RowEncoder;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** One replace load of the oracle's rows into the source of a workload's view. */
final class SnapshotLoad {
  private static final int THREAD_COUNT = 6;
  private static final int PROBED_KEY_COUNT = 256;

  private SnapshotLoad() {}

  /**
   * Returns the row count, once every shard serves the rows dated {@code snapshotMicros}.
   *
   * @param beforeSeal runs when all rows are saved, and none is served yet
   */
  static long replaceRows(
      GenlockClient client, WorkloadView view, long snapshotMicros, Runnable beforeSeal) {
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
              THREAD_COUNT,
              () -> new Sink(load, writer.getSource().id()),
              _ -> {})[0];
      beforeSeal.run();
      load.seal();
      return rowCount;
    }
  }

  /** Returns evenly spaced keys that have a row in the source of {@code view}. */
  static List<Map<String, Object>> listProbedKeys(WorkloadView view) {
    int keyCount = view.getEntity().spec().keyCount();
    return LongStream.range(0, PROBED_KEY_COUNT)
        .map(index -> index * keyCount / PROBED_KEY_COUNT)
        .filter(key -> Oracle.isCovered(view, key))
        .mapToObj(view.getEntity()::createKeyFields)
        .toList();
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
