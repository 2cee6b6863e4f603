package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableFactory;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A table whose keys are {@link EventKey}s, and whose rows have the event times of their keys. It
 * ignores the hashes that it is given.
 *
 * <p>It publishes a table with one record for each entity key, so a read finds a key's events as it
 * finds a row. The record is the key's only {@linkplain ChunkReader chunk}, or refers to a {@link
 * LargeKey}, whose chunks are in a second table.
 */
public final class EventTable implements SourceTable {
  /** A larger chunk is split, unless it has only one event. */
  private static final int MAX_CHUNK_BYTES = 8 << 10;

  /** Well below the limit of a chunk, so that a key does not change its form with each write. */
  private static final int MAX_SHRUNKEN_EVENT_COUNT = ChunkReader.MAX_EVENT_COUNT / 2;

  /**
   * Each event moves its chunk to a larger record. If all keys grow alike, as in a load, no chunk
   * reuses the old one, so the compaction must keep pace with the writes.
   */
  private static final int REPLACED_BYTES_PER_RECLAIM = 64 << 10;

  final TableSummaries summaries = new TableSummaries();
  private final SourceTable entityKeys;
  private final SourceTable chunks;
  private final TableFactory memory;
  final LargeKeyIndex largeKeys;
  private final EventScans scans;
  private final ChunkReader reader = new ChunkReader();
  private final ChunkWriter writer = new ChunkWriter();
  private final StoredEvent writtenEvent = new StoredEvent();
  private long rowCount;
  private long lastChunkId;
  private int bytesSinceReclaim;

  /** Takes over the empty {@code entityKeys}, a table of {@code memory} that may be published. */
  public EventTable(
      SourceTable entityKeys, TableFactory memory, long seed, LargeKeyIndex largeKeys) {
    this.memory = memory;
    this.entityKeys = entityKeys;
    chunks = memory.createSourceTable(seed);
    this.largeKeys = largeKeys;
    scans = new EventScans(this, entityKeys);
  }

  @Override
  public void put(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    writtenEvent.setEvent(key, keyOffset, keyLength, row, rowOffset, rowLength);
    changeEvent(key, keyOffset, keyLength, writtenEvent);
  }

  @Override
  public void putUnshared(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    put(hash, key, keyOffset, keyLength, row, rowOffset, rowLength);
  }

  @Override
  public boolean remove(long hash, byte[] key, int keyOffset, int keyLength) {
    return changeEvent(key, keyOffset, keyLength, null);
  }

  @Override
  public int copyRow(
      long hash, byte[] key, int keyOffset, int keyLength, byte[] output, int outputOffset) {
    if (!contains(hash, key, keyOffset, keyLength)) {
      return -1;
    }
    StoredEvent event = reader.event;
    if (event.getRowLength() <= output.length - outputOffset) {
      System.arraycopy(
          event.bytes, event.getRowOffset(), output, outputOffset, event.getRowLength());
    }
    return event.getRowLength();
  }

  @Override
  public boolean contains(long hash, byte[] key, int keyOffset, int keyLength) {
    if (!EventKey.isEventKey(key, keyOffset, keyLength)) {
      return false;
    }
    EventIdentity identity = EventIdentity.read(key, keyOffset, keyLength);
    LargeKey largeKey =
        loadRecord(key, keyOffset, EventKey.getEntityKeyLength(key, keyOffset, keyLength), reader);
    if (largeKey != null) {
      largeKey.tryLoadChunk(largeKey.getChunk(identity).id(), reader);
    }
    return reader.trySeek(identity);
  }

  @Override
  public long scan(long cursor, int maxBytes, int tableId, RowBlockWriter output) {
    return scans.scan(cursor, maxBytes, tableId, output);
  }

  /** Adds the newest row of each of {@code count} uniformly chosen entity keys. */
  @Override
  public void sample(RandomGenerator random, int count, int tableId, RowBlockWriter output) {
    scans.sample(random, count, tableId, output);
  }

