package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.util.stream.Collectors.joining;

import dev.genlock.core.error.GenlockException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file. DuckDB splits it into text cells and infers nothing, so {@code 007} stays text. Cells
 * are stripped of surrounding spaces, an empty cell is null, and a row of empty cells is skipped.
 */
final class CsvFile implements FilePart {
  private final DuckDatabase database;
  private final TextFile file;
  private final FieldMatcher matcher;
  private final Set<String> nullTexts;
  private final CsvHeader header;
  private final String fileArguments;
  private final long expectedRecordCount;
  private final int[] columnsByField;

  CsvFile(DuckDatabase database, TextFile file, FieldMatcher matcher, Set<String> nullTexts) {
    this.database = database;
    this.file = file;
    this.matcher = matcher;
    this.nullTexts = nullTexts;
    header = CsvHeader.findHeader(file, matcher);
    columnsByField = matcher.matchColumns(file.path(), header.columnNames());
    fileArguments = file.prepareArguments(database);
    // DuckDB silently drops everything after a quote that is never closed.
    RecordCounter counter = new RecordCounter(Long.MAX_VALUE);
    file.findLine(counter);
    expectedRecordCount = Long.MAX_VALUE - counter.remainingRecords;
    if (counter.insideQuotes) {
      throw invalidArgument(
          "%s, line %d: a quote is never closed".formatted(file.path(), counter.recordLineNumber));
    }
  }

  @Override
  public Set<String> readRows(RowConsumer consumer) {
    @Nullable Object[] values = new Object[columnsByField.length];
    long[] recordCount = {0};
    try {
      database.runQuery(
          createQuery(),
          expectedRecordCount,
          row -> {
            recordCount[0]++;
            if (readValues(row, values)) {
              consumer.acceptRow(values);
            }
          });
    } catch (SQLException e) {
      throw DuckDatabase.createFileError(file.path(), e);
    } catch (GenlockException e) {
      throw DataFiles.isInputError(e)
          ? e.withContext(
              file.path() + ", line " + file.findLine(new RecordCounter(recordCount[0])))
          : e;
    }
    Set<String> ignoredNames = matcher.listUnmatchedColumns(header.columnNames());
    ignoredNames.remove("");
    return ignoredNames;
  }

  private String createQuery() {
    // No cell can equal the null string, so NULL means that the row ended before the column.
    return """
        SELECT * FROM read_csv(%s, auto_detect = false, header = false, skip = %d, delim = %s,
            quote = '"', escape = '"', nullstr = chr(1) || 'absent', null_padding = true,
            parallel = false, max_line_size = %d, columns = {%s})
        """
        .formatted(
            fileArguments,
            header.lineNumber(),
            DuckDatabase.quoteText(String.valueOf(header.separator())),
            DataFiles.MAX_RECORD_BYTES,
            IntStream.rangeClosed(0, header.columnNames().size())
                .mapToObj(column -> "c" + column + ": 'VARCHAR'")
                .collect(joining(", ")));
  }

  /** Returns false for an empty row. */
  private boolean readValues(ResultSet row, @Nullable Object[] values) throws SQLException {
    int columnCount = header.columnNames().size();
    if (isEmpty(row, columnCount)) {
      return false;
    }
    boolean tooLong = row.getString(columnCount + 1) != null;
    if (tooLong || row.getString(columnCount) == null) {
      throw invalidArgument(
          "the row that starts with %s has %s cells than the %d of the header"
              .formatted(
                  GenlockException.formatValue(row.getString(1)),
                  tooLong ? "more" : "fewer",
                  columnCount));
    }
    List<Field> fields = matcher.getFields();
    for (int field = 0; field < values.length; field++) {
      int column = columnsByField[field];
      String text = column < 0 ? "" : row.getString(column + 1).strip();
      boolean isNull = text.isEmpty() || nullTexts.contains(text);
      values[field] = isNull ? null : FieldValues.convertValue(fields.get(field), text);
    }
    return true;
  }

  private static boolean isEmpty(ResultSet row, int columnCount) throws SQLException {
    for (int column = 0; column <= columnCount; column++) {
      String text = row.getString(column + 1);
      if (text != null && !text.isBlank()) {
        return false;
      }
    }
    return true;
  }

  /** Accepts the line on which a record starts. DuckDB yields no record for an empty line. */
  private final class RecordCounter implements Predicate<String> {
    private long lineNumber;
    private long recordLineNumber;
    private long remainingRecords;
    private boolean insideQuotes;

    RecordCounter(long recordNumber) {
      remainingRecords = recordNumber;
    }

    @Override
    public boolean test(String line) {
      if (++lineNumber <= header.lineNumber()) {
        return false;
      }
      if (!insideQuotes && !line.isEmpty()) {
        recordLineNumber = lineNumber;
        if (--remainingRecords == 0) {
          return true;
        }
      }
      if (line.indexOf('"') < 0) {
        return false;
      }
      boolean quoteAllowed = true;
      for (int index = 0; index < line.length(); index++) {
        char character = line.charAt(index);
        if (character == '"' && (insideQuotes || quoteAllowed)) {
          insideQuotes = !insideQuotes;
          quoteAllowed = true;
        } else if (character != ' ') {
          quoteAllowed = character == header.separator();
        }
      }
      return false;
    }
  }
}
