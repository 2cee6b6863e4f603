package dev.genlock.ingest.format;

import dev.genlock.core.json.JsonCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads JSON text. Its schema matters only for its tags, and for {@link ConnectJson}. */
final class JsonSchemaReader implements PayloadReader {
  private final SchemaRules rules;
  private final FieldSelector fieldSelector;
  private final @Nullable Map<?, ?> connectSchema;
  private final Map<String, List<String>> tagsByField = new HashMap<>();
  private final Map<String, JsonNode> referencedDocuments = new HashMap<>();

  JsonSchemaReader(RegisteredSchema schema, FieldSelector fieldSelector, boolean convertsTypes) {
    connectSchema =
        convertsTypes ? JsonCodec.getMapper().readValue(schema.text(), Map.class) : null;
    this.fieldSelector = fieldSelector;
    rules = schema.rules();
    if (rules.hasFieldRules()) {
      schema
          .references()
          .forEach(
              (name, text) -> referencedDocuments.put(name, JsonCodec.getMapper().readTree(text)));
      JsonNode document = JsonCodec.getMapper().readTree(schema.text());
      collectTags(document, document, Collections.newSetFromMap(new IdentityHashMap<>()));
    }
  }

  @Override
  public @Nullable Object readPayload(byte[] bytes, int offset) {
    Object value =
        JsonFieldReader.readJson(Arrays.copyOfRange(bytes, offset, bytes.length), fieldSelector);
    if (rules.hasFieldRules() && value instanceof Map<?, ?> fields) {
      checkRules("$", fields, tagsByField);
    }
    return connectSchema == null ? value : ConnectJson.convertValue(connectSchema, value);
  }

  @Override
  public Map<String, ColumnSchema> describeColumns(boolean isWhole) {
    return connectSchema == null ? Map.of() : ConnectJson.describeColumns(connectSchema, isWhole);
  }

  /**
   * Checks the schema's rules for {@code fields} at {@code path}, recursively. {@code inlineTags}
   * maps each top-level field to its own tags and those of its nested fields.
   */
  private void checkRules(String path, Map<?, ?> fields, Map<String, List<String>> inlineTags) {
    fields.forEach(
        (key, value) -> {
          String name = String.valueOf(key);
          rules.checkField(path, name, () -> inlineTags.getOrDefault(name, List.of()));
          if (value instanceof Map<?, ?> nestedFields) {
            checkRules(path + "." + name, nestedFields, Map.of());
          }
        });
  }

  /** Visits the schemas that describe the same object as {@code schema} of {@code document}. */
  private void collectTags(JsonNode schema, JsonNode document, Set<JsonNode> visited) {
    if (!visited.add(schema)) {
      return;
    }
    for (Map.Entry<String, JsonNode> property : schema.path("properties").properties()) {
      List<String> tags = tagsByField.computeIfAbsent(property.getKey(), _ -> new ArrayList<>());
      for (JsonNode array : property.getValue().findValues(SchemaRules.TAGS_PROPERTY)) {
        array.forEach(tag -> tags.add(tag.asString("")));
      }
    }
    for (String keyword : List.of("allOf", "anyOf", "oneOf")) {
      schema.path(keyword).forEach(part -> collectTags(part, document, visited));
    }
    if (schema.has("$ref")) {
      String[] parts = (schema.path("$ref").asString("") + "#").split("#", -1);
      JsonNode target = parts[0].isEmpty() ? document : referencedDocuments.get(parts[0]);
      if (target != null
          && (parts[1].isEmpty() || parts[1].startsWith("/"))
          && target.at(parts[1]).isObject()) {
        collectTags(target.at(parts[1]), target, visited);
      } else {
        // An anchor or an $id may name any schema.
        List<JsonNode> documents = new ArrayList<>(referencedDocuments.values());
        documents.add(document);
        documents.forEach(root -> collectNestedTags(root, root, visited));
      }
    }
  }

  private void collectNestedTags(JsonNode node, JsonNode document, Set<JsonNode> visited) {
    collectTags(node, document, visited);
    node.forEach(child -> collectNestedTags(child, document, visited));
  }
}
