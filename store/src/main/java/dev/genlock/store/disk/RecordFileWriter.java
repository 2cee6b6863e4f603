package dev.genlock.store.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * Writes records from the start of a file, over any old content, through a buffer that is empty
 * after each flush.
 */
final class RecordFileWriter implements AutoCloseable {
  private static final int BUFFER_SIZE = 512 << 10;

  private final RecordFile file;
  private final FileChannel channel;
  private final ByteBuffer buffer;
  private long size;
  private long syncedSize;

  RecordFileWriter(RecordFile file, ByteBuffer buffer) {
    this.file = file;
    this.buffer = buffer;
    try {
      channel = FileChannel.open(file.path(), CREATE, WRITE);
    } catch (IOException e) {
      throw DiskException.forScratchFile(file.path(), e);
    }
  }

  static ByteBuffer allocateBuffer() {
    return ByteBuffer.allocateDirect(BUFFER_SIZE);
  }

  void writeRecord(DiskRecord record) {
    writeBytes(record.encodeHeader(file.salt(), size));
    writeBytes(record.payload());
    size += record.getSize();
  }

  /** Writes and flushes {@code record}, and syncs at the interval of background work. */
  void writeThrough(DiskRecord record) {
    writeRecord(record);
    flush();
    if (getUnsyncedSize() >= DurableFiles.SYNC_INTERVAL_BYTES) {
      sync();
    }
  }

  void flush() {
    buffer.flip();
    try {
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
    } catch (IOException e) {
      throw DiskException.forScratchFile(file.path(), e);
    }
    buffer.clear();
  }

  /** Makes the records and the file's size durable, but not its directory entry. */
  void sync() {
    if (syncedSize == size) {
      return;
    }
    flush();
    try {
      channel.force(false);
    } catch (IOException e) {
      throw DiskException.forScratchFile(file.path(), e);
    }
    syncedSize = size;
  }

  /** Removes the old content after the records, which must be synced, and syncs the new size. */
  void truncateOldContent() {
    try {
      if (channel.size() > size) {
        channel.truncate(size).force(false);
      }
    } catch (IOException e) {
      throw DiskException.forScratchFile(file.path(), e);
    }
  }

  long getSize() {
    return size;
  }

  long getUnsyncedSize() {
    return size - syncedSize;
  }

  /** Closes the file without flushing. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw DiskException.forScratchFile(file.path(), e);
    }
  }

  private void writeBytes(byte[] bytes) {
    for (int offset = 0; offset < bytes.length; ) {
      if (!buffer.hasRemaining()) {
        flush();
      }
      int length = Math.min(buffer.remaining(), bytes.length - offset);
      buffer.put(bytes, offset, length);
      offset += length;
    }
  }
}
