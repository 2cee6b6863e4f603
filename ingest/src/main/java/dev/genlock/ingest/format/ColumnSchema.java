package dev.genlock.ingest.format;

import dev.genlock.core.error.GenlockException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the schema of a change event states about one column of its table.
 *
 * @param defaultValue in the form in which the same value would be parsed, or null
 * @param typeName the name of its type in Kafka Connect, or null
 * @param isText whether its values are sent as strings
 */
public record ColumnSchema(
    boolean isOptional, @Nullable Object defaultValue, @Nullable String typeName, boolean isText) {
  public boolean isBitString() {
    return "io.debezium.data.Bits".equals(typeName);
  }

  /** Returns the default that {@code conversion} gives, or null if no event could have it. */
  static @Nullable Object convertDefault(Supplier<@Nullable Object> conversion) {
    try {
      Object value = conversion.get();
      return value == null || value instanceof OutOfRangeValue
          ? null
          : ConnectTypes.convertVariableScaleDecimal(value);
    } catch (GenlockException unreadableValue) {
      return null;
    }
  }
}
