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
  Map<String, Variable> variables();

  default List<Integer> listSourceColumns() {
    return variables().values().stream()
        .filter(variable -> variable.kind() != Variable.Kind.EVENT_TIME)
        .map(Variable::column)
        .toList();
  }

  default int getPrimitiveNodeCount() {
    return this instanceof Primitive primitive ? primitive.nodeCount() : 0;
  }

  /** The feature is a source column of the same type. */
  record Copy(int column) implements FeatureProgram {
    @Override
    public Map<String, Variable> variables() {
      return Map.of();
    }

    @Override
    public List<Integer> listSourceColumns() {
      return List.of(column);
    }
  }

  /**
   * The feature is arithmetic, which {@link PrimitiveMachine} runs.
   *
   * @param callsFunctions whether it calls a {@link NumericFunction} or a {@link TimePart}
   */
  record Primitive(
      long[] code, Map<String, Variable> variables, int nodeCount, boolean callsFunctions)
      implements FeatureProgram {}

  /**
   * The CEL runtime evaluates the feature.
   *
   * @param reportsMissingKeys whether a missing map key is an error also after a null was read
   */
  record Interpreted(
      CelRuntime.Program program,
      CostPlan costPlan,
      Map<String, Variable> variables,
      int[] requiredColumns,
      boolean reportsMissingKeys)
      implements FeatureProgram {}
}
