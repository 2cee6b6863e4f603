package dev.genlock.ingest.file;

import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads the tables of one format. An optional module provides it as a service. */
public interface TableReader {
  enum TableFormat {
    DELTA_LAKE("a Delta Lake table"),
    ICEBERG("an Apache Iceberg table");

    final String description;

    TableFormat(String description) {
      this.description = description;
    }
  }

  /** One immutable state of a table. Its {@code id} is a version or a snapshot id. */
  record TableSnapshot(
      long id, List<String> columnNames, List<TableColumnType> columnTypes, FileLister lister) {}

  /** Lists the data files of a snapshot, for reads of some of its columns. */
  @FunctionalInterface
  interface FileLister {
    List<TableFile> listFiles(List<String> columnNames) throws IOException;
  }

  /** A data file. Different ones may be read at once, and each repeatedly. */
  record TableFile(String path, RowScanner scanner) {}

  /** Passes on each row that is not deleted. */
  @FunctionalInterface
  interface RowScanner {
    /**
     * A row maps the index of a listed column to a boolean, number, string, byte array, instant or
     * list, and is valid only during the call.
     */
    void scanRows(Consumer<IntFunction<@Nullable Object>> visitor) throws IOException;
  }

  TableFormat getFormat();

  /** Opens the snapshot {@code id}, or the current one if that is null. */
  TableSnapshot openSnapshot(DataLocation location, @Nullable Long id) throws IOException;
}
