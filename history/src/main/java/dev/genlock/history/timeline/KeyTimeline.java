package dev.genlock.history.timeline;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a source served for one entity key, at and around the times for which it was read.
 *
 * <p>Between two spans nothing was recorded. Within one data version, a key's rows only advance in
 * their order, so a key that has the same rows on both sides had them throughout.
 */
public final class KeyTimeline {
  /**
   * The result of {@link #findRow} for a time that the history does not cover. It is no valid row.
   */
  public static final byte[] UNKNOWN_ROW = {};

  /** A read that misses an older commit than this is skewed, whatever has delayed the commit. */
  private static final long MAX_COMMIT_MICROS = 60_000_000;

  private final SourceTimeline.Query query;
  private final List<Span> spans;
  private final List<Long> times = new ArrayList<>(2);
  private final Map<Integer, SpanRows> rowsBySegmentId = HashMap.newHashMap(1);

  /** The events from which a lookup's windows are computed, and the segment that they are from. */
  public record Events(List<RowVersion> versions, Segment segment) {}

  KeyTimeline(SourceTimeline.Query query, List<Span> spans) {
    this.query = query;
    this.spans = spans;
  }

  void addTime(long timeMicros) {
    times.add(timeMicros);
    int firstIndex =
        findSpanIndex(timeMicros - query.marginMicros()) - (query.marginMicros() > 0 ? 1 : 0);
    int lastIndex = findSpanIndex(timeMicros + query.marginMicros());
    if (lastIndex >= 0 && spans.get(lastIndex).endMicros() < timeMicros + query.marginMicros()) {
      lastIndex++;
    }
    for (int index = Math.max(0, firstIndex);
        index <= Math.min(lastIndex, spans.size() - 1);
        index++) {
      Span span = spans.get(index);
      rowsBySegmentId.computeIfAbsent(span.segment().id(), _ -> new SpanRows(span));
    }
  }

  /** Must follow the last {@link #addTime}. Returns the rows that the lookups need, still empty. */
  Collection<SpanRows> prepareSpans() {
    Collections.sort(times);
    return rowsBySegmentId.values();
  }

  /**
   * Keeps the row at the reader's position if a lookup may need it. Returns the bytes that it adds.
   */
  long addRow(Block block, RowBlockReader row, byte[] entityKey) {
    SpanRows rows = rowsBySegmentId.get(Math.abs(block.tag()));
    byte[] bytes = block.bytes();
    byte[] key = entityKey;
    if (rows == null) {
      return 0;
    }
    if (query.hasEvents()) {
      long eventMicros = RowHeader.getEventTimeMicros(bytes, row.getRowOffset());
      if (times.getFirst() - query.marginMicros() - eventMicros >= query.lookbackMicros()
          || eventMicros - times.getLast() > 2 * TimeLimits.MAX_FUTURE_MICROS) {
        return 0;
      }
      key = Arrays.copyOfRange(bytes, row.getKeyOffset(), row.getRowOffset());
    }
    RowVersion version =
        new RowVersion(
            block.tag() < 0 ? Long.MIN_VALUE : block.timeMicros(),
            key,
            Arrays.copyOfRange(bytes, row.getRowOffset(), row.getEndOffset()));
    if (block.tag() < 0) {
      rows.addScannedRow(version);
      return estimateBytes(version);
    }
    List<RowVersion> versions = rows.versions;
    versions.add(version);
    rows.hasRemovalInScan |=
        version.isRemoval() && version.timeMicros() <= rows.span.segment().scanEndMicros();
    int index = query.hasEvents() ? 0 : findUnneededIndex(versions);
    return estimateBytes(version) - (index > 0 ? estimateBytes(versions.remove(index)) : 0);
  }

  /**
   * Returns the index of a version that the last of {@code versions} makes unneeded, or 0 for none.
   * A lookup needs the final version of each commit within its margin, and of the two before them.
   */
  private int findUnneededIndex(List<RowVersion> versions) {
    int previousIndex = versions.size() - 2;
    if (previousIndex <= 0) {
      return 0;
    }
    long lastMicros = versions.getLast().timeMicros();
    if (versions.get(previousIndex).timeMicros() == lastMicros) {
      return previousIndex;
    }
    return hasTimeBetween(
            versions.get(previousIndex - 1).timeMicros() - query.marginMicros(),
            lastMicros + query.marginMicros())
        ? 0
        : previousIndex - 1;
  }

  private static long estimateBytes(RowVersion version) {
    return 80L + version.key().length + version.row().length;
  }

  private boolean hasTimeBetween(long minMicros, long maxMicros) {
    int index = SortedLists.findLastIndex(times, Long::longValue, maxMicros);
    return index >= 0 && times.get(index) >= minMicros;
  }

  /** {@code erasedRemovalTimes} are by segment id. */
  void finish(List<LostPeriod> lostPeriods, Map<Integer, List<Long>> erasedRemovalTimes) {
    for (SpanRows rows : rowsBySegmentId.values()) {
      rows.lostPeriods = lostPeriods;
      rows.erasedRemovalTimes =
          erasedRemovalTimes.getOrDefault(rows.span.segment().id(), List.of());
      rows.finish(query.hasEvents());
    }
  }

  @SuppressWarnings("ReferenceEquality") // The sentinel is identified by its reference.
  public static boolean isUnknownRow(byte @Nullable [] row) {
    return row == UNKNOWN_ROW;
  }

