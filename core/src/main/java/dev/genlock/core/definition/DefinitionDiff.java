package dev.genlock.core.definition;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lists the differences between two definitions, matching columns and features by name. */
public final class DefinitionDiff {
  private final List<DefinitionChange> changes = new ArrayList<>();

  private DefinitionDiff() {}

  public static List<DefinitionChange> compute(SourceDefinition before, SourceDefinition after) {
    DefinitionDiff diff = new DefinitionDiff();
    diff.compareSources("", before, after);
    return List.copyOf(diff.changes);
  }

  /** Compares two views, including their sources under the path {@code source}. */
  public static List<DefinitionChange> compute(ViewDefinition before, ViewDefinition after) {
    return compute(before, after, computeSourceChanges(before, after));
  }

  /** Takes the result of {@link #computeSourceChanges}, which all views of two sources share. */
  public static List<DefinitionChange> compute(
      ViewDefinition before, ViewDefinition after, List<DefinitionChange> sourceChanges) {
    DefinitionDiff diff = new DefinitionDiff();
    diff.compareValues("name", before.name(), after.name(), true);
    diff.changes.addAll(sourceChanges);
    diff.compareValues(
        "max_staleness",
        Durations.format(before.maxStaleness()),
        Durations.format(after.maxStaleness()),
        true);
    return diff.finishViews(before, after);
  }

  /**
   * Compares two views of any kinds.
   *
   * @param formatGeneration returns {@code name@N} of an input's generation
   */
  public static List<DefinitionChange> compute(
      FeatureView before, FeatureView after, Function<RequestInput, String> formatGeneration) {
    if (before instanceof ViewDefinition oldView && after instanceof ViewDefinition newView) {
      return compute(oldView, newView);
    }
    DefinitionDiff diff = new DefinitionDiff();
    diff.compareValues("name", before.name(), after.name(), true);
    diff.compareValues("kind", formatKind(before), formatKind(after), true);
    if (before instanceof RequestViewDefinition oldView
        && after instanceof RequestViewDefinition newView) {
      diff.compareFields(
          "request", convertColumns(oldView.request()), convertColumns(newView.request()));
      Map<String, String> oldInputs = formatInputs(oldView, formatGeneration);
      Map<String, String> newInputs = formatInputs(newView, formatGeneration);
      Set<String> names = new TreeSet<>(oldInputs.keySet());
      names.addAll(newInputs.keySet());
      names.forEach(
          name ->
              diff.compareValues("inputs." + name, oldInputs.get(name), newInputs.get(name), true));
    }
    return diff.finishViews(before, after);
  }

  private List<DefinitionChange> finishViews(FeatureView before, FeatureView after) {
    compareFields("features", before.features(), after.features());
    compareValues("description", before.description(), after.description(), false);
    compareValues("owner", before.owner(), after.owner(), false);
    return List.copyOf(changes);
  }

  private static String formatKind(FeatureView view) {
    return view instanceof RequestViewDefinition ? "request view" : "view";
  }

  private static Map<String, String> formatInputs(
      RequestViewDefinition view, Function<RequestInput, String> formatGeneration) {
    return view.inputs().stream()
        .collect(
            Collectors.toMap(
                RequestInput::name,
                input ->
                    formatGeneration.apply(input)
                        + "("
                        + String.join(", ", input.keyFields())
                        + ")"));
  }

  public static List<DefinitionChange> computeSourceChanges(
      ViewDefinition before, ViewDefinition after) {
    DefinitionDiff diff = new DefinitionDiff();
    diff.compareSources("source.", before.source(), after.source());
    return List.copyOf(diff.changes);
  }

  private void compareSources(String prefix, SourceDefinition before, SourceDefinition after) {
    compareValues(prefix + "name", before.name(), after.name(), true);
    compareValues(prefix + "entities", formatEntities(before), formatEntities(after), true);
    compareValues(
        prefix + "timestamp_field", before.timestampField(), after.timestampField(), true);
    compareValues(prefix + "revision", before.revision(), after.revision(), true);
    compareFields(
        prefix + "columns", convertColumns(before.columns()), convertColumns(after.columns()));
    compareValues(
        prefix + "initial_load", formatInitialLoad(before), formatInitialLoad(after), false);
    compareValues(
        prefix + "max_lag",
        Durations.format(before.maxLag()),
        Durations.format(after.maxLag()),
        false);
    compareValues(
        prefix + "retention",
        Durations.format(before.retention()),
        Durations.format(after.retention()),
        false);
    compareValues(
        prefix + "inputs",
        Objects.toString(before.inputs(), null),
        Objects.toString(after.inputs(), null),
        false);
    compareValues(
        prefix + "tie_order",
        Objects.toString(before.tieOrder(), null),
        Objects.toString(after.tieOrder(), null),
        false);
    compareEvents(prefix, before.events(), after.events());
    compareValues(prefix + "description", before.description(), after.description(), false);
    compareValues(prefix + "owner", before.owner(), after.owner(), false);
  }

