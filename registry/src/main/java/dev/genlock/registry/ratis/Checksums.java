package dev.genlock.registry.ratis;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Protects the contents of the files that Ratis does not: a CRC-32C, and then the contents. */
final class Checksums {
  private Checksums() {}

  static byte[] addChecksum(byte[] contents) {
    return ByteBuffer.allocate(Integer.BYTES + contents.length)
        .putInt(computeChecksum(contents))
        .put(contents)
        .array();
  }

  /** Returns the contents of {@code bytes}, which were read from {@code file}. */
  static byte[] removeChecksum(byte[] bytes, Path file) throws DamagedDataException {
    if (bytes.length >= Integer.BYTES) {
      byte[] contents = Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
      if (ByteBuffer.wrap(bytes).getInt() == computeChecksum(contents)) {
        return contents;
      }
    }
    throw new DamagedDataException(file + " is corrupt: its checksum does not match");
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
