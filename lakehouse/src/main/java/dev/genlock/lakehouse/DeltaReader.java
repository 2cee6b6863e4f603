package dev.genlock.lakehouse;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.json.NumberText;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.TableColumnType;
import dev.genlock.ingest.file.TableFileCheck;
import dev.genlock.ingest.file.TableReader;
import dev.genlock.ingest.file.TableReader.TableFormat;
import dev.genlock.ingest.file.TableReader.TableSnapshot;
import dev.genlock.location.DataLocation;
import io.delta.kernel.Scan;
import io.delta.kernel.Snapshot;
import io.delta.kernel.Table;
import io.delta.kernel.data.ArrayValue;
import io.delta.kernel.data.ColumnVector;
import io.delta.kernel.data.ColumnarBatch;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.engine.DefaultEngine;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.engine.FileReadResult;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.data.ScanStateRow;
import io.delta.kernel.internal.util.ColumnMapping;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.BinaryType;
import io.delta.kernel.types.BooleanType;
import io.delta.kernel.types.ByteType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.DateType;
import io.delta.kernel.types.DecimalType;
import io.delta.kernel.types.DoubleType;
import io.delta.kernel.types.FloatType;
import io.delta.kernel.types.IntegerType;
import io.delta.kernel.types.LongType;
import io.delta.kernel.types.ShortType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import io.delta.kernel.types.TimestampNTZType;
import io.delta.kernel.types.TimestampType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Delta Lake table with Delta Kernel, which applies the log, deletion vectors and column
 * mapping, and refuses a table with a reader feature that it lacks.
 */
public final class DeltaReader implements TableReader {
  /** How delta-rs writes a binary partition value. The protocol and Spark use the plain bytes. */
  private static final Pattern ESCAPED_BYTES = Pattern.compile("(\\\\u00\\p{XDigit}{2})++");

  private final Engine engine = DefaultEngine.create(new DeltaFileIo());

  @Override
  public TableFormat getFormat() {
    return TableFormat.DELTA_LAKE;
  }

  @Override
  public TableSnapshot openSnapshot(DataLocation location, @Nullable Long version) {
    Table table = Table.forPath(engine, DeltaFileIo.formatPath(location));
    Snapshot snapshot =
        version == null
            ? table.getLatestSnapshot(engine)
            : table.getSnapshotAsOfVersion(engine, version);
    return new TableSnapshot(
        snapshot.getVersion(),
        snapshot.getSchema().fieldNames(),
        snapshot.getSchema().fields().stream()
            .map(field -> convertType(field.getDataType()))
            .toList(),
        columnNames -> listFiles(snapshot, columnNames));
  }

  private List<TableFile> listFiles(Snapshot snapshot, List<String> columnNames)
      throws IOException {
    List<StructField> fields = columnNames.stream().map(snapshot.getSchema()::get).toList();
    List<String> partitionNames = snapshot.getPartitionColumnNames();
    StructType schema =
        new StructType(
            fields.stream()
                .filter(
                    field -> partitionNames.stream().noneMatch(field.getName()::equalsIgnoreCase))
                .toList());
    Scan scan = snapshot.getScanBuilder().withReadSchema(schema).build();
    Row state = scan.getScanState(engine);
    List<TableFile> files = new ArrayList<>();
    try (CloseableIterator<FilteredColumnarBatch> batches = scan.getScanFiles(engine)) {
      while (batches.hasNext()) {
        for (Row file : batches.next().getRows().toInMemoryList()) {
          files.add(
              new TableFile(
                  InternalScanFileUtils.getAddFileStatus(file).getPath(),
                  visitor -> readFile(state, file, fields, schema, visitor)));
        }
      }
    }
    return files;
  }

  /** Visits the rows' {@code fields}, of which {@code schema} lacks the partition columns. */
  private void readFile(
      Row state,
      Row file,
      List<StructField> fields,
      StructType schema,
      Consumer<IntFunction<@Nullable Object>> visitor)
      throws IOException {
    int[] indexes = fields.stream().map(StructField::getName).mapToInt(schema::indexOf).toArray();
    Map<String, String> partitionTexts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    partitionTexts.putAll(InternalScanFileUtils.getPartitionValues(file));
    boolean hasColumnMapping =
        ColumnMapping.isColumnMappingModeEnabled(ScanStateRow.getColumnMappingMode(state));
    @Nullable Object[] partitionValues = new Object[indexes.length];
    for (int column = 0; column < indexes.length; column++) {
      if (indexes[column] < 0) {
        StructField field = fields.get(column);
        partitionValues[column] =
            parsePartitionValue(
                field.getDataType(),
                partitionTexts.get(
                    hasColumnMapping ? ColumnMapping.getPhysicalName(field) : field.getName()));
      }
    }
    FileStatus status = InternalScanFileUtils.getAddFileStatus(file);
    StructType storedSchema = ScanStateRow.getPhysicalDataReadSchema(state);
    TableFileCheck check =
        TableFileCheck.verifyColumns(
            SeekableInput.parsePath(status.getPath()),
            storedSchema.fields().stream().map(DeltaReader::describeStoredColumn).toList());
    try (CloseableIterator<ColumnarBatch> stored =
            engine
                .getParquetHandler()
                .readParquetFiles(
                    Utils.singletonCloseableIterator(status), storedSchema, Optional.empty())
                .map(FileReadResult::getData);
        CloseableIterator<FilteredColumnarBatch> batches =
            Scan.transformPhysicalData(engine, state, file, stored)) {
      while (batches.hasNext()) {
        FilteredColumnarBatch batch = batches.next();
        ColumnVector selection = batch.getSelectionVector().orElse(null);
        for (int index = 0; index < batch.getData().getSize(); index++) {
          int row = index;
          if (selection == null || (!selection.isNullAt(row) && selection.getBoolean(row))) {
            visitor.accept(
                column ->
                    indexes[column] < 0
                        ? partitionValues[column]
                        : check.checkValue(
                            indexes[column],
                            readValue(batch.getData().getColumnVector(indexes[column]), row)));
          }
        }
      }
    }
  }

