package dev.genlock.ingest.load;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A summary of the rows of a load, independent of the order of blocks. Thread-safe. */
final class RowStatistics {
  /** One key in this many is remembered, to estimate the number of distinct keys. */
  private static final int KEY_SAMPLING_INTERVAL = 1024;

  private final AtomicLong rowCount = new AtomicLong();
  private final AtomicLong rowBytes = new AtomicLong();

  private final AtomicLong newestEventTimeMicros = new AtomicLong(Long.MIN_VALUE);
  private final AtomicLong oldestEventTimeMicros = new AtomicLong(Long.MAX_VALUE);
  private final Set<Long> sampledKeyHashes = ConcurrentHashMap.newKeySet();

  private final RowSampler sampler = new RowSampler();

  void addBlock(RowBlockWriter block) {
    byte[] bytes = block.getBuffer();
    long newestMicros = Long.MIN_VALUE;
    long oldestMicros = Long.MAX_VALUE;
    long byteCount = 0;
    for (RowBlockReader row = new RowBlockReader(bytes, 0, block.size()); row.next(); ) {
      long eventMicros = RowHeader.getEventTimeMicros(bytes, row.getRowOffset());
      newestMicros = Math.max(newestMicros, eventMicros);
      oldestMicros = Math.min(oldestMicros, eventMicros);
      byteCount += row.getKeyLength() + row.getRowLength();
      long hash = KeyHash.compute(bytes, row.getKeyOffset(), row.getKeyLength());
      // The retraction of an event is no valid row until it is copied to the groupings.
      if (!RowHeader.isTombstone(bytes, row.getRowOffset())
          || !EventKey.isEventKey(bytes, row.getKeyOffset(), row.getKeyLength())) {
        sampler.addRow(hash, row);
      }
      if (hash % KEY_SAMPLING_INTERVAL == 0) {
        sampledKeyHashes.add(hash);
      }
    }

    rowCount.addAndGet(block.getRowCount());
    rowBytes.addAndGet(byteCount);
    newestEventTimeMicros.accumulateAndGet(newestMicros, Math::max);
    oldestEventTimeMicros.accumulateAndGet(oldestMicros, Math::min);
  }

  long getRowCount() {
    return rowCount.get();
  }

  /** Returns {@code Long.MIN_VALUE} if there are no rows. */
  long getNewestEventTimeMicros() {
    return newestEventTimeMicros.get();
  }

  /** Returns {@code Long.MAX_VALUE} if there are no rows. */
  long getOldestEventTimeMicros() {
    return oldestEventTimeMicros.get();
  }

  long estimateKeyCount() {
    return Math.min(getRowCount(), (sampledKeyHashes.size() + 1L) * KEY_SAMPLING_INTERVAL);
  }

  /** Estimates the size of the distinct keys and their rows. */
  long estimateByteCount() {
    return rowBytes.get() / Math.max(1, getRowCount()) * estimateKeyCount();
  }

  /** Returns a row block with a uniform sample of the distinct keys. */
  byte[] getSampleRows() {
    return sampler.toBlock();
  }
}
