package dev.genlock.cli.command;

import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small text files that commands send to the gateway. */
public final class InputFiles {
  private static final int MAX_FILE_BYTES = 16 << 20;

  private InputFiles() {}

  /** Returns the text of a UTF-8 file, or of stdin if {@code file} is {@code -}. */
  public static String readText(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw GenlockException.invalidArgument(file + " is a directory; expected a file");
    }
    byte[] bytes;
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      bytes = input.readNBytes(MAX_FILE_BYTES + 1);
    }
    if (bytes.length > MAX_FILE_BYTES) {
      throw GenlockException.limitExceeded(
          file + " exceeds the limit of " + ByteSizes.format(MAX_FILE_BYTES));
    }
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes))
          .toString()
          .replaceFirst("^\\uFEFF", "");
    } catch (CharacterCodingException error) {
      throw GenlockException.invalidArgument(file + " is not UTF-8 text");
    }
  }
}
