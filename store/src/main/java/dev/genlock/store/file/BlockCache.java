package dev.genlock.store.file;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.file.RowFileIo.Block;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a node's scans are about to read. Scans never evict each other's blocks: once the
 * cache is full, reads wait in the order of their requests. Read-ahead leaves part of the cache to
 * the blocks that scans need now. A block leaves when a scan has passed it, or when no scan has
 * asked for it for a while.
 */
final class BlockCache {
  private static final int READ_AHEAD_BLOCK_COUNT = 16;

  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final EventLoop loop;
  private final long maxBytes;
  private final BiConsumer<Block, Consumer<byte @Nullable []>> reader;
  private final Map<Block, Entry> entries = new HashMap<>();

  /** The entries whose reads have not started. */
  private final LinkedHashMap<Block, Entry> waitingEntries = new LinkedHashMap<>();

  /** The size of the other entries. */
  private long byteCount;

  private boolean isExpiryScheduled;

  private static final class Entry {
    byte @Nullable [] rows;
    boolean isRecentlyUsed;
  }

  BlockCache(EventLoop loop, long maxBytes, BiConsumer<Block, Consumer<byte @Nullable []>> reader) {
    this.maxBytes = maxBytes;
    this.loop = loop;
    this.reader = reader;
  }

  /** Returns the rows of the block at {@code index}, or null until they have been read. */
  byte @Nullable [] findRows(List<Block> blocks, int index) {
    Entry current = loadBlock(blocks.get(index));
    int endIndex = Math.min(blocks.size(), index + READ_AHEAD_BLOCK_COUNT);
    for (int next = index + 1; next < endIndex && byteCount < maxBytes * 2 / 3; next++) {
      loadBlock(blocks.get(next));
    }
    return current.rows;
  }

  void removeBlock(Block block) {
    if (entries.remove(block) != null && waitingEntries.remove(block) == null) {
      byteCount -= block.length();
      startReads();
    }
  }

  private Entry loadBlock(Block block) {
    Entry entry = entries.get(block);
    if (entry == null) {
      entry = new Entry();
      entries.put(block, entry);
      waitingEntries.put(block, entry);
      startReads();
    }
    entry.isRecentlyUsed = true;
    scheduleExpiry();
    return entry;
  }

  private void startReads() {
    while (!waitingEntries.isEmpty() && byteCount < maxBytes) {
      Map.Entry<Block, Entry> first = waitingEntries.pollFirstEntry();
      byteCount += first.getKey().length();
      reader.accept(first.getKey(), rows -> first.getValue().rows = rows);
    }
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
