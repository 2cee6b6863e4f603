package dev.genlock.store.node;

import dev.genlock.core.row.PartitionTags;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.store.node.StoredRow.EventVersion;

/**
 * Decides from the two stored rows of a key whether the target generation misses it. The time of a
 * key is the later of its row's time and the as-of time of the generation's snapshot, because a
 * snapshot deletes without tombstones. Rows are compared in whole milliseconds, as they are
 * ordered.
 *
 * @param staleBeforeMicros the event time before which no view of the target serves a row
 * @param otherExpiredBeforeMicros the time before which rows of the other generation have expired
 */
record MissedKeyRule(
    GenerationComparison request, long staleBeforeMicros, long otherExpiredBeforeMicros) {

  boolean isMissed(StoredRow target, StoredRow other) {
    return other.version() != null
        ? isEventMissed(target, other, other.version())
        : isRowMissed(target, other) && (target.version() == null || isNeeded(target));
  }

  /**
   * Late events and retractions are dated before their writes, and an export need not have them. So
   * no snapshot or first write of the target exempts them.
   */
  private boolean isEventMissed(StoredRow target, StoredRow other, EventVersion version) {
    if (target.isLive() == other.isLive()
        || !isNeeded(target.isLive() ? target : other)
        || isDeclared(other, version)) {
      return false;
    }
    // The target's own retraction stands, unless the event was written again.
    return target.isLive() || target.version() == null || version.isAfter(target.version());
  }

  private boolean isDeclared(StoredRow event, EventVersion version) {
    return Math.max(getOtherMicros(event), version.createdMicros()) <= request.declaredUntilMicros()
        && (!version.isOrderedByOffset()
            || version.recordOffset() < findDeclaredOffset(version.partitionTag()));
  }

  /** The records of a topic with one partition have no tag. */
  private long findDeclaredOffset(int partitionTag) {
    return partitionTag == PartitionTags.NONE
        ? request.declaredOffsets().values().stream().reduce(0L, Math::max)
        : request.declaredOffsets().getOrDefault(partitionTag, 0L);
  }

  /** Returns whether a complete window of the target can include {@code event}. */
  private boolean isNeeded(StoredRow event) {
    return event.eventMicros() >= Math.max(staleBeforeMicros, request.originMicros());
  }

  private boolean isRowMissed(StoredRow target, StoredRow other) {
    long otherMicros = getOtherMicros(other);
    long leadMillis =
        toMillis(otherMicros)
            - toMillis(Math.max(target.orderMicros(), request.target().asOfMicros()));
    boolean isTargetLater =
        leadMillis < 0 || (leadMillis == 0 && target.isCorrection() && !other.isCorrection());
    if (isTargetLater
        || otherMicros <= request.declaredUntilMicros()
        || Math.max(target.eventMicros(), other.eventMicros()) < staleBeforeMicros) {
      return false;
    }
    if (target.isLive() && other.isLive()) {
      return toMillis(target.eventMicros()) != toMillis(other.eventMicros())
          || (!target.isCorrection()
              && !other.isCorrection()
              && toMillis(target.orderMicros()) != toMillis(other.orderMicros()));
    }
    return (target.isLive() || other.isLive()) && !isExempt(target, other);
  }

  long getOtherMicros(StoredRow other) {
    return Math.max(other.orderMicros(), request.other().asOfMicros());
  }

  /** Returns whether a key that only one of the generations holds is not missed. */
  private boolean isExempt(StoredRow target, StoredRow other) {
    Long historyUntilMicros = request.historyUntilMicros();
    return (other.orderMicros() <= request.exemptUntilMicros()
            && toMillis(request.other().asOfMicros()) <= toMillis(request.exemptUntilMicros()))
        || (other.equals(StoredRow.ABSENT) && target.orderMicros() < otherExpiredBeforeMicros)
        || (historyUntilMicros != null
            && (other.isLive() || request.mayLackKeys())
            && other.orderMicros() <= request.other().asOfMicros()
            && other.eventMicros() <= historyUntilMicros
            && !other.isCorrection());
  }

  static long toMillis(long micros) {
    return Math.floorDiv(micros, 1000);
  }
}
