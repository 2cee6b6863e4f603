package dev.genlock.store.serving;

import dev.genlock.protocol.transport.EventLoop;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Gives the reads of a delayed shard's voter at most half of its shard loop. That loop also answers
 * the replicas' polls: if those queued behind reads, every closure would expire, and all clients
 * would turn to the voters.
 */
final class VoterReadQueue {
  static final long SLICE_NANOS = 2_000_000;

  /** A read that has waited longer is refused, because its reply may still be withheld. */
  static final long MAX_WAIT_NANOS = 200_000_000;

  private final EventLoop loop;
  private final ConcurrentLinkedQueue<QueuedRead> reads = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  private record QueuedRead(long arrivalNanos, Consumer<Boolean> callback) {}

  VoterReadQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Calls {@code callback} on the loop, with false if it must refuse its read. Thread-safe. */
  void submit(Consumer<Boolean> callback) {
    reads.add(new QueuedRead(loop.getNanoTime(), callback));
    if (!isScheduled.getAndSet(true)) {
      loop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    long startNanos = loop.getNanoTime();
    for (QueuedRead read; (read = reads.poll()) != null; ) {
      read.callback.accept(startNanos - read.arrivalNanos <= MAX_WAIT_NANOS);
      long elapsedNanos = loop.getNanoTime() - startNanos;
      if (elapsedNanos >= SLICE_NANOS) {
        loop.schedule(Math.min(elapsedNanos, MAX_WAIT_NANOS / 4), this::runSlice);
        return;
      }
    }
    isScheduled.set(false);
    if (!reads.isEmpty() && !isScheduled.getAndSet(true)) {
      loop.execute(this::runSlice);
    }
  }
}
