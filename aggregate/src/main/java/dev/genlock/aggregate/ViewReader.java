package dev.genlock.aggregate;

import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the generation row of some features of one view, from a key's events or its summary. One
 * thread creates and uses it.
 *
 * <p>A scan takes the events in blocks, and adds those between two window starts to one state after
 * the other. Features that differ only in their windows share a state, which gives each its result
 * when the scan passes the start of its window.
 */
public final class ViewReader {
  /** Whether a read has produced its row. */
  public enum Outcome {
    COMPLETE,
    /** A write overlapped the read of a summary, or its repair is pending. */
    BUSY,
    /** The summary has dropped tiles or inputs that this read needs. */
    DISCARDED,
    /** The windows hold more events than the scan may visit. */
    TOO_MANY_EVENTS,
    /** An event lacks a derived column. */
    UNREADABLE
  }

  /** Limits the heap that a {@link CachedRow} takes beyond its row. */
  private static final int MAX_CACHED_WORD_COUNT = 64;

  /** The state of the columns that differ only in their windows. */
  private static final class SharedState {
    final State state;
    final FeatureInput input;

    /** Equal for the states that have the same expression and filter. */
    final long inputKey;

    /** The start of the longest complete window. */
    long startMicros;

    SharedState(State state, FeatureInput input, long inputKey) {
      this.state = state;
      this.input = input;
      this.inputKey = inputKey;
    }
  }

  private final ViewAggregator view;
  private final BitSet selectedFeatures;
  private final EventInputs inputs;
  private final RowWriter row;
  private final ResultWriter results;
  private final AggregateResult result = new AggregateResult();
  private final Event event = new Event();
  private final SharedState[] states;

  /** See {@link EventRows#readBlock}. */
  private final int usedRowBytes;

  /** False if a result changes between two steps of its window. */
  private final boolean isCacheable;

  // By column of the row.
  private final int[] features;
  private final Aggregate[] aggregates;
  private final SharedState[] statesByColumn;
  private final long[] startMicros;
  private final int[] groupIndexes;
  private final int[] laneIndexes;

  /** The columns from the latest window start to the earliest, of which some first are complete. */
  private final int[] sortedColumns;

  private int completeCount;
  private long readMicros;
  private long watermarkMicros;
  private long completeSinceMicros;

  /** The read times for which {@code startMicros} holds; the end is exclusive. */
  private long validFromMicros = Long.MAX_VALUE;

  private long validUntilMicros = Long.MIN_VALUE;
  private int length;

  /** Holds the row of the last read if {@code isRowCopied}. */
  private byte[] copiedRow = {};

  private boolean isRowCopied;

  /** Receives the states that a read takes from a summary, as far as they fit. */
  private final long[] recordedStates = new long[MAX_CACHED_WORD_COUNT];

  /** The states that replace the summary in the current read, or null. */
  private long @Nullable [] cachedStates;

  /** The words of the states that the current read has used, or more than fit if one has none. */
  private int stateWordCount;

  public ViewReader(ViewAggregator view, BitSet selectedFeatures) {
    this.view = view;
    this.selectedFeatures = selectedFeatures;
    inputs = EventInputs.createForStoredRows(view, selectedFeatures);
    row = new RowWriter(view.getOutputLayout().selectColumns(selectedFeatures));
    results = new ResultWriter(row);
    features = selectedFeatures.stream().toArray();
    aggregates = selectedFeatures.stream().mapToObj(view::getAggregate).toArray(Aggregate[]::new);
    startMicros = new long[features.length];
    sortedColumns = new int[features.length];
    statesByColumn = new SharedState[features.length];
    states = createStates();
    isCacheable =
        Arrays.stream(aggregates)
            .noneMatch(
                aggregate -> aggregate.accumulator().function == AggregateFunction.DECAYED_SUM);
    // A kernel needs neither the ids nor the bytes of variable-length values.
    usedRowBytes =
        Arrays.stream(states).allMatch(shared -> shared.state instanceof WordState)
            ? inputs.getUsedSlotBytes()
            : EventRows.ALL_BYTES;
    groupIndexes = new int[features.length];
    laneIndexes = new int[features.length];
    for (int column = 0; column < features.length; column++) {
      Accumulator lane = aggregates[column].accumulator();
      groupIndexes[column] = SummaryGroup.findGroupIndex(view.groups, lane);
      laneIndexes[column] = view.groups[groupIndexes[column]].findLane(lane);
    }
  }

  private SharedState[] createStates() {
    Map<List<Object>, SharedState> statesByIdentity = new HashMap<>();
    List<SharedState> created = new ArrayList<>();
    for (int column = 0; column < features.length; column++) {
      int feature = features[column];
      Accumulator accumulator = aggregates[column].accumulator();
      statesByColumn[column] =
          statesByIdentity.computeIfAbsent(
              view.getStateIdentity(feature),
              _ -> {
                created.add(
                    new SharedState(
                        accumulator.createState(),
                        inputs.getFeatureInput(feature),
                        view.getInputKey(feature)));
                return created.getLast();
              });
    }
    created.sort(Comparator.comparingLong(shared -> shared.inputKey));
    return created.toArray(SharedState[]::new);
  }

