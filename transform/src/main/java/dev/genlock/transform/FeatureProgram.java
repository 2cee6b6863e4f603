package dev.genlock.transform;

import dev.cel.runtime.CelRuntime;
import java.util.List;
import java.util.Map;

/**
 * How one feature is computed from a source row. Implementations are immutable. If one of an
 * expression's {@code requiredColumns} is null, so is the feature.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and iterated for every row.
sealed interface FeatureProgram {
  default List<Integer> listSourceColumns() {
    return switch (this) {
      case Copy copy -> List.of(copy.column());
      case Primitive primitive -> listColumns(primitive.variables());
      case Interpreted interpreted -> listColumns(interpreted.variables());
    };
  }

  private static List<Integer> listColumns(Map<String, Variable> variables) {
    return variables.values().stream()
        .filter(variable -> variable.kind() != Variable.Kind.EVENT_TIME)
        .map(Variable::column)
        .toList();
  }

  default int getPrimitiveNodeCount() {
    return this instanceof Primitive primitive ? primitive.nodeCount() : 0;
  }

  /** The feature is a source column of the same type. */
  record Copy(int column) implements FeatureProgram {}

  /** The feature is arithmetic over fixed-width columns, which {@link PrimitiveMachine} runs. */
  record Primitive(long[] code, Map<String, Variable> variables, int nodeCount)
      implements FeatureProgram {}

  /** The CEL runtime evaluates the feature. */
  record Interpreted(
      CelRuntime.Program program,
      CostPlan costPlan,
      Map<String, Variable> variables,
      int[] requiredColumns)
      implements FeatureProgram {}
}
