package dev.genlock.transform;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.RequestInput;
import dev.genlock.core.definition.RequestViewDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Admits a declared view as a generation. Its limits bound compilation, and apply only here, so
 * that a stored generation always compiles.
 */
public final class ViewChecker {
  static final int MAX_NODE_COUNT = 65_536;
  static final int MAX_EMPTY_LITERAL_COUNT = 12;

  private final Scope scope;

  /** In a stored view, an unknown literal zone is a TRANSFORM_ERROR, as its dialects define. */
  private final boolean checksZones;

  private final BitSet usedColumns = new BitSet();
  private int nodeCount;

  private ViewChecker(Scope scope, boolean checksZones) {
    this.scope = scope;
    this.checksZones = checksZones;
  }

  /**
   * Checks every feature in its declared dialect, or else the latest, and returns the view as its
   * generation stores it. Each feature there has the earliest dialect that gives the same values,
   * so a new dialect changes only the fingerprints of views whose values it can change.
   *
   * @throws GenlockException naming the first feature that is invalid or exceeds a limit
   */
  public static ViewDefinition check(ViewDefinition view) {
    if (view.isAggregate()) {
      return checkAggregates(view);
    }
    return view.withFeatures(
        new ViewChecker(Scope.of(view.source()), false).checkFeatures(view, Dialects.FIRST));
  }

  /**
   * Like {@link #check(ViewDefinition)}, and keeps of each input only the features that are read.
   */
  public static RequestViewDefinition check(RequestViewDefinition view) {
    ViewChecker checker = new ViewChecker(Scope.of(view), true);
    List<FeatureDefinition> features = checker.checkFeatures(view, Dialects.NUMERIC_FUNCTIONS);
    List<RequestInput> inputs = new ArrayList<>();
    int column = view.request().size();
    for (RequestInput input : view.inputs()) {
      BitSet used = checker.usedColumns.get(column, column + input.features().size());
      if (used.isEmpty()) {
        throw invalidArgument(
            "view %s: no feature reads the input %s; remove it"
                .formatted(view.name(), input.name()));
      }
      inputs.add(input.withFeatures(used.stream().mapToObj(input.features()::get).toList()));
      column += input.features().size();
    }
    if (checker.usedColumns.cardinality() > Names.MAX_FIELD_COUNT) {
      throw GenlockException.limitExceeded(
          "view %s reads %d request fields and input features; the limit is %d"
              .formatted(view.name(), checker.usedColumns.cardinality(), Names.MAX_FIELD_COUNT));
    }
    return new RequestViewDefinition(
        view.name(), view.request(), inputs, features, view.description(), view.owner());
  }

  /**
   * Returns the features of a stored {@code view} whose dialect turns a null column with the name
   * of a type into a value. It checks only the features that name such a column.
   */
  public static List<String> findFeaturesWithLostNulls(ViewDefinition view) {
    List<String> typeNames =
        view.source().columns().stream()
            .map(ColumnDefinition::name)
            .filter(NullRewriter::isTypeName)
            .toList();
    if (typeNames.isEmpty() || view.isAggregate()) {
      return List.of();
    }
    Scope scope = Scope.of(view.source());
    return view.features().stream()
        .filter(feature -> feature.getEffectiveDialect() < Dialects.DISTINCT_COLUMN_NAMES)
        .filter(feature -> typeNames.stream().anyMatch(feature.toCanonicalExpression()::contains))
        .filter(feature -> needsDistinctColumnNames(scope, feature))
        .map(FeatureDefinition::name)
        .toList();
  }

  private static boolean needsDistinctColumnNames(Scope scope, FeatureDefinition feature) {
    try {
      CheckedExpression expression =
          FeatureCompiler.check(scope, feature, Dialects.DISTINCT_COLUMN_NAMES, Integer.MAX_VALUE);
      return expression != null && expression.dialect() == Dialects.DISTINCT_COLUMN_NAMES;
    } catch (GenlockException validOnlyInItsOwnDialect) {
      return true;
    }
  }

