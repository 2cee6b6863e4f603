package dev.genlock.transform;

import dev.cel.runtime.Program;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How one feature is computed from a source row. Implementations are immutable. */
sealed interface FeatureProgram {
  /** The feature is a source column of the same type. */
  record Copy(int column) implements FeatureProgram {}

  /**
   * The feature is a CEL expression.
   *
   * @param requiredColumns if one of them is null, so is the feature
   * @param primitiveForm a faster equivalent of {@code program}, or null if there is none
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and iterated for every row.
  record Expression(
      Program program,
      Map<String, Variable> variables,
      int[] requiredColumns,
      PrimitiveCompiler.@Nullable FeatureWriter primitiveForm)
      implements FeatureProgram {}
}
