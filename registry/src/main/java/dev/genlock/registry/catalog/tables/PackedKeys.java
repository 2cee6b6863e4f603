package dev.genlock.registry.catalog.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import dev.genlock.registry.catalog.state.SavedReply;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The idempotency keys of outcomes that are no longer stored, as sorted 64-bit hashes. A pack is
 * the reply of a {@link SavedReply}, so logs, snapshots and backups hold it like any other.
 */
final class PackedKeys {
  /** Neither an idempotency key nor a caller's name starts with it. */
  static final String KEY_PREFIX = "\0packed:";

  private PackedKeys() {}

  /** {@code entries} is not empty. */
  static SavedReply pack(List<SavedReply> entries) {
    long[] hashes =
        entries.stream().mapToLong(entry -> computeHash(entry.key())).sorted().toArray();
    ByteBuffer bytes = ByteBuffer.allocate(hashes.length * Long.BYTES);
    bytes.asLongBuffer().put(hashes);
    long timeMicros = entries.stream().mapToLong(SavedReply::timeMicros).max().orElseThrow();
    return new SavedReply(
        KEY_PREFIX + Long.toHexString(hashes[0]), "", timeMicros, bytes.array(), null, false);
  }

  /** Throws CONFLICT if one of {@code packs} has {@code key}. */
  static void checkAbsent(Stream<SavedReply> packs, String key) {
    long hash = computeHash(key);
    SavedReply pack =
        packs.filter(entry -> containsHash(entry.reply(), hash)).findAny().orElse(null);
    if (pack != null) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "a change with this idempotency key was answered by %s, and its outcome is no longer stored; see 'genlock history'"
              .formatted(Timestamps.format(pack.timeMicros())));
    }
  }

  private static boolean containsHash(byte[] pack, long hash) {
    ByteBuffer hashes = ByteBuffer.wrap(pack);
    int low = 0;
    for (int high = pack.length / Long.BYTES - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (hashes.getLong(middle * Long.BYTES) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return hashes.getLong(low * Long.BYTES) == hash;
  }

  private static long computeHash(String key) {
    return Hashing.sha256().hashString(key, UTF_8).asLong();
  }
}
