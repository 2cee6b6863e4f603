package dev.genlock.harness.workload;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Reads workload files. A file may extend another, named relative to itself: mappings are merged,
 * and {@code null} removes an entry. Overrides of the form {@code reads.client_count=8} apply last.
 * Where no file has the given name, the bundled workload of that name is read.
 */
public final class WorkloadFile {
  private static final int MAX_EXTENDS_DEPTH = 8;
  private static final String DEFAULTS =
      """
      key_type: int64
      reads: {single_call_fraction: 0, burst_fraction: 0}
      events: {entities: [], events_per_second: 0, initial_events_per_key: 0}
      views: {unused_column_count: 0}
      deployments: {unused_feature_fraction: 0}
      cluster: {link_megabits_per_second: 0, link_queue_millis: 2000}
      """;
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private WorkloadFile() {}

  /** Reads a bundled workload such as {@code tiny.yaml}. */
  public static WorkloadSpec readBundled(String name, String... overrides) {
    return parse(Path.of(name), List.of(overrides), false);
  }

  public static WorkloadSpec read(Path file, List<String> overrides) {
    return parse(file, overrides, true);
  }

  private static WorkloadSpec parse(Path file, List<String> overrides, boolean searchesFiles) {
    ObjectNode tree =
        merge(MAPPER.readValue(DEFAULTS, ObjectNode.class), readTree(file, searchesFiles, 0));
    for (String override : overrides) {
      merge(tree, parseOverride(override));
    }
    try {
      return MAPPER.treeToValue(tree, WorkloadSpec.class);
    } catch (JacksonException e) {
      String path =
          e.getPath().stream()
              .map(JacksonException.Reference::getPropertyName)
              .collect(Collectors.joining("."));
      throw invalidArgument(file + ": " + (path.isEmpty() ? "" : path + ": ") + describeProblem(e));
    }
  }

  private static String describeProblem(JacksonException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown parameter; expected one of " + unknown.getKnownPropertyIds();
    }
    return error.getCause() instanceof IllegalArgumentException cause
        ? String.valueOf(cause.getMessage())
        : error.getOriginalMessage();
  }

  private static ObjectNode readTree(Path file, boolean searchesFiles, int depth) {
    if (depth > MAX_EXTENDS_DEPTH) {
      throw invalidArgument(file + ": extends is nested more than " + MAX_EXTENDS_DEPTH + " times");
    }
    boolean isFile = searchesFiles && Files.exists(file);
    boolean mayBeBundled = depth > 0 || file.getParent() == null;
    ObjectNode tree;
    try (InputStream input =
        isFile
            ? Files.newInputStream(file)
            : WorkloadFile.class.getResourceAsStream(String.valueOf(file.getFileName()))) {
      if (input == null || !(isFile || mayBeBundled)) {
        throw invalidArgument("workload file " + file + " does not exist");
      }
      tree = MAPPER.readValue(input, ObjectNode.class);
    } catch (IOException | JacksonException e) {
      throw invalidArgument(file + ": " + e.getMessage());
    }
    JsonNode parent = tree.remove("extends");
    if (parent == null) {
      return tree;
    }
    return merge(readTree(file.resolveSibling(parent.asString("")), isFile, depth + 1), tree);
  }

  private static ObjectNode parseOverride(String override) {
    String[] parts = override.split("=", 2);
    if (parts.length != 2 || !parts[0].matches("\\w+(\\.\\w+)*") || parts[1].isBlank()) {
      throw invalidArgument("an override must be key.path=value, but is '" + override + "'");
    }
    try {
      JsonNode node = MAPPER.readTree(parts[1]);
      for (String name : List.of(parts[0].split("\\.")).reversed()) {
        node = MAPPER.createObjectNode().set(name, node);
      }
      return (ObjectNode) node;
    } catch (JacksonException e) {
      throw invalidArgument("override '" + override + "': " + e.getOriginalMessage());
    }
  }

  private static ObjectNode merge(ObjectNode base, ObjectNode changes) {
    for (Map.Entry<String, JsonNode> change : changes.properties()) {
      if (change.getValue().isNull()) {
        base.remove(change.getKey());
      } else if (base.get(change.getKey()) instanceof ObjectNode baseChild
          && change.getValue() instanceof ObjectNode changedChild) {
        merge(baseChild, changedChild);
      } else {
        base.set(change.getKey(), change.getValue());
      }
    }
    return base;
  }
}
