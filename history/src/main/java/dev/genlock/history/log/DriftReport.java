package dev.genlock.history.log;

import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.NumberDecoder;
import dev.genlock.protocol.serving.LoggedRead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the logged values of each feature and generation with a reference.
 *
 * @param driftedFeatureCount the features whose index exceeds {@link #MAX_STABILITY_INDEX}
 */
public record DriftReport(
    String deployment, long vectorCount, int driftedFeatureCount, List<Feature> features) {
  /** The customary bound of a significant change. */
  public static final double MAX_STABILITY_INDEX = 0.25;

  private static final int MIN_VALUE_COUNT = 20;

  /** What a feature was compared with. */
  public enum Reference {
    /** A training set. */
    BASELINE,
    /** The reads that were logged before the period. */
    EARLIER_READS,
    /** The older half of the period's reads, if there is nothing else. */
    FIRST_HALF,
    /** Either side has too few values. */
    NONE
  }

  /**
   * {@code psi} is null if {@code reference} is NONE, and the medians also if the feature is no
   * number.
   */
  public record Feature(
      String name,
      int generation,
      Reference reference,
      @Nullable Double psi,
      boolean drifted,
      long valueCount,
      long referenceValueCount,
      @Nullable Double median,
      @Nullable Double referenceMedian,
      Map<FeatureStatus, Long> statusCounts) {}

  private record Key(String name, String fingerprint) {}

  private record Values(int generation, boolean isNumber, Distribution.Builder builder) {}

  /** {@code recent} is in order of time. */
  public static DriftReport compare(
      String deployment,
      List<ServedRead> recent,
      List<ServedRead> earlier,
      @Nullable Baseline baseline) {
    Map<Key, Distribution> trained = new HashMap<>();
    if (baseline != null) {
      baseline
          .features()
          .forEach(
              feature ->
                  trained.put(
                      new Key(feature.name(), feature.fingerprint()), feature.distribution()));
    }
    Map<Key, Values> before = collectValues(earlier);
    int middle = recent.size() / 2;
    Map<Key, Values> firstHalf = collectValues(recent.subList(0, middle));
    Map<Key, Values> secondHalf = collectValues(recent.subList(middle, recent.size()));
    List<Feature> features = new ArrayList<>();
    collectValues(recent)
        .forEach(
            (key, values) -> {
              Distribution all = values.builder.build();
              features.add(
                  Stream.of(
                          compareFeature(key, values, Reference.BASELINE, all, trained.get(key)),
                          compareFeature(
                              key,
                              values,
                              Reference.EARLIER_READS,
                              all,
                              findDistribution(before, key)),
                          compareFeature(
                              key,
                              values,
                              Reference.FIRST_HALF,
                              findDistribution(secondHalf, key),
                              findDistribution(firstHalf, key)))
                      .flatMap(Optional::stream)
                      .findFirst()
                      .orElse(
                          new Feature(
                              key.name,
                              values.generation,
                              Reference.NONE,
                              null,
                              false,
                              all.countValues(),
                              0,
                              null,
                              null,
                              all.statusCounts())));
            });
    return new DriftReport(
        deployment,
        recent.stream().mapToLong(served -> served.read().vectors().size()).sum(),
        (int) features.stream().filter(Feature::drifted).count(),
        features);
  }

  private static @Nullable Distribution findDistribution(Map<Key, Values> valuesByKey, Key key) {
    Values values = valuesByKey.get(key);
    return values == null ? null : values.builder.build();
  }

  private static Optional<Feature> compareFeature(
      Key key,
      Values values,
      Reference kind,
      @Nullable Distribution current,
      @Nullable Distribution reference) {
    if (current == null
        || reference == null
        || Math.min(current.countValues(), reference.countValues()) < MIN_VALUE_COUNT) {
      return Optional.empty();
    }
    double index = current.computeStabilityIndex(reference);
    return Optional.of(
        new Feature(
            key.name,
            values.generation,
            kind,
            index,
            index > MAX_STABILITY_INDEX,
            current.countValues(),
            reference.countValues(),
            values.isNumber ? current.findMedian() : null,
            values.isNumber ? reference.findMedian() : null,
            current.statusCounts()));
  }

  private static Map<Key, Values> collectValues(List<ServedRead> reads) {
    Map<Key, Values> valuesByKey = new LinkedHashMap<>();
    Map<ServedView, List<Values>> valuesByView = new HashMap<>();
    for (ServedRead served : reads) {
      for (int index = 0; index < served.views().size(); index++) {
        ServedView view = served.views().get(index);
        List<Values> columns =
            valuesByView.computeIfAbsent(
                view,
                _ ->
                    view.isInput()
                        ? List.of()
                        : view.featureNames.stream()
                            .map(
                                name ->
                                    valuesByKey.computeIfAbsent(
                                        new Key(view.formatFeature(name), view.fingerprint),
                                        _ ->
                                            new Values(
                                                view.generation,
                                                NumberDecoder.isNumeric(
                                                    view.layout.getType(view.getColumn(name))),
                                                new Distribution.Builder())))
                            .toList());
        for (LoggedRead.Vector vector : served.read().vectors()) {
          LoggedRead.Row row = vector.rows().get(index);
          for (int column = 0; column < columns.size(); column++) {
            String name = view.featureNames.get(column);
            columns
                .get(column)
                .builder
                .addValue(view.getStatus(row, name), view.getValue(row, name));
          }
        }
      }
    }
    return valuesByKey;
  }
}
