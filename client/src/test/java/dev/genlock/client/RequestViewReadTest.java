package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.RequestViewDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBuilder;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RowLayout;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.transform.ViewChecker;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestViewReadTest extends ClientFixture {
  private static final String DEFINITION =
      """
      request_views:
        - name: context
          request: [{name: basket, type: float64}, {name: tags, type: list<string>}]
          inputs: {prep: prep@2, zone: zone@1}
          features:
            - {name: total, type: float64, expression: "request.basket + prep.minutes + zone.amount"}
            - {name: safe, type: float64, expression: "prep.minutes == null ? request.basket : 0.0"}
            - {name: tags, type: list<string>, expression: "request.tags + ['x']"}
            - {name: time, type: timestamp, expression: request.time}
      """;

  private final FeatureReader reader = openRequestReader(DEFINITION);

  /** Admits a manifest whose request view is generation 1 in its file, and 5 in the cluster. */
  private FeatureReader openRequestReader(String definition) {
    DefinitionLookup lookup =
        new DefinitionLookup() {
          @Override
          public EntityDefinition findEntity(String name) {
            return null;
          }

          @Override
          public SourceDefinition findSource(String name, Integer number) {
            return null;
          }

          @Override
          public FeatureView findView(String name, Integer number) {
            return cluster.getView(name + "@" + number).definition();
          }
        };
    RequestViewDefinition context =
        DefinitionParser.parse("f.yaml", definition)
            .resolveRequestViews(List.of(), lookup, ViewChecker::check)
            .get(0);
    Manifest own =
        ManifestBuilder.build(
            List.of("context@1:*", "prep@1:minutes"),
            name -> name.name().equals("context") ? context : cluster.views.get(name).definition(),
            false);
    cluster.admit("ranking", own, "prep@2", "zone@1", "prep@1");
    cluster.admittedRoutes.compute(
        new RouteKey("ranking", own.id()),
        (key, route) -> route.withRequestViewNumbers(List.of(5)));
    return awaitResult(connect().openReaderAsync("ranking", own));
  }

  private KeyBatch createKeys(long... restaurantIds) {
    return reader.convertKeys(
        Arrays.stream(restaurantIds)
            .mapToObj(id -> Map.of("restaurant_id", id, "zone_id", "north"))
            .toList(),
        Map.of("basket", 10, "tags", List.of("a")));
  }

  @Test
  void computesFromThePinnedGenerationAndReportsTheClustersNumber() {
    KeyBatch keys = createKeys(7, 7, 7, 8).setRequestField(2, "basket", 20.0);
    CompletableFuture<FeatureBatch> read = reader.getVectorsAsync(keys);
    keys.setRequestField("basket", -1.0);
    FeatureBatch batch = awaitResult(read);
    double[] values = new double[20];
    batch.copyTo(values, new boolean[20]);

    assertThat(IntStream.range(0, 4).mapToDouble(vector -> values[5 * vector]).toArray())
        .containsExactly(62, 62, 72, Double.NaN);
    FeatureVector vector = batch.getVector(0);
    assertThat(vector.getDouble(4)).isEqualTo(1);
    assertThat(vector.getValue(2)).isEqualTo(List.of("a", "x"));
    assertThat(vector.getGeneration(0)).isEqualTo(5);
    assertThat(vector.getLong(3))
        .isEqualTo(vector.getEventTimeMicros(3))
        .isCloseTo(loop.getTrueTimeMicros(), Offset.offset(100_000L));
    assertThat(vector.listInputs(0))
        .extracting(input -> input.generation() + " " + input.value())
        .containsExactly("prep@2 2.0", "zone@1 50.0");
    assertThat(vector.listInputs(4)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "NULL, PRESENT, NULL, PRESENT",
    "NULL, NOT_FOUND, NOT_FOUND, PRESENT",
    "NOT_FOUND, PRESENT, NOT_FOUND, PRESENT",
    "TRANSFORM_ERROR, NOT_FOUND, TRANSFORM_ERROR, TRANSFORM_ERROR",
    "TRANSFORM_ERROR, STALE, STALE, TRANSFORM_ERROR",
    "INCOMPLETE, TRANSFORM_ERROR, INCOMPLETE, INCOMPLETE",
    "TRANSFORM_ERROR, INCOMPLETE, INCOMPLETE, TRANSFORM_ERROR",
    "INCOMPLETE, STALE, STALE, INCOMPLETE",
    "STALE, NULL, STALE, STALE",
    "PRESENT, STALE, STALE, PRESENT"
  })
  void inputsPassOnTheirStatuses(
      FeatureStatus prep,
      FeatureStatus zone,
      FeatureStatus expectedTotal,
      FeatureStatus expectedSafe) {
    putRow("prep@2", 9L, prep);
    putRow("zone@1", "south", zone);

    FeatureVector vector =
        awaitResult(reader.getVectorsAsync(createKeys(9).setString(0, 1, "south"))).getVector(0);

    assertThat(List.of(vector.getStatus(0), vector.getStatus(1), vector.getStatus(2)))
        .containsExactly(expectedTotal, expectedSafe, FeatureStatus.PRESENT);
  }

  private void putRow(String generation, Object key, FeatureStatus status) {
    long ageMillis = status == FeatureStatus.STALE ? 2 * MAX_STALENESS_MILLIS : 0;
    switch (status) {
      case PRESENT, STALE -> cluster.putRow(generation, key, ageMillis, row -> row.setDouble(0, 1));
      case NULL, TRANSFORM_ERROR, INCOMPLETE ->
          cluster.putRow(generation, key, 0, row -> row.setMissing(0, status));
      case NOT_FOUND -> {}
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1_000_000, 1_000_000})
  void timeOnWhichTheClocksDisagreeIsNeverReturned(long errorMicros) {
    FeatureReader timeless = openRequestReader(DEFINITION.replace("request.time", "'null'"));
    cluster.clockErrorMicros = errorMicros;

    assertThat(awaitFailure(reader.getVectorsAsync(createKeys(7)), ErrorCode.CLOCK_SKEW))
        .hasMessageContaining("disagree on request.time for context");
    FeatureVector vector = awaitResult(timeless.getVectorsAsync(createKeys(7))).getVector(0);
    assertThat(vector.getDouble(0)).isEqualTo(62);
    assertThat(vector.getEventTimeMicros(0)).isEqualTo(FeatureVector.NO_EVENT_TIME);
  }

  @Test
  void omittedRequestFieldIsRefusedAndANullOneIsNull() {
    assertThat(awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.INVALID_ARGUMENT))
        .hasMessageContaining("request field basket");
    assertThatThrownBy(() -> createKeys(7).setRequestField("tip", 1))
        .hasMessageContaining("[basket, tags]");

    FeatureBatch batch =
        awaitResult(reader.getVectorsAsync(createKeys(7).setRequestField("basket", null)));

    assertThat(batch.getVector(0).getStatus(0)).isEqualTo(FeatureStatus.NULL);
    assertThat(awaitResult(reader.getVectorsAsync(createKeys())).getVectorCount()).isZero();
  }

  @Test
  void requestFieldWithTwoValuesIsRefused() {
    assertThatThrownBy(
            () ->
                reader.convertKeys(
                    List.of(Map.of("restaurant_id", 7, "zone_id", "north", "basket", 1)),
                    Map.of("basket", 10, "tags", List.of())))
        .hasMessageContaining("request field basket is in both the entity and the request");
  }

  @Test
  void errorShowsTheElementsOfAnArray() {
    assertThatThrownBy(() -> createKeys(7).setRequestField("basket", new double[] {1, 2}))
        .hasMessageContaining("[1.0, 2.0] is not a valid float64");
  }

  @Test
  void selectionNeedsOnlyTheFieldsOfItsViewsAndChecksTheGeneration() {
    FeatureReader stored = reader.select(List.of("prep:minutes"));
    assertThat(stored.getRequestFields()).isEmpty();
    assertThat(readVector(stored).getDouble(0)).isEqualTo(1);

    for (FeatureReader selected :
        List.of(
            reader.select(List.of("context@1:safe")),
            reader.selectByClusterNumbers(List.of("context@5:safe")))) {
      assertThat(awaitResult(selected.getVectorsAsync(createKeys(8))).getVector(0).getDouble(0))
          .isEqualTo(10);
    }
    assertThatThrownBy(() -> reader.select(List.of("context@2:safe")))
        .hasMessageContaining("outside manifest");
    assertThatThrownBy(() -> reader.select(List.of("zone:amount")))
        .hasMessageContaining("is not among those read");
    awaitFailure(
        reader.selectByClusterNumbers(List.of("context@1:safe")).getVectorsAsync(createKeys(7)),
        ErrorCode.GENERATION_NOT_IN_MANIFEST);
  }

  @Test
  void argumentsBeyondTheRowLimitFailOnlyTheirVector() {
    KeyBatch keys =
        createKeys(7, 7)
            .setRequestField(0, "tags", List.of("a".repeat(RowLayout.MAX_ROW_SIZE - 30)));

    FeatureBatch batch = awaitResult(reader.getVectorsAsync(keys));

    assertThat(batch.getVector(0).getStatus(2)).isEqualTo(FeatureStatus.TRANSFORM_ERROR);
    assertThat(batch.getVector(0).getDouble(0)).isEqualTo(62);
    assertThat(batch.getVector(1).getValue(2)).isEqualTo(List.of("a", "x"));
  }
}
