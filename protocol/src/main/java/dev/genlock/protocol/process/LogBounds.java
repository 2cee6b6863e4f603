package dev.genlock.protocol.process;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Owns the file that says which positions of a log must exist. Without it, a log that lost its end
 * would look like one whose last write was torn.
 *
 * <p>The end is written after each sync of the log and before its acknowledgement, so it is exact
 * after a process crash. It is synced in the background, so after a power loss it may understate,
 * which is safe. Two sectors hold the same values, so that one damaged sector loses nothing.
 * Thread-safe.
 */
public final class LogBounds implements AutoCloseable {
  /** How often the owner calls {@link #sync}. */
  public static final long SYNC_INTERVAL_MILLIS = 100;

  private static final int SECTOR_SIZE = 512;
  private static final int FILE_SIZE = 2 * SECTOR_SIZE;

  private final FileChannel channel;
  private final long salt;
  private final Function<IOException, RuntimeException> wrapError;
  private final Object syncLock = new Object();
  private final AtomicBoolean dirty = new AtomicBoolean();
  private @Nullable IOException syncFailure;
  private long startPosition;
  private long syncedPosition;

  /** The values in a file. */
  public record Positions(long startPosition, long syncedPosition) {}

  private LogBounds(
      FileChannel channel,
      long salt,
      Function<IOException, RuntimeException> wrapError,
      long startPosition,
      long syncedPosition) {
    this.channel = channel;
    this.salt = salt;
    this.wrapError = wrapError;
    this.startPosition = startPosition;
    this.syncedPosition = syncedPosition;
  }

  /**
   * Opens {@code file}, unless its size is wrong or no copy matches its checksum.
   *
   * @param wrapError creates the exception that a later write or sync throws
   */
  public static Optional<LogBounds> open(
      Path file, long salt, Function<IOException, RuntimeException> wrapError) throws IOException {
    Positions saved = readPositions(file, salt).orElse(null);
    return saved == null
        ? Optional.empty()
        : Optional.of(
            new LogBounds(
                FileChannel.open(file, WRITE),
                salt,
                wrapError,
                saved.startPosition(),
                saved.syncedPosition()));
  }

  /** Reads {@code file} without write access. Returns nothing where {@link #open} does. */
  public static Optional<Positions> readPositions(Path file, long salt) throws IOException {
    byte[] content = Files.readAllBytes(file);
    long startPosition = 0;
    long syncedPosition = -1;
    for (int offset = 0; offset < FILE_SIZE && content.length == FILE_SIZE; offset += SECTOR_SIZE) {
      byte[] sector = Arrays.copyOfRange(content, offset, offset + SECTOR_SIZE);
      long start = ByteBuffer.wrap(sector).getLong(0);
      long end = ByteBuffer.wrap(sector).getLong(8);
      if (Arrays.equals(sector, encodeSector(salt, start, end))) {
        startPosition = Math.max(startPosition, start);
        syncedPosition = Math.max(syncedPosition, end);
      }
    }
    return syncedPosition < 0
        ? Optional.empty()
        : Optional.of(new Positions(startPosition, syncedPosition));
  }

  /** Returns the content of a file with these bounds. */
  public static byte[] encodeFile(long salt, long startPosition, long syncedPosition) {
    byte[] sector = encodeSector(salt, startPosition, syncedPosition);
    return ByteBuffer.allocate(FILE_SIZE).put(sector).put(sector).array();
  }

  public synchronized long getStartPosition() {
    return startPosition;
  }

  public synchronized long getSyncedPosition() {
    return syncedPosition;
  }

  public synchronized void setStartPosition(long position) {
    startPosition = position;
    writeFile();
  }

  public synchronized void setSyncedPosition(long position) {
    syncedPosition = position;
    writeFile();
  }

  /**
   * Makes the values durable, without blocking the setters. After one failure every call fails,
   * because the failed call may have covered another thread's values.
   */
  public void sync() {
    synchronized (syncLock) {
      try {
        if (syncFailure == null && dirty.getAndSet(false)) {
          channel.force(false);
        }
      } catch (IOException e) {
        syncFailure = e;
      }
      if (syncFailure != null) {
        throw wrapError.apply(syncFailure);
      }
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw wrapError.apply(e);
    }
  }

  private void writeFile() {
    ByteBuffer content = ByteBuffer.wrap(encodeFile(salt, startPosition, syncedPosition));
    try {
      while (content.hasRemaining()) {
        channel.write(content, content.position());
      }
    } catch (IOException e) {
      throw wrapError.apply(e);
    }
    dirty.set(true);
  }

  private static byte[] encodeSector(long salt, long start, long end) {
    ByteBuffer sector = ByteBuffer.allocate(SECTOR_SIZE).putLong(start).putLong(end).putLong(salt);
    CRC32C checksum = new CRC32C();
    checksum.update(sector.array());
    return sector.putInt((int) checksum.getValue()).array();
  }
}
