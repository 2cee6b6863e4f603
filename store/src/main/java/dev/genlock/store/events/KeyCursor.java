package dev.genlock.store.events;

import dev.genlock.aggregate.EventRows;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cursor over the events of one key, which has one chunk or is a {@link LargeKey}. */
final class KeyCursor implements EventRows {
  final ChunkReader reader = new ChunkReader();

  /** Whether a chunk was missing, because the key changed or its table was dropped meanwhile. */
  boolean hasLostChunk;

  private @Nullable LargeKey key;

  /** The least identity of the open chunk of {@code key}. */
  private EventIdentity floor = EventIdentity.MIN;

  /** Events that do not precede this are skipped. */
  private @Nullable EventIdentity end;

  /**
   * Selects {@code largeKey}, or the chunk in {@link #reader} if that is null. A seek must follow.
   */
  void selectKey(@Nullable LargeKey largeKey) {
    key = largeKey;
    hasLostChunk = false;
  }

  @Override
  public void seekToEnd() {
    end = null;
    if (key == null) {
      reader.open(reader.length);
    } else {
      loadChunk(key, key.chunkIds.lastEntry());
    }
  }

  @Override
  public void seekBefore(long timeMicros, byte[] id) {
    seekBefore(new EventIdentity(timeMicros, id));
  }

  void seekBefore(EventIdentity identity) {
    end = identity;
    if (key == null) {
      reader.open(reader.length);
    } else {
      loadChunk(key, key.chunkIds.floorEntry(identity));
    }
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
        if (end == null) {
          return true;
        } else if (reader.event.compareTo(end) < 0) {
          end = null;
          return true;
        }
      } else if (key == null || floor.compareTo(EventIdentity.MIN) == 0) {
        return false;
      } else {
        loadChunk(key, key.chunkIds.lowerEntry(floor));
      }
    }
  }

  @Override
  public StoredEvent getRow() {
    return reader.event;
  }

  private void loadChunk(LargeKey largeKey, Map.@Nullable Entry<EventIdentity, Long> chunk) {
    if (chunk != null && largeKey.tryLoadChunk(chunk.getValue(), reader)) {
      floor = chunk.getKey();
    } else {
      hasLostChunk = true;
      floor = EventIdentity.MIN;
      reader.open(0);
    }
  }
}
