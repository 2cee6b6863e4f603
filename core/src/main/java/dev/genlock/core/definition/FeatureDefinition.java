package dev.genlock.core.definition;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A feature of a view.
 *
 * @param expression CEL over the source's columns, or null to copy the column named {@code name}
 * @param dialect the expression's {@linkplain Dialects dialect}. In a generation, null stands for
 *     the first; in a definition file, it leaves the choice to the registry.
 */
public record FeatureDefinition(
    String name,
    ValueType type,
    @Nullable String unit,
    @Nullable String expression,
    @Nullable String description,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer dialect) {
  public FeatureDefinition {
    Names.checkFieldName("feature name", name);
    Objects.requireNonNull(type, "type");
    Names.checkText("unit", unit);
    Names.checkText("expression", expression);
    Names.checkText("description", description);
  }

  /** Creates a feature without a unit or description. */
  public static FeatureDefinition of(String name, ValueType type, @Nullable String expression) {
    return new FeatureDefinition(name, type, null, expression, null, null);
  }

  /** Returns the dialect of a generation's feature. */
  public int getEffectiveDialect() {
    return dialect == null ? Dialects.FIRST : dialect;
  }

  /** Returns this feature as a generation with {@code newDialect} stores it. */
  public FeatureDefinition withDialect(int newDialect) {
    return new FeatureDefinition(
        name,
        type,
        unit,
        expression,
        description,
        newDialect == Dialects.FIRST ? null : newDialect);
  }

  /** Returns the expression without comments and optional whitespace, or else the column name. */
  public String toCanonicalExpression() {
    return expression == null ? name : ExpressionText.normalize(expression);
  }
}
