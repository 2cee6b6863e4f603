package dev.genlock.harness.history;

import dev.genlock.core.definition.GenerationName;

/** Knows, independently of the store, what each view generation computes. */
public interface ValueOracle {
  /** Returns the source generation whose rows {@code view} follows. */
  GenerationName getSource(String view, int generation);

  /** Returns the generation's {@code max_staleness}, or {@code Long.MAX_VALUE} for never. */
  long getMaxStalenessMicros(String view, int generation);

  /** Returns the digest of the features that the generation computes from {@code row}. */
  long computeDigest(String view, int generation, Operation.RowWrite row);
}
