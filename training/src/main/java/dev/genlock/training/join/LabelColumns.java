package dev.genlock.training.join;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.file.DataFile;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.Field;
import dev.genlock.ingest.file.FileRows;
import dev.genlock.ingest.file.TableColumnType;
import dev.genlock.ingest.file.UntypedValue;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the undeclared columns of the entity rows to the output. Those of Parquet files and tables
 * keep their types. Those of text files get a {@link LabelType}, unless the output is text too.
 */
final class LabelColumns {
  private static final String TABLE = "labels";

  private LabelColumns() {}

  /** Requires {@code entities} to have at least one other column. Adds to {@code warnings}. */
  static Selection createSelection(
      DuckDatabase database, EntityRows entities, TrainingSetRequest request, List<String> warnings)
      throws SQLException {
    List<DataFile> files = entities.getFiles().fetchParquetFiles(database);
    Selection selection =
        files != null
            ? new ParquetLabels(database).writeTable(TABLE, files, entities.getOtherColumns())
            : selectText(database, entities, request, warnings);
    if (entities.haveFilesChanged()) {
      throw GenlockException.invalidArgument(
          request.entityPattern() + " changed while it was read");
    }
    return selection;
  }

  /** Reads the files again with the same reader, so that it skips the same lines. */
  private static Selection selectText(
      DuckDatabase database, EntityRows entities, TrainingSetRequest request, List<String> warnings)
      throws SQLException {
    List<String> names = entities.getOtherColumns();
    List<Field> fields = new ArrayList<>(names.stream().map(Field::createUntyped).toList());
    fields.addAll(entities.getFields());
    List<LabelType> types = names.stream().map(_ -> new LabelType()).toList();
    @Nullable Object[] texts = new Object[names.size()];
    FileRows rows = entities.getFiles().openRows(database, fields, request.fileOptions());
    List<ValueType> textTypes = Collections.nCopies(names.size(), ValueType.STRING);
    TableWriter.Schema schema = TableWriter.Schema.create(TABLE, textTypes, names.size());
    List<String> expressions = schema.listExpressions();
    try (TableWriter writer = new TableWriter(database, schema)) {
      rows.readInOrder(
          values -> {
            Arrays.fill(texts, null);
            for (int index = 0; index < texts.length; index++) {
              if (values[index] instanceof UntypedValue value) {
                types.get(index).addValue(value);
                texts[index] = value.text();
              }
            }
            writer.appendRow(texts);
          });
    }
    List<Selection.Column> columns = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      String column = expressions.get(index);
      TableColumnType tableType = entities.getFiles().findTableColumnType(names.get(index));
      if (tableType != null) {
        column = tableType.formatConversion(column);
      } else if (!request.isCsvOutput()) {
        column += "::" + types.get(index).getSqlType();
        types.get(index).findWarning(names.get(index)).ifPresent(warnings::add);
      }
      columns.add(new Selection.Column(names.get(index), column));
    }
    return new Selection(TABLE, columns);
  }
}
