package dev.genlock.aggregate;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * One accumulator's state for a key with many events, from which any of its windows is read in time
 * that does not depend on their number. A <i>suffix</i> is a tile with all later tiles. A read
 * selects the suffix at its window's start, so expiry needs neither a timer nor a write.
 *
 * <p><b>Threads.</b> One thread writes. Any thread may call {@link #read} at any time, without a
 * lock: a read changes nothing, and returns {@link ReadOutcome#BUSY} if a write overlapped it. Each
 * write is atomic by itself. To hide the state between two writes, such as the retraction and the
 * insertion of a correction, the caller must keep readers off the key.
 *
 * <p>One array holds a row of longs for each nonempty tile, in ascending order: the tile's index,
 * its number of events, the number of errors in its suffix, and the words of the subclass.
 */
public abstract class Summary {
  /** Whether a read filled its result. Unless it is {@link #COMPLETE}, the result is undefined. */
  public enum ReadOutcome {
    COMPLETE,
    /** A write overlapped the read, or a repair is pending. Read again afterwards. */
    BUSY,
    /**
     * The window starts before {@link #discardBefore}'s time, or needs inputs that were not kept.
     * Scan the events, or refuse.
     */
    DISCARDED
  }

  /** About the size of a small object with an array, or of a map entry with its key. */
  static final int OBJECT_BYTES = 128;

  private static final int TILE_INDEX = 0;
  private static final int EVENT_COUNT = 1;
  private static final int SUFFIX_ERROR_COUNT = 2;
  private static final int HEADER_WORD_COUNT = 3;
  private static final long[] NO_WORDS = {};
  private static final VarHandle VERSION;

  static {
    try {
      VERSION = MethodHandles.lookup().findVarHandle(Summary.class, "version", long.class);
    } catch (ReflectiveOperationException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  final Accumulator accumulator;
  long[] words = NO_WORDS;
  int rowCount;

  /** Earlier tiles were discarded. */
  long minTileIndex = Long.MIN_VALUE;

  private final int rowWordCount;

  /** Copies from the first and last rows, which save a read two cache misses. */
  private long firstTileIndex;

  private long lastTileIndex;

  /** A sequence lock: odd during a write, and for ever after a write that threw. */
  private long version;

  Summary(Accumulator accumulator, int subclassWordCount) {
    this.accumulator = accumulator;
    rowWordCount = HEADER_WORD_COUNT + subclassWordCount;
  }

  /**
   * Adds {@code event}, which must not be in the summary. An event in the newest or the oldest tile
   * is the cheapest, so build a summary from the newest event to the oldest.
   */
  public final void insert(Event event) {
    long tileIndex = accumulator.getTileIndex(event.timeMicros);
    if (event.isSkipped || tileIndex < minTileIndex) {
      return;
    }
    beginWrite();
    int row = getOrCreateRow(tileIndex);
    words[row * rowWordCount + EVENT_COUNT]++;
    if (accumulator.isValid(event)) {
      insertInput(row, event);
    } else {
      addErrorCount(row, 1);
    }
    endWrite();
  }

  /**
   * Removes {@code event}, which must have been inserted with the same input. Afterwards {@link
   * #needsRepair} may be true.
   */
  public final void retract(Event event) {
    long tileIndex = accumulator.getTileIndex(event.timeMicros);
    if (event.isSkipped || tileIndex < minTileIndex) {
      return;
    }
    int row = findRow(tileIndex);
    if (!isRowOfTile(row, tileIndex)) {
      throw new IllegalArgumentException(
          "the event with the time %d was not inserted".formatted(event.timeMicros));
    }
    beginWrite();
    if (accumulator.isValid(event)) {
      retractInput(row, event);
    } else {
      addErrorCount(row, -1);
    }
    if (--words[row * rowWordCount + EVENT_COUNT] == 0) {
      removeRows(row, row + 1);
    }
    endWrite();
  }

  /** Adds the events of {@code rollup}, none of which may be in the summary. */
  public final void addRollup(TileState rollup) {
    accumulator.checkSame(rollup.state.accumulator);
    addState(rollup.getTileIndex(), rollup.state);
  }

  /** Like {@link #addRollup}, for the {@code state} of some events of one tile. */
  final void addState(long tileIndex, State state) {
    if (state.eventCount == 0 || tileIndex < minTileIndex) {
      return;
    }
    beginWrite();
    int row = getOrCreateRow(tileIndex);
    words[row * rowWordCount + EVENT_COUNT] += state.eventCount;
    if (state.hasError) {
      addErrorCount(row, 1);
    } else {
      mergeInputs(row, state);
    }
    restartRepair();
    endWrite();
  }

  /**
   * Frees the tiles before the one that contains {@code timeMicros}, and ignores their events from
   * now on. Call it before a write, with the start of the accumulator's longest window at the
   * earliest time that a reader may still use. If it frees a tile, a distinct count, percentile or
   * {@code top_k} visits all its values.
   */
  public final void discardBefore(long timeMicros) {
    long tileIndex = accumulator.getTileIndex(timeMicros);
    if (tileIndex > minTileIndex) {
      beginWrite();
      minTileIndex = tileIndex;
      int endRow = findRow(tileIndex);
      if (endRow > 0) {
        removeRows(0, endRow);
        onTilesDiscarded();
      }
      endWrite();
    }
  }

  /** Returns whether reads are {@link ReadOutcome#BUSY} until {@link #repair} has finished. */
  public boolean needsRepair() {
    return false;
  }

  /**
   * Returns true if no repair remains, after doing one slice of it. Other writes may come between
   * two slices. One that retracts the best input found so far makes the rescan start again.
   *
   * @param cursor the key's events and rollups, after all the writes that the summary has had
   * @param maxItemCount the most events, or values of a {@code top_k}, that the slice visits
   */
  public final boolean repair(EventCursor cursor, int maxItemCount) {
    if (needsRepair()) {
      beginWrite();
      repairSlice(cursor, maxItemCount);
      endWrite();
    }
    return !needsRepair();
  }

  /**
   * Makes a pending repair start again. Call it after moving events of the key into a rollup, which
   * changes nothing else in the summary.
   */
  public void restartRepair() {}

  /** Returns the approximate size on the Java heap. */
  public long estimateByteCount() {
    return OBJECT_BYTES + (long) Long.BYTES * words.length;
  }

  /** Fills {@code result} with {@code aggregate} at {@code readMicros}, from any thread. */
  public final ReadOutcome read(Aggregate aggregate, long readMicros, AggregateResult result) {
    accumulator.checkSame(aggregate.accumulator());
    return read(aggregate.window(), readMicros, result);
  }

  /** {@code window} must have the accumulator's step. */
  final ReadOutcome read(Window window, long readMicros, AggregateResult result) {
    long startVersion = (long) VERSION.getAcquire(this);
    if ((startVersion & 1) != 0) {
      return ReadOutcome.BUSY;
    }
    try {
      ReadOutcome outcome = readUnvalidated(window, readMicros, result);
      return hasVersion(startVersion) ? outcome : ReadOutcome.BUSY;
    } catch (RuntimeException e) {
      // A concurrent write can expose an index that belongs to another array.
      if (hasVersion(startVersion)) {
        throw e;
      }
      return ReadOutcome.BUSY;
    }
  }

  /**
   * Loads the memory that a read or a write will probably use, from any thread. A loop that calls
   * this for many summaries overlaps their cache misses, which a loop of reads is too long to do.
   *
   * @return an arbitrary value, which the caller must store so that the loads are not eliminated
   */
  public final long prefetch() {
    long[] array = words;
    int end = rowCount * rowWordCount;
    if (end == 0 || end > array.length) {
      return version;
    }
    // The longest window starts in one of the first two rows, unless the key's writes have paused.
    int secondRow = rowWordCount < end ? rowWordCount : 0;
    return version
        + array[rowWordCount / 2]
        + array[secondRow]
        + array[secondRow + rowWordCount / 2]
        + array[end - rowWordCount]
        + array[end - 1];
  }

  /** Like {@link #prefetch}, for the writing thread and an event in the newest tile. */
  final long prefetchNewestTile() {
    int end = rowCount * rowWordCount;
    return end == 0
        ? 0
        : words[end - rowWordCount] + words[end - rowWordCount / 2] + words[end - 1];
  }

  private ReadOutcome readUnvalidated(Window window, long readMicros, AggregateResult result) {
    long startTileIndex = window.getStartTile(readMicros);
    if (startTileIndex < minTileIndex || needsRebuild()) {
      return ReadOutcome.DISCARDED;
    }
    if (needsRepair()) {
      return ReadOutcome.BUSY;
    }
    int row = findRow(startTileIndex);
    if (row < rowCount && words[row * rowWordCount + SUFFIX_ERROR_COUNT] != 0) {
      result.setError();
    } else {
      finishSuffix(row, window, readMicros, result);
    }
    return ReadOutcome.COMPLETE;
  }

  abstract void insertInput(int row, Event event);

  abstract void retractInput(int row, Event event);

  abstract void mergeInputs(int row, State rollup);

  /** Computes {@code result} from the suffix at {@code row}, which is empty at {@code rowCount}. */
  abstract void finishSuffix(int row, Window window, long readMicros, AggregateResult result);

  /** Called once {@code row} exists. Its words are those of the next row, or zeros in the last. */
  void onRowInserted(int row) {}

  /** Called once the rows from {@code startRow} to before {@code endRow} are gone. */
  void onRowsRemoved(int startRow, int endRow) {}

  /** Called once the rows before {@link #minTileIndex} are gone. */
  void onTilesDiscarded() {}

  void repairSlice(EventCursor cursor, int maxItemCount) {}

  /** Returns whether results depend on inputs that the summary has not kept. */
  boolean needsRebuild() {
    return false;
  }

  /** Returns the offset in {@link #words} of the subclass's words in {@code row}. */
  final int getOffset(int row) {
    return row * rowWordCount + HEADER_WORD_COUNT;
  }

  final long getTileIndex(int row) {
    return words[row * rowWordCount + TILE_INDEX];
  }

  final boolean isRowOfTile(int row, long tileIndex) {
    return row < rowCount && getTileIndex(row) == tileIndex;
  }

  /** Returns the first row whose tile index is at least {@code tileIndex}, or {@code rowCount}. */
  final int findRow(long tileIndex) {
    if (rowCount == 0 || tileIndex <= firstTileIndex) {
      return 0;
    }
    if (tileIndex > lastTileIndex) {
      return rowCount;
    }
    // Tile indexes are distinct, so these bounds are equal if no tile in between is empty.
    int low = (int) Math.max(0, rowCount - 1 - (lastTileIndex - tileIndex));
    int high = (int) Math.min(rowCount - 1, tileIndex - firstTileIndex);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getTileIndex(middle) < tileIndex) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds {@code delta} to the errors of the tile in {@code row}. */
  final void addErrorCount(int row, int delta) {
    for (int i = 0; i <= row; i++) {
      words[i * rowWordCount + SUFFIX_ERROR_COUNT] += delta;
    }
  }

  private int getOrCreateRow(long tileIndex) {
    int row = findRow(tileIndex);
    if (isRowOfTile(row, tileIndex)) {
      return row;
    }
    int start = row * rowWordCount;
    int end = rowCount * rowWordCount;
    if (end == words.length) {
      words = Arrays.copyOf(words, (rowCount + 1 + rowCount / 4) * rowWordCount);
    }
    if (row == rowCount) {
      Arrays.fill(words, start, start + rowWordCount, 0);
    } else {
      System.arraycopy(words, start, words, start + rowWordCount, end - start);
    }
    words[start + TILE_INDEX] = tileIndex;
    words[start + EVENT_COUNT] = 0;
    setRowCount(rowCount + 1);
    onRowInserted(row);
    return row;
  }

  private void removeRows(int startRow, int endRow) {
    int movedWordCount = (rowCount - endRow) * rowWordCount;
    System.arraycopy(words, endRow * rowWordCount, words, startRow * rowWordCount, movedWordCount);
    setRowCount(rowCount - (endRow - startRow));
    onRowsRemoved(startRow, endRow);
  }

  private void setRowCount(int count) {
    rowCount = count;
    if (count > 0) {
      firstTileIndex = getTileIndex(0);
      lastTileIndex = getTileIndex(count - 1);
    }
  }

  private void beginWrite() {
    if ((version & 1) != 0) {
      throw new IllegalStateException("an earlier write to the summary failed; build a new one");
    }
    VERSION.setOpaque(this, version + 1);
    VarHandle.storeStoreFence();
  }

  private void endWrite() {
    VERSION.setRelease(this, version + 1);
  }

  private boolean hasVersion(long expectedVersion) {
    VarHandle.loadLoadFence();
    return (long) VERSION.getOpaque(this) == expectedVersion;
  }
}
