package dev.genlock.harness.scenario;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.Operation.Evaluation;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.history.ValueOracle;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of a scenario and their oracle. Source values are a hash of the source, key and
 * both times of a row. Every generation computes different values, some rows hold nulls or make an
 * expression fail, and the string varies in length so that rows are reallocated.
 */
public final class ScenarioSchema implements ValueOracle {
  /** The number of features in each view. */
  static final int FEATURE_COUNT = 3;

  private static final int MAX_EXTENDED_GENERATION = 3;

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
          revision: %3$s%8$s
          columns:%9$s
            - {name: amount, type: int64}
            - {name: divisor, type: int64}
            - {name: label, type: string}
      views:
        - name: %4$s
          source: %2$s
          max_staleness: %5$s
          features:
            - {name: scaled, type: int64, expression: "%10$s * 1000 + %6$d%11$s"}
            - {name: quotient, type: int64, expression: "amount / divisor%11$s"}
            - {name: label, type: string%12$s}
      """;

  /** The request field of every request view. */
  static final String OFFSET_FIELD = "offset";

  @SuppressWarnings("InlineFormatString")
  private static final String REQUEST_DEFINITION =
      """
      request_views:
        - name: %s
          request: [{name: offset, type: int64}]
          inputs: {row: %s}
          features:
            - {name: sum, type: int64, expression: "row.scaled + request.offset * %d%s"}
            - {name: quotient, type: int64, expression: "row.quotient == null ? -1 : row.quotient"}
            - {name: label, type: string, expression: "row.label + string(request.offset)"}
      """;

  private final String prefix;
  private final List<View> views;
  private final View loadedView;
  private final List<View> dataViews;

  /** How the generations of a view relate to those of its source. */
  enum SourceKind {
    /** All use the source's only generation. */
    SHARED,
    /** Each has a source generation with another revision. */
    REVISED,
    /** The same, and the source needs an initial load. */
    LOADED,
    /** Every second one adds a column to the source, up to a limit. */
    EXTENDED
  }

  /**
   * A view of the scenario.
   *
   * @param maxStalenessSeconds 0 for never
   */
  record View(String name, String source, String entity, int maxStalenessSeconds, SourceKind kind) {
    GenerationName getSourceGeneration(int generation) {
      return new GenerationName(
          source,
          switch (kind) {
            case SHARED -> 1;
            case REVISED, LOADED -> generation;
            case EXTENDED -> Math.min(MAX_EXTENDED_GENERATION, (generation + 1) / 2);
          });
    }

    /**
     * Returns true if the expressions of {@code generation} read a string, which makes them derived
     * columns. Two consecutive generations do so and share one of their three columns; the third is
     * computed on read.
     */
    boolean storesFeatures(int generation) {
      int offset = maxStalenessSeconds > 0 || kind == SourceKind.LOADED ? 1 : 0;
      return (generation + offset) % 3 != 1;
    }

    /**
     * Returns whether each generation comes with one of a request view that reads it. The others
     * can be stopped without force, because no request view pins them.
     */
    boolean hasRequestView() {
      return maxStalenessSeconds > 0 || kind == SourceKind.REVISED || kind == SourceKind.EXTENDED;
    }

    String getRequestView() {
      return name + "_request";
    }

    String getKeyField() {
      return entity + "_id";
    }

    /** Returns the deployment that serves the first generation of a data view. */
    String getDeployment() {
      return name + "_model";
    }

    /** Returns the oldest generation that follows a source generation. */
    GenerationName getFirstGeneration(int sourceGeneration) {
      int generation = 1;
      while (getSourceGeneration(generation).number() < sourceGeneration) {
        generation++;
      }
      return new GenerationName(name, generation);
    }

    String getRevision(int sourceGeneration) {
      return "job-" + (kind == SourceKind.EXTENDED ? 1 : sourceGeneration);
    }

    /** Returns the columns that hold the amount: the first generation's, then the added ones. */
    List<String> listAmountColumns(int sourceGeneration) {
      return IntStream.rangeClosed(1, kind == SourceKind.EXTENDED ? sourceGeneration : 1)
          .mapToObj(number -> number == 1 ? "amount" : "amount_" + number)
          .toList();
    }

    /** Returns a row in the form that a source writer takes. */
    Map<String, @Nullable Object> createRow(int sourceGeneration, RowWrite row) {
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      fields.put(getKeyField(), row.key());
      fields.put("event_time", Timestamps.toInstant(row.eventTimeMicros()));
      fields.put("_created_time", Timestamps.toInstant(row.createdTimeMicros()));
      if (row.deleted()) {
        fields.put("_delete", true);
      } else {
        Columns columns = computeColumns(sourceGeneration, row);
        listAmountColumns(sourceGeneration).forEach(name -> fields.put(name, columns.amount));
        fields.put("divisor", columns.divisor);
        fields.put("label", columns.label);
      }
      return fields;
    }

    List<Map<String, @Nullable Object>> createRows(int sourceGeneration, List<RowWrite> rows) {
      return rows.stream().map(row -> createRow(sourceGeneration, row)).toList();
    }

    private Columns computeColumns(int sourceGeneration, RowWrite row) {
      SplittableRandom random =
          new SplittableRandom(
              combine(
                  source,
                  kind == SourceKind.EXTENDED ? 1 : sourceGeneration,
                  row.key(),
                  row.eventTimeMicros(),
                  row.createdTimeMicros()));
      return new Columns(
          random.nextInt(16) == 0 ? null : random.nextLong(1L << 40),
          random.nextInt(8),
          Integer.toHexString(random.nextInt()).repeat(1 + random.nextInt(6)));
    }
  }

  /** The values of a source row. */
  record Columns(@Nullable Long amount, long divisor, String label) {
    static Columns fromValues(Map<String, @Nullable Object> values) {
      return new Columns(
          (Long) values.get("amount"),
          (Long) Objects.requireNonNull(values.get("divisor")),
          String.valueOf(values.get("label")));
    }

    /** Returns the digest of the features that a view generation computes from them. */
    long computeDigest(int generation) {
      if (amount == null) {
        return combine(FeatureStatus.NULL, FeatureStatus.NULL, label);
      }
      Object quotient = divisor == 0 ? FeatureStatus.TRANSFORM_ERROR : amount / divisor;
      return combine(amount * 1000 + generation, quotient, label);
    }
  }

  /** Creates a schema whose names start with {@code prefix}, which must be new to the cluster. */
  public ScenarioSchema(String prefix) {
    this.prefix = prefix;
    views =
        List.of(
            createView("orders", "user_stats", "user", 0, SourceKind.SHARED),
            createView("session", "user_stats", "user", 3, SourceKind.SHARED),
            createView("demand", "zone_stats", "zone", 0, SourceKind.SHARED),
            createView("risk", "risk_scores", "user", 0, SourceKind.REVISED));
    loadedView = createView("history", "exports", "user", 0, SourceKind.LOADED);
    dataViews =
        List.of(
            createView("balance", "accounts", "account", 0, SourceKind.EXTENDED),
            createView("activity", "logins", "account", 2, SourceKind.EXTENDED));
  }

  String getPrefix() {
    return prefix;
  }

  private View createView(
      String name, String source, String entity, int maxStalenessSeconds, SourceKind kind) {
    return new View(
        prefix + "_" + name,
        prefix + "_" + source,
        prefix + "_" + entity,
        maxStalenessSeconds,
        kind);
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
    return getView(view)
        .computeColumns(getSource(view, generation).number(), row)
        .computeDigest(generation);
  }

  /** Returns the string that a row of a data view's source holds, and its view rows too. */
  public String computeLabel(GenerationName source, RowWrite row) {
    return dataViews.stream()
        .filter(view -> view.source.equals(source.name()))
        .findFirst()
        .orElseThrow()
        .computeColumns(source.number(), row)
        .label;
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

  /** Returns the views of the {@link DataActors}. They are not among {@link #getViews}. */
  List<View> getDataViews() {
    return dataViews;
  }

  View getView(String name) {
    for (List<View> group : List.of(views, dataViews, List.of(loadedView))) {
      for (View view : group) {
        if (view.name.equals(name)) {
          return view;
        }
      }
    }
    throw GenlockException.invalidArgument("the scenario has no view " + name);
  }

  /** Returns the name of a deployment. Number 0 admits its first manifest throughout. */
  public String getDeployment(int index) {
    return prefix + "_model_" + index;
  }

  /** Returns the deployment of the data view whose rows are never stale. */
  public String getDataDeployment() {
    return dataViews.getFirst().getDeployment();
  }

  /** Returns the features of the manifest that deployments start with. */
  List<String> getInitialFeatures() {
    return views.stream()
        .filter(view -> view.kind == SourceKind.SHARED)
        .map(view -> view.name + "@1:*")
        .toList();
  }

  /** Returns the definition file of one generation. */
  public String formatDefinition(String view, int generation) {
    return formatDefinition(getView(view), generation);
  }

  static String formatDefinition(View view, int generation) {
    return formatDefinition(view, generation, null);
  }

  static String formatDefinition(View view, int generation, @Nullable Duration retention) {
    int sourceGeneration = view.getSourceGeneration(generation).number();
    List<String> amountColumns = view.listAmountColumns(sourceGeneration);
    // A search needs a worker thread, and a concatenation does not.
    String storedLabel = generation % 2 == 0 ? "label + ''" : "label.contains('?') ? '' : label";
    return DEFINITION.formatted(
            view.entity,
            view.source,
            view.getRevision(sourceGeneration),
            view.name,
            view.maxStalenessSeconds == 0 ? "never" : view.maxStalenessSeconds + "s",
            generation,
            view.kind == SourceKind.LOADED ? "required" : "none",
            retention == null ? "" : "\n    retention: " + Durations.format(retention),
            amountColumns.stream()
                .skip(1)
                .map(name -> "\n      - {name: " + name + ", type: int64}")
                .collect(Collectors.joining()),
            amountColumns.getLast(),
            view.storesFeatures(generation) ? " + 0 * size(label)" : "",
            view.storesFeatures(generation) ? ", expression: \"" + storedLabel + "\"" : "")
        + (view.hasRequestView()
            ? REQUEST_DEFINITION.formatted(
                view.getRequestView(),
                view.name,
                generation,
                Evaluation.readsTime(generation) ? " + request.time.getMilliseconds()" : "")
            : "");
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
