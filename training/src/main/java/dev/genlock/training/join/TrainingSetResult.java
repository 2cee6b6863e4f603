package dev.genlock.training.join;

import dev.genlock.core.row.FeatureStatus;
import java.util.List;
import java.util.Map;

/** A summary of a written training set. */
public record TrainingSetResult(
    long rowCount,
    long historyRowCount,
    String manifest,
    List<Feature> features,
    List<String> warnings) {
  /** One feature column, and how many of its rows have each status. */
  public record Feature(String name, int generation, Map<FeatureStatus, Long> statusCounts) {}
}
