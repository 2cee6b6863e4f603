package dev.genlock.lakehouse;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.ingest.file.TableColumnType;
import dev.genlock.ingest.file.TableFileCheck;
import dev.genlock.ingest.file.TableReader;
import dev.genlock.ingest.file.TableReader.TableFormat;
import dev.genlock.ingest.file.TableReader.TableSnapshot;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.data.GenericDeleteFilter;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.formats.ReadBuilder;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DateTimeUtil;
import org.apache.iceberg.util.PartitionUtil;
import org.jspecify.annotations.Nullable;

/**
 * Reads an Apache Iceberg table from one of its metadata files, without a catalog. The library
 * applies the delete files, partition values and schema changes.
 */
public final class IcebergReader implements TableReader {
  private final IcebergFileIo fileIo = new IcebergFileIo();

  @Override
  public TableFormat getFormat() {
    return TableFormat.ICEBERG;
  }

  @Override
  public TableSnapshot openSnapshot(DataLocation location, @Nullable Long snapshotId)
      throws IOException {
    DataLocation metadata =
        SeekableInput.readEntry(location).isDirectory()
            ? findCurrentMetadata(location.resolve("metadata"))
            : location;
    Table table =
        new BaseTable(
            new StaticTableOperations(
                TableMetadataParser.read(fileIo, metadata.toString()), fileIo),
            location.toString());
    TableScan scan = snapshotId == null ? table.newScan() : table.newScan().useSnapshot(snapshotId);
    Snapshot snapshot = scan.snapshot();
    if (snapshot == null) {
      throw invalidArgument("the table has no snapshot");
    }
    IcebergFileChecks.checkManifestList(snapshot, fileIo);
    return new TableSnapshot(
        snapshot.snapshotId(),
        scan.schema().columns().stream().map(Types.NestedField::name).toList(),
        scan.schema().columns().stream().map(column -> convertType(column.type())).toList(),
        columnNames -> listFiles(scan, columnNames));
  }

  /**
   * Returns the metadata file with the highest version in {@code directory}. That is valid only for
   * a Hadoop table, which commits by creating the next numbered file. In a catalog's table, the
   * newest file may belong to a failed commit.
   */
  private static DataLocation findCurrentMetadata(DataLocation directory) throws IOException {
    Pattern numberedName = Pattern.compile("v(\\d{1,18})(\\.gz)?\\.metadata\\.json(\\.gz)?");
    TreeMap<Long, DataLocation> filesByVersion = new TreeMap<>();
    boolean hasCatalog = false;
    for (FileEntry entry : directory.listChildren()) {
      Matcher name = numberedName.matcher(entry.getName());
      if (name.matches()) {
        filesByVersion.put(Long.valueOf(name.group(1)), entry.location());
      }
      hasCatalog |= entry.getName().matches("\\d{5,}-.*\\.metadata\\.json(\\.gz)?");
    }
    if (hasCatalog || filesByVersion.isEmpty()) {
      throw invalidArgument(
          "only the table's catalog knows its current state; name the file in %s that the catalog gives as the table's metadata_location"
              .formatted(directory));
    }
    return filesByVersion.lastEntry().getValue();
  }

  private List<TableFile> listFiles(TableScan scan, List<String> columnNames) throws IOException {
    Schema schema = new Schema(columnNames.stream().map(scan.schema().asStruct()::field).toList());
    List<TableFile> files = new ArrayList<>();
    Set<String> checkedLocations = new HashSet<>();
    try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
      for (FileScanTask task : tasks) {
        for (DeleteFile deletes : task.deletes()) {
          if (checkedLocations.add(deletes.location())) {
            IcebergFileChecks.checkDeleteFile(deletes, scan.schema(), fileIo);
          }
        }
        files.add(
            new TableFile(
                task.file().location(), visitor -> readFile(scan, task, schema, visitor)));
      }
    }
    return files;
  }

  private void readFile(
      TableScan scan,
      FileScanTask task,
      Schema schema,
      Consumer<IntFunction<@Nullable Object>> visitor)
      throws IOException {
    // The filter appends the columns that it needs to those of the schema.
    GenericDeleteFilter deletes = new GenericDeleteFilter(fileIo, task, scan.schema(), schema);
    ReadBuilder<Record, ?> reader =
        FormatModelRegistry.readBuilder(
            task.file().format(), Record.class, fileIo.newInputFile(task.file()));
    reader
        .project(deletes.requiredSchema())
        .idToConstant(PartitionUtil.constantsMap(task, IcebergReader::convertPartitionValue));
    // Imported files have no field ids, and would otherwise be matched by position.
    String mappingJson = scan.table().properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    NameMapping nameMapping = mappingJson == null ? null : NameMappingParser.fromJson(mappingJson);
    if (nameMapping != null) {
      reader.withNameMapping(nameMapping);
    }
    TableFileCheck check =
        IcebergFileChecks.checkDataFile(task.file(), deletes.requiredSchema(), nameMapping, fileIo);
    try (CloseableIterable<Record> rows = deletes.filter(reader.build())) {
      for (Record row : rows) {
        visitor.accept(column -> check.checkValue(column, convertValue(row.get(column))));
      }
    }
  }

  /** The library's converter leaves a timestamp in nanoseconds as a number. */
  private static @Nullable Object convertPartitionValue(Type type, @Nullable Object value) {
    return type instanceof Types.TimestampNanoType timestamp && value instanceof Long nanos
        ? (timestamp.shouldAdjustToUTC()
            ? DateTimeUtil.timestamptzFromNanos(nanos)
            : DateTimeUtil.timestampFromNanos(nanos))
        : IdentityPartitionConverters.convertConstant(type, value);
  }

  /** {@link #convertValue} gives text for the types that are not named here, or refuses them. */
  private static TableColumnType convertType(Type type) {
    return switch (type) {
      case Types.BooleanType _ -> TableColumnType.of("BOOLEAN");
      case Types.IntegerType _ -> TableColumnType.of("INTEGER");
      case Types.LongType _ -> TableColumnType.of("BIGINT");
      case Types.FloatType _ -> TableColumnType.of("FLOAT");
      case Types.DoubleType _ -> TableColumnType.of("DOUBLE");
      case Types.DecimalType decimal ->
          TableColumnType.createDecimal(decimal.precision(), decimal.scale());
      case Types.UUIDType _ -> TableColumnType.of("UUID");
      case Types.BinaryType _, Types.FixedType _ -> TableColumnType.of("BLOB");
      case Types.DateType _ -> TableColumnType.of("DATE");
      case Types.TimestampType time ->
          TableColumnType.of(time.shouldAdjustToUTC() ? "TIMESTAMPTZ" : "TIMESTAMP");
      case Types.TimestampNanoType time ->
          TableColumnType.of(time.shouldAdjustToUTC() ? "TIMESTAMPTZ" : "TIMESTAMP_NS");
      case Types.ListType list -> convertType(list.elementType()).toList();
      default -> TableColumnType.TEXT;
    };
  }

  private static @Nullable Object convertValue(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Boolean _, Number _, String _, byte[] _ -> value;
      case OffsetDateTime time -> time.toInstant();
      case LocalDateTime time -> time.toInstant(ZoneOffset.UTC);
      case LocalDate date -> date.atStartOfDay().toInstant(ZoneOffset.UTC);
      case ByteBuffer bytes -> ByteBuffers.toByteArray(bytes);
      case UUID id -> id.toString();
      case List<?> elements ->
          elements.stream().<@Nullable Object>map(IcebergReader::convertValue).toList();
      default -> throw invalidArgument("the type of " + formatValue(value) + " is not supported");
    };
  }
}
