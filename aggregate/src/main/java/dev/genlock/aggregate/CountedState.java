package dev.genlock.aggregate;

import dev.genlock.core.definition.AggregateFunction;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A count for each value ({@code distinct_count}, {@code top_k}) or bucket ({@code
 * approx_percentile}), or a rank for each register ({@code approx_distinct}). It is a hash table
 * with linear probing that reuses its entries, and is cleared in time proportional to its size.
 */
final class CountedState extends State {
  private static final int INITIAL_CAPACITY = 8;
  private static final int SLOTS_PER_ENTRY = 4;

  static final class Entry extends Value {
    /** The number of inputs, or the rank of a register. */
    long count;

    private long lastTileIndex;
    private int slot;
  }

  private final Value key = new Value();
  private final Ranking ranking;

  /** Elements from {@code size} on are null or free for reuse. */
  private Entry[] entries = new Entry[INITIAL_CAPACITY];

  /** An index in {@code entries} plus 1, or 0. */
  private int[] slots = new int[INITIAL_CAPACITY * SLOTS_PER_ENTRY];

  private int size;
  private long currentTileIndex;
  private int tileValueCount;

  CountedState(Accumulator accumulator) {
    super(accumulator);
    ranking = new Ranking(accumulator.limit);
  }

  int getSize() {
    return size;
  }

  Entry getEntry(int index) {
    return entries[index];
  }

  @Override
  void clearInputs() {
    for (int i = 0; i < size; i++) {
      slots[entries[i].slot] = 0;
    }
    size = 0;
    tileValueCount = 0;
  }

  @Override
  void addInput(Event event) {
    if (accumulator.function == AggregateFunction.APPROX_DISTINCT) {
      long hash = event.input.computeHash();
      key.code = Registers.getIndex(hash);
      addCount(key, Registers.getRank(hash), 0);
    } else if (accumulator.function == AggregateFunction.APPROX_PERCENTILE) {
      key.code = Percentiles.toBucket(event.number);
      addCount(key, 1, 0);
    } else {
      addCount(event.input, 1, accumulator.getTileIndex(event.timeMicros));
    }
  }

  @Override
  void mergeInputs(State source, long tileIndex) {
    CountedState counted = (CountedState) source;
    for (int i = 0; i < counted.size; i++) {
      addCount(counted.entries[i], counted.entries[i].count, tileIndex);
    }
  }

  @Override
  void finishInputs(long readMicros, AggregateResult result) {
    switch (accumulator.function) {
      case TOP_K -> finishTopK(result);
      case APPROX_DISTINCT -> finishEstimate(result);
      case APPROX_PERCENTILE -> finishPercentile(result);
      default -> result.setCode(size);
    }
  }

  private void finishTopK(AggregateResult result) {
    ranking.clear();
    for (int i = 0; i < size; i++) {
      ranking.update(entries[i], 0, entries[i].count);
    }
    ranking.finish(accumulator.limit, result);
  }

  private void finishEstimate(AggregateResult result) {
    long weightSum = 0;
    for (int i = 0; i < size; i++) {
      weightSum += Registers.getWeight(entries[i].count);
    }
    result.setCode(Registers.estimateCount(size, weightSum));
  }

  /** Bisects the range of buckets, because a sort may allocate. */
  private void finishPercentile(AggregateResult result) {
    if (size == 0) {
      result.setNull();
      return;
    }
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = 0; i < size; i++) {
      low = Math.min(low, entries[i].code);
      high = Math.max(high, entries[i].code);
    }
    long rank = Percentiles.getRank(eventCount, accumulator.percentileMillionths);
    while (low < high) {
      long middle = (low + high) >> 1;
      long aboveCount = 0;
      for (int i = 0; i < size; i++) {
        aboveCount += entries[i].count & ((middle - entries[i].code) >> 63);
      }
      if (eventCount - aboveCount >= rank) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    result.setDouble(Percentiles.toValue(low));
  }

  @Override
  void writeInputs(ByteArrayOutputStream output) {
    Entry[] sorted = Arrays.copyOf(entries, size);
    Arrays.sort(sorted);
    Varints.write(output, size);
    for (Entry entry : sorted) {
      entry.writeTo(output);
      Varints.write(output, entry.count);
    }
  }

  @Override
  void readInputs(ByteBuffer input, long tileIndex) {
    for (int count = Varints.readCount(input, input.remaining()); count > 0; count--) {
      key.readFrom(input);
      addCount(key, Varints.read(input), tileIndex);
    }
  }

  private void addCount(Value value, long count, long tileIndex) {
    if (hasError) {
      return;
    }
    Entry entry = getOrCreateEntry(value);
    if (accumulator.function.limitsTileValues()) {
      if (tileIndex != currentTileIndex) {
        currentTileIndex = tileIndex;
        tileValueCount = 0;
      }
      if (entry.count == 0 || entry.lastTileIndex != tileIndex) {
        entry.lastTileIndex = tileIndex;
        hasError = ++tileValueCount > AggregateFunction.MAX_TILE_VALUE_COUNT;
      }
    }
    entry.count =
        accumulator.function == AggregateFunction.APPROX_DISTINCT
            ? Math.max(entry.count, count)
            : entry.count + count;
  }

  private Entry getOrCreateEntry(Value value) {
    if (size == entries.length) {
      entries = Arrays.copyOf(entries, 2 * size);
      slots = new int[entries.length * SLOTS_PER_ENTRY];
      for (int i = 0; i < size; i++) {
        entries[i].slot = findSlot(entries[i]);
        slots[entries[i].slot] = i + 1;
      }
    }
    int slot = findSlot(value);
    if (slots[slot] != 0) {
      return entries[slots[slot] - 1];
    }
    if (entries[size] == null) {
      entries[size] = new Entry();
    }
    Entry entry = entries[size++];
    slots[slot] = size;
    entry.copyFrom(value);
    entry.count = 0;
    entry.slot = slot;
    return entry;
  }

  /** Returns the slot of {@code value}, or the free slot for it. */
  private int findSlot(Value value) {
    int mask = slots.length - 1;
    int slot = value.hashCode() & mask;
    while (slots[slot] != 0 && entries[slots[slot] - 1].compareTo(value) != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
