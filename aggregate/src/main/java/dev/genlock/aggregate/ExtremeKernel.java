package dev.genlock.aggregate;

/**
 * {@code min} and {@code max}. The state is the count, the greatest code and how often it occurs,
 * so that only the retraction of its last occurrence needs a rescan. {@code min} inverts its codes.
 */
final class ExtremeKernel extends WordKernel {
  static final int WORD_COUNT = 3;
  static final int MAX_CODE = 1;
  private static final int TIE_COUNT = 2;

  private final long inversionMask;

  ExtremeKernel(boolean isMin) {
    super(WORD_COUNT);
    inversionMask = isMin ? -1 : 0;
  }

  @Override
  void add(long[] words, int offset, Event event) {
    addCode(words, offset, event.input.code ^ inversionMask);
  }

  @Override
  boolean tryAddColumn(long[] words, InputBatch batch) {
    long extremeCode = inversionMask == 0 ? batch.maxCode : batch.minCode;
    int tieCount = 0;
    for (int index = 0; index < batch.inputCount; index++) {
      tieCount += batch.codes[index] == extremeCode ? 1 : 0;
    }
    combine(words, 0, batch.inputCount, extremeCode ^ inversionMask, tieCount);
    return true;
  }

  @Override
  boolean subtractOneOfSeveral(long[] words, int offset, Event event) {
    return subtractCode(words, offset, event.input.code ^ inversionMask);
  }

  @Override
  void merge(long[] words, int offset, long[] source, int sourceOffset) {
    mergeCodes(words, offset, source, sourceOffset);
  }

  @Override
  void finish(long[] words, long readMicros, AggregateResult result) {
    if (words[0] == 0) {
      result.setNull();
    } else {
      result.setCode(words[MAX_CODE] ^ inversionMask);
    }
  }

  static void addCode(long[] words, int offset, long code) {
    combine(words, offset, 1, code, 1);
  }

  /** Returns false if {@code code} was the last occurrence of the greatest code. */
  static boolean subtractCode(long[] words, int offset, long code) {
    words[offset]--;
    return code != words[offset + MAX_CODE] || --words[offset + TIE_COUNT] > 0;
  }

  static void mergeCodes(long[] words, int offset, long[] source, int sourceOffset) {
    long count = source[sourceOffset];
    if (count != 0) {
      combine(
          words, offset, count, source[sourceOffset + MAX_CODE], source[sourceOffset + TIE_COUNT]);
    }
  }

  private static void combine(long[] words, int offset, long count, long code, long tieCount) {
    if (words[offset] == 0 || code > words[offset + MAX_CODE]) {
      words[offset + MAX_CODE] = code;
      words[offset + TIE_COUNT] = tieCount;
    } else if (code == words[offset + MAX_CODE]) {
      words[offset + TIE_COUNT] += tieCount;
    }
    words[offset] += count;
  }
}
