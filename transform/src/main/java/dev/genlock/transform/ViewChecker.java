package dev.genlock.transform;

import dev.cel.common.ast.CelConstant;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Admits a declared view as a generation. Its limits bound compilation, and apply only here, so
 * that a stored generation always compiles.
 */
public final class ViewChecker {
  static final int MAX_NODE_COUNT = 65_536;
  static final int MAX_EMPTY_LITERAL_COUNT = 12;

  private ViewChecker() {}

  /**
   * Checks every feature in its declared dialect, or else the latest, and returns the view as its
   * generation stores it. Each feature there has the earliest dialect that gives the same values,
   * so a new dialect changes only the fingerprints of views whose values it can change.
   *
   * @throws GenlockException naming the first feature that is invalid or exceeds a limit
   */
  public static ViewDefinition check(ViewDefinition view) {
    List<FeatureDefinition> features = new ArrayList<>();
    int nodeCount = 0;
    for (FeatureDefinition feature : view.features()) {
      try {
        int dialect = Objects.requireNonNullElse(feature.dialect(), Dialects.LATEST);
        CheckedExpression expression =
            FeatureCompiler.check(view.source(), feature, dialect, MAX_EMPTY_LITERAL_COUNT);
        if (expression != null) {
          nodeCount += expression.nodeCount();
          if (nodeCount > MAX_NODE_COUNT) {
            throw GenlockException.limitExceeded(
                "the expressions up to here have %d operands and operators; the limit for a view is %d"
                    .formatted(nodeCount, MAX_NODE_COUNT));
          }
          checkLiteralPatterns(expression);
          FeatureCompiler.compileForInterpreter(expression);
        }
        features.add(
            feature.withDialect(expression == null ? Dialects.FIRST : expression.dialect()));
      } catch (GenlockException e) {
        throw e.withContext("view " + view.name() + ", feature " + feature.name());
      }
    }
    return view.withFeatures(features);
  }

  private static void checkLiteralPatterns(CheckedExpression expression) {
    CallSite.streamNodes(expression.ast().getExpr())
        .filter(expr -> expr.callOrDefault().function().equals("matches"))
        .map(expr -> expr.call().args().getLast().constantOrDefault())
        .filter(pattern -> pattern.getKind() == CelConstant.Kind.STRING_VALUE)
        .forEach(pattern -> Regexes.getPattern(pattern.stringValue()));
  }
}
