package dev.genlock.lakehouse;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.location.DataLocation;
import dev.genlock.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
    GenericFileWriterFactory writers =
        new GenericFileWriterFactory.Builder(table)
            .equalityFieldIds(new int[] {1})
            .equalityDeleteRowSchema(SCHEMA.select("id"))
            .build();
    var positions =
        writers.newPositionDeleteWriter(createOutput("positions.parquet"), table.spec(), null);
    try (positions) {
      positions.write(PositionDelete.<Record>create().set(file.location(), 1));
    }
    var keys = writers.newEqualityDeleteWriter(createOutput("keys.parquet"), table.spec(), null);
    try (keys) {
      keys.write(GenericRecord.create(SCHEMA.select("id")).copy("id", 2L));
    }
    table
        .newRowDelta()
        .addDeletes(positions.toDeleteFile())
        .addDeletes(keys.toDeleteFile())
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
        writer.write(GenericRecord.create(SCHEMA).copy("id", id, "time", TIME, "x", "x" + id));
      }
    }
    return writer.toDataFile();
  }
}
