package dev.genlock.core.definition;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A nullable value column of a source. */
public record ColumnDefinition(
    String name, ValueType type, @Nullable String unit, @Nullable String description) {
  public ColumnDefinition {
    Names.checkFieldName("column name", name);
    Objects.requireNonNull(type, "type");
    Names.checkText("unit", unit);
    Names.checkText("description", description);
  }

  /** Creates a column without a unit or description. */
  public static ColumnDefinition of(String name, ValueType type) {
    return new ColumnDefinition(name, type, null, null);
  }
}
