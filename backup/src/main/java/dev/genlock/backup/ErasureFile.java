package dev.genlock.backup;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureRecords;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.protocol.codec.MessageCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Exported erasures: a format version, the records as CBOR, and a CRC32C of both. A damaged digest
 * would otherwise leave a key unerased without an error.
 */
public final class ErasureFile {
  private static final byte FORMAT_VERSION = 1;

  /** Above the size of the most erasures that a cluster can have. */
  private static final long MAX_FILE_BYTES = 64 << 20;

  /** A request has this many keys or records, and the rest of its last erasure. */
  private static final int BATCH_KEY_COUNT = 50_000;

  private static final int BATCH_RECORD_COUNT = 5_000;

  private ErasureFile() {}

  public static byte[] encode(List<Erasure> records) {
    return appendChecksum(
        MessageCodec.encodeVersioned(FORMAT_VERSION, new ErasureRecords(records)));
  }

  public static List<Erasure> read(DataLocation file) throws IOException {
    FileEntry entry = file.findEntry();
    if (entry != null && (entry.isDirectory() || entry.sizeBytes() > MAX_FILE_BYTES)) {
      throw createFormatError(file);
    }
    return decode(file, file.readBytes());
  }

  /** Refuses to replace an export by that of a new cluster, as a scheduled export would. */
  public static void checkReplacement(DataLocation file, List<Erasure> records) throws IOException {
    if (records.isEmpty() && file.findEntry() != null && hasRecords(file)) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "the cluster has no erasures, but %s has; import them, or delete the file if all were dropped"
              .formatted(file));
    }
  }

  private static boolean hasRecords(DataLocation file) throws IOException {
    try {
      return !read(file).isEmpty();
    } catch (GenlockException notAnExport) {
      return false;
    }
  }

  public static List<Erasure> decode(DataLocation file, byte[] bytes) {
    byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
    if (content.length == 0 || !Arrays.equals(bytes, appendChecksum(content))) {
      throw createFormatError(file);
    }
    try {
      return MessageCodec.decodeVersioned(FORMAT_VERSION, content, ErasureRecords.class).records();
    } catch (GenlockException e) {
      throw e.withContext(file.toString());
    }
  }

  /** Adds the records that the cluster lacks, and returns their number of keys. */
  public static long importRecords(GenlockClient client, List<Erasure> unsortedRecords) {
    List<Erasure> records =
        unsortedRecords.stream().sorted(Comparator.comparingLong(Erasure::epoch)).toList();
    AdminOptions options = AdminOptions.DEFAULT.withCaller(System.getProperty("user.name"));
    long addedKeyCount = 0;
    List<Erasure> batch = new ArrayList<>();
    int batchKeyCount = 0;
    for (int index = 0; index < records.size(); index++) {
      Erasure record = records.get(index);
      batch.add(record);
      batchKeyCount += record.getKeyCount();
      boolean isFull = batchKeyCount >= BATCH_KEY_COUNT || batch.size() >= BATCH_RECORD_COUNT;
      if (index == records.size() - 1
          || (isFull && records.get(index + 1).epoch() != record.epoch())) {
        addedKeyCount +=
            client.callAdmin(new AdminRequest.ImportErasures(batch), options).keyCount();
        batch = new ArrayList<>();
        batchKeyCount = 0;
      }
    }
    return addedKeyCount;
  }

  /** Waits until the newest erasure, and so every erasure, has reached {@code state}. */
  public static void waitForErasures(GenlockClient client, ErasureReply.State state) {
    client.callAdmin(new AdminRequest.GetErasures()).erasures().stream()
        .findFirst()
        .ifPresent(newest -> client.getErasureClient().whenReached(newest, state).join());
  }

  private static byte[] appendChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt((int) checksum.getValue())
        .array();
  }

  private static GenlockException createFormatError(DataLocation file) {
    return GenlockException.invalidArgument(
        file + " is damaged, or is not a file that 'genlock erasures export' wrote");
  }
}
