package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The metadata of a Parquet file, for what DuckDB changes or omits. DuckDB renames a column that
 * differs from another only in letter case, reads a decimal of over 38 digits as a float, rounds
 * UTC nanoseconds towards 1970, and reads a duration as an integer without its unit.
 */
@SuppressWarnings("NullAway") // Thrift declares even the required fields of a message nullable.
final class ParquetFooter {
  private static final int MAX_EXACT_DECIMAL_PRECISION = 38;
  private static final String MAGIC = "PAR1";
  private static final int TRAILER_BYTES = 8;

  /**
   * A top-level column.
   *
   * @param fieldId null if the writer gave it none
   * @param leaf its last primitive element, which for a list is the type of the elements
   * @param leafIndex the index of that element's chunk in a row group
   * @param hasWideDecimal whether any of its elements is one
   */
  record Column(
      String name,
      @Nullable Integer fieldId,
      SchemaElement leaf,
      int leafIndex,
      boolean hasWideDecimal) {
    boolean isUnsigned() {
      return leaf.isSetLogicalType()
          ? leaf.getLogicalType().isSetINTEGER() && !leaf.getLogicalType().getINTEGER().isIsSigned()
          : leaf.isSetConverted_type() && leaf.getConverted_type().name().startsWith("UINT_");
    }

    boolean isWideDecimal() {
      return isWideDecimal(leaf);
    }

    static boolean isWideDecimal(SchemaElement leaf) {
      return (leaf.getConverted_type() == ConvertedType.DECIMAL
              || (leaf.isSetLogicalType() && leaf.getLogicalType().isSetDECIMAL()))
          && leaf.getPrecision() > MAX_EXACT_DECIMAL_PRECISION;
    }
  }

  private final DataLocation path;
  private final DataLocation content;
  private final FileMetaData metadata;
  private final List<Column> columns = new ArrayList<>();
  private final Set<String> durationNames = new HashSet<>();

  ParquetFooter(DataFile file) {
    this(file.location(), DataLocation.of(file.localPath()));
  }

  ParquetFooter(DataLocation file) {
    this(file, file);
  }

