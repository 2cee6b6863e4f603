package dev.genlock.ingest.load;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the rows whose keys have the smallest hashes: a uniform sample of the distinct keys, in any
 * order of the rows. Thread-safe.
 */
final class RowSampler {
  private static final int MAX_ROW_COUNT = 256;
  private static final int MAX_BYTES = 2 << 20;

  private final TreeMap<Long, byte[]> blocksByHash = new TreeMap<>();
  private volatile long maxHash = Long.MAX_VALUE;
  private int byteCount;

  /** Offers the row on which {@code row} is positioned. */
  void addRow(long keyHash, RowBlockReader row) {
    // The upper bits choose the shard, and the sample must come from all shards.
    long hash = Long.reverse(keyHash);
    if (hash <= maxHash) {
      RowBlockWriter block = new RowBlockWriter(0);
      block.append(row.getTableId(), row);
      addBlock(hash, block.toByteArray());
    }
  }

  private synchronized void addBlock(long hash, byte[] block) {
    if (blocksByHash.putIfAbsent(hash, block) == null) {
      byteCount += block.length;
    }
    while (blocksByHash.size() > MAX_ROW_COUNT || byteCount > MAX_BYTES) {
      Map.Entry<Long, byte[]> removed = blocksByHash.pollLastEntry();
      byteCount -= removed.getValue().length;
      maxHash = Math.min(maxHash, removed.getKey() - 1);
    }
  }

  /** Returns the sample as one row block. */
  synchronized byte[] toBlock() {
    ByteBuffer block = ByteBuffer.allocate(byteCount);
    blocksByHash.values().forEach(block::put);
    return block.array();
  }
}
