package dev.genlock.client.read;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.serving.ReadFrames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Keeps a read of several keys from holding rows of two data versions of one source. Shards switch
 * one by one, so the keys of a reply with an older version must be read again. Loop only.
 */
final class DataVersionCheck {
  /** Pairs of a source's id and the id of its newest data version in any reply. */
  private int[] newestVersions = new int[16];

  private int length;
  private boolean isMixed;

  /** Returns the offset at which the rows of {@code reply} end, or a negative one if malformed. */
  static int findRowsEnd(byte[] reply) {
    int countOffset = reply.length - Short.BYTES;
    return countOffset < 0
        ? -1
        : countOffset
            - ReadFrames.DATA_VERSION_BYTES * LittleEndian.getUnsignedShort(reply, countOffset);
  }

  /** Returns whether {@code reply} has an older version of a source than any reply so far. */
  boolean recordVersions(byte[] reply) {
    boolean isOutdated = false;
    for (int offset = findRowsEnd(reply);
        offset < reply.length - Short.BYTES;
        offset += ReadFrames.DATA_VERSION_BYTES) {
      int versionId = LittleEndian.getInt(reply, offset + Integer.BYTES);
      int index = findOrAddSource(LittleEndian.getInt(reply, offset), versionId) + 1;
      isMixed |= versionId != newestVersions[index];
      isOutdated |= versionId < newestVersions[index];
      newestVersions[index] = Math.max(newestVersions[index], versionId);
    }
    return isOutdated;
  }

  /** Returns those of {@code lookups} that must be read again. Each must have its reply. */
  List<KeyLookup> findOutdatedLookups(KeyLookup[] lookups) {
    if (!isMixed) {
      return List.of();
    }
    List<KeyLookup> outdated = new ArrayList<>();
    for (KeyLookup lookup : lookups) {
      if (recordVersions(Objects.requireNonNull(lookup.reply))) {
        outdated.add(lookup);
      }
    }
    return outdated;
  }

  private int findOrAddSource(int sourceId, int versionId) {
    for (int index = 0; index < length; index += 2) {
      if (newestVersions[index] == sourceId) {
        return index;
      }
    }
    if (length == newestVersions.length) {
      newestVersions = Arrays.copyOf(newestVersions, 2 * length);
    }
    newestVersions[length++] = sourceId;
    newestVersions[length++] = versionId;
    return length - 2;
  }
}
