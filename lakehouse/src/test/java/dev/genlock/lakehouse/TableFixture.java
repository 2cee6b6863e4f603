package dev.genlock.lakehouse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.genlock.core.definition.ValueType;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.Field;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Reads tables as a load or a training set does. */
abstract class TableFixture {
  /** Its little-endian bytes are the text {@code ABCDEFGH}. */
  static final long RECOGNIZABLE_ID = 0x4847_4645_4443_4241L;

  @TempDir Path directory;

  /**
   * Changes one bit of {@link #RECOGNIZABLE_ID} in an uncompressed page, which precedes any
   * statistics.
   */
  static void damageRecognizableId(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[new String(content, ISO_8859_1).indexOf("ABCDEFGH")] ^= 2;
    Files.write(file, content);
  }

  /** Returns the sorted rows. Each field is written {@code name:type}. */
  static List<String> readRows(String pattern, String... fields) {
    List<Field> parsedFields =
        Stream.of(fields)
            .map(field -> field.split(":", 2))
            .map(parts -> new Field(parts[0], ValueType.parse(parts[1]), Field.Kind.REQUIRED))
            .toList();
    List<String> rows = new ArrayList<>();
    try (DuckDatabase database = new DuckDatabase()) {
      DataFiles.findFiles(List.of(pattern))
          .openRows(database, parsedFields, FileOptions.DEFAULT)
          .readInOrder(values -> rows.add(Arrays.deepToString(values)));
    }
    return rows.stream().sorted().toList();
  }

  /** Writes a Parquet file with DuckDB, and returns its size. */
  static long writeParquet(DataLocation file, String query) throws IOException {
    file.writeFile(
        path -> {
          try (DuckDatabase database = new DuckDatabase()) {
            database.executeStatement(
                "COPY (%s) TO %s (FORMAT parquet)"
                    .formatted(query, DuckDatabase.quoteText(path.toString())));
          }
        });
    return file.findEntry().sizeBytes();
  }
}