  private void compareEvents(
      String prefix, @Nullable EventDefinition before, @Nullable EventDefinition after) {
    compareValues(
        prefix + "event_id",
        before == null ? null : before.idField(),
        after == null ? null : after.idField(),
        true);
    if (before == null || after == null) {
      return;
    }
    compareValues(prefix + "groupings", formatGroupings(before), formatGroupings(after), true);
    compareValues(
        prefix + "max_idle",
        Durations.format(before.maxIdle()),
        Durations.format(after.maxIdle()),
        false);
  }

  private static String formatGroupings(EventDefinition events) {
    return events.groupings().stream().map(Grouping::listEntityNames).toList().toString();
  }

  private void compareAggregations(
      String field, FeatureDefinition before, FeatureDefinition after) {
    Map<String, String> oldValues = before.toCanonicalAggregation();
    Map<String, String> newValues = after.toCanonicalAggregation();
    Set<String> keys = new TreeSet<>(oldValues.keySet());
    keys.addAll(newValues.keySet());
    keys.forEach(
        key -> compareValues(field + "." + key, oldValues.get(key), newValues.get(key), true));
  }

  private void compareFields(
      String path, List<FeatureDefinition> before, List<FeatureDefinition> after) {
    Map<String, FeatureDefinition> oldFields = indexByName(before);
    Map<String, FeatureDefinition> newFields = indexByName(after);
    for (FeatureDefinition oldField : before) {
      String field = path + "." + oldField.name();
      FeatureDefinition newField = newFields.get(oldField.name());
      if (newField == null) {
        compareValues(field, formatField(oldField), null, true);
        continue;
      }
      compareValues(field + ".type", oldField.type().toString(), newField.type().toString(), true);
      compareValues(
          field + ".length",
          Objects.toString(oldField.length(), null),
          Objects.toString(newField.length(), null),
          true);
      compareValues(field + ".unit", oldField.unit(), newField.unit(), true);
      compareValues(
          field + ".expression",
          oldField.expression(),
          newField.expression(),
          !oldField.toCanonicalExpression().equals(newField.toCanonicalExpression()));
      compareAggregations(field, oldField, newField);
      compareDialects(field + ".dialect", oldField, newField);
      compareValues(field + ".description", oldField.description(), newField.description(), false);
    }
    for (FeatureDefinition newField : after) {
      if (!oldFields.containsKey(newField.name())) {
        compareValues(path + "." + newField.name(), null, formatField(newField), true);
      }
    }
    compareValues(
        path + " (order)",
        oldFields.keySet().stream().filter(newFields::containsKey).toList().toString(),
        newFields.keySet().stream().filter(oldFields::containsKey).toList().toString(),
        true);
  }

  private void compareDialects(String field, FeatureDefinition before, FeatureDefinition after) {
    int oldDialect = before.getEffectiveDialect();
    int newDialect = after.getEffectiveDialect();
    // With another expression, the dialect is a consequence and not a change of its own.
    if (oldDialect != newDialect
        && before.toCanonicalExpression().equals(after.toCanonicalExpression())) {
      compareValues(
          field,
          Integer.toString(oldDialect),
          "%d (this expression can give other values in it; set \"dialect: %d\" to keep them)"
              .formatted(newDialect, oldDialect),
          true);
    }
  }

  private void compareValues(
      String field, @Nullable String before, @Nullable String after, boolean affectsFingerprint) {
    if (!Objects.equals(before, after)) {
      changes.add(new DefinitionChange(field, before, after, affectsFingerprint));
    }
  }

  private static Map<String, FeatureDefinition> indexByName(List<FeatureDefinition> fields) {
    Map<String, FeatureDefinition> byName = new LinkedHashMap<>();
    fields.forEach(field -> byName.put(field.name(), field));
    return byName;
  }

  /** A column compares like a feature without an expression. */
  private static List<FeatureDefinition> convertColumns(List<ColumnDefinition> columns) {
    return columns.stream()
        .map(
            c ->
                new FeatureDefinition(
                    c.name(), c.type(), c.unit(), null, c.description(), null, c.length()))
        .toList();
  }

  private static String formatField(FeatureDefinition field) {
    return field.type()
        + (field.length() == null ? "" : "[" + field.length() + "]")
        + (field.unit() == null ? "" : " (" + field.unit() + ")")
        + (field.expression() == null ? "" : " = " + field.expression())
        + (field.aggregation() == null ? "" : " " + field.toCanonicalAggregation());
  }

  private static String formatEntities(SourceDefinition source) {
    return source.entities().stream()
        .map(entity -> entity.name() + " (" + entity.key() + " " + entity.type() + ")")
        .toList()
        .toString();
  }

  private static String formatInitialLoad(SourceDefinition source) {
    return source.initialLoad() == InitialLoad.NONE ? "none" : "required";
  }
}
