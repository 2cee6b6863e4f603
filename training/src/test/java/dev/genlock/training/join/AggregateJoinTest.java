package dev.genlock.training.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.core.definition.DefinitionDocument;
import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBuilder;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.location.DataLocation;
import dev.genlock.transform.ViewChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AggregateJoinTest {
  private static final String DEFINITIONS =
      """
      entities:
        - {name: customer, key: customer_id, type: int64}
        - {name: zone, key: zone_id, type: string}
      sources:
        - name: orders
          timestamp_field: event_time
          event_id: order_id
          groupings: [{entities: [customer], retention: 92d}, {entities: [zone], retention: 2h}]
          max_lag: 1m
          max_idle: 65m
          columns: [{name: order_id, type: int64}, {name: amount, type: float64}, {name: late, type: bool}]
      views:
        - name: c
          source: orders
          group_by: [customer]
          max_staleness: 2m
          features:
            - {name: count_1h, type: int64, function: count, window: 1h}
            - {name: sum_1h, type: float64, function: sum, expression: amount, window: 1h}
            - {name: max_1h, type: float64, function: max, expression: amount, window: 1h}
            - {name: late_90d, type: int64, function: count, filter: late, window: 90d, step: 1d}
        - name: z
          source: orders
          group_by: [zone]
          max_staleness: never
          features:
            - {name: customers, type: int64, function: distinct_count, expression: customer_id, window: 1h}
      request_views:
        - name: r
          inputs: {orders: c}
          features:
            - {name: twice, type: float64, expression: 2.0 * orders.sum_1h}
            - {name: late, type: int64, expression: orders.late_90d + 1}
      """;
  private static final String HEADER =
      "customer_id,zone_id,order_id,event_time,amount,late,_created_time,_delete\n";
  private static final String ORDERS =
      """
      7,a,1,2020-01-01 10:00:20,0.1,false,,
      7,a,2,2020-01-01 10:30:00,0.2,false,,
      7,a,2,2020-01-01 10:30:00,0.2,false,2020-01-01 10:31:00,
      7,a,3,2020-01-01 10:10:00,30.0,true,2020-01-01 10:40:00,
      7,a,3,2020-01-01 10:10:00,,,2020-01-01 10:50:00,true
      8,,4,2020-01-01 10:20:00,1.0,false,,
      9,a,5,2020-01-01 10:20:00,1.0,false,,
      """;
  private static final Instant MONTH_EARLIER = Instant.parse("2019-12-02T00:00:00Z");

  @TempDir private Path directory;

  @Test
  void misdatedEventCompletesNoWindow() throws Exception {
    String orders = ORDERS + "9,a,6,2009-01-01 00:03:00,1.0,false,,\n";

    assertThat(buildRows(orders, createLabels("10:35:00", "11:01:00"), null, "c@1:count_1h"))
        .containsExactly("INCOMPLETE", "1");
  }

  @Test
  void followsLateEventsReplaysAndRetractions() throws Exception {
    List<String> rows =
        buildRows(
            ORDERS,
            createLabels(
                "10:35:00", "10:45:00", "11:00:59", "11:01:00", "11:31:00", "11:37:00", "11:37:01"),
            MONTH_EARLIER,
            "c@1:count_1h",
            "c@1:sum_1h",
            "c@1:max_1h",
            "c@1:late_90d");

    assertThat(rows)
        .containsExactly(
            "2 0.3 0.2 INCOMPLETE",
            "3 30.3 30.0 INCOMPLETE",
            "2 0.3 0.2 INCOMPLETE",
            "1 0.2 0.2 INCOMPLETE",
            "0 0.0 NULL INCOMPLETE",
            "0 0.0 NULL INCOMPLETE",
            "STALE STALE STALE STALE");
  }

  @Test
  void startsTheHistoryAtItsOldestEventByDefault() throws Exception {
    assertThat(
            buildRows(
                ORDERS, createLabels("09:00:00", "11:00:59", "11:01:00"), null, "c@1:count_1h"))
        .containsExactly("INCOMPLETE", "INCOMPLETE", "1");
  }

  @Test
  void joinsOtherGroupingsAndRequestViews() throws Exception {
    List<String> rows =
        buildRows(
            ORDERS,
            createLabels("10:45:00", "11:25:00"),
            MONTH_EARLIER,
            "z@1:customers",
            "r@1:twice",
            "r@1:late");

    assertThat(rows).containsExactly("2 60.6 INCOMPLETE", "1 0.4 INCOMPLETE");
  }

  @Test
  void refusesARetractionWithANullKeyOfAJoinedGrouping() {
    String history = ORDERS + "9,,5,2020-01-01 10:20:00,,,2020-01-01 10:30:00,true\n";

    assertThatThrownBy(() -> buildRows(history, createLabels("10:45:00"), null, "z@1:customers"))
        .hasMessageContaining("field zone_id: it is null in a retraction");
  }

  @Test
  void refusesTwoEventsThatALaterGroupingCannotTellApart() throws Exception {
    String first = "7,a,5,2020-01-01 10:20:00,1.0,false,,\n";
    String second = "8,a,5,2020-01-01 10:20:00,1.0,false,,\n";
    String retraction = "7,a,5,2020-01-01 10:20:00,,,,true\n";
    String labels = createLabels("10:25:00");

    assertThatThrownBy(() -> buildRows(first + second, labels, MONTH_EARLIER, "z@1:customers"))
        .hasMessageContaining("order_id 5 at 2020-01-01T10:20:00Z for more than one");
    assertThat(buildRows(first + second, labels, MONTH_EARLIER, "c@1:count_1h"))
        .containsExactly("1");
    assertThat(buildRows(first + retraction + second, labels, MONTH_EARLIER, "z@1:customers"))
        .containsExactly("1");
  }

  @Test
  void refusesAnEventWithoutAnId() {
    assertThatThrownBy(
            () ->
                buildRows(
                    "7,a,,2020-01-01 10:00:20,0.1,false,,\n",
                    createLabels("10:45:00"),
                    null,
                    "c@1:count_1h"))
        .hasMessageContaining("history.csv")
        .hasMessageContaining("order_id");
  }

  @Test
  void matchesABruteForceCountOnRandomHistories() throws Exception {
    record Version(int customer, int id, long second, long createdSecond, boolean isDelete) {}
    SplittableRandom random = new SplittableRandom(1);
    List<Version> versions = new ArrayList<>();
    StringBuilder history = new StringBuilder();
    for (int index = 0; index < 3000; index++) {
      int id = random.nextInt(1000);
      long second = 100_000 + id * 7919L % 20_000;
      Version version =
          new Version(
              id % 5 * (id % 3), id, second, second + random.nextInt(4000), random.nextInt(4) == 0);
      if (versions.stream()
          .noneMatch(
              other -> other.id() == id && other.createdSecond() == version.createdSecond())) {
        versions.add(version);
        history.append(
            "%d,a,%d,%s,1.0,false,%s,%s\n"
                .formatted(
                    version.customer(),
                    id,
                    Instant.ofEpochSecond(second),
                    Instant.ofEpochSecond(version.createdSecond()),
                    version.isDelete()));
      }
    }
    StringBuilder labels = new StringBuilder();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      int customer = random.nextInt(10);
      long second = 100_000L + random.nextInt(22_000);
      labels.append("%d,a,%s\n".formatted(customer, Instant.ofEpochSecond(second)));
      Map<Integer, Version> winners = new HashMap<>();
      versions.stream()
          .filter(
              v ->
                  v.customer() == customer
                      && v.createdSecond() <= second
                      && v.second() >= (second - 3600) / 60 * 60)
          .forEach(
              v ->
                  winners.merge(
                      v.id(), v, (a, b) -> a.createdSecond() > b.createdSecond() ? a : b));
      expected.add(Long.toString(winners.values().stream().filter(v -> !v.isDelete()).count()));
    }

    assertThat(
            buildRows(history.toString(), labels.toString(), Watermark.BEGINNING, "c@1:count_1h"))
        .isEqualTo(expected);
  }

  private static String createLabels(String... times) {
    return List.of(times).stream()
        .map(time -> "7,a,2020-01-01 " + time + "\n")
        .collect(Collectors.joining());
  }

  /** Returns for each label its values, or their statuses if they have none. */
  private List<String> buildRows(
      String history, String labels, Instant completeSince, String... features)
      throws IOException, SQLException {
    Manifest manifest = createManifest(features);
    Path output = directory.resolve("output.parquet");
    Path historyFile = Files.writeString(directory.resolve("history.csv"), HEADER + history);
    TrainingSetBuilder.build(
        new TrainingSetRequest(
            manifest,
            Files.writeString(
                    directory.resolve("labels.csv"), "customer_id,zone_id,event_time\n" + labels)
                .toString(),
            "event_time",
            Map.of(
                new GenerationName("orders", 1),
                new TrainingSetRequest.History(
                    List.of(historyFile.toString()), List.of(), List.of(), null, completeSince)),
            null,
            null,
            FileOptions.DEFAULT,
            DataLocation.of(output),
            DataLocation.of(directory.resolve("output.json"))));
    String columns =
        manifest.features().stream()
            .map(feature -> "coalesce(\"%1$s\"::VARCHAR, \"%1$s:status\")".formatted(feature))
            .collect(Collectors.joining(", "));
    List<String> rows = new ArrayList<>();
    try (DuckDatabase database = new DuckDatabase()) {
      database.runQuery(
          "SELECT concat_ws(' ', %s) FROM read_parquet(%s)"
              .formatted(columns, DuckDatabase.quotePath(output)),
          row -> rows.add(row.getString(1)));
    }
    return rows;
  }

  private static Manifest createManifest(String... features) {
    DefinitionDocument document = DefinitionParser.parse("features.yaml", DEFINITIONS);
    List<ViewDefinition> views =
        document.resolve(DefinitionLookup.EMPTY).views().stream()
            .map(ViewAggregator::check)
            .toList();
    Map<String, FeatureView> viewsByName = new HashMap<>();
    views.forEach(view -> viewsByName.put(view.name(), view));
    document
        .resolveRequestViews(views, DefinitionLookup.EMPTY, ViewChecker::check)
        .forEach(view -> viewsByName.put(view.name(), view));
    Manifest manifest =
        ManifestBuilder.build(List.of(features), name -> viewsByName.get(name.name()), false);
    List<ViewBinding> bindings = new ArrayList<>();
    for (ViewBinding binding : manifest.views()) {
      AcceptedGeneration trained = binding.getTrainedGeneration();
      bindings.add(
          new ViewBinding(
              binding.alias(),
              binding.view(),
              binding.keyFields(),
              List.of(
                  new AcceptedGeneration(
                      1, trained.fingerprint(), trained.definition(), 1, false))));
    }
    return new Manifest(manifest.id(), manifest.features(), bindings, manifest.requestViews());
  }
}