  /** Messages name {@code path}, of which {@code content} may be a copy. */
  private ParquetFooter(DataLocation path, DataLocation content) {
    this.path = path;
    this.content = content;
    try {
      metadata = readMetadata(content);
      Iterator<SchemaElement> elements = metadata.getSchemaIterator();
      int columnCount = elements.next().getNum_children();
      int leafCount = 0;
      while (columns.size() < columnCount) {
        SchemaElement root = elements.next();
        SchemaElement leaf = root;
        boolean hasWideDecimal = Column.isWideDecimal(root);
        leafCount += root.getNum_children() == 0 ? 1 : 0;
        for (int remaining = root.getNum_children(); remaining > 0; remaining--) {
          leaf = elements.next();
          hasWideDecimal |= Column.isWideDecimal(leaf);
          remaining += leaf.getNum_children();
          leafCount += leaf.getNum_children() == 0 ? 1 : 0;
        }
        columns.add(
            new Column(
                root.getName(),
                root.isSetField_id() ? root.getField_id() : null,
                leaf,
                leafCount - 1,
                hasWideDecimal));
      }
      Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())
          .forEach(this::findDurations);
    } catch (IOException | RuntimeException e) {
      throw invalidArgument(path + " cannot be read as Parquet: " + e);
    }
  }

  List<Column> getColumns() {
    return columns;
  }

  List<Long> listRowGroupSizes() {
    return metadata.getRow_groups().stream().map(RowGroup::getNum_rows).toList();
  }

  /** Refuses the file if a page of {@code selected} is damaged. */
  void verifyChecksums(List<Column> selected) {
    Set<String> names = selected.stream().map(Column::name).collect(Collectors.toSet());
    PageChecksums.verifyChunks(
        path,
        content,
        metadata.getRow_groups().stream()
            .flatMap(group -> group.getColumns().stream())
            .map(ColumnChunk::getMeta_data)
            .filter(chunk -> chunk != null && names.contains(chunk.getPath_in_schema().getFirst()))
            .toList());
  }

  /** Refuses a column whose integers have a time unit in the writer's own schema. */
  void checkNotDuration(Column column) {
    if (durationNames.contains(column.name())) {
      throw invalidArgument(
          ("%s: column %s is a duration or period, whose stored integers depend on the writer's"
                  + " unit; convert it to a number, as with pandas's total_seconds()")
              .formatted(path, formatValue(column.name())));
    }
  }

  /** Refuses a column that would change if DuckDB copied it from this file. */
  void checkCopyable(Column column) {
    checkNotDuration(column);
    if (column.hasWideDecimal()) {
      throw invalidArgument(
          "%s: column %s is a decimal of more than %d digits, which cannot be copied; convert or drop it"
              .formatted(path, formatValue(column.name()), MAX_EXACT_DECIMAL_PRECISION));
    }
    if (hasUtcNanoseconds(column.leaf()) && hasInfiniteBound(column)) {
      throw invalidArgument(
          ("%s: column %s has the least or greatest time in nanoseconds, which cannot be copied;"
                  + " convert it to microseconds, as with pandas's dt.as_unit(\"us\")")
              .formatted(path, formatValue(column.name())));
    }
  }

  /**
   * Returns a file from which DuckDB reads {@code selected} without rounding. That is {@code
   * localPath}, this file, or a copy in which wide decimals are plain bytes, and nanoseconds have
   * no time zone.
   */
  Path prepareExactFile(DuckDatabase database, Path localPath, List<Column> selected) {
    FileMetaData edited = metadata.deepCopy();
    List<SchemaElement> leaves =
        edited.getSchema().stream().skip(1).filter(leaf -> leaf.getNum_children() == 0).toList();
    for (Column column : selected) {
      SchemaElement leaf = leaves.get(column.leafIndex());
      if (column.isWideDecimal()) {
        leaf.unsetConverted_type();
        leaf.unsetLogicalType();
      } else if (hasUtcNanoseconds(leaf) && (mayBeNegative(column) || hasInfiniteBound(column))) {
        leaf.getLogicalType().getTIMESTAMP().setIsAdjustedToUTC(false);
      }
    }
    if (edited.getSchema().equals(metadata.getSchema())) {
      return localPath;
    }
    try {
      ByteArrayOutputStream footer = new ByteArrayOutputStream();
      Util.writeFileMetaData(edited, footer);
      byte[] length = new byte[Integer.BYTES];
      LittleEndian.putInt(length, 0, footer.size());
      footer.write(length);
      footer.write(MAGIC.getBytes(US_ASCII));
      Path copy = database.createTemporaryFile();
      try (var output = Files.newOutputStream(copy)) {
        Files.copy(localPath, output);
        footer.writeTo(output);
      }
      return copy;
    } catch (IOException e) {
      throw invalidArgument(path + " cannot be copied to java.io.tmpdir: " + e);
    }
  }

  private static boolean hasUtcNanoseconds(SchemaElement leaf) {
    return leaf.isSetLogicalType()
        && leaf.getLogicalType().isSetTIMESTAMP()
        && leaf.getLogicalType().getTIMESTAMP().getUnit().isSetNANOS()
        && leaf.getLogicalType().getTIMESTAMP().isIsAdjustedToUTC();
  }

  private boolean mayBeNegative(Column column) {
    for (RowGroup group : metadata.getRow_groups()) {
      Statistics statistics =
          group.getColumns().get(column.leafIndex()).getMeta_data().getStatistics();
      if (statistics == null
          || !statistics.isSetMin_value()
          || LittleEndian.getLong(statistics.getMin_value(), 0) < 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the statistics have a value that DuckDB reads as an infinite time. */
  private boolean hasInfiniteBound(Column column) {
    return metadata.getRow_groups().stream()
        .map(group -> group.getColumns().get(column.leafIndex()).getMeta_data().getStatistics())
        .filter(Objects::nonNull)
        .flatMap(
            statistics ->
                Stream.of(
                    statistics.getMin_value(),
                    statistics.getMax_value(),
                    statistics.getMin(),
                    statistics.getMax()))
        .anyMatch(
            bound -> bound != null && Math.abs(LittleEndian.getLong(bound, 0)) == Long.MAX_VALUE);
  }

  private void findDurations(KeyValue entry) {
    if (entry.getKey().equals("ARROW:schema")) {
      ByteBuffer message =
          ByteBuffer.wrap(Base64.getMimeDecoder().decode(entry.getValue()))
              .order(ByteOrder.LITTLE_ENDIAN);
      // The message follows its length and, since Arrow 0.15, a marker of -1 before that.
      message.position(message.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
      Schema schema = (Schema) Message.getRootAsMessage(message).header(new Schema());
      for (int index = 0; index < schema.fieldsLength(); index++) {
        if (isArrowDuration(schema.fields(index))) {
          durationNames.add(schema.fields(index).name());
        }
      }
    } else if (entry.getKey().equals("pandas") && entry.getValue().contains("timedelta64")) {
      // fastparquet writes no Arrow schema, and stores a duration as a time of day.
      for (JsonNode column : JsonCodec.getMapper().readTree(entry.getValue()).path("columns")) {
        if (column.path("numpy_type").asString("").startsWith("timedelta64")) {
          durationNames.add(column.path("field_name").asString(""));
        }
      }
    } else if (entry.getKey().equals("org.apache.spark.sql.parquet.row.metadata")) {
      for (JsonNode field : JsonCodec.getMapper().readTree(entry.getValue()).path("fields")) {
        if (field.path("type").toString().contains("\"interval ")) {
          durationNames.add(field.path("name").asString());
        }
      }
    }
  }

  private static boolean isArrowDuration(org.apache.arrow.flatbuf.Field field) {
    for (int index = 0; index < field.customMetadataLength(); index++) {
      if ("pandas.period".equals(field.customMetadata(index).value())) {
        return true;
      }
    }
    return field.typeType() == Type.Duration
        || IntStream.range(0, field.childrenLength())
            .anyMatch(index -> isArrowDuration(field.children(index)));
  }

  private static FileMetaData readMetadata(DataLocation file) throws IOException {
    FileEntry entry = file.findEntry();
    if (entry == null) {
      throw new IOException("it does not exist");
    }
    long trailerOffset = Math.max(0, entry.sizeBytes() - TRAILER_BYTES);
    byte[] trailer = readRange(file, trailerOffset, TRAILER_BYTES);
    if (trailer.length != TRAILER_BYTES || !new String(trailer, US_ASCII).endsWith(MAGIC)) {
      throw new IOException("it does not end with the magic bytes PAR1, so it may be truncated");
    }
    int length = LittleEndian.getInt(trailer, 0);
    return Util.readFileMetaData(
        new ByteArrayInputStream(readRange(file, trailerOffset - length, length)));
  }

  private static byte[] readRange(DataLocation file, long offset, int length) throws IOException {
    try (InputStream input = file.openInput(offset)) {
      return input.readNBytes(length);
    }
  }
}
