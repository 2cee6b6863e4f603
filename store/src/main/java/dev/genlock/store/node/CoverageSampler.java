package dev.genlock.store.node;

import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.Staleness;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.table.Table;
import java.util.IdentityHashMap;

/** Estimates the fresh rows of view tables for one status request. */
final class CoverageSampler {
  private final EventLoop loop;
  private final RegistrySession session;
  private final IdentityHashMap<Table, Sample> samples = new IdentityHashMap<>();

  private record Sample(int rowCount, int freshRowCount) {}

  CoverageSampler(EventLoop loop, RegistrySession session) {
    this.loop = loop;
    this.session = session;
  }

  /** Adds a step for each requested view of the shards that the node leads. */
  void addSteps(SamplingTasks tasks, ReplicaSet replicas, RegistryMessage.StatusRequest request) {
    for (ShardReplica replica : replicas.getAll()) {
      if (request.sampleCoverage() && replica.isLeading()) {
        ShardState state = replica.getState();
        for (ShardTable.View table :
            StatusCollector.select(
                state, state.getViews(), request.viewIds(), ShardTable.View.class)) {
          tasks.addStep(sampledRows -> sampleView(table, sampledRows));
        }
      }
    }
  }

  /** Uses the table's sample, or takes one if the node has begun to lead its shard since. */
  long estimateFreshRows(Table table, ViewGeneration view) {
    Sample sample =
        samples.computeIfAbsent(table, _ -> takeSample(table, view, new RowBlockWriter()));
    return sample.freshRowCount == 0
        ? 0
        : table.getRowCount() * sample.freshRowCount / sample.rowCount;
  }

  private void sampleView(ShardTable.View table, RowBlockWriter sampledRows) {
    ViewGeneration view = session.getImage().views().get(table.getId());
    if (view != null) {
      samples.put(table.getRows(), takeSample(table.getRows(), view, sampledRows));
    }
  }

  /** A row with a failed expression does not count, so a broken transform cannot be promoted. */
  private Sample takeSample(Table table, ViewGeneration view, RowBlockWriter sampledRows) {
    table.sample(loop.getRandom(), SamplingTasks.getSampleRowCount(table), 0, sampledRows);
    RowLayout layout = RowLayout.of(view.definition(), view.fingerprint());
    long maxStalenessMicros = Staleness.getMaxStalenessMicros(view.definition());
    long clusterTimeMicros = session.getClusterTimeMicros();
    byte[] block = sampledRows.getBuffer();
    int freshCount = 0;
    for (RowBlockReader rows = new RowBlockReader(block, 0, sampledRows.size()); rows.next(); ) {
      int offset = rows.getRowOffset();
      boolean fresh =
          !RowHeader.isTombstone(block, offset)
              && !Staleness.isStale(
                  RowHeader.getEventTimeMicros(block, offset),
                  maxStalenessMicros,
                  clusterTimeMicros);
      for (int column = 0; fresh && column < layout.getColumnCount(); column++) {
        fresh = !layout.isError(block, offset, column);
      }
      freshCount += fresh ? 1 : 0;
    }
    return new Sample(sampledRows.getRowCount(), freshCount);
  }
}
