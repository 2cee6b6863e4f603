package dev.genlock.store.materialization.row;

/** The bytes and time that one step may spend on rows. The row that reaches a limit completes. */
public final class WorkBudget {
  /** The time that one kind of work may take for one entry. */
  public static final long MAX_STEP_NANOS = 16_000_000;

  /** Usual rows with their derived columns stay below this. */
  private static final int OUTPUT_BYTES_PER_INPUT_BYTE = 2;

  private final int maxInputBytes;
  private final long deadlineNanos;
  private long inputBytes;
  private long outputBytes;
  private boolean isEnded;

  public WorkBudget(int maxInputBytes, long deadlineNanos) {
    this.maxInputBytes = maxInputBytes;
    this.deadlineNanos = deadlineNanos;
  }

  public void spend(int inputByteCount, int outputByteCount) {
    inputBytes += inputByteCount;
    outputBytes += outputByteCount;
  }

  public int getMaxInputBytes() {
    return maxInputBytes;
  }

  public void checkTime(long nowNanos) {
    isEnded |= nowNanos - deadlineNanos >= 0;
  }

  /** Ends the step without counting bytes, which would start the next round at once. */
  public void endStep() {
    isEnded = true;
  }

  public boolean isExhausted() {
    return isEnded || getUsedBytes() >= maxInputBytes;
  }

  /** Returns the input bytes, or more if their output was unusually large. */
  public int getUsedBytes() {
    return (int) Math.max(inputBytes, outputBytes / OUTPUT_BYTES_PER_INPUT_BYTE);
  }
}