  /** Returns the key's row or tombstone, null if it had none, or {@link #UNKNOWN_ROW}. */
  public byte @Nullable [] findRow(long timeMicros) {
    SpanRows rows = findRows(timeMicros);
    RowVersion version = rows == null ? null : rows.findVersion(timeMicros);
    if (rows == null || version == null) {
      return rows != null && rows.isKnown(timeMicros) ? null : UNKNOWN_ROW;
    }
    return version.isRemoval() ? null : resolveExpiry(rows, version, timeMicros);
  }

  /** A store serves an expired row until it removes it, which only some records tell. */
  private byte @Nullable [] resolveExpiry(SpanRows rows, RowVersion version, long timeMicros) {
    byte[] row = version.row();
    long expiryMicros = RowTrailer.getExpiryMicros(row, 0, row.length);
    if (RowHeader.isTombstone(row, 0)
        || expiryMicros >= query.source().computeExpiredBeforeMicros(timeMicros)) {
      return row;
    }
    if (!rows.span.segment().hasRemovals()) {
      return RemovalSchedule.isRemovedUnderEachRetention(query.source(), expiryMicros, timeMicros)
          ? null
          : UNKNOWN_ROW;
    }
    int index = SortedLists.findLastIndex(rows.erasedRemovalTimes, Long::longValue, timeMicros);
    long removalMicros = index < 0 ? Long.MIN_VALUE : rows.erasedRemovalTimes.get(index);
    return removalMicros > version.timeMicros()
            && expiryMicros < query.source().computeExpiredBeforeMicros(removalMicros)
        ? UNKNOWN_ROW
        : row;
  }

  /**
   * Returns the versions of the key's events in {@link RowVersion#EVENT_ORDER}, of which those
   * committed by {@code timeMicros} were served then; null if the history does not cover that time.
   */
  public @Nullable Events findEvents(long timeMicros) {
    SpanRows rows = findRows(timeMicros);
    return rows != null && rows.isKnown(timeMicros)
        ? new Events(rows.versions, rows.span.segment())
        : null;
  }

  /**
   * Returns the times in a period at which the key's rows may have changed, and the last one before
   * it if that commit may still have been in progress.
   */
  public NavigableSet<Long> listChangeTimes(long minMicros, long maxMicros) {
    TreeSet<Long> changeTimes = new TreeSet<>();
    for (SpanRows rows : rowsBySegmentId.values()) {
      changeTimes.add(rows.span.getStartMicros());
      changeTimes.add(rows.span.endMicros() + 1);
      rows.lostPeriods.forEach(lost -> changeTimes.add(lost.minMicros()));
      rows.versions.forEach(version -> changeTimes.add(version.timeMicros()));
    }
    changeTimes.remove(Long.MIN_VALUE);
    Long lastMicros = changeTimes.lower(minMicros);
    boolean mayBeInProgress = lastMicros != null && lastMicros >= minMicros - MAX_COMMIT_MICROS;
    return changeTimes.subSet(mayBeInProgress ? lastMicros : minMicros, true, maxMicros, true);
  }

  /**
   * Returns the rows that were served at a time, or null if the history has no evidence of them.
   */
  private @Nullable SpanRows findRows(long timeMicros) {
    int index = findSpanIndex(timeMicros);
    SpanRows rows = getRows(index);
    if (rows == null
        || !query.source().wasReadable(timeMicros)
        || rows.mayLackLostRows(timeMicros, query.hasEvents())
        || rows.mayHavePendingCommit(timeMicros, query.hasEvents())) {
      return null;
    }
    if (timeMicros <= rows.span.endMicros()) {
      return mayLackExpiredRows(rows, rows.span, timeMicros) ? null : rows;
    }
    SpanRows next = getRows(index + 1);
    // Any other row that was served in between would have been found, unless it has expired since.
    return next != null
            && rows.span.isContinuedBy(next.span)
            && next.isKnown(next.span.getStartMicros())
            && !next.mayLackLostRows(next.span.getStartMicros(), query.hasEvents())
            && !mayLackExpiredRows(rows, next.span, timeMicros)
            && rows.collectRows(timeMicros).equals(next.collectRows(Long.MIN_VALUE))
        ? rows
        : null;
  }

  /**
   * Returns whether a row that had an effect at {@code timeMicros} may be missing from {@code
   * rows}, because it expired before the scan of {@code scanned} reached it.
   */
  private boolean mayLackExpiredRows(SpanRows rows, Span scanned, long timeMicros) {
    long scanEndMicros = scanned.segment().scanEndMicros();
    if (timeMicros >= scanEndMicros) {
      return false;
    }
    long removedBeforeMicros =
        query.source().computeExpiredBeforeMicros(scanEndMicros - LeaseTimes.FENCE_NANOS / 1000);
    if (query.hasEvents()) {
      return removedBeforeMicros != Long.MIN_VALUE
          && timeMicros - removedBeforeMicros < query.lookbackMicros();
    }
    RowVersion version = rows.findVersion(timeMicros);
    // A row that was written in a gap had not expired when the gap began.
    long recordedMicros = Math.min(timeMicros, rows.span.endMicros());
    return (version == null || (version.isRemoval() && timeMicros > recordedMicros))
        && removedBeforeMicros
            > query.source().definition().computeRetentionFloorMicros(recordedMicros);
  }

  private @Nullable SpanRows getRows(int spanIndex) {
    return spanIndex < 0 || spanIndex >= spans.size()
        ? null
        : rowsBySegmentId.get(spans.get(spanIndex).segment().id());
  }

  private int findSpanIndex(long timeMicros) {
    return SortedLists.findLastIndex(spans, Span::getStartMicros, timeMicros);
  }
}
