package dev.genlock.training.join;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RequestFieldCodec;
import dev.genlock.core.row.ValueCoercion;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.Field;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.ingest.file.RowConsumer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The keys, request fields and times of the entity rows, in memory and in file order. */
final class EntityRows {
  private static final String TABLE = "entity_keys";

  /** Covers a row's boxed keys, its entries in an {@link AsOfIndex} and a short source row. */
  private static final int HEAP_BYTES_PER_LOOKUP = 300;

  private static final int HEAP_BYTES_PER_ARRAY = 32;

  /** The encoded value of one request field in each row. */
  record RequestColumn(int fieldIndex, RequestFieldCodec codec, List<byte[]> values) {}

  private final Map<String, RequestColumn> requestColumns = new LinkedHashMap<>();

  /** The indexes of the fields whose values only {@link #requestColumns} holds. */
  private final BitSet encodedFields = new BitSet();

  private long requestBytes;
  private final DataFiles files;
  private final List<String> fileVersions;
  private final List<Field> fields = new ArrayList<>();
  private final List<@Nullable Object[]> rows = new ArrayList<>();
  private final Set<String> otherColumns = new LinkedHashSet<>();

  EntityRows(DuckDatabase database, TrainingSetRequest request, int lookupsPerRow) {
    Map<String, ValueType> keyTypes = new LinkedHashMap<>();
    Map<List<?>, ViewBinding> bindingsByKey = new LinkedHashMap<>();
    for (ViewBinding binding : request.manifest().views()) {
      bindingsByKey.put(List.of(binding.getEntities(), binding.keyFields()), binding);
      for (int part = 0; part < binding.keyFields().size(); part++) {
        // A field that is both an int64 and a string key is read as text, which suits both.
        keyTypes.merge(
            binding.keyFields().get(part),
            binding.getEntities().get(part).type(),
            (first, second) -> first == second ? first : ValueType.STRING);
      }
    }
    if (keyTypes.containsKey(request.timeColumn())) {
      throw invalidArgument("time column " + request.timeColumn() + " is a key of the manifest");
    }
    keyTypes.forEach((name, type) -> fields.add(new Field(name, type, Field.Kind.IDENTITY)));
    List<ColumnDefinition> requestFields =
        Manifest.listRequestFields(request.manifest().requestViews());
    for (ColumnDefinition field : requestFields) {
      if (field.name().equals(request.timeColumn()) && field.type() != ValueType.TIMESTAMP) {
        throw invalidArgument(
            "time column %s is a request field of type %s".formatted(field.name(), field.type()));
      } else if (!field.name().equals(request.timeColumn())
          && !keyTypes.containsKey(field.name())) {
        encodedFields.set(fields.size());
        fields.add(new Field(field.name(), field.type(), Field.Kind.REQUIRED));
      }
    }
    fields.add(new Field(request.timeColumn(), ValueType.TIMESTAMP, Field.Kind.IDENTITY));
    List<String> names = fields.stream().map(Field::name).toList();
    for (ColumnDefinition field : requestFields) {
      requestColumns.put(
          field.name(),
          new RequestColumn(
              names.indexOf(field.name()), new RequestFieldCodec(field), new ArrayList<>()));
    }
    files = DataFiles.findFiles(List.of(request.entityPattern()));
    fileVersions = files.readVersions();
    readFiles(
        database,
        request.fileOptions(),
        bindingsByKey.values().stream()
            .map(binding -> createKeyEncoder(binding.getEntities(), binding.keyFields()))
            .toList(),
        Math.min(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LOOKUP, 1 << 30)
            / lookupsPerRow);
  }

  /** Reads only {@code identityFields}, which may not be null. The rows have no time. */
  EntityRows(DuckDatabase database, TrainingSetRequest request, List<Field> identityFields) {
    fields.addAll(identityFields);
    files = DataFiles.findFiles(List.of(request.entityPattern()));
    fileVersions = files.readVersions();
    readFiles(
        database,
        request.fileOptions(),
        List.of(),
        Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LOOKUP);
  }

  @Nullable Object getValue(int rowIndex, int fieldIndex) {
    return rows.get(rowIndex)[fieldIndex];
  }

