package dev.genlock.ingest.load;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A summary of the rows of a load, independent of the order of blocks. Thread-safe. */
final class RowStatistics {
  /** One key in this many is remembered, to estimate the number of distinct keys. */
  private static final int KEY_SAMPLING_INTERVAL = 1024;

  private final AtomicLong rowCount = new AtomicLong();
  private final AtomicLong rowBytes = new AtomicLong();

  private final AtomicLong newestEventTimeMicros = new AtomicLong(Long.MIN_VALUE);
  private final Set<Long> sampledKeyHashes = ConcurrentHashMap.newKeySet();

  private final RowSampler sampler = new RowSampler();

  private final @Nullable EventRuns eventRuns;

  RowStatistics(SourceDefinition source) {
    eventRuns = source.isEventSource() ? new EventRuns(source) : null;
  }

  void addBlock(RowBlockWriter block) {
    byte[] bytes = block.getBuffer();
    long newestMicros = Long.MIN_VALUE;
    long byteCount = 0;
    for (RowBlockReader row = new RowBlockReader(bytes, 0, block.size()); row.next(); ) {
      long eventMicros = RowHeader.getEventTimeMicros(bytes, row.getRowOffset());
      newestMicros = Math.max(newestMicros, eventMicros);
      if (eventRuns != null && !RowHeader.isTombstone(bytes, row.getRowOffset())) {
        eventRuns.addEvent(eventMicros);
      }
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
  }

  long getRowCount() {
    return rowCount.get();
  }

  /** Returns {@code Long.MIN_VALUE} if there are no rows. */
  long getNewestEventTimeMicros() {
    return newestEventTimeMicros.get();
  }

  /** Returns {@link EventRuns#listStarts}, which is empty unless the rows hold events. */
  NavigableSet<Long> listEventRunStarts() {
    return eventRuns == null ? new TreeSet<>() : eventRuns.listStarts();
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
