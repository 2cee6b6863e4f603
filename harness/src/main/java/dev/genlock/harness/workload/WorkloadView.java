package dev.genlock.harness.workload;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One view of a workload, with the source that only it reads. Each feature derives from the column
 * of the same index and name. The source may have further columns, and manifests may omit the last
 * features. Immutable.
 */
public final class WorkloadView {
  public static final String TIMESTAMP_FIELD = "event_time";

  private final WorkloadSpec spec;
  private final int index;
  private final String name;
  private final WorkloadEntity entity;
  private final WorkloadSpec.ViewGroup group;
  private final boolean streaming;
  private final int entityIndex;
  private final int featureCount;

  // The oracle reads these for every served row.
  final long seed;
  final long coverageThreshold;
  final int keyCount;
  final int nullThreshold;
  final int embeddingLength;
  final int servedFeatureCount;
  final ColumnKind[] kinds;
  final boolean[] transformed;

  /** For each served number column, a {@link #packNumberColumn} value. */
  final long[] numberColumns;

  /** The served columns that are not numbers. */
  final int[] otherColumns;

  WorkloadView(
      WorkloadSpec spec,
      int index,
      String name,
      WorkloadEntity entity,
      WorkloadSpec.ViewGroup group,
      boolean streaming,
      List<ColumnKind> kinds,
      RandomGenerator random) {
    this.spec = spec;
    this.index = index;
    this.name = name;
    this.entity = entity;
    this.group = group;
    this.streaming = streaming;
    featureCount = kinds.size();
    servedFeatureCount =
        Math.max(
            1, (int) Math.round(featureCount * (1 - spec.deployments().unusedFeatureFraction())));
    this.kinds = new ColumnKind[featureCount + spec.views().unusedColumnCount()];
    Arrays.setAll(this.kinds, column -> kinds.get(column % featureCount));
    entityIndex = entity.index();
    keyCount = entity.spec().keyCount();
    seed = random.nextLong();
    coverageThreshold = (long) (group.coverage() * Oracle.COVERAGE_SCALE);
    nullThreshold = (int) (spec.views().nullFraction() * Oracle.NULL_SCALE);
    embeddingLength = spec.views().embeddingLength();
    transformed = new boolean[this.kinds.length];
    for (int column = 0; column < featureCount; column++) {
      transformed[column] = column == 0 || random.nextDouble() < spec.views().transformedFraction();
    }
    numberColumns =
        IntStream.range(0, servedFeatureCount)
            .filter(column -> kinds.get(column).isNumber())
            .mapToLong(this::packNumberColumn)
            .toArray();
    otherColumns =
        IntStream.range(0, servedFeatureCount)
            .filter(column -> !kinds.get(column).isNumber())
            .toArray();
  }

  /**
   * From the top: the exponent bits of the scale, the column from bit 8, whether it is transformed,
   * and the shift.
   */
  private long packNumberColumn(int column) {
    return Double.doubleToRawLongBits(kinds[column].scale)
        | (long) column << 8
        | (transformed[column] ? 1 << 7 : 0)
        | kinds[column].hashShift;
  }

  /** Returns the index in {@link Workload#getViews}. */
  public int getIndex() {
    return index;
  }

  public String getName() {
    return name;
  }

  public String getSourceName() {
    return name + "_source";
  }

  public WorkloadEntity getEntity() {
    return entity;
  }

  public int getEntityIndex() {
    return entityIndex;
  }

  public WorkloadSpec.ViewGroup getGroup() {
    return group;
  }

  /** Returns whether the source receives writes after its initial load. */
  public boolean isStreaming() {
    return streaming;
  }

  public int getFeatureCount() {
    return featureCount;
  }

  /** Returns the number of leading features that manifests select. */
  public int getServedFeatureCount() {
    return servedFeatureCount;
  }

  /** Returns the number of values in a row of {@code generation}, which may be the source. */
  int getValueCount(int generation) {
    return generation == Oracle.SOURCE ? kinds.length : featureCount;
  }

  public ColumnKind getKind(int column) {
    return kinds[column];
  }

  public static String getColumnName(int column) {
    return "f" + column;
  }

  public SourceDefinition createSourceDefinition() {
    List<ColumnDefinition> columns = new ArrayList<>();
    for (int column = 0; column < kinds.length; column++) {
      columns.add(ColumnDefinition.of(getColumnName(column), kinds[column].getType()));
    }
    return new SourceDefinition(
        getSourceName(),
        entity.createDefinitions(),
        TIMESTAMP_FIELD,
        null,
        columns,
        InitialLoad.REQUIRED,
        toDuration(streaming ? spec.writes().maxLagSeconds() : 0),
        null,
        null);
  }

  /** Returns the definition that must be registered as number {@code generation}, from 1. */
  public ViewDefinition createViewDefinition(int generation) {
    List<FeatureDefinition> features = new ArrayList<>();
    for (int column = 0; column < featureCount; column++) {
      String columnName = getColumnName(column);
      String expression =
          transformed[column] ? kinds[column].formatExpression(columnName, generation) : null;
      features.add(FeatureDefinition.of(columnName, kinds[column].getType(), expression));
    }
    Duration maxStaleness = toDuration(spec.views().maxStalenessSeconds());
    return new ViewDefinition(name, createSourceDefinition(), features, maxStaleness, null, null);
  }

  /** Returns the references of the served features of {@code generation}. */
  Stream<String> formatReferences(int generation) {
    String prefix = name + "@" + generation + ":";
    return servedFeatureCount == featureCount
        ? Stream.of(prefix + "*")
        : IntStream.range(0, servedFeatureCount).mapToObj(column -> prefix + getColumnName(column));
  }

  private static @Nullable Duration toDuration(long seconds) {
    return seconds == 0 ? null : Duration.ofSeconds(seconds);
  }

  @Override
  public String toString() {
    return name;
  }
}
