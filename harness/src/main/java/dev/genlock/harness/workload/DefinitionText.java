package dev.genlock.harness.workload;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes the definitions of workload views as a definition file in JSON. */
public final class DefinitionText {
  private DefinitionText() {}

  /** Returns a file with results of {@link WorkloadView#createViewDefinition}. */
  public static String format(List<ViewDefinition> views) {
    ObjectNode file = JsonMapper.shared().createObjectNode();
    ArrayNode entities = file.putArray("entities");
    views.stream()
        .flatMap(view -> view.source().entities().stream())
        .distinct()
        .forEach(
            entity -> addField(entities, entity.name(), entity.type()).put("key", entity.key()));
    for (ViewDefinition view : views) {
      addSource(file.withArrayProperty("sources").addObject(), view.source());
      addView(file.withArrayProperty("views").addObject(), view);
    }
    return file.toString();
  }

  private static void addSource(ObjectNode node, SourceDefinition source) {
    node.put("name", source.name())
        .put("timestamp_field", source.timestampField())
        .put("max_lag", formatDuration(source.maxLag()));
    source.entities().forEach(entity -> node.withArrayProperty("entities").add(entity.name()));
    for (ColumnDefinition column : source.columns()) {
      addField(node.withArrayProperty("columns"), column.name(), column.type());
    }
  }

  private static void addView(ObjectNode node, ViewDefinition view) {
    node.put("name", view.name())
        .put("source", view.source().name())
        .put("max_staleness", formatDuration(view.maxStaleness()));
    for (FeatureDefinition feature : view.features()) {
      ObjectNode field =
          addField(node.withArrayProperty("features"), feature.name(), feature.type());
      if (feature.expression() != null) {
        field.put("expression", feature.expression());
      }
    }
  }

  private static ObjectNode addField(ArrayNode fields, String name, ValueType type) {
    return fields.addObject().put("name", name).put("type", type.getTypeName());
  }

  private static String formatDuration(@Nullable Duration duration) {
    return duration == null ? "never" : duration.toSeconds() + "s";
  }
}
