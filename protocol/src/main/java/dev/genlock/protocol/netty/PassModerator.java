package dev.genlock.protocol.netty;

/**
 * Spaces the passes of a busy loop, as interrupt moderation does for a network card. A loop that
 * wakes for every frame spends its processor on system calls and context switches, and takes it
 * from the node's other threads. Above 10,000 frames/s it therefore sleeps after each pass, until 1
 * ms after the pass began at the latest. A saturated loop has longer passes, and never sleeps. See
 * journal/read-batching.md.
 */
final class PassModerator {
  static final long INTERVAL_NANOS = 50_000_000L;
  static final int MIN_FRAMES_PER_INTERVAL = 500;
  static final long MAX_PASS_SPACING_NANOS = 1_000_000L;

  private static final int SLEEP_TO_PASS_RATIO = 6;

  /** The kernel's default timer slack, by which a sleep lasts longer than requested. */
  private static final long TIMER_SLACK_NANOS = 50_000L;

  private long intervalStartNanos;
  private int intervalFrameCount;
  private boolean busy;
  private boolean inPass;
  private long passStartNanos;

  /** Counts frames whose handling began at {@code receivedNanos}. */
  void recordFrames(int frameCount, long receivedNanos) {
    if (!inPass) {
      inPass = true;
      passStartNanos = receivedNanos;
    }
    long elapsedNanos = receivedNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS || elapsedNanos < 0) {
      busy = intervalFrameCount >= MIN_FRAMES_PER_INTERVAL && elapsedNanos < 2 * INTERVAL_NANOS;
      intervalStartNanos = receivedNanos;
      intervalFrameCount = 0;
    }
    intervalFrameCount += frameCount;
  }

  /** Ends the pass, and returns how long to sleep, or 0. */
  long endPass(long nowNanos) {
    boolean sleeps = busy && inPass;
    inPass = false;
    long passNanos = nowNanos - passStartNanos;
    long sleepNanos = Math.min(SLEEP_TO_PASS_RATIO * passNanos, MAX_PASS_SPACING_NANOS - passNanos);
    return sleeps ? Math.max(0, sleepNanos - TIMER_SLACK_NANOS) : 0;
  }
}
