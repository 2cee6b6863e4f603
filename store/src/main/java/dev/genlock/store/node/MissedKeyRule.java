package dev.genlock.store.node;

import dev.genlock.protocol.control.GenerationComparison;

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
    long otherMicros = getOtherMicros(other);
    long leadMillis =
        toMillis(otherMicros)
            - toMillis(Math.max(target.orderMicros(), request.target().asOfMicros()));
    boolean isTargetLater =
        leadMillis < 0 || (leadMillis == 0 && target.isCorrection() && !other.isCorrection());
    if (isTargetLater
        || getChangeMicros(other) <= request.declaredUntilMicros()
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

  private long getChangeMicros(StoredRow other) {
    return Math.max(other.changeMicros(), request.other().asOfMicros());
  }

  /** Returns whether a key that only one of the generations holds is not missed. */
  private boolean isExempt(StoredRow target, StoredRow other) {
    Long historyUntilMicros = request.historyUntilMicros();
    return getChangeMicros(other) <= request.exemptUntilMicros()
        || (other.equals(StoredRow.ABSENT) && target.orderMicros() < otherExpiredBeforeMicros)
        || (historyUntilMicros != null
            && other.orderMicros() <= request.other().asOfMicros()
            && other.eventMicros() <= historyUntilMicros
            && !other.isCorrection());
  }

  static long toMillis(long micros) {
    return Math.floorDiv(micros, 1000);
  }
}
