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
 * An entity key whose events do not fit one chunk, with its sealed chunks and their summaries. Its
 * newest events are in its record; see {@link KeyReference}.
 *
 * <p>The shard loop holds its write lock while it changes the sealed chunks. A read loop never
 * blocks it: it reads optimistically, and discards what it has read if it overlapped.
 */
@SuppressWarnings("serial") // It is its own lock only to save a cache miss.
final class LargeKey extends StampedLock {
  private static final KeySummary[] NO_SUMMARIES = {};

  final byte[] entityKey;
  final TableSummaries tableSummaries;

  /** The id of each chunk by the least identity that it takes. The first is {@code MIN}. */
  final ConcurrentSkipListMap<EventIdentity, Long> chunkIds = new ConcurrentSkipListMap<>();

  /** Is replaced, never changed. */
  volatile KeySummary[] summaries = NO_SUMMARIES;

  /** Of the sealed chunks. Includes retractions. */
  long eventCount;

  /** The version of the key after the last change of its sealed chunks. */
  long sealedVersion;

  /** No sealed event is newer. */
  long sealedMicros;

  /** See {@link LargeKeyIndex}. */
  long handle;

  /** Read loops count here without synchronization, because a lost count only delays a summary. */
  int scanCount;

  private final SourceTable entityKeys;
  private final SourceTable chunks;

  /** The last entry of {@link #chunkIds}, which takes most events, or null to look it up. */
  private @Nullable Chunk newestChunk;

  /** {@code floor} is the least identity that the chunk takes. */
  record Chunk(EventIdentity floor, long floorMicros, long id) {
    boolean followsFloor(EventIdentity identity) {
      return identity.timeMicros > floorMicros || identity.compareTo(floor) >= 0;
    }
  }

  LargeKey(
      byte[] entityKey, SourceTable entityKeys, SourceTable chunks, TableSummaries tableSummaries) {
    this.entityKey = entityKey;
    this.entityKeys = entityKeys;
    this.chunks = chunks;
    this.tableSummaries = tableSummaries;
  }

  /** Returns the chunk that takes {@code identity}. */
  Chunk getChunk(EventIdentity identity) {
    if (newestChunk == null) {
      newestChunk = toChunk(chunkIds.lastEntry());
    }
    return newestChunk.followsFloor(identity)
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
    if (newestChunk != null && newestChunk.followsFloor(floor)) {
      newestChunk = new Chunk(floor, floor.timeMicros, chunkId);
    }
  }

  /** Opens the key's current record, or returns false if it no longer refers to this object. */
  boolean tryLoadRecord(ChunkReader reader) {
    int length = entityKey.length;
    reader.tryLoad(entityKeys, KeyHash.compute(entityKey, 0, length), entityKey, 0, length);
    return reader.isHead() && KeyReference.getHandle(reader.chunk) == handle;
  }

  /** Opens a chunk, or returns false if a concurrent change has removed it. */
  boolean tryLoadChunk(long chunkId, ChunkReader reader) {
    byte[] key = KeyCodec.encodeInt64(chunkId);
    return reader.tryLoad(chunks, KeyHash.computeInt64(chunkId), key, 0, key.length);
  }

  void saveChunk(long chunkId, ChunkWriter writer) {
    byte[] key = KeyCodec.encodeInt64(chunkId);
    chunks.put(
        KeyHash.computeInt64(chunkId), key, 0, key.length, writer.finishChunk(), 0, writer.length);
  }

  void removeChunks() {
    while (!chunkIds.isEmpty()) {
      removeChunk(chunkIds.lastKey());
    }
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
