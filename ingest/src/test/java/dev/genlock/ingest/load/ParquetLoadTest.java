package dev.genlock.ingest.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.ingest.file.DataFile;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.location.DataLocation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.DefaultLocale;

class ParquetLoadTest extends LoadFixture {
  private final MemoryLoadTarget target = new MemoryLoadTarget(ValueType.INT64, "n:int64");

  @Test
  void convertsEveryPhysicalType() throws SQLException {
    var typed =
        new MemoryLoadTarget(
            ValueType.STRING,
            "zoned:timestamp",
            "day:timestamp",
            "price:float64",
            "count:int32",
            "data:bytes",
            "vector:list<float32>",
            "times:list<timestamp>",
            "tags:list<string>",
            "flag:bool",
            "token:string",
            "absent:timestamp");
    loadFiles(
        typed,
        writeParquet(
            """
            SELECT 7 AS id, TIMESTAMP_NS '2020-03-08 02:30:00.123456' AS "TIME",
              TIMESTAMPTZ '2020-01-01 00:00:00+02' AS zoned, DATE '1500-01-02' AS day,
              1.25::DECIMAL(9, 2) AS price, 3.0::DOUBLE AS count, '\\x01\\x02'::BLOB AS data,
              [0.5, 2]::DOUBLE[] AS vector, [TIMESTAMP '2020-01-01'] AS times, ['a', ' b'] AS tags,
              true AS flag, '00000000-0000-0000-0000-000000000001'::UUID AS token,
              NULL::TIMESTAMP AS absent
            """));
    assertThat(typed.formatRows())
        .containsExactly(
            "7|2020-03-08T02:30:00.123456Z|2019-12-31T22:00:00Z|1500-01-02T00:00:00Z|1.25|3|[1, 2]"
                + "|[0.5, 2.0]|[2020-01-01T00:00:00Z]|[a,  b]|true"
                + "|00000000-0000-0000-0000-000000000001|null");
  }

  @Test
  @DefaultLocale("ar-SA")
  void readsEachRowOfALargeFileOnce() throws SQLException {
    String file =
        writeParquet(
            "SELECT i % 50000 AS id, make_timestamp(i) AS time, i AS n FROM range(1200000) t(i)");
    assertThat(loadFiles(target, file).rowCount()).isEqualTo(1_200_000);
    assertThat(target.formatRows()).hasSize(50_000).contains("0|1970-01-01T00:00:01.150Z|1150000");
    assertThat(target.estimatedKeyCount).isBetween(30_000L, 75_000L);
  }

  @Test
  void invalidLastRowPreventsEveryWrite() throws SQLException {
    String file =
        writeParquet(
            """
            SELECT if(i = 699999, 1.9, i)::DOUBLE AS id, make_timestamp(i) AS time, i AS n
            FROM range(700000) t(i)
            """);
    assertRefused(target, file, "row 700000", "column id: 1.9");
  }

  @Test
  void timeWithoutAUnitOrAFiniteValueIsRefused() throws SQLException {
    assertRefused(target, writeParquet("SELECT 1 id, 1585699200 AS time, 1 n"), "time: 1585699200");
    assertRefused(
        target, writeParquet("SELECT 1 id, 'infinity'::TIMESTAMP AS time, 1 n"), "column time");
  }

  @Test
  void decimalsIntegersAndBinaryConvertToKeysBoolsAndStrings() throws SQLException {
    var typed = new MemoryLoadTarget(ValueType.STRING, "flag:bool", "name:string");
    String query =
        "SELECT 7::DECIMAL(38, 0) id, DATE '2020-01-01' AS time, 1 flag, '%s'::BLOB AS name";
    assertRefused(typed, writeParquet(query.formatted("\\xff")), "column name");
    loadFiles(typed, writeParquet(query.formatted("thai")));
    assertThat(typed.formatRows()).containsExactly("7|2020-01-01T00:00:00Z|true|thai");
  }

