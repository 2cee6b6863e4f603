package dev.genlock.store.table;

import static dev.genlock.store.table.AddressSpace.MEMORY;

import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockWriter;
import java.lang.foreign.MemorySegment;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap map from keys to rows, with one writer and any number of readers.
 *
 * <p>A write copies the key and row into a new record and publishes it with one 8-byte store in the
 * {@link SlotIndex}. Readers therefore take no lock, never retry and allocate nothing, and each row
 * is linearizable. The price is two dependent cache misses per lookup, which a caller overlaps with
 * a {@link RowPrefetcher}.
 *
 * <p>{@link #copyRow}, {@link #contains} and {@link #isDropped} may be called from any thread
 * between {@link TableFactory.Reader#enter} and {@link TableFactory.Reader#exit}. The rest is for
 * the owner thread.
 */
public final class RowTable implements SourceTable {
  /** Has room for the encoding of the largest row in a chunk of events. */
  public static final int MAX_ROW_LENGTH = DerivedColumns.MAX_RECORD_SIZE / 4 * 5;

  private static final int VISIT_BYTES_PER_ROW = 4;
  private static final long MIN_FREE_BYTES_TO_COMPACT = 64 << 10;
  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  private final int seed;
  private final SlotIndex index;
  private final TableMemory memory;
  private RecordHeap heap;

  /** Null in a table that other threads read. */
  private @Nullable DeferredSlots deferredSlots;

  /** During a compaction, holds the records at and after {@code compactionPosition}. */
  private @Nullable RecordHeap drainingHeap;

  private int compactionPosition;
  private long duplicateBytes;
  private boolean compactionScheduled;
  private boolean hasRemovedDuringCompaction;
  private boolean isCompactionRequested;

  /** See {@link Records}. It is set before the index has a root, and never changes. */
  private long template;

  private boolean hasTemplate;
  private long rowCount;
  private long byteCount;
  private volatile boolean dropped;

  RowTable(TableMemory memory, long seed) {
    this.memory = memory;
    this.seed = Long.hashCode(seed);
    index = new SlotIndex(memory);
    heap = new RecordHeap(memory);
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
    completePuts();
    int position = computePosition(hash);
    long record = createRecord(position, key, keyOffset, keyLength, row, rowOffset, rowLength);
    indexRecord(position, key, keyOffset, keyLength, record, keyLength + rowLength);
  }

  @Override
  public void putDeferred(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    int position = computePosition(hash);
    long record = createRecord(position, key, keyOffset, keyLength, row, rowOffset, rowLength);
    byteCount += keyLength + rowLength;
    if (deferredSlots == null) {
      deferredSlots = new DeferredSlots();
      memory.addDeferringTable(this);
    }
    deferredSlots.addSlot(SlotIndex.createSlot(position, record));
    if (deferredSlots.getCount() == DeferredSlots.MAX_COUNT) {
      completePuts();
    }
  }

  @Override
  public void completePuts() {
    if (deferredSlots != null) {
      indexSlots(deferredSlots);
    }
  }

  private void indexSlots(DeferredSlots deferred) {
    deferredSlots = null;
    memory.removeDeferringTable(this);
    index.expectAtLeast(deferred.getCount());
    long[] slots = deferred.sortSlots(Math.max(0, index.getDirectoryDepth() - 1));
    Scratch scratch = SCRATCH.get();
    for (int start = 0; start < deferred.getCount(); start += LookupBatch.WINDOW_SIZE) {
      int end = Math.min(deferred.getCount(), start + LookupBatch.WINDOW_SIZE);
      scratch.lookups.loadHomeSlots(index.getRoot(), slots, start, end);
      for (int i = start; i < end; i++) {
        if (index.tryAddSlot(slots[i])) {
          rowCount++;
        } else {
          long record = SlotIndex.getRecord(slots[i]);
          int keyLength = Records.getKeyLength(Records.readHeader(record));
          byte[] key = new byte[keyLength];
          Records.copyKey(record, key);
          indexRecord(SlotIndex.getPosition(slots[i]), key, 0, keyLength, record, 0);
        }
      }
    }
  }

  int getDeferredCount() {
    return deferredSlots == null ? 0 : deferredSlots.getCount();
  }

  private long createRecord(
      int position,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    long header = encodeHeader(key, keyOffset, keyLength, row, rowOffset, rowLength);
    if (dropped) {
      throw new IllegalStateException("the table is dropped");
    }
    long record = selectHeap(position).allocateRecord(Records.getSize(header));
    Records.writeRecord(record, header, template, key, keyOffset, row, rowOffset);
    return record;
  }

  /** {@code uncountedBytes} is the part of the key and row that the byte count lacks. */
  private void indexRecord(
      int position, byte[] key, int keyOffset, int keyLength, long record, int uncountedBytes) {
    long replaced = index.putRecord(position, key, keyOffset, keyLength, record);
    if (replaced == 0) {
      rowCount++;
      byteCount += uncountedBytes;
      return;
    }
    long oldHeader = Records.readHeader(replaced);
    selectHeap(position).retireRecord(replaced, Records.getSize(oldHeader));
    addByteCount(uncountedBytes - keyLength - Records.getRowLength(oldHeader));
    // Free records pile up when rows move to other size classes.
    if (heap.getFreeBytes() > Math.max(MIN_FREE_BYTES_TO_COMPACT, heap.getBlockBytes() / 3)) {
      scheduleCompaction();
    }
  }

  private long encodeHeader(
      byte[] key, int keyOffset, int keyLength, byte[] row, int rowOffset, int rowLength) {
    Objects.checkFromIndexSize(keyOffset, keyLength, key.length);
    Objects.checkFromIndexSize(rowOffset, rowLength, row.length);
    if (keyLength > MAX_KEY_LENGTH || rowLength > MAX_ROW_LENGTH) {
      throw new IllegalArgumentException(
          "keyLength %d or rowLength %d exceeds its limit (%d and %d)"
              .formatted(keyLength, rowLength, MAX_KEY_LENGTH, MAX_ROW_LENGTH));
    }
    if (!hasTemplate) {
      hasTemplate = true;
      template = Records.createTemplate(row, rowOffset, rowLength);
    }
    return Records.encodeHeader(template, key, keyOffset, keyLength, row, rowOffset, rowLength);
  }

  private void addByteCount(int growth) {
    // Writing no field keeps this object's cache line valid for the readers.
    if (growth != 0) {
      byteCount += growth;
    }
  }

  @Override
  public boolean remove(long hash, byte[] key, int keyOffset, int keyLength) {
    Objects.checkFromIndexSize(keyOffset, keyLength, key.length);
    completePuts();
    int position = computePosition(hash);
    long record = index.removeRecord(position, key, keyOffset, keyLength);
    if (record == 0) {
      return false;
    }
    long header = Records.readHeader(record);
    selectHeap(position).retireRecord(record, Records.getSize(header));
    hasRemovedDuringCompaction = true;
    rowCount--;
    byteCount -= Records.getKeyLength(header) + Records.getRowLength(header);
    if (isHeapSparse()) {
      scheduleCompaction();
    }
    return true;
  }

  private RecordHeap selectHeap(int position) {
    return drainingHeap != null && position >= compactionPosition ? drainingHeap : heap;
  }

  /** Returns whether removals have left most of the heap unused. Less is kept for new rows. */
  private boolean isHeapSparse() {
    return heap.getBlockBytes() > 2 * heap.getLiveBytes() + MIN_FREE_BYTES_TO_COMPACT;
  }

  @Override
  public void expectRows(long expectedCount) {
    index.expectKeys(expectedCount);
  }

  @Override
  public void requestCompaction() {
    isCompactionRequested = true;
    scheduleCompaction();
  }

  private void scheduleCompaction() {
    if (!compactionScheduled) {
      compactionScheduled = true;
      memory.scheduleCompaction(this);
    }
  }

  /** A record of unchanged size class is overwritten in place, which touches no new memory. */
  @Override
  public void putUnshared(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    long header = encodeHeader(key, keyOffset, keyLength, row, rowOffset, rowLength);
    long record = findRecord(hash, key, keyOffset, keyLength);
    long oldHeader = record == 0 ? 0 : Records.readHeader(record);
    if (record == 0
        || Records.isCompact(oldHeader) != Records.isCompact(header)
        || RecordHeap.roundSize(Records.getSize(oldHeader))
            != RecordHeap.roundSize(Records.getSize(header))) {
      put(hash, key, keyOffset, keyLength, row, rowOffset, rowLength);
      return;
    }
    Records.writeRow(record, header, template, row, rowOffset);
    addByteCount(rowLength - Records.getRowLength(oldHeader));
  }

  @Override
  public int copyRow(
      long hash, byte[] key, int keyOffset, int keyLength, byte[] output, int outputOffset) {
    return Records.copyRow(
        findRecord(hash, key, keyOffset, keyLength), template, output, outputOffset);
  }

  @Override
  public boolean contains(long hash, byte[] key, int keyOffset, int keyLength) {
    return findRecord(hash, key, keyOffset, keyLength) != 0;
  }

  private long findRecord(long hash, byte[] key, int keyOffset, int keyLength) {
    completePuts();
    return index.findRecord(computePosition(hash), key, keyOffset, keyLength);
  }

  @Override
  public long scan(long cursor, int maxBytes, int tableId, RowBlockWriter output) {
    if (!isScanCursor(cursor)) {
      throw new IllegalArgumentException("cursor " + cursor + " did not come from a scan");
    }
    completePuts();
    Scratch scratch = SCRATCH.get();
    int position =
        visitSlots(
            (int) cursor,
            maxBytes,
            scratch,
            slot -> scratch.copyRecord(slot, template, tableId, output));
    return position == SlotIndex.POSITION_LIMIT ? SCAN_END : position;
  }

  public static boolean isScanCursor(long cursor) {
    return cursor >= 0 && cursor < SlotIndex.POSITION_LIMIT;
  }

  @Override
  public void sample(RandomGenerator random, int count, int tableId, RowBlockWriter output) {
    Scratch scratch = SCRATCH.get();
    if (getRowCount() <= count) {
      visitSlots(
          0, Long.MAX_VALUE, scratch, slot -> scratch.copyRecord(slot, template, tableId, output));
      return;
    }
    Set<Long> chosenSlots = new HashSet<>();
    long[] segments = index.listSegments();
    while (chosenSlots.size() < count) {
      long slot = SlotIndex.pickSlot(segments, random);
      if (chosenSlots.add(slot)) {
        scratch.copyRecord(slot, template, tableId, output);
      }
    }
  }

  @Override
  public long getRowCount() {
    completePuts();
    return rowCount;
  }

  @Override
  public long getByteCount() {
    return byteCount;
  }

  @Override
  public void drop() {
    if (dropped) {
      return;
    }
    dropped = true;
    deferredSlots = null;
    index.retireSegments();
    heap.retireBlocks();
    retireDrainingHeap();
    rowCount = 0;
    byteCount = 0;
    memory.removeTable(this);
  }

  /**
   * Returns whether {@link #drop} was called. Every key of a dropped table is absent, so a reader
   * that can race with a drop checks this after a lookup that found nothing.
   */
  public boolean isDropped() {
    return dropped;
  }

  /** Moves about {@code maxBytes} of records to a new heap, and returns whether all have moved. */
  boolean advanceCompaction(int maxBytes) {
    if (dropped) {
      return true;
    }
    completePuts();
    if (drainingHeap == null) {
      drainingHeap = heap;
      heap = new RecordHeap(memory);
      compactionPosition = 0;
      hasRemovedDuringCompaction = false;
      isCompactionRequested = false;
    }
    compactionPosition = visitSlots(compactionPosition, maxBytes, SCRATCH.get(), this::moveRecord);
    if (compactionPosition < SlotIndex.POSITION_LIMIT) {
      return false;
    }
    retireDrainingHeap();
    compactionScheduled = false;
    // Rows may have been removed or replaced after they had moved.
    if (isCompactionRequested || (isHeapSparse() && hasRemovedDuringCompaction)) {
      scheduleCompaction();
    }
    return true;
  }

  /** Returns about how much less memory the table will use after its scheduled compaction. */
  long estimateReclaimableBytes() {
    if (dropped) {
      return 0;
    }
    return heap.getBlockBytes()
        + (drainingHeap == null
            ? -heap.getLiveBytes()
            : drainingHeap.getBlockBytes() - drainingHeap.getLiveBytes());
  }

  /** Returns the memory that a running compaction has taken for the records that it moved. */
  long getDuplicateBytes() {
    return duplicateBytes;
  }

  private void moveRecord(long slot) {
    long source = SlotIndex.getRecord(slot);
    int size = Records.getSize(Records.readHeader(source));
    long blockBytes = heap.getBlockBytes();
    long target = heap.allocateRecord(size);
    duplicateBytes += heap.getBlockBytes() - blockBytes;
    MemorySegment.copy(MEMORY, source, MEMORY, target, size);
    index.moveRecord(slot, target);
  }

  private void retireDrainingHeap() {
    if (drainingHeap != null) {
      drainingHeap.retireBlocks();
      drainingHeap = null;
      duplicateBytes = 0;
    }
  }

  /** Visits slots by ascending position, and returns the first position that it did not cover. */
  private int visitSlots(int firstPosition, long maxBytes, Scratch scratch, SlotVisitor visitor) {
    long[] slots = scratch.slots;
    long visitedBytes = 0;
    int lastPosition = -1;
    for (int start = firstPosition;
        start < SlotIndex.POSITION_LIMIT;
        start = index.getWindowEnd(start)) {
      int slotCount = index.collectSlots(start, slots);
      scratch.lookups.loadSlotRecords(slots, slotCount);
      for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
        long slot = slots[slotIndex];
        int position = SlotIndex.getPosition(slot);
        // A cursor cannot separate keys that share a position.
        if (visitedBytes >= maxBytes && lastPosition >= 0 && position != lastPosition) {
          return position;
        }
        lastPosition = position;
        long header = Records.readHeader(SlotIndex.getRecord(slot));
        visitedBytes +=
            VISIT_BYTES_PER_ROW + Records.getKeyLength(header) + Records.getRowLength(header);
        visitor.visitSlot(slot);
      }
    }
    return SlotIndex.POSITION_LIMIT;
  }

  @Override
  public void publishTo(TableDirectory directory, int tableId, long version, int dataVersionId) {
    completePuts();
    directory.publish(tableId, this, version, dataVersionId);
  }

  int getSeed() {
    return seed;
  }

  /** Is valid once the root is not 0. */
  long getTemplate() {
    return template;
  }

  long getRoot() {
    return index.getRoot();
  }

  /** Passes the root of the index to {@code listener} now, and whenever it changes. */
  void addRootListener(LongConsumer listener) {
    index.addRootListener(listener);
  }

  void removeRootListener(LongConsumer listener) {
    index.removeRootListener(listener);
  }

  int computePosition(long hash) {
    return computePosition(seed, hash);
  }

  static int computePosition(int seed, long hash) {
    long mixed = (hash ^ seed) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
    return (int) (mixed >>> -SlotIndex.POSITION_BITS);
  }

  private interface SlotVisitor {
    void visitSlot(long slot);
  }

  /** Buffers that all tables of an owner thread share. */
  private static final class Scratch {
    final long[] slots = new long[SlotIndex.MAX_SEGMENT_SLOT_COUNT];
    final LookupBatch lookups = new LookupBatch();
    private byte[] bytes = new byte[256];

    void copyRecord(long slot, long template, int tableId, RowBlockWriter output) {
      long record = SlotIndex.getRecord(slot);
      long header = Records.readHeader(record);
      int keyLength = Records.getKeyLength(header);
      int rowLength = Records.getRowLength(header);
      if (bytes.length < keyLength + rowLength) {
        bytes = new byte[2 * (keyLength + rowLength)];
      }
      Records.copyKey(record, bytes);
      Records.copyRow(record, template, bytes, keyLength);
      output.append(tableId, bytes, 0, keyLength, bytes, keyLength, rowLength);
    }
  }
}
