package dev.genlock.history.log;

import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBinding;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowLayout;
import dev.genlock.protocol.serving.LoggedRead;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link LoggedRead.View} with its definition. It decodes the view's logged rows. Immutable. */
public final class ServedView {
  public final ManifestBinding binding;
  public final int generation;
  public final String fingerprint;
  public final FeatureView definition;

  /** The names of the features that were read. */
  public final List<String> featureNames;

  public final RowLayout layout;
  private final @Nullable KeyCodec keyCodec;
  private final Map<String, Integer> columnsByName = new HashMap<>();

  /** Throws if the manifest has no such view. */
  public ServedView(Manifest manifest, LoggedRead.View view) {
    int requestIndex = view.bindingIndex() - manifest.views().size();
    binding =
        requestIndex < 0
            ? manifest.views().get(view.bindingIndex())
            : manifest.requestViews().get(requestIndex);
    generation = view.generation();
    keyCodec = binding instanceof ViewBinding stored ? KeyCodec.of(stored.getEntities()) : null;
    fingerprint =
        binding.getFingerprintsByNumber().values().stream()
            .filter(accepted -> Fingerprints.getTag(accepted) == view.tag())
            .findFirst()
            .orElseThrow();
    definition =
        binding instanceof ViewBinding stored
            ? Objects.requireNonNull(stored.findGeneration(fingerprint)).definition()
            : binding.getTrainedDefinition();
    BitSet features = BitSet.valueOf(HexFormat.of().parseHex(view.features()));
    RowLayout fullLayout = RowLayout.of(definition, fingerprint);
    layout = requestIndex < 0 ? fullLayout.selectColumns(features) : fullLayout;
    featureNames = features.stream().mapToObj(fullLayout::getName).toList();
    IntStream.range(0, layout.getColumnCount())
        .filter(column -> featureNames.contains(layout.getName(column)))
        .forEach(column -> columnsByName.put(layout.getName(column), column));
  }

  /** Returns whether only a request view reads this one. */
  public boolean isInput() {
    return binding.alias() != null && binding.alias().contains(".");
  }

  /** Returns the name of a feature as in a manifest or training set. */
  public String formatFeature(String name) {
    return new ManifestFeature(binding.alias(), binding.view(), name).toString();
  }

  public boolean hasFeature(String name) {
    return columnsByName.containsKey(name);
  }

  /** Returns the column in {@link #layout} of one of {@link #featureNames}. */
  public int getColumn(String name) {
    return Objects.requireNonNull(columnsByName.get(name), name);
  }

  public FeatureStatus getStatus(LoggedRead.Row row, String name) {
    return row.status() == FeatureStatus.PRESENT
        ? layout.getStatus(row.bytes(), 0, getColumn(name))
        : row.status();
  }

  public @Nullable Object getValue(LoggedRead.Row row, String name) {
    return row.status() == FeatureStatus.PRESENT
        ? layout.getValue(row.bytes(), 0, getColumn(name))
        : null;
  }

  /** Throws unless the key and every value can be decoded. */
  void checkRow(LoggedRead.Row row) {
    if (keyCodec != null) {
      var _ = keyCodec.decode(row.key(), 0, row.key().length);
    }
    if (row.status() != FeatureStatus.NOT_FOUND) {
      Objects.checkFromIndexSize(0, layout.getFixedSize(), row.bytes().length);
      for (int column = 0; column < layout.getColumnCount(); column++) {
        var _ =
            layout.getType(column).isFixedWidth() ? null : layout.getValue(row.bytes(), 0, column);
      }
    }
  }

  /** Returns the values of the binding's key fields. A request view has none. */
  public Map<String, Object> decodeKey(LoggedRead.Row row) {
    Map<String, Object> fields = new LinkedHashMap<>();
    if (keyCodec != null) {
      List<?> parts = keyCodec.decode(row.key(), 0, row.key().length);
      IntStream.range(0, parts.size())
          .forEach(part -> fields.put(binding.keyFields().get(part), parts.get(part)));
    }
    return fields;
  }
}
