package dev.genlock.store.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit of log segments and checkpoint files. The layout, big-endian, is: header checksum (4
 * bytes), payload checksum (4), payload length (4), type (1), shard id (4), index (8), payload.
 *
 * <p>The header checksum also covers a salt and the record's offset, so a valid record from another
 * offset, file or directory is not accepted.
 */
@SuppressWarnings("ArrayRecordComponent") // Payloads are large, immutable and never compared.
record DiskRecord(RecordType type, int shardId, long index, byte[] payload) {
  static final int HEADER_SIZE = 25;
  static final int MAX_PAYLOAD_SIZE = 1 << 30;

  DiskRecord {
    if (payload.length > MAX_PAYLOAD_SIZE) {
      throw new IllegalArgumentException(
          "payload length " + payload.length + " exceeds " + MAX_PAYLOAD_SIZE);
    }
  }

  int getSize() {
    return HEADER_SIZE + payload.length;
  }

  byte[] encodeHeader(long salt, long offset) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_SIZE);
    header.putInt(0).putInt(computeChecksum(payload)).putInt(payload.length);
    header.put(type.number).putInt(shardId).putLong(index);
    return header.putInt(0, computeHeaderChecksum(header.array(), salt, offset)).array();
  }

  /** Returns the payload length, or -1 if the header fails its checksum. */
  static int decodePayloadLength(byte[] header, long salt, long offset) {
    ByteBuffer fields = ByteBuffer.wrap(header);
    return fields.getInt(0) == computeHeaderChecksum(header, salt, offset) ? fields.getInt(8) : -1;
  }

  /** Returns the record of a verified header, or null if the payload fails its checksum. */
  static @Nullable DiskRecord decodeRecord(byte[] header, byte[] payload) {
    ByteBuffer fields = ByteBuffer.wrap(header);
    if (fields.getInt(4) != computeChecksum(payload)) {
      return null;
    }
    return new DiskRecord(
        RecordType.fromNumber(fields.get(12)), fields.getInt(13), fields.getLong(17), payload);
  }

  static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static int computeHeaderChecksum(byte[] header, long salt, long offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(16).putLong(salt).putLong(offset).array());
    checksum.update(header, 4, HEADER_SIZE - 4);
    return (int) checksum.getValue();
  }
}
