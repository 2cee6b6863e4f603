package dev.genlock.store.disk;

import dev.genlock.protocol.process.LogBounds;
import dev.genlock.store.scheduling.ThreadPriority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Owns the thread that appends to the log. It writes everything that was submitted during the
 * previous sync, syncs once, and hands the group's callbacks over in submission order.
 *
 * <p>A segment is synced and cut to its size before the next one is created, so only the last can
 * have a torn tail or old content.
 */
final class LogWriter implements AutoCloseable {
  /**
   * Before it syncs, a busy log waits for the other primaries' entries of a round: for this part of
   * its recent idle times, which follow the length of the rounds.
   */
  private static final int IDLE_TIME_PER_LINGER = 4;

  private static final long MAX_LINGER_NANOS = 1_000_000;

  /** The log counts as busy for this long after a group of {@link #MIN_BUSY_CALLBACK_COUNT}. */
  private static final long BUSY_NANOS = 20_000_000;

  private static final int MIN_BUSY_CALLBACK_COUNT = 6;

  private sealed interface WriterTask {}

  private record Append(DiskRecord record) implements WriterTask {}

  private record StartSegment(long position) implements WriterTask {}

  private record Notify(Runnable onDurable) implements WriterTask {}

  private record Stop() implements WriterTask {}

  private final SpareSegments spares;
  private final LogBounds bounds;
  private final Consumer<List<Runnable>> onCommit;
  private final Consumer<Throwable> onFailure;
  private final BlockingQueue<WriterTask> commands = new LinkedBlockingQueue<>();
  private final ByteBuffer buffer = RecordFileWriter.allocateBuffer();
  private final Thread thread =
      Thread.ofPlatform().name("genlock-log").daemon().unstarted(this::run);
  private @Nullable RecordFileWriter segment;
  private long segmentPosition;
  private long peakIdleNanos;
  private long busyUntilNanos = System.nanoTime();
  private volatile boolean failed;

  LogWriter(
      SpareSegments spares,
      LogBounds bounds,
      Consumer<List<Runnable>> onCommit,
      Consumer<Throwable> onFailure) {
    this.spares = spares;
    this.bounds = bounds;
    this.onCommit = onCommit;
    this.onFailure = onFailure;
  }

  void start() {
    thread.start();
  }

  void startSegment(long position) {
    submitCommand(new StartSegment(position));
  }

  void appendRecord(DiskRecord record) {
    submitCommand(new Append(record));
  }

  /** Reports {@code onDurable} once every record submitted so far is durable. */
  void notifyWhenDurable(Runnable onDurable) {
    submitCommand(new Notify(onDurable));
  }

  /** Makes the submitted records durable and ends the thread. */
  @Override
  public void close() {
    submitCommand(new Stop());
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void submitCommand(WriterTask command) {
    if (!failed) {
      commands.add(command);
    }
  }

  private void run() {
    try {
      ThreadPriority.setPriority(ThreadPriority.Role.LOG_WRITER);
      try {
        List<WriterTask> group = new ArrayList<>();
        do {
          group.clear();
          long waitStartNanos = System.nanoTime();
          group.add(commands.take());
          long idleNanos =
              Math.min(
                  System.nanoTime() - waitStartNanos, 2 * IDLE_TIME_PER_LINGER * MAX_LINGER_NANOS);
          peakIdleNanos = Math.max(idleNanos, peakIdleNanos * 7 / 8);
          if (System.nanoTime() - busyUntilNanos < 0) {
            LockSupport.parkNanos(Math.min(MAX_LINGER_NANOS, peakIdleNanos / IDLE_TIME_PER_LINGER));
          }
          commands.drainTo(group);
        } while (commitGroup(group));
      } finally {
        if (segment != null) {
          segment.close();
        }
      }
    } catch (Throwable e) {
      // After a failed sync the kernel may have discarded the pages, so nothing is retried.
      failed = true;
      commands.clear();
      onFailure.accept(e);
    }
  }

  /** Returns whether the thread continues. */
  private boolean commitGroup(List<WriterTask> group) {
    List<Runnable> callbacks = new ArrayList<>();
    boolean running = true;
    for (WriterTask command : group) {
      switch (command) {
        case Append(DiskRecord record) -> getSegment().writeRecord(record);
        case StartSegment(long position) -> switchSegment(position);
        case Notify(Runnable onDurable) -> callbacks.add(onDurable);
        case Stop() -> running = false;
      }
    }
    syncSegment();
    if (callbacks.size() >= MIN_BUSY_CALLBACK_COUNT) {
      busyUntilNanos = System.nanoTime() + BUSY_NANOS;
    }
    if (!callbacks.isEmpty()) {
      onCommit.accept(callbacks);
    }
    return running;
  }

  private RecordFileWriter getSegment() {
    if (segment == null) {
      throw new IllegalStateException("no segment was started");
    }
    return segment;
  }

  private void switchSegment(long position) {
    syncSegment();
    if (segment != null) {
      segment.truncateOldContent();
      segment.close();
    }
    segment = spares.openSegment(position, buffer);
    segmentPosition = position;
  }

  private void syncSegment() {
    if (segment != null && segment.getUnsyncedSize() > 0) {
      segment.sync();
      bounds.setSyncedPosition(segmentPosition + segment.getSize());
    }
  }
}
