package dev.genlock.harness.workload;

import dev.genlock.core.row.RowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes every value of a workload from (seed, source, key, version, column), without state and
 * without CEL.
 *
 * <p>A row's version is its event time, so a served row identifies the write that it came from.
 * Whether a key has a row at all depends only on the source and the key: the initial load writes
 * every covered key, and streams write no other. Generation {@code g} adds {@code g} to each
 * transformed number, appends it to each transformed string, and negates each transformed bool if
 * it is odd. Generation 0 stands for the source row. Numbers have few enough significant bits that
 * the addition is exact, also after a conversion to float64.
 *
 * <p>Hot paths hash a row once with {@link #hashRow} and each column once with {@link #hashColumn}.
 */
public final class Oracle {
  /** The generation number that selects the untransformed source values. */
  public static final int SOURCE = 0;

  static final long COVERAGE_SCALE = 1L << 32;
  static final int NULL_SCALE = 1 << 16;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int MIN_STRING_LENGTH = 4;
  private static final String[] SUFFIXES =
      IntStream.range(0, 256).mapToObj(generation -> "_" + generation).toArray(String[]::new);

  private Oracle() {}

  /** Returns whether the source of {@code view} has a row for {@code key}. */
  public static boolean isCovered(WorkloadView view, long key) {
    return key >= 0 && key < view.keyCount && hashKey(view, key) >>> 32 < view.coverageThreshold;
  }

  /** Returns a row's values as Boolean, Long, Float, Double, String, a list of Float, or null. */
  public static List<@Nullable Object> getValues(
      WorkloadView view, int generation, long key, long eventTimeMicros) {
    long rowHash = hashRow(view, key, eventTimeMicros);
    List<@Nullable Object> values = new ArrayList<>();
    for (int column = 0; column < view.getValueCount(generation); column++) {
      long hash = hashColumn(rowHash, column);
      int offset = getOffset(view, generation, column);
      values.add(isNull(view, hash) ? null : getValue(view, column, hash, offset));
    }
    return values;
  }

  /** Encodes a row with a writer of the source's or the generation's layout; returns its size. */
  public static int writeRow(
      RowWriter writer, WorkloadView view, int generation, long key, long eventTimeMicros) {
    long rowHash = hashRow(view, key, eventTimeMicros);
    writer.begin(eventTimeMicros, eventTimeMicros);
    for (int column = 0; column < view.getValueCount(generation); column++) {
      long hash = hashColumn(rowHash, column);
      if (isNull(view, hash)) {
        continue;
      }
      int offset = getOffset(view, generation, column);
      switch (view.kinds[column]) {
        case FLOAT32 -> writer.setFloat(column, getFloat(hash, offset));
        case FLOAT64 -> writer.setDouble(column, getDouble(hash, offset));
        case INT64 -> writer.setLong(column, getLong(hash, offset));
        case BOOL -> writer.setBoolean(column, getBoolean(hash, offset));
        case STRING -> writer.setString(column, getString(hash, offset));
        case EMBEDDING -> writer.setFloatArray(column, getEmbedding(view, hash));
      }
    }
    return writer.finish();
  }

  private static Object getValue(WorkloadView view, int column, long hash, int offset) {
    return switch (view.kinds[column]) {
      case FLOAT32 -> getFloat(hash, offset);
      case FLOAT64 -> getDouble(hash, offset);
      case INT64 -> getLong(hash, offset);
      case BOOL -> getBoolean(hash, offset);
      case STRING -> getString(hash, offset);
      case EMBEDDING ->
          IntStream.range(0, view.embeddingLength).mapToObj(i -> getElement(hash, i)).toList();
    };
  }

  static long hashRow(WorkloadView view, long key, long eventTimeMicros) {
    return mix(hashKey(view, key) + eventTimeMicros * GOLDEN_RATIO);
  }

  static long hashColumn(long rowHash, int column) {
    return mix(rowHash + (column + 1) * GOLDEN_RATIO);
  }

  /** Returns the amount by which {@code generation} shifts the column: 0 if it is copied. */
  static int getOffset(WorkloadView view, int generation, int column) {
    return view.transformed[column] ? generation : 0;
  }

  static boolean isNull(WorkloadView view, long hash) {
    return (hash & (NULL_SCALE - 1)) < view.nullThreshold;
  }

  /** Takes an element of {@link WorkloadView#numberColumns}, and has no branch or memory access. */
  static double getNumber(long numberColumn, long hash, int generation) {
    double scale = Double.longBitsToDouble(numberColumn & -1L << 52);
    return (hash >> numberColumn) * scale + (numberColumn >>> 7 & 1) * generation;
  }

  private static double getNumber(ColumnKind kind, long hash, int offset) {
    return (hash >> kind.hashShift) * kind.scale + offset;
  }

  private static float getFloat(long hash, int offset) {
    return (float) getNumber(ColumnKind.FLOAT32, hash, offset);
  }

  private static double getDouble(long hash, int offset) {
    return getNumber(ColumnKind.FLOAT64, hash, offset);
  }

  private static long getLong(long hash, int offset) {
    return (long) getNumber(ColumnKind.INT64, hash, offset);
  }

  static boolean getBoolean(long hash, int offset) {
    return ((hash >>> 63) + offset) % 2 == 1;
  }

  /** Returns 4 to 11 letters, followed by {@link #getSuffix} unless {@code offset} is 0. */
  static String getString(long hash, int offset) {
    char[] letters = new char[getLetterCount(hash)];
    for (int i = 0; i < letters.length; i++) {
      letters[i] = getLetter(hash, i);
    }
    String text = new String(letters);
    return offset == 0 ? text : text + getSuffix(offset);
  }

  /** Returns whether {@code text} equals {@link #getString}, without building that. */
  static boolean matchesString(String text, long hash, int offset) {
    int letterCount = getLetterCount(hash);
    String suffix = offset == 0 ? "" : getSuffix(offset);
    if (text.length() != letterCount + suffix.length() || !text.endsWith(suffix)) {
      return false;
    }
    for (int i = 0; i < letterCount; i++) {
      if (text.charAt(i) != getLetter(hash, i)) {
        return false;
      }
    }
    return true;
  }

  private static int getLetterCount(long hash) {
    return MIN_STRING_LENGTH + (int) (hash >>> 61);
  }

  private static char getLetter(long hash, int index) {
    return (char) ('a' + ((hash >>> (16 + 4 * index)) & 15));
  }

  static String getSuffix(int generation) {
    return generation < SUFFIXES.length ? SUFFIXES[generation] : "_" + generation;
  }

  static float[] getEmbedding(WorkloadView view, long hash) {
    float[] elements = new float[view.embeddingLength];
    for (int i = 0; i < elements.length; i++) {
      elements[i] = getElement(hash, i);
    }
    return elements;
  }

  private static float getElement(long hash, int index) {
    return getFloat(hash * (2L * index + 1), 0);
  }

  private static long hashKey(WorkloadView view, long key) {
    return mix(view.seed + key * GOLDEN_RATIO);
  }

  /** The SplitMix64 finalizer. */
  private static long mix(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
