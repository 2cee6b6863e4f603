package dev.genlock.core.definition;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.record.Copyable;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A feature of a view.
 *
 * @param expression CEL over the source's columns, or null to copy the column named {@code name}
 * @param dialect the expression's {@linkplain Dialects dialect}. In a generation, null stands for
 *     the first; in a definition file, it leaves the choice to the registry.
 * @param length the number of elements that every value of a list has, or null for any
 * @param aggregation null unless the view reads an event source. {@code expression} is then the
 *     input of each event, which only a {@code count} may omit.
 */
@Copyable
public record FeatureDefinition(
    String name,
    ValueType type,
    @Nullable String unit,
    @Nullable String expression,
    @Nullable String description,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer dialect,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer length,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Aggregation aggregation)
    implements FeatureDefinitionBuilder.With {
  public FeatureDefinition {
    Names.checkFieldName("feature name", name);
    Objects.requireNonNull(type, "type");
    Names.checkText("unit", unit);
    Names.checkText("expression", expression);
    Names.checkText("description", description);
    type.checkLength(length);
    if (aggregation != null
        && expression == null
        && aggregation.function() != AggregateFunction.COUNT) {
      throw GenlockException.invalidArgument(
          "function %s of feature %s requires an expression"
              .formatted(aggregation.function(), name));
    }
  }

  /** Creates a feature that is no aggregate. */
  public FeatureDefinition(
      String name,
      ValueType type,
      @Nullable String unit,
      @Nullable String expression,
      @Nullable String description,
      @Nullable Integer dialect,
      @Nullable Integer length) {
    this(name, type, unit, expression, description, dialect, length, null);
  }

  /** Returns {@code aggregation} of an aggregate. */
  public Aggregation requireAggregation() {
    return Objects.requireNonNull(aggregation, "aggregation");
  }

  /** Returns {@link Aggregation#toCanonicalFields}, or an empty map if this is no aggregate. */
  public Map<String, String> toCanonicalAggregation() {
    return aggregation == null ? Map.of() : aggregation.toCanonicalFields();
  }

  /** Creates a feature without a length. */
  public FeatureDefinition(
      String name,
      ValueType type,
      @Nullable String unit,
      @Nullable String expression,
      @Nullable String description,
      @Nullable Integer dialect) {
    this(name, type, unit, expression, description, dialect, null);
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
  public FeatureDefinition withStoredDialect(int newDialect) {
    return with().dialect(newDialect == Dialects.FIRST ? null : newDialect).build();
  }

  /**
   * Returns the expression without comments and optional whitespace, or else the column name. For a
   * count of all events it is empty.
   */
  public String toCanonicalExpression() {
    if (expression == null) {
      return aggregation == null ? name : "";
    }
    return ExpressionText.normalize(expression);
  }
}
