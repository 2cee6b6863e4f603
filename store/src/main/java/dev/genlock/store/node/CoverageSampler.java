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
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.materialization.Materializer;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardView;
import dev.genlock.store.table.Table;
import dev.genlock.transform.StoredColumn;
import dev.genlock.transform.ViewProjector;
import dev.genlock.transform.ViewTransform;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Estimates the fresh rows and the stored bytes of views, for one status request. */
final class CoverageSampler {
  /** Enough for a size, which every status request asks for. */
  private static final int SIZE_SAMPLE_ROW_COUNT = 16;

  /** Divided among the scans of one request, so that the reply precedes the request's timeout. */
  private static final long MAX_SCAN_BYTES = 128 << 20;

  private final long clusterTimeMicros;
  private final EventLoop loop;
  private final NodeSession session;
  private final Materializer materializer;
  private final RegistryMessage.StatusRequest request;
  private final IdentityHashMap<ShardView, Sample> samples = new IdentityHashMap<>();
  private final Map<Integer, ViewProjector> projectorsByViewId = new HashMap<>();
  private int scanCount;
  private long[] scratch = new long[0];
  private byte[] viewRow = new byte[256];

  /** {@code meanStoredBytes} is over the rows that have the view's derived columns. */
  private record Sample(@Nullable FreshRowScan scan, double meanStoredBytes) {
    static final Sample EMPTY = new Sample(null, 0);
  }

  CoverageSampler(
      EventLoop loop,
      NodeSession session,
      Materializer materializer,
      RegistryMessage.StatusRequest request) {
    this.loop = loop;
    this.session = session;
    this.materializer = materializer;
    this.request = request;
    clusterTimeMicros = request.sampleCoverage() ? session.getClusterTimeMicros() : 0;
  }

  /** Adds a step for each requested view of the shards that the node leads. */
  void addSteps(SamplingTasks tasks, ReplicaSet replicas) {
    for (ShardReplica replica : replicas.getAll()) {
      if (replica.isLeading()) {
        ShardState state = replica.getState();
        for (ShardView view :
            StatusCollector.select(state.getViews(), request.viewIds(), state::findView)) {
          scanCount++;
          tasks.addStep(sampledRows -> startSample(tasks, replicas, state, view, sampledRows));
        }
      }
    }
  }

  private void startSample(
      SamplingTasks tasks,
      ReplicaSet replicas,
      ShardState state,
      ShardView view,
      RowBlockWriter sampledRows) {
    Sample sample = takeSample(state, view, sampledRows);
    samples.put(view, sample);
    if (sample.scan != null) {
      addScanStep(tasks, replicas, state, view, sample.scan);
    }
  }

  /** Between two steps, the table may be replaced or freed, and then its scan is discarded. */
  @SuppressWarnings("ReferenceEquality")
  private void addScanStep(
      SamplingTasks tasks,
      ReplicaSet replicas,
      ShardState state,
      ShardView view,
      FreshRowScan scan) {
    Table table = state.findRows(view.getSourceId());
    tasks.addStep(
        page -> {
          ShardReplica replica = replicas.find(state.getShardId());
          if (replica == null || replica.getState().findRows(view.getSourceId()) != table) {
            samples.remove(view);
          } else if (scan.scanPage(page, MAX_SCAN_BYTES / scanCount)) {
            addScanStep(tasks, replicas, state, view, scan);
          }
        });
  }

  /**
   * Uses the view's sample, or reads one page if its shard's primary or table has changed since.
   */
  NodeStatus.View describeView(ShardState state, ShardView view) {
    Sample sample = samples.get(view);
    if (sample == null) {
      sample = takeSample(state, view, new RowBlockWriter());
      if (sample.scan != null) {
        sample.scan.scanPage(new RowBlockWriter(), MAX_SCAN_BYTES / Math.max(1, scanCount));
      }
    }
    long sourceRowCount = Objects.requireNonNull(state.findRows(view.getSourceId())).getRowCount();
    long rowCount =
        Math.min(
            sourceRowCount, materializer.getBackfilledRowCount(state.getShardId(), view.getId()));
    long byteCount = Math.round(rowCount * sample.meanStoredBytes);
    FreshRowScan scan = sample.scan;
    if (scan == null) {
      return new NodeStatus.View(
          view.getId(), rowCount, byteCount, request.sampleCoverage() ? 0 : -1);
    }

    return new NodeStatus.View(
        view.getId(),
        rowCount,
        byteCount,
        scan.estimateValidRowCount(),
        scan.estimateFailedRowCount(),
        scan.computeTruncationVariance());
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
    if (!transform.getStoredColumns().isEmpty()) {
      table.sample(loop.getRandom(), Math.min(rowCount, SIZE_SAMPLE_ROW_COUNT), 0, sampledRows);
    }
    return new Sample(
        request.sampleCoverage() && !generation.definition().isAggregate()
            ? createScan(generation, transform, table)
            : null,
        measureStoredBytes(transform, sampledRows));
  }

  private FreshRowScan createScan(ViewGeneration view, ViewTransform transform, Table table) {
    RowLayout layout = transform.getOutputLayout();
    ViewProjector projector =
        projectorsByViewId.computeIfAbsent(view.id(), _ -> createProjector(transform));
    long maxStalenessMicros = Staleness.getMaxStalenessMicros(view.definition());
    return new FreshRowScan(
        table,
        row ->
            !RowHeader.isTombstone(row.getBuffer(), row.getRowOffset())
                && !Staleness.isStale(
                    RowHeader.getEventTimeMicros(row.getBuffer(), row.getRowOffset()),
                    maxStalenessMicros,
                    clusterTimeMicros),
        row -> hasFailedFeature(projector, layout, row));
  }

  private boolean hasFailedFeature(ViewProjector projector, RowLayout layout, RowBlockReader row) {
    boolean failed = !tryProject(projector, row);
    for (int column = 0; !failed && column < layout.getColumnCount(); column++) {
      failed = layout.isError(viewRow, 0, column);
    }
    return failed;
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
