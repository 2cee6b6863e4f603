package dev.genlock.store.archive;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.file.RowFile;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The source rows of one replaced data version in one shard. It has no index, and may hold several
 * rows of a key or the same row twice, which a rollback resolves by row order. Only its store's
 * loop calls it.
 *
 * <p>It is a sequence of row blocks: those of its files, and then a tail on the heap, to which
 * added rows and the rows of adopted tables are appended. A block keeps its number for good, so a
 * scan cursor survives when an {@link ArchiveRewrite} or an {@link ArchiveRepair} replaces files.
 *
 * <p>Scans skip a removed row at once, and a rewrite deletes it. Each row has a <i>generation</i>,
 * which grows after each run of removals. A removal concerns only the generations up to its own, so
 * that a row which is added again stays.
 */
public final class RowArchive {
  /** As the generation of a part: each row has its own, in place of its table id. */
  static final int GENERATION_PER_ROW = 0;

  /** The table id of a removed row that was overwritten while it was in the tail. */
  private static final int ZEROED_ROW = 0;

  // A cursor holds a block number, the low bits of rewriteCount, and an offset in the block.
  private static final int OFFSET_BITS = 26;
  private static final int STAMP_BITS = 12;

  /** Fewer added bytes, in blocks, are not worth a rewrite. */
  private static final int MIN_REPEATED_BLOCK_COUNT = 4;

  final List<Part> parts = new ArrayList<>();

  /** The last set takes new removals, unless a rewrite has closed it. */
  final List<RemovedRows> removals = new ArrayList<>(0);

  long rewriteCount;
  long purgedRemovalCount;

  /** The removals that should be purged soon. */
  long urgentRemovalCount;

  /** The bytes of the rows that {@link #addRow} has added since repeated rows were last deleted. */
  long addedByteCount;

  private final ArchiveStore store;
  private final long id;
  private final ArrayDeque<AdoptedTable> adoptedTables = new ArrayDeque<>(0);
  private RowBlockWriter tail = new RowBlockWriter(0);

  /** The file of the last part, while it takes further blocks. */
  private @Nullable RowFile openFile;

  private long drainCursor;
  private long removalCount;
  private boolean isRemovalSetOpen;
  private boolean isDropped;
  private int generation = 1;
  private boolean isGenerationClosed;

  /** The blocks of {@code file}, or {@code emptyBlockCount} empty ones where a repair has been. */
  record Part(@Nullable RowFile file, int generation, int emptyBlockCount) {
    int getBlockCount() {
      return file == null ? emptyBlockCount : file.getBlockCount();
    }

    int getGeneration(RowBlockReader row) {
      return generation == GENERATION_PER_ROW ? row.getTableId() : generation;
    }

    void release() {
      if (file != null) {
        file.release();
      }
    }
  }

  /**
   * The beginning of a checkpoint.
   *
   * @param removalCount the earlier removals, which no replay repeats
   * @param rewriteCount is reached once the repeated rows are deleted, or 0 if they are few
   */
  public record SavePoint(long archiveId, long removalCount, long rewriteCount) {}

  private static final Part TAIL_PART = new Part(null, GENERATION_PER_ROW, 0);

  private record AdoptedTable(SourceTable rows, int generation) {}

  RowArchive(ArchiveStore store) {
    this.store = store;
    id = store.loop.getRandom().nextLong();
  }

  /** Returns a random number that identifies the archive to which a cursor belongs. */
  public long getId() {
    return id;
  }

  /** Takes over the rows of {@code table}, which nobody else changes or drops from now on. */
  public void adoptTable(SourceTable table) {
    checkNotDropped();
    adoptedTables.add(new AdoptedTable(table, openGeneration()));
    store.scheduleDrain(this);
  }

  /** Adds the rows of a complete {@code file}, and takes a reference of its own. */
  public void adoptFile(RowFile file) {
    adoptFile(file, openGeneration());
  }

  /** Adds the key and row at the reader's position. */
  public void addRow(RowBlockReader row) {
    checkNotDropped();
    int previousSize = tail.size();
    tail.append(openGeneration(), row);
    addedByteCount += row.getKeyLength() + row.getRowLength();
    store.recordTailGrowth(this, previousSize, tail.size());
  }

  /**
   * Removes every present row that has the key at the reader's position and begins with the source
   * row header there.
   */
  public void removeRows(RowBlockReader keyAndHeader) {
    checkNotDropped();
    if (!isRemovalSetOpen) {
      isRemovalSetOpen = true;
      removals.add(new RemovedRows(store.createTable()));
    }
    removals.getLast().addPrefix(keyAndHeader, generation);
    isGenerationClosed = true;
    removalCount++;
    store.recordRemoval(this);
  }

