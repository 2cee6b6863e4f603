package dev.genlock.ingest.file;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.location.DataLocation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/**
 * Owns a private DuckDB instance that streams results, downloads no extension, and spills to a
 * temporary directory above its memory limit. Thread-safe.
 */
public final class DuckDatabase implements AutoCloseable {
  /**
   * The SQL types that {@link #runChunkedQuery} reads. The driver's vectors lack lists and blobs.
   */
  static final Map<String, ValueType> CHUNK_TYPES =
      Map.of(
          "BOOLEAN",
          ValueType.BOOL,
          "INTEGER",
          ValueType.INT32,
          "BIGINT",
          ValueType.INT64,
          "FLOAT",
          ValueType.FLOAT32,
          "DOUBLE",
          ValueType.FLOAT64,
          "VARCHAR",
          ValueType.STRING);

  private static final String MEMORY_LIMIT = "2GiB";
  private static final int MAX_THREAD_COUNT = 8;

  private final DuckDBConnection root;
  private final List<File> temporaryFiles = new CopyOnWriteArrayList<>();
  private final Downloads downloads = new Downloads();

  public DuckDatabase() {
    // DuckDB creates this directory when it first spills, and deletes it when it closes.
    Path spillDirectory =
        Path.of(System.getProperty("java.io.tmpdir"), "genlock-" + UUID.randomUUID());
    Properties settings = new Properties();
    settings.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "true");
    settings.setProperty("memory_limit", MEMORY_LIMIT);
    settings.setProperty("threads", Integer.toString(getThreadCount()));
    settings.setProperty("temp_directory", spillDirectory.toString());
    settings.setProperty("autoinstall_known_extensions", "false");
    try {
      root = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", settings);
    } catch (SQLException e) {
      throw createInternalError(e);
    }
  }

  /** Returns how many queries are worth running at once. */
  public static int getThreadCount() {
    return Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
  }

  /** Returns a new connection, which the caller closes. */
  public DuckDBConnection openConnection() throws SQLException {
    return root.duplicate();
  }

  /** Runs statements that read no user's file and have no result. */
  public void executeStatement(String sql) {
    try (DuckDBConnection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw createInternalError(e);
    }
  }

  /** Gives each row of {@code sql} to {@code visitor}. The query must be repeatable. */
  public void runQuery(String sql, ResultVisitor visitor) throws SQLException {
    runQuery(sql, FileRows.UNKNOWN_ROW_COUNT, visitor);
  }

  /**
   * Like {@link #runQuery(String, ResultVisitor)}.
   *
   * <p>The driver loses an error that occurs while it streams: the result ends early, or fails
   * without the cause. So unless the stream has {@code expectedRowCount} rows, the query runs again
   * as an aggregate, which gives either the true count or the error.
   */
  void runQuery(String sql, long expectedRowCount, ResultVisitor visitor) throws SQLException {
    long rowCount = 0;
    try (DuckDBConnection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      for (; result.next(); rowCount++) {
        visitor.visitRow(result);
      }
    } catch (SQLException e) {
      countRows(sql);
      throw e;
    }
    checkRowCount(sql, rowCount, expectedRowCount);
  }

  /**
   * Like {@link #runQuery(String, long, ResultVisitor)}, but reads DuckDB's vectors directly, which
   * is faster. The type of each column must be among {@link #CHUNK_TYPES}. It positions {@code row}
   * on each row, and passes it on.
   */
  void runChunkedQuery(String sql, long expectedRowCount, ChunkRow row, RowVisitor visitor)
      throws SQLException {
    long rowCount = 0;
    try (DuckDBConnection connection = openConnection();
        DuckDBPreparedStatement statement = connection.prepare(sql);
        DuckDBChunkedResult result = statement.query()) {
      while (result.nextChunk()) {
        DuckDBDataChunkReader chunk = result.chunk();
        row.vectors =
            LongStream.range(0, chunk.columnCount())
                .mapToObj(chunk::vector)
                .toArray(DuckDBReadableVector[]::new);
        long chunkRowCount = chunk.rowCount();
        for (row.rowIndex = 0; row.rowIndex < chunkRowCount; row.rowIndex++) {
          visitor.visitRow(row);
        }
        rowCount += chunkRowCount;
      }
    } catch (SQLException e) {
      countRows(sql);
      throw e;
    }
    checkRowCount(sql, rowCount, expectedRowCount);
  }

  private static @Nullable Object readValue(DuckDBReadableVector vector, long row) {
    if (vector.isNull(row)) {
      return null;
    }
    return switch (vector.getType()) {
      case BOOLEAN -> vector.getBoolean(row);
      case INTEGER -> vector.getInt(row);
      case BIGINT -> vector.getLong(row);
      case FLOAT -> vector.getFloat(row);
      case DOUBLE -> vector.getDouble(row);
      default -> vector.getString(row);
    };
  }

  private void checkRowCount(String sql, long rowCount, long expectedRowCount) throws SQLException {
    if (rowCount != expectedRowCount && rowCount != countRows(sql)) {
      throw new SQLException("reading stopped after " + rowCount + " rows, or the data changed");
    }
  }

  private long countRows(String sql) throws SQLException {
    // Counting each column makes DuckDB decode it.
    try (DuckDBConnection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT count(*), count(COLUMNS(*)) FROM (" + sql + ")")) {
      result.next();
      return result.getLong(1);
    }
  }

  /**
   * Returns the files in order. Each remote one is downloaded once, and {@link #close} deletes it.
   */
  public List<DataFile> fetchFiles(List<DataLocation> locations) {
    return downloads.fetchFiles(locations);
  }

  /** Returns a new file that only this user can read, and that {@link #close} deletes. */
  Path createTemporaryFile() throws IOException {
    Path file = Files.createTempFile("genlock-", ".parquet");
    file.toFile().deleteOnExit();
    temporaryFiles.add(file.toFile());
    return file;
  }

  public static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns a literal that names exactly {@code file}, although DuckDB treats it as a glob. */
  public static String quotePath(Path file) {
    return quoteText(file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]"));
  }

  public static GenlockException createInternalError(SQLException cause) {
    return new GenlockException(ErrorCode.INTERNAL, "DuckDB failed: " + cause.getMessage(), cause);
  }

  /** Reports DuckDB's diagnosis of {@code file}, without its advice about SQL options. */
  static GenlockException createFileError(DataFile file, SQLException cause) {
    String diagnosis =
        String.valueOf(cause.getMessage())
            .replaceFirst("(?s)^.*\nError: ", "")
            .replaceFirst("(?s)\\s*(Possible (fixes|Solution)|LINE 1:|\n +file ?=|Try auto-).*", "")
            .replaceAll(" in file \"[^\"]*\"", "")
            .strip()
            .replaceAll("\\s*\n\\s*", "; ");
    return new GenlockException(ErrorCode.INVALID_ARGUMENT, file + ": " + diagnosis, cause);
  }

  @Override
  public void close() {
    temporaryFiles.forEach(File::delete);
    downloads.close();
    try {
      root.close();
    } catch (SQLException e) {
      throw createInternalError(e);
    }
  }

  /** Returns a row's value by the index of its column, from 0, as {@link ResultSet#getObject}. */
  @FunctionalInterface
  interface Row {
    @Nullable Object getValue(int column) throws SQLException;
  }

  /** A position in the current chunk of a query. */
  static final class ChunkRow implements Row {
    DuckDBReadableVector[] vectors = {};
    long rowIndex;

    @Override
    public @Nullable Object getValue(int column) {
      return readValue(vectors[column], rowIndex);
    }
  }

  /** Receives a row that is valid only during the call. */
  @FunctionalInterface
  interface RowVisitor {
    void visitRow(Row row) throws SQLException;
  }

  /** Receives a result set that is positioned at a row. */
  @FunctionalInterface
  public interface ResultVisitor {
    void visitRow(ResultSet row) throws SQLException;
  }
}
