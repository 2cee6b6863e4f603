package dev.genlock.harness.scenario;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.history.ValueOracle;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of a scenario and their oracle. Source values are a hash of the source, key and
 * both times of a row. Every generation computes different values, some rows hold nulls or make an
 * expression fail, and the string varies in length so that rows are reallocated.
 */
public final class ScenarioSchema implements ValueOracle {
  /** The number of features in each view. */
  static final int FEATURE_COUNT = 3;

  @SuppressWarnings("InlineFormatString")
  private static final String DEFINITION =
      """
      entities:
        - {name: %1$s, key: %1$s_id, type: int64}
      sources:
        - name: %2$s
          entities: [%1$s]
          timestamp_field: event_time
          initial_load: %7$s
          max_lag: never
          revision: %3$s
          columns:
            - {name: amount, type: int64}
            - {name: divisor, type: int64}
            - {name: label, type: string}
      views:
        - name: %4$s
          source: %2$s
          max_staleness: %5$s
          features:
            - {name: scaled, type: int64, expression: "amount * 1000 + %6$d"}
            - {name: quotient, type: int64, expression: "amount / divisor"}
            - {name: label, type: string}
      """;

  private final String prefix;
  private final List<View> views;
  private final View loadedView;

  /**
   * A view of the scenario.
   *
   * @param maxStalenessSeconds 0 for never
   * @param revised whether each generation has its own generation of the source
   * @param loaded whether the source needs an initial load
   */
  record View(
      String name,
      String source,
      String entity,
      int maxStalenessSeconds,
      boolean revised,
      boolean loaded) {
    View(String name, String source, String entity, int maxStalenessSeconds, boolean revised) {
      this(name, source, entity, maxStalenessSeconds, revised, false);
    }

    GenerationName getSourceGeneration(int generation) {
      return new GenerationName(source, revised ? generation : 1);
    }

    String getKeyField() {
      return entity + "_id";
    }
  }

  private record Columns(@Nullable Long amount, long divisor, String label) {}

  /** Creates a schema whose names start with {@code prefix}, which must be new to the cluster. */
  public ScenarioSchema(String prefix) {
    this.prefix = prefix;
    views =
        List.of(
            new View(prefix + "_orders", prefix + "_user_stats", prefix + "_user", 0, false),
            new View(prefix + "_session", prefix + "_user_stats", prefix + "_user", 3, false),
            new View(prefix + "_demand", prefix + "_zone_stats", prefix + "_zone", 0, false),
            new View(prefix + "_risk", prefix + "_risk_scores", prefix + "_user", 0, true));
    loadedView =
        new View(prefix + "_history", prefix + "_exports", prefix + "_user", 0, true, true);
  }

  @Override
  public GenerationName getSource(String view, int generation) {
    return getView(view).getSourceGeneration(generation);
  }

  @Override
  public long getMaxStalenessMicros(String view, int generation) {
    int seconds = getView(view).maxStalenessSeconds;
    return seconds == 0 ? Long.MAX_VALUE : seconds * 1_000_000L;
  }

  @Override
  public long computeDigest(String view, int generation, RowWrite row) {
    Columns columns = computeColumns(getSource(view, generation), row);
    Long amount = columns.amount;
    if (amount == null) {
      return combine(FeatureStatus.NULL, FeatureStatus.NULL, columns.label);
    }
    Object quotient =
        columns.divisor == 0 ? FeatureStatus.TRANSFORM_ERROR : amount / columns.divisor;
    return combine(amount * 1000 + generation, quotient, columns.label);
  }

  /** Returns the digest of one returned row, given the status and value at each feature index. */
  public static long computeDigest(
      IntFunction<FeatureStatus> getStatus, IntFunction<@Nullable Object> getValue) {
    Object[] features = new Object[FEATURE_COUNT];
    for (int i = 0; i < FEATURE_COUNT; i++) {
      Object value = getValue.apply(i);
      features[i] = value == null ? getStatus.apply(i) : value;
    }
    return combine(features);
  }

  List<View> getViews() {
    return views;
  }

  /** Returns the view that only the loader uses. It is not among {@link #getViews}. */
  View getLoadedView() {
    return loadedView;
  }

  View getView(String name) {
    if (loadedView.name.equals(name)) {
      return loadedView;
    }
    for (View view : views) {
      if (view.name.equals(name)) {
        return view;
      }
    }
    throw GenlockException.invalidArgument("the scenario has no view " + name);
  }

  /** Returns the name of a deployment. Number 0 admits its first manifest throughout. */
  public String getDeployment(int index) {
    return prefix + "_model_" + index;
  }

  /** Returns the features of the manifest that deployments start with. */
  List<String> getInitialFeatures() {
    return views.stream().filter(view -> !view.revised).map(view -> view.name + "@1:*").toList();
  }

  static String getRevision(GenerationName source) {
    return "job-" + source.number();
  }

  /** Returns the definition file of one generation. */
  public String formatDefinition(String view, int generation) {
    return formatDefinition(getView(view), generation);
  }

  static String formatDefinition(View view, int generation) {
    return DEFINITION.formatted(
        view.entity,
        view.source,
        getRevision(view.getSourceGeneration(generation)),
        view.name,
        view.maxStalenessSeconds == 0 ? "never" : view.maxStalenessSeconds + "s",
        generation,
        view.loaded ? "required" : "none");
  }

  /** Returns a row in the form that a source writer takes. */
  static Map<String, @Nullable Object> createRow(
      GenerationName source, String keyField, RowWrite row) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put(keyField, row.key());
    fields.put("event_time", Instant.EPOCH.plus(row.eventTimeMicros(), ChronoUnit.MICROS));
    fields.put("_created_time", Instant.EPOCH.plus(row.createdTimeMicros(), ChronoUnit.MICROS));
    if (row.deleted()) {
      fields.put("_delete", true);
    } else {
      Columns columns = computeColumns(source, row);
      fields.put("amount", columns.amount);
      fields.put("divisor", columns.divisor);
      fields.put("label", columns.label);
    }
    return fields;
  }

  private static Columns computeColumns(GenerationName source, RowWrite row) {
    SplittableRandom random =
        new SplittableRandom(
            combine(
                source.name(),
                source.number(),
                row.key(),
                row.eventTimeMicros(),
                row.createdTimeMicros()));
    return new Columns(
        random.nextInt(16) == 0 ? null : random.nextLong(1L << 40),
        random.nextInt(8),
        Integer.toHexString(random.nextInt()).repeat(1 + random.nextInt(6)));
  }

  /** Returns the digest of values, in which a status stands for a missing one. */
  static long combine(Object... values) {
    long digest = 0;
    for (Object value : values) {
      long hash = value instanceof Number number ? number.longValue() : value.toString().hashCode();
      digest = Long.rotateLeft((digest ^ hash) * 0x9E3779B97F4A7C15L, 29);
    }
    return digest;
  }
}
