package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads Avro's binary encoding under the writer's schema, and skips the unselected fields. */
final class AvroReader implements PayloadReader {
  private final Schema schema;
  private final SchemaRules rules;
  private final FieldSelector fieldSelector;
  private @Nullable BinaryDecoder previousDecoder;

  AvroReader(RegisteredSchema registered, FieldSelector fieldSelector) {
    // The registry has validated the schema, under the rules of its own Avro version.
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    registered.references().values().forEach(parser::parse);
    schema = parser.parse(registered.text());
    rules = registered.rules();
    this.fieldSelector = fieldSelector;
  }

  @Override
  public @Nullable Object readPayload(byte[] bytes, int offset) throws IOException {
    BinaryDecoder decoder =
        DecoderFactory.get().binaryDecoder(bytes, offset, bytes.length - offset, previousDecoder);
    previousDecoder = decoder;
    Schema root = schema.isUnion() ? schema.getTypes().get(decoder.readIndex()) : schema;
    Object value =
        root.getType() == Schema.Type.RECORD
            ? readRecord(root, fieldSelector, decoder)
            : readValue(root, decoder);
    if (!decoder.isEnd()) {
      throw new IOException("bytes follow the end of the value");
    }
    return value;
  }

  @Override
  public Map<String, ColumnSchema> describeColumns(boolean isWhole) {
    Schema event = selectBranch(schema);
    Schema row = isWhole ? selectBranch(event.getField("after").schema()) : event;
    Map<String, ColumnSchema> columns = new HashMap<>();
    for (Schema.Field field : row.getFields()) {
      Schema type = selectBranch(field.schema());
      columns.put(
          field.name(),
          new ColumnSchema(
              field.schema().isNullable(),
              ColumnSchema.convertDefault(() -> readDefault(field)),
              type.getProp("connect.name"),
              type.getType() == Schema.Type.STRING));
    }
    return columns;
  }

  /** Returns the first branch of a union that is not null, or else {@code type}. */
  private static Schema selectBranch(Schema type) {
    return type.isUnion()
        ? type.getTypes().stream().filter(branch -> !branch.isNullable()).findFirst().orElse(type)
        : type;
  }

  /** Encodes and reads the default of {@code field}, so that it is converted like a value. */
  private @Nullable Object readDefault(Schema.Field field) {
    if (!field.hasDefaultValue()) {
      return null;
    }
    try {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      new GenericDatumWriter<>(field.schema())
          .write(
              GenericData.get().getDefaultValue(field),
              EncoderFactory.get().directBinaryEncoder(bytes, null));
      return readValue(
          field.schema(), DecoderFactory.get().binaryDecoder(bytes.toByteArray(), null));
    } catch (IOException | AvroRuntimeException error) {
      throw invalidArgument("the default does not match its type");
    }
  }

  private Map<String, @Nullable Object> readRecord(
      Schema record, FieldSelector selector, BinaryDecoder decoder) throws IOException {
    Map<String, @Nullable Object> values = new HashMap<>();
    for (Schema.Field field : record.getFields()) {
      try {
        Schema type = field.schema();
        type = type.isUnion() ? type.getTypes().get(decoder.readIndex()) : type;
        FieldSelector nestedSelector =
            type.getType() == Schema.Type.RECORD ? selector.getNestedSelector(field.name()) : null;
        if (nestedSelector != null || selector.isSelected(field.name())) {
          rules.checkField(
              record.getFullName(),
              field.name(),
              () ->
                  field.getObjectProp(SchemaRules.TAGS_PROPERTY) instanceof List<?> tags
                      ? tags
                      : List.of());
          values.put(
              field.name(),
              nestedSelector == null
                  ? readValue(type, decoder)
                  : readRecord(type, nestedSelector, decoder));
        } else {
          GenericDatumReader.skip(type, decoder);
        }
      } catch (GenlockException error) {
        throw error.withContext("field " + field.name());
      }
    }
    return values;
  }

  private @Nullable Object readValue(Schema type, BinaryDecoder decoder) throws IOException {
    return switch (type.getType()) {
      case NULL -> null;
      case UNION -> readValue(type.getTypes().get(decoder.readIndex()), decoder);
      case BOOLEAN -> decoder.readBoolean();
      case INT -> convertInteger(type, decoder.readInt());
      case LONG -> convertInteger(type, decoder.readLong());
      case FLOAT -> Float.valueOf(decoder.readFloat());
      case DOUBLE -> Double.valueOf(decoder.readDouble());
      case STRING -> decodeText(readBytes(decoder.readLong(), decoder));
      case ENUM -> type.getEnumSymbols().get(decoder.readEnum());
      case BYTES -> convertBytes(type.getLogicalType(), readBytes(decoder.readLong(), decoder));
      case FIXED -> convertBytes(type.getLogicalType(), readBytes(type.getFixedSize(), decoder));
      case ARRAY -> readArray(type.getElementType(), decoder);
      case RECORD -> {
        if (!type.getName().equals(ConnectTypes.VARIABLE_SCALE_DECIMAL)) {
          throw createTypeError(type.getType().getName());
        }
        yield ConnectTypes.convertVariableScaleDecimal(
            readRecord(type, FieldSelector.ALL, decoder));
      }
      case MAP -> throw createTypeError(type.getType().getName());
    };
  }

  private List<Object> readArray(Schema elementType, BinaryDecoder decoder) throws IOException {
    List<Object> elements = new ArrayList<>();
    for (long count = decoder.readArrayStart(); count > 0; count = decoder.arrayNext()) {
      for (long index = 0; index < count; index++) {
        Object element = readValue(elementType, decoder);
        if (element == null) {
          throw invalidArgument("element " + elements.size() + " is null");
        }
        elements.add(element);
      }
    }
    return elements;
  }

  /**
   * Reads {@code length} bytes from {@code decoder}. It validates {@code length} first, so that a
   * corrupt value causes no large allocation.
   */
  private static byte[] readBytes(long length, BinaryDecoder decoder) throws IOException {
    if (length < 0 || length > decoder.inputStream().available()) {
      throw new IOException("a length is outside the value");
    }
    byte[] bytes = new byte[(int) length];
    decoder.readFixed(bytes);
    return bytes;
  }

  private static String decodeText(byte[] bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException error) {
      throw invalidArgument("the string is not valid UTF-8");
    }
  }

  private static Object convertInteger(Schema schema, long value) {
    LogicalType type = schema.getLogicalType();
    if (type == null) {
      String connectName = schema.getProp("connect.name");
      return connectName == null ? value : ConnectTypes.convertValue(connectName, null, value);
    }
    return switch (type.getName()) {
      case "date" -> LocalDate.ofEpochDay(value);
      case "timestamp-millis", "local-timestamp-millis" -> Instant.ofEpochMilli(value);
      case "timestamp-micros", "local-timestamp-micros" ->
          Instant.EPOCH.plus(value, ChronoUnit.MICROS);
      case "timestamp-nanos", "local-timestamp-nanos" -> Instant.EPOCH.plusNanos(value);
      default -> throw createTypeError(type.getName());
    };
  }

  private static Object convertBytes(@Nullable LogicalType type, byte[] bytes) {
    if (type == null) {
      return bytes;
    } else if (type instanceof LogicalTypes.Decimal decimal) {
      return new BigDecimal(new BigInteger(bytes), decimal.getScale());
    } else if (type instanceof LogicalTypes.Uuid) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new UUID(buffer.getLong(), buffer.getLong()).toString();
    }
    throw createTypeError(type.getName());
  }

  private static GenlockException createTypeError(String typeName) {
    return invalidArgument("no column type can hold the Avro type " + typeName);
  }
}
