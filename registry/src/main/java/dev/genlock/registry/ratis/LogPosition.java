package dev.genlock.registry.ratis;

/**
 * How far a member's Raft state has advanced.
 *
 * @param currentTerm the highest term that it has seen
 */
record LogPosition(long currentTerm, long lastEntryTerm, long lastEntryIndex) {
  /** An empty log, as Ratis describes it in a vote request. */
  static final LogPosition EMPTY = new LogPosition(0, 0, 0);

  boolean hasNewerLogThan(LogPosition other) {
    return lastEntryTerm != other.lastEntryTerm
        ? lastEntryTerm > other.lastEntryTerm
        : lastEntryIndex > other.lastEntryIndex;
  }

  /** Returns the higher of the two terms with the newer of the two logs. */
  LogPosition merge(LogPosition other) {
    LogPosition newer = hasNewerLogThan(other) ? this : other;
    return new LogPosition(
        Math.max(currentTerm, other.currentTerm), newer.lastEntryTerm, newer.lastEntryIndex);
  }
}
