package dev.genlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.linecorp.armeria.client.grpc.GrpcClients;
import dev.genlock.client.CorrectionToken;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.gateway.v1.Column;
import dev.genlock.gateway.v1.FeatureServiceGrpc;
import dev.genlock.gateway.v1.Values;
import dev.genlock.gateway.v1.WriteRowsRequest;
import dev.genlock.protocol.admin.AdminOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test writes 1 and then 2 to a source of its own, and repeats the first write. */
@Tag("slow")
class RepeatedWriteTest {
  private static final Instant TIME = Instant.parse("2020-01-07T12:00:00Z");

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
  void repeatedHttpWriteKeepsTheLaterWrite() {
    checkRepeatAtNewGateway("http", false);
    checkRepeatAtNewGateway("feast", false);
  }

  @Test
  void repeatedGrpcWriteKeepsTheLaterWrite() {
    checkRepeatAtNewGateway("grpc", false);
  }

  @Test
  void repeatedCorrectionKeepsTheLaterWrite() {
    checkRepeatAtNewGateway("grpc", true);
    checkRepeatAtNewGateway("http", true);
  }

  @Test
  void grpcTokenRepeatsACorrectionAtANewGateway() {
    gateway.applyDefinitions("token");
    write("grpc", "token", false, 5, "bad");
    WriteRowsRequest.Builder request = createRequest("token", true, TIME.minusSeconds(9), 1);
    String token =
        connectStub()
            .writeRows(request.clone().setPrepareCorrection(true).build())
            .getCorrectionToken();
    assertThat(readValue("token")).isEqualTo(5);
    request.setCorrectionToken(token);
    assertThat(connectStub().writeRows(request.build()).getSupersededRowCount()).isZero();
    assertThat(readValue("token")).isEqualTo(1);
    connectStub().writeRows(createRequest("token", false, TIME.plusMillis(1), 2).build());
    gateway.restartGateway();

    assertThat(connectStub().writeRows(request.build()).getSupersededRowCount()).isOne();

    assertThat(readValue("token")).isEqualTo(2);
    assertThat(countCorrections("token")).isOne();
  }

  @Test
  void grpcRefusesAPartOfACorrectionThatRelease3HasSplit() {
    gateway.applyDefinitions("split");
    write("grpc", "split", false, 5, "bad");

    for (int fieldNumber : new int[] {8, 9, 11}) {
      assertThatThrownBy(() -> connectStub().writeRows(createOldCorrection(fieldNumber, 2)))
          .hasMessageContaining("upgrade the client");
    }
    assertThat(readValue("split")).isEqualTo(5);

    connectStub().writeRows(createOldCorrection(8, 1));
    assertThat(readValue("split")).isEqualTo(1);
  }

