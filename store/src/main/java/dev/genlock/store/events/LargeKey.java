package dev.genlock.store.events;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.store.table.KeyPrefetcher;
import dev.genlock.transform.ViewTransform;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * An entity key whose events do not fit one chunk, with its sealed chunks and their summaries. Its
 * newest events are in its record; see {@link KeyReference}. Unless it is {@linkplain LargeKeySet
 * resident}, the object is a temporary copy of that record's fields.
 *
 * <p>The shard loop holds its write lock while it changes the sealed chunks. A read loop never
 * blocks it: it reads optimistically, and discards what it has read if it overlapped.
 */
@SuppressWarnings("serial") // It is its own lock only to save a cache miss.
final class LargeKey extends StampedLock {
  static final int NO_SLOT = -1;
  private static final KeySummary[] NO_SUMMARIES = {};

  final LargeKeySet owner;
  final byte[] entityKey;

  /** The root of its {@link ChunkIndex}, whose last floor is {@code MIN}. No other key has it. */
  final long rootId;

  /** Is replaced, never changed. */
  volatile KeySummary[] summaries = NO_SUMMARIES;

  /** Null until a summary is denied. Only the shard loop uses it. */
  private @Nullable Map<ViewTransform, SummaryDenial> denialsByView;

  /** Of the sealed chunks. Includes retractions. */
  long eventCount;

  /** The version of the key after the last change of its sealed chunks. */
  long sealedVersion;

  /** No sealed event is newer. */
  long sealedMicros;

  /** Its position in the {@link LargeKeyIndex} while it is resident. */
  volatile int slot = NO_SLOT;

  /** The chunk that takes most events, or null to look it up. */
  private ChunkIndex.@Nullable Entry newestChunk;

  LargeKey(LargeKeySet owner, byte[] entityKey, long rootId) {
    this.owner = owner;
    this.entityKey = entityKey;
    this.rootId = rootId;
  }

  boolean isResident() {
    return slot != NO_SLOT;
  }

  /** Returns the chunk that takes {@code identity}. */
  ChunkIndex.Entry getChunk(EventIdentity identity) {
    if (newestChunk == null) {
      newestChunk = Objects.requireNonNull(findChunk(EventIdentity.MAX));
    }
    return newestChunk.followsFloor(identity)
        ? newestChunk
        : Objects.requireNonNull(findChunk(identity));
  }

  /** Returns all chunks from the newest to the oldest. */
  List<ChunkIndex.Entry> listChunks() {
    List<ChunkIndex.Entry> entries = new ArrayList<>();
    for (ChunkIndex.Entry chunk = findChunk(EventIdentity.MAX);
        chunk != null;
        chunk = owner.chunkIndex.findPreviousChunk(owner.chunks, rootId, chunk)) {
      entries.add(chunk);
    }
    return entries;
  }

  void prefetchNewestChunk(KeyPrefetcher prefetcher) {
    if (newestChunk != null) {
      prefetcher.addKey(owner.chunks, KeyHash.computeInt64(newestChunk.id()));
    }
  }

  /** Returns the id of a new chunk, whose least identity is {@code floor}. */
  long addChunk(EventIdentity floor) {
    long chunkId = owner.chunkIndex.createId();
    owner.chunkIndex.putChunk(owner.chunks, rootId, floor, chunkId);
    if (newestChunk != null && newestChunk.followsFloor(floor)) {
      newestChunk = new ChunkIndex.Entry(floor, chunkId);
    }
    return chunkId;
  }

  /** Opens the key's current record, or returns false if it no longer refers to these chunks. */
  boolean tryLoadRecord(ChunkReader reader) {
    int length = entityKey.length;
    reader.tryLoad(owner.entityKeys, KeyHash.compute(entityKey, 0, length), entityKey, 0, length);
    return reader.isHead() && KeyReference.getRootId(reader.chunk) == rootId;
  }

  /** Opens a chunk, or returns false if a concurrent change has removed it. */
  boolean tryLoadChunk(long chunkId, ChunkReader reader) {
    byte[] key = KeyCodec.encodeInt64(chunkId);
    return reader.tryLoad(owner.chunks, KeyHash.computeInt64(chunkId), key, 0, key.length);
  }

  void saveChunk(long chunkId, ChunkWriter writer) {
    byte[] key = KeyCodec.encodeInt64(chunkId);
    owner.chunks.put(
        KeyHash.computeInt64(chunkId), key, 0, key.length, writer.finishChunk(), 0, writer.length);
  }

  void removeChunks() {
    listChunks().forEach(chunk -> removeChunk(chunk.floor(), chunk.id()));
  }

  /** Removes the chunk whose least identity is {@code floor}. A neighbor takes its range. */
  void removeChunk(EventIdentity floor, long chunkId) {
    newestChunk = null;
    owner.chunkIndex.removeChunk(owner.chunks, rootId, floor);
    owner.chunks.remove(
        KeyHash.computeInt64(chunkId), KeyCodec.encodeInt64(chunkId), 0, Long.BYTES);
    ChunkIndex.Entry oldest =
        floor.compareTo(EventIdentity.MIN) == 0
            ? owner.chunkIndex.findOldestChunk(owner.chunks, rootId)
            : null;
    if (oldest != null) {
      owner.chunkIndex.putChunk(owner.chunks, rootId, EventIdentity.MIN, oldest.id());
      owner.chunkIndex.removeChunk(owner.chunks, rootId, oldest.floor());
    }
  }

  private ChunkIndex.@Nullable Entry findChunk(EventIdentity identity) {
    return owner.chunkIndex.findChunk(owner.chunks, rootId, identity);
  }

  SummaryDenial getDenial(ViewTransform view) {
    return denialsByView == null
        ? SummaryDenial.NONE
        : denialsByView.getOrDefault(view, SummaryDenial.NONE);
  }

  void putDenial(ViewTransform view, SummaryDenial denial) {
    if (denialsByView == null) {
      denialsByView = new HashMap<>(2);
    }
    denialsByView.put(view, denial);
  }

  void removeDenial(ViewTransform view) {
    if (denialsByView != null) {
      denialsByView.remove(view);
      denialsByView = denialsByView.isEmpty() ? null : denialsByView;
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