  @Override
  public Table getPrefetchedTable() {
    return entityKeys;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  /** Returns the total length of the entity keys and chunks. */
  @Override
  public long getByteCount() {
    return entityKeys.getByteCount() + chunks.getByteCount();
  }

  @Override
  public void requestCompaction() {
    entityKeys.requestCompaction();
    chunks.requestCompaction();
  }

  @Override
  public void publishTo(TableDirectory directory, int tableId, long version, int dataVersionId) {
    entityKeys.publishTo(directory, tableId, version, dataVersionId);
  }

  @Override
  public void drop() {
    summaries.listKeys().forEach(this::forgetKey);
    entityKeys.drop();
    chunks.drop();
    rowCount = 0;
  }

  /** Opens the record of an entity key in {@code record}, and returns the key if it is large. */
  @Nullable LargeKey loadRecord(byte[] key, int keyOffset, int keyLength, ChunkReader record) {
    long hash = KeyHash.compute(key, keyOffset, keyLength);
    record.tryLoad(entityKeys, hash, key, keyOffset, keyLength);
    return LargeKeyIndex.isReference(record)
        ? Objects.requireNonNull(largeKeys.findKey(record))
        : null;
  }

  /** Returns whether the key had a row, which {@code event} replaces, or null removes. */
  private boolean changeEvent(
      byte[] key, int keyOffset, int keyLength, @Nullable StoredEvent event) {
    int entityLength = EventKey.getEntityKeyLength(key, keyOffset, keyLength);
    EventIdentity identity = EventIdentity.read(key, keyOffset, keyLength);
    LargeKey largeKey = loadRecord(key, keyOffset, entityLength, reader);
    boolean isReplaced;
    if (largeKey == null) {
      isReplaced = writer.writeChange(reader, identity, event);
      saveSmallKey(key, keyOffset, entityLength);
    } else {
      long stamp = largeKey.writeLock();
      try {
        isReplaced = changeLargeKey(largeKey, identity, event);
        shrinkKey(largeKey, key, keyOffset, entityLength);
      } finally {
        largeKey.unlockWrite(stamp);
      }
    }
    bytesSinceReclaim += reader.length;
    if (bytesSinceReclaim >= REPLACED_BYTES_PER_RECLAIM) {
      bytesSinceReclaim = 0;
      memory.reclaim();
    }
    rowCount += (event == null ? 0 : 1) - (isReplaced ? 1 : 0);
    return isReplaced;
  }

  /** Makes the chunk in {@code writer} the content of the entity key. */
  private void saveSmallKey(byte[] key, int keyOffset, int keyLength) {
    long hash = KeyHash.compute(key, keyOffset, keyLength);
    if (writer.getEventCount() == 0) {
      entityKeys.remove(hash, key, keyOffset, keyLength);
    } else if (isChunkSmall()) {
      entityKeys.put(hash, key, keyOffset, keyLength, writer.chunk, 0, writer.length);
    } else {
      LargeKey largeKey = new LargeKey(chunks, summaries);
      largeKey.eventCount = writer.getEventCount();
      largeKey.addChunk(EventIdentity.MIN, ++lastChunkId);
      saveChunk(largeKey, EventIdentity.MIN, lastChunkId);
      summaries.addKey(largeKey);
      byte[] reference = largeKeys.addKey(largeKey);
      entityKeys.put(hash, key, keyOffset, keyLength, reference, 0, reference.length);
    }
  }

  private boolean isChunkSmall() {
    return writer.getEventCount() <= ChunkReader.MAX_EVENT_COUNT
        && writer.length <= MAX_CHUNK_BYTES;
  }

  private boolean changeLargeKey(
      LargeKey key, EventIdentity identity, @Nullable StoredEvent event) {
    LargeKey.Chunk chunk = key.getChunk(identity);
    key.tryLoadChunk(chunk.id(), reader);
    boolean isReplaced = writer.writeChange(reader, identity, event);
    saveChunk(key, chunk.floor(), chunk.id());
    key.eventCount += (event == null ? 0 : 1) - (isReplaced ? 1 : 0);
    summaries.handleChange(
        key,
        identity,
        isReplaced && !writer.replacedEvent.isRetraction() ? writer.replacedEvent : null,
        event == null || event.isRetraction() ? null : event);
    if (event != null && !isReplaced) {
      summaries.handleGrowth(key);
    }
    return isReplaced;
  }

  /** Saves the chunk in {@code writer}, which it splits if it is too large. */
  private void saveChunk(LargeKey key, EventIdentity floor, long chunkId) {
    int eventCount = writer.getEventCount();
    if (eventCount == 0) {
      key.removeChunk(floor);
      return;
    } else if (eventCount == 1 || isChunkSmall()) {
      key.saveChunk(chunkId, writer);
      return;
    }
    // Events that arrive in either order of time leave full chunks behind.
    int newerCount = eventCount / 2;
    if (writer.changeIndex == 0 && key.chunkIds.higherKey(floor) == null) {
      newerCount = 1;
    } else if (writer.changeIndex == eventCount - 1 && key.chunkIds.lowerKey(floor) == null) {
      newerCount = eventCount - 1;
    }
    ChunkReader whole = new ChunkReader();
    System.arraycopy(writer.chunk, 0, whole.reserve(writer.length), 0, writer.length);
    whole.open(writer.length);
    copyEvents(whole, newerCount);
    EventIdentity newerFloor = whole.event.copyIdentity();
    key.addChunk(newerFloor, ++lastChunkId);
    saveChunk(key, newerFloor, lastChunkId);
    copyEvents(whole, eventCount - newerCount);
    saveChunk(key, floor, chunkId);
  }

  /** Makes the next events of {@code source} the chunk in {@code writer}. */
  private void copyEvents(ChunkReader source, int eventCount) {
    writer.begin();
    while (writer.getEventCount() < eventCount && source.readEvent()) {
      writer.appendEvent(source.event);
    }
  }

  /** Moves the events of {@code largeKey} back into one record, if few are left. */
  private void shrinkKey(LargeKey largeKey, byte[] key, int keyOffset, int keyLength) {
    if (largeKey.eventCount > MAX_SHRUNKEN_EVENT_COUNT) {
      return;
    }
    writer.begin();
    for (long chunkId : largeKey.chunkIds.descendingMap().values()) {
      largeKey.tryLoadChunk(chunkId, reader);
      while (reader.readEvent()) {
        writer.appendEvent(reader.event);
        if (writer.length > MAX_CHUNK_BYTES / 2) {
          return;
        }
      }
    }
    saveSmallKey(key, keyOffset, keyLength);
    while (!largeKey.chunkIds.isEmpty()) {
      largeKey.removeChunk(largeKey.chunkIds.lastKey());
    }
    forgetKey(largeKey);
  }

  private void forgetKey(LargeKey key) {
    summaries.removeKey(key);
    largeKeys.removeKey(key);
  }
}
