package dev.genlock.ingest.file;

import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The header of a CSV file: of the first lines, under any separator, the one that names the most
 * fields. The expected names make this certain where sniffing a sample would guess.
 *
 * @param lineNumber counted from 1; earlier lines, such as a title, are skipped
 */
record CsvHeader(int lineNumber, char separator, List<String> columnNames) {
  private static final int MAX_LINE_NUMBER = 100;
  private static final char[] SEPARATORS = {',', ';', '\t', '|'};

  static CsvHeader findHeader(TextFile file, FieldMatcher matcher) {
    String start = file.readStart();
    if (start.isBlank()) {
      throw GenlockException.invalidArgument(file.path() + " is empty; expected a header line");
    }
    if (start.lines().findFirst().orElseThrow().contains("\0")) {
      throw GenlockException.invalidArgument(
          file.path() + " is not UTF-8 text; expected CSV, JSON Lines or Parquet");
    }
    List<String> lines = start.lines().limit(MAX_LINE_NUMBER).toList();
    long requiredCount = matcher.getFields().stream().filter(Field::required).count();
    CsvHeader best = new CsvHeader(1, ',', splitLine(lines.getFirst(), ','));
    long bestCount = 0;
    for (int index = 0; index < lines.size() && bestCount < requiredCount; index++) {
      for (char separator : SEPARATORS) {
        List<String> names = splitLine(lines.get(index), separator);
        long count = names.stream().filter(name -> matcher.findField(name) >= 0).count();
        if (count > bestCount) {
          best = new CsvHeader(index + 1, separator, names);
          bestCount = count;
        }
      }
    }
    return best;
  }

  private static List<String> splitLine(String line, char separator) {
    String other = "[^" + separator + "]*+";
    Matcher cell =
        Pattern.compile(" *+\"((?:[^\"]++|\"\")*+)\"" + other + "|" + other).matcher(line);
    List<String> names = new ArrayList<>();
    for (int start = 0; start <= line.length() && cell.find(start); start = cell.end() + 1) {
      names.add((cell.group(1) == null ? cell.group() : cell.group(1)).strip());
    }
    return names;
  }
}
