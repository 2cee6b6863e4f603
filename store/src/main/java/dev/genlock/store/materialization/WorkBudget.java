package dev.genlock.store.materialization;

/** The bytes and time that one step may spend on rows. The row that reaches a limit completes. */
final class WorkBudget {
  /** Usual rows with their derived columns stay below this. */
  private static final int OUTPUT_BYTES_PER_INPUT_BYTE = 2;

  private final int maxInputBytes;
  private final long deadlineNanos;
  private long inputBytes;
  private long outputBytes;
  private boolean isEnded;

  WorkBudget(int maxInputBytes, long deadlineNanos) {
    this.maxInputBytes = maxInputBytes;
    this.deadlineNanos = deadlineNanos;
  }

  void spend(int inputByteCount, int outputByteCount) {
    inputBytes += inputByteCount;
    outputBytes += outputByteCount;
  }

  int getMaxInputBytes() {
    return maxInputBytes;
  }

  void checkTime(long nowNanos) {
    isEnded |= nowNanos - deadlineNanos >= 0;
  }

  /** Ends the step without counting bytes, which would start the next round at once. */
  void endStep() {
    isEnded = true;
  }

  boolean isSpent() {
    return isEnded || getSpentBytes() >= maxInputBytes;
  }

  /** Returns the input bytes, or more if their output was unusually large. */
  int getSpentBytes() {
    return (int) Math.max(inputBytes, outputBytes / OUTPUT_BYTES_PER_INPUT_BYTE);
  }
}