  /**
   * Sets the times of the next reads. A feature whose window starts before {@code
   * newCompleteSinceMicros} is INCOMPLETE, and {@code newWatermarkMicros} is the row's event time.
   */
  public void setTimes(long newReadMicros, long newWatermarkMicros, long newCompleteSinceMicros) {
    readMicros = newReadMicros;
    watermarkMicros = newWatermarkMicros;
    boolean hasMoved = readMicros < validFromMicros || readMicros >= validUntilMicros;
    if (hasMoved) {
      computeStarts();
    }
    if (hasMoved || completeSinceMicros != newCompleteSinceMicros) {
      completeSinceMicros = newCompleteSinceMicros;
      selectCompleteColumns();
    }
  }

  private void computeStarts() {
    validFromMicros = Long.MIN_VALUE;
    validUntilMicros = Long.MAX_VALUE;
    for (int column = 0; column < features.length; column++) {
      Window window = aggregates[column].window();
      startMicros[column] = window.getStartMicros(readMicros);
      if (window.stepMicros != 0) {
        long fromMicros = startMicros[column] + window.lengthMicros;
        validFromMicros = Math.max(validFromMicros, fromMicros);
        validUntilMicros = Math.min(validUntilMicros, fromMicros + window.stepMicros);
      }
    }
    int[] sorted =
        IntStream.range(0, features.length)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingLong(column -> startMicros[column])
                    .reversed()
                    .thenComparingInt(column -> groupIndexes[column]))
            .mapToInt(Integer::intValue)
            .toArray();
    Arrays.setAll(sortedColumns, index -> sorted[index]);
  }

  private void selectCompleteColumns() {
    for (SharedState shared : states) {
      shared.startMicros = Long.MAX_VALUE;
    }
    for (completeCount = 0; completeCount < features.length; completeCount++) {
      int column = sortedColumns[completeCount];
      if (startMicros[column] < completeSinceMicros) {
        break;
      }
      statesByColumn[column].startMicros = startMicros[column];
    }
  }

  /** Returns how many states a scan updates for one event, at most. */
  public int getStateCount() {
    return states.length;
  }

  /** Computes the row from {@code rows}, which must be before the newest event. */
  public Outcome scanEvents(EventRows rows, int maxEventCount) {
    cachedStates = null;
    return computeRow(rows, maxEventCount, null);
  }

  /**
   * Computes the row from {@code summary}, which belongs to a compilation of the same view, and the
   * other events in {@code rows}. Unless {@link SummaryWriter#canOmitEvents}, there must be none.
   */
  public Outcome readSummary(ViewSummary summary, EventRows rows) {
    cachedStates = null;
    return computeRow(rows, Integer.MAX_VALUE, summary);
  }

  private Outcome computeRow(EventRows rows, int maxEventCount, @Nullable ViewSummary summary) {
    beginRow();
    stateWordCount = 0;
    for (SharedState shared : states) {
      shared.state.clear();
    }
    if (completeCount == 0) {
      length = row.finish();
      return Outcome.COMPLETE;
    }
    long minMicros = startMicros[sortedColumns[completeCount - 1]];
    EventBlock block = rows.readBlock(minMicros, usedRowBytes);
    int position = 0;
    int remainingCount = maxEventCount;
    for (int index = 0; index < completeCount; index++) {
      int column = sortedColumns[index];
      long windowStartMicros = startMicros[column];
      while (position < block.eventCount && block.timesMicros[position] >= windowStartMicros) {
        int end = block.findOlderEvent(position, windowStartMicros);
        remainingCount -= end - position;
        if (remainingCount < 0) {
          return Outcome.TOO_MANY_EVENTS;
        } else if (!inputs.trySelectRange(block, position, end)) {
          return Outcome.UNREADABLE;
        }
        addEvents(block, position, end, windowStartMicros);
        position = end;
        if (position == block.eventCount) {
          block = rows.readBlock(minMicros, usedRowBytes);
          position = 0;
        }
      }
      if (summary == null) {
        statesByColumn[column].state.finish(readMicros, result);
      } else {
        Outcome outcome = finishWithSummary(summary, index);
        if (outcome != Outcome.COMPLETE) {
          return outcome;
        }
      }
      results.writeResult(column, aggregates[column], result);
    }
    length = row.finish();
    return Outcome.COMPLETE;
  }

  /** Adds a range of events, of which {@code windowStartMicros} is the latest window start. */
  private void addEvents(EventBlock block, int start, int end, long windowStartMicros) {
    InputBatch batch = block.inputs;
    SharedState previous = null;
    for (SharedState shared : states) {
      if (windowStartMicros < shared.startMicros) {
        continue;
      } else if (previous == null || previous.inputKey != shared.inputKey) {
        shared.input.fillColumn(batch, start, end);
      }
      previous = shared;
      if (!shared.state.tryAddColumn(batch)) {
        addEventsSingly(shared, block, start, end);
      }
    }
  }

  private void addEventsSingly(SharedState shared, EventBlock block, int start, int end) {
    for (int index = start; index < end; index++) {
      block.fillIdentity(index, event);
      shared.state.add(
          shared.input.fillEvent(block.inputs.rows, block.inputs.rowOffsets[index], event));
    }
  }

  /** Computes {@code result} for the column at {@code index} of {@code sortedColumns}. */
  private Outcome finishWithSummary(ViewSummary summary, int index) {
    int column = sortedColumns[index];
    int groupIndex = groupIndexes[column];
    CompositeKernel kernel = view.groups[groupIndex].kernel;
    if (index == 0
        || groupIndexes[sortedColumns[index - 1]] != groupIndex
        || startMicros[sortedColumns[index - 1]] != startMicros[column]) {
      Summary.ReadOutcome outcome = readGroup(summary, column, kernel);
      if (outcome != Summary.ReadOutcome.COMPLETE) {
        return outcome == Summary.ReadOutcome.BUSY ? Outcome.BUSY : Outcome.DISCARDED;
      }
    }
    State scanned = statesByColumn[column].state;
    if (kernel != null) {
      kernel.finishLane(laneIndexes[column], (WordState) scanned, readMicros, result);
    } else if (scanned.eventCount > 0) {
      return Outcome.BUSY;
    }
    return Outcome.COMPLETE;
  }

  /** Fills {@code result} from the group of {@code column}, which has {@code kernel}. */
  private Summary.ReadOutcome readGroup(
      ViewSummary summary, int column, @Nullable CompositeKernel kernel) {
    int offset = stateWordCount;
    int wordCount = kernel == null ? MAX_CACHED_WORD_COUNT + 1 : kernel.wordCount;
    stateWordCount += wordCount;
    if (cachedStates != null) {
      System.arraycopy(cachedStates, offset, result.stateWords, 0, wordCount);
      return Summary.ReadOutcome.COMPLETE;
    }
    Summary.ReadOutcome outcome =
        summary.summaries[groupIndexes[column]].read(
            aggregates[column].window(), readMicros, result);
    if (stateWordCount <= MAX_CACHED_WORD_COUNT) {
      System.arraycopy(result.stateWords, 0, recordedStates, offset, wordCount);
    }
    return outcome;
  }

  /** Returns the row in {@code cached} that has this reader's features and times, or null. */
  public @Nullable CachedRow findCachedRow(@Nullable CachedRow cached, long summaryVersion) {
    return cached == null
        ? null
        : cached.findRow(summaryVersion, validFromMicros, selectedFeatures, completeCount);
  }

  /**
   * Like {@link #readSummary}, with the states of {@code cached}, a result of {@link
   * #findCachedRow}. It does not access {@code summary}. Returns false unless the read is COMPLETE.
   */
  public boolean tryReadCachedStates(CachedRow cached, ViewSummary summary, EventRows rows) {
    cachedStates = cached.summaryStates;
    return cachedStates != null && computeRow(rows, Integer.MAX_VALUE, summary) == Outcome.COMPLETE;
  }

  /**
   * Returns whether {@code cached}, a result of {@link #findCachedRow}, is the row for {@code
   * version} of the key's events, which is then the row of a COMPLETE read.
   */
  public boolean tryReadCachedRow(CachedRow cached, long version) {
    if (cached.version != version) {
      return false;
    }
    byte[] found = cached.row;
    length = found.length;
    if (copiedRow.length < length) {
      copiedRow = new byte[2 * length];
    }
    System.arraycopy(found, 0, copiedRow, 0, length);
    LittleEndian.putLong(copiedRow, RowHeader.EVENT_TIME_OFFSET, watermarkMicros);
    isRowCopied = true;
    return true;
  }

  /** Returns {@code cached} with the row that was last computed, if that can be read again. */
  public @Nullable CachedRow cacheRow(
      @Nullable CachedRow cached, long version, long summaryVersion) {
    return isCacheable
        ? new CachedRow(
            Arrays.copyOf(row.getBuffer(), length),
            version,
            cachedStates != null ? cachedStates : copyRecordedStates(),
            summaryVersion,
            validFromMicros,
            selectedFeatures,
            completeCount,
            cached)
        : cached;
  }

  private long @Nullable [] copyRecordedStates() {
    return stateWordCount > 0 && stateWordCount <= MAX_CACHED_WORD_COUNT
        ? Arrays.copyOf(recordedStates, stateWordCount)
        : null;
  }

  private void beginRow() {
    isRowCopied = false;
    row.begin(watermarkMicros, 0);
    for (int index = completeCount; index < features.length; index++) {
      row.setMissing(sortedColumns[index], FeatureStatus.INCOMPLETE);
    }
  }

  /** Returns the array that holds the row of the last COMPLETE read at offset 0. */
  public byte[] getRow() {
    return isRowCopied ? copiedRow : row.getBuffer();
  }

  public int getRowLength() {
    return length;
  }
}
