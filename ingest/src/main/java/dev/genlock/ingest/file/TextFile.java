package dev.genlock.ingest.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;

/**
 * Direct access to a text file, for what DuckDB does not report: its first lines and line numbers.
 */
record TextFile(Path path) {
  private static final int MAX_START_BYTES = 1 << 20;
  private static final String BYTE_ORDER_MARK = new String("\uFEFF".getBytes(UTF_8), ISO_8859_1);

  private boolean isCompressed() {
    return DataFiles.getLowerCaseName(path).endsWith(".gz");
  }

  /**
   * Returns the arguments that make a DuckDB function read this file. DuckDB refuses mixed line
   * ends and, in JSON, a byte order mark, so such a file is read from a copy without them.
   */
  String prepareArguments(DuckDatabase database) {
    String format = "%s, hive_partitioning = false, compression = '%s'";
    try {
      if (isReadableInPlace()) {
        return format.formatted(
            DuckDatabase.quotePath(path), isCompressed() ? "gzip" : "uncompressed");
      }
      Path copy = database.createTemporaryFile();
      // ISO 8859-1 maps each byte to itself, so invalid UTF-8 is still found later.
      try (var reader = new BufferedReader(new InputStreamReader(openStream(), ISO_8859_1));
          Writer writer = Files.newBufferedWriter(copy, ISO_8859_1)) {
        for (String line; (line = reader.readLine()) != null; ) {
          writer.append(line.startsWith(BYTE_ORDER_MARK) ? line.substring(3) : line).append('\n');
        }
      }
      return format.formatted(DuckDatabase.quotePath(copy), "uncompressed");
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  /** Returns up to 1 MiB of text, without a byte order mark. */
  String readStart() {
    try (InputStream input = openStream()) {
      return new String(input.readNBytes(MAX_START_BYTES), UTF_8).replaceFirst("^\\uFEFF", "");
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  /** Returns the number of the first line that {@code isMatch} accepts, or -1. */
  long findLine(Predicate<String> isMatch) {
    try (BufferedReader reader = new BufferedReader(new InputStreamReader(openStream(), UTF_8))) {
      long lineNumber = 1;
      for (String line; (line = reader.readLine()) != null; lineNumber++) {
        if (isMatch.test(line)) {
          return lineNumber;
        }
      }
      return -1;
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  /** Reads the whole file, which also verifies gzip: DuckDB accepts a truncated stream. */
  private boolean isReadableInPlace() throws IOException {
    long returnCount = 0;
    long lineFeedCount = 0;
    long pairCount = 0;
    byte previous = 0;
    try (InputStream input = openStream()) {
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = input.read(buffer)) >= 0; ) {
        for (int index = 0; index < length; index++) {
          if (buffer[index] == '\r') {
            returnCount++;
          } else if (buffer[index] == '\n') {
            lineFeedCount++;
            pairCount += previous == '\r' ? 1 : 0;
          }
          previous = buffer[index];
        }
      }
    }
    boolean uniform = returnCount == 0 || (returnCount == pairCount && lineFeedCount == pairCount);
    try (InputStream input = openStream()) {
      return uniform && !new String(input.readNBytes(4), UTF_8).matches("\uFEFF[\\[{\\s]");
    }
  }

  private InputStream openStream() throws IOException {
    InputStream input = Files.newInputStream(path);
    try {
      return isCompressed() ? new GZIPInputStream(input, 1 << 16) : input;
    } catch (IOException e) {
      input.close();
      throw e;
    }
  }

  private GenlockException createReadError(IOException cause) {
    return GenlockException.invalidArgument(path + " cannot be read: " + cause);
  }
}
