package dev.genlock.store.events;

import dev.genlock.aggregate.EventBlock;
import dev.genlock.aggregate.EventRows;
import org.jspecify.annotations.Nullable;

/** A cursor over the events of one key, which has one chunk or is a {@link LargeKey}. */
final class KeyCursor implements EventRows {
  final ChunkReader reader = new ChunkReader();

  /** Whether a chunk was missing, because the key changed or its table was dropped meanwhile. */
  boolean hasLostChunk;

  /** The rows that the cursor has decoded since its creation. */
  long decodedRowCount;

  private final ChunkIndex index = new ChunkIndex();
  private @Nullable EventBlock block;
  private @Nullable LargeKey key;

  private boolean includesRecord;

  /** The open chunk of {@code key}, or null while its head is open. */
  private ChunkIndex.@Nullable Entry chunk;

  /** Events that do not precede this are skipped. */
  private @Nullable EventIdentity end;

  /**
   * Selects the record in {@link #reader}, and then the sealed chunks of {@code largeKey} unless it
   * is null. One seek must follow.
   */
  void selectRecord(@Nullable LargeKey largeKey) {
    key = largeKey;
    includesRecord = true;
    hasLostChunk = false;
  }

  /** Selects the events of {@code largeKey} that are not in its head. A seek must follow. */
  void selectSealedChunks(LargeKey largeKey) {
    selectRecord(largeKey);
    includesRecord = false;
  }

  @Override
  public void seekToEnd() {
    end = null;
    chunk = null;
    reader.open(includesRecord ? reader.length : 0);
  }

  @Override
  public void seekBefore(long timeMicros, byte[] id) {
    seekBefore(new EventIdentity(timeMicros, id));
  }

  void seekBefore(EventIdentity identity) {
    seekToEnd();
    end = identity;
  }

  @Override
  public boolean moveToPrevious() {
    while (moveToPreviousRow()) {
      if (!reader.event.isRetraction()) {
        return true;
      }
    }
    return false;
  }

  /** Like {@link #moveToPrevious}, but stops at retractions too. */
  boolean moveToPreviousRow() {
    while (true) {
      if (reader.readEvent()) {
        decodedRowCount++;
        if (end == null) {
          return true;
        } else if (reader.event.compareTo(end) < 0) {
          end = null;
          return true;
        }
      } else if (!tryLoadPreviousChunk()) {
        return false;
      }
    }
  }

  @Override
  public EventBlock readBlock(long minMicros, int usedRowBytes) {
    if (block == null) {
      block = new EventBlock();
    }
    do {
      decodedRowCount += reader.readBlock(minMicros, usedRowBytes, block);
    } while (block.isEmpty() && tryLoadPreviousChunk());
    return block;
  }

  @Override
  public StoredEvent getRow() {
    return reader.event;
  }

  private boolean tryLoadPreviousChunk() {
    LargeKey largeKey = key;
    if (largeKey == null
        || hasLostChunk
        || (chunk != null && chunk.followsFloor(EventIdentity.MIN))) {
      return false;
    }
    chunk =
        chunk == null
            ? index.findChunk(
                largeKey.owner.chunks, largeKey.rootId, end == null ? EventIdentity.MAX : end)
            : index.findPreviousChunk(largeKey.owner.chunks, largeKey.rootId, chunk);
    if (chunk == null || !largeKey.tryLoadChunk(chunk.id(), reader)) {
      hasLostChunk = true;
      reader.open(0);
    }
    return !hasLostChunk;
  }
}