  private void readFiles(
      DuckDatabase database,
      FileOptions options,
      List<IntFunction<byte[]>> keyEncoders,
      long maxRowCount) {
    RowConsumer addRow =
        values -> {
          if (values[values.length - 1] == null) {
            throw invalidArgument(
                "column "
                    + fields.getLast().name()
                    + (fields.getLast().type() == ValueType.TIMESTAMP
                        ? ": the time is null"
                        : ": the value is null"));
          }
          if (rows.size() == maxRowCount || requestBytes > Runtime.getRuntime().maxMemory() / 2) {
            throw GenlockException.limitExceeded(
                "the heap has room for %d entity rows; split them, or set GENLOCK_JAVA_OPTS=-Xmx<size>"
                    .formatted(rows.size()));
          }
          rows.add(encodeRequestFields(values.clone()));
          // Encoding rejects an invalid key now, while the error can name its line.
          for (IntFunction<byte[]> encoder : keyEncoders) {
            byte[] _ = encoder.apply(rows.size() - 1);
          }
        };
    otherColumns.addAll(files.openRows(database, fields, options).readInOrder(addRow));
    otherColumns.remove("");
  }

  /** Returns {@code values} without the encoded ones, whose boxed lists are six times as large. */
  private @Nullable Object[] encodeRequestFields(@Nullable Object[] values) {
    for (RequestColumn column : requestColumns.values()) {
      byte[] encoded = column.codec().encodeValue(values[column.fieldIndex()]);
      column.values().add(encoded);
      requestBytes += HEAP_BYTES_PER_ARRAY + encoded.length;
      if (encodedFields.get(column.fieldIndex())) {
        values[column.fieldIndex()] = null;
      }
    }
    return values;
  }

  RequestColumn getRequestColumn(String name) {
    return Objects.requireNonNull(requestColumns.get(name));
  }

  DataFiles getFiles() {
    return files;
  }

  boolean haveFilesChanged() {
    return !files.readVersions().equals(fileVersions);
  }

  List<Field> getFields() {
    return fields;
  }

  /** Returns the names of the columns that are neither keys nor the time, such as labels. */
  List<String> getOtherColumns() {
    return List.copyOf(otherColumns);
  }

  int getRowCount() {
    return rows.size();
  }

  long getTimeMicros(int rowIndex) {
    return ValueCoercion.toTimestampMicros(rows.get(rowIndex)[fields.size() - 1]);
  }

  /** Returns the function from a row index to the key in {@code keyFields}. */
  IntFunction<byte[]> createKeyEncoder(List<EntityDefinition> entities, List<String> keyFields) {
    KeyCodec codec = KeyCodec.of(entities, keyFields);
    List<String> names = fields.stream().map(Field::name).toList();
    int[] fieldIndexes = keyFields.stream().mapToInt(names::indexOf).toArray();
    return rowIndex -> {
      @Nullable Object[] parts = new Object[fieldIndexes.length];
      for (int part = 0; part < parts.length; part++) {
        parts[part] = rows.get(rowIndex)[fieldIndexes[part]];
      }
      return codec.encodeParts(parts);
    };
  }

  /**
   * Returns the columns of a table, which is complete once the task of {@code thread} has ended.
   */
  Selection startTable(DuckDatabase database, BackgroundThread thread) {
    List<ValueType> types = fields.stream().map(Field::type).toList();
    TableWriter.Schema schema = TableWriter.Schema.create(TABLE, types, types.size());
    thread.startTask(() -> writeTable(database, schema));
    List<String> expressions = schema.listExpressions();
    List<Selection.Column> columns = new ArrayList<>();
    for (Field field : fields) {
      columns.add(new Selection.Column(field.name(), expressions.get(columns.size())));
    }
    return new Selection(TABLE, columns);
  }

  private void writeTable(DuckDatabase database, TableWriter.Schema schema) {
    try (TableWriter writer = new TableWriter(database, schema)) {
      for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
        @Nullable Object[] values = rows.get(rowIndex).clone();
        for (RequestColumn column : requestColumns.values()) {
          values[column.fieldIndex()] =
              column.codec().getLayout().getValue(column.values().get(rowIndex), 0, 0);
        }
        writer.appendRow(values);
      }
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
  }
}