  private static WriteRowsRequest createOldCorrection(int reservedFieldNumber, long value) {
    UnknownFieldSet.Field field = UnknownFieldSet.Field.newBuilder().addVarint(value).build();
    return createRequest("split", true, TIME, 1)
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(reservedFieldNumber, field).build())
        .build();
  }

  @Test
  @ExpectedToFail(value = "later-write-loses-tie", withExceptions = AssertionError.class)
  void repeatWithoutAKeyOrACreatedTimeKeepsTheLaterWrite() {
    gateway.applyDefinitions("keyless");
    WriteRowsRequest first = createRequest("keyless", false, TIME, 1).build();
    connectStub().writeRows(first);
    connectStub().writeRows(createRequest("keyless", false, TIME, 2).build());
    connectStub().writeRows(first);

    assertThat(readValue("keyless")).isEqualTo(2);
  }

  @Test
  void grpcRefusesToPrepareAndWriteInOneRequest() {
    gateway.applyDefinitions("both");
    write("grpc", "both", false, 5, "bad");
    WriteRowsRequest.Builder request =
        createRequest("both", true, TIME, 1).setPrepareCorrection(true);
    request.setCorrectionToken(connectStub().writeRows(request.build()).getCorrectionToken());

    assertThatThrownBy(() -> connectStub().writeRows(request.build()))
        .hasMessageContaining("exclude each other");
    assertThat(readValue("both")).isEqualTo(5);
  }

  @Test
  void tokenThatNoPreparationReturnedIsRecorded() {
    gateway.applyDefinitions("forged");
    try (GenlockClient client = gateway.connectClient()) {
      SourceWriter writer = client.openWriter("forged", 1, null);
      writer.write(List.of(createRow(7, 5, 2)));
      List<Map<String, Object>> rows = List.of(createRow(7, 0, 1));

      writer.writeCorrection(rows, forgeToken(writer, rows, 1));

      assertThat(readValue("forged")).isEqualTo(1);
      assertThat(countCorrections("forged")).isOne();
    }
  }

  @Test
  void tokenThatNoLaterCorrectionCouldOutrankIsRefused() {
    gateway.applyDefinitions("highest");
    try (GenlockClient client = gateway.connectClient()) {
      SourceWriter writer = client.openWriter("highest", 1, null);
      List<Map<String, Object>> rows = List.of(createRow(7, 0, 1));

      assertThatThrownBy(
              () -> writer.writeCorrection(rows, forgeToken(writer, rows, Long.MAX_VALUE)))
          .hasMessageContaining("which no preparation returns");
    }
  }

  private static CorrectionToken forgeToken(
      SourceWriter writer, List<Map<String, Object>> rows, long number) {
    // The checksum, the epoch, the number, the created time and the order time.
    ByteBuffer token = ByteBuffer.allocate(Integer.BYTES + 4 * Long.BYTES).putInt(0);
    token.putLong(1).putLong(number).putLong(0).putLong(TIME.plusSeconds(5).toEpochMilli() * 1000);
    CRC32C checksum = new CRC32C();
    checksum.update(token.array(), Integer.BYTES, 4 * Long.BYTES);
    checksum.update(writer.encodeRows(rows, 0));
    token.putInt(0, (int) checksum.getValue());
    return CorrectionToken.parse(Base64.getUrlEncoder().encodeToString(token.array()));
  }

  private static FeatureServiceGrpc.FeatureServiceBlockingStub connectStub() {
    return GrpcClients.builder("http://127.0.0.1:" + gateway.getPort())
        .build(FeatureServiceGrpc.FeatureServiceBlockingStub.class);
  }

  @Test
  void httpCorrectionReplacesALaterRowOnceUnderItsKeyOrToken() {
    gateway.applyDefinitions("stated");
    String path = "/v1/sources/stated/generations/1/rows";
    String body = "{'rows':[{'shop_id':7,'at':'%s','seconds':%s}],%s}";
    gateway
        .post(path, body.formatted(TIME.plusSeconds(1), 2.0, "'overwrite':false"))
        .expectSuccess();

    write("http", "stated", true, 4, "backdated");
    assertThat(readValue("stated")).isEqualTo(4);
    gateway
        .post(path, body.formatted(TIME.plusSeconds(2), 2.0, "'overwrite':false"))
        .expectSuccess();
    write("http", "stated", true, 4, "backdated");
    assertThat(readValue("stated")).isEqualTo(2);
    assertThat(countCorrections("stated")).isOne();

    String token =
        gateway
            .post(path, body.formatted(TIME, 1.0, "'overwrite':true,'prepare':true"))
            .expectSuccess()
            .path("correction_token")
            .asString();
    String fields = "'overwrite':true,'correction_token':'" + token + "'";
    gateway.post(path, body.formatted(TIME, 1.0, fields)).expectSuccess();
    assertThat(readValue("stated")).isEqualTo(1);
    assertThatThrownBy(() -> gateway.post(path, body.formatted(TIME, 3.0, fields)).expectSuccess())
        .hasMessageContaining("other rows");
  }

  private static long countCorrections(String source) {
    return gateway
        .get("/v1/history")
        .expectSuccess()
        .path("entries")
        .valueStream()
        .filter(entry -> entry.path("action").asString().equals("overwrite"))
        .filter(entry -> entry.toString().contains(source + "@1"))
        .count();
  }

  @Test
  void repeatOfACorrectionThatSavedNothingKeepsOnlyTheRowsWrittenSince() {
    gateway.applyDefinitions("failed");

    List<Map<String, Object>> correction =
        List.of(createRow(7, 0, 1), createRow(8, 0, 1), createRow(9, 0, 1));
    try (GenlockClient client = gateway.connectClient()) {
      SourceWriter writer = client.openWriter("failed", 1, null);
      Map<String, Object> futureRow = new HashMap<>(createRow(8, 5, -1));
      futureRow.put("_created_time", Instant.now().plusSeconds(200));
      writer.write(List.of(createRow(7, 5, -1), futureRow, createRow(9, 5, -1)));
      CorrectionToken token = writer.prepareCorrection(correction, AdminOptions.DEFAULT);
      writer.write(List.of(createRow(7, 10, 2)));

      assertThat(writer.writeCorrection(correction, token).supersededRowCount()).isOne();

      assertThat(readValue("failed")).isEqualTo(2);
      for (int key : List.of(8, 9)) {
        assertThat(
                client.openViewReader("failed", 1).getVector(Map.of("shop_id", key)).getDouble(0))
            .isEqualTo(1);
      }
    }
  }

  @Test
  void repeatOfACorrectionThatSavedNothingReplacesAReplayedRow() {
    gateway.applyDefinitions("replayed");

    List<Map<String, Object>> correction = List.of(createRow(7, 0, 1));
    try (GenlockClient client = gateway.connectClient()) {
      SourceWriter writer = client.openWriter("replayed", 1, null);
      writer.write(List.of(createRow(7, 5, -1)));
      CorrectionToken token = writer.prepareCorrection(correction, AdminOptions.DEFAULT);
      writer.write(List.of(createRow(7, 5, -1)));

      assertThat(writer.writeCorrection(correction, token).supersededRowCount()).isZero();

      assertThat(readValue("replayed")).isEqualTo(1);
    }
  }

  private static Map<String, Object> createRow(int key, int laterSeconds, double value) {
    return Map.of("shop_id", key, "at", TIME.plusSeconds(laterSeconds), "seconds", value);
  }

  private static void checkRepeatAtNewGateway(String api, boolean overwrite) {
    String source = api + "_" + overwrite;
    // A correction's key is also that of a registry change, so only other writes can share theirs.
    String key = overwrite ? source : "first";
    gateway.applyDefinitions(source);
    write(api, source, overwrite, 1, key);
    write(api, source, false, 2, "second");
    gateway.restartGateway();

    write(api, source, overwrite, 1, key);

    assertThat(readValue(source)).isEqualTo(2);
    assertThatThrownBy(() -> write(api, source, overwrite, 3, key))
        .hasMessageContaining("different rows");
  }

  /** A write that follows a correction has a later event time, and otherwise an equal one. */
  private static void write(
      String api, String source, boolean overwrite, double value, String key) {
    Instant time = source.endsWith("true") && !overwrite ? TIME.plusSeconds(1) : TIME;
    switch (api) {
      case "http" ->
          gateway
              .post(
                  "/v1/sources/" + source + "/generations/1/rows",
                  "{'rows':[{'shop_id':7,'at':'%s','seconds':%s}],'overwrite':%s}"
                      .formatted(time, value, overwrite),
                  "Idempotency-Key",
                  key)
              .expectSuccess();
      case "feast" ->
          gateway
              .post(
                  "/feast/" + source + "/1/push",
                  "{'push_source_name':'%s','df':{'shop_id':[7],'at':['%s'],'seconds':[%s]}}"
                      .formatted(source, time, value),
                  "Idempotency-Key",
                  key)
              .expectSuccess();
      default ->
          GrpcClients.builder("http://127.0.0.1:" + gateway.getPort())
              .addHeader("idempotency-key", key)
              .build(FeatureServiceGrpc.FeatureServiceBlockingStub.class)
              .writeRows(createRequest(source, overwrite, time, value).build());
    }
  }

  private static WriteRowsRequest.Builder createRequest(
      String source, boolean overwrite, Instant time, double value) {
    return WriteRowsRequest.newBuilder()
        .setSource(source)
        .setGeneration(1)
        .setRowCount(1)
        .setOverwrite(overwrite)
        .addColumns(createColumn("shop_id", "int64", 7))
        .addColumns(createColumn("at", "timestamp", time.toEpochMilli() * 1000))
        .addColumns(createColumn("seconds", "float64", Double.doubleToLongBits(value)));
  }

  private static Column createColumn(String name, String type, long bits) {
    byte[] data =
        ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(bits).array();
    return Column.newBuilder()
        .setName(name)
        .setValues(Values.newBuilder().setType(type).setData(ByteString.copyFrom(data)))
        .build();
  }

  private static double readValue(String view) {
    return gateway
        .post("/v1/views/" + view + "/generations/1/vectors", "{'entities':[{'shop_id':7}]}")
        .expectSuccess()
        .at("/vectors/0/values/0")
        .doubleValue();
  }
}
