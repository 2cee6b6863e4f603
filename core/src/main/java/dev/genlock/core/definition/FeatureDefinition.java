package dev.genlock.core.definition;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A feature of a view.
 *
 * @param expression CEL over the source's columns, or null to copy the column named {@code name}
 */
public record FeatureDefinition(
    String name,
    ValueType type,
    @Nullable String unit,
    @Nullable String expression,
    @Nullable String description) {
  public FeatureDefinition {
    Names.checkFieldName("feature name", name);
    Objects.requireNonNull(type, "type");
    Names.checkText("unit", unit);
    Names.checkText("expression", expression);
    Names.checkText("description", description);
  }

  /** Creates a feature without a unit or description. */
  public static FeatureDefinition of(String name, ValueType type, @Nullable String expression) {
    return new FeatureDefinition(name, type, null, expression, null);
  }

  /** Returns the expression without comments and optional whitespace, or else the column name. */
  public String toCanonicalExpression() {
    return expression == null ? name : ExpressionText.normalize(expression);
  }
}
