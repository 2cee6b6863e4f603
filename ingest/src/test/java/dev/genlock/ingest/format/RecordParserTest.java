package dev.genlock.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DoubleValue;
import com.google.protobuf.Timestamp;
import com.sun.net.httpserver.HttpServer;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.row.KeyCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordParserTest {
  private static final String AVRO_ENUM =
      "{'type':'enum','name':'Kind','symbols':['THAI','PIZZA']}";
  private static final String AVRO_RECORD =
      """
      {'type':'record','name':'Stats','fields':[
        {'name':'tags','type':{'type':'map','values':'string'}},
        {'name':'id','type':'string'},
        {'name':'time','type':{'type':'long','logicalType':'timestamp-micros'}},
        {'name':'day','type':{'type':'int','logicalType':'date'}},
        {'name':'price','type':{'type':'bytes','logicalType':'decimal','precision':6,'scale':2}},
        {'name':'absent','type':['null','double']},
        {'name':'kind','type':'Kind'},
        {'name':'scores','type':{'type':'array','items':'float'}}]}
      """;
  private static final String PROTOBUF_FILE =
      """
      syntax = "proto3";
      package shop;
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      import "confluent/type/decimal.proto";
      import "buf/validate/validate.proto";
      import "kind.proto";
      enum Unused { UNUSED = 0; }
      message First { string id = 1; }
      message Outer {
        message Stats {
          string id = 1 [(buf.validate.field).required = true];
          google.protobuf.Timestamp time = 2;
          optional double absent = 3;
          int32 zero = 4;
          uint64 large = 5;
          repeated float scores = 6;
          common.Kind kind = 7;
          google.protobuf.DoubleValue wrapped = 8;
          confluent.type.Decimal price = 9;
          map<string, int32> tags = 10;
          oneof choice { sint64 chosen = 11; buf.validate.Unknown other = 12; }
        }
      }
      """;
  private static final Set<String> FIELDS =
      Set.of("id time day price absent kind scores zero large wrapped chosen".split(" ", -1));

  private static final Object UNKNOWN_ID_REPLY = Map.of("error_code", 40403);
  private static final Object INCOMPLETE_REPLY = new Object();

  private final Map<String, Object> replies = new ConcurrentHashMap<>();
  private long nowNanos;
  private volatile boolean hasReceivedCredentials;
  private HttpServer server;
  private SchemaRegistryClient registry;

  @BeforeEach
  void startRegistry() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          URI uri = exchange.getRequestURI();
          hasReceivedCredentials = exchange.getRequestHeaders().containsKey("Authorization");
          Object reply =
              replies.getOrDefault(uri.toString(), replies.getOrDefault(uri.getPath(), 404));
          int defaultStatus = reply.equals(UNKNOWN_ID_REPLY) ? 404 : 200;
          exchange.sendResponseHeaders(reply instanceof Integer status ? status : defaultStatus, 0);
          if (reply.equals(INCOMPLETE_REPLY)) {
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
            return;
          }
          JsonCodec.getMapper().writeValue(exchange.getResponseBody(), reply);
          exchange.close();
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
    registry = new SchemaRegistryClient(url, null, Map::of, () -> nowNanos);
    registerSchema(1, "AVRO", AVRO_RECORD.replace('\'', '"'), "Kind", AVRO_ENUM.replace('\'', '"'));
    registerSchema(
        2,
        "PROTOBUF",
        PROTOBUF_FILE,
        "kind.proto",
        "syntax = \"proto3\"; package common; enum Kind { THAI = 0; PIZZA = 1; }");
  }

  @AfterEach
  void stopRegistry() {
    registry.close();
    server.stop(0);
  }

  @Test
  void avroValuesKeepTheirLogicalTypes() throws IOException {
    assertThat(createParser(RecordFormat.AVRO).parseValue(encodeAvro()).fields())
        .hasSize(7)
        .containsEntry("id", "é7")
        .containsEntry("time", Instant.parse("1969-12-31T23:59:59.999999Z"))
        .containsEntry("day", LocalDate.of(1970, 1, 3))
        .containsEntry("price", new BigDecimal("19.99"))
        .containsEntry("absent", null)
        .containsEntry("kind", "PIZZA")
        .containsEntry("scores", List.of(0.1f, Float.NaN));
  }

  @Test
  void protobufFieldIsNullOnlyIfItTracksPresence() throws IOException {
    assertThat(createParser(RecordFormat.PROTOBUF).parseValue(encodeProtobuf()).fields())
        .hasSize(10)
        .containsEntry("id", "é7")
        .containsEntry("time", Instant.ofEpochSecond(5, 6000))
        .containsEntry("absent", null)
        .containsEntry("zero", 0)
        .containsEntry("large", new BigInteger("18446744073709551615"))
        .containsEntry("scores", List.of(0.1f))
        .containsEntry("kind", "PIZZA")
        .containsEntry("wrapped", 0.0)
        .containsEntry("price", new BigDecimal("19.99"))
        .containsEntry("chosen", -3L);
  }

  @Test
  void typeThatNoColumnHoldsIsRefusedOnlyIfItIsDeclared() {
    assertThatThrownBy(
            () ->
                new RecordParser("orders", RecordFormat.AVRO, null, registry, Set.of("tags"))
                    .parseValue(encodeAvro())
                    .fields())
        .hasMessageContainingAll("field tags", "map");
    assertThatThrownBy(
            () ->
                new RecordParser("orders", RecordFormat.PROTOBUF, null, registry, Set.of("tags"))
                    .parseValue(encodeProtobuf())
                    .fields())
        .hasMessageContainingAll("field tags", "map");
  }

  @Test
  void keyHasASchemaOfAnyFormat() {
    replies.put("/schemas/ids/3", Map.of("schema", "\"long\""));
    RecordKeyParser parser = createKeyParser();

    assertThat(parser.parseKey(frame(3, new byte[] {14}))).isEqualTo(KeyCodec.encodeInt64(7));
    assertThat(parser.parseKey(frame(2, new byte[] {0, 10, 1, '7'})))
        .isEqualTo(KeyCodec.encodeInt64(7));

    parser.observeRow(frame(3, new byte[] {14}), KeyCodec.encodeInt64(8));
    assertThatThrownBy(() -> parser.parseKey(frame(3, new byte[] {14})))
        .isInstanceOf(AmbiguousRecordException.class);
  }

  @Test
  void refusedKeySchemaStopsOnlyADelete() {
    replies.put("/schemas/ids/3", 403);
    RecordKeyParser parser = createKeyParser();

    parser.observeRow(frame(3, new byte[] {14}), KeyCodec.encodeInt64(7));

    assertThatThrownBy(() -> parser.parseKey(frame(3, new byte[] {14})))
        .isInstanceOf(SchemaRegistryException.class);
  }

  @Test
  void avroChangeEventHasDebeziumsTypes() {
    String schema =
        """
        {'type':'record','name':'Envelope','fields':[
          {'name':'before','type':['null',{'type':'record','name':'Value','fields':[
            {'name':'time','type':{'type':'long','connect.name':'io.debezium.time.MicroTimestamp'}},
            {'name':'day','type':['null',{'type':'int','connect.name':'io.debezium.time.Date'}]},
            {'name':'price','type':{'type':'record','name':'VariableScaleDecimal','fields':[
              {'name':'scale','type':'int'},{'name':'value','type':'bytes'}]}}]}]},
          {'name':'after','type':['null','Value']},
          {'name':'source','type':{'type':'record','name':'Source','fields':[
            {'name':'db','type':'string'},{'name':'ts_ms','type':'long'}]}},
          {'name':'op','type':'string'}]}
        """;
    replies.put("/schemas/ids/3", Map.of("schema", schema.replace('\'', '"')));
    byte[] insert = frame(3, new byte[] {0, 2, 6, 2, 4, 2, 2, 15, 0, 8, 2, 'c'});
    byte[] delete = frame(3, new byte[] {2, 0, 0, 0, 0, 0, 0, 8, 2, 'd'});

    assertChanges(RecordFormat.AVRO, insert, delete);
    assertThatThrownBy(() -> createParser(RecordFormat.AVRO).parseValue(insert))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("--envelope debezium");
  }

  @Test
  void protobufChangeEventHasItsRowInAfter() {
    String schema =
        """
        syntax = "proto3";
        import "google/protobuf/timestamp.proto";
        import "google/type/date.proto";
        message Envelope {
          Value before = 1; Value after = 2; Source source = 3; string op = 4;
          message Value {
            google.protobuf.Timestamp time = 1; google.type.Date day = 2; VariableScaleDecimal price = 3;
          }
          message VariableScaleDecimal { int32 scale = 1; bytes value = 2; }
          message Source { int64 ts_ms = 1; }
        }
        """;
    replies.put("/schemas/ids/3", Map.of("schemaType", "PROTOBUF", "schema", schema));
    String row = "0a0310b817" + "120708b20f10011803" + "1a05080112010f";
    byte[] insert = frame(3, HexFormat.of().parseHex("00" + "1215" + row + "1a020804" + "220163"));
    byte[] delete = frame(3, HexFormat.of().parseHex("00" + "0a00" + "1a020804" + "220164"));

    assertChanges(RecordFormat.PROTOBUF, insert, delete);
    assertThatThrownBy(() -> createParser(RecordFormat.PROTOBUF).parseValue(delete))
        .hasMessageContaining("--envelope debezium");
  }

  @Test
  void jsonSchemaNamesTheTypesOfAChangeEvent() {
    String schema =
        """
        {'properties':{'after':{'oneOf':[{'type':'null'},{'title':'orders.Value','properties':{
          'time':{'title':'io.debezium.time.NanoTimestamp'},
          'day':{'oneOf':[{'type':'null'},{'title':'org.apache.kafka.connect.data.Date'}]},
          'price':{'title':'org.apache.kafka.connect.data.Decimal','connect.parameters':{'scale':'1'}}}}]}}}
        """;
    replies.put(
        "/schemas/ids/3", Map.of("schemaType", "JSON", "schema", schema.replace('\'', '"')));
    String insert = "{'after':{'time':3000,'day':2,'price':'Dw=='},'source':{'ts_ms':4},'op':'c'}";
    String delete = "{'before':{},'after':null,'source':{'ts_ms':4},'op':'d'}";

    assertChanges(
        RecordFormat.JSON,
        frame(3, insert.replace('\'', '"').getBytes(UTF_8)),
        frame(3, delete.replace('\'', '"').getBytes(UTF_8)));
  }

  @Test
  void registeredSchemaDescribesTheColumnsOfAChange() {
    String avro =
        """
        {'type':'record','name':'Value','fields':[
          {'name':'day','type':[{'type':'int','connect.name':'io.debezium.time.Date'},'null'],'default':2},
          {'name':'bits','type':['null',{'type':'bytes','connect.name':'io.debezium.data.Bits'}],'default':null}]}
        """;
    String json =
        """
        {'properties':{
          'day':{'oneOf':[{'type':'null'},{'title':'io.debezium.time.Date','default':2}]},
          'bits':{'oneOf':[{'type':'null'},{'title':'io.debezium.data.Bits'}]}}}
        """;
    replies.put("/schemas/ids/3", Map.of("schema", avro.replace('\'', '"')));
    replies.put("/schemas/ids/4", Map.of("schemaType", "JSON", "schema", json.replace('\'', '"')));

    Map.of(
            RecordFormat.AVRO, frame(3, new byte[] {0, 4, 0}),
            RecordFormat.JSON, frame(4, "{\"day\":2}".getBytes(UTF_8)))
        .forEach(
            (format, value) ->
                assertThat(
                        new RecordParser(
                                "orders", format, Envelope.DEBEZIUM, registry, Set.of("day"))
                            .parseValue(value)
                            .change()
                            .columns())
                    .isEqualTo(
                        Map.of(
                            "day",
                                new ColumnSchema(
                                    true, LocalDate.of(1970, 1, 3), "io.debezium.time.Date", false),
                            "bits", new ColumnSchema(true, null, "io.debezium.data.Bits", false))));
  }

  private void assertChanges(RecordFormat format, byte[] insert, byte[] delete) {
    Set<String> fields = Set.of("time", "day", "price", "commit_time");
    RecordParser parser = new RecordParser("orders", format, Envelope.DEBEZIUM, registry, fields);

    assertThat(parser.parseValue(insert).fields())
        .isEqualTo(
            Map.of(
                "time", Instant.EPOCH.plusNanos(3000),
                "day", LocalDate.of(1970, 1, 3),
                "price", new BigDecimal("1.5"),
                "commit_time", Instant.ofEpochMilli(4)));
    assertThat(parser.parseValue(delete).change().operation())
        .isEqualTo(ChangeEvent.Operation.DELETE);
  }

  @Test
  void redirectIsFollowedAndAnotherServerGetsNoCredentials() throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          String target =
              "http://127.0.0.1:" + server.getAddress().getPort() + exchange.getRequestURI();
          exchange.getResponseHeaders().add("Location", target);
          exchange.sendResponseHeaders(307, -1);
          exchange.close();
        });
    proxy.start();
    URI url = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
    try (SchemaRegistryClient client =
        new SchemaRegistryClient(url, null, () -> Map.of("Authorization", "Bearer a"))) {
      assertThat(client.fetchSchema(1, "orders-value").format()).isEqualTo(RecordFormat.AVRO);
    } finally {
      proxy.stop(0);
    }
    assertThat(hasReceivedCredentials).isFalse();
  }

  @Test
  void faultOfTheRegistryIsNoFaultOfTheRecord() throws IOException {
    RecordParser parser = createParser(RecordFormat.AVRO);
    byte[] value = frame(9, new byte[0]);
    for (int status : List.of(404, 401, 503)) {
      replies.put("/schemas/ids/9", status);
      assertThatThrownBy(() -> parser.parseValue(value))
          .isInstanceOfSatisfying(
              SchemaRegistryException.class,
              error -> assertThat(error.isRetryable()).isEqualTo(status != 401));
    }

    parser.parseValue(encodeAvro());
    replies.remove("/schemas/ids/9");
    assertRetried(parser, value);
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertRetried(parser, value);
  }

  @Test
  void unknownSchemaIdIsRetriedBeforeItsRecordsAreRejected() {
    RecordParser parser = createParser(RecordFormat.JSON);
    byte[] value = frame(9, "{\"id\": \"a\"}".getBytes(UTF_8));
    replies.put("/schemas/ids/9", UNKNOWN_ID_REPLY);
    assertRetried(parser, value);
    nowNanos += Duration.ofSeconds(29).toNanos();
    assertRetried(parser, value);

    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThatThrownBy(() -> parser.parseValue(value))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining("no schema with id 9");

    replies.put("/schemas/ids/9", Map.of("schemaType", "JSON", "schema", "{}"));
    assertThat(parser.parseValue(value).fields()).containsEntry("id", "a");
  }

  @Test
  void outageDoesNotCountTowardsTheTimeoutOfAnUnknownId() {
    RecordParser parser = createParser(RecordFormat.JSON);
    byte[] value = frame(9, "{\"id\": \"a\"}".getBytes(UTF_8));
    replies.put("/schemas/ids/9", UNKNOWN_ID_REPLY);
    assertRetried(parser, value);
    replies.remove("/schemas/ids/9");
    nowNanos += Duration.ofSeconds(30).toNanos();
    assertRetried(parser, value);

    replies.put("/schemas/ids/9", UNKNOWN_ID_REPLY);
    assertRetried(parser, value);
  }

  @Test
  @Timeout(60)
  void replyThatStopsInItsBodyIsRetried() {
    replies.put("/schemas/ids/9", INCOMPLETE_REPLY);
    assertRetried(createParser(RecordFormat.AVRO), frame(9, new byte[0]));
  }

  @Test
  void schemaAndItsReferencesAreFoundInTheContextOfTheSubject() {
    replies.put("/schemas/ids/9", UNKNOWN_ID_REPLY);
    replies.put("/subjects/:.eu:kind/versions/1", Map.of("schema", AVRO_ENUM.replace('\'', '"')));
    replies.put("/schemas/ids/9?subject=orders-key", Map.of("schema", "\"long\""));
    replies.put(
        "/schemas/ids/9?subject=orders-value",
        Map.of(
            "subject", ":.eu:orders-value",
            "schema",
                "{'type':'record','name':'R','fields':[{'name':'kind','type':'Kind'}]}"
                    .replace('\'', '"'),
            "references", List.of(Map.of("name", "Kind", "subject", "kind", "version", 1))));
    RecordParser parser = createParser(RecordFormat.AVRO);

    assertThat(parser.parseValue(frame(9, new byte[] {2})).fields()).containsEntry("kind", "PIZZA");
    assertThat(createKeyParser().parseKey(frame(9, new byte[] {2})))
        .isEqualTo(KeyCodec.encodeInt64(1));
  }

  @Test
  void undeclaredProtobufFieldsAreNotParsedAndCommonEnumsNeedNoReference() {
    String schema =
        """
        syntax = "proto2";
        import "google/type/dayofweek.proto";
        import "unregistered.proto";
        message Row {
          repeated unregistered.Color colors = 1 [packed = true];
          optional string id = 2;
          optional string note = 3;
          optional google.type.DayOfWeek day = 4;
          oneof choice { int32 chosen = 5; int32 other = 6; }
        }
        """;
    replies.put("/schemas/ids/9", Map.of("schemaType", "PROTOBUF", "schema", schema));
    byte[] payload = {0, 10, 1, 1, 18, 1, 'a', 26, 1, (byte) 0xff, 32, 2, 40, 1, 48, 1};

    assertThat(createParser(RecordFormat.PROTOBUF).parseValue(frame(9, payload)).fields())
        .hasSize(3)
        .containsEntry("id", "a")
        .containsEntry("day", "TUESDAY")
        .containsEntry("chosen", null);
  }

  private static void assertRetried(RecordParser parser, byte[] value) {
    assertThatThrownBy(() -> parser.parseValue(value))
        .isInstanceOfSatisfying(
            SchemaRegistryException.class, error -> assertThat(error.isRetryable()).isTrue());
  }

  @ParameterizedTest
  @ValueSource(strings = {"NaN", "-Infinity", "[1, NaN]", "{\"a\": NaN}"})
  void nonFiniteJsonNumberIsRejectedOnlyInADeclaredField(String value) {
    replies.put("/schemas/ids/9", Map.of("schemaType", "JSON", "schema", "{}"));
    RecordParser parser = createParser(RecordFormat.JSON);
    byte[] undeclared = "{\"other\": %s, \"id\": \"a\"}".formatted(value).getBytes(UTF_8);
    byte[] declared = "{\"price\": %s, \"id\": \"a\"}".formatted(value).getBytes(UTF_8);

    assertThat(parser.parseValue(undeclared).fields()).isEqualTo(Map.of("id", "a"));
    assertThat(parser.parseValue(frame(9, undeclared)).fields()).isEqualTo(Map.of("id", "a"));
    assertThatThrownBy(() -> parser.parseValue(declared)).hasMessageContaining("invalid JSON");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "7",
        "[]",
        "{'id': 1",
        "{'id': 1} {}",
        "{'id': null, 'id': 2}",
        "{'other': [1}",
        "{'other': nan}"
      })
  void malformedJsonIsRejected(String text) {
    byte[] value = text.replace('\'', '"').getBytes(UTF_8);

    assertThatThrownBy(() -> createParser(RecordFormat.JSON).parseValue(value))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining("invalid JSON");
  }

  @Test
  void wrongFormatIsNamed() {
    assertThatThrownBy(() -> createParser(RecordFormat.AVRO).parseValue(encodeProtobuf()))
        .hasMessage("schema 2 is protobuf, but --format is avro");
    assertThatThrownBy(
            () ->
                new RecordParser("orders", RecordFormat.JSON, null, null, FIELDS)
                    .parseValue(encodeAvro()))
        .hasMessageContaining("--schema-registry");
  }

  @Test
  void damagedPayloadIsReadOrRejectedAndATruncatedAvroValueIsRejected() throws IOException {
    Random random = new Random(20270108);
    for (RecordFormat format : List.of(RecordFormat.AVRO, RecordFormat.PROTOBUF)) {
      RecordParser parser = createParser(format);
      byte[] intact = format == RecordFormat.AVRO ? encodeAvro() : encodeProtobuf();
      for (int round = 0; round < 5000; round++) {
        byte[] value = intact.clone();
        int start = random.nextInt(5, value.length);
        Arrays.fill(
            value,
            start,
            Math.min(value.length, start + random.nextInt(1, 6)),
            (byte) random.nextInt());
        Throwable error = catchThrowable(() -> parser.parseValue(value));
        assertThat(error == null || error instanceof GenlockException).as("%s", error).isTrue();
      }
    }
    RecordParser parser = createParser(RecordFormat.AVRO);
    byte[] intact = encodeAvro();
    for (int length = 0; length < intact.length; length++) {
      byte[] prefix = Arrays.copyOf(intact, length);
      assertThatThrownBy(() -> parser.parseValue(prefix)).isInstanceOf(GenlockException.class);
    }
  }

  private RecordKeyParser createKeyParser() {
    KeyCodec codec = KeyCodec.of(List.of(new EntityDefinition("order", "id", ValueType.INT64)));
    return new RecordKeyParser("orders", codec, null, null, registry);
  }

  private RecordParser createParser(RecordFormat format) {
    return new RecordParser("orders", format, null, registry, FIELDS);
  }

  private void registerSchema(
      int id, String type, String text, String referenceName, String reference) {
    replies.put("/subjects/a " + type + "/versions/4", Map.of("schema", reference));
    replies.put(
        "/schemas/ids/" + id,
        Map.of(
            "schemaType",
            type,
            "schema",
            text,
            "references",
            List.of(Map.of("name", referenceName, "subject", "a " + type, "version", 4))));
  }

  private static byte[] encodeAvro() throws IOException {
    Schema.Parser parser = new Schema.Parser();
    Schema kind = parser.parse(AVRO_ENUM.replace('\'', '"'));
    Schema schema = parser.parse(AVRO_RECORD.replace('\'', '"'));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Encoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
    new GenericDatumWriter<>(schema)
        .write(
            new GenericRecordBuilder(schema)
                .set("tags", Map.of("a", "b"))
                .set("id", "é7")
                .set("time", -1L)
                .set("day", 2)
                .set("price", ByteBuffer.wrap(BigInteger.valueOf(1999).toByteArray()))
                .set("absent", null)
                .set("kind", new GenericData.EnumSymbol(kind, "PIZZA"))
                .set("scores", List.of(0.1f, Float.NaN))
                .build(),
            encoder);
    return frame(1, bytes.toByteArray());
  }

  private static byte[] encodeProtobuf() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    for (int countOrIndex : List.of(2, 1, 0)) {
      output.writeSInt32NoTag(countOrIndex);
    }
    output.writeString(1, "é7");
    output.writeMessage(2, Timestamp.newBuilder().setSeconds(5).setNanos(6000).build());
    output.writeUInt64(5, -1);
    output.writeFloat(6, 0.1f);
    output.writeEnum(7, 1);
    output.writeMessage(8, DoubleValue.of(0));
    output.writeByteArray(9, new byte[] {10, 2, 0x07, (byte) 0xcf, 16, 4, 24, 2});
    output.writeByteArray(10, new byte[] {10, 1, 'a', 16, 1});
    output.writeSInt64(11, -3);
    output.flush();
    return frame(2, bytes.toByteArray());
  }

  private static byte[] frame(int schemaId, byte[] payload) {
    return ByteBuffer.allocate(5 + payload.length)
        .put((byte) 0)
        .putInt(schemaId)
        .put(payload)
        .array();
  }

  @Test
  void schemaThatOnlyImportsAFilePubliclyHasThatFilesMessages() {
    registerSchema(
        9,
        "PROTOBUF",
        "syntax = \"proto3\"; import public \"row.proto\";",
        "row.proto",
        "syntax = \"proto3\"; message Row { string id = 1; }");

    assertThat(
            createParser(RecordFormat.PROTOBUF)
                .parseValue(frame(9, new byte[] {0, 10, 1, 'a'}))
                .fields())
        .isEqualTo(Map.of("id", "a"));
  }

  @Test
  void encryptedFieldIsNotReadAsItsCiphertext() {
    String schema =
        "{'type':'record','name':'R','fields':[{'name':'kind','type':'string','confluent:tags':['PII']}]}";
    Map<String, Object> rule =
        Map.of(
            "name",
            "pii",
            "kind",
            "TRANSFORM",
            "mode",
            "WRITEREAD",
            "type",
            "ENCRYPT",
            "tags",
            List.of("PII"));
    replies.put(
        "/schemas/ids/9",
        Map.of(
            "schema", schema.replace('\'', '"'), "ruleSet", Map.of("domainRules", List.of(rule))));

    assertThatThrownBy(
            () -> createParser(RecordFormat.AVRO).parseValue(frame(9, new byte[] {2, 'x'})))
        .isInstanceOf(SchemaRegistryException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | PROTOBUF | message R { optional string id = 1 [(confluent.field_meta).tags = 'PII']; } | {}
          true  | PROTOBUF | package p; message R { oneof o { string id = 1 [(confluent.field_meta) = {tags: ['A', 'PII']}]; } } | {}
          true  | PROTOBUF | message R { optional string id = 1 [(.confluent.field_meta) = {tags: 'PII'}]; } | {}
          false | PROTOBUF | message R { optional string id = 1 [(confluent.field_meta) = {doc: 'PII', tags: 'A'}]; } | {}
          false | PROTOBUF | message R { optional string id = 1; optional string ssn = 2 [(confluent.field_meta).tags = 'PII']; } | {}
          true  | PROTOBUF | package p; message R { optional string id = 1; } | {'p.R.id':['PII']}
          true  | AVRO | {'type':'record','name':'p.R','fields':[{'name':'id','type':'string'}]} | {'**.i?':['PII']}
          false | AVRO | {'type':'record','name':'p.R','fields':[{'name':'id','type':'string'}]} | {'*.id':['PII'],'**':['A']}
          false | AVRO | {'type':'record','name':'R','fields':[{'name':'id','type':'string'},{'name':'ssn','type':'null','confluent:tags':['PII']}]} | {}
          true  | JSON | {'properties':{'id':{'confluent:tags':['PII']}}} | {}
          true  | JSON | {'allOf':[{'$ref':'#/$defs/r'}],'$defs':{'r':{'properties':{'id':{'confluent:tags':['PII']}}}}} | {}
          true  | JSON | {'$ref':'#r','$defs':{'r':{'$anchor':'r','properties':{'id':{'confluent:tags':['PII']}}}}} | {}
          true  | JSON | {'properties':{'id':{}}} | {'$.id':['PII']}
          false | JSON | {'$ref':'#','properties':{'owner':{'properties':{'id':{'confluent:tags':['PII']}}}}} | {}
          """)
  void fieldRuleStopsOnlyTheReadOfItsFields(
      boolean isRefused, RecordFormat format, String schema, String tags) {
    String rules =
        "{'domainRules':[{'name':'r','mode':'WRITEREAD','type':'ENCRYPT','tags':['PII']}]}";
    checkRules(isRefused, format, schema, tags, rules);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | encodingRules  | 'kind':'TRANSFORM','mode':'WRITEREAD','type':'ENCRYPT_PAYLOAD'
          true  | domainRules    | 'kind':'TRANSFORM','mode':'READ','type':'CEL_FIELD'
          true  | domainRules    | 'kind':'TRANSFORM','mode':'READ','type':'CEL','tags':['A']
          false | domainRules    | 'kind':'TRANSFORM','mode':'READ','type':'CEL','disabled':true
          false | domainRules    | 'kind':'TRANSFORM','mode':'WRITE','type':'CEL_FIELD'
          false | domainRules    | 'kind':'CONDITION','mode':'WRITEREAD','type':'CEL'
          false | migrationRules | 'kind':'TRANSFORM','mode':'UPGRADE','type':'JSONATA'
          """)
  void ruleStopsTheReadOnlyIfItTransformsOnRead(boolean isRefused, String phase, String rule) {
    checkRules(
        isRefused,
        RecordFormat.JSON,
        "{}",
        "{}",
        "{'%s':[{'name':'r',%s}]}".formatted(phase, rule));
  }

  private void checkRules(
      boolean isRefused, RecordFormat format, String schema, String tags, String rules) {
    replies.put(
        "/schemas/ids/9",
        Map.of(
            "schemaType", format.name(),
            "schema", schema.replace('\'', '"'),
            "metadata", Map.of("tags", JsonCodec.getMapper().readTree(tags.replace('\'', '"'))),
            "ruleSet", JsonCodec.getMapper().readTree(rules.replace('\'', '"'))));
    byte[] value =
        frame(
            9,
            switch (format) {
              case AVRO -> new byte[] {2, 'a'};
              case PROTOBUF -> new byte[] {0, 10, 1, 'a'};
              case JSON -> "{\"id\": \"a\"}".getBytes(UTF_8);
            });
    RecordParser parser = createParser(format);

    if (isRefused) {
      assertThatThrownBy(() -> parser.parseValue(value))
          .isInstanceOfSatisfying(
              SchemaRegistryException.class, error -> assertThat(error.isRetryable()).isFalse())
          .hasMessageContaining("rule \"r\" of schema 9");
    } else {
      assertThat(parser.parseValue(value).fields()).isEqualTo(Map.of("id", "a"));
    }
  }
}
