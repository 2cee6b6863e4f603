package dev.genlock.store.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.control.RowSample;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.table.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a {@link RowSample.Request} from the shards that this node leads. */
final class SourceSampler {
  private SourceSampler() {}

  static @Nullable RowSample takeSample(
      ClusterImage image, ReplicaSet replicas, RowSample.@Nullable Request request) {
    SourceGeneration source = request == null ? null : image.sources().get(request.sourceId());
    Keyspace keyspace = source == null ? null : image.keyspaces().get(source.keyspaceId());
    if (request == null || keyspace == null) {
      return null;
    }
    // A scan follows the keys' hashes, so its first rows are a uniform sample.
    RowBlockWriter rows = new RowBlockWriter();
    for (int shardId : keyspace.shardIds()) {
      Table table = findTable(replicas, shardId, request.sourceId());
      int missingCount = request.rowCount() - rows.getRowCount();
      if (table != null && missingCount > 0 && rows.size() < RowSample.MAX_BYTES) {
        long byteCount = missingCount * SamplingTasks.getMeanRowBytes(table);
        table.scan(
            0,
            (int) Math.min(byteCount, RowSample.MAX_BYTES - rows.size()),
            request.sourceId(),
            rows);
      }
    }
    int storedKeyCount = 0;
    for (byte[] key : request.keys()) {
      long keyHash = KeyHash.compute(key, 0, key.length);
      Table table = findTable(replicas, keyspace.getShardId(keyHash), request.sourceId());
      storedKeyCount += table != null && table.contains(keyHash, key, 0, key.length) ? 1 : 0;
    }
    return new RowSample(DerivedColumns.removeColumns(rows), storedKeyCount);
  }

  /** Returns the largest of the loops' samples, with the stored keys of all, or null if none. */
  static @Nullable RowSample mergeSamples(List<RowSample> samples) {
    return samples.stream()
        .reduce(
            (first, second) ->
                new RowSample(
                    first.rows().length >= second.rows().length ? first.rows() : second.rows(),
                    first.storedKeyCount() + second.storedKeyCount()))
        .orElse(null);
  }

  private static @Nullable Table findTable(ReplicaSet replicas, int shardId, int sourceId) {
    ShardReplica replica = replicas.find(shardId);
    ShardTable table =
        replica != null && replica.isLeading() ? replica.getState().findTable(sourceId) : null;
    return table == null ? null : table.getRows();
  }
}
