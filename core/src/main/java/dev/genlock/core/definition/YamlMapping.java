package dev.genlock.core.definition;

import static dev.genlock.core.error.GenlockException.formatValue;

import dev.genlock.core.error.GenlockException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * A YAML mapping with a fixed set of keys, whose errors name the file, line and field. Scalars are
 * read as written, so {@code revision: 1.10} is not the number 1.1.
 */
final class YamlMapping {
  private final String fileName;
  private final String path;
  private final Node node;
  private final Map<String, Node> values = new HashMap<>();

  YamlMapping(String fileName, String path, Node node, List<String> allowedKeys) {
    this.fileName = fileName;
    this.path = path;
    this.node = node;
    if (!(node instanceof MappingNode mapping)) {
      throw createError(
          node, "", "expected a mapping with the keys " + allowedKeys + describeFound(node));
    }
    for (NodeTuple entry : mapping.getValue()) {
      String key = readScalar(entry.getKeyNode(), "");
      if (!allowedKeys.contains(key)) {
        throw createError(
            entry.getKeyNode(),
            "",
            "unknown key " + formatValue(key) + "; expected one of " + allowedKeys);
      }
      if (values.put(key, entry.getValueNode()) != null) {
        throw createError(entry.getKeyNode(), "", "duplicate key " + formatValue(key));
      }
    }
  }

  /** Refuses the first of {@code keys} that has a value, with {@code reason}. */
  void refuseKeys(List<String> keys, String reason) {
    for (String key : keys) {
      if (hasValue(key)) {
        throw createError(getRequired(key), key, reason);
      }
    }
  }

  static boolean isNull(@Nullable Node node) {
    return node == null
        || node.getTag().equals(Tag.NULL)
        || (node instanceof ScalarNode scalar && scalar.isPlain() && scalar.getValue().equals("~"));
  }

  String getLocation() {
    return formatLocation(fileName, node.getStartMark());
  }

  boolean hasValue(String key) {
    return !isNull(values.get(key));
  }

  @Nullable String findText(String key) {
    return hasValue(key) ? getText(key) : null;
  }

  String getText(String key) {
    return readScalar(getRequired(key), key);
  }

  /** Applies {@code parser} to a required scalar and adds its position to any error. */
  <T extends @Nullable Object> T parseText(String key, Function<String, T> parser) {
    String text = getText(key);
    try {
      return parser.apply(text);
    } catch (GenlockException e) {
      throw e.withContext(formatContext(getRequired(key), key));
    }
  }

  /** Returns a required list of scalars. One scalar stands for a list of one. */
  List<String> getTexts(String key) {
    if (getRequired(key) instanceof ScalarNode scalar) {
      return List.of(scalar.getValue());
    }
    return getElements(key).stream().map(element -> readScalar(element, key)).toList();
  }

  <T> List<T> parseMappings(String key, List<String> allowedKeys, Function<YamlMapping, T> parser) {
    List<Node> elements = getElements(key);
    return IntStream.range(0, elements.size())
        .mapToObj(
            i ->
                new YamlMapping(
                    fileName, joinPath(key) + "[" + i + "]", elements.get(i), allowedKeys))
        .map(parser)
        .toList();
  }

  /** Applies {@code parser} to each scalar of a required mapping, which may have any keys. */
  <T> Map<String, T> parseEntries(String key, Function<String, T> parser) {
    Node value = getRequired(key);
    if (!(value instanceof MappingNode mapping)) {
      throw createError(value, key, "expected a mapping" + describeFound(value));
    }
    List<String> names =
        mapping.getValue().stream().map(entry -> readScalar(entry.getKeyNode(), key)).toList();
    if (names.size() > Names.MAX_FIELD_COUNT) {
      throw createError(value, key, "it has more than " + Names.MAX_FIELD_COUNT + " entries");
    }
    YamlMapping entries = new YamlMapping(fileName, joinPath(key), value, names);
    return names.stream()
        .collect(Collectors.toMap(name -> name, name -> entries.parseText(name, parser)));
  }

  /** Calls a validating constructor and adds this mapping's position to any error. */
  <T> T construct(Supplier<T> constructor) {
    try {
      return constructor.get();
    } catch (GenlockException e) {
      throw e.withContext(formatContext(node, ""));
    }
  }

  private List<Node> getElements(String key) {
    Node value = getRequired(key);
    if (value instanceof SequenceNode sequence) {
      return sequence.getValue();
    }
    throw createError(value, key, "expected a list" + describeFound(value));
  }

  private Node getRequired(String key) {
    Node value = values.get(key);
    if (value == null || isNull(value)) {
      throw createError(node, "", "the required key " + formatValue(key) + " is missing or null");
    }
    return value;
  }

  private String readScalar(Node value, String key) {
    if (!(value instanceof ScalarNode scalar)) {
      throw createError(value, key, "expected text" + describeFound(value));
    }
    return scalar.getValue();
  }

  private static String describeFound(Node value) {
    if (value instanceof ScalarNode scalar) {
      return ", but found " + formatValue(scalar.getValue());
    }
    return value instanceof SequenceNode ? ", but found a list" : ", but found a mapping";
  }

  private GenlockException createError(Node at, String key, String message) {
    return GenlockException.invalidArgument(formatContext(at, key) + ": " + message);
  }

  private String formatContext(Node at, String key) {
    String field = joinPath(key);
    return formatLocation(fileName, at.getStartMark()) + (field.isEmpty() ? "" : ": " + field);
  }

  static String formatLocation(String fileName, Optional<Mark> position) {
    return fileName + position.map(mark -> ":" + (mark.getLine() + 1)).orElse("");
  }

  private String joinPath(String key) {
    return path.isEmpty() || key.isEmpty() ? path + key : path + "." + key;
  }
}
