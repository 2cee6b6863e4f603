package dev.genlock.lakehouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.json.JsonCodec;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.ingest.file.TableColumnType;
import dev.genlock.location.DataLocation;
import dev.genlock.testing.S3Server;
import io.delta.kernel.internal.deletionvectors.Base85Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.DefaultTimeZone;
import org.roaringbitmap.RoaringBitmap;

/** The logs are written here, after the Delta protocol's specification. */
class DeltaReaderTest extends TableFixture {
  private static final int DELETION_VECTOR_MAGIC = 1681511377;

  private String partitionType = "date";
  private Map<String, String> partitionMetadata = Map.of();
  private DataLocation table;
  private int commitCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachVersionHasOnlyItsLiveRows(boolean isS3) throws IOException {
    createTable(isS3, "deletionVectors");
    Map<String, Object> first = writeFile("a.parquet", "2027-01-01", 0, 3);
    Map<String, Object> second = writeFile("b.parquet", "2027-01-02", 3, 4);
    writeFile("uncommitted.parquet", "2027-01-02", 9, 10);
    commitActions(Map.of("add", first), Map.of("add", second));
    commitActions(Map.of("remove", second));
    Map<String, Object> withDeletion = new HashMap<>(first);
    withDeletion.put("deletionVector", createDeletionVector(1));
    commitActions(Map.of("remove", first), Map.of("add", withDeletion));

    assertThat(readRows(table + "@v0", "id:int64")).isEmpty();
    assertThat(readRows(table + "@v1", "id:int64")).containsExactly("[0]", "[1]", "[2]", "[3]");
    assertThat(readRows(table + "@v2", "id:int64")).containsExactly("[0]", "[1]", "[2]");
    assertThat(
            readRows(
                table.toString(),
                "scores:list<float32>",
                "day:timestamp",
                "ID:string",
                "time:timestamp"))
        .containsExactly(
            "[[0.0, 0.5], 2027-01-01T00:00:00Z, 0, 1969-12-31T23:59:59.000001Z]",
            "[[2.0, 0.5], 2027-01-01T00:00:00Z, 2, 1969-12-31T23:59:59.000001Z]");
  }

  @Test
  void columnsStateTheirTypes() throws IOException {
    createTable(false, "deletionVectors");

    assertThat(List.of("id", "scores", "day"))
        .map(DataFiles.findFiles(List.of(table.toString()))::findTableColumnType)
        .containsExactly(
            TableColumnType.of("BIGINT"),
            TableColumnType.of("FLOAT").toList(),
            TableColumnType.of("DATE"));
  }

  @Test
  void errorsNameTheTableAndTheCause() throws IOException {
    createTable(false, "deletionVectors");
    commitActions(Map.of("add", writeFile("a.parquet", "2027-01-01", 0, 3)));

    assertThatThrownBy(() -> readRows(table + "@v7", "id:int64"))
        .hasMessageContainingAll(table.toString(), "7");
    assertThatThrownBy(() -> readRows(table.toString(), "other:int64"))
        .hasMessageContaining(table + "@v1 has no column other");
    assertThatThrownBy(() -> readRows(table.toString(), "id:bool"))
        .hasMessageContainingAll("a.parquet, row 3", "column id");
    assertThatThrownBy(() -> readRows(table + "/*.parquet", "id:int64"))
        .hasMessageContaining("name the table itself");
    table.resolve("a.parquet").deleteFile();
    assertThatThrownBy(() -> readRows(table.toString(), "id:int64"))
        .hasMessageContainingAll("a.parquet", "does not exist");
  }

  /** New York has no 02:30 on that day. */
  @ParameterizedTest
  @DefaultTimeZone("America/New_York")
  @CsvSource({
    "timestamp, 2027-03-14 02:30:00, timestamp, 2027-03-14T02:30:00Z",
    "timestamp, 2027-03-14T02:30:00.000001Z, timestamp, 2027-03-14T02:30:00.000001Z",
    "timestamp, '', timestamp, null",
    "string, '', string, null",
    "string, 007, string, 007",
    "integer, '', int64, null",
    "long, -7, int64, -7",
    "boolean, true, bool, true",
    "double, inf, float64, Infinity",
    "double, -Infinity, float64, -Infinity",
    "double, nan, float64, NaN",
    "double, -0, float64, -0.0",
    "float, -inf, float32, -Infinity",
    "float, 1.0E-1, float32, 0.1",
    "'decimal(4,2)', 1.50, float64, 1.5"
  })
  void partitionValueFollowsTheProtocol(String deltaType, String text, String type, String expected)
      throws IOException {
    partitionType = deltaType;
    createTable(false, "deletionVectors");
    commitActions(Map.of("add", writeFile("a.parquet", text, 0, 1)));

    assertThat(readRows(table.toString(), "day:" + type)).containsExactly("[" + expected + "]");
  }

  @Test
  void physicalNameIsIgnoredWithoutColumnMapping() throws IOException {
    partitionMetadata = Map.of("delta.columnMapping.physicalName", "col-1");
    createTable(false, "deletionVectors");
    commitActions(Map.of("add", writeFile("a.parquet", "2027-01-01", 0, 1)));

    assertThat(readRows(table.toString(), "day:timestamp"))
        .containsExactly("[2027-01-01T00:00:00Z]");
  }

