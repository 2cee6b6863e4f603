package dev.genlock.store.archive;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveFiles.Block;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a node's scans are about to read. Read-ahead shares one limit, and beyond it each
 * scan holds only its current block, so scans never evict each other's blocks. A block leaves when
 * a scan has passed it, or when no scan has asked for it for a while.
 */
final class BlockCache {
  private static final int READ_AHEAD_BLOCK_COUNT = 16;
  private static final long MAX_READ_AHEAD_BYTES = 16 << 20;
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final EventLoop loop;
  private final ArchiveFiles files;
  private final Map<Block, Entry> entries = new HashMap<>();
  private long byteCount;
  private boolean isExpiryScheduled;

  private static final class Entry {
    byte @Nullable [] rows;
    boolean isRecentlyUsed;
  }

  BlockCache(EventLoop loop, ArchiveFiles files) {
    this.loop = loop;
    this.files = files;
  }

  /** Returns the rows of the block at {@code index}, or null until they have been read. */
  byte @Nullable [] findRows(List<Block> blocks, int index) {
    Entry current = loadBlock(blocks.get(index));
    int endIndex = Math.min(blocks.size(), index + READ_AHEAD_BLOCK_COUNT);
    for (int next = index + 1; next < endIndex && byteCount < MAX_READ_AHEAD_BYTES; next++) {
      loadBlock(blocks.get(next));
    }
    return current.rows;
  }

  void removeBlock(Block block) {
    if (entries.remove(block) != null) {
      byteCount -= block.length();
    }
  }

  private Entry loadBlock(Block block) {
    Entry entry = entries.computeIfAbsent(block, this::startRead);
    entry.isRecentlyUsed = true;
    scheduleExpiry();
    return entry;
  }

  private Entry startRead(Block block) {
    Entry entry = new Entry();
    byteCount += block.length();
    files.readBlock(block, rows -> entry.rows = rows);
    return entry;
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled && !entries.isEmpty()) {
      isExpiryScheduled = true;
      loop.schedule(EXPIRY_NANOS, this::removeUnusedBlocks);
    }
  }

  private void removeUnusedBlocks() {
    for (Map.Entry<Block, Entry> entry : Map.copyOf(entries).entrySet()) {
      if (!entry.getValue().isRecentlyUsed) {
        removeBlock(entry.getKey());
      }
      entry.getValue().isRecentlyUsed = false;
    }
    isExpiryScheduled = false;
    scheduleExpiry();
  }
}
