package dev.genlock.store.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Owns the file that says which positions of the log must exist. Without it, a log that lost its
 * end would look like one whose last write was torn.
 *
 * <p>The end is written after each sync of the log and before its callbacks, so it is exact after a
 * process crash. It is synced in the background, so after a power loss it may understate, which is
 * safe. Two sectors hold the same values, so that one damaged sector loses nothing. Thread-safe.
 */
final class LogBounds implements AutoCloseable {
  private static final int SECTOR_SIZE = 512;
  private static final int FILE_SIZE = 2 * SECTOR_SIZE;

  private final Path file;
  private final long salt;
  private final FileChannel channel;
  private final Object syncLock = new Object();
  private final AtomicBoolean dirty = new AtomicBoolean();
  private long startPosition;
  private long syncedPosition = -1;

  LogBounds(DataDirectory directory) {
    file = resolveFile(directory);
    salt = directory.getSalt();
    byte[] content = DurableFiles.readFile(file);
    for (int offset = 0; offset < FILE_SIZE && content.length == FILE_SIZE; offset += SECTOR_SIZE) {
      byte[] sector = Arrays.copyOfRange(content, offset, offset + SECTOR_SIZE);
      long start = ByteBuffer.wrap(sector).getLong(0);
      long end = ByteBuffer.wrap(sector).getLong(8);
      if (Arrays.equals(sector, encodeSector(salt, start, end))) {
        startPosition = Math.max(startPosition, start);
        syncedPosition = Math.max(syncedPosition, end);
      }
    }
    if (syncedPosition < 0) {
      throw DiskException.forCorruption(file, "its size is wrong or no copy matches its checksum");
    }
    try {
      channel = FileChannel.open(file, WRITE);
    } catch (IOException e) {
      throw DiskException.forIoError(file, e);
    }
  }

  static void createFile(DataDirectory directory) {
    DurableFiles.replaceFile(resolveFile(directory), encodeFile(directory.getSalt(), 0, 0).array());
  }

  synchronized long getStartPosition() {
    return startPosition;
  }

  synchronized long getSyncedPosition() {
    return syncedPosition;
  }

  synchronized void setStartPosition(long position) {
    startPosition = position;
    writeFile();
  }

  synchronized void setSyncedPosition(long position) {
    syncedPosition = position;
    writeFile();
  }

  /** Makes the values durable, without blocking the setters. */
  void sync() {
    synchronized (syncLock) {
      try {
        if (dirty.getAndSet(false)) {
          channel.force(false);
        }
      } catch (IOException e) {
        throw DiskException.forIoError(file, e);
      }
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw DiskException.forIoError(file, e);
    }
  }

  private void writeFile() {
    ByteBuffer content = encodeFile(salt, startPosition, syncedPosition);
    try {
      while (content.hasRemaining()) {
        channel.write(content, content.position());
      }
    } catch (IOException e) {
      throw DiskException.forIoError(file, e);
    }
    dirty.set(true);
  }

  private static Path resolveFile(DataDirectory directory) {
    return directory.getPath().resolve("bounds");
  }

  private static ByteBuffer encodeFile(long salt, long start, long end) {
    byte[] sector = encodeSector(salt, start, end);
    return ByteBuffer.allocate(FILE_SIZE).put(sector).put(sector).flip();
  }

  private static byte[] encodeSector(long salt, long start, long end) {
    ByteBuffer sector = ByteBuffer.allocate(SECTOR_SIZE).putLong(start).putLong(end).putLong(salt);
    return sector.putInt(DiskRecord.computeChecksum(sector.array())).array();
  }
}
