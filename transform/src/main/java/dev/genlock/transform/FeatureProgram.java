package dev.genlock.transform;

import dev.cel.runtime.CelRuntime;
import java.util.Map;

/**
 * How one feature is computed from a source row. Implementations are immutable. If one of an
 * expression's {@code requiredColumns} is null, so is the feature.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and iterated for every row.
sealed interface FeatureProgram {
  /** The feature is a source column of the same type. */
  record Copy(int column) implements FeatureProgram {}

  /** The feature is arithmetic over fixed-width columns, which needs no interpreter. */
  record Primitive(
      PrimitiveCompiler.FeatureWriter writer,
      Map<String, Variable> variables,
      int[] requiredColumns,
      int nodeCount)
      implements FeatureProgram {}

  /** The CEL runtime evaluates the feature. */
  record Interpreted(
      CelRuntime.Program program,
      CostPlan costPlan,
      Map<String, Variable> variables,
      int[] requiredColumns)
      implements FeatureProgram {}
}