  private static TableFileCheck.ReadColumn describeStoredColumn(StructField field) {
    return new TableFileCheck.ReadColumn(
        List.of(field.getName()),
        field.getMetadata().get(ColumnMapping.PARQUET_FIELD_ID_KEY) instanceof Number id
            ? id.intValue()
            : null);
  }

  /**
   * Delta Kernel would not read an empty value as null, as the protocol requires, and would move a
   * time that the machine's time zone skips.
   */
  private static @Nullable Object parsePartitionValue(DataType type, @Nullable String text) {
    if (text == null || text.isEmpty()) {
      return null;
    }
    return switch (type) {
      case BooleanType _ -> Boolean.valueOf(text);
      case ByteType _, ShortType _, IntegerType _ -> Integer.valueOf(text);
      case LongType _ -> Long.valueOf(text);
      case FloatType _ -> Float.valueOf(normalizeNonFinite(text));
      case DoubleType _ -> Double.valueOf(normalizeNonFinite(text));
      case DecimalType _ -> new BigDecimal(text);
      case StringType _ -> text;
      case BinaryType _ when ESCAPED_BYTES.matcher(text).matches() ->
          throw invalidArgument(
              "the binary partition value %s is either that text or the bytes that it escapes, depending on its writer; rewrite the table without a binary partition column, or leave the column out of the source"
                  .formatted(formatValue(text)));
      case BinaryType _ -> text.getBytes(StandardCharsets.UTF_8);
      case DateType _, TimestampType _, TimestampNTZType _ ->
          Timestamps.toInstant(Timestamps.parseMicros(text));
      default -> throw invalidArgument("the partition type " + type + " is not supported");
    };
  }

  /** Returns {@code text} with Java's spelling of a value such as {@code inf}. */
  private static String normalizeNonFinite(String text) {
    return Objects.toString(NumberText.parseNonFinite(text), text);
  }

  /** {@link #readValue} refuses the values of the types that are not named here. */
  private static TableColumnType convertType(DataType type) {
    return switch (type) {
      case BooleanType _ -> TableColumnType.of("BOOLEAN");
      case ByteType _ -> TableColumnType.of("TINYINT");
      case ShortType _ -> TableColumnType.of("SMALLINT");
      case IntegerType _ -> TableColumnType.of("INTEGER");
      case LongType _ -> TableColumnType.of("BIGINT");
      case FloatType _ -> TableColumnType.of("FLOAT");
      case DoubleType _ -> TableColumnType.of("DOUBLE");
      case DecimalType decimal ->
          TableColumnType.createDecimal(decimal.getPrecision(), decimal.getScale());
      case StringType _ -> TableColumnType.TEXT;
      case BinaryType _ -> TableColumnType.of("BLOB");
      case DateType _ -> TableColumnType.of("DATE");
      case TimestampType _ -> TableColumnType.of("TIMESTAMPTZ");
      case TimestampNTZType _ -> TableColumnType.of("TIMESTAMP");
      case ArrayType array -> convertType(array.getElementType()).toList();
      default -> TableColumnType.TEXT;
    };
  }

  private static @Nullable Object readValue(ColumnVector vector, int row) {
    if (vector.isNullAt(row)) {
      return null;
    }
    return switch (vector.getDataType()) {
      case BooleanType _ -> vector.getBoolean(row);
      case ByteType _ -> (int) vector.getByte(row);
      case ShortType _ -> (int) vector.getShort(row);
      case IntegerType _ -> vector.getInt(row);
      case LongType _ -> vector.getLong(row);
      case FloatType _ -> vector.getFloat(row);
      case DoubleType _ -> vector.getDouble(row);
      case DecimalType _ -> vector.getDecimal(row);
      case StringType _ -> vector.getString(row);
      case BinaryType _ -> vector.getBinary(row);
      case DateType _ ->
          LocalDate.ofEpochDay(vector.getInt(row)).atStartOfDay().toInstant(ZoneOffset.UTC);
      case TimestampType _, TimestampNTZType _ -> Timestamps.toInstant(vector.getLong(row));
      case ArrayType _ -> readList(vector.getArray(row));
      default -> throw invalidArgument("the type " + vector.getDataType() + " is not supported");
    };
  }

  private static List<@Nullable Object> readList(ArrayValue array) {
    ColumnVector elements = array.getElements();
    List<@Nullable Object> values = new ArrayList<>(array.getSize());
    for (int index = 0; index < array.getSize(); index++) {
      values.add(readValue(elements, index));
    }
    return values;
  }
}
