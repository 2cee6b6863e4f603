package dev.genlock.ingest.kafka;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.format.OutOfRangeValue;
import dev.genlock.ingest.format.ParsedRow;
import dev.genlock.ingest.format.RecordParser;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prepares the column values of a change event, and refuses those that would be misread. */
final class ChangeValues {
  /** What Debezium sends for a large value that an update has left unchanged. */
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  private static final byte[] PLACEHOLDER_BYTES = PLACEHOLDER.getBytes(US_ASCII);
  private static final Set<String> PLACEHOLDER_TEXTS =
      Set.of(
          PLACEHOLDER,
          Base64.getEncoder().encodeToString(PLACEHOLDER_BYTES),
          UUID.nameUUIDFromBytes(PLACEHOLDER_BYTES).toString(),
          "{\"%1$s\":\"%1$s\"}".formatted(PLACEHOLDER));
  private static final List<Long> PLACEHOLDER_INTEGERS =
      PLACEHOLDER.chars().mapToObj(code -> (long) code).toList();

  private static final Pattern DECIMAL_TEXT = Pattern.compile("-?\\d{1,1000}(?:\\.\\d{1,1000})?");

  /** Whole groups of four digits may also be a decimal's bytes in Base64. */
  private static final Pattern BASE64_DIGITS = Pattern.compile("(?:\\d{4}){1,250}");

  private static final Pattern BASE64_TEXT = Pattern.compile("[A-Za-z0-9+/]+={0,2}");

  /** A date under {@code time.precision.mode=isostring}. */
  private static final Pattern UTC_DATE = Pattern.compile("\\d{4}-\\d{2}-\\d{2}Z");

  /** What Debezium sends for each row of a two-dimensional array of strings. */
  private static final Pattern INNER_ARRAY = Pattern.compile("\\[+L[\\w.]+;@[0-9a-f]{1,8}");

  private static final Set<String> NON_FINITE_TEXTS = Set.of("NaN", "Infinity", "-Infinity");

  /** The remedy for a value that the database may not have logged. */
  static final String REPLICA_IDENTITY_HINT =
      "Run ALTER TABLE ... REPLICA IDENTITY FULL in the database, so that later events have the"
          + " value. If the table had that already, or the value is right, pass"
          + " --accept-empty-values";

  private ChangeValues() {}

  /** Converts the fields of {@code row}, or throws INVALID_ARGUMENT. */
  static void convertFields(SourceDefinition source, ParsedRow row) {
    Map<String, @Nullable Object> fields = row.fields();
    for (ColumnDefinition column : source.columns()) {
      Object value = fields.get(column.name());
      try {
        if (isPlaceholder(value)) {
          throw invalidArgument(
              "the event has Debezium's placeholder for an unchanged value. Run ALTER TABLE ..."
                  + " REPLICA IDENTITY FULL in the database, so that later events have the value");
        } else if (value != null) {
          fields.put(
              column.name(), convertValue(column.type().getElementType(), value, row.hasSchema()));
        }
      } catch (GenlockException error) {
        throw error.withContext("field " + column.name());
      }
    }
    String timeField = source.timestampField();
    Object time = fields.get(timeField);
    if (time == null) {
      throw invalidArgument(
              timeField.equals(RecordParser.COMMIT_TIME_FIELD)
                  ? "the event has no such time. Set add.fields=source.ts_us in ExtractNewRecordState"
                  : "the row has no event time. Give every row one, or declare \"timestamp_field: commit_time\"")
          .withContext("field " + timeField);
    }
    fields.put(timeField, removeZoneOfDate(time));
  }

  private static boolean isPlaceholder(@Nullable Object value) {
    return switch (value) {
      case String text -> PLACEHOLDER_TEXTS.contains(text);
      case byte[] bytes -> Arrays.equals(bytes, PLACEHOLDER_BYTES);
      case List<?> elements when elements.size() == 1 -> isPlaceholder(elements.getFirst());
      case List<?> elements when elements.size() == PLACEHOLDER_INTEGERS.size() ->
          elements.stream().map(ChangeValues::getInteger).toList().equals(PLACEHOLDER_INTEGERS);
      case null, default -> false;
    };
  }

  /** Returns the integer that Debezium sent for {@code element} of an array, or -1. */
  private static long getInteger(@Nullable Object element) {
    return switch (element) {
      case Number number -> number.longValue();
      case LocalDate date -> date.toEpochDay();
      case null, default -> -1;
    };
  }

  private static Object removeZoneOfDate(Object value) {
    return value instanceof String text && UTC_DATE.matcher(text).matches()
        ? text.substring(0, text.length() - 1)
        : value;
  }

  private static Object convertValue(ValueType type, Object value, boolean hasSchema) {
    if (value instanceof OutOfRangeValue(String typeName)) {
      throw invalidArgument(
          "the value is outside the range that Genlock reads of "
              + typeName
              + ". Correct it in the table");
    } else if (value instanceof List<?> elements) {
      if (!elements.isEmpty()
          && elements.getFirst() instanceof String text
          && INNER_ARRAY.matcher(text).matches()) {
        throw invalidArgument("Debezium sends no values of an array with more than one dimension");
      }
      return elements.stream()
          .map(element -> element == null ? null : convertValue(type, element, hasSchema))
          .toList();
    }
    return switch (type) {
      case INT32, INT64, FLOAT32, FLOAT64 ->
          value instanceof String text && !NON_FINITE_TEXTS.contains(text)
              ? parseDecimal(text, hasSchema)
              : value;
      // Debezium chooses days, milliseconds, microseconds or nanoseconds for each column.
      case TIMESTAMP -> {
        if (value instanceof Number) {
          throw invalidArgument(
              "the event states no unit for this time. Set the connector's"
                  + " time.precision.mode=isostring, or value.converter.schemas.enable=true");
        }
        yield removeZoneOfDate(value);
      }
      default -> value;
    };
  }

  private static BigDecimal parseDecimal(String text, boolean hasSchema) {
    boolean isDecimal = DECIMAL_TEXT.matcher(text).matches();
    if (!isDecimal && !BASE64_TEXT.matcher(text).matches()) {
      throw invalidArgument(
          "the value is text that is no number. Declare the column with the type string");
    } else if (!isDecimal || (!hasSchema && BASE64_DIGITS.matcher(text).matches())) {
      throw invalidArgument(
          "the value may be a decimal in Base64, and the event states no scale. Set the connector's"
              + " decimal.handling.mode=double, or keep its default and set"
              + " value.converter.schemas.enable=true");
    }
    return new BigDecimal(text);
  }
}