  /**
   * Adds about {@code maxBytes} of rows to {@code output}. A scan returns at least once every row
   * that was present at its start and has not been removed. While it waits for the disk or for a
   * repair it adds nothing, and the caller repeats the call later.
   *
   * @param cursor 0, or the result of the previous call
   * @return the next cursor, or {@link Table#SCAN_END}
   */
  public long scan(long cursor, int maxBytes, int tableId, RowBlockWriter output) {
    int blockNumber = (int) (cursor >>> (OFFSET_BITS + STAMP_BITS));
    int offset = (int) cursor & ((1 << OFFSET_BITS) - 1);
    if (cursor != encodeCursor(blockNumber, offset)) {
      offset = 0;
    }
    for (int remainingBytes = Math.max(1, maxBytes); !isDropped; ) {
      int partIndex = 0;
      int index = blockNumber;
      while (partIndex < parts.size() && index >= parts.get(partIndex).getBlockCount()) {
        index -= parts.get(partIndex++).getBlockCount();
      }
      boolean isTail = partIndex == parts.size();
      if (isTail && offset >= tail.size() && !hasAdoptedRows()) {
        break;
      } else if (remainingBytes <= 0) {
        return encodeCursor(blockNumber, offset);
      }
      Part part = isTail ? TAIL_PART : parts.get(partIndex);
      RowFile file = part.file;
      if (isTail && offset >= tail.size()) {
        if (!store.files.canWrite()) {
          return encodeCursor(blockNumber, offset);
        }
        // The scan has overtaken the background drain, and does its next step.
        drainRows(Math.min(remainingBytes, store.files.getBlockBytes()));
        continue;
      }
      byte[] rows = file == null ? tail.getBuffer() : file.findBlock(index);
      if (rows == null) {
        return encodeCursor(blockNumber, offset);
      }
      int size = isTail ? tail.size() : file == null ? offset : rows.length;
      int endOffset = offset;
      if (offset < size) {
        RowBlockReader row = new RowBlockReader(rows, offset, size - offset);
        for (; endOffset - offset < remainingBytes && row.next(); endOffset = row.getEndOffset()) {
          if (isPresent(part, row)) {
            output.append(tableId, row);
          }
        }
      }
      remainingBytes -= endOffset - offset;
      offset = endOffset;
      if (!isTail && offset == size) {
        blockNumber++;
        offset = 0;
        if (file != null) {
          file.evictBlock(index);
        }
      }
    }
    return Table.SCAN_END;
  }

  /** Returns the total length of the keys and rows, including removed ones until a rewrite. */
  public long getByteCount() {
    long byteCount = tail.size() - (long) tail.getRowCount() * RowBlockWriter.ENTRY_HEADER_SIZE;
    for (Part part : parts) {
      byteCount += part.file == null ? 0 : part.file.getByteCount();
    }
    for (AdoptedTable table : adoptedTables) {
      byteCount += table.rows.getByteCount();
    }
    return byteCount;
  }

  /** Returns the size of the archive in row blocks, once its adopted tables are in files. */
  public long getEncodedByteCount() {
    long byteCount = tail.size();
    for (Part part : parts) {
      byteCount += part.file == null ? 0 : part.file.getLength();
    }
    for (AdoptedTable table : adoptedTables) {
      byteCount += table.rows.getEncodedByteCount();
    }
    return byteCount;
  }

  /** Returns what the next checkpoint would write for the archive. */
  public long getUnsavedByteCount() {
    return purgedRemovalCount < removalCount || mayHaveManyRepeatedRows()
        ? getEncodedByteCount()
        : tail.size();
  }

  /** Returns whether the removals of the loop take so much memory that a checkpoint is urgent. */
  public boolean needsPurge() {
    return purgedRemovalCount < urgentRemovalCount;
  }

  /** Returns the number of all calls of {@link #removeRows}. */
  public long getRemovalCount() {
    return removalCount;
  }

  /** Returns what a checkpoint that begins now must pass to {@link #trySave}. */
  public SavePoint createSavePoint() {
    return new SavePoint(id, removalCount, mayHaveManyRepeatedRows() ? rewriteCount + 1 : 0);
  }

  /**
   * Returns complete files that hold the archive's rows, apart from those that it adds to {@code
   * output}. They lack the rows that were removed before {@code point}. It returns null while a
   * drain or a rewrite is needed for that, and the caller repeats the call later.
   *
   * <p>No other call starts a rewrite, because the replaced files stay until the next checkpoint.
   */
  public @Nullable List<RowFile> trySave(
      @Nullable SavePoint point, int tableId, RowBlockWriter output) {
    if (point != null
        && point.archiveId == id
        && (purgedRemovalCount < point.removalCount
            || (rewriteCount < point.rewriteCount && !isDamaged()))) {
      store.scheduleRewrite(this);
      return null;
    } else if (hasAdoptedRows()) {
      return null;
    }
    openFile = null;
    for (RowBlockReader row = tail.createReader(); row.next(); ) {
      if (isPresent(TAIL_PART, row)) {
        output.append(tableId, row);
      }
    }
    return parts.stream().map(Part::file).filter(Objects::nonNull).toList();
  }

