package dev.genlock.training.join;

import static java.util.stream.Collectors.joining;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBinding;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RowLayout;
import dev.genlock.history.log.Baseline;
import dev.genlock.history.log.Distribution;
import dev.genlock.ingest.file.DuckDatabase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values and statuses of the features that a manifest selects from one view of any kind. */
final class ViewColumns {
  private static final FeatureStatus[] STATUSES = FeatureStatus.values();
  private static final String STATUS_NAMES =
      Arrays.stream(STATUSES).map(status -> "'" + status + "'").collect(joining(", ", "[", "]"));

  private final TableWriter.Schema schema;
  private final int generation;
  private final RowLayout layout;
  private final List<String> featureNames;
  private final int[] columns;
  private final String fingerprint;
  private final List<Distribution.Builder> distributions;
  private final List<String> expressions;
  private long byteCount;

  /** Selects the features of {@code manifest} that belong to {@code binding}. */
  ViewColumns(
      String table, Manifest manifest, ManifestBinding binding, int generation, RowLayout layout) {
    this.generation = generation;
    this.layout = layout;
    featureNames =
        manifest.features().stream()
            .filter(
                feature ->
                    feature.view().equals(binding.view())
                        && Objects.equals(feature.alias(), binding.alias()))
            .map(ManifestFeature::name)
            .toList();
    columns =
        featureNames.stream().mapToInt(binding.getTrainedDefinition()::findFeatureIndex).toArray();
    fingerprint = Objects.requireNonNull(binding.getFingerprintsByNumber().get(generation));
    distributions = Stream.generate(Distribution.Builder::new).limit(columns.length).toList();
    List<ValueType> types = new ArrayList<>();
    for (int column : columns) {
      types.addAll(List.of(layout.getType(column), ValueType.INT32));
    }
    schema = TableWriter.Schema.create(table, types, 2 * manifest.features().size());
    expressions = schema.listExpressions();
  }

  /**
   * Writes a table that has a value column and a status column for each feature.
   *
   * @param computeRow returns the status of the row with an index, which {@code getRow} then
   *     returns
   */
  void writeTable(
      DuckDatabase database,
      int rowCount,
      IntFunction<FeatureStatus> computeRow,
      Supplier<byte[]> getRow)
      throws SQLException {
    @Nullable Object[] values = new Object[schema.types().size()];
    try (TableWriter writer = new TableWriter(database, schema)) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        FeatureStatus rowStatus = computeRow.apply(rowIndex);
        decodeRow(getRow.get(), rowStatus, values);
        writer.appendRow(values);
      }
      byteCount = writer.getByteCount();
    }
  }

  private void decodeRow(byte[] row, FeatureStatus rowStatus, @Nullable Object[] values) {
    boolean fresh = rowStatus == FeatureStatus.PRESENT;
    for (int index = 0; index < columns.length; index++) {
      FeatureStatus status = fresh ? layout.getStatus(row, 0, columns[index]) : rowStatus;
      values[2 * index] = fresh ? layout.getValue(row, 0, columns[index]) : null;
      values[2 * index + 1] = status.ordinal();
      distributions.get(index).addValue(status, values[2 * index]);
    }
  }

  /** Returns the estimated size of the written table. */
  long getByteCount() {
    return byteCount;
  }

  List<String> getFeatureNames() {
    return featureNames;
  }

  String getTable() {
    return schema.table();
  }

  Selection.Column selectValue(ManifestFeature feature) {
    return new Selection.Column(
        feature.toString(), expressions.get(2 * featureNames.indexOf(feature.name())));
  }

  Selection.Column selectStatus(ManifestFeature feature) {
    int column = 2 * featureNames.indexOf(feature.name()) + 1;
    return new Selection.Column(
        feature + ":status", "%s[%s + 1]".formatted(STATUS_NAMES, expressions.get(column)));
  }

  TrainingSetResult.Feature summarize(ManifestFeature feature) {
    return new TrainingSetResult.Feature(
        feature.toString(), generation, getDistribution(feature).statusCounts());
  }

  /** Leaves out the INCOMPLETE rows, which a model is not trained on. */
  Baseline.Feature createBaseline(ManifestFeature feature) {
    Distribution distribution = getDistribution(feature);
    distribution.statusCounts().remove(FeatureStatus.INCOMPLETE);
    return new Baseline.Feature(feature.toString(), fingerprint, distribution);
  }

  private Distribution getDistribution(ManifestFeature feature) {
    return distributions.get(featureNames.indexOf(feature.name())).build();
  }

  RowLayout getLayout() {
    return layout;
  }
}
