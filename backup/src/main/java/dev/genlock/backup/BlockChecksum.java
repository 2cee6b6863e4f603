package dev.genlock.backup;

import java.util.zip.CRC32C;

/** Identifies a row block, so that a later read of it is checked before the block is used. */
record BlockChecksum(int length, int crc) {
  static BlockChecksum compute(byte[] block) {
    CRC32C checksum = new CRC32C();
    checksum.update(block);
    return new BlockChecksum(block.length, (int) checksum.getValue());
  }
}
