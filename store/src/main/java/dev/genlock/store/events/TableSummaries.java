package dev.genlock.store.events;

import dev.genlock.aggregate.SummaryWriter;
import dev.genlock.transform.ViewTransform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The summaries of one table, which are a cache: a key gets one when reads have scanned it
 * repeatedly, or at once if it is too large to scan. Only the shard loop calls it.
 */
final class TableSummaries {
  /** A key with this many events is summarized before any read, which could not scan it soon. */
  static final int EAGER_EVENT_COUNT = 4096;

  /** The events that a repair visits before it yields. */
  private static final int REPAIR_SLICE_EVENT_COUNT = 2048;

  /** With this many unfinished summaries, a key that can be scanned must ask again later. */
  private static final int MAX_OPTIONAL_BACKLOG = 256;

  /** The heap of a resident key, a {@link KeySummary} and its cached row. */
  private static final int SUMMARY_OVERHEAD_BYTES = 1024;

  /**
   * A summary may copy a value, so an update counts once more for each this many bytes of a row.
   */
  private static final int ROW_BYTES_PER_UPDATE = 256;

  private final LargeKeySet keys;

  /** The keys that may no longer need to be resident. */
  private final LinkedHashSet<LargeKey> releasableKeys = new LinkedHashSet<>();

  /** In the order in which the eviction visits them. */
  private final LinkedHashSet<KeySummary> summaries = new LinkedHashSet<>();

  /** The summaries that are being built or repaired. */
  private final LinkedHashSet<KeySummary> unfinished = new LinkedHashSet<>();

  private final Consumer<LargeKey> sealHead;
  private final List<EventChange> insertions = new ArrayList<>();
  private final StoredEvent insertedEvent = new StoredEvent();
  private final KeyCursor cursor = new KeyCursor();
  private Map<ViewTransform, SummaryWriter> writers = new LinkedHashMap<>();
  private long minReadMicros = Long.MIN_VALUE / 2;
  private SummaryBudget budget = new SummaryBudget(0);
  private long byteCount;
  private boolean allowsHeads = true;

  /** {@code sealHead} moves the events of a key's head to its sealed chunks. */
  TableSummaries(LargeKeySet keys, Consumer<LargeKey> sealHead) {
    this.keys = keys;
    this.sealHead = sealHead;
  }

  /** Returns whether the reads of every view can add the events of a head to its summary. */
  boolean allowsHeads() {
    return allowsHeads;
  }

