package dev.genlock.aggregate;

import dev.genlock.core.definition.AggregateFunction;
import java.util.Arrays;

/**
 * {@code count}, {@code sum}, {@code mean} and {@code variance}. The state is the count, a 128-bit
 * sum and a 192-bit sum of squares, as far as the function needs them. Neither sum can overflow.
 */
final class MomentKernel extends WordKernel {
  private static final int SUM = 1;
  private static final int SUM_WORD_COUNT = 2;
  private static final int SQUARES = SUM + SUM_WORD_COUNT;
  private static final int SQUARES_WORD_COUNT = 3;

  private final AggregateFunction function;
  private final boolean hasFloatInput;
  private final double scale;

  MomentKernel(AggregateFunction function, boolean hasFloatInput, double scale) {
    super(
        switch (function) {
          case COUNT -> SUM;
          case VARIANCE -> SQUARES + SQUARES_WORD_COUNT;
          default -> SQUARES;
        });
    this.function = function;
    this.hasFloatInput = hasFloatInput;
    this.scale = scale;
  }

  @Override
  void add(long[] words, int offset, Event event) {
    update(words, offset, event, false);
  }

  @Override
  boolean tryAddColumn(long[] words, InputBatch batch) {
    words[0] += batch.inputCount;
    if (wordCount == SUM) {
      return true;
    }
    // The halves of so few terms add up without a carry.
    long lowSum = 0;
    long highSum = 0;
    long[] codes = batch.codes;
    for (int index = 0; index < batch.inputCount; index++) {
      long term = computeTerm(codes[index]);
      lowSum += term & 0xFFFF_FFFFL;
      highSum += term >> Integer.SIZE;
      addSquare(words, 0, term, false);
    }
    addTerm(words, SUM, SUM_WORD_COUNT, lowSum, 0, false);
    addTerm(words, SUM, SUM_WORD_COUNT, highSum << Integer.SIZE, highSum >> Integer.SIZE, false);
    return true;
  }

  @Override
  boolean subtractOneOfSeveral(long[] words, int offset, Event event) {
    update(words, offset, event, true);
    return true;
  }

  private void update(long[] words, int offset, Event event, boolean isNegated) {
    words[offset] += isNegated ? -1 : 1;
    if (wordCount > SUM) {
      long term = computeTerm(event.input.code);
      addTerm(words, offset + SUM, SUM_WORD_COUNT, term, term >> 63, isNegated);
      addSquare(words, offset, term, isNegated);
    }
  }

  private long computeTerm(long code) {
    return hasFloatInput ? (long) Math.rint(Value.decodeDouble(code) * scale) : code;
  }

  private void addSquare(long[] words, int offset, long term, boolean isNegated) {
    if (wordCount > SQUARES) {
      long high = Math.multiplyHigh(term, term);
      addTerm(words, offset + SQUARES, SQUARES_WORD_COUNT, term * term, high, isNegated);
    }
  }

  private static void addTerm(
      long[] words, int offset, int wordCount, long low, long high, boolean isNegated) {
    long signedHigh = isNegated ? WideMath.negateHigh(high, low) : high;
    WideMath.add(words, offset, wordCount, isNegated ? -low : low, signedHigh, signedHigh >> 63);
  }

  @Override
  void merge(long[] words, int offset, long[] source, int sourceOffset) {
    words[offset] += source[sourceOffset];
    if (wordCount > SUM) {
      WideMath.add(words, offset + SUM, SUM_WORD_COUNT, source, sourceOffset + SUM);
    }
    if (wordCount > SQUARES) {
      WideMath.add(words, offset + SQUARES, SQUARES_WORD_COUNT, source, sourceOffset + SQUARES);
    }
  }

  @Override
  void finish(long[] words, long readMicros, AggregateResult result) {
    long count = words[0];
    if (function == AggregateFunction.COUNT) {
      result.setCode(count);
    } else if (function == AggregateFunction.SUM) {
      finishSum(words, result);
    } else if (count == 0) {
      result.setNull();
    } else if (function == AggregateFunction.MEAN) {
      result.setDouble(roundSum(words) / scale / (double) count);
    } else {
      double numerator = roundVarianceNumerator(words, result.productWords);
      result.setDouble(numerator / (double) count / (double) count / scale / scale);
    }
  }

  private void finishSum(long[] words, AggregateResult result) {
    if (hasFloatInput) {
      result.setDouble(roundSum(words) / scale);
    } else if (words[SUM + 1] == words[SUM] >> 63) {
      result.setCode(words[SUM]);
    } else {
      result.setError();
    }
  }

  private static double roundSum(long[] words) {
    long high = words[SUM + 1];
    return WideMath.toDouble(high >> 63, high >> 63, high, words[SUM]);
  }

  /** Returns {@code count * sumOfSquares - sum^2}, computed exactly and then rounded. */
  private static double roundVarianceNumerator(long[] words, long[] product) {
    boolean isNegative = words[SUM + 1] < 0;
    long low = isNegative ? -words[SUM] : words[SUM];
    long high = isNegative ? WideMath.negateHigh(words[SUM + 1], words[SUM]) : words[SUM + 1];
    Arrays.fill(product, 0);
    WideMath.addProduct(product, 0, low, low);
    WideMath.addProduct(product, 1, low, 2 * high);
    WideMath.addProduct(product, 2, high, high);
    for (int i = 0; i < WideMath.MAX_WORD_COUNT; i++) {
      product[i] = ~product[i];
    }
    WideMath.addProduct(product, 0, 1, 1); // Completes the negation.
    WideMath.addProduct(product, 0, words[0], words[SQUARES]);
    WideMath.addProduct(product, 1, words[0], words[SQUARES + 1]);
    WideMath.addProduct(product, 2, words[0], words[SQUARES + 2]);
    return WideMath.toDouble(product[3], product[2], product[1], product[0]);
  }
}
