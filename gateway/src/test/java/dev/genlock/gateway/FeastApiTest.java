package dev.genlock.gateway;

import static dev.genlock.gateway.GatewayFixture.parseLiteral;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.linecorp.armeria.client.grpc.GrpcClients;
import dev.genlock.gateway.GatewayFixture.Reply;
import dev.genlock.gateway.feast.proto.FieldStatus;
import dev.genlock.gateway.feast.proto.GetOnlineFeaturesRequest;
import dev.genlock.gateway.feast.proto.GetOnlineFeaturesResponse;
import dev.genlock.gateway.feast.proto.RepeatedValue;
import dev.genlock.gateway.feast.proto.ServingServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Checks Feast's protocol on the wire. Tests that write use keys of their own. */
@Tag("slow")
class FeastApiTest {
  private static final String DEFINITIONS =
      """
      entities: [{name: shop, key: shop_id, type: int64}]
      sources:
        - {name: stats, entities: [shop], timestamp_field: at, initial_load: none, max_lag: never,
           columns: [{name: count, type: int64}]}
        - {name: revised, entities: [shop], timestamp_field: at, initial_load: none, max_lag: never,
           revision: job-7, columns: [{name: count, type: int64}]}
        - {name: typed, entities: [], timestamp_field: at, initial_load: none, max_lag: never,
           columns: COLUMNS}
      views:
        - {name: shops, source: stats, max_staleness: 36500d,
           features: [{name: ratio, type: int64, expression: 60 / count}]}
        - {name: revised_shops, source: revised, max_staleness: never,
           features: [{name: count, type: int64}]}
        - {name: types, source: typed, max_staleness: never, features: COLUMNS}
      """
          .replace(
              "COLUMNS",
              """
              [{name: b, type: bool}, {name: i, type: int32}, {name: f, type: float32}, \
              {name: d, type: float64}, {name: s, type: string}, {name: y, type: bytes}, \
              {name: t, type: timestamp}, {name: lf, type: list<float32>}, \
              {name: lt, type: list<timestamp>}, {name: ls, type: list<string>}]""");

