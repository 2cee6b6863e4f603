package dev.genlock.core.profile;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exact null count and a {@link ValueSample} of each column of some source rows. Thread-safe.
 */
public final class ColumnProfiles {
  /** The number of values of a column that a comparison needs. */
  public static final int SAMPLE_SIZE = 1024;

  /** One column. {@code sample} is sorted, and has only finite numbers. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Profile(Measure measure, long rowCount, long nullCount, double[] sample) {
    boolean hasValues() {
      return nullCount < rowCount;
    }

    public ColumnComparison.Distribution toDistribution() {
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

  public ColumnProfiles(SourceDefinition source) {
    this(source, SAMPLE_SIZE);
  }

  /** Keeps up to {@code sampleSize} values of each column. */
  public ColumnProfiles(SourceDefinition source, int sampleSize) {
    layout = RowLayout.of(source);
    nullCounts = new long[layout.getColumnCount()];
    samples =
        Stream.generate(() -> new ValueSample(sampleSize))
            .limit(nullCounts.length)
            .toArray(ValueSample[]::new);
  }

  /** Returns the nearest-rank quantile, or null if {@code sorted} is empty. */
  static @Nullable Double findQuantile(double[] sorted, double quantile) {
    return sorted.length == 0 ? null : sorted[(int) Math.ceil(quantile * sorted.length) - 1];
  }

  /** Adds the rows of the row block in the first {@code length} bytes of {@code block}. */
  public void addBlock(byte[] block, int length) {
    addBlock(block, length, row -> true);
  }

  /** Adds only the rows that {@code filter} accepts. */
  public void addBlock(byte[] block, int length, Predicate<RowBlockReader> filter) {
    long[] blockNullCounts = new long[samples.length];
    long blockRowCount = 0;
    int minLevel = Arrays.stream(samples).mapToInt(ValueSample::getMinLevel).min().orElse(0);
    for (RowBlockReader row = new RowBlockReader(block, 0, length); row.next(); ) {
      int offset = row.getRowOffset();
      if (RowHeader.isTombstone(block, offset)
          || RowHeader.getTag(block, offset) != layout.getTag()
          || !filter.test(row)) {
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
          double value = Measure.measureValue(layout, block, offset, column);
          if (Double.isFinite(value)) {
            samples[column].addValue(level, value);
          }
        }
      }
    }
    addCounts(blockRowCount, blockNullCounts);
  }

  public synchronized long getRowCount() {
    return rowCount;
  }

  /** Returns whether the column {@code name} exists, and no row so far has a value in it. */
  public synchronized boolean hasOnlyNulls(String name) {
    return IntStream.range(0, samples.length)
        .anyMatch(column -> nullCounts[column] == rowCount && layout.getName(column).equals(name));
  }

  /** Returns the names of the columns in which a row so far has a value. */
  public synchronized List<String> listColumnsWithValues() {
    return IntStream.range(0, samples.length)
        .filter(column -> nullCounts[column] < rowCount)
        .mapToObj(layout::getName)
        .toList();
  }

  /** Returns the profiles by column name, in the source's order, or none without a row. */
  public synchronized Map<String, Profile> getProfiles() {
    Map<String, Profile> profiles = new LinkedHashMap<>();
    for (int column = 0; rowCount > 0 && column < samples.length; column++) {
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
}
