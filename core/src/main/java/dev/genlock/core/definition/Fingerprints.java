package dev.genlock.core.definition;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The identity of a definition: a SHA-256 over everything that can alter a value or a row's layout.
 * Stored rows and shipped manifests depend on these results, so they must never change.
 */
public final class Fingerprints {
  private Fingerprints() {}

  public static String compute(SourceDefinition source) {
    CanonicalForm form = new CanonicalForm("genlock.source.v1").add(source.name());
    addEntities(form, source.entities());
    form.add(source.timestampField()).add(source.revision());
    addColumns(form, source.columns());
    EventDefinition events = source.events();
    if (events != null) {
      form.add("events").add(events.idField()).add(events.groupings().size());
      events.groupings().forEach(grouping -> addEntities(form, grouping.entities()));
    }
    return form.computeHash();
  }

  public static String compute(ViewDefinition view) {
    Duration maxStaleness = view.maxStaleness();
    CanonicalForm form = new CanonicalForm("genlock.view.v1").add(view.name());
    form.add(compute(view.source()));
    form.add(maxStaleness == null ? null : Long.toString(maxStaleness.toMillis()));
    addFeatures(form, view.features());
    if (view.isAggregate()) {
      for (FeatureDefinition feature : view.features()) {
        Map<String, String> fields = feature.toCanonicalAggregation();
        form.add(fields.size());
        fields.forEach((key, value) -> form.add(key).add(value));
      }
    }
    return form.computeHash();
  }

  public static String compute(RequestViewDefinition view) {
    CanonicalForm form = new CanonicalForm("genlock.request-view.v1").add(view.name());
    addColumns(form, view.request());
    form.add(view.inputs().size());
    for (RequestInput input : view.inputs()) {
      form.add(input.name())
          .add(input.view())
          .add(input.fingerprint())
          .add(input.keyFields().size());
      input.keyFields().forEach(form::add);
      addColumns(form, input.features());
    }
    addFeatures(form, view.features());
    return form.computeHash();
  }

  private static void addEntities(CanonicalForm form, List<EntityDefinition> entities) {
    form.add(entities.size());
    for (EntityDefinition entity : entities) {
      form.add(entity.name()).add(entity.key()).add(entity.type().getTypeName());
    }
  }

  private static void addColumns(CanonicalForm form, List<ColumnDefinition> columns) {
    form.add(columns.size());
    for (ColumnDefinition column : columns) {
      form.add(column.name()).add(column.type().getTypeName()).add(column.unit());
    }
    addLengths(
        form,
        columns.stream().map(column -> Objects.requireNonNullElse(column.length(), 0)).toList());
  }

  private static void addFeatures(CanonicalForm form, List<FeatureDefinition> features) {
    form.add(features.size());
    for (FeatureDefinition feature : features) {
      form.add(feature.name()).add(feature.type().getTypeName()).add(feature.unit());
      form.add(feature.toCanonicalExpression());
    }
    if (features.stream().anyMatch(f -> f.getEffectiveDialect() != Dialects.FIRST)) {
      features.forEach(feature -> form.add(feature.getEffectiveDialect()));
    }
    addLengths(
        form,
        features.stream().map(feature -> Objects.requireNonNullElse(feature.length(), 0)).toList());
  }

  /** Adds nothing if all {@code lengths} are 0, so that earlier fingerprints stay the same. */
  private static void addLengths(CanonicalForm form, List<Integer> lengths) {
    if (lengths.stream().anyMatch(length -> length != 0)) {
      form.add("lengths");
      lengths.forEach(form::add);
    }
  }

  /** Returns the tag of a generation's rows: the first 4 bytes of its fingerprint, big-endian. */
  public static int getTag(String fingerprint) {
    return HexFormat.fromHexDigits(fingerprint, 0, 8);
  }
}
