package dev.genlock.aggregate;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.Aggregation;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowLayout;
import dev.genlock.transform.AggregateInputs;
import dev.genlock.transform.ViewChecker;
import dev.genlock.transform.ViewTransform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The compiled features of one aggregate view. Immutable and thread-safe. */
public final class ViewAggregator {
  final AggregateInputs inputs;

  final SummaryGroup[] groups;

  private final ViewTransform inputTransform;
  private final RowLayout outputLayout;
  private final List<Aggregate> aggregates = new ArrayList<>();
  private final Map<List<Object>, Accumulator> accumulatorsByIdentity = new HashMap<>();

  /** {@code inputTransform} is the compiled aggregate view. */
  public ViewAggregator(ViewTransform inputTransform) {
    this.inputTransform = inputTransform;
    inputs = Objects.requireNonNull(inputTransform.findAggregateInputs());
    ViewDefinition view = inputs.getView();
    outputLayout = RowLayout.of(view);
    for (FeatureDefinition feature : view.features()) {
      try {
        aggregates.add(createAggregate(feature, aggregates.size()));
      } catch (GenlockException e) {
        throw e.withContext(describeFeature(view, feature));
      }
    }
    groups = SummaryGroup.createGroups(aggregates);
  }

  /** Compiles the generation {@code view}, or throws for its first invalid feature. */
  public static ViewAggregator compile(ViewDefinition view) {
    return new ViewAggregator(ViewTransform.compile(view));
  }

  /** Like {@link ViewChecker#check(ViewDefinition)}, and also checks any aggregates. */
  public static ViewDefinition check(ViewDefinition view) {
    ViewDefinition checked = ViewChecker.check(view);
    if (checked.isAggregate()) {
      compile(checked);
      checkRetention(checked);
    }
    return checked;
  }

  /** Refuses a window of the aggregate {@code view} that needs events beyond the retention. */
  public static void checkRetention(ViewDefinition view) {
    Duration retention = view.source().retention();
    for (FeatureDefinition feature : view.features()) {
      Window window = Window.of(feature.requireAggregation());
      Duration span = window.getMaxAge();
      if (retention != null && (span == null || span.compareTo(retention) > 0)) {
        throw invalidArgument(
                "window %s reaches beyond the retention %s of grouping %s; shorten the window, or %s"
                    .formatted(
                        window,
                        Durations.format(retention),
                        view.source().requireEvents().getGrouping().listEntityNames(),
                        span == null
                            ? "set the retention to never"
                            : "set a retention of at least " + Durations.format(span)))
            .withContext(describeFeature(view, feature));
      }
    }
  }

  /** Returns the transform that computes the expressions and filters of one event. */
  public ViewTransform getInputTransform() {
    return inputTransform;
  }

  public RowLayout getOutputLayout() {
    return outputLayout;
  }

  /**
   * Features that differ only in the length of their windows share an accumulator, and no others
   * do.
   */
  public Aggregate getAggregate(int featureIndex) {
    return aggregates.get(featureIndex);
  }

  /** Returns the indexes of all features. */
  public BitSet selectAllFeatures() {
    BitSet features = new BitSet();
    features.set(0, aggregates.size());
    return features;
  }

  /** Returns a value that is equal for the features with the same expression and filter. */
  long getInputKey(int featureIndex) {
    return (long) inputs.getExpressionIndex(featureIndex) << Integer.SIZE
        | Integer.toUnsignedLong(inputs.getFilterIndex(featureIndex));
  }

  /** Returns a value that is equal for the features whose states of equal events are equal. */
  List<Object> getStateIdentity(int featureIndex) {
    Accumulator accumulator = aggregates.get(featureIndex).accumulator();
    return List.of(
        accumulator.function,
        getParameters(inputs.getView().features().get(featureIndex).requireAggregation()),
        getInputKey(featureIndex),
        accumulator.function.limitsTileValues() ? accumulator.stepMicros : 0);
  }

  private Aggregate createAggregate(FeatureDefinition feature, int index) {
    Aggregation aggregation = feature.requireAggregation();
    int expressionIndex = inputs.getExpressionIndex(index);
    ValueType inputType =
        expressionIndex == AggregateInputs.NONE
            ? ValueType.INT64
            : inputTransform.getOutputLayout().getType(expressionIndex);
    Window window = Window.of(aggregation);
    Accumulator.Parameters parameters = getParameters(aggregation);
    Accumulator accumulator =
        accumulatorsByIdentity.computeIfAbsent(
            Arrays.asList(
                aggregation.function(),
                parameters,
                expressionIndex,
                inputs.getFilterIndex(index),
                window.stepMicros),
            _ -> new Accumulator(aggregation.function(), inputType, window, parameters));
    checkType(feature, accumulator.getResultType());
    return new Aggregate(accumulator, window);
  }

  private static Accumulator.Parameters getParameters(Aggregation aggregation) {
    return new Accumulator.Parameters(
        aggregation.decimals(),
        aggregation.limit(),
        aggregation.percentile(),
        aggregation.halfLife());
  }

  private static void checkType(FeatureDefinition feature, ValueType resultType) {
    List<ValueType> types =
        switch (resultType) {
          case INT64 -> List.of(resultType, ValueType.INT32, ValueType.FLOAT64, ValueType.FLOAT32);
          case FLOAT64 -> List.of(resultType, ValueType.FLOAT32);
          default -> List.of(resultType);
        };
    if (!types.contains(feature.type())) {
      throw invalidArgument(
          "it has type %s, but this %s has type %s; declare one of %s"
              .formatted(
                  feature.type(), feature.requireAggregation().function(), resultType, types));
    }
    if (feature.length() != null && feature.requireAggregation().function().returnsList()) {
      throw invalidArgument(
          "the length of a %s depends on the events; remove length"
              .formatted(feature.requireAggregation().function()));
    }
  }

  private static String describeFeature(ViewDefinition view, FeatureDefinition feature) {
    return "view " + view.name() + ", feature " + feature.name();
  }
}
