package dev.genlock.history.timeline;

import dev.genlock.history.file.Segment;

/** A {@link Segment} with the properties of its stream. It includes {@code endMicros}. */
record Span(Segment segment, long endMicros, long recoveryEpoch) {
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
