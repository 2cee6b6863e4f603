package dev.genlock.store.events;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.store.table.KeyPrefetcher;
import dev.genlock.store.table.SourceTable;
import dev.genlock.transform.ViewTransform;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * An entity key whose events do not fit one chunk, and its summaries.
 *
 * <p>The shard loop holds its write lock while it changes one event. A read loop never blocks it:
 * it reads optimistically, and discards what it has read if it overlapped.
 */
@SuppressWarnings("serial") // It is its own lock only to save a cache miss.
final class LargeKey extends StampedLock {
  private static final KeySummary[] NO_SUMMARIES = {};

  final TableSummaries tableSummaries;

  /** The id of each chunk by the least identity that it takes. The first is {@code MIN}. */
  final ConcurrentSkipListMap<EventIdentity, Long> chunkIds = new ConcurrentSkipListMap<>();

  /** Is replaced, never changed. */
  volatile KeySummary[] summaries = NO_SUMMARIES;

  /** Includes retractions. */
  long eventCount;

  /** See {@link LargeKeyIndex}. */
  long handle;

  /** Read loops count here without synchronization, because a lost count only delays a summary. */
  int scanCount;

  private final SourceTable chunks;

  /** The last entry of {@link #chunkIds}, which takes most events, or null to look it up. */
  private @Nullable Chunk newestChunk;

  /** {@code floor} is the least identity that the chunk takes. */
  record Chunk(EventIdentity floor, long floorMicros, long id) {}

  LargeKey(SourceTable chunks, TableSummaries tableSummaries) {
    this.chunks = chunks;
    this.tableSummaries = tableSummaries;
  }

  /** Returns the chunk that takes {@code identity}. */
  Chunk getChunk(EventIdentity identity) {
    if (newestChunk == null) {
      newestChunk = toChunk(chunkIds.lastEntry());
    }
    return identity.timeMicros > newestChunk.floorMicros
        ? newestChunk
        : toChunk(chunkIds.floorEntry(identity));
  }

  private static Chunk toChunk(Map.Entry<EventIdentity, Long> entry) {
    return new Chunk(entry.getKey(), entry.getKey().timeMicros, entry.getValue());
  }

  void prefetchNewestChunk(KeyPrefetcher prefetcher) {
    if (newestChunk != null) {
      prefetcher.addKey(chunks, KeyHash.computeInt64(newestChunk.id));
    }
  }

  void addChunk(EventIdentity floor, long chunkId) {
    chunkIds.put(floor, chunkId);
    newestChunk = null;
  }

  /** Opens a chunk, or returns false if a concurrent change has removed it. */
  boolean tryLoadChunk(long chunkId, ChunkReader reader) {
    byte[] key = KeyCodec.encodeInt64(chunkId);
    return reader.tryLoad(chunks, KeyHash.computeInt64(chunkId), key, 0, key.length);
  }

  void saveChunk(long chunkId, ChunkWriter writer) {
    byte[] key = KeyCodec.encodeInt64(chunkId);
    chunks.put(KeyHash.computeInt64(chunkId), key, 0, key.length, writer.chunk, 0, writer.length);
  }

  /** Removes the chunk whose least identity is {@code floor}. A neighbor takes its range. */
  void removeChunk(EventIdentity floor) {
    long chunkId = Objects.requireNonNull(chunkIds.remove(floor));
    newestChunk = null;
    chunks.remove(KeyHash.computeInt64(chunkId), KeyCodec.encodeInt64(chunkId), 0, Long.BYTES);
    if (floor.compareTo(EventIdentity.MIN) == 0 && !chunkIds.isEmpty()) {
      chunkIds.put(EventIdentity.MIN, chunkIds.pollFirstEntry().getValue());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A node compiles each view once.
  @Nullable KeySummary findSummary(ViewTransform view) {
    for (KeySummary summary : summaries) {
      if (summary.view == view) {
        return summary;
      }
    }
    return null;
  }
}