  private static GatewayFixture gateway;
  private static String firstManifest;
  private static String secondManifest;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    gateway = new GatewayFixture(directory);
    gateway.post("/v1/definitions", DEFINITIONS).expectSuccess();
    gateway.post("/v1/definitions", DEFINITIONS.replace("60 /", "120 /")).expectSuccess();
    gateway.waitUntilReady("shops", 1);
    gateway.waitUntilReady("shops", 2);
    gateway.waitUntilReady("types", 1);
    push(
            "stats/1",
            "'shop_id':[1,2,3,4],'count':[6,null,6,0],'at':['2020-01-02 03:04:05.678',"
                + "'2020-01-02T04:04:05+01:00','1900-01-01','2020-01-02T03:04:05.000001']")
        .expectSuccess();
    push(
            "typed/1",
            "'at':['2020-01-02'],'b':[true],'i':[-5],'f':[0.1],'d':['NaN'],'s':['\\'é\\n'],"
                + "'y':['AQI='],'t':['1970-01-01T00:01:00.9Z'],'lf':[[0.5,0.1]],"
                + "'lt':[['1970-01-01T00:00:07Z']],'ls':[[]]")
        .expectSuccess();
    firstManifest = promote("'shops@1:ratio','origin=shops@1:ratio','types@1:*'");
    secondManifest = promote("'shops@2:ratio'");
  }

  @AfterAll
  static void stopCluster() {
    gateway.close();
  }

  @Test
  void responseEchoesKeysAndHasNoValueUnlessPresent() {
    JsonNode reply =
        read("{'features':['shops:ratio'],'entities':{'shop_id':['1',2,3,4,5],'x':[0,0,0,0,0]}}")
            .expectSuccess();

    assertEquals(parseLiteral("{'feature_names':['shop_id','ratio']}"), reply.path("metadata"));
    assertEquals(parseLiteral("[1,2,3,4,5]"), reply.at("/results/0/values"));
    assertEquals("PRESENT", reply.at("/results/0/statuses/4").asString());
    assertEquals("1970-01-01T00:00:00Z", reply.at("/results/0/event_timestamps/4").asString());
    assertEquals(
        parseLiteral(
            """
            {'generation':1,'values':[10,null,null,null,null],
             'statuses':['PRESENT','NULL_VALUE','OUTSIDE_MAX_AGE','INVALID','NOT_FOUND'],
             'event_timestamps':['2020-01-02T03:04:05.678Z','2020-01-02T03:04:05Z',
               '1900-01-01T00:00:00Z','2020-01-02T03:04:05.000001Z','1970-01-01T00:00:00Z']}"""),
        reply.at("/results/1"));
  }

  /** The sizes are below both limits of a read on the event loop, above one, and above both. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3000, 20_000})
  void repeatedReadOfAnySizeReturnsEveryRow(int rowCount) {
    String keys = String.join(",", Collections.nCopies(rowCount, "1"));
    for (int attempt = 0; attempt < 2; attempt++) {
      JsonNode reply =
          read("{'features':['shops:ratio'],'entities':{'shop_id':[" + keys + "]}}")
              .expectSuccess();

      assertThat(reply.at("/results/1/values").values().stream().map(JsonNode::asInt))
          .isEqualTo(Collections.nCopies(rowCount, 10));
    }
  }

  @Test
  void eachUrlReadsItsOwnGeneration() {
    String body =
        "{'feature_service':'eta','features':['ignored'],'entities':{'shop_id':[1]},"
            + "'include_feature_view_version_metadata':true}";
    JsonNode reply =
        gateway.post("/feast/eta/" + secondManifest + "/get-online-features", body).expectSuccess();

    assertEquals(20, reply.at("/results/1/values/0").asInt());
    assertEquals(
        parseLiteral("[{'name':'shops','version':2}]"),
        reply.at("/metadata/feature_view_metadata"));
    assertEquals(10, readRatio(1).asInt());
    gateway
        .post("/feast/other/" + secondManifest + "/get-online-features", "{'entities':{}}")
        .expectError(409, "MANIFEST_NOT_ADMITTED", "other");
    gateway
        .post("/feast/get-online-features", body)
        .expectError(400, "INVALID_ARGUMENT", "not bound to a manifest");
  }

  @Test
  void fullNamesKeepVersionsAndAliases() {
    JsonNode reply =
        read("{'features':['shops@V1:ratio','shops@latest:ratio','origin:ratio'],"
                + "'full_feature_names':true,'entities':{'shop_id':[1],'origin_shop_id':[5]}}")
            .expectSuccess();

    assertEquals(
        parseLiteral(
            "['shop_id','origin_shop_id','shops@v1__ratio','shops__ratio','origin__ratio']"),
        reply.at("/metadata/feature_names"));
    assertEquals(10, reply.at("/results/3/values/0").asInt());
    assertEquals("NOT_FOUND", reply.at("/results/4/statuses/0").asString());
  }

  @Test
  void valuesHaveFeastsJsonForms() {
    JsonNode reply =
        read("{'features':['types:b','types:i','types:f','types:d','types:s','types:y','types:t',"
                + "'types:lf','types:lt','types:ls'],'entities':{'__dummy_id':['']}}")
            .expectSuccess();

    assertThat(reply.path("results").values().stream().map(column -> column.at("/values/0")))
        .containsExactlyElementsOf(
            parseLiteral(
                "['',true,-5,0.10000000149011612,'NaN','\\'é\\n','AQI=',60,"
                    + "[0.5,0.10000000149011612],[7],[]]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'features':['shops@v2:ratio']|'shop_id':[1]|409|GENERATION_NOT_IN_MANIFEST|shops@2
          'features':['shops:ratio'],'sequence_length':2|'shop_id':[1]|400|INVALID_ARGUMENT|one row
          'features':['shops:ratio'],'sequence_offset':1|'shop_id':[1]|400|INVALID_ARGUMENT|one row
          'features':['shops:other']|'shop_id':[1]|400|INVALID_ARGUMENT|shops:other
          'features':['shops@1:ratio']|'shop_id':[1]|400|INVALID_ARGUMENT|view@vN:feature
          'features':[null]|'shop_id':[1]|400|INVALID_ARGUMENT|features contains null
          'features':['shops:ratio','origin:ratio']|'shop_id':[1]|400|INVALID_ARGUMENT|full_feature
          'feature_service':'other'|'shop_id':[1]|404|NOT_FOUND|deployment eta
          'features':['shops:ratio']|'shop_id':[1,1.9]|400|INVALID_ARGUMENT|entities[1]
          'features':['shops:ratio']|'shop_id':[null]|400|INVALID_ARGUMENT|shop_id
          'features':['shops:ratio']|'shop_id':null|400|INVALID_ARGUMENT|entities contains null
          'features':['shops:ratio']|'shop':[1]|400|INVALID_ARGUMENT|key shop_id is missing
          'features':['shops:ratio']|'shop_id':[1],'x':[]|400|INVALID_ARGUMENT|has 0 values
          """)
  void invalidReadIsRefused(String features, String keys, int status, String code, String message) {
    read("{" + features + ",'entities':{" + keys + "}}").expectError(status, code, message);
  }

  @Test
  void readAboveTheLimitsIsRefused() {
    String features = String.join(",", Collections.nCopies(8193, "'shops:ratio'"));
    String keys = String.join(",", Collections.nCopies(100_000, "1"));

    read("{'features':[" + features + "],'entities':{'shop_id':[1]}}")
        .expectError(413, "LIMIT_EXCEEDED", "8193 references");
    read("{'full_feature_names':true,'entities':{'shop_id':[" + keys + "]}}")
        .expectError(413, "LIMIT_EXCEEDED", "limit of 1000000 values");
  }

  @Test
  void writeToOnlineStoreKeepsTheNewestEventAndCreatedTimes() {
    writeView(
            "shops",
            "'shop_id':[10,10,10],'count':[1,2,3],'created':['2021-01-02','2021-01-01',null],"
                + "'event_timestamp':['2020-01-03T00:00:00','2020-01-03T00:00:00','2020-01-01']")
        .expectSuccess();

    assertEquals(60, readRatio(10).asInt());
  }

  @ParameterizedTest
  @CsvSource({
    "30, at, created_at",
    "31, event_timestamp, created_at",
    "32, ts, created",
    "33, ts, made"
  })
  void feastClientMayNameTheTimeColumnsAsItsBatchSourceDoes(int id, String event, String created) {
    writeView(
            "stats",
            ("'shop_id':[%1$d,%1$d,%1$d],'count':[1,2,3],"
                    + "'%2$s':['2020-01-03T00:00:00','2020-01-03T00:00:00','2020-01-01T00:00:00'],"
                    + "'%3$s':['2021-01-02T00:00:00.000001','2021-01-01T00:00:00',null]")
                .formatted(id, event, created))
        .expectSuccess();

    assertEquals(60, readRatio(id).asInt());
  }

  @Test
  void otherUnknownTimeColumnIsNotTakenForTheCreatedTime() {
    String keys = "'shop_id':[34],'count':[1],";
    String eventTime = "'at':['2020-01-02T00:00:00'],";
    String other = "'opened':['2020-01-02T00:00:00']";

    gateway
        .post(
            "/feast/stats/1/write-to-online-store",
            "{'feature_view_name':'stats','df':{" + keys + eventTime + other + "}}")
        .expectError(400, "INVALID_ARGUMENT", "created_timestamp_column");
    push("stats/1", keys + eventTime + other)
        .expectError(400, "INVALID_ARGUMENT", "created_timestamp_column");
    writeView("stats", keys + other + "," + eventTime + "'created':[null]")
        .expectError(400, "INVALID_ARGUMENT", "opened");
    writeView("stats", keys + eventTime + "'opened':[1577923200]")
        .expectError(400, "INVALID_ARGUMENT", "opened");
    assertThat(readRatio(34).isNull()).isTrue();
  }

  @Test
  void createdTimeOfFeastsClientOrdersRowsAlthoughTheSourceStoresIt() {
    gateway
        .post(
            "/v1/definitions",
            """
            sources:
              - {name: stored, entities: [], timestamp_field: at, initial_load: none, max_lag: never,
                 columns: [{name: created, type: int64}, {name: made, type: timestamp}]}
            """)
        .expectSuccess();
    String columns = "'created':[1],'at':['2020-01-02T00:00:00'],'made':['%d-01-01T00:00:00']";
    writeView("stored/1", "stored", columns.formatted(2022)).expectSuccess();

    JsonNode reply = writeView("stored/1", "stored", columns.formatted(2021)).expectSuccess();

    assertEquals(1, reply.path("superseded_row_count").asInt());
  }

  @Test
  void viewWithoutEntitiesIsWrittenWithFeastsDummyKey() {
    gateway
        .post(
            "/v1/definitions",
            """
            sources:
              - {name: rates, entities: [], timestamp_field: at, initial_load: none, max_lag: never,
                 columns: [{name: rate, type: int64}]}
            """)
        .expectSuccess();
    String columns =
        "'__dummy_id':[''],'rate':[1],'event_timestamp':['2020-01-02T00:00:00'],'created':[null]";

    assertEquals(
        1, writeView("rates/1", "rates", columns).expectSuccess().path("row_count").asInt());
  }

  @Test
  void pushAcceptsTheJsonOfPandasAndReadAcceptsTheDefaultSequence() {
    push(
            "stats/1",
            "'shop_id':{'0':20,'1':21},'count':{'1':NaN,'0':2.0},'at':['2020-01-02','2020-01-02']")
        .expectSuccess();
    push("stats/1", "'shop_id':{'0':22},'count':{'1':1},'at':['2020-01-02']")
        .expectError(400, "INVALID_ARGUMENT", "keys of the other columns");

    JsonNode column =
        read("{'features':['shops:ratio'],'entities':{'shop_id':[20,21]},"
                + "'sequence_length':1,'sequence_offset':0,'sequence_order':'desc'}")
            .expectSuccess()
            .at("/results/1");
    assertEquals(parseLiteral("[30,null]"), column.path("values"));
    assertEquals(parseLiteral("['PRESENT','NULL_VALUE']"), column.path("statuses"));
  }

  @Test
  void refusedWriteChangesNothing() {
    String row = "'shop_id':[11],'count':[1],'at':['2020-01-02']";

    writeView("revised_shops", row).expectError(400, "INVALID_ARGUMENT", "revised_shops");
    writeView("unknown", row).expectError(404, "NOT_FOUND", "unknown");
    writeView("stats", row + ",'extra':[1]").expectError(400, "INVALID_ARGUMENT", "extra");
    push("stats/1", "'shop_id':[11,12],'count':[1,'x'],'at':['2020-01-02','2020-01-02']")
        .expectError(400, "INVALID_ARGUMENT", "rows[1]: field count");
    push("stats/1", "'shop_id':[11,12],'count':[1],'at':['2020-01-02']")
        .expectError(400, "INVALID_ARGUMENT", "has 1 values");
    gateway
        .post("/feast/stats/1/push", "{'push_source_name':'revised','df':{" + row + "}}")
        .expectError(400, "INVALID_ARGUMENT", "bound to source stats@1");
    gateway
        .post("/feast/stats/1/push", "{'push_source_name':'stats','to':'offline','df':{}}")
        .expectError(400, "INVALID_ARGUMENT", "expected online");
    gateway
        .post("/feast/push", "{'push_source_name':'stats','df':{" + row + "}}")
        .expectError(400, "INVALID_ARGUMENT", "not bound to a source generation");
    assertThat(readRatio(11).isNull()).isTrue();
  }

  @Test
  void sourceWithRevisionNeedsItInTheUrl() {
    String row = "'shop_id':[1],'count':[1],'at':['2020-01-02']";

    push("revised/1", row).expectError(409, "SOURCE_REVISION_MISMATCH", "job-7");
    push("revised/1/job-6", row).expectError(409, "SOURCE_REVISION_MISMATCH", "job-6");
    assertEquals(1, push("revised/1/job-7", row).expectSuccess().path("row_count").asInt());
    String olderRow = row.replace("2020-01-02", "2020-01-01");
    assertEquals(
        1, push("revised/1/job-7", olderRow).expectSuccess().path("superseded_row_count").asInt());
  }

  @Test
  void grpcResponseHasFullColumnsAndUnsetMissingValues() {
    GetOnlineFeaturesResponse response =
        createStub("eta/" + firstManifest).getOnlineFeatures(createRequest("shops:ratio"));

    assertThat(response.getMetadata().getFeatureNames().getValList())
        .containsExactly("shop_id", "ratio");
    assertEquals(1, response.getMetadata().getFeatureViewMetadata(0).getVersion());
    assertEquals(5, response.getResults(0).getValues(4).getInt64Val());
    assertThat(response.getResults(0).getEventTimestampsList()).hasSize(5);
    var column = response.getResults(1);
    assertThat(column.getValuesList().stream().map(FeastApiTest::formatValue))
        .containsExactly("int64_val: 10", "", "", "", "");
    assertThat(column.getStatusesList().stream().map(FieldStatus::getNumber))
        .containsExactly(1, 2, 4, 0, 3);
    assertEquals("seconds: 1577934245 nanos: 678000000", formatValue(column.getEventTimestamps(0)));
    assertEquals(0, column.getEventTimestamps(4).getSeconds());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          b|bool_val: true
          i|int32_val: -5
          f|float_val: 0.1
          d|double_val: NaN
          y|bytes_val: "\\001\\002"
          t|unix_timestamp_val: 60
          lf|float_list_val { val: 0.5 val: 0.1 }
          lt|unix_timestamp_list_val { val: 7 }
          ls|string_list_val { }
          """)
  void grpcValueHasItsDeclaredType(String feature, String expected) {
    GetOnlineFeaturesResponse response =
        createStub("eta/" + firstManifest).getOnlineFeatures(createRequest("types:" + feature));

    assertEquals(expected, formatValue(response.getResults(0).getValues(0)));
  }

  @Test
  void grpcReadOutsideItsManifestIsRefused() {
    assertThatThrownBy(() -> createStub("eta").getOnlineFeatures(createRequest("shops:ratio")))
        .hasMessageStartingWith("INVALID_ARGUMENT: genlock-route");
    assertThatThrownBy(
            () ->
                createStub("eta/" + firstManifest)
                    .getOnlineFeatures(createRequest("shops@v2:ratio")))
        .hasMessageStartingWith("FAILED_PRECONDITION: shops@2");
  }

  private static String formatValue(Message value) {
    return TextFormat.printer().emittingSingleLine(true).printToString(value).strip();
  }

  private static ServingServiceGrpc.ServingServiceBlockingStub createStub(String route) {
    return GrpcClients.builder("http://127.0.0.1:" + gateway.getPort())
        .addHeader("genlock-route", route)
        .responseTimeout(Duration.ofMinutes(1))
        .build(ServingServiceGrpc.ServingServiceBlockingStub.class);
  }

  private static GetOnlineFeaturesRequest createRequest(String feature) {
    RepeatedValue.Builder keys = RepeatedValue.newBuilder();
    for (int key = 1; key <= 5; key++) {
      keys.addValBuilder().setInt32Val(key);
    }
    var request =
        GetOnlineFeaturesRequest.newBuilder()
            .putEntities("shop_id", keys.build())
            .setIncludeFeatureViewVersionMetadata(true);
    request.getFeaturesBuilder().addVal(feature);
    return request.build();
  }

  private static Reply read(String body) {
    return gateway.post("/feast/eta/" + firstManifest + "/get-online-features", body);
  }

  private static JsonNode readRatio(int key) {
    return read("{'features':['shops:ratio'],'entities':{'shop_id':[" + key + "]}}")
        .expectSuccess()
        .at("/results/1/values/0");
  }

  private static Reply push(String target, String columns) {
    return gateway.post(
        "/feast/" + target + "/push",
        "{'push_source_name':'%s','to':'online','allow_registry_cache':true,'df':{%s}}"
            .formatted(target.substring(0, target.indexOf('/')), columns));
  }

  private static Reply writeView(String view, String columns) {
    return writeView("stats/1", view, columns);
  }

  private static Reply writeView(String source, String view, String columns) {
    return gateway.post(
        "/feast/" + source + "/write-to-online-store",
        "{'feature_view_name':'%s','allow_registry_cache':false,'df':{%s}}"
            .formatted(view, columns));
  }

  private static String promote(String features) {
    String id =
        gateway
            .post("/v1/manifests", "{'features':[" + features + "]}")
            .expectSuccess()
            .path("id")
            .asString();
    gateway.post("/v1/promotions", "{'deployments':{'eta':'" + id + "'}}").expectSuccess();
    return id;
  }

  @Test
  void sharedAliasSelectsTheViewThatHasTheFeatureOrIsRefused() {
    gateway
        .post(
            "/v1/definitions",
            "views: [{name: shop_counts, source: stats, max_staleness: never, features: [{name: count, type: int64}, {name: ratio, type: int64, expression: count}]}]")
        .expectSuccess();
    gateway.waitUntilReady("shop_counts", 1);
    String manifestId = promote("'origin=shops@2:ratio','origin=shop_counts@1:count'");
    JsonNode reply =
        gateway
            .post(
                "/feast/eta/" + manifestId + "/get-online-features",
                "{'features':['origin:ratio','origin:count'],'entities':{'origin_shop_id':[1]},'include_feature_view_version_metadata':true}")
            .expectSuccess();
    assertEquals(20, reply.at("/results/1/values/0").asInt());
    assertEquals(6, reply.at("/results/2/values/0").asInt());
    assertEquals(List.of("2", "1"), reply.findValuesAsString("version"));

    for (String other : List.of("origin=shops@2:ratio", "shops@2:ratio")) {
      String alias = other.split("[=@]", -1)[0];
      String ambiguousId = promote("'%s','%s=shop_counts@1:ratio'".formatted(other, alias));
      gateway
          .post(
              "/feast/eta/" + ambiguousId + "/get-online-features",
              "{'features':['" + alias + ":ratio'],'entities':{'shop_id':[1]}}")
          .expectError(400, "INVALID_ARGUMENT", "ambiguous");
    }
    promote("'shops@2:ratio'");
  }
}
