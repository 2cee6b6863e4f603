package dev.genlock.ingest.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.FileOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Creates input files and loads them. */
abstract class LoadFixture {
  @TempDir Path directory;

  final String writeText(String name, String text) {
    try {
      Path file = directory.resolve(name);
      Files.createDirectories(file.getParent());
      return Files.writeString(file, text).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  final String writeParquet(String query) throws SQLException {
    String file = directory.resolve("rows.parquet").toString();
    try (DuckDatabase database = new DuckDatabase();
        Connection connection = database.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (" + query + ") TO " + DuckDatabase.quoteText(file));
    }
    return file;
  }

  static LoadResult loadFiles(MemoryLoadTarget target, String... patterns) {
    return loadFiles(target, LoadRequest.forPatterns(patterns));
  }

  static LoadResult loadFiles(MemoryLoadTarget target, String file, FileOptions options) {
    return loadFiles(target, LoadRequest.forPatterns(file).withFileOptions(options));
  }

  static LoadResult loadFiles(MemoryLoadTarget target, LoadRequest request) {
    return FileLoader.loadFiles(target, request, LoadProgress.NONE);
  }

  /** Asserts a refusal that names {@code file} and each of {@code details}, and changes nothing. */
  static void assertRefused(MemoryLoadTarget target, String file, String... details) {
    assertThatThrownBy(() -> loadFiles(target, file))
        .isInstanceOfSatisfying(
            GenlockException.class,
            e -> assertThat(e.getCode()).isIn(ErrorCode.INVALID_ARGUMENT, ErrorCode.LIMIT_EXCEEDED))
        .hasMessageContainingAll(
            Stream.concat(Stream.of(file), Stream.of(details)).toArray(String[]::new));
    assertThat(target.getKeyCount()).isZero();
    assertThat(target.seals).isEmpty();
  }
}
