package dev.genlock.training.join;

import static java.util.stream.Collectors.joining;

import dev.genlock.core.definition.ValueType;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.Field;
import dev.genlock.ingest.file.FilePart;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Passes the undeclared columns of the entity rows to the output. Parquet columns keep their types.
 * A text column becomes BIGINT, DOUBLE or BOOLEAN if all its values are written as one; {@code 007}
 * and integers beyond int64 stay text.
 */
final class LabelColumns {
  private static final String TABLE = "labels";

  @SuppressWarnings("InlineFormatString")
  private static final String INFER_TYPE =
      """
      CASE
        WHEN bool_and(regexp_full_match(%1$s, '-?(0|[1-9][0-9]*)'))
          THEN if(count(try_cast(%1$s AS BIGINT)) = count(%1$s), 'BIGINT', 'VARCHAR')
        WHEN bool_and(regexp_full_match(
            %1$s, '(?i)[-+]?(((0|[1-9][0-9]*)([.][0-9]*)?|[.][0-9]+)(e[-+]?[0-9]+)?|nan|inf|infinity)'))
          THEN 'DOUBLE'
        WHEN bool_and(lower(%1$s) IN ('true', 'false')) THEN 'BOOLEAN'
        ELSE 'VARCHAR'
      END""";

  private LabelColumns() {}

  /** Requires {@code entities} to have at least one other column. */
  static Selection createSelection(
      DuckDatabase database, EntityRows entities, Set<String> nullTexts) throws SQLException {
    return entities.getFiles().stream().allMatch(DataFiles::isParquet)
        ? selectParquet(entities)
        : selectText(database, entities, nullTexts);
  }

  private static Selection selectParquet(EntityRows entities) {
    String files = entities.getFiles().stream().map(DuckDatabase::quotePath).collect(joining(", "));
    return new Selection(
        "read_parquet([%s], hive_partitioning = false, union_by_name = true) AS %s"
            .formatted(files, TABLE),
        entities.getOtherColumns().stream()
            .map(
                name ->
                    new Selection.Column(name, TABLE + "." + DuckDatabase.quoteIdentifier(name)))
            .toList());
  }

  /** Reads the files again with the same reader, so that it skips the same lines. */
  private static Selection selectText(
      DuckDatabase database, EntityRows entities, Set<String> nullTexts) throws SQLException {
    List<String> names = entities.getOtherColumns();
    List<Field> fields = new ArrayList<>(names.stream().map(Field::createUntyped).toList());
    fields.addAll(entities.getFields());
    try (TableWriter writer =
        new TableWriter(database, TABLE, Collections.nCopies(names.size(), ValueType.STRING))) {
      for (Path file : entities.getFiles()) {
        for (FilePart part : DataFiles.openFile(database, file, fields, nullTexts)) {
          part.readRows(values -> writer.appendRow(Arrays.copyOf(values, names.size())));
        }
      }
    }
    List<Selection.Column> columns = new ArrayList<>();
    for (String name : names) {
      String column = TABLE + ".c" + columns.size();
      database.runQuery(
          "SELECT " + INFER_TYPE.formatted(column) + " FROM " + TABLE,
          row -> columns.add(new Selection.Column(name, column + "::" + row.getString(1))));
    }
    return new Selection(TABLE, columns);
  }
}
