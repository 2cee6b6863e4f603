package dev.genlock.cli.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Formats rows as left-aligned columns. A null cell is shown as a hyphen. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public TextTable(String... headers) {
    columnWidths = new int[headers.length];
    addRow((Object[]) headers);
  }

  public void addRow(@Nullable Object... cells) {
    List<String> row = new ArrayList<>();
    for (int index = 0; index < columnWidths.length; index++) {
      String text = replaceControlCharacters(Objects.toString(cells[index], ""));
      row.add(text.isEmpty() ? "-" : text);
      columnWidths[index] = Math.max(columnWidths[index], row.getLast().length());
    }
    rows.add(row);
  }

  /** Keeps a stored string from reaching the terminal as escape sequences or further lines. */
  public static String replaceControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", " ");
  }

  /** Returns a cell with the first few of {@code names}. */
  public static String abbreviateNames(List<String> names) {
    int shownCount = Math.min(3, names.size());
    String shown = String.join(", ", names.subList(0, shownCount));
    return shownCount == names.size()
        ? shown
        : shown + " and " + (names.size() - shownCount) + " more";
  }

  public boolean isEmpty() {
    return rows.size() == 1;
  }

  @Override
  public String toString() {
    StringBuilder table = new StringBuilder();
    for (List<String> row : rows) {
      for (int index = 0; index < row.size() - 1; index++) {
        table.append(row.get(index)).repeat(' ', columnWidths[index] - row.get(index).length() + 2);
      }
      table.append(row.getLast()).append('\n');
    }
    return table.toString();
  }
}
