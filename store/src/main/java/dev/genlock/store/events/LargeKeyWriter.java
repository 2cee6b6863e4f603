package dev.genlock.store.events;

import java.util.ArrayList;
import java.util.List;

/** Changes the sealed chunks of one table's large keys, whose locks the caller holds. */
final class LargeKeyWriter {
  /** Well below the limit of a chunk, so that a key does not change its form with each write. */
  static final int MAX_MERGED_EVENT_COUNT = ChunkReader.MAX_EVENT_COUNT / 2;

  private final ChunkReader reader = new ChunkReader();
  private final ChunkWriter writer;
  private final List<StoredEvent> decodedEvents = new ArrayList<>();

  LargeKeyWriter(ChunkWriter writer) {
    this.writer = writer;
  }

  /** Gives the new {@code key} the events in the writer. */
  void createChunks(LargeKey key) {
    key.eventCount = writer.eventCount;
    saveChunk(key, EventIdentity.MIN, key.addChunk(EventIdentity.MIN));
  }

  /** Applies {@code changes} from {@code firstIndex} on, which descend strictly by identity. */
  void changeChunks(
      LargeKey key, EventChange[] changes, int firstIndex, ChunkWriter.ChangeListener listener) {
    for (int start = firstIndex, end = firstIndex; start < changes.length; start = end) {
      ChunkIndex.Entry chunk = key.getChunk(changes[end++]);
      while (end < changes.length && chunk.followsFloor(changes[end])) {
        end++;
      }
      key.tryLoadChunk(chunk.id(), reader);
      key.eventCount += writer.writeChanges(reader, changes, start, end, listener);
      saveChunk(key, chunk.floor(), chunk.id());
    }
  }

  /**
   * Adds the events in the writer, which follow all sealed ones, without encoding them again.
   *
   * @return those events from the newest to the oldest, until the next call
   */
  List<StoredEvent> appendEvents(LargeKey key) {
    int eventCount = writer.eventCount;
    reader.openCopy(writer);
    for (int index = 0; reader.readEvent(); index++) {
      if (index == decodedEvents.size()) {
        decodedEvents.add(new StoredEvent());
      }
      decodedEvents.get(index).copyFrom(reader.event);
    }
    StoredEvent oldestEvent = decodedEvents.get(eventCount - 1);
    ChunkIndex.Entry newest = key.getChunk(EventIdentity.MAX);
    key.tryLoadChunk(newest.id(), reader);
    if (eventCount + reader.getEventCount() <= ChunkWriter.FILLED_EVENT_COUNT
        && writer.length + reader.length <= ChunkWriter.MAX_CHUNK_BYTES) {
      writer.appendChunk(oldestEvent, reader);
      key.saveChunk(newest.id(), writer);
    } else {
      key.saveChunk(key.addChunk(oldestEvent.copyIdentity()), writer);
    }
    key.eventCount += eventCount;
    key.sealedMicros = decodedEvents.getFirst().getTimeMicros();
    return decodedEvents.subList(0, eventCount);
  }

  /** Returns the length of the chunk that it has read last. */
  int getLoadedLength() {
    return reader.length;
  }

  /** Saves the events in {@code writer} as the chunk at {@code floor}, or as several. */
  private void saveChunk(LargeKey key, EventIdentity floor, long chunkId) {
    if (writer.eventCount == 0) {
      key.removeChunk(floor, chunkId);
      return;
    } else if (writer.eventCount > 1 && !writer.fitsChunk()) {
      saveNewerChunks(key, floor);
    }
    key.saveChunk(chunkId, writer);
  }

  /** Splits the events in {@code writer}, and leaves only those of the oldest chunk there. */
  private void saveNewerChunks(LargeKey key, EventIdentity floor) {
    int eventCount = writer.eventCount;
    int capacity =
        Math.clamp(
            (long) eventCount * ChunkWriter.MAX_CHUNK_BYTES / writer.length,
            1,
            ChunkWriter.FILLED_EVENT_COUNT);
    // Events that arrive in either order of time leave full chunks behind.
    int newestCount;
    if (writer.areChangesNewest && key.getChunk(EventIdentity.MAX).followsFloor(floor)) {
      newestCount = (eventCount - 1) % capacity + 1;
    } else if (writer.areChangesOldest && floor.compareTo(EventIdentity.MIN) == 0) {
      newestCount = capacity;
    } else {
      capacity = Math.ceilDiv(eventCount, Math.ceilDiv(eventCount, capacity));
      newestCount = capacity;
    }
    reader.openCopy(writer);
    writer.copyEvents(reader, newestCount);
    while (reader.position < reader.length) {
      key.saveChunk(key.addChunk(reader.event.copyIdentity()), writer);
      writer.copyEvents(reader, capacity);
    }
  }

  /** Returns whether the events of {@code key} are few enough to put them into the writer. */
  boolean tryMergeChunks(LargeKey key) {
    if (key.eventCount > MAX_MERGED_EVENT_COUNT) {
      return false;
    }
    writer.begin();
    for (ChunkIndex.Entry chunk : key.listChunks()) {
      key.tryLoadChunk(chunk.id(), reader);
      while (reader.readEvent()) {
        writer.appendEvent(reader.event);
        if (writer.length > ChunkWriter.MAX_CHUNK_BYTES / 2) {
          return false;
        }
      }
    }
    return true;
  }
}