  /** Returns whether scans and rewrites wait for an {@link ArchiveRepair}. */
  public boolean isDamaged() {
    return parts.stream().anyMatch(part -> part.file != null && part.file.isDamaged());
  }

  public boolean hasFile(RowFile file) {
    return parts.stream().anyMatch(part -> file.equals(part.file));
  }

  public ArchiveRepair beginRepair() {
    writeTail();
    openFile = null;
    return new ArchiveRepair(this, store.files.createFile(), openGeneration());
  }

  /** Deletes all rows. A scan then ends. */
  public void drop() {
    isDropped = true;
    adoptedTables.forEach(table -> table.rows.drop());
    adoptedTables.clear();
    removals.forEach(RemovedRows::drop);
    removals.clear();
    takeTail();
    parts.forEach(Part::release);
    parts.clear();
    store.removeArchive(this);
  }

  boolean isDropped() {
    return isDropped;
  }

  void cancelRewrite() {
    store.cancelRewrite(this);
  }

  void adoptFile(RowFile file, int fileGeneration) {
    checkNotDropped();
    writeTail();
    openFile = null;
    parts.add(new Part(file.retain(), fileGeneration, 0));
  }

  /** Returns whether added rows, which replays repeat, have become half of the archive. */
  boolean mayHaveManyRepeatedRows() {
    return addedByteCount >= (long) MIN_REPEATED_BLOCK_COUNT * store.files.getBlockBytes()
        && 2 * addedByteCount >= getByteCount();
  }

  /** Makes later rows and removals go to other parts and sets than the present ones. */
  void closePartsAndRemovals() {
    openFile = null;
    isRemovalSetOpen = false;
  }

  boolean hasAdoptedRows() {
    return !adoptedTables.isEmpty();
  }

  /** Moves about {@code maxBytes} of the first adopted table to the tail. */
  void drainRows(int maxBytes) {
    int previousSize = tail.size();
    AdoptedTable table = adoptedTables.getFirst();
    drainCursor = table.rows.scan(drainCursor, maxBytes, table.generation, tail);
    if (drainCursor == Table.SCAN_END) {
      adoptedTables.removeFirst().rows.drop();
      drainCursor = 0;
    }
    store.recordTailGrowth(this, previousSize, tail.size());
    if (!hasAdoptedRows() && openFile != null) {
      // Releases the buffer that the drain has reused.
      writeTail();
    }
  }

  /** Makes the tail, unless it is empty, the next block of a file. */
  void writeTail() {
    zeroRemovedTailRows();
    int rowCount = tail.getRowCount();
    byte[] rows = takeTail();
    if (rows.length == 0) {
      return;
    }
    if (openFile == null) {
      openFile = store.files.createFile();
      parts.add(new Part(openFile, GENERATION_PER_ROW, 0));
    }
    openFile.appendBlock(rows, rowCount);
  }

  /** Overwrites the removed rows in place, because cursors hold offsets in the tail. */
  void zeroRemovedTailRows() {
    byte[] rows = tail.getBuffer();
    for (RowBlockReader row = tail.createReader(); !removals.isEmpty() && row.next(); ) {
      if (!isPresent(TAIL_PART, row)) {
        LittleEndian.putInt(
            rows, row.getKeyOffset() - RowBlockWriter.ENTRY_HEADER_SIZE, ZEROED_ROW);
        Arrays.fill(rows, row.getKeyOffset(), row.getEndOffset(), (byte) 0);
      }
    }
  }

  boolean isPresent(Part part, RowBlockReader row) {
    boolean isPresent = row.getTableId() != ZEROED_ROW;
    for (int index = 0; isPresent && index < removals.size(); index++) {
      isPresent = !removals.get(index).contains(row, part.getGeneration(row));
    }
    return isPresent;
  }

  private long encodeCursor(int blockNumber, int offset) {
    long stamp = offset == 0 ? 0 : rewriteCount & ((1 << STAMP_BITS) - 1);
    return ((long) blockNumber << STAMP_BITS | stamp) << OFFSET_BITS | offset;
  }

  private int openGeneration() {
    generation += isGenerationClosed ? 1 : 0;
    isGenerationClosed = false;
    return generation;
  }

  private byte[] takeTail() {
    byte[] rows = tail.toByteArray();
    store.removeTail(this, rows.length);
    if (hasAdoptedRows()) {
      tail.clear();
    } else {
      tail = new RowBlockWriter(0);
    }
    return rows;
  }

  private void checkNotDropped() {
    if (isDropped) {
      throw new IllegalStateException("the archive is dropped");
    }
  }
}
