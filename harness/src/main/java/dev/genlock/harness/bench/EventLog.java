package dev.genlock.harness.bench;

import dev.genlock.harness.breakdown.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times rollout steps and faults, prints them, and keeps them until a run takes them. Thread-safe.
 */
final class EventLog {
  private record Entry(long startNanos, long endNanos, boolean succeeded, String description) {}

  private record Notice(int clientIndex, long nanos) {}

  /** The times of one client's reader, which its loop updates. 0 means not yet. */
  static final class ReaderTimes {
    final int clientIndex;
    final String manifestId;
    final long openedNanos = System.nanoTime();
    long replacedNanos;
    long lastAnswerNanos;

    private ReaderTimes(int clientIndex, String manifestId) {
      this.clientIndex = clientIndex;
      this.manifestId = manifestId;
    }
  }

  private final Consumer<String> progress;
  private final List<Entry> entries = new ArrayList<>();
  private final ConcurrentLinkedQueue<Notice> notices = new ConcurrentLinkedQueue<>();

  private final ConcurrentLinkedQueue<ReaderTimes> readers = new ConcurrentLinkedQueue<>();
  private final ConcurrentLinkedQueue<Phase> backfills = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable LongFunction<MassRollout>> massRollout =
      new AtomicReference<>();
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

  ReaderTimes recordReader(int clientIndex, String manifestId) {
    ReaderTimes times = new ReaderTimes(clientIndex, manifestId);
    readers.add(times);
    return times;
  }

  /**
   * Removes all readers, and returns those that were opened after {@code originNanos}. The caller
   * must have synchronized with their loops.
   */
  List<MassRollout.ManifestUse> takeManifestUses(long originNanos) {
    List<MassRollout.ManifestUse> uses = new ArrayList<>();
    for (ReaderTimes times = readers.poll(); times != null; times = readers.poll()) {
      if (times.openedNanos - originNanos >= 0) {
        uses.add(
            new MassRollout.ManifestUse(
                times.clientIndex,
                times.manifestId,
                (times.openedNanos - originNanos) / 1e9,
                times.replacedNanos == 0 ? null : (times.replacedNanos - originNanos) / 1e9,
                times.lastAnswerNanos == 0 ? null : (times.lastAnswerNanos - originNanos) / 1e9));
      }
    }
    return uses;
  }

  void recordBackfill(Phase backfill) {
    backfills.add(backfill);
  }

  List<Phase> takeBackfills() {
    return Stream.generate(backfills::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Notes that the rollback which revokes {@code manifestIds} has just been acknowledged. */
  void recordMassRollout(Set<String> manifestIds, long promotionNanos, long rollbackNanos) {
    long revokedNanos = System.nanoTime();
    massRollout.set(
        originNanos ->
            new MassRollout(
                manifestIds,
                (promotionNanos - originNanos) / 1e9,
                (rollbackNanos - originNanos) / 1e9,
                (revokedNanos - originNanos) / 1e9));
  }

  @Nullable MassRollout takeMassRollout(long originNanos) {
    LongFunction<MassRollout> recorded = massRollout.getAndSet(null);
    return recorded == null ? null : recorded.apply(originNanos);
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
