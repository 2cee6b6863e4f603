package dev.genlock.core.definition;

import java.time.Duration;
import java.util.HexFormat;

/**
 * The identity of a definition: a SHA-256 over everything that can alter a value or a row's layout.
 * Stored rows and shipped manifests depend on these results, so they must never change.
 */
public final class Fingerprints {
  private Fingerprints() {}

  public static String compute(SourceDefinition source) {
    CanonicalForm form = new CanonicalForm("genlock.source.v1").add(source.name());
    form.add(source.entities().size());
    for (EntityDefinition entity : source.entities()) {
      form.add(entity.name()).add(entity.key()).add(entity.type().getTypeName());
    }
    form.add(source.timestampField()).add(source.revision()).add(source.columns().size());
    for (ColumnDefinition column : source.columns()) {
      form.add(column.name()).add(column.type().getTypeName()).add(column.unit());
    }
    return form.computeHash();
  }

  public static String compute(ViewDefinition view) {
    Duration maxStaleness = view.maxStaleness();
    CanonicalForm form = new CanonicalForm("genlock.view.v1").add(view.name());
    form.add(compute(view.source()));
    form.add(maxStaleness == null ? null : Long.toString(maxStaleness.toMillis()));
    form.add(view.features().size());
    for (FeatureDefinition feature : view.features()) {
      form.add(feature.name()).add(feature.type().getTypeName()).add(feature.unit());
      form.add(feature.toCanonicalExpression());
    }
    if (view.features().stream().anyMatch(f -> f.getEffectiveDialect() != Dialects.FIRST)) {
      view.features().forEach(feature -> form.add(feature.getEffectiveDialect()));
    }
    return form.computeHash();
  }

  /** Returns the tag of a generation's rows: the first 4 bytes of its fingerprint, big-endian. */
  public static int getTag(String fingerprint) {
    return HexFormat.fromHexDigits(fingerprint, 0, 8);
  }
}
