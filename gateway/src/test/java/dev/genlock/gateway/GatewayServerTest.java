package dev.genlock.gateway;

import static dev.genlock.gateway.GatewayFixture.DEFINITIONS;
import static dev.genlock.gateway.GatewayFixture.parseLiteral;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.KeyBatch;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.gateway.GatewayFixture.Reply;
import dev.genlock.gateway.http.MemoryBudget;
import dev.genlock.gateway.http.Router;
import dev.genlock.gateway.read.PreparedRead;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Each test uses one name of its own for its source, view and deployment. */
class GatewayServerTest {
  private static final String TIME = "2020-01-07T12:00:00Z";

  private static GatewayFixture gateway;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    gateway = new GatewayFixture(directory);
  }

  @AfterAll
  static void stopCluster() {
    gateway.close();
  }

  @Test
  void eachManifestKeepsItsGenerationThroughPromotionAndRollback() {
    apply("rollout", DEFINITIONS);
    push("rollout", "/rows", 540, "").expectSuccess();
    String seconds = promote("rollout", "rollout@1:time");
    apply("rollout", DEFINITIONS.replace("expression: seconds", "expression: seconds / 60.0"));
    String minutes = createManifest("rollout@2:time");
    read("rollout", minutes).expectError(409, "MANIFEST_NOT_ADMITTED", minutes);

    promote("rollout", "rollout@2:time");
    JsonNode reply = read("rollout", minutes).expectSuccess();
    assertEquals(
        parseLiteral("[{'view':'rollout','name':'time','generation':2}]"), reply.path("features"));
    assertEquals(
        parseLiteral("[{'values':[9.0],'statuses':['PRESENT'],'event_times':['" + TIME + "']}]"),
        reply.path("vectors"));
    assertEquals(540, getValue(read("rollout", seconds)));
    gateway
        .post("/v1/views/rollout/generations/1/stop", "")
        .expectError(409, "GENERATION_IN_USE", "rollout");

    gateway.post("/v1/rollbacks", "{'deployments':['rollout'],'revoke':true}").expectSuccess();
    read("rollout", minutes).expectError(409, "MANIFEST_NOT_ADMITTED", minutes);
    assertEquals(540, getValue(read("rollout", seconds)));
    assertEquals(
        seconds,
        gateway
            .get("/v1/status?deployment=rollout")
            .expectSuccess()
            .at("/deployments/0/active_manifest")
            .asString());
    assertEquals(
        "features.time.expression",
        gateway
            .get("/v1/diff?left=rollout@1&right=rollout@2")
            .expectSuccess()
            .at("/differences/0/field")
            .asString());
  }

  @Test
  void selectionNamesTheServedNumberOfAReappliedDefinition() {
    apply("renumbered", DEFINITIONS);
    push("renumbered", "/rows", 540, "").expectSuccess();
    String id = promote("renumbered", "renumbered@1:time");
    assertEquals(540, getValue(readFeature("renumbered", id, "renumbered@1:time")));
    apply("renumbered", DEFINITIONS.replace("expression: seconds", "expression: seconds / 60.0"));
    promote("renumbered", "renumbered@2:time");
    gateway.post("/v1/views/renumbered/generations/1/retire", "{'force':true}").expectSuccess();
    apply("renumbered", DEFINITIONS);
    assertEquals(id, promote("renumbered", "renumbered@3:time"));

    assertEquals(540, getValue(readFeature("renumbered", id, "renumbered@3:time")));
    for (String feature : List.of("renumbered@1:time", "renumbered@2:time")) {
      readFeature("renumbered", id, feature).expectError(409, "GENERATION_NOT_IN_MANIFEST", id);
    }
  }

  @Test
  void resultThatOutlivedItsLeaseOnTheEventLoopIsNotSent() throws InterruptedException {
    apply("paused", DEFINITIONS);
    push("paused", "/rows", 1, "").expectSuccess();
    String id = promote("paused", "paused@1:time");
    try (GenlockClient client = gateway.connectClient()) {
      FeatureReader reader =
          client.openReader("paused", client.callAdmin(new AdminRequest.GetManifest(id)));
      PreparedRead<byte[]> read =
          new PreparedRead<>(
              reader, reader.convertKeys(List.of(Map.of("shop_id", 7))), _ -> {}, _ -> new byte[0]);
      assertArrayEquals(new byte[0], read.executeAsync(Runnable::run, Runnable::run).join());
      BlockingQueue<Runnable> eventLoop = new LinkedBlockingQueue<>();
      CompletableFuture<byte[]> reply = read.executeAsync(eventLoop::add, Runnable::run);
      Runnable encodeResult = eventLoop.take();
      long leaseEndNanos = System.nanoTime() + LeaseTimes.LEASE_NANOS;

      gateway.post("/v1/manifests/" + id + "/revoke", "{'force':true}").expectSuccess();
      await().until(() -> System.nanoTime() - leaseEndNanos > 0);
      encodeResult.run();

      Throwable failure = assertThrows(CompletionException.class, reply::join).getCause();
      assertEquals(ErrorCode.MANIFEST_NOT_ADMITTED, ((GenlockException) failure).getCode());
    }
  }

  @Test
  void largeRowsAreReservedAsTheyArriveAndEncodedOffTheEventLoop() {
    apply("long", DEFINITIONS.replace("float64", "string"));
    String row = "{'shop_id':7,'at':'%s','seconds':'%s'}".formatted(TIME, "x".repeat(500_000));
    gateway.post("/v1/sources/long/generations/1/rows", "{'rows':[" + row + "]}").expectSuccess();
    String id = promote("long", "long@1:time");
    try (GenlockClient client = gateway.connectClient()) {
      FeatureReader reader =
          client.openReader("long", client.callAdmin(new AdminRequest.GetManifest(id)));
      KeyBatch keys = reader.convertKeys(Collections.nCopies(3, Map.of("shop_id", 7)));
      MemoryBudget.Reservation reservation = new MemoryBudget(1 << 20, 800_000).createReservation();
      PreparedRead<Boolean> read =
          new PreparedRead<>(
              reader, keys, reservation::addBytes, _ -> Thread.currentThread().isVirtual());

      assertTrue(read.executeAsync(Runnable::run, Thread::startVirtualThread).join());
      assertEquals(
          ErrorCode.LIMIT_EXCEEDED, assertThrows(GenlockException.class, read::execute).getCode());
    }
  }

  @Test
  void admittedManifestIsReadableUntilRevokedAndThenItsViewCanBeRetired() {
    apply("canary", DEFINITIONS);
    apply("canary", DEFINITIONS.replace("expression: seconds", "expression: seconds + 1.0"));
    push("canary", "/rows", 1, "").expectSuccess();
    promote("canary", "canary@1:time");
    String id = createManifest("canary@2:time");
    gateway.post("/v1/admissions", "{'deployments':{'canary':'" + id + "'}}").expectSuccess();
    assertEquals(2, getValue(read("canary", id)));

    gateway.post("/v1/manifests/" + id + "/revoke", "").expectSuccess();
    read("canary", id).expectError(409, "MANIFEST_NOT_ADMITTED", id);
    gateway.post("/v1/views/canary/generations/2/stop", "").expectSuccess();
    gateway
        .post("/v1/views/canary/generations/2/vectors", "{'entities':[{'shop_id':7}]}")
        .expectError(409, "GENERATION_NOT_MAINTAINED", "canary@2");
    gateway.post("/v1/views/canary/generations/2/retire", "").expectSuccess();
    gateway.post("/v1/deployments/canary/delete", "{'force':true}").expectSuccess();
    assertEquals(
        "RETIRED",
        gateway.get("/v1/views/canary/generations/2").expectSuccess().path("state").asString());
  }

  @Test
  void anotherClientsStopAndRetirementApplyToTheNextRequest() {
    apply("retiring", DEFINITIONS);
    push("retiring", "/rows", 1, "").expectSuccess();
    assertEquals(1, readView("retiring"));

    try (GenlockClient client = gateway.connectClient()) {
      client.callAdmin(new AdminRequest.StopView("retiring", 1, true));
      gateway
          .post("/v1/views/retiring/generations/1/vectors", "{'entities':[{'shop_id':7}]}")
          .expectError(409, "GENERATION_NOT_MAINTAINED", "retiring@1");
      client.callAdmin(new AdminRequest.RetireSource("retiring", 1, true));
      push("retiring", "/rows", 2, "").expectError(404, "NOT_FOUND", "retiring@1");
    }
  }

  @Test
  void viewPromotionSwitchesAManifestThatAcceptsBothGenerations() {
    apply("switch", DEFINITIONS);
    apply("switch", DEFINITIONS.replace("expression: seconds", "expression: seconds + 1.0"));
    push("switch", "/rows", 1, "").expectSuccess();
    gateway
        .post("/v1/manifests", "{'features':['switch@1,2:*']}")
        .expectError(400, "INVALID_ARGUMENT", "allow_differences");
    String id =
        gateway
            .post("/v1/manifests", "{'features':['switch@1,2:*'],'allow_differences':true}")
            .expectSuccess()
            .path("id")
            .asString();
    gateway.post("/v1/promotions", "{'deployments':{'switch':'" + id + "'}}").expectSuccess();
    assertEquals(1, getValue(read("switch", id)));

    gateway
        .post("/v1/promotions", "{'view':'switch','generation':2,'deployments':['switch']}")
        .expectSuccess();
    assertEquals(2, getValue(read("switch", id)));
  }

  @Test
  void returnsEveryTypeAndStatus() {
    String fields =
        """
        {name: b, type: bool}, {name: i, type: int64}, {name: f, type: float32}, {name: s, type: string},
        {name: y, type: bytes}, {name: t, type: timestamp}, {name: l, type: list<float64>}, {name: n, type: int32}"""
            .replace('\n', ' ');
    apply(
        "types",
        DEFINITIONS
            .replace("{name: seconds, type: float64}", fields)
            .replace(
                "{name: time, type: float64, expression: seconds}",
                fields + ", {name: e, type: int64, expression: i / 0}")
            .replace("max_staleness: never", "max_staleness: 1h"));
    String values =
        "'b':true,'i':9007199254740993,'f':4.1,'s':'é','y':'AQI=','t':'2020-01-07 12:00','l':[1,'NaN'],'n':null";
    gateway
        .post(
            "/v1/sources/types/generations/1/rows",
            "{'rows':[{'shop_id':1,'at':'%s',%s},{'shop_id':2,'at':'%s',%s},{'shop_id':3,'at':'%s','_delete':true}]}"
                .formatted(Instant.now(), values, TIME, values, TIME))
        .expectSuccess();

    JsonNode vectors =
        gateway
            .post(
                "/v1/views/types/generations/1/vectors",
                "{'entities':[{'shop_id':'1'},{'shop_id':2},{'shop_id':3}]}")
            .expectSuccess()
            .path("vectors");
    assertEquals(
        parseLiteral("[true,9007199254740993,4.1,'é','AQI=','" + TIME + "',[1.0,'NaN'],null,null]"),
        vectors.at("/0/values"));
    assertEquals("NULL", vectors.at("/0/statuses/7").asString());
    assertEquals("TRANSFORM_ERROR", vectors.at("/0/statuses/8").asString());
    assertEquals("STALE", vectors.at("/1/statuses/0").asString());
    assertTrue(vectors.at("/1/values/0").isNull());
    assertEquals("NOT_FOUND", vectors.at("/2/statuses/0").asString());
    assertTrue(vectors.at("/2/event_times/0").isNull());
  }

  @Test
  void readsOneViewUnderTwoAliasesAndSelectsFeatures() {
    apply("alias", DEFINITIONS);
    push("alias", "/rows", 5, "").expectSuccess();
    String id = promote("alias", "from=alias@1:time','to(other)=alias@1:time");
    String body =
        "{'deployment':'alias','manifest':'"
            + id
            + "','entities':[{'from_shop_id':8,'other':7}]%s}";

    JsonNode both = gateway.post("/v1/vectors", body.formatted("")).expectSuccess();
    assertEquals(parseLiteral("[null,5.0]"), both.at("/vectors/0/values"));
    assertEquals("to", both.at("/features/1/alias").asString());
    assertEquals(
        5, getValue(gateway.post("/v1/vectors", body.formatted(",'features':['to=alias:time']"))));
    gateway
        .post("/v1/vectors", body.formatted(",'features':['to=alias@2:time']"))
        .expectError(409, "GENERATION_NOT_IN_MANIFEST", "alias");
    gateway
        .post("/v1/vectors", body.formatted("").replace(":7", ":1.9"))
        .expectError(400, "INVALID_ARGUMENT", "1.9");
  }

  @Test
  void invalidRowOrDryRunWritesNothing() {
    apply("atomic", DEFINITIONS);
    push("atomic", "/rows", 1, "").expectSuccess();
    gateway
        .post(
            "/v1/sources/atomic/generations/1/rows",
            "{'rows':[{'shop_id':7,'at':'%s','seconds':2},{'shop_id':8,'at':'%s','seconds':'slow'}]}"
                .formatted(TIME, TIME))
        .expectError(400, "INVALID_ARGUMENT", "rows[1]: field seconds: \"slow\"");
    push("atomic", "/rows?dry_run=true", 3, "").expectSuccess();
    push("atomic", "/rows", 4, ",'revision':'v2'")
        .expectError(409, "SOURCE_REVISION_MISMATCH", "v2");
    assertEquals(1, readView("atomic"));
  }

  @Test
  void readWhoseReaderCannotBeOpenedCountsAsAFailure() {
    apply("unopened", DEFINITIONS);
    promote("unopened", "unopened@1:time");
    String id = createManifest("other=unopened@1:time");

    read("unopened", id).expectError(409, "MANIFEST_NOT_ADMITTED", id);
    read("unopened", id).expectError(409, "MANIFEST_NOT_ADMITTED", id);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                gateway
                        .get("/v1/status?deployment=unopened")
                        .expectSuccess()
                        .at("/deployments/0/reads/failure_count")
                        .asInt(0)
                    == 2);
  }

  @Test
  void retriedPushDoesNotReplaceALaterWrite() {
    apply("retry", DEFINITIONS);
    push("retry", "/rows", 1, "", "Idempotency-Key", "first").expectSuccess();
    push("retry", "/rows", 2, "").expectSuccess();
    push("retry", "/rows", 1, "", "Idempotency-Key", "first").expectSuccess();
    push("retry", "/rows", 3, "", "Idempotency-Key", "first").expectError(409, "CONFLICT", "first");
    assertEquals(2, readView("retry"));
  }

  @Test
  void newWriterSessionFencesTheOldOneAndResumesAtItsCheckpoint() {
    apply("stream", DEFINITIONS);
    String path = "/v1/sources/stream/generations/1/writers/job";
    long oldToken = gateway.post(path + "/open", "").expectSuccess().path("token").asLong();
    push("stream", "/writers/job/rows", 1, ",'token':" + oldToken).expectSuccess();
    gateway
        .post(path + "/checkpoint", "{'token':" + oldToken + ",'positions':{'p0':12}}")
        .expectSuccess();

    JsonNode session = gateway.post(path + "/open", "").expectSuccess();
    assertEquals(parseLiteral("{'p0':12}"), session.path("positions"));
    push("stream", "/writers/job/rows", 2, ",'token':" + oldToken)
        .expectError(409, "WRITER_FENCED", "job");
    assertEquals(1, readView("stream"));
    gateway.post(path + "/close", "{'token':" + session.path("token") + "}").expectSuccess();
  }

  @Test
  void requestFeaturesThatOutlastTheLeaseFailTheRead() {
    gateway.applyDefinitions("costly");
    gateway
        .post(
            "/v1/definitions",
            """
            request_views:
              - name: overlaps
                request: [{name: tags, type: list<string>}, {name: seen, type: list<string>}]
                inputs: {row: costly}
                features:
                  - name: count
                    type: int64
                    expression: >-
                      size(request.tags.filter(tag, tag in request.seen)) + (row.time == null ? 0 : 1)
            """)
        .expectSuccess();
    String id = promote("costly", "overlaps@1:count");
    String body =
        "{'deployment':'costly','manifest':'%s','entities':[%s],'requests':[{'tags':[%s],'seen':[%s]}]}"
            .formatted(
                id,
                joinNumbered("{'shop_id':%d}", 10_000),
                joinNumbered("'t%d'", 100),
                joinNumbered("'s%d'", 3000));

    assertEquals(503, gateway.post("/v1/vectors", body).status());
  }

  private static String joinNumbered(String format, int count) {
    return LongStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(","));
  }

  @Test
  void missingValuesAreExplainedAndCountedAlsoForJavaClients() {
    apply(
        "missing",
        DEFINITIONS
            .replace("type: float64}]}", "type: int64}, {name: secret, type: string}]}")
            .replace("max_staleness: never", "max_staleness: 1h")
            .replace("float64, expression: seconds", "int64, expression: 60 / seconds"));
    Instant now = Instant.now();
    String row = "{'shop_id':%d,'at':'%s','seconds':%s,'secret':'hidden'},";
    String rows =
        row.formatted(1, now, 6)
            + row.formatted(2, now, 0)
            + row.formatted(3, now, null)
            + row.formatted(4, now.minusSeconds(3 * 3600), 6)
            + "{'shop_id':5,'at':'%s','_delete':true}".formatted(TIME);
    gateway
        .post("/v1/sources/missing/generations/1/rows", "{'rows':[" + rows + "]}")
        .expectSuccess();
    String id = promote("missing", "missing@1:time");
    List<Map<String, Long>> keys =
        LongStream.rangeClosed(1, 6).mapToObj(key -> Map.of("shop_id", key)).toList();

    try (GenlockClient client = gateway.connectClient()) {
      FeatureReader reader =
          client.openReader("missing", client.callAdmin(new AdminRequest.GetManifest(id)));
      reader.getVectors(keys);
      reader.getVectors(keys.subList(0, 2));
    }
    await().until(() -> !getReads("missing").isNull());
    JsonNode reads = getReads("missing");
    assertEquals(2, reads.path("call_count").asInt());
    assertTrue(reads.path("p99_millis").asDouble() > 0);
    assertEquals(
        parseLiteral(
            "[{'view':'missing@1','value_count':8,'rates':{'PRESENT':0.25,'NULL':0.125,"
                + "'NOT_FOUND':0.25,'STALE':0.125,'TRANSFORM_ERROR':0.25,'INCOMPLETE':0.0}}]"),
        reads.path("views"));

    String body =
        JsonCodec.getMapper()
            .writeValueAsString(
                Map.of("deployment", "missing", "manifest", id, "entities", keys, "explain", true));
    JsonNode vectors = gateway.post("/v1/vectors", body).expectSuccess().path("vectors");
    assertTrue(vectors.at("/0/explanations/0").isNull());
    assertEquals(
        List.of("EXPRESSION_FAILED", "NULL", "TOO_OLD", "DELETED", "NO_ROW"),
        vectors.findValuesAsString("reason"));
    List<String> messages = vectors.findValuesAsString("message");
    assertEquals("the expression `60 / seconds` failed with seconds = 0", messages.get(0));
    assertEquals("the expression `60 / seconds` is null with seconds = null", messages.get(1));
    assertTrue(messages.get(2).contains("too old by 2h"), messages.get(2));
    assertEquals("the row was deleted at " + TIME, messages.get(3));
  }

  private static JsonNode getReads(String deployment) {
    return gateway
        .get("/v1/status?deployment=" + deployment)
        .expectSuccess()
        .at("/deployments/0/reads");
  }

  @Test
  void delayedCheckpointMovesNoPositionBackAndLosesNoSkippedRange() {
    apply("ordered", DEFINITIONS);
    String path = "/v1/sources/ordered/generations/1/writers/job";
    String token = "{'token':" + gateway.post(path + "/open", "").expectSuccess().path("token");
    gateway
        .post(path + "/checkpoint", token + ",'sequence':2,'positions':{'p0':20}}")
        .expectSuccess();
    gateway.post(path + "/checkpoint", token + "}").expectSuccess();

    String delayed = token + ",'sequence':1,'positions':{'p0':10}";
    gateway.post(path + "/checkpoint", delayed + "}").expectSuccess();
    gateway
        .post(path + "/checkpoint", delayed + ",'skipped':[{'partition':'p0','from':1,'to':2}]}")
        .expectError(409, "CONFLICT", "greater sequence");

    assertEquals(
        parseLiteral("{'p0':20}"),
        gateway.post(path + "/open", "").expectSuccess().path("positions"));
  }

  @Test
  void viewIsUnreadableUntilItsLoadIsSealed() {
    String path = "/v1/sources/loaded/generations/1/load";
    gateway
        .post("/v1/definitions", DEFINITIONS.replace("NAME", "loaded").replace("none", "required"))
        .expectSuccess();
    gateway.post(path + "/begin", "{'row_count':1}").expectSuccess();
    push("loaded", "/load/rows", 6, "").expectSuccess();
    gateway
        .post("/v1/views/loaded/generations/1/vectors", "{'entities':[{'shop_id':7}]}")
        .expectError(409, "GENERATION_NOT_READY", "loaded");

    gateway
        .post(
            path + "/seal",
            "{'row_count':1,'expected_row_count':1,'newest_event_time':'" + TIME + "'}")
        .expectSuccess();
    gateway.waitUntilReady("loaded", 1);
    assertEquals(6, readView("loaded"));
  }

  @Test
  void changesHonorDryRunExpectedEpochIdempotencyKeyAndCaller() {
    String text = DEFINITIONS.replace("NAME", "options");
    gateway.post("/v1/plans", text).expectSuccess();
    gateway.post("/v1/definitions?dry_run=true", text).expectSuccess();
    gateway
        .post("/v1/definitions?expect_epoch=999999", text)
        .expectError(409, "CONFLICT", "999999");
    gateway.get("/v1/views/options/generations/1").expectError(404, "NOT_FOUND", "options");

    String[] headers = {"Idempotency-Key", "apply-options", "Genlock-Caller", "ci%20job"};
    JsonNode first = gateway.post("/v1/definitions", text, headers).expectSuccess();
    assertEquals(first, gateway.post("/v1/definitions", text, headers).expectSuccess());
    assertEquals(
        1,
        Collections.frequency(
            gateway.get("/v1/history?subject=options").expectSuccess().findValuesAsString("caller"),
            "ci job"));
  }

  @Test
  void manifestReplyIsAManifestFileThatCanBeImported() {
    apply("file", DEFINITIONS);
    String id = createManifest("file@1:*");
    String json = gateway.get("/v1/manifests/" + id).body();
    assertEquals(id, Manifest.fromJson(json).id());
    assertEquals(
        id,
        gateway
            .post("/v1/manifests", "{'manifest':" + json + "}")
            .expectSuccess()
            .path("id")
            .asString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          /v1/vectors => {'deployment': => invalid JSON at line 1
          /v1/vectors => {'entities':[{'a':NaN}]} => write it in quotes, or write null
          /v1/vectors => [] => expected an object
          /v1/vectors => {'deployment':'a','manifest':'b'} => field entities is missing
          /v1/vectors => {'deployment':'a','manifest':'b','entities':[null]} => entities contains null
          /v1/vectors => {'entities':[7]} => field entities[0]: expected an object
          /v1/promotions => {'deployments':['a']} => must map each deployment
          /v1/promotions => {'view':'a'} => field generation is missing
          /v1/promotions => {'view':'a','generation':1.5} => field generation: 1.5 is invalid
          /v1/rollbacks => {'revoke':'yes'} => field revoke: "yes" is invalid
          /v1/rollbacks => {'deployment':'a'} => field deployment: unknown field
          /v1/gc => {'dry_run':true} => field dry_run: unknown field
          /v1/nodes/store-9/remove => {'dry_run':true} => field dry_run: unknown field
          /v1/gc?dryrun=true => {} => unknown parameter "dryrun"
          /v1/gc?dry_run=1 => {} => dry_run is "1"
          /v1/views/a/generations/x/stop => {} => generation is "x"
          /v1/definitions => {'files':[{'name':'a.yaml','text':'view: []'}]} => a.yaml:1: unknown key "view"
          """)
  void invalidRequestNamesTheField(String path, String body, String expectedMessage) {
    gateway.post(path, body).expectError(400, "INVALID_ARGUMENT", expectedMessage);
  }

  @Test
  void unknownRouteAndOversizedBodyGetJsonErrors() throws IOException {
    gateway.get("/v1/absent").expectError(404, "NOT_FOUND", "/v1/absent");
    gateway.get("/v1/vectors").expectError(405, "NOT_FOUND", "GET");
    sendRaw(
            "POST /v1/vectors",
            "Host: localhost\r\nContent-Length: " + (Router.MAX_BODY_SIZE + 1),
            " ".repeat(Router.MAX_BODY_SIZE + 1))
        .expectError(413, "LIMIT_EXCEEDED", "16777216");
  }

  @Test
  void rejectsRequestsFromOtherSites() throws IOException {
    String path = "/v1/gc?dry_run=true";
    gateway.post(path, "", "Origin", "http://127.0.0.1:" + gateway.getPort()).expectSuccess();
    gateway
        .post(path, "", "Origin", "http://site.invalid")
        .expectError(403, "PERMISSION_DENIED", "site.invalid");
    gateway.post(path, "", "Origin", "null").expectError(403, "PERMISSION_DENIED", "Origin");
    sendRaw("GET /v1/status", "Host: site.invalid", "")
        .expectError(403, "PERMISSION_DENIED", "Host");
  }

  @Test
  void reportsHealthNodesAndMetrics() {
    gateway.initialHealth.expectError(503, "UNAVAILABLE", "store node");
    assertEquals(
        "store-1", gateway.get("/v1/cluster").expectSuccess().at("/store_nodes/0/id").asString());
    assertTrue(
        gateway
            .get("/metrics")
            .body()
            .contains(
                "genlock_gateway_requests_seconds_count{route=\"/v1/cluster\",status=\"200\"}"));
  }

  @Test
  void metricsIncludeTheRegistrysStatus() {
    String metrics = gateway.get("/metrics").body();
    assertTrue(metrics.contains("genlock_status_available 1.0"), metrics);
    assertTrue(metrics.contains("genlock_gateway_read_stale_rows_total"), metrics);
  }

  @Test
  void occupiedPortFailsTheStart() {
    int port = gateway.getPort();
    GatewaySettings settings =
        GatewaySettings.onLoopback(
            port,
            List.of(
                Address.parse(
                    gateway
                        .get("/v1/cluster")
                        .expectSuccess()
                        .at("/store_nodes/0/address")
                        .asString())));
    String message =
        assertThrows(GenlockException.class, () -> GatewayServer.start(settings)).getMessage();
    assertTrue(message.contains("cannot listen on 127.0.0.1:" + port), message);
  }

  private static void apply(String name, String template) {
    JsonNode reply =
        gateway.post("/v1/definitions", template.replace("NAME", name)).expectSuccess();
    gateway.waitUntilReady(name, reply.at("/views/0/generation").asInt());
  }

  private static Reply push(
      String source, String route, int seconds, String fields, String... headers) {
    return gateway.post(
        "/v1/sources/" + source + "/generations/1" + route,
        "{'rows':[{'shop_id':7,'at':'%s','seconds':%d}]%s}".formatted(TIME, seconds, fields),
        headers);
  }

  private static String createManifest(String feature) {
    return gateway
        .post("/v1/manifests", "{'features':['" + feature + "']}")
        .expectSuccess()
        .path("id")
        .asString();
  }

  private static String promote(String deployment, String feature) {
    String id = createManifest(feature);
    gateway
        .post("/v1/promotions", "{'deployments':{'%s':'%s'}}".formatted(deployment, id))
        .expectSuccess();
    return id;
  }

  private static Reply read(String deployment, String manifestId) {
    return gateway.post(
        "/v1/vectors",
        "{'deployment':'%s','manifest':'%s','entities':[{'shop_id':7}]}"
            .formatted(deployment, manifestId));
  }

  private static Reply readFeature(String deployment, String manifestId, String feature) {
    return gateway.post(
        "/v1/vectors",
        "{'deployment':'%s','manifest':'%s','features':['%s'],'entities':[{'shop_id':7}]}"
            .formatted(deployment, manifestId, feature));
  }

  private static double readView(String view) {
    return getValue(
        gateway.post(
            "/v1/views/" + view + "/generations/1/vectors", "{'entities':[{'shop_id':7}]}"));
  }

  private static double getValue(Reply reply) {
    return reply.expectSuccess().at("/vectors/0/values/0").doubleValue();
  }

  /** Sends headers that {@code java.net.http} does not let a caller set. */
  private static Reply sendRaw(String requestLine, String headers, String body) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())) {
      socket.setSoTimeout(30_000);
      socket
          .getOutputStream()
          .write(
              (requestLine + " HTTP/1.1\r\nConnection: close\r\n" + headers + "\r\n\r\n" + body)
                  .getBytes(UTF_8));
      String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
      return new Reply(
          Integer.parseInt(reply.substring(9, 12)), reply.substring(reply.indexOf("\r\n\r\n")));
    }
  }

  @Test
  void requestIdWithAControlCharacterCanBeQueried() {
    String body =
        gateway.post("/v1/deployments/eta/log/search", "{'request_id':'a\\u007f\\u0000b'}").body();
    // This cluster has no history node, to which the query goes next.
    assertTrue(body.contains("history node"), body);
  }
}
