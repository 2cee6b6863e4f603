package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.BOMInputStream;

/** The characters of a UTF-8 file, which may be gzipped and may have a byte order mark. */
record TextFile(DataFile path) {
  private static final int MAX_START_BYTES = 1 << 20;
  private static final int BUFFER_BYTES = 1 << 16;

  /** The limit for one CSV record or JSON object, in characters. */
  private static final int MAX_RECORD_LENGTH = 16 << 20;

  /** Returns up to 1 MiB of text. Invalid bytes are replaced. */
  String readStart() {
    try (InputStream input = openStream()) {
      return new String(input.readNBytes(MAX_START_BYTES), UTF_8);
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  boolean isBlank() {
    try (Reader reader = new BufferedReader(new InputStreamReader(openStream(), UTF_8))) {
      int character = reader.read();
      while (Character.isWhitespace(character)) {
        character = reader.read();
      }
      return character < 0;
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  RecordReader openReader() throws IOException {
    return new RecordReader(new InputStreamReader(openStream(), UTF_8.newDecoder()));
  }

  GenlockException createReadError(IOException cause) {
    if (cause instanceof CharacterCodingException) {
      return invalidArgument(
          "%s, line %d is not UTF-8 text; save the file as UTF-8"
              .formatted(path, findInvalidLine()));
    }
    return invalidArgument(path + " cannot be read: " + cause);
  }

  /** A reader decodes ahead of its parser, so its failure does not locate the invalid bytes. */
  private long findInvalidLine() {
    long lineNumber = 1;
    try (var reader = new BufferedReader(new InputStreamReader(openStream(), ISO_8859_1))) {
      for (String line; (line = reader.readLine()) != null; lineNumber++) {
        UTF_8.newDecoder().decode(ByteBuffer.wrap(line.getBytes(ISO_8859_1)));
      }
      return lineNumber;
    } catch (IOException e) {
      return lineNumber;
    }
  }

  private InputStream openStream() throws IOException {
    InputStream input =
        new BufferedInputStream(Files.newInputStream(path.localPath()), BUFFER_BYTES);
    try {
      // The JDK's GZIPInputStream takes a damaged header of a later member for the file's end.
      boolean compressed = DataFiles.getLowerCaseName(path.location()).endsWith(".gz");
      return BOMInputStream.builder()
          .setInputStream(compressed ? new GzipCompressorInputStream(input, true) : input)
          .get();
    } catch (IOException e) {
      input.close();
      throw e;
    }
  }

  /** Bounds what a parser buffers for one record, such as after a quote that is never closed. */
  static final class RecordReader extends Reader {
    private final Reader input;
    private long recordLength;

    private RecordReader(Reader input) {
      this.input = input;
    }

    void startRecord() {
      recordLength = 0;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      if (recordLength > MAX_RECORD_LENGTH + BUFFER_BYTES) {
        throw GenlockException.limitExceeded(
            "the record has more than %d characters, or a quote is never closed"
                .formatted(MAX_RECORD_LENGTH));
      }
      int count = input.read(buffer, offset, length);
      recordLength += count;
      return count;
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
