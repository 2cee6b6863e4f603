package dev.genlock.harness.history;

import dev.genlock.core.error.GenlockException;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Appends operations to a JSON Lines file: a header, then one {@link Operation} on each line. It is
 * thread-safe. A file that was not closed lacks writes that readers may have seen, so {@link #read}
 * refuses it.
 */
public final class HistoryFile implements Consumer<Operation>, AutoCloseable {
  private static final int FORMAT_VERSION = 3;
  private static final String END_LINE = "{\"end\":true}";
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY).build();

  private final BufferedWriter output;

  private record Header(int formatVersion, long clockUncertaintyNanos) {}

  /** Creates or replaces {@code path}. */
  public HistoryFile(Path path, long clockUncertaintyNanos) throws IOException {
    output = Files.newBufferedWriter(path);
    writeLine(MAPPER.writeValueAsString(new Header(FORMAT_VERSION, clockUncertaintyNanos)));
  }

  /** Reads a whole file into memory. */
  public static History read(Path path) throws IOException {
    long lineNumber = 1;
    try (BufferedReader input = Files.newBufferedReader(path)) {
      Header header = MAPPER.readValue(Objects.toString(input.readLine(), ""), Header.class);
      if (header.formatVersion < 1 || header.formatVersion > FORMAT_VERSION) {
        throw GenlockException.invalidArgument(
            "%s:1: formatVersion is %d, expected 1 to %d"
                .formatted(path, header.formatVersion, FORMAT_VERSION));
      }
      List<Operation> operations = new ArrayList<>();
      for (String line = input.readLine(); !END_LINE.equals(line); line = input.readLine()) {
        lineNumber++;
        if (line == null) {
          throw GenlockException.invalidArgument(
              path + ":" + lineNumber + ": the history is truncated; expected " + END_LINE);
        }
        operations.add(MAPPER.readValue(line, Operation.class));
      }
      return new History(header.clockUncertaintyNanos, operations);
    } catch (JacksonException e) {
      throw GenlockException.invalidArgument(
          path + ":" + lineNumber + ": " + e.getOriginalMessage());
    }
  }

  @Override
  public void accept(Operation operation) {
    try {
      writeLine(MAPPER.writeValueAsString(operation));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writeLine(END_LINE);
    output.close();
  }

  private synchronized void writeLine(String line) throws IOException {
    output.write(line);
    output.newLine();
  }
}
