package dev.genlock.location;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A local file with the content of a {@link DataLocation}, for libraries that need a path.
 *
 * @param isTemporary whether {@link #close} deletes the file
 */
public record LocalFile(Path path, boolean isTemporary) implements Closeable {
  /** Returns an unused path in a new private directory. Its file name is {@code name}. */
  static LocalFile createTemporary(String name) throws IOException {
    return new LocalFile(Files.createTempDirectory("genlock-s3-").resolve(name), true);
  }

  @Override
  public void close() throws IOException {
    if (isTemporary) {
      Files.deleteIfExists(path);
      Files.deleteIfExists(path.resolveSibling(".").normalize());
    }
  }
}
