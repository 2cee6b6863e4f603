package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.formatValue;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Refuses the fields whose values a rule of their schema transforms on read, such as encrypted
 * ones, because this reader applies no rule. Thread-safe.
 */
final class SchemaRules {
  static final String TAGS_PROPERTY = "confluent:tags";

  /** The types of rule that are known to change only the fields with their tags. */
  private static final Set<String> FIELD_RULE_TYPES = Set.of("ENCRYPT", "CEL_FIELD");

  private static final Pattern WILDCARD_TOKEN = Pattern.compile("\\*\\*\\.\\*|\\*\\*|[*?]|[^*?]+");

  private final int schemaId;
  private final JsonNode tagsByWildcard;
  private final Map<String, JsonNode> rulesByTag = new HashMap<>();
  private final Set<String> checkedNames = ConcurrentHashMap.newKeySet();

  /**
   * Throws {@link SchemaRegistryException} for a rule in {@code reply} that may change any field.
   */
  SchemaRules(int schemaId, JsonNode reply) {
    this.schemaId = schemaId;
    tagsByWildcard = reply.at("/metadata/tags");
    // Migration rules apply only to a reader with another schema than the record's.
    for (String phase : List.of("domainRules", "encodingRules")) {
      for (JsonNode rule : reply.path("ruleSet").path(phase)) {
        if (rule.path("disabled").asBoolean(false)
            || rule.path("kind").asString("").equals("CONDITION")
            || rule.path("mode").asString("").equals("WRITE")) {
          continue;
        }
        if (rule.path("tags").isEmpty()
            || !FIELD_RULE_TYPES.contains(rule.path("type").asString(""))) {
          throw createException(rule, "any field", "Read");
        }
        rule.path("tags").forEach(tag -> rulesByTag.put(tag.asString(""), rule));
      }
    }
  }

  boolean hasFieldRules() {
    return !rulesByTag.isEmpty();
  }

  /** Throws {@link SchemaRegistryException} if a rule has one of the field's tags. */
  void checkField(String typeName, String fieldName, Supplier<Collection<?>> inlineTags) {
    if (!hasFieldRules()) {
      return;
    }
    String fullName = typeName + "." + fieldName;
    if (checkedNames.contains(fullName)) {
      return;
    }
    List<Object> tags = new ArrayList<>(inlineTags.get());
    for (Map.Entry<String, JsonNode> entry : tagsByWildcard.properties()) {
      if (fullName.matches(convertWildcard(entry.getKey()))) {
        entry.getValue().forEach(tag -> tags.add(tag.asString("")));
      }
    }
    for (Object tag : tags) {
      JsonNode rule = rulesByTag.get(String.valueOf(tag));
      if (rule != null) {
        throw createException(
            rule, "field " + formatValue(fieldName), "Remove the field from the source, or read");
      }
    }
    checkedNames.add(fullName);
  }

  /** Only {@code **} matches the dots of a full name. */
  private static String convertWildcard(String wildcard) {
    return WILDCARD_TOKEN
        .matcher(wildcard)
        .replaceAll(
            token ->
                switch (token.group()) {
                  case "**", "**.*" -> ".*";
                  case "*" -> "[^.]*";
                  case "?" -> "[^.]";
                  default -> Matcher.quoteReplacement(Pattern.quote(token.group()));
                });
  }

  private SchemaRegistryException createException(JsonNode rule, String subject, String hint) {
    return new SchemaRegistryException(
        ("rule %s of schema %d has type %s and may transform %s on read, but Genlock applies no"
                + " rules. %s a topic that has the transformed values.")
            .formatted(
                formatValue(rule.path("name").asString("")),
                schemaId,
                formatValue(rule.path("type").asString("")),
                subject,
                hint),
        false,
        null);
  }
}