  @Test
  void truncatedFileIsRefused() throws IOException, SQLException {
    Path file = Path.of(writeParquet("SELECT 1 id, DATE '2020-01-01' AS time, 1 n"));
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 10));
    assertRefused(target, file.toString(), "magic bytes");
  }

  @Test
  void fileWithGzipPagesMayBeNamedGz() throws IOException, SQLException {
    Path file = Path.of(writeParquet("SELECT 1 id, DATE '2020-01-01' AS time, 1 n"));
    Path renamed = Files.move(file, directory.resolve("rows.parquet.gz"));
    assertThat(loadFiles(target, renamed.toString()).rowCount()).isEqualTo(1);
  }

  @Test
  void boundsOfNanosecondsAreLoadedButNotCopiedWithAZone() throws IOException, SQLException {
    Path file =
        Path.of(
            writeParquet(
                "SELECT 1 id, DATE '2020-01-01' AS time, '-infinity'::TIMESTAMP_NS low, 'infinity'::TIMESTAMP_NS high"));
    setLastColumnToUtc(file);
    var typed = new MemoryLoadTarget(ValueType.INT64, "low:timestamp", "high:timestamp");

    loadFiles(typed, file.toString());

    assertThat(typed.formatRows())
        .containsExactly(
            "1|2020-01-01T00:00:00Z|1677-09-21T00:12:43.145224Z|2262-04-11T23:47:16.854775Z");
    assertThatThrownBy(
            () ->
                DataFiles.listCopyableColumns(
                    new DataFile(DataLocation.of(file), file), List.of("low", "high")))
        .hasMessageContainingAll("high", "microseconds");
  }

  @Test
  void pageThatFailsItsChecksumIsRefused() throws IOException, SQLException {
    String query = "SELECT 1 id, DATE '2020-01-01' AS time, 5 n";
    assertRefused(target, addLastPageChecksum(writeParquet(query), 1), "column \"n\"", "checksum");

    loadFiles(target, addLastPageChecksum(writeParquet(query), 0));
    assertThat(target.formatRows()).containsExactly("1|2020-01-01T00:00:00Z|5");
  }

  /** DuckDB writes no checksums. The page's own is changed by {@code flippedBits}. */
  private static String addLastPageChecksum(String file, int flippedBits) throws IOException {
    byte[] bytes = Files.readAllBytes(Path.of(file));
    int length = LittleEndian.getInt(bytes, bytes.length - 8);
    FileMetaData metadata =
        Util.readFileMetaData(new ByteArrayInputStream(bytes, bytes.length - 8 - length, length));
    ColumnMetaData chunk = metadata.getRow_groups().getLast().getColumns().getLast().getMeta_data();
    int offset = (int) chunk.getData_page_offset();
    InputStream input = new ByteArrayInputStream(bytes, offset, bytes.length - offset);
    PageHeader header = Util.readPageHeader(input);
    byte[] page = input.readNBytes(header.getCompressed_page_size());
    CRC32 checksum = new CRC32();
    checksum.update(page);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(bytes, 0, offset);
    Util.writePageHeader(header.setCrc((int) checksum.getValue() ^ flippedBits), output);
    output.write(page);
    int footerOffset = output.size();
    chunk.setTotal_compressed_size(footerOffset - offset);
    Util.writeFileMetaData(metadata, output);
    LittleEndian.putInt(bytes, bytes.length - 8, output.size() - footerOffset);
    output.write(bytes, bytes.length - 8, 8);
    return Files.write(Path.of(file), output.toByteArray()).toString();
  }

  /** DuckDB writes no zoned nanoseconds. The flag does not change the footer's length. */
  private static void setLastColumnToUtc(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int trailerOffset = bytes.length - 8;
    int length = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(trailerOffset);
    FileMetaData metadata =
        Util.readFileMetaData(new ByteArrayInputStream(bytes, trailerOffset - length, length));
    metadata.getSchema().getLast().getLogicalType().getTIMESTAMP().setIsAdjustedToUTC(true);
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, footer);
    System.arraycopy(footer.toByteArray(), 0, bytes, trailerOffset - length, length);
    Files.write(file, bytes);
  }
}
