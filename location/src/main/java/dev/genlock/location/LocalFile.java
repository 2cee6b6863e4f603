package dev.genlock.location;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.IOUtils;

/**
 * A local file with the content of a {@link DataLocation}, for libraries that need a path.
 *
 * @param isTemporary whether {@link #close} deletes the file
 */
public record LocalFile(Path path, boolean isTemporary) implements Closeable {
  /** The temporary files to delete if the process is interrupted. */
  private static final Set<LocalFile> OPEN_FILES = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> OPEN_FILES.forEach(IOUtils::closeQuietly)));
  }

  /** Returns an unused path in a new private directory. Its file name is {@code name}. */
  static LocalFile createTemporary(String name) throws IOException {
    LocalFile file = new LocalFile(Files.createTempDirectory("genlock-s3-").resolve(name), true);
    OPEN_FILES.add(file);
    return file;
  }

  @Override
  public void close() throws IOException {
    if (isTemporary) {
      OPEN_FILES.remove(this);
      Files.deleteIfExists(path);
      Files.deleteIfExists(path.resolveSibling(".").normalize());
    }
  }
}
