package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.location.DataLocation;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks what the libraries of Delta Lake and Iceberg ignore in a table's Parquet file: the
 * checksums of its pages, and the annotation of unsigned integers.
 */
public final class TableFileCheck {
  /** For a file of another format. */
  public static final TableFileCheck NONE = new TableFileCheck(new BitSet());

  private final BitSet unsignedIndexes;

  /** A column that is read. A file stores it under its field id or one of its names. */
  public record ReadColumn(Collection<String> names, @Nullable Integer fieldId) {
    private boolean matchesColumn(ParquetFooter.Column stored) {
      return (fieldId != null && stored.fieldId() != null)
          ? fieldId.equals(stored.fieldId())
          : names.stream().anyMatch(stored.name()::equalsIgnoreCase);
    }
  }

  private TableFileCheck(BitSet unsignedIndexes) {
    this.unsignedIndexes = unsignedIndexes;
  }

  /** Refuses {@code file} if any of its pages is damaged. */
  public static void verifyAllColumns(DataLocation file) {
    ParquetFooter footer = new ParquetFooter(file);
    footer.verifyChecksums(footer.getColumns());
  }

  /** Refuses {@code file} if a page of {@code columns} is damaged. */
  public static TableFileCheck verifyColumns(DataLocation file, List<ReadColumn> columns) {
    ParquetFooter footer = new ParquetFooter(file);
    List<ParquetFooter.Column> selected =
        footer.getColumns().stream()
            .filter(stored -> columns.stream().anyMatch(column -> column.matchesColumn(stored)))
            .toList();
    footer.verifyChecksums(selected);
    BitSet unsignedIndexes = new BitSet();
    for (ParquetFooter.Column stored : selected) {
      if (stored.isUnsigned()) {
        IntStream.range(0, columns.size())
            .filter(index -> columns.get(index).matchesColumn(stored))
            .forEach(unsignedIndexes::set);
      }
    }
    return new TableFileCheck(unsignedIndexes);
  }

  /**
   * Returns {@code value}, unless it is an unsigned integer that has overflowed its table's type.
   */
  public @Nullable Object checkValue(int columnIndex, @Nullable Object value) {
    if (unsignedIndexes.get(columnIndex) && hasNegativeNumber(value)) {
      throw invalidArgument(
          "the file stores an unsigned integer that is too large for the table's type; rewrite the table with a wider type, or load the Parquet files themselves from a copy outside the table");
    }
    return value;
  }

  private static boolean hasNegativeNumber(@Nullable Object value) {
    return value instanceof List<?> elements
        ? elements.stream().anyMatch(TableFileCheck::hasNegativeNumber)
        : value instanceof Number number && number.longValue() < 0;
  }
}
