package dev.genlock.ingest.format;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link ConnectTypes} of a schema to a JSON value. The schema is either the one that
 * Kafka Connect's {@code JsonConverter} sends with each payload, or a registered JSON Schema, which
 * has the type's name as its title.
 */
final class ConnectJson {
  static final String SCHEMA_FIELD = "schema";
  static final String PAYLOAD_FIELD = "payload";

  private ConnectJson() {}

  /** Returns whether {@code value} consists of a schema and a payload. */
  static boolean hasSchema(@Nullable Object value) {
    return value instanceof Map<?, ?> fields
        && fields.size() == 2
        && fields.containsKey(PAYLOAD_FIELD)
        && fields.get(SCHEMA_FIELD) instanceof Map;
  }

  /** Returns the converted payload if {@code value} has a schema and a payload, or else itself. */
  static @Nullable Object unwrapPayload(@Nullable Object value) {
    return hasSchema(value)
        ? convertValue(findSchema(value), asMap(value).get(PAYLOAD_FIELD))
        : value;
  }

  static @Nullable Object convertValue(Map<?, ?> schema, @Nullable Object value) {
    if (value == null) {
      return null;
    } else if (schema.containsKey("oneOf")) {
      return convertValue(selectBranch(schema), value);
    } else if (value instanceof Map<?, ?> fields) {
      return convertFields(schema, fields);
    } else if (value instanceof List<?> elements) {
      List<@Nullable Object> converted = new ArrayList<>();
      elements.forEach(element -> converted.add(convertValue(asMap(schema.get("items")), element)));
      return converted;
    }
    return ConnectTypes.convertValue(
        getTypeName(schema),
        asMap(schema.get(schema.containsKey("title") ? "connect.parameters" : "parameters"))
            .get("scale"),
        value);
  }

  /** Returns the schema that {@code value} has beside its payload, or an empty one. */
  static Map<?, ?> findSchema(@Nullable Object value) {
    return hasSchema(value) ? asMap(asMap(value).get(SCHEMA_FIELD)) : Map.of();
  }

  /** See {@link PayloadReader#describeColumns}. */
  static Map<String, ColumnSchema> describeColumns(Map<?, ?> eventSchema, boolean isWhole) {
    Map<?, ?> rowSchema = isWhole ? asMap(getFieldTypes(eventSchema).get("after")) : eventSchema;
    Map<String, ColumnSchema> columns = new HashMap<>();
    getFieldTypes(selectBranch(rowSchema))
        .forEach(
            (name, value) -> {
              Map<?, ?> field = asMap(value);
              Map<?, ?> type = selectBranch(field);
              Object stated = (field.containsKey("default") ? field : type).get("default");
              columns.put(
                  String.valueOf(name),
                  new ColumnSchema(
                      Boolean.TRUE.equals(field.get("optional")) || field.containsKey("oneOf"),
                      ColumnSchema.convertDefault(() -> convertValue(type, stated)),
                      getTypeName(type),
                      "string".equals(type.get("type")) && !type.containsKey("connect.type")));
            });
    return columns;
  }

  /**
   * An optional field of a JSON Schema has one branch besides null. Any other union has no type.
   */
  private static Map<?, ?> selectBranch(Map<?, ?> schema) {
    if (!schema.containsKey("oneOf")) {
      return schema;
    }
    List<?> types =
        schema.get("oneOf") instanceof List<?> branches
            ? branches.stream().filter(type -> !isNullType(type)).toList()
            : List.of();
    return types.size() == 1 ? asMap(types.getFirst()) : Map.of();
  }

  private static String getTypeName(Map<?, ?> schema) {
    return String.valueOf(schema.get(schema.containsKey("title") ? "title" : "name"));
  }

  private static Map<Object, @Nullable Object> getFieldTypes(Map<?, ?> schema) {
    Map<Object, @Nullable Object> types = new HashMap<>(asMap(schema.get("properties")));
    if (schema.get("fields") instanceof List<?> fieldSchemas) {
      fieldSchemas.forEach(type -> types.put(String.valueOf(asMap(type).get("field")), type));
    }
    return types;
  }

  private static Map<Object, @Nullable Object> convertFields(Map<?, ?> schema, Map<?, ?> fields) {
    Map<Object, @Nullable Object> types = getFieldTypes(schema);
    Map<Object, @Nullable Object> converted = new HashMap<>();
    for (Map.Entry<?, ?> field : fields.entrySet()) {
      converted.put(
          field.getKey(), convertValue(asMap(types.get(field.getKey())), field.getValue()));
    }
    return converted;
  }

  private static boolean isNullType(@Nullable Object type) {
    return "null".equals(asMap(type).get("type"));
  }

  private static Map<?, ?> asMap(@Nullable Object value) {
    return value instanceof Map<?, ?> map ? map : Map.of();
  }
}
