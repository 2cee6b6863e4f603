package dev.genlock.protocol.netty;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.VersionRange;
import dev.genlock.core.row.LittleEndian;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes in each direction of a connection: the ASCII letters GNLK, and the sender's
 * highest and lowest wire version, each an i32. The preamble of version 1 ends after the highest.
 */
final class Preamble {
  static final int MAGIC = 'G' | 'N' << 8 | 'L' << 16 | 'K' << 24;
  static final int LENGTH = 12;

  private static final int MAX_VERSION_OFFSET = 4;
  private static final int MIN_VERSION_OFFSET = 8;

  private Preamble() {}

  static ByteBuf write(ByteBuf output, VersionRange versions) {
    return output.writeIntLE(MAGIC).writeIntLE(versions.max()).writeIntLE(versions.min());
  }

  /**
   * Returns the highest wire version in both {@code ownVersions} and the peer's preamble, or null
   * if its first {@code length} bytes do not suffice.
   *
   * @throws GenlockException if there is no such version
   */
  static @Nullable Integer negotiateVersion(byte[] buffer, int length, VersionRange ownVersions) {
    if (length < MIN_VERSION_OFFSET) {
      return null;
    }
    int magic = LittleEndian.getInt(buffer, 0);
    if (magic != MAGIC) {
      throw GenlockException.invalidArgument(
          "the peer does not speak the Genlock wire protocol: its first bytes are 0x%08x"
              .formatted(Integer.reverseBytes(magic)));
    }
    int max = LittleEndian.getInt(buffer, MAX_VERSION_OFFSET);
    if (max > 1 && length < LENGTH) {
      return null;
    }
    VersionRange peerVersions =
        new VersionRange(max > 1 ? LittleEndian.getInt(buffer, MIN_VERSION_OFFSET) : max, max);
    Integer version = ownVersions.findHighestCommon(peerVersions);
    if (version == null) {
      throw GenlockException.invalidArgument(
          "the peer speaks wire %s, but this process speaks wire %s; upgrade %s"
              .formatted(
                  peerVersions,
                  ownVersions,
                  max < ownVersions.min() ? "the peer" : "this process"));
    }
    return version;
  }
}
