package dev.genlock.store.serving;

import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The costly reads of one loop that wait for its {@link ScanBudget}. */
final class PostponedReads {
  private static final long POLL_NANOS = 2_000_000;

  /** The default timeout of a read, after which no caller waits for it. */
  private static final long TIMEOUT_NANOS = 1_000_000_000;

  private static final long MAX_BYTES = 2 << 20;

  private final EventLoop loop;
  private final ScanBudget budget;
  private final Consumer<Read> answer;
  private final Consumer<Read> refuse;
  private final ArrayDeque<Read> reads = new ArrayDeque<>();
  private long byteCount;
  private boolean isPollScheduled;

  @SuppressWarnings("ArrayRecordComponent")
  record Read(ClientConnection sender, byte[] request, long receivedNanos) {}

  PostponedReads(EventLoop loop, ScanBudget budget, Consumer<Read> answer, Consumer<Read> refuse) {
    this.loop = loop;
    this.budget = budget;
    this.answer = answer;
    this.refuse = refuse;
  }

  void addRead(Read read) {
    if (byteCount > MAX_BYTES) {
      refuse.accept(read);
      return;
    }
    reads.add(read);
    byteCount += read.request.length;
    schedulePoll();
  }

  private void schedulePoll() {
    if (!isPollScheduled && !reads.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(POLL_NANOS, this::poll);
    }
  }

  private void poll() {
    isPollScheduled = false;
    budget.endIdleTime();
    for (int count = reads.size(); count > 0; count--) {
      boolean isExpired = loop.getNanoTime() - reads.getFirst().receivedNanos > TIMEOUT_NANOS;
      if (!isExpired && !budget.allowsCostlyRead()) {
        break;
      }
      Read read = reads.removeFirst();
      byteCount -= read.request.length;
      (isExpired ? refuse : answer).accept(read);
    }
    schedulePoll();
  }
}
