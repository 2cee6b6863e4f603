package dev.genlock.aggregate;

/**
 * A function whose state is a fixed number of longs in the caller's array, so that a summary holds
 * all its tiles in one array. The first word counts the inputs, and the empty state is all zeros.
 * Kernels are immutable.
 */
abstract class WordKernel {
  static final int MAX_WORD_COUNT = 8;

  final int wordCount;

  WordKernel(int wordCount) {
    this.wordCount = wordCount;
  }

  final void clear(long[] words, int offset) {
    for (int i = 0; i < wordCount; i++) {
      words[offset + i] = 0;
    }
  }

  /** See {@link State#subtractInput}. */
  final boolean subtract(long[] words, int offset, Event event) {
    if (words[offset] == 1) {
      clear(words, offset);
      return true;
    }
    return subtractOneOfSeveral(words, offset, event);
  }

  /**
   * Adds the column of {@code batch}, which is valid and not empty, to the state at the start of
   * {@code words}. Returns false if the function needs more of an event than its input.
   */
  boolean tryAddColumn(long[] words, InputBatch batch) {
    return false;
  }

  abstract void add(long[] words, int offset, Event event);

  abstract boolean subtractOneOfSeveral(long[] words, int offset, Event event);

  abstract void merge(long[] words, int offset, long[] source, int sourceOffset);

  /** Computes {@code result} from the state at the start of {@code words}. */
  abstract void finish(long[] words, long readMicros, AggregateResult result);
}
