package dev.genlock.store.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A failure of {@link DiskStorage}. The message names the file. */
public final class DiskException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean corruption;

  private DiskException(String message, boolean corruption, @Nullable Throwable cause) {
    super(message, cause);
    this.corruption = corruption;
  }

  static DiskException forCorruption(Path file, String defect) {
    return new DiskException(file + " is corrupt: " + defect, true, null);
  }

  static DiskException forRefusal(Path file, String reason) {
    return new DiskException("cannot open " + file + ": " + reason, false, null);
  }

  /** {@code file} holds saved data, so its absence is corruption. */
  static DiskException forIoError(Path file, IOException cause) {
    return cause instanceof NoSuchFileException
        ? new DiskException(file + " is missing", true, cause)
        : new DiskException("I/O error on " + file + ": " + cause, false, cause);
  }

  /**
   * Returns the exception for {@code cause}, after reading {@code file} once more. It reports
   * damage only if {@code file} opens and the second read also fails. A failure to open, such as a
   * missing permission or too many open files, is an ordinary I/O error.
   */
  static DiskException forReadError(Path file, IOException cause) {
    try (InputStream input = Files.newInputStream(file)) {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (FileSystemException | ClosedChannelException e) {
      return forIoError(file, cause);
    } catch (IOException e) {
      return new DiskException(file + " is unreadable: " + e.getMessage(), true, cause);
    }
    return forIoError(file, cause);
  }

  /**
   * The loss of {@code file} is no corruption by itself: the next start verifies what is needed.
   */
  static DiskException forScratchFile(Path file, Throwable cause) {
    return new DiskException("I/O error on " + file + ": " + cause, false, cause);
  }

  /** Returns {@code cause} if it is a disk failure already, or else wraps it. */
  static DiskException fromThrowable(Path directory, Throwable cause) {
    return cause instanceof DiskException failure
        ? failure
        : new DiskException("storage in " + directory + " failed: " + cause, false, cause);
  }

  /**
   * Returns whether saved data is damaged or missing, so that only {@link DiskStorage#quarantine}
   * helps. Otherwise (a full disk, a held lock, an unknown format version) the data may be intact.
   */
  public boolean isCorruption() {
    return corruption;
  }
}
