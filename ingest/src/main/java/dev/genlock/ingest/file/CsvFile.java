package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file. Cells are stripped of surrounding spaces, an empty cell is null, and a row of empty
 * cells is skipped. A line that is a valid row is never taken for a title or for part of a cell.
 */
final class CsvFile implements FilePart {
  private final TextFile file;
  private final List<Field> fields;
  private final FieldConverter converter;
  private final CsvHeader header;
  private final int[] columnsByField;
  private final @Nullable Object[] absentValues;

  CsvFile(TextFile file, FieldMatcher matcher, FieldConverter converter) {
    this.file = file;
    this.converter = converter;
    fields = matcher.getFields();
    header = CsvHeader.findHeader(file, matcher, converter.options());
    columnsByField = matcher.matchColumns(file.path(), header.columnNames());
    absentValues = matcher.convertAbsentColumns(file.path(), columnsByField, converter);
    List<String> titleLines = header.titleLines();
    for (int index = 0; index < titleLines.size(); index++) {
      if (isRow(CsvHeader.splitRecord(titleLines.get(index), header.format()))) {
        throw invalidArgument(
            "%s, line %d is a row, but the header is below it, on line %d"
                .formatted(file.path(), index + 1, titleLines.size() + 1));
      }
      if (index + 1 < titleLines.size()
          && CsvHeader.namesIdentityFields(titleLines.get(index), matcher, converter.options())) {
        throw invalidArgument(
            "%s has two headers, on lines %d and %d; save each part with all columns, or remove the first"
                .formatted(file.path(), index + 1, titleLines.size() + 1));
      }
    }
  }

  @Override
  public DataFile getPath() {
    return file.path();
  }

  @Override
  public Collection<String> readRows(RowConsumer consumer) {
    @Nullable Object[] values = new Object[fields.size()];
    int titleLineCount = header.titleLines().size();
    long lineNumber = titleLineCount + 1L;
    try (TextFile.RecordReader reader = file.openReader();
        CSVParser parser = header.format().parse(skipLines(reader, titleLineCount))) {
      Iterator<CSVRecord> records = parser.iterator();
      for (boolean isHeader = true; records.hasNext(); isHeader = false) {
        String[] cells = records.next().values();
        long lastLineNumber = titleLineCount + parser.getCurrentLineNumber();
        if (lastLineNumber > lineNumber && converter.options().quoting() == null) {
          checkNoQuotedRow(cells, isHeader, lastLineNumber);
        }
        if (!isHeader && !isEmpty(cells)) {
          convertCells(cells, values);
          consumer.acceptRow(values);
        }
        lineNumber = lastLineNumber + 1;
        reader.startRecord();
      }
    } catch (IOException e) {
      throw file.createReadError(e);
    } catch (UncheckedIOException e) {
      throw e.getCause() instanceof CSVException cause
          ? createQuoteError(cause).withContext(file.path() + ", line " + lineNumber)
          : file.createReadError(Objects.requireNonNull(e.getCause()));
    } catch (GenlockException e) {
      throw FilePart.locateError(e, file.path() + ", line " + lineNumber);
    }
    return header.columnNames().stream().filter(name -> !name.isEmpty()).toList();
  }

  private static BufferedReader skipLines(TextFile.RecordReader input, int lineCount)
      throws IOException {
    BufferedReader reader = new BufferedReader(input);
    for (int index = 0; index < lineCount; index++) {
      reader.readLine();
    }
    return reader;
  }

  private void convertCells(String[] cells, @Nullable Object[] values) {
    int columnCount = header.columnNames().size();
    if (cells.length != columnCount) {
      throw invalidArgument(
          "the row that starts with %s has %s cells than the %d of the header"
              .formatted(
                  formatValue(cells[0]),
                  cells.length > columnCount ? "more" : "fewer",
                  columnCount));
    }
    for (int field = 0; field < values.length; field++) {
      int column = columnsByField[field];
      values[field] =
          column < 0
              ? absentValues[field]
              : converter.convertCell(fields.get(field), cells[column]);
    }
  }

  /** Two stray quotes in a file without quoting make one cell of the lines between them. */
  private void checkNoQuotedRow(String[] cells, boolean isHeader, long lastLineNumber) {
    String separator = header.format().getDelimiterString();
    Pattern splitter = Pattern.compile(separator, Pattern.LITERAL);
    long rowCount =
        String.join(separator, cells)
            .lines()
            .filter(line -> isRow(List.of(splitter.split(line, -1))))
            .count();
    if (rowCount > (isHeader ? 0 : 1)) {
      throw invalidArgument(
          ("a quote opens a cell that ends on line %d, but these lines are also %d rows without"
                  + " quoting; pass --quoting none to read the rows, or --quoting standard to read"
                  + " one cell")
              .formatted(lastLineNumber, rowCount));
    }
  }

  /** Returns whether {@code cells} have a valid value in each key and time column. */
  private boolean isRow(List<String> cells) {
    try {
      for (int field = 0; field < fields.size(); field++) {
        int column = columnsByField[field];
        if (fields.get(field).kind() == Field.Kind.IDENTITY
            && column >= 0
            && (column >= cells.size()
                || converter.convertCell(fields.get(field), cells.get(column)) == null)) {
          return false;
        }
      }
      return cells.size() >= header.columnNames().size();
    } catch (GenlockException e) {
      return false;
    }
  }

  private static boolean isEmpty(String[] cells) {
    for (String cell : cells) {
      if (!cell.isBlank()) {
        return false;
      }
    }
    return true;
  }

  private static GenlockException createQuoteError(CSVException cause) {
    boolean unclosed = String.valueOf(cause.getMessage()).contains("EOF");
    return invalidArgument(
        (unclosed ? "a quote is never closed" : "text follows the closing quote of a cell")
            + "; write a quote inside quotes as \"\", not with the backslash escape \\\" (in Spark,"
            + " set the option escape to \"), or pass --quoting none if the file quotes no cell");
  }
}
