package dev.genlock.ingest.format;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.OptionElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns {@code .proto} text into descriptors. It keeps no option but the fields' tags, and
 * tolerates unknown types, because a registry omits common imports, and only the selected fields
 * need to be understood.
 */
final class ProtobufDescriptors {
  private static final Map<String, String> IMPLICIT_FILES =
      Map.of(
          "confluent/type/decimal.proto",
          "syntax = \"proto3\"; package confluent.type;"
              + " message Decimal { bytes value = 1; int32 scale = 3; }",
          "google/type/date.proto",
          "syntax = \"proto3\"; package google.type;"
              + " message Date { int32 year = 1; int32 month = 2; int32 day = 3; }",
          "google/type/dayofweek.proto",
          """
          syntax = "proto3"; package google.type;
          enum DayOfWeek { DAY_OF_WEEK_UNSPECIFIED = 0; MONDAY = 1; TUESDAY = 2; WEDNESDAY = 3;
            THURSDAY = 4; FRIDAY = 5; SATURDAY = 6; SUNDAY = 7; }
          """,
          "google/type/month.proto",
          """
          syntax = "proto3"; package google.type;
          enum Month { MONTH_UNSPECIFIED = 0; JANUARY = 1; FEBRUARY = 2; MARCH = 3; APRIL = 4;
            MAY = 5; JUNE = 6; JULY = 7; AUGUST = 8; SEPTEMBER = 9; OCTOBER = 10; NOVEMBER = 11;
            DECEMBER = 12; }
          """,
          "google/type/calendar_period.proto",
          """
          syntax = "proto3"; package google.type;
          enum CalendarPeriod { CALENDAR_PERIOD_UNSPECIFIED = 0; DAY = 1; WEEK = 2; FORTNIGHT = 3;
            MONTH = 4; QUARTER = 5; HALF = 6; YEAR = 7; }
          """);

  private final Map<String, FileDescriptor> files = new LinkedHashMap<>();
  private final Map<String, List<String>> tagsByField = new HashMap<>();

  FileDescriptor buildDescriptor(RegisteredSchema schema) {
    files.put("google/protobuf/timestamp.proto", TimestampProto.getDescriptor());
    files.put("google/protobuf/wrappers.proto", WrappersProto.getDescriptor());
    IMPLICIT_FILES.forEach(this::addFile);
    schema.references().forEach(this::addFile);
    return addFile("schema", schema.text());
  }

  private FileDescriptor addFile(String name, String text) {
    ProtoFileElement parsed = ProtoParser.Companion.parse(Location.get(name), text);
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setName(name)
            .setPackage(Objects.requireNonNullElse(parsed.getPackageName(), ""))
            .setSyntax(parsed.getSyntax() == Syntax.PROTO_3 ? "proto3" : "proto2")
            .addAllDependency(parsed.getPublicImports())
            .addAllDependency(parsed.getImports());
    file.getOptionsBuilder().setJavaStringCheckUtf8(true);
    for (int index = 0; index < parsed.getPublicImports().size(); index++) {
      file.addPublicDependency(index);
    }
    for (TypeElement type : parsed.getTypes()) {
      if (type instanceof MessageElement message) {
        file.addMessageType(convertMessage(message));
        collectTags(file.getPackage().isEmpty() ? "" : file.getPackage() + ".", message);
      } else if (type instanceof EnumElement enumeration) {
        file.addEnumType(convertEnum(enumeration));
      }
    }
    FileDescriptor[] dependencies =
        file.getDependencyList().stream()
            .map(files::get)
            .filter(Objects::nonNull)
            .toArray(FileDescriptor[]::new);
    try {
      FileDescriptor descriptor = FileDescriptor.buildFrom(file.build(), dependencies, true);
      files.put(name, descriptor);
      return descriptor;
    } catch (DescriptorValidationException error) {
      throw new IllegalArgumentException(error.getMessage(), error);
    }
  }

  List<String> getTags(String fullFieldName) {
    return tagsByField.getOrDefault(fullFieldName, List.of());
  }

  private void collectTags(String parentPrefix, MessageElement message) {
    String prefix = parentPrefix + message.getName() + ".";
    Stream.concat(
            message.getFields().stream(),
            message.getOneOfs().stream().flatMap(oneOf -> oneOf.getFields().stream()))
        .forEach(
            field ->
                tagsByField.put(
                    prefix + field.getName(), findTags("", field.getOptions()).toList()));
    for (TypeElement type : message.getNestedTypes()) {
      if (type instanceof MessageElement nested) {
        collectTags(prefix, nested);
      }
    }
  }

  /** {@code value} is a part of an option, in any of its spellings, and {@code path} its name. */
  private static Stream<String> findTags(String path, @Nullable Object value) {
    return switch (value) {
      case OptionElement option -> findTags(path + "." + option.getName(), option.getValue());
      case OptionElement.OptionPrimitive primitive -> findTags(path, primitive.getValue());
      case List<?> elements -> elements.stream().flatMap(element -> findTags(path, element));
      case Map<?, ?> fields ->
          fields.entrySet().stream()
              .flatMap(field -> findTags(path + "." + field.getKey(), field.getValue()));
      case String tag when path.endsWith(".confluent.field_meta.tags") -> Stream.of(tag);
      case null, default -> Stream.empty();
    };
  }

  private static DescriptorProto convertMessage(MessageElement element) {
    DescriptorProto.Builder message = DescriptorProto.newBuilder().setName(element.getName());
    for (OneOfElement oneOf : element.getOneOfs()) {
      int index = message.getOneofDeclCount();
      message.addOneofDeclBuilder().setName(oneOf.getName());
      oneOf
          .getFields()
          .forEach(field -> message.addField(convertField(field).setOneofIndex(index)));
    }
    for (FieldElement field : element.getFields()) {
      FieldDescriptorProto.Builder converted = convertField(field);
      if (field.getLabel() == Field.Label.OPTIONAL) {
        // A oneof of its own is how a proto3 field tells an absent value from a zero.
        converted.setOneofIndex(message.getOneofDeclCount());
        message.addOneofDeclBuilder().setName("_optional_" + field.getTag());
      }
      message.addField(converted);
    }
    for (TypeElement type : element.getNestedTypes()) {
      if (type instanceof MessageElement nested) {
        message.addNestedType(convertMessage(nested));
      } else if (type instanceof EnumElement enumeration) {
        message.addEnumType(convertEnum(enumeration));
      }
    }
    return message.build();
  }

  private static FieldDescriptorProto.Builder convertField(FieldElement element) {
    ProtoType type = ProtoType.get(element.getType());
    FieldDescriptorProto.Builder field =
        FieldDescriptorProto.newBuilder()
            .setName(element.getName())
            .setNumber(element.getTag())
            .setLabel(
                element.getLabel() == Field.Label.REPEATED || type.isMap()
                    ? FieldDescriptorProto.Label.LABEL_REPEATED
                    : FieldDescriptorProto.Label.LABEL_OPTIONAL);
    return type.isScalar()
        ? field.setType(
            FieldDescriptorProto.Type.valueOf("TYPE_" + element.getType().toUpperCase(Locale.ROOT)))
        : field.setTypeName(type.isMap() ? "map" : element.getType());
  }

  private static EnumDescriptorProto convertEnum(EnumElement element) {
    EnumDescriptorProto.Builder result =
        EnumDescriptorProto.newBuilder().setName(element.getName());
    element
        .getConstants()
        .forEach(
            value -> result.addValueBuilder().setName(value.getName()).setNumber(value.getTag()));
    return result.build();
  }
}
