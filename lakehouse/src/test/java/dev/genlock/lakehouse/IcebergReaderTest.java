package dev.genlock.lakehouse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.ingest.file.TableReader;
import dev.genlock.location.DataLocation;
import dev.genlock.testing.S3Server;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.encryption.EncryptedOutputFile;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IcebergReaderTest extends TableFixture {
  private static final Schema SCHEMA =
      new Schema(
          optional(1, "id", Types.LongType.get()),
          optional(2, "time", Types.TimestampType.withZone()),
          optional(3, "x", Types.StringType.get()));
  private static final OffsetDateTime TIME = OffsetDateTime.parse("2027-01-01T01:00+01:00");

  private Table table;
  private String location;

  @BeforeEach
  void createTable() {
    location = directory.resolve("table").toString();
    table =
        new HadoopTables(new Configuration())
            .create(SCHEMA, PartitionSpec.unpartitioned(), Map.of("format-version", "2"), location);
  }

  @Test
  void eachSnapshotHasOnlyItsLiveRows() throws IOException {
    DataFile file = writeFile("a.parquet", 0, 1, 2, 3);
    writeFile("uncommitted.parquet", 9);
    table.newAppend().appendFile(file).commit();
    long firstId = table.currentSnapshot().snapshotId();
    GenericFileWriterFactory writers = new GenericFileWriterFactory.Builder(table).build();
    var positions =
        writers.newPositionDeleteWriter(createOutput("positions.parquet"), table.spec(), null);
    try (positions) {
      positions.write(PositionDelete.<Record>create().set(file.location(), 1));
    }
    table
        .newRowDelta()
        .addDeletes(positions.toDeleteFile())
        .addDeletes(writeKeyDeletes("keys.parquet", "id", 2L))
        .commit();
    table.updateSchema().renameColumn("x", "y").commit();

    assertThat(readRows(location + "@v" + firstId, "x:string"))
        .containsExactly("[x0]", "[x1]", "[x2]", "[x3]");
    assertThat(readRows(location, "y:string", "time:timestamp"))
        .containsExactly("[x0, 2027-01-01T00:00:00Z]", "[x3, 2027-01-01T00:00:00Z]");
    assertThat(readRows(location + "/metadata/v2.metadata.json", "id:int64")).hasSize(4);
    assertThatThrownBy(() -> readRows(location + "@v5", "id:int64"))
        .hasMessageContaining("snapshot");
  }

  @Test
  void importedFileInS3IsMatchedByColumnNames() throws IOException {
    DataLocation file =
        DataLocation.parse(S3Server.getInstance().createBucket() + "/imported.parquet");
    long sizeBytes = writeParquet(file, "SELECT 5::BIGINT AS other, 'a' AS x, 7::BIGINT AS id");
    table
        .updateProperties()
        .set(
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappingParser.toJson(MappingUtil.create(SCHEMA)))
        .commit();
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString().replace("s3:", "s3a:"))
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(sizeBytes)
                .withRecordCount(1)
                .build())
        .commit();

    assertThat(readRows(location, "id:int64", "x:string")).containsExactly("[7, a]");
  }

  @Test
  void partitionValueInNanosecondsIsATimestamp() throws IOException {
    table.updateProperties().set(TableProperties.FORMAT_VERSION, "3").commit();
    DataFile file = writeFile("a.parquet", 1);
    table.updateSchema().addColumn("hour", Types.TimestampNanoType.withZone()).commit();
    table.updateSpec().addField("hour").commit();
    PartitionData partition = new PartitionData(table.spec().partitionType());
    partition.set(0, TIME.toEpochSecond() * 1_000_000_000);
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.location())
                .withFileSizeInBytes(file.fileSizeInBytes())
                .withRecordCount(1)
                .withPartition(partition)
                .build())
        .commit();

    assertThat(readRows(location, "hour:timestamp")).containsExactly("[2027-01-01T00:00:00Z]");
  }

  @Test
  void directoryOfACatalogsTableIsRefused() throws IOException {
    table.newAppend().appendFile(writeFile("a.parquet", 1)).commit();
    Path metadata =
        Files.copy(
            Path.of(location, "metadata/v2.metadata.json"),
            Path.of(location, "metadata/00002-abc.metadata.json"));

    assertThatThrownBy(() -> readRows(location, "id:int64"))
        .hasMessageContaining("metadata_location");
    assertThat(readRows(metadata.toString(), "id:int64")).containsExactly("[1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"snap-", "-m0.avro", "rows.avro", "keys.avro"})
  void truncatedFileIsRefusedByName(String namePart) throws IOException {
    table.updateProperties().set(TableProperties.DEFAULT_FILE_FORMAT, "avro").commit();
    table.newRowDelta().addRows(writeFile("rows.avro", 0, 1, 2)).commit();
    table.newRowDelta().addDeletes(writeKeyDeletes("keys.avro", "id", 1L)).commit();
    assertThat(readRows(location, "id:int64")).containsExactly("[0]", "[2]");

    for (Path file : listCurrentFiles(namePart)) {
      byte[] content = Files.readAllBytes(file);
      // An Avro file's header ends with the marker that also follows each block.
      String text = new String(content, ISO_8859_1);
      int headerLength = text.indexOf(text.substring(text.length() - 16)) + 16;
      for (int length = headerLength; length < content.length; length++) {
        Files.write(file, Arrays.copyOf(content, length));

        assertThatThrownBy(this::scanTable).hasStackTraceContaining(file.getFileName().toString());
      }
      Files.write(file, content);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows.parquet", "keys.parquet"})
  void damagedPageIsRefusedByName(String name) throws IOException {
    table.updateProperties().set(TableProperties.PARQUET_COMPRESSION, "uncompressed").commit();
    table.newAppend().appendFile(writeFile("rows.parquet", 1, RECOGNIZABLE_ID)).commit();
    table.newRowDelta().addDeletes(writeKeyDeletes("keys.parquet", "id", RECOGNIZABLE_ID)).commit();
    assertThat(readRows(location, "id:int64")).containsExactly("[1]");

    damageRecognizableId(Path.of(location, "data", name));

    assertThatThrownBy(() -> readRows(location, "id:int64"))
        .hasMessageContainingAll(name, "fails its checksum");
  }

  @Test
  void equalityDeletesOnAFixedColumnAreRefused() throws IOException {
    table.updateSchema().addColumn("digest", Types.FixedType.ofLength(2)).commit();
    table.newAppend().appendFile(writeFile("rows.parquet", 1)).commit();
    table.newRowDelta().addDeletes(writeKeyDeletes("keys.parquet", "digest", null)).commit();

    assertThatThrownBy(() -> readRows(location, "id:int64"))
        .hasMessageContainingAll("keys.parquet", "digest", "compact the table");
  }

  @Test
  void equalityDeletesOnANestedColumnAreRefused() throws IOException {
    table
        .updateSchema()
        .addColumn("key", Types.StructType.of(optional(9, "part", Types.LongType.get())))
        .commit();
    table.newAppend().appendFile(writeFile("rows.parquet", 1)).commit();
    DeleteFile written = writeKeyDeletes("keys.parquet", "id", 2L);
    table
        .newRowDelta()
        .addDeletes(
            FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(table.schema().findField("key.part").fieldId())
                .withPath(written.location())
                .withFileSizeInBytes(written.fileSizeInBytes())
                .withRecordCount(1)
                .build())
        .commit();

    assertThatThrownBy(() -> readRows(location, "id:int64"))
        .hasMessageContainingAll("nested column key.part", "compact the table");
  }

  @Test
  void completeManifestOfAnotherLengthIsRead() throws IOException {
    table.newAppend().appendFile(writeFile("rows.parquet", 1)).commit();
    Path manifest = listCurrentFiles("-m0.avro").getFirst();
    byte[] content = Files.readAllBytes(manifest);
    try (var input =
            new DataFileStream<>(new ByteArrayInputStream(content), new GenericDatumReader<>());
        var output = new DataFileWriter<>(new GenericDatumWriter<>())) {
      input.getMetaKeys().stream()
          .filter(key -> !DataFileWriter.isReservedMeta(key))
          .forEach(key -> output.setMeta(key, input.getMeta(key)));
      output.setMeta("padding", "x".repeat(1000)).create(input.getSchema(), manifest.toFile());
      output.appendAllFrom(input, true);
    }

    assertThat(Files.size(manifest)).isGreaterThan(content.length);
    assertThat(readRows(location, "id:int64")).containsExactly("[1]");
  }

  /** Reads every row without the start of DuckDB, which {@link #readRows} takes. */
  private void scanTable() throws IOException {
    for (TableReader.TableFile file :
        new IcebergReader()
            .openSnapshot(DataLocation.parse(location), null)
            .lister()
            .listFiles(List.of("id"))) {
      file.scanner().scanRows(_ -> {});
    }
  }

  /** Lists the table's files, except the manifest lists of earlier snapshots. */
  private List<Path> listCurrentFiles(String namePart) throws IOException {
    try (Stream<Path> files = Files.walk(Path.of(location))) {
      List<Path> matches =
          files
              .filter(
                  file -> file.toString().contains(namePart) && file.toString().endsWith(".avro"))
              .filter(
                  file ->
                      !file.toString().contains("snap-")
                          || table
                              .currentSnapshot()
                              .manifestListLocation()
                              .endsWith(file.toString()))
              .toList();
      assertThat(matches).isNotEmpty();
      return matches;
    }
  }

  private DeleteFile writeKeyDeletes(String name, String column, @Nullable Object key)
      throws IOException {
    Schema keySchema = table.schema().select(column);
    var writer =
        new GenericFileWriterFactory.Builder(table)
            .equalityFieldIds(new int[] {keySchema.findField(column).fieldId()})
            .equalityDeleteRowSchema(keySchema)
            .build()
            .newEqualityDeleteWriter(createOutput(name), table.spec(), null);
    try (writer) {
      writer.write(GenericRecord.create(keySchema).copy(column, key));
    }
    return writer.toDeleteFile();
  }

  private EncryptedOutputFile createOutput(String name) {
    return EncryptedFiles.plainAsEncryptedOutput(
        table.io().newOutputFile(location + "/data/" + name));
  }

  private DataFile writeFile(String name, long... ids) throws IOException {
    var writer =
        new GenericFileWriterFactory.Builder(table)
            .build()
            .newDataWriter(createOutput(name), table.spec(), null);
    try (writer) {
      for (long id : ids) {
        writer.write(
            GenericRecord.create(table.schema()).copy("id", id, "time", TIME, "x", "x" + id));
      }
    }
    return writer.toDataFile();
  }
}
