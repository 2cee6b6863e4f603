package dev.genlock.training.join;

import static dev.genlock.core.error.GenlockException.formatValue;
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

  /** Yields a value that is not a number, if most values consist of digits and separators. */
  @SuppressWarnings("InlineFormatString")
  private static final String FIND_NON_NUMBER =
      """
      SELECT min(%1$s) FILTER (try_cast(%1$s AS DOUBLE) IS NULL) AS example FROM %2$s
      HAVING example IS NOT NULL
        AND 2 * count_if(regexp_full_match(%1$s, '[-+]?[0-9][0-9.,\\pZ]*')) > count(%1$s)""";

  private LabelColumns() {}

  /** Requires {@code entities} to have at least one other column. Adds to {@code warnings}. */
  static Selection createSelection(
      DuckDatabase database, EntityRows entities, Set<String> nullTexts, List<String> warnings)
      throws SQLException {
    return entities.getFiles().stream().allMatch(DataFiles::isParquet)
        ? selectParquet(entities)
        : selectText(database, entities, nullTexts, warnings);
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
      DuckDatabase database, EntityRows entities, Set<String> nullTexts, List<String> warnings)
      throws SQLException {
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
      warnIfMostlyNumbers(database, name, column, warnings);
    }
    return new Selection(TABLE, columns);
  }

  /** A label such as {@code 1,5} or {@code n/a} turns a whole column of numbers into text. */
  private static void warnIfMostlyNumbers(
      DuckDatabase database, String name, String column, List<String> warnings)
      throws SQLException {
    database.runQuery(
        FIND_NON_NUMBER.formatted(column, TABLE),
        row ->
            warnings.add(
                "column %s is text, because %s is not a number such as -1234.5; correct it, or use --null-value"
                    .formatted(formatValue(name), formatValue(row.getString(1)))));
  }
}
