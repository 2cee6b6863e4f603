package dev.genlock.store.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Owns the thread that appends to the log. It writes everything that was submitted during the
 * previous sync, syncs once, and hands the group's callbacks over in submission order.
 *
 * <p>A segment is synced before the next one is created, so only the last can have a torn tail.
 */
final class LogWriter implements AutoCloseable {
  private sealed interface Command {}

  private record Append(DiskRecord record) implements Command {}

  private record StartSegment(long position) implements Command {}

  private record Notify(Runnable onDurable) implements Command {}

  private record Stop() implements Command {}

  private final DataDirectory directory;
  private final LogBounds bounds;
  private final Consumer<List<Runnable>> onCommit;
  private final Consumer<Throwable> onFailure;
  private final BlockingQueue<Command> commands = new LinkedBlockingQueue<>();
  private final ByteBuffer buffer = RecordFileWriter.allocateBuffer();
  private final Thread thread =
      Thread.ofPlatform().name("genlock-log").daemon().unstarted(this::run);
  private @Nullable RecordFileWriter segment;
  private long segmentPosition;
  private volatile boolean failed;

  LogWriter(
      DataDirectory directory,
      LogBounds bounds,
      Consumer<List<Runnable>> onCommit,
      Consumer<Throwable> onFailure) {
    this.directory = directory;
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

  private void submitCommand(Command command) {
    if (!failed) {
      commands.add(command);
    }
  }

  private void run() {
    try {
      try {
        List<Command> group = new ArrayList<>();
        do {
          group.clear();
          group.add(commands.take());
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
  private boolean commitGroup(List<Command> group) {
    List<Runnable> callbacks = new ArrayList<>();
    boolean running = true;
    for (Command command : group) {
      switch (command) {
        case Append(DiskRecord record) -> getSegment().writeRecord(record);
        case StartSegment(long position) -> switchSegment(position);
        case Notify(Runnable onDurable) -> callbacks.add(onDurable);
        case Stop() -> running = false;
      }
    }
    syncSegment();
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
      segment.close();
    }
    segment = new RecordFileWriter(directory.getSegment(position), buffer);
    segmentPosition = position;
    DurableFiles.syncPath(directory.getPath());
  }

  private void syncSegment() {
    if (segment != null && segment.getUnsyncedSize() > 0) {
      segment.sync();
      bounds.setSyncedPosition(segmentPosition + segment.getSize());
    }
  }
}
