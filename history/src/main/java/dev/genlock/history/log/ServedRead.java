package dev.genlock.history.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.client.FeatureVector;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBinding;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RequestFieldCodec;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.serving.LoggedRead;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A logged read with its manifest, and the definition of each of its views. */
public record ServedRead(Manifest manifest, LoggedRead read, List<ServedView> views) {
  /** The reply of {@code log get} for one read. The lists of a vector follow {@code features}. */
  public record Description(
      Instant time,
      String manifest,
      long epoch,
      List<Feature> features,
      List<VectorDescription> vectors) {}

  public record Feature(
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String alias,
      String view,
      String name,
      int generation) {}

  public record VectorDescription(
      Map<String, Object> keys,
      Map<String, @Nullable Object> request,
      List<@Nullable Object> values,
      List<FeatureStatus> statuses,
      List<@Nullable Instant> eventTimes) {}

  /** Returns the index among the views of the binding with this alias and view, or -1. */
  public int findViewIndex(@Nullable String alias, String view) {
    for (int index = 0; index < views.size(); index++) {
      ManifestBinding binding = views.get(index).binding;
      if (binding.view().equals(view) && Objects.equals(binding.alias(), alias)) {
        return index;
      }
    }
    return -1;
  }

  public Map<String, Object> decodeKeys(LoggedRead.Vector vector) {
    Map<String, Object> keys = new LinkedHashMap<>();
    IntStream.range(0, views.size())
        .forEach(index -> keys.putAll(views.get(index).decodeKey(vector.rows().get(index))));
    return keys;
  }

  public Description describe() {
    List<Feature> features = new ArrayList<>();
    List<Integer> viewIndexes = new ArrayList<>();
    for (ManifestFeature feature : manifest.features()) {
      int index = findViewIndex(feature.alias(), feature.view());
      if (index >= 0 && views.get(index).hasFeature(feature.name())) {
        features.add(
            new Feature(
                feature.alias(), feature.view(), feature.name(), views.get(index).generation));
        viewIndexes.add(index);
      }
    }
    Map<String, RowLayout> fieldLayouts = new HashMap<>();
    Manifest.listRequestFields(manifest.requestViews())
        .forEach(field -> fieldLayouts.put(field.name(), new RequestFieldCodec(field).getLayout()));
    List<VectorDescription> vectors = new ArrayList<>();
    for (LoggedRead.Vector vector : read.vectors()) {
      VectorDescription description =
          new VectorDescription(
              decodeKeys(vector),
              new LinkedHashMap<>(),
              new ArrayList<>(),
              new ArrayList<>(),
              new ArrayList<>());
      for (int index = 0; index < read.requestFields().size(); index++) {
        String name = read.requestFields().get(index);
        description.request.put(
            name,
            Objects.requireNonNull(fieldLayouts.get(name), name)
                .getValue(vector.requestValues().get(index), 0, 0));
      }
      for (int index = 0; index < features.size(); index++) {
        ServedView view = views.get(viewIndexes.get(index));
        LoggedRead.Row row = vector.rows().get(viewIndexes.get(index));
        description.values.add(view.getValue(row, features.get(index).name));
        description.statuses.add(view.getStatus(row, features.get(index).name));
        long eventMicros =
            row.status() == FeatureStatus.NOT_FOUND
                ? FeatureVector.NO_EVENT_TIME
                : RowHeader.getEventTimeMicros(row.bytes(), 0);
        description.eventTimes.add(
            eventMicros == FeatureVector.NO_EVENT_TIME ? null : Timestamps.toInstant(eventMicros));
      }
      vectors.add(description);
    }
    return new Description(
        Timestamps.toInstant(read.timeMicros()), manifest.id(), read.epoch(), features, vectors);
  }
}
