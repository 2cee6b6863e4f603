package dev.genlock.transform;

import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The distinct expressions and filters of an aggregate view, which are computed for each event like
 * the features of a plain view. Immutable and thread-safe.
 */
public final class AggregateInputs {
  /** The index of an expression or filter that a feature lacks. */
  public static final int NONE = -1;

  private static final List<ValueType> CEL_TYPES =
      List.of(
          ValueType.FLOAT64,
          ValueType.INT64,
          ValueType.STRING,
          ValueType.BOOL,
          ValueType.BYTES,
          ValueType.TIMESTAMP);

  private static final Set<AggregateFunction> DISTINCT_FUNCTIONS =
      Set.of(
          AggregateFunction.DISTINCT_COUNT,
          AggregateFunction.APPROX_DISTINCT,
          AggregateFunction.LAST_DISTINCT,
          AggregateFunction.TOP_K);
  private static final Set<ValueType> FLOAT_TYPES = Set.of(ValueType.FLOAT32, ValueType.FLOAT64);

  private final ViewDefinition view;
  private final Scope scope;
  private final List<FeatureDefinition> inputs = new ArrayList<>();

  private final Map<List<Object>, Integer> indexesByIdentity = new HashMap<>();
  private final int[] expressionIndexes;
  private final int[] filterIndexes;
  private final BitSet featuresWithOneZero = new BitSet();

  /** {@code defaultDialect} applies to the features that state none. */
  AggregateInputs(ViewDefinition view, int defaultDialect) {
    this.view = view;
    scope = Scope.of(view.source());
    expressionIndexes = new int[view.features().size()];
    filterIndexes = new int[view.features().size()];
    for (int index = 0; index < expressionIndexes.length; index++) {
      FeatureDefinition feature = view.features().get(index);
      int dialect = Objects.requireNonNullElse(feature.dialect(), defaultDialect);
      String expression = feature.expression();
      try {
        expressionIndexes[index] =
            expression == null
                ? NONE
                : addInput(feature, expression, inferType(feature, dialect), dialect);
        featuresWithOneZero.set(
            index,
            dialect >= Dialects.MISSING_KEYS_AND_ZEROS
                && expression != null
                && DISTINCT_FUNCTIONS.contains(feature.requireAggregation().function())
                && FLOAT_TYPES.contains(inputs.get(expressionIndexes[index]).type()));
        String filter = feature.requireAggregation().filter();
        filterIndexes[index] =
            filter == null ? NONE : addInput(feature, filter, ValueType.BOOL, dialect);
      } catch (GenlockException e) {
        throw e.withContext("view " + view.name() + ", feature " + feature.name());
      }
    }
    if (inputs.isEmpty()) {
      // A row needs a column, also if the view only counts.
      SourceDefinition source = view.source();
      String id = source.requireEvents().idField();
      ValueType type = source.columns().get(source.findColumnIndex(id)).type();
      addInput(view.features().get(0), id, type, Dialects.FIRST);
    }
  }

  public ViewDefinition getView() {
    return view;
  }

  /** Returns the index of the input that is the feature's expression, or {@link #NONE}. */
  public int getExpressionIndex(int featureIndex) {
    return expressionIndexes[featureIndex];
  }

  /** Returns the index of the input that is the feature's filter, or {@link #NONE}. */
  public int getFilterIndex(int featureIndex) {
    return filterIndexes[featureIndex];
  }

  /** Returns whether the feature takes an input of -0.0 as 0.0. */
  public boolean hasOneZero(int featureIndex) {
    return featuresWithOneZero.get(featureIndex);
  }

  /** Returns the inputs that {@code features} use, or the first input if they use none. */
  public BitSet selectInputs(BitSet features) {
    BitSet selected = new BitSet();
    features.stream()
        .flatMap(index -> listInputs(index).stream().mapToInt(Integer::intValue))
        .forEach(selected::set);
    if (selected.isEmpty()) {
      selected.set(0);
    }
    return selected;
  }

  /** Returns the source column that the input at {@code inputIndex} copies, or {@link #NONE}. */
  public int findCopiedColumn(int inputIndex) {
    FeatureDefinition input = inputs.get(inputIndex);
    int column = scope.findColumnIndex(input.toCanonicalExpression());
    return column >= 0 && scope.columns().get(column).type() == input.type() ? column : NONE;
  }

  List<Integer> listInputs(int featureIndex) {
    List<Integer> indexes = new ArrayList<>(2);
    indexes.add(expressionIndexes[featureIndex]);
    indexes.add(filterIndexes[featureIndex]);
    indexes.removeIf(index -> index == NONE);
    return indexes;
  }

  /** Returns the inputs as features, each with the name of the first feature that uses it. */
  List<FeatureDefinition> getInputs() {
    return inputs;
  }

  private int addInput(FeatureDefinition feature, String text, ValueType type, int dialect) {
    FeatureDefinition input =
        new FeatureDefinition(feature.name(), type, null, text, null, dialect);
    return indexesByIdentity.computeIfAbsent(
        List.of(input.toCanonicalExpression(), type, dialect),
        identity -> {
          inputs.add(input);
          return inputs.size() - 1;
        });
  }

  /** Returns the type of the expression, which the feature's type determines where it can. */
  private ValueType inferType(FeatureDefinition feature, int dialect) {
    switch (feature.requireAggregation().function()) {
      case MIN, MAX, FIRST, LAST -> {
        return feature.type();
      }
      case LAST_N, LAST_DISTINCT, TOP_K -> {
        if (!feature.type().isList()) {
          throw GenlockException.invalidArgument(
              "function %s gives a list, but the feature has type %s; declare list<%s>"
                  .formatted(
                      feature.requireAggregation().function(), feature.type(), feature.type()));
        }
        return feature.type().getElementType();
      }
      default -> {
        int column = scope.findColumnIndex(feature.toCanonicalExpression());
        return column >= 0 ? scope.columns().get(column).type() : findCelType(feature, dialect);
      }
    }
  }

  /** An expression whose type is dynamic gets the first type that is tried. */
  private ValueType findCelType(FeatureDefinition feature, int dialect) {
    List<ValueType> types = new ArrayList<>(CEL_TYPES);
    if (feature.type() == ValueType.INT64 || feature.type() == ValueType.INT32) {
      types.add(0, types.remove(types.indexOf(ValueType.INT64)));
    }
    GenlockException firstError = null;
    for (ValueType type : types) {
      try {
        FeatureCompiler.check(
            scope,
            FeatureDefinition.of(feature.name(), type, feature.expression()),
            dialect,
            ViewChecker.MAX_EMPTY_LITERAL_COUNT);
        return type;
      } catch (GenlockException e) {
        firstError = firstError == null ? e : firstError;
      }
    }
    throw Objects.requireNonNull(firstError);
  }
}
