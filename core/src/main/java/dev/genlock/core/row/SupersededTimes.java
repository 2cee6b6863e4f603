package dev.genlock.core.row;

import java.util.stream.LongStream;

/**
 * The two latest times of a key's rows that were superseded while they were dated in the future. A
 * correction can be dated before such a row, and must still recognize its replay. Every omitted
 * time precedes {@code secondMicros}. An absent time is 0.
 */
public record SupersededTimes(long latestMicros, long secondMicros) {
  public static final SupersededTimes NONE = new SupersededTimes(0, 0);

  /** Returns the two latest of {@code times}. */
  public static SupersededTimes of(LongStream times) {
    long[] sorted = LongStream.concat(LongStream.of(0, 0), times.distinct()).sorted().toArray();
    return new SupersededTimes(sorted[sorted.length - 1], sorted[sorted.length - 2]);
  }

  public LongStream stream() {
    return LongStream.of(latestMicros, secondMicros).filter(micros -> micros > 0);
  }

  public boolean contains(long micros) {
    return micros > 0 && (micros == latestMicros || micros == secondMicros);
  }
}
