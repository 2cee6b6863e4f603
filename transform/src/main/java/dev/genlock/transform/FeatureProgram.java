package dev.genlock.transform;

import dev.cel.runtime.Program;
import java.util.Map;

/** How one feature is computed from a source row. Implementations are immutable. */
sealed interface FeatureProgram {
  /** The feature is a source column of the same type. */
  record Copy(int column) implements FeatureProgram {}

  /** The feature is a CEL program, and is null if any of {@code requiredColumns} is null. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and iterated for every row.
  record Interpreted(Program program, Map<String, Variable> variables, int[] requiredColumns)
      implements FeatureProgram {}
}
