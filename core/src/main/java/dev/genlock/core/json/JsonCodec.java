package dev.genlock.core.json;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * The JSON that users read and write: record components in snake_case, and durations as in
 * definition files. Unknown and duplicate fields are errors; an absent boolean or number is false
 * or zero.
 */
public final class JsonCodec {
  private static final JsonMapper MAPPER =
      // Threads that parse in parallel contend for the default pool of buffers.
      JsonMapper.builder(
              JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .addModule(
              new SimpleModule()
                  .addSerializer(Duration.class, new DurationSerializer())
                  .addDeserializer(Duration.class, new DurationDeserializer())
                  .addDeserializer(Number.class, new NumberDeserializer()))
          .build();

  private static final ObjectReader DATA_READER =
      MAPPER.readerFor(Object.class).with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);
  private static final ObjectWriter DATA_WRITER =
      MAPPER.writer().without(JsonWriteFeature.WRITE_NAN_AS_STRINGS);

  private JsonCodec() {}

  /** Returns a reader of maps, lists and scalars that also accepts NaN, as Python writes it. */
  public static ObjectReader getDataReader() {
    return DATA_READER;
  }

  /** Returns the text that {@link #getDataReader} reads as {@code value}. */
  public static String writeData(Object value) {
    return DATA_WRITER.writeValueAsString(value);
  }

  public static JsonMapper getMapper() {
    return MAPPER;
  }

  /** Parses {@code json}, or throws INVALID_ARGUMENT with the line, field and cause. */
  public static <T> T read(byte[] json, Class<T> type) {
    return type.cast(readValue(MAPPER.readerFor(type), json));
  }

  /** Like {@link #read}, with the syntax of {@link #getDataReader}. */
  public static <T> T readData(byte[] json, Class<T> type) {
    return type.cast(readValue(DATA_READER.forType(type), json));
  }

  private static Object readValue(ObjectReader reader, byte[] json) {
    if (json.length == 0) {
      throw GenlockException.invalidArgument("expected JSON, but found no text");
    }
    try {
      Object value = reader.readValue(json);
      if (value == null) {
        throw GenlockException.invalidArgument("expected a JSON object, but found null");
      }
      return value;
    } catch (JacksonException e) {
      throw translateException(e);
    }
  }

  /** Converts a parser's exception to one whose message has no Java class names. */
  public static GenlockException translateException(JacksonException exception) {
    StringBuilder context = new StringBuilder("invalid JSON");
    TokenStreamLocation location = exception.getLocation();
    if (location != null && location.getLineNr() > 0) {
      context.append(" at line ").append(location.getLineNr());
    }
    String separator = ", field ";
    for (JacksonException.Reference reference : exception.getPath()) {
      String name = reference.getPropertyName();
      context.append(name == null ? "[" + reference.getIndex() + "]" : separator + name);
      separator = ".";
    }
    GenlockException cause =
        exception.getCause() instanceof GenlockException rejection
            ? rejection
            : new GenlockException(ErrorCode.INVALID_ARGUMENT, describeCause(exception), exception);
    return cause.withContext(context.toString());
  }

  private static String describeCause(JacksonException exception) {
    if (exception instanceof UnrecognizedPropertyException unknown) {
      return "unknown field; expected one of " + unknown.getKnownPropertyIds();
    } else if (exception instanceof InvalidFormatException format) {
      return GenlockException.formatValue(format.getValue())
          + " is invalid; expected "
          + describeType(format.getTargetType());
    } else if (exception instanceof MismatchedInputException mismatch
        && mismatch.getTargetType() != null
        && !Objects.toString(exception.getOriginalMessage()).startsWith("Trailing token")) {
      return "expected " + describeType(mismatch.getTargetType());
    } else if (exception instanceof ValueInstantiationException
        && exception.getCause() instanceof NullPointerException) {
      return "a required field is missing or null";
    }
    // The parser appends the location of an unclosed bracket, with the name of one of its options.
    return Objects.toString(exception.getOriginalMessage())
        .replaceFirst(" \\([^(]* at \\[Source: .*", "")
        .replaceFirst(
            ": enable `\\w+\\.ALLOW_NON_NUMERIC_NUMBERS`.*", "; write it in quotes, or write null");
  }

  private static String describeType(Class<?> type) {
    if (type == boolean.class || type == Boolean.class) {
      return "true or false";
    } else if (type == double.class || type == Double.class) {
      return "a number";
    } else if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
      return "an integer";
    } else if (type.isEnum()) {
      return "one of " + MAPPER.writeValueAsString(type.getEnumConstants());
    } else if (type == String.class) {
      return "a string";
    }
    return Iterable.class.isAssignableFrom(type) || type.isArray() ? "an array" : "an object";
  }

  /** Parses the numbers of untyped values, such as those of rows and keys. */
  private static final class NumberDeserializer extends ValueDeserializer<Number> {
    @Override
    public Number deserialize(JsonParser parser, DeserializationContext context) {
      if (parser.hasToken(JsonToken.VALUE_NUMBER_INT) && !parser.getString().equals("-0")) {
        return parser.getNumberValue();
      }
      Number number = NumberText.parseNumber(parser.getString());
      return number != null
          ? number
          : context.reportInputMismatch(Double.class, "invalid number %s", parser.getString());
    }
  }

  private static final class DurationSerializer extends ValueSerializer<Duration> {
    @Override
    public void serialize(Duration value, JsonGenerator generator, SerializationContext context) {
      generator.writeString(Durations.format(value));
    }
  }

  private static final class DurationDeserializer extends ValueDeserializer<Duration> {
    @Override
    public @Nullable Duration deserialize(JsonParser parser, DeserializationContext context) {
      return Durations.parse(Objects.toString(parser.getString()));
    }
  }
}