  @Test
  void escapedBinaryPartitionValueIsRefused() throws IOException {
    partitionType = "binary";
    createTable(false, "deletionVectors");
    commitActions(Map.of("add", writeFile("a.parquet", "\\u0061\\u0062", 0, 1)));

    assertThatThrownBy(() -> readRows(table.toString(), "day:bytes"))
        .hasMessageContainingAll("a.parquet", "partition value");
  }

  @Test
  void unsignedIntegerBeyondTheTablesTypeIsRefused() throws IOException {
    createTable(false, "deletionVectors");
    for (String id : List.of("7", "18446744073709551615")) {
      long sizeBytes = writeParquet(table.resolve(id), "SELECT " + id + "::UBIGINT AS id");
      commitActions(Map.of("add", describeFile(id, "2027-01-01", sizeBytes)));
    }

    assertThat(readRows(table + "@v1", "id:int64")).containsExactly("[7]");
    assertThatThrownBy(() -> readRows(table.toString(), "id:int64"))
        .hasMessageContainingAll("column id", "unsigned");
  }

  @Test
  void damagedPageIsRefusedByName() throws IOException {
    createTable(false, "deletionVectors");
    Path file = Path.of(table.resolve("a.parquet").toString());
    MessageType schema = MessageTypeParser.parseMessageType("message row { required int64 id; }");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      writer.write(new SimpleGroup(schema).append("id", RECOGNIZABLE_ID));
    }
    commitActions(Map.of("add", describeFile("a.parquet", "2027-01-01", Files.size(file))));
    assertThat(readRows(table.toString(), "id:int64")).containsExactly("[" + RECOGNIZABLE_ID + "]");

    damageRecognizableId(file);

    assertThatThrownBy(() -> readRows(table.toString(), "id:int64"))
        .hasMessageContainingAll("a.parquet", "fails its checksum");
  }

  @Test
  void unknownReaderFeatureIsRefused() throws IOException {
    createTable(false, "futureFeature");
    assertThatThrownBy(() -> readRows(table.toString(), "id:int64"))
        .hasMessageContaining("futureFeature");
  }

  private void createTable(boolean isS3, String feature) throws IOException {
    table =
        DataLocation.parse(
            (isS3 ? S3Server.getInstance().createBucket() : directory) + "/my table");
    commitActions(
        Map.of(
            "protocol",
            Map.of(
                "minReaderVersion",
                3,
                "minWriterVersion",
                7,
                "readerFeatures",
                List.of(feature),
                "writerFeatures",
                List.of(feature))),
        Map.of(
            "metaData",
            Map.of(
                "id",
                "table",
                "format",
                Map.of("provider", "parquet", "options", Map.of()),
                "schemaString",
                JsonCodec.writeData(createSchema()),
                "partitionColumns",
                List.of("day"),
                "configuration",
                Map.of())));
  }

  private Map<String, Object> createSchema() {
    return Map.of(
        "type",
        "struct",
        "fields",
        List.of(
            createField("id", "long"),
            createField("time", "timestamp"),
            Map.of(
                "name",
                "day",
                "type",
                partitionType,
                "nullable",
                true,
                "metadata",
                partitionMetadata),
            createField(
                "scores", Map.of("type", "array", "elementType", "float", "containsNull", true)),
            createField(
                "tags",
                Map.of(
                    "type",
                    "map",
                    "keyType",
                    "string",
                    "valueType",
                    "string",
                    "valueContainsNull",
                    true))));
  }

  private static Map<String, Object> createField(String name, Object type) {
    return Map.of("name", name, "type", type, "nullable", true, "metadata", Map.of());
  }

  private Map<String, Object> writeFile(String name, String day, int firstId, int endId)
      throws IOException {
    long sizeBytes =
        writeParquet(
            table.resolve(name),
            "SELECT range AS id, TIMESTAMPTZ '1969-12-31 23:59:59.000001Z' AS time, [range, 0.5]::FLOAT[] AS scores FROM range(%d, %d)"
                .formatted(firstId, endId));
    return describeFile(name, day, sizeBytes);
  }

  private static Map<String, Object> describeFile(String name, String day, long sizeBytes) {
    return Map.of(
        "path",
        name,
        "partitionValues",
        Map.of("day", day),
        "size",
        sizeBytes,
        "modificationTime",
        0,
        "dataChange",
        true);
  }

  private static Map<String, Object> createDeletionVector(int rowIndex) {
    RoaringBitmap rows = RoaringBitmap.bitmapOf(rowIndex);
    int sizeBytes = 16 + rows.serializedSizeInBytes();
    ByteBuffer bytes =
        ByteBuffer.allocate(Math.ceilDiv(sizeBytes, 4) * 4).order(ByteOrder.LITTLE_ENDIAN);
    rows.serialize(bytes.putInt(DELETION_VECTOR_MAGIC).putLong(1).putInt(0));
    return Map.of(
        "storageType",
        "i",
        "pathOrInlineDv",
        Base85Codec.encodeBytes(bytes.array()),
        "sizeInBytes",
        sizeBytes,
        "cardinality",
        1);
  }

  private void commitActions(Object... actions) throws IOException {
    table
        .resolve("_delta_log/%020d.json".formatted(commitCount++))
        .writeBytes(
            Stream.of(actions)
                .map(JsonCodec::writeData)
                .collect(Collectors.joining("\n"))
                .getBytes(UTF_8));
  }
}
