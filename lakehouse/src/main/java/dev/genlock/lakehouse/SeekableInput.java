package dev.genlock.lakehouse;

import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import java.io.BufferedInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** A stream of a table's file that reopens the file when it seeks far. Not thread-safe. */
final class SeekableInput extends InputStream {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_SKIP_BYTES = 1 << 20;

  private final DataLocation file;
  private @Nullable InputStream input;
  private long position;

  SeekableInput(DataLocation file) {
    this.file = file;
  }

  /** Parses a path as Hadoop's file systems spell it, which escapes no character. */
  static DataLocation parsePath(String path) {
    return DataLocation.parse(
        path.replaceFirst("^file:/+", "/").replaceFirst("^s3[an]://", "s3://"));
  }

  static FileEntry readEntry(DataLocation file) throws IOException {
    FileEntry entry = file.findEntry();
    if (entry == null) {
      throw new FileNotFoundException(file + " does not exist");
    }
    return entry;
  }

  long getPosition() {
    return position;
  }

  void seek(long newPosition) throws IOException {
    if (input != null && newPosition >= position && newPosition - position <= MAX_SKIP_BYTES) {
      input.skipNBytes(newPosition - position);
    } else {
      close();
    }
    position = newPosition;
  }

  @Override
  public int read() throws IOException {
    int value = openInput().read();
    position += value < 0 ? 0 : 1;
    return value;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = openInput().read(buffer, offset, length);
    position += Math.max(0, count);
    return count;
  }

  private InputStream openInput() throws IOException {
    if (input == null) {
      try {
        input = new BufferedInputStream(file.openInput(position), BUFFER_BYTES);
      } catch (NoSuchFileException e) {
        // The libraries recognize only this exception, as for an optional file.
        throw (IOException) new FileNotFoundException(file + " does not exist").initCause(e);
      }
    }
    return input;
  }

  @Override
  public void close() throws IOException {
    if (input != null) {
      input.close();
      input = null;
    }
  }
}
