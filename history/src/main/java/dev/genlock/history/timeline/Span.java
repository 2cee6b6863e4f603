package dev.genlock.history.timeline;

import dev.genlock.history.file.Segment;
import dev.genlock.history.file.UndatedCommit;
import java.util.List;

/** A {@link Segment} with the properties of its stream. It includes {@code endMicros}. */
record Span(
    Segment segment, long endMicros, long recoveryEpoch, List<UndatedCommit> undatedCommits) {
  long getStartMicros() {
    return segment.startMicros();
  }

  /**
   * Returns whether rows can only have advanced in their order between this span and {@code next}.
   */
  boolean isContinuedBy(Span next) {
    return segment.versionId() == next.segment.versionId()
        && segment.isScanned()
        && next.segment.isScanned()
        && recoveryEpoch == next.recoveryEpoch;
  }
}
