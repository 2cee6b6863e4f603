package dev.genlock.ingest.load;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exact null count and a {@link ValueSample} of each column of some source rows. Thread-safe.
 */
final class ColumnProfiles {
  /** How a value becomes a number. */
  enum Measure {
    VALUE("value"),
    MEAN_MAGNITUDE("mean magnitude"),
    EPOCH_SECONDS("epoch seconds"),
    BYTES("bytes");

    final String label;

    Measure(String label) {
      this.label = label;
    }

    static Measure forType(ValueType type) {
      return switch (type) {
        case BOOL, INT32, INT64, FLOAT32, FLOAT64 -> VALUE;
        case LIST_INT32, LIST_INT64, LIST_FLOAT32, LIST_FLOAT64 -> MEAN_MAGNITUDE;
        case TIMESTAMP -> EPOCH_SECONDS;
        case STRING, BYTES, LIST_BOOL, LIST_STRING, LIST_BYTES, LIST_TIMESTAMP -> BYTES;
      };
    }
  }

  /** One column. {@code sample} is sorted, and has only finite numbers. */
  @SuppressWarnings("ArrayRecordComponent")
  record Profile(Measure measure, long rowCount, long nullCount, double[] sample) {
    boolean hasValues() {
      return nullCount < rowCount;
    }

    ColumnComparison.Distribution toDistribution() {
      return new ColumnComparison.Distribution(
          rowCount,
          nullCount,
          findQuantile(sample, 0.01),
          findQuantile(sample, 0.5),
          findQuantile(sample, 0.99));
    }
  }

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final RowLayout layout;
  private final ValueSample[] samples;
  private final long[] nullCounts;
  private long rowCount;

  ColumnProfiles(SourceDefinition source) {
    layout = RowLayout.of(source);
    nullCounts = new long[layout.getColumnCount()];
    samples =
        Stream.generate(ValueSample::new).limit(nullCounts.length).toArray(ValueSample[]::new);
  }

  /** Returns the nearest-rank quantile, or null if {@code sorted} is empty. */
  static @Nullable Double findQuantile(double[] sorted, double quantile) {
    return sorted.length == 0 ? null : sorted[(int) Math.ceil(quantile * sorted.length) - 1];
  }

  /** Adds the rows of the row block in the first {@code length} bytes of {@code block}. */
  void addBlock(byte[] block, int length) {
    long[] blockNullCounts = new long[samples.length];
    long blockRowCount = 0;
    int minLevel = Arrays.stream(samples).mapToInt(ValueSample::getMinLevel).min().orElse(0);
    for (RowBlockReader row = new RowBlockReader(block, 0, length); row.next(); ) {
      int offset = row.getRowOffset();
      if (RowHeader.isTombstone(block, offset)
          || RowHeader.getTag(block, offset) != layout.getTag()) {
        continue;
      }
      blockRowCount++;
      int level = computeLevel(block, row);
      if (level < minLevel && !layout.hasNull(block, offset)) {
        continue;
      }
      for (int column = 0; column < samples.length; column++) {
        if (layout.isNull(block, offset, column)) {
          blockNullCounts[column]++;
        } else if (level >= minLevel && level >= samples[column].getMinLevel()) {
          double value = measureValue(block, offset, column);
          if (Double.isFinite(value)) {
            samples[column].addValue(level, value);
          }
        }
      }
    }
    addCounts(blockRowCount, blockNullCounts);
  }

  synchronized long getRowCount() {
    return rowCount;
  }

  /** Returns whether the column {@code name} exists, and no row so far has a value in it. */
  synchronized boolean lacksValues(String name) {
    return IntStream.range(0, samples.length)
        .anyMatch(column -> nullCounts[column] == rowCount && layout.getName(column).equals(name));
  }

  /** Returns the profiles by column name, in the source's order. */
  synchronized Map<String, Profile> getProfiles() {
    Map<String, Profile> profiles = new LinkedHashMap<>();
    for (int column = 0; column < samples.length; column++) {
      profiles.put(
          layout.getName(column),
          new Profile(
              Measure.forType(layout.getType(column)),
              rowCount,
              nullCounts[column],
              samples[column].toSortedArray()));
    }
    return profiles;
  }

  private synchronized void addCounts(long addedRowCount, long[] addedNullCounts) {
    rowCount += addedRowCount;
    Arrays.setAll(nullCounts, column -> nullCounts[column] + addedNullCounts[column]);
  }

  /** The product's upper bits depend on all of the key's hash, some bits of which order a scan. */
  private static int computeLevel(byte[] block, RowBlockReader row) {
    long keyHash = KeyHash.compute(block, row.getKeyOffset(), row.getKeyLength());
    return Long.numberOfLeadingZeros(
        (keyHash ^ RowHeader.getEventTimeMicros(block, row.getRowOffset())) * GOLDEN_RATIO);
  }

  private double measureValue(byte[] row, int offset, int column) {
    return switch (Measure.forType(layout.getType(column))) {
      case VALUE ->
          layout.getType(column) == ValueType.BOOL
              ? (layout.getBoolean(row, offset, column) ? 1 : 0)
              : ((Number) Objects.requireNonNull(layout.getValue(row, offset, column)))
                  .doubleValue();
      case MEAN_MAGNITUDE ->
          ((List<?>) Objects.requireNonNull(layout.getValue(row, offset, column)))
              .stream()
                  .mapToDouble(element -> Math.abs(((Number) element).doubleValue()))
                  .average()
                  .orElse(0);
      case EPOCH_SECONDS -> layout.getLong(row, offset, column) / 1e6;
      case BYTES -> layout.getVariableLength(row, offset, column);
    };
  }
}
