package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.ValueCoercion;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the values of the named types of Kafka Connect and Debezium. */
final class ConnectTypes {
  static final String VARIABLE_SCALE_DECIMAL = "VariableScaleDecimal";
  private static final String DECIMAL = "org.apache.kafka.connect.data.Decimal";

  /**
   * Keeps a damaged scale from being expanded to its digits. It is PostgreSQL's limit, and covers a
   * negative scale, to which Debezium adds 2,048.
   */
  private static final int MAX_DECIMAL_SCALE = 16_383;

  private ConnectTypes() {}

  /**
   * Returns a date, instant, decimal or {@link OutOfRangeValue}, or {@code value} if {@code
   * typeName} is no such type. A time of day or a duration thus stays a number in its own unit.
   *
   * @param scale the type's parameter {@code scale}, if any
   */
  static Object convertValue(String typeName, @Nullable Object scale, Object value) {
    try {
      return convertByName(typeName, scale, value);
    } catch (GenlockException error) {
      return new OutOfRangeValue(typeName);
    }
  }

  private static Object convertByName(String typeName, @Nullable Object scale, Object value) {
    return switch (typeName) {
      case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
          LocalDate.ofEpochDay((Integer) ValueCoercion.coerce(ValueType.INT32, value));
      case "io.debezium.time.Timestamp", "org.apache.kafka.connect.data.Timestamp" ->
          EpochUnit.convertNumbers(EpochUnit.MS, value);
      case "io.debezium.time.MicroTimestamp" -> EpochUnit.convertNumbers(EpochUnit.US, value);
      case "io.debezium.time.NanoTimestamp" -> EpochUnit.convertNumbers(EpochUnit.NS, value);
      case DECIMAL -> value instanceof Number ? value : decodeDecimal(value, scale);
      default -> value;
    };
  }

  /** Returns {@code value} with the number in place of each {@value #VARIABLE_SCALE_DECIMAL}. */
  static Object convertVariableScaleDecimal(Object value) {
    if (value instanceof List<?> elements) {
      return elements.stream()
          .map(element -> element == null ? null : convertVariableScaleDecimal(element))
          .toList();
    }
    return value instanceof Map<?, ?> fields
            && fields.size() == 2
            && fields.get("scale") instanceof Number scale
            && fields.get("value") != null
        ? convertValue(DECIMAL, scale, fields.get("value"))
        : value;
  }

  /** Returns the decimal whose unscaled value is {@code digits}, as bytes or in Base64. */
  static BigDecimal decodeDecimal(Object digits, @Nullable Object scale) {
    byte[] bytes = (byte[]) ValueCoercion.coerce(ValueType.BYTES, digits);
    String scaleText = String.valueOf(scale);
    if (!scaleText.matches("-?\\d{1,9}")
        || Math.abs(Integer.parseInt(scaleText)) > MAX_DECIMAL_SCALE) {
      throw invalidArgument("scale is %s; the limit is %d".formatted(scale, MAX_DECIMAL_SCALE));
    }
    return bytes.length == 0
        ? BigDecimal.ZERO
        : new BigDecimal(new BigInteger(bytes), Integer.parseInt(scaleText));
  }
}
