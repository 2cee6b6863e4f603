package dev.genlock.store.disk;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the records of one file, at ascending offsets. */
final class RecordFileReader implements AutoCloseable {
  private static final int BUFFER_SIZE = 16 << 10;

  private final RecordFile file;
  private final InputStream input;
  private final long size;
  private final byte[] header = new byte[DiskRecord.HEADER_SIZE];
  private long offset;

  RecordFileReader(RecordFile file) {
    this.file = file;
    try {
      FileChannel channel = FileChannel.open(file.path());
      input = new BufferedInputStream(Channels.newInputStream(channel), BUFFER_SIZE);
      size = channel.size();
    } catch (IOException e) {
      throw DiskException.forIoError(file.path(), e);
    }
  }

  /** Returns the end of the last valid record that was read. */
  long getOffset() {
    return offset;
  }

  long getSize() {
    return size;
  }

  /** Returns the next record, or null, for good, if it is absent, incomplete or damaged. */
  @Nullable DiskRecord tryReadRecord() {
    try {
      if (input.readNBytes(header, 0, header.length) < header.length) {
        return null;
      }
      int length = DiskRecord.decodePayloadLength(header, file.salt(), offset);
      if (length < 0 || length > size - offset - header.length) {
        return null;
      }
      byte[] payload = new byte[length];
      DiskRecord record =
          input.readNBytes(payload, 0, length) < length
              ? null
              : DiskRecord.decodeRecord(header, payload);
      if (record != null) {
        offset += record.getSize();
      }
      return record;
    } catch (IOException e) {
      throw DiskException.forReadError(file.path(), e);
    }
  }

  /** Returns the record that must exist at {@code recordOffset}, which is not before the offset. */
  DiskRecord readRecord(long recordOffset) {
    try {
      input.skipNBytes(Math.min(recordOffset, size) - offset);
    } catch (IOException e) {
      throw DiskException.forReadError(file.path(), e);
    }
    offset = recordOffset;
    DiskRecord record = tryReadRecord();
    if (record == null) {
      throw createCorruptionError();
    }
    return record;
  }

  DiskException createCorruptionError() {
    return DiskException.forCorruption(
        file.path(),
        "the synced record at offset %d is damaged or truncated (the file has %d bytes)"
            .formatted(offset, size));
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw DiskException.forIoError(file.path(), e);
    }
  }
}