  void removeSummaries(LargeKey key) {
    Arrays.stream(key.summaries).forEach(this::removeSummary);
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns whether a summary of {@code view} is being built for a key that needs one. */
  @SuppressWarnings("ReferenceEquality") // A node compiles each view once.
  boolean isBuilding(ViewTransform view) {
    return unfinished.stream()
        .anyMatch(
            summary ->
                !summary.isBuilt
                    && summary.key.eventCount >= EAGER_EVENT_COUNT
                    && summary.view == view);
  }

  /**
   * Follows the complete views of the table, and starts the summaries that reads have asked for.
   *
   * @param newMinReadMicros the earliest time at which a read may still be made
   */
  void update(
      Map<ViewTransform, SummaryWriter> newWriters,
      long newMinReadMicros,
      SummaryBudget newBudget) {
    budget = newBudget;
    minReadMicros = newMinReadMicros;
    if (!writers.equals(newWriters)) {
      Map<ViewTransform, SummaryWriter> oldWriters = writers;
      writers = newWriters;
      allowsHeads = writers.values().stream().allMatch(SummaryWriter::canOmitEvents);
      summaries.stream()
          .filter(summary -> !writers.containsKey(summary.view))
          .toList()
          .forEach(this::removeSummary);
      oldWriters.keySet().stream()
          .filter(view -> !writers.containsKey(view))
          .forEach(view -> keys.getResidentKeys().forEach(key -> key.removeDenial(view)));
      for (ViewTransform view : writers.keySet()) {
        if (!oldWriters.containsKey(view)) {
          keys.getResidentKeys().stream()
              .filter(key -> key.eventCount >= EAGER_EVENT_COUNT)
              .forEach(key -> startSummary(key, view));
        }
      }
    }
    for (LargeKeySet.SummaryRequest request; (request = keys.pollRequest()) != null; ) {
      boolean isRequired = request.key().eventCount >= EAGER_EVENT_COUNT;
      LargeKey key =
          isRequired || unfinished.size() < MAX_OPTIONAL_BACKLOG
              ? keys.tryRetainCurrent(request.key())
              : null;
      if (key != null) {
        startSummary(key, request.view());
        releasableKeys.add(key);
      }
    }
    while (!releasableKeys.isEmpty()) {
      LargeKey key = releasableKeys.removeFirst();
      if (key.summaries.length == 0 && key.eventCount < EAGER_EVENT_COUNT) {
        keys.releaseKey(key);
      }
    }
  }

  /** Returns the listener for changes of {@code key}, which {@link #finishChanges} must follow. */
  ChunkWriter.ChangeListener beginChanges(LargeKey key) {
    discardTiles(key);
    return (change, oldEvent, newEvent) -> {
      if (oldEvent != null) {
        replaceEvent(key, oldEvent, newEvent);
      } else if (newEvent != null && key.summaries.length > 0) {
        insertions.add(change);
      }
    };
  }

  /** Follows the addition of {@code events}, which descend by identity, to the chunks. */
  void insertEvents(LargeKey key, List<StoredEvent> events) {
    discardTiles(key);
    for (StoredEvent event : events.reversed()) {
      insertEvent(key, event);
    }
    finishChanges(key);
  }

  private void discardTiles(LargeKey key) {
    for (KeySummary summary : key.summaries) {
      summary.writer.discardTiles(summary.summary, minReadMicros);
    }
  }

  private void insertEvent(LargeKey key, StoredEvent event) {
    for (KeySummary summary : key.summaries) {
      if (summary.coversEvent(event)
          && !event.isRetraction()
          && !summary.writer.tryInsert(summary.summary, event)) {
        removeSummary(summary);
      }
    }
  }

  private void replaceEvent(LargeKey key, StoredEvent oldEvent, @Nullable StoredEvent newEvent) {
    for (KeySummary summary : key.summaries) {
      if (summary.coversEvent(oldEvent)
          && !summary.writer.tryReplace(
              summary.summary, skipRetraction(oldEvent), skipRetraction(newEvent))) {
        removeSummary(summary);
      }
    }
  }

  private static @Nullable StoredEvent skipRetraction(@Nullable StoredEvent event) {
    return event == null || event.isRetraction() ? null : event;
  }

  /** Called once the chunks of {@code key} have all changes. */
  void finishChanges(LargeKey key) {
    // In ascending order, each event usually falls into the newest tile, which is the cheapest.
    while (!insertions.isEmpty()) {
      insertEvent(key, insertions.removeLast().copyEvent(insertedEvent));
    }
    for (KeySummary summary : key.summaries) {
      summary.writer.flushInsertions(summary.summary);
      if (summary.summary.needsRepair() && !unfinished.contains(summary) && !tryRepair(summary)) {
        unfinished.add(summary);
      }
      updateByteCount(summary);
    }
  }

  /** Called when the head of {@code key}, which had {@code oldEventCount}, has been sealed. */
  void handleGrowth(LargeKey key, long oldEventCount) {
    if (oldEventCount < EAGER_EVENT_COUNT && key.eventCount >= EAGER_EVENT_COUNT) {
      writers.keySet().forEach(view -> startSummary(key, view));
    } else if (oldEventCount >= EAGER_EVENT_COUNT && key.eventCount < EAGER_EVENT_COUNT) {
      releasableKeys.add(key);
    }
  }

  boolean hasWork() {
    return !unfinished.isEmpty();
  }

  /**
   * Builds and repairs summaries in turn, and returns the unused part of {@code maxUpdateCount}. An
   * update adds one event to one accumulator.
   */
  int doWork(int maxUpdateCount) {
    int remainingCount = maxUpdateCount;
    while (remainingCount > 0 && !unfinished.isEmpty()) {
      KeySummary summary = unfinished.removeFirst();
      if (summary.isBuilt) {
        remainingCount -= REPAIR_SLICE_EVENT_COUNT;
        tryRepair(summary);
      } else {
        remainingCount = buildSlice(summary, remainingCount);
      }
      if (summaries.contains(summary)) {
        if (!summary.isBuilt || summary.summary.needsRepair()) {
          unfinished.add(summary);
        }
        updateByteCount(summary);
      }
    }
    return remainingCount;
  }

  /**
   * Visits up to {@code maxCount} summaries, and removes those that no read has used since their
   * last visit that could have removed them, until it has freed {@code excessBytes}.
   *
   * @param evictsLargestKeys whether keys that are summarized before any read may lose theirs
   */
  void evictSummaries(long excessBytes, int maxCount, boolean evictsLargestKeys) {
    long targetBytes = byteCount - excessBytes;
    for (int count = Math.min(maxCount, summaries.size());
        count > 0 && byteCount > targetBytes;
        count--) {
      KeySummary summary = summaries.getFirst();
      if (!evictsLargestKeys && summary.key.eventCount >= EAGER_EVENT_COUNT) {
        summaries.addLast(summary);
      } else if (summary.wasRead) {
        summary.wasRead = false;
        summaries.addLast(summary);
      } else {
        removeSummary(summary);
      }
    }
  }

  private void startSummary(LargeKey key, ViewTransform view) {
    if (!key.getDenial(view).allowsBuild(minReadMicros)) {
      return;
    }
    SummaryWriter writer = writers.get(view);
    if (writer != null && !writer.canOmitEvents()) {
      sealHead.accept(key);
    }
    KeySummary existing = key.findSummary(view);
    if (writer == null || (existing != null && !existing.isOutdated)) {
      return;
    } else if (existing != null) {
      removeSummary(existing);
    }
    KeySummary summary = new KeySummary(key, view, writer);
    KeySummary[] extended = Arrays.copyOf(key.summaries, key.summaries.length + 1);
    extended[extended.length - 1] = summary;
    key.summaries = extended;
    summaries.add(summary);
    unfinished.add(summary);
    updateByteCount(summary);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the shard loop writes.
  private void removeSummary(KeySummary summary) {
    summary.key.summaries =
        Arrays.stream(summary.key.summaries)
            .filter(other -> !other.equals(summary))
            .toArray(KeySummary[]::new);
    summaries.remove(summary);
    unfinished.remove(summary);
    releasableKeys.add(summary.key);
    byteCount -= summary.byteCount;
    budget.recordSize(summary.byteCount, 0);
  }

  /** Returns the unused part of {@code maxUpdateCount}. */
  private int buildSlice(KeySummary summary, int maxUpdateCount) {
    SummaryWriter writer = summary.writer;
    writer.discardTiles(summary.summary, minReadMicros);
    long startMicros = writer.getStartMicros(summary.summary);
    cursor.selectSealedChunks(summary.key);
    cursor.seekBefore(summary.start);
    int remainingCount = maxUpdateCount;
    while (cursor.moveToPreviousRow() && cursor.getRow().getTimeMicros() >= startMicros) {
      StoredEvent event = cursor.getRow();
      if (!event.isRetraction() && !writer.tryInsert(summary.summary, event)) {
        removeSummary(summary);
        return remainingCount;
      }
      remainingCount -=
          writer.getAccumulatorCount() * (1 + event.getRowLength() / ROW_BYTES_PER_UPDATE);
      if (remainingCount <= 0) {
        writer.flushInsertions(summary.summary);
        summary.start = event.copyIdentity();
        return remainingCount;
      }
    }
    writer.flushInsertions(summary.summary);
    summary.start = EventIdentity.MIN;
    summary.isBuilt = true;
    return remainingCount - writer.getAccumulatorCount();
  }

  private boolean tryRepair(KeySummary summary) {
    cursor.selectSealedChunks(summary.key);
    return summary.writer.repair(summary.summary, cursor, REPAIR_SLICE_EVENT_COUNT);
  }

  /** Removes a summary that has grown beyond the budget, however much it is read. */
  private void updateByteCount(KeySummary summary) {
    long newByteCount = SUMMARY_OVERHEAD_BYTES + summary.summary.estimateByteCount();
    boolean isAllowed = budget.recordSize(summary.byteCount, newByteCount);
    byteCount += newByteCount - summary.byteCount;
    summary.byteCount = newByteCount;
    if (!isAllowed) {
      denySummary(summary);
    } else if (summary.isBuilt) {
      summary.key.removeDenial(summary.view);
    }
  }

  private void denySummary(KeySummary summary) {
    SummaryDenial denial =
        summary
            .key
            .getDenial(summary.view)
            .addDenial(minReadMicros, budget.isOversized(summary.byteCount));
    summary.key.putDenial(summary.view, denial);
    if (denial.allowsEviction(minReadMicros)) {
      budget.requestRoom(summary.byteCount);
    }
    removeSummary(summary);
  }
}
