package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * A table whose keys are {@link EventKey}s, and whose rows have the event times of their keys. It
 * ignores the hashes that it is given.
 *
 * <p>It publishes a table with one record for each entity key, so a read finds a key's events as it
 * finds a row. The record is the key's only {@linkplain ChunkReader chunk}, or a {@link
 * KeyReference} with the head of a {@link LargeKey}, whose <i>sealed</i> chunks are in a second
 * table.
 */
public final class EventTable implements SourceTable {
  /** A longer head is sealed less often, but each write copies it and each read may scan it. */
  private static final int MAX_HEAD_EVENT_COUNT = 16;

  private static final int MAX_HEAD_BYTES = 2 << 10;

  /**
   * Each event moves its chunk to a larger record. If all keys grow alike, as in a load, no chunk
   * reuses the old one, so the compaction must keep pace with the writes.
   */
  private static final int REPLACED_BYTES_PER_RECLAIM = 64 << 10;

  private static final ChunkWriter.ChangeListener IGNORE_CHANGES = (_, _, _) -> {};

  final TableSummaries summaries = new TableSummaries(this::sealHead);
  private final SourceTable entityKeys;
  private final SourceTable chunks;
  private final TableFactory memory;
  final LargeKeyIndex largeKeys;
  private final EventScans scans;
  private final ChunkReader reader = new ChunkReader();
  private final ChunkWriter writer = new ChunkWriter();
  private final LargeKeyWriter largeKeyWriter = new LargeKeyWriter(writer);
  private byte[] headRecord = new byte[KeyReference.SIZE + ChunkReader.HEADER_SIZE];
  private long rowCount;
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
    changeKey(List.of(new EventChange(key, keyOffset, keyLength, row, rowOffset, rowLength)));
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
    long oldRowCount = rowCount;
    put(hash, key, keyOffset, keyLength, key, 0, 0);
    return rowCount < oldRowCount;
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
    EventIdentity identity = EventIdentity.borrow(key, keyOffset, keyLength);
    loadRecord(key, keyOffset, EventKey.getEntityKeyLength(key, keyOffset, keyLength), reader);
    if (reader.isHead() && identity.timeMicros <= KeyReference.getSealedMicros(reader.chunk)) {
      LargeKey largeKey = getLargeKey(reader);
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

  /** Opens the record of an entity key in {@code record}. */
  void loadRecord(byte[] key, int keyOffset, int keyLength, ChunkReader record) {
    long hash = KeyHash.compute(key, keyOffset, keyLength);
    record.tryLoad(entityKeys, hash, key, keyOffset, keyLength);
  }

  LargeKey getLargeKey(ChunkReader head) {
    return Objects.requireNonNull(largeKeys.findKey(head.chunk));
  }

  /** Applies {@code changes}, which have one entity key and descend strictly by identity. */
  void changeKey(List<EventChange> changes) {
    EventChange first = changes.getFirst();
    byte[] key = first.key;
    loadRecord(key, first.keyOffset, first.entityKeyLength, reader);
    bytesSinceReclaim += reader.length;
    if (!reader.isHead()) {
      rowCount += writer.writeChanges(reader, changes, 0, changes.size(), IGNORE_CHANGES);
      saveSmallKey(key, first.keyOffset, first.entityKeyLength);
    } else if (!fitsHead(reader.chunk, reader.length, changes)) {
      sealChanges(getLargeKey(reader), changes);
    } else {
      rowCount += writer.writeChanges(reader, changes, 0, changes.size(), IGNORE_CHANGES);
      System.arraycopy(reader.chunk, 0, headRecord, 0, KeyReference.SIZE);
      KeyReference.incrementVersion(headRecord);
      saveHead(key, first.keyOffset, first.entityKeyLength);
    }
    if (bytesSinceReclaim >= REPLACED_BYTES_PER_RECLAIM) {
      bytesSinceReclaim = 0;
      memory.reclaim();
    }
  }

  /** Returns whether {@code changes} can stay in the head whose record has {@code length} bytes. */
  boolean fitsHead(byte[] head, int length, List<EventChange> changes) {
    if (!summaries.allowsHeads()
        || head[KeyReference.SIZE] + changes.size() > MAX_HEAD_EVENT_COUNT
        || changes.getLast().identity.timeMicros <= KeyReference.getSealedMicros(head)) {
      return false;
    }
    int maxLength = length;
    for (int index = 0; index < changes.size(); index++) {
      maxLength += changes.get(index).rowLength;
    }
    return maxLength <= MAX_HEAD_BYTES;
  }

  /** Saves the reference in {@code headRecord} with the events in {@code writer}. */
  private void saveHead(byte[] key, int keyOffset, int keyLength) {
    int length = KeyReference.SIZE + writer.length;
    if (length > headRecord.length) {
      headRecord = Arrays.copyOf(headRecord, 2 * length);
    }
    System.arraycopy(writer.finishChunk(), 0, headRecord, KeyReference.SIZE, writer.length);
    long hash = KeyHash.compute(key, keyOffset, keyLength);
    entityKeys.put(hash, key, keyOffset, keyLength, headRecord, 0, length);
  }

  private void saveEmptyHead(LargeKey key) {
    KeyReference.write(headRecord, key);
    writer.begin();
    saveHead(key.entityKey, 0, key.entityKey.length);
  }

  /** Makes the events in {@code writer} the content of the entity key. */
  private void saveSmallKey(byte[] key, int keyOffset, int keyLength) {
    long hash = KeyHash.compute(key, keyOffset, keyLength);
    if (writer.eventCount == 0) {
      entityKeys.remove(hash, key, keyOffset, keyLength);
    } else if (writer.fitsChunk()) {
      entityKeys.put(hash, key, keyOffset, keyLength, writer.finishChunk(), 0, writer.length);
    } else {
      byte[] entityKey = Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
      LargeKey largeKey = new LargeKey(entityKey, entityKeys, chunks, summaries);
      largeKey.sealedMicros = writer.newestMicros;
      largeKeyWriter.createChunks(largeKey);
      summaries.addKey(largeKey);
      largeKeys.addKey(largeKey);
      saveEmptyHead(largeKey);
      summaries.handleGrowth(largeKey, 0);
    }
  }

  /** Moves the events of the head of {@code key} to its sealed chunks and its summaries. */
  private void sealHead(LargeKey key) {
    key.tryLoadRecord(reader);
    if (reader.getEventCount() > 0) {
      sealChanges(key, List.of());
    }
  }

  /** Applies the head in {@code reader}, and then {@code changes}, to the sealed chunks. */
  private void sealChanges(LargeKey key, List<EventChange> changes) {
    List<EventChange> merged = changes;
    if (reader.getEventCount() > 0) {
      merged = new ArrayList<>(reader.getEventCount() + changes.size());
      while (reader.readEvent()) {
        merged.add(EventChange.copyOf(key.entityKey, reader.event));
      }
      merged.addAll(changes);
      EventChange.sortChanges(merged);
    }
    long oldEventCount = key.eventCount;
    long stamp = key.writeLock();
    try {
      key.sealedVersion = KeyReference.getVersion(reader.chunk) + 1;
      key.sealedMicros = Math.max(key.sealedMicros, merged.getFirst().identity.timeMicros);
      largeKeyWriter.changeChunks(key, merged, summaries.beginChanges(key));
      summaries.finishChanges(key);
      rowCount += key.eventCount - oldEventCount - reader.getEventCount();
      if (!changes.isEmpty() && largeKeyWriter.tryMergeChunks(key)) {
        saveSmallKey(key.entityKey, 0, key.entityKey.length);
        key.removeChunks();
        forgetKey(key);
      } else {
        saveEmptyHead(key);
      }
    } finally {
      key.unlockWrite(stamp);
    }
    bytesSinceReclaim += largeKeyWriter.getLoadedLength();
    summaries.handleGrowth(key, oldEventCount);
  }

  private void forgetKey(LargeKey key) {
    summaries.removeKey(key);
    largeKeys.removeKey(key);
  }
}
