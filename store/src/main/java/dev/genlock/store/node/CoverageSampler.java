package dev.genlock.store.node;

import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.Staleness;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.materialization.Materializer;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardView;
import dev.genlock.store.table.Table;
import dev.genlock.transform.StoredColumn;
import dev.genlock.transform.ViewProjector;
import dev.genlock.transform.ViewTransform;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;

/** Estimates the fresh rows and the stored bytes of views, for one status request. */
final class CoverageSampler {
  /** Enough for a size, which every status request asks for. */
  private static final int SIZE_SAMPLE_ROW_COUNT = 16;

  private final EventLoop loop;
  private final RegistrySession session;
  private final Materializer materializer;
  private final RegistryMessage.StatusRequest request;
  private final IdentityHashMap<ShardView, Sample> samples = new IdentityHashMap<>();
  private final Map<Integer, ViewProjector> projectorsByViewId = new HashMap<>();
  private long[] scratch = new long[0];
  private byte[] viewRow = new byte[256];

  /** {@code meanStoredBytes} is over the rows that have the view's derived columns. */
  private record Sample(double freshFraction, double meanStoredBytes) {
    static final Sample EMPTY = new Sample(0, 0);
  }

  CoverageSampler(
      EventLoop loop,
      RegistrySession session,
      Materializer materializer,
      RegistryMessage.StatusRequest request) {
    this.loop = loop;
    this.session = session;
    this.materializer = materializer;
    this.request = request;
  }

  /** Adds a step for each requested view of the shards that the node leads. */
  void addSteps(SamplingTasks tasks, ReplicaSet replicas) {
    for (ShardReplica replica : replicas.getAll()) {
      if (replica.isLeading()) {
        ShardState state = replica.getState();
        for (ShardView view :
            StatusCollector.select(state.getViews(), request.viewIds(), state::findView)) {
          tasks.addStep(sampledRows -> samples.put(view, takeSample(state, view, sampledRows)));
        }
      }
    }
  }

  /** Uses the view's sample, or takes one if the node has begun to lead its shard since. */
  NodeStatus.View describeView(ShardState state, ShardView view) {
    Sample sample =
        samples.computeIfAbsent(view, _ -> takeSample(state, view, new RowBlockWriter()));
    long sourceRowCount = Objects.requireNonNull(state.findRows(view.getSourceId())).getRowCount();
    long rowCount =
        Math.min(
            sourceRowCount, materializer.getBackfilledRowCount(state.getShardId(), view.getId()));
    return new NodeStatus.View(
        view.getId(),
        rowCount,
        Math.round(rowCount * sample.meanStoredBytes),
        request.sampleCoverage() ? Math.round(sourceRowCount * sample.freshFraction) : -1);
  }

  private Sample takeSample(ShardState state, ShardView view, RowBlockWriter sampledRows) {
    ViewGeneration generation = session.getImage().views().get(view.getId());
    ViewTransform transform = materializer.findTransform(view.getId());
    Table table = state.findRows(view.getSourceId());
    if (generation == null
        || transform == null
        || table == null
        || (!request.sampleCoverage() && transform.getStoredColumns().isEmpty())) {
      return Sample.EMPTY;
    }
    int rowCount = SamplingTasks.getSampleRowCount(table);
    table.sample(
        loop.getRandom(),
        request.sampleCoverage() ? rowCount : Math.min(rowCount, SIZE_SAMPLE_ROW_COUNT),
        0,
        sampledRows);
    return new Sample(
        request.sampleCoverage() ? measureFreshFraction(generation, transform, sampledRows) : 0,
        measureStoredBytes(transform, sampledRows));
  }

  /** A row with a failed expression does not count, so a broken transform cannot be promoted. */
  private double measureFreshFraction(
      ViewGeneration view, ViewTransform transform, RowBlockWriter sampledRows) {
    RowLayout layout = transform.getOutputLayout();
    ViewProjector projector =
        projectorsByViewId.computeIfAbsent(view.id(), _ -> createProjector(transform));
    long maxStalenessMicros = Staleness.getMaxStalenessMicros(view.definition());
    long clusterTimeMicros = session.getClusterTimeMicros();
    byte[] block =
        Arrays.copyOf(sampledRows.getBuffer(), sampledRows.size() + ViewProjector.PADDING);
    int freshCount = 0;
    for (RowBlockReader row = new RowBlockReader(block, 0, sampledRows.size()); row.next(); ) {
      int offset = row.getRowOffset();
      boolean fresh =
          !RowHeader.isTombstone(block, offset)
              && !Staleness.isStale(
                  RowHeader.getEventTimeMicros(block, offset),
                  maxStalenessMicros,
                  clusterTimeMicros)
              && tryProject(projector, row);
      for (int column = 0; fresh && column < layout.getColumnCount(); column++) {
        fresh = !layout.isError(viewRow, 0, column);
      }
      freshCount += fresh ? 1 : 0;
    }
    return (double) freshCount / Math.max(1, sampledRows.getRowCount());
  }

  private ViewProjector createProjector(ViewTransform transform) {
    if (scratch.length == 0) {
      scratch = ViewProjector.createScratch();
    }
    BitSet features = new BitSet();
    features.set(0, transform.getOutputLayout().getColumnCount());
    return transform.createProjector(features);
  }

  /** Returns false if the record lacks a derived column. */
  private boolean tryProject(ViewProjector projector, RowBlockReader row) {
    while (true) {
      int length =
          projector.project(
              row.getBuffer(), row.getRowOffset(), row.getRowLength(), viewRow, 0, scratch);
      if (length != ViewProjector.OUTPUT_FULL) {
        return length >= 0;
      }
      viewRow = new byte[2 * viewRow.length];
    }
  }

  private static double measureStoredBytes(ViewTransform transform, RowBlockWriter sampledRows) {
    long[] columnIds =
        transform.getStoredColumns().stream().mapToLong(StoredColumn::getId).toArray();
    byte[] block = sampledRows.getBuffer();
    long byteCount = 0;
    int rowCount = 0;
    for (RowBlockReader row = sampledRows.createReader(); row.next(); ) {
      int offset = row.getRowOffset();
      if (DerivedColumns.hasColumns(block, offset, row.getRowLength(), columnIds)) {
        rowCount++;
        int position = DerivedColumns.getStart(block, offset, row.getRowLength());
        for (int i = 0; i < columnIds.length && !RowHeader.isTombstone(block, offset); i++) {
          position =
              DerivedColumns.findColumnFrom(
                  block, position, DerivedColumns.getEnd(offset, row.getRowLength()), columnIds[i]);
          byteCount += DerivedColumns.getNextPosition(block, position) - position;
        }
      }
    }
    return (double) byteCount / Math.max(1, rowCount);
  }
}
