package dev.genlock.registry.catalog.continuity;

/**
 * A logical clock for the replace loads of one generation that do not advance its as-of time. A job
 * that restates several generations in turn gives them all the same round.
 *
 * @param deletionRound the last round in which such a load deleted rows
 */
public record Restatements(int round, int deletionRound) {
  static final Restatements NONE = new Restatements(0, 0);

  /** {@code otherRound} is the highest round of the generations with other entities. */
  Restatements addLoad(boolean isRestatement, boolean hasDeletedRows, int otherRound) {
    // A load without deletes may repeat the previous export, so it starts no round.
    boolean startsRound = isRestatement && hasDeletedRows;
    int nextRound = Math.max(startsRound ? round + 1 : round, otherRound);
    return new Restatements(nextRound, startsRound ? nextRound : deletionRound);
  }
}
