package dev.genlock.harness.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Times rollout steps and faults, prints them, and keeps them until a run takes them. Thread-safe.
 */
final class EventLog {
  private record Entry(long startNanos, long endNanos, boolean succeeded, String description) {}

  private record Notice(int clientIndex, long nanos) {}

  private final Consumer<String> progress;
  private final List<Entry> entries = new ArrayList<>();
  private final ConcurrentLinkedQueue<Notice> notices = new ConcurrentLinkedQueue<>();

  private volatile boolean closed;

  EventLog(Consumer<String> progress) {
    this.progress = progress;
  }

  /** Runs {@code step}, which returns its description, and returns whether it succeeded. */
  boolean runStep(String name, Supplier<String> step) {
    long startNanos = System.nanoTime();
    try {
      addEntry(startNanos, true, step.get());
      return true;
    } catch (RuntimeException error) {
      addEntry(startNanos, false, name + " failed: " + error.getMessage());
      return false;
    }
  }

  void recordFailure(String name, Throwable error) {
    addEntry(System.nanoTime(), false, name + " failed: " + error.getMessage());
  }

  /** Notes that a client has just learned of another active manifest. */
  void recordNotice(int clientIndex) {
    notices.add(new Notice(clientIndex, System.nanoTime()));
  }

  /** Removes and returns all notices. */
  List<Propagation.Notice> takeNotices(long originNanos) {
    List<Propagation.Notice> taken = new ArrayList<>();
    for (Notice notice = notices.poll(); notice != null; notice = notices.poll()) {
      taken.add(new Propagation.Notice(notice.clientIndex, (notice.nanos - originNanos) / 1e9));
    }
    return taken;
  }

  /** Ignores later steps, which fail because their clients are being closed. */
  void close() {
    closed = true;
  }

  private void addEntry(long startNanos, boolean succeeded, String description) {
    if (closed) {
      return;
    }
    long endNanos = System.nanoTime();
    progress.accept(
        String.format(Locale.ROOT, "    %s (%.2f s)", description, (endNanos - startNanos) / 1e9));
    synchronized (entries) {
      entries.add(new Entry(startNanos, endNanos, succeeded, description));
    }
  }

  /** Removes all entries, and returns those that ended after {@code originNanos}. */
  List<RunRecord.Event> takeEvents(long originNanos) {
    synchronized (entries) {
      List<RunRecord.Event> events =
          entries.stream()
              .filter(entry -> entry.endNanos - originNanos >= 0)
              .map(
                  entry ->
                      new RunRecord.Event(
                          (entry.startNanos - originNanos) / 1e9,
                          (entry.endNanos - entry.startNanos) / 1e9,
                          entry.succeeded,
                          entry.description))
              .toList();
      entries.clear();
      return events;
    }
  }
}
