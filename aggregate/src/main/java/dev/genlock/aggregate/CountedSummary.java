package dev.genlock.aggregate;

import dev.genlock.core.definition.AggregateFunction;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A summary with counts by value and tile, from which the subclass maintains a result for each
 * suffix. Reads use only those results. The values form a linked list, which is in ascending order
 * if the subclass asks for that.
 *
 * <p>A tile with too many values is an error, so it keeps only a few more and omits the others. Its
 * counts are then lower bounds, which prove the error until retractions have used up the margin.
 */
abstract class CountedSummary extends Summary {
  /** The size of a value's count in one tile, with the spare capacity of its array. */
  private static final long PAIR_BYTES = 24;

  /** The number of distinct values in the row's tile. */
  private static final int TILE_VALUE_COUNT = 0;

  /** The number of the tile's inputs that no count includes. */
  private static final int OMITTED_INPUT_COUNT = 1;

  /** The first word of a row that belongs to the subclass. */
  static final int FIRST_SUFFIX_WORD = 2;

  private static final int MAX_KEPT_VALUE_COUNT = AggregateFunction.MAX_TILE_VALUE_COUNT * 9 / 8;

  @Nullable ValueCounts firstValue;

  private final Map<Value, ValueCounts> values = new HashMap<>();
  private final @Nullable NavigableSet<ValueCounts> sortedValues;
  private final Value key = new Value();

  /** The size of the values and their counts. */
  private long valueByteCount;

  private boolean needsOmittedInputs;

  CountedSummary(Accumulator accumulator, int suffixWordCount, boolean isSorted) {
    super(accumulator, FIRST_SUFFIX_WORD + suffixWordCount);
    sortedValues = isSorted ? new TreeSet<>() : null;
  }

  /**
   * Updates the suffixes up to {@code row}, in whose tile the count of {@code value} has changed by
   * {@code delta}. Before that, its newest tile was {@code oldLastTileIndex}.
   */
  abstract void updateSuffixes(int row, ValueCounts value, long delta, long oldLastTileIndex);

  /** Returns the value under which {@code event} is counted. */
  Value getKey(Event event) {
    return event.input;
  }

  /** Called before {@code value} leaves the list. */
  void onValueRemoved(ValueCounts value) {}

  /** Returns a value with {@code code}, which the next call overwrites. */
  final Value wrapCode(long code) {
    key.code = code;
    return key;
  }

  final ValueCounts getValue(long code) {
    return Objects.requireNonNull(values.get(wrapCode(code)));
  }

  @Override
  public long estimateByteCount() {
    return super.estimateByteCount() + 2L * OBJECT_BYTES + valueByteCount;
  }

  @Override
  final void insertInput(int row, Event event) {
    addCount(row, getKey(event), 1);
  }

  @Override
  final void retractInput(int row, Event event) {
    addCount(row, getKey(event), -1);
  }

  @Override
  final void mergeInputs(int row, State rollup) {
    CountedState counted = (CountedState) rollup;
    for (int i = 0; i < counted.getSize(); i++) {
      mergeEntry(row, counted.getEntry(i));
    }
  }

  void mergeEntry(int row, CountedState.Entry entry) {
    addCount(row, entry, entry.count);
  }

  @Override
  void onRowInserted(int row) {
    words[getOffset(row) + TILE_VALUE_COUNT] = 0;
    words[getOffset(row) + OMITTED_INPUT_COUNT] = 0;
  }

  @Override
  final boolean needsRebuild() {
    return needsOmittedInputs;
  }

  @Override
  final void onTilesDiscarded() {
    for (ValueCounts value = firstValue; value != null; value = value.next) {
      int pairCount = value.getPairCount();
      value.discardBefore(minTileIndex);
      valueByteCount -= PAIR_BYTES * (pairCount - value.getPairCount());
      removeIfEmpty(value);
    }
  }

  final void addCount(int row, Value key, long delta) {
    ValueCounts value = values.get(key);
    int offset = getOffset(row);
    boolean omitsNewValues =
        delta > 0
            ? words[offset + TILE_VALUE_COUNT] >= MAX_KEPT_VALUE_COUNT
            : words[offset + OMITTED_INPUT_COUNT] > 0;
    if (omitsNewValues && (value == null || !value.hasTile(getTileIndex(row)))) {
      words[offset + OMITTED_INPUT_COUNT] += delta;
      return;
    } else if (value == null) {
      value = addValue(key);
    }
    long oldLastTileIndex = value.getLastTileIndex();
    long count = value.addCount(getTileIndex(row), delta);
    if (count < 0) {
      throw new IllegalArgumentException("the retracted event was not inserted with this input");
    }
    if (count == 0 || count == delta) {
      valueByteCount += PAIR_BYTES * Long.signum(delta);
      if (accumulator.function.limitsTileValues()) {
        addTileValueCount(row, Long.signum(delta));
      }
    }
    updateSuffixes(row, value, delta, oldLastTileIndex);
    removeIfEmpty(value);
  }

  /**
   * Adds {@code delta} to the value count of the tile at {@code row}. A tile counts as one error
   * while it exceeds {@link AggregateFunction#MAX_TILE_VALUE_COUNT}.
   */
  private void addTileValueCount(int row, int delta) {
    int offset = getOffset(row) + TILE_VALUE_COUNT;
    boolean wasExceeded = words[offset] > AggregateFunction.MAX_TILE_VALUE_COUNT;
    words[offset] += delta;
    if (wasExceeded != (words[offset] > AggregateFunction.MAX_TILE_VALUE_COUNT)) {
      addErrorCount(row, delta);
      needsOmittedInputs |= words[getOffset(row) + OMITTED_INPUT_COUNT] > 0;
    }
  }

  private ValueCounts addValue(Value key) {
    ValueCounts value = new ValueCounts(key);
    values.put(value, value);
    valueByteCount += estimateValueBytes(value);
    ValueCounts previous = null;
    if (sortedValues != null) {
      sortedValues.add(value);
      previous = sortedValues.lower(value);
    }
    linkValues(value, previous == null ? firstValue : previous.next);
    linkValues(previous, value);
    return value;
  }

  private void removeIfEmpty(ValueCounts value) {
    if (value.getPairCount() == 0) {
      onValueRemoved(value);
      values.remove(value);
      valueByteCount -= estimateValueBytes(value);
      if (sortedValues != null) {
        sortedValues.remove(value);
      }
      linkValues(value.previous, value.next);
    }
  }

  private static long estimateValueBytes(Value value) {
    return 2L * OBJECT_BYTES + value.length;
  }

  private void linkValues(@Nullable ValueCounts previous, @Nullable ValueCounts next) {
    if (previous == null) {
      firstValue = next;
    } else {
      previous.next = next;
    }
    if (next != null) {
      next.previous = previous;
    }
  }
}
