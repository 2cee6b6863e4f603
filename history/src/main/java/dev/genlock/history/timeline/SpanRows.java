package dev.genlock.history.timeline;

import dev.genlock.history.file.UndatedCommit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recorded versions of one entity key in one {@link Span}.
 *
 * <p>A scan runs while writes continue. It shows what a row key held at the span's start, unless it
 * found a row that the log also has. That row key is unknown until its first commit in the span.
 */
final class SpanRows {
  final Span span;

  /** In the order of their arrival until {@link #finish}, and then by row key and time. */
  List<RowVersion> versions = new ArrayList<>(2);

  /** From when {@link #versions} determine every row key, if the span is scanned. */
  long knownSinceMicros = Long.MIN_VALUE;

  /** The lost files of the source. */
  List<LostPeriod> lostPeriods = List.of();

  /** The sorted times of the segment's removals whose keys were erased. */
  List<Long> erasedRemovalTimes = List.of();

  /** If so, the scan may have missed the first row, or found a later one. */
  boolean hasRemovalInScan;

  private List<RowVersion> scanned = List.of();

  SpanRows(Span span) {
    this.span = span;
  }

  void addScannedRow(RowVersion version) {
    if (scanned.isEmpty()) {
      scanned = new ArrayList<>(1);
    }
    scanned.add(version);
  }

  void finish(boolean hasEvents) {
    if (hasRemovalInScan) {
      scanned = List.of();
      knownSinceMicros = versions.getFirst().timeMicros();
    }
    List<RowVersion> all = new ArrayList<>(span.segment().isScanned() ? scanned : List.of());
    all.addAll(versions);
    if (hasEvents) {
      all.sort(RowVersion.EVENT_ORDER);
    }
    scanned = List.of();
    versions = new ArrayList<>(all.size());
    for (RowVersion version : all) {
      RowVersion previous = versions.isEmpty() ? null : versions.getLast();
      boolean followsScan =
          previous != null
              && previous.timeMicros() == Long.MIN_VALUE
              && Arrays.equals(previous.key(), version.key());
      if (followsScan && version.timeMicros() == Long.MIN_VALUE) {
        // A repeated scan finds the same row or a later one.
        continue;
      }
      if (followsScan
          && version.timeMicros() <= span.segment().scanEndMicros()
          && !versions.getLast().precedes(version)) {
        versions.removeLast();
        knownSinceMicros = Math.max(knownSinceMicros, version.timeMicros());
      }
      versions.add(version);
    }
  }

  boolean isKnown(long timeMicros) {
    return span.segment().isScanned() && timeMicros >= knownSinceMicros;
  }

  /** Returns whether a lost file may have held a row that was served at a time. */
  boolean mayLackLostRows(long timeMicros, boolean hasEvents) {
    for (LostPeriod lost : lostPeriods) {
      // Without the commits during a scan, its rows may be later ones.
      if (lost.maxMicros() >= span.getStartMicros()
          && (lost.minMicros() <= timeMicros
              || (span.segment().isScanned()
                  && lost.minMicros() <= span.segment().scanEndMicros()))) {
        RowVersion version = hasEvents || lost.hasSegments() ? null : findVersion(timeMicros);
        if (version == null || version.timeMicros() <= lost.maxMicros()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether an {@link UndatedCommit} that may have been pending at a time wrote this key,
   * or switched the data version.
   */
  boolean mayHavePendingCommit(long timeMicros, boolean hasEvents) {
    for (UndatedCommit commit : span.undatedCommits()) {
      if (commit.isUnknownAt(timeMicros)) {
        Stream<RowVersion> served =
            hasEvents ? versions.stream() : Stream.ofNullable(findVersion(timeMicros));
        if (commit.timeMicros() == span.getStartMicros()
            || served.anyMatch(version -> version.timeMicros() == commit.timeMicros())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the newest version at a time, for a source without events. */
  @Nullable RowVersion findVersion(long timeMicros) {
    int index = SortedLists.findLastIndex(versions, RowVersion::timeMicros, timeMicros);
    return index < 0 ? null : versions.get(index);
  }

  /** Returns the rows at a time, by row key. */
  Map<ByteBuffer, ByteBuffer> collectRows(long timeMicros) {
    Map<ByteBuffer, ByteBuffer> rows = new HashMap<>();
    for (RowVersion version : versions) {
      if (version.timeMicros() <= timeMicros) {
        rows.put(ByteBuffer.wrap(version.key()), ByteBuffer.wrap(version.row()));
      }
    }
    rows.values().removeIf(row -> !row.hasRemaining());
    return rows;
  }
}