  /** A feature gets the later of the dialects of its expression and its filter. */
  private static ViewDefinition checkAggregates(ViewDefinition view) {
    AggregateInputs inputs = new AggregateInputs(view, Dialects.LATEST);
    List<FeatureDefinition> checkedInputs =
        new ViewChecker(Scope.of(view.source()), true)
            .checkFeatures(view, inputs.getInputs(), Dialects.FIRST);
    List<FeatureDefinition> features = new ArrayList<>();
    for (FeatureDefinition feature : view.features()) {
      features.add(
          feature.withStoredDialect(
              inputs.listInputs(features.size()).stream()
                  .mapToInt(index -> checkedInputs.get(index).getEffectiveDialect())
                  .reduce(
                      inputs.hasOneZero(features.size())
                          ? Dialects.MISSING_KEYS_AND_ZEROS
                          : Dialects.FIRST,
                      Math::max)));
    }
    return view.withFeatures(features);
  }

  private List<FeatureDefinition> checkFeatures(FeatureView view, int firstDialect) {
    return checkFeatures(view, view.features(), firstDialect);
  }

  private List<FeatureDefinition> checkFeatures(
      FeatureView view, List<FeatureDefinition> declared, int firstDialect) {
    List<FeatureDefinition> features = new ArrayList<>();
    for (FeatureDefinition feature : declared) {
      try {
        features.add(checkFeature(feature, firstDialect));
      } catch (GenlockException e) {
        throw e.withContext("view " + view.name() + ", feature " + feature.name());
      }
    }
    return features;
  }

  private FeatureDefinition checkFeature(FeatureDefinition feature, int firstDialect) {
    int dialect = Objects.requireNonNullElse(feature.dialect(), Dialects.LATEST);
    if (dialect < firstDialect) {
      throw invalidArgument(
          "dialect is %d; this kind of view needs %d or later".formatted(dialect, firstDialect));
    }
    CheckedExpression expression =
        FeatureCompiler.check(scope, feature, dialect, MAX_EMPTY_LITERAL_COUNT);
    if (expression == null) {
      usedColumns.set(scope.findColumnIndex(feature.toCanonicalExpression()));
      return feature.withStoredDialect(firstDialect);
    }
    nodeCount += expression.nodeCount();
    if (nodeCount > MAX_NODE_COUNT) {
      throw GenlockException.limitExceeded(
          "the expressions up to here have %d operands and operators; the limit for a view is %d"
              .formatted(nodeCount, MAX_NODE_COUNT));
    }
    CallSite.streamNodes(expression.ast().getExpr())
        .forEach(node -> checkCall(node.callOrDefault(), expression));
    FeatureCompiler.compileForInterpreter(expression).listSourceColumns().forEach(usedColumns::set);
    return feature.withStoredDialect(expression.dialect());
  }

  /** Refuses an invalid literal pattern or zone, and a product of columns whose lengths differ. */
  private void checkCall(CelExpr.CelCall call, CheckedExpression expression) {
    NumericFunction function = NumericFunction.find(call.function());
    if (call.function().equals("matches")) {
      CelConstant pattern = call.args().get(call.args().size() - 1).constantOrDefault();
      if (pattern.getKind() == CelConstant.Kind.STRING_VALUE) {
        Regexes.getPattern(pattern.stringValue());
      }
    } else if (checksZones && TimePart.find(call.function()) != null && !call.args().isEmpty()) {
      CelConstant zone = call.args().get(call.args().size() - 1).constantOrDefault();
      if (zone.getKind() == CelConstant.Kind.STRING_VALUE) {
        TimePart.checkZoneName(zone.stringValue());
      }
    } else if (function != null && function.takesLists()) {
      Set<Integer> lengths = new LinkedHashSet<>();
      for (CelExpr operand : call.args()) {
        Variable variable = expression.variables().get(operand.identOrDefault().name());
        Integer length = variable == null ? null : scope.columns().get(variable.column()).length();
        if (length != null) {
          lengths.add(length);
        }
      }
      if (lengths.size() > 1) {
        throw invalidArgument(
            "the operands of %s have the lengths %s".formatted(call.function(), lengths));
      }
    }
  }
}
