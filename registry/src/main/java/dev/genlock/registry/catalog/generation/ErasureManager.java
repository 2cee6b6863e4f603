package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureHasher;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureChangeReply;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Owns the erasures of the image. A record's id begins with its epoch, so ids and epochs have the
 * same order. Shards and nodes report only the newest epoch that they have completed, so an added
 * record's epoch must exceed that of every earlier one.
 */
public final class ErasureManager {
  /**
   * A node or producer whose clock leads the cluster time by up to this may have dated a row "now"
   * before the erasure, whose replay must be ignored too.
   */
  public static final long CLOCK_MARGIN_MICROS = 250_000;

  /** An export of all erasures is one reply. */
  private static final long MAX_ENCODED_BYTES = 16 << 20;

  /** What the encoding of a record takes beside its digests and its entity's name, at most. */
  private static final int RECORD_OVERHEAD_BYTES = 132;

  /** What {@link Erasure#hasInt64Keys} adds to that. */
  private static final int INT64_FLAG_BYTES = 14;

  private static final int RECORD_INDEX_BITS = 20;

  /** What makes two records of different clusters the same. */
  public record Content(long timeMicros, String entityName, ByteBuffer digests) {
    public static Content of(Erasure record) {
      return new Content(
          record.timeMicros(), record.entityName(), ByteBuffer.wrap(record.digests()));
    }
  }

  private ErasureManager() {}

  /** Dates the erasure no earlier than {@code latestRowMicros}, so that it covers every replay. */
  public static ErasureReply addErasure(
      CatalogEditor editor, ErasedKeys keys, long latestRowMicros) {
    long timeMicros = Math.max(editor.nowMicros + CLOCK_MARGIN_MICROS, latestRowMicros);
    List<Erasure> records =
        keys.toRecords(editor.image.getNextEpoch(), timeMicros).stream()
            .map(record -> record.withCoversStoredRows(true))
            .toList();
    addRecords(editor, records, "erase");
    return new ErasureReply(
        editor.getEpoch(),
        Timestamps.toInstant(timeMicros),
        countKeysByEntity(records),
        ErasureReply.State.RECORDED,
        List.of(),
        List.of());
  }

  /**
   * Adds the records that the cluster lacks. During a restore they keep their epochs as far as the
   * order permits, because restored rows that were written after an erasure carry its epoch.
   */
  public static ErasureChangeReply importErasures(
      CatalogEditor editor, AdminRequest.ImportErasures request) {
    SortedMap<Long, Erasure> known = editor.image.erasures.getAll();
    Set<Content> contents =
        known.values().stream().map(Content::of).collect(Collectors.toCollection(HashSet::new));
    long nextEpoch = editor.image.getNextEpoch();
    long newestEpoch = Math.max(getNewestEpoch(known), editor.purgedErasureEpoch);
    List<Erasure> records = new ArrayList<>();
    for (Erasure record : request.records()) {
      checkRecord(editor, record);
      if (contents.add(Content.of(record))) {
        boolean keepsEpoch =
            editor.isRestoring() && record.epoch() > newestEpoch && record.epoch() < nextEpoch;
        // Outside a restore, the new epoch does not tell which rows preceded the erasure.
        boolean coversStoredRows = record.coversStoredRows() || !editor.isRestoring();
        records.add(
            record
                .withIdAndEpoch(0, keepsEpoch ? record.epoch() : nextEpoch)
                .withCoversStoredRows(coversStoredRows));
      }
    }
    records.sort(Comparator.comparingLong(Erasure::epoch));
    addRecords(editor, records, "import erasures");
    return new ErasureChangeReply(editor.getEpoch(), countKeys(records));
  }

  /**
   * Returns the erasures that a restore imports. If all together do not fit, it leaves out those
   * that the old cluster has dropped, and of which the backup has no rows. Erasures are dropped by
   * time, so these are the ones that precede every record of the backup or of an export.
   *
   * @param purgedEpoch the newest erasure that was purged when the backup began
   * @param fitsCluster whether the cluster has the memory for the records
   */
  public static List<Erasure> selectRestoredErasures(
      List<Erasure> backupRecords,
      List<List<Erasure>> exports,
      long purgedEpoch,
      Predicate<List<Erasure>> fitsCluster) {
    Map<Content, Erasure> recordsByContent = new LinkedHashMap<>();
    backupRecords.forEach(record -> recordsByContent.put(Content.of(record), record));
    exports.forEach(
        export ->
            export.forEach(record -> recordsByContent.putIfAbsent(Content.of(record), record)));
    long droppedBeforeMicros =
        Stream.concat(Stream.of(backupRecords), exports.stream())
            .mapToLong(
                list -> list.stream().mapToLong(Erasure::timeMicros).min().orElse(Long.MIN_VALUE))
            .max()
            .orElseThrow();
    List<Erasure> all = List.copyOf(recordsByContent.values());
    List<Erasure> undropped =
        all.stream()
            .filter(
                record ->
                    record.epoch() > purgedEpoch || record.timeMicros() >= droppedBeforeMicros)
            .toList();
    for (List<Erasure> records : List.of(all, undropped)) {
      if (countEncodedBytes(records) <= MAX_ENCODED_BYTES && fitsCluster.test(records)) {
        return records;
      }
    }
    throw GenlockException.limitExceeded(
        ("the erasures of the backup and of --erasures take %d bytes, which exceeds the limit of %d or"
                + " the share of this cluster's heaps; name only the newest export or backup, or give the nodes more memory")
            .formatted(countEncodedBytes(undropped), MAX_ENCODED_BYTES));
  }

  /** Removes the purged erasures before a time. The others have work left that depends on them. */
  public static ErasureChangeReply dropErasures(
      CatalogEditor editor, AdminRequest.DropErasures request) {
    List<Erasure> records =
        editor.image.erasures.getAll().values().stream()
            .filter(record -> record.epoch() <= editor.purgedErasureEpoch)
            .filter(record -> Timestamps.toInstant(record.timeMicros()).isBefore(request.before()))
            .toList();
    records.forEach(record -> editor.image.erasures.remove(record.id()));
    recordChange(editor, "drop erasures", records);
    return new ErasureChangeReply(editor.getEpoch(), countKeys(records));
  }

  /** Records that every store node has purged the erasures up to {@code epoch}. */
  public static void confirmPurge(CatalogEditor editor, long epoch) {
    editor.purgedErasureEpoch = Math.max(editor.purgedErasureEpoch, epoch);
  }

  public static @Nullable Erasure findNewestRecord(SortedMap<Long, Erasure> erasures) {
    return erasures.isEmpty() ? null : erasures.get(erasures.lastKey());
  }

  /** Returns 0 if there is no erasure. */
  public static long getNewestEpoch(SortedMap<Long, Erasure> erasures) {
    Erasure newest = findNewestRecord(erasures);
    return newest == null ? 0 : newest.epoch();
  }

  /** Returns the records of the erasure at {@code epoch}. */
  public static List<Erasure> listRecords(SortedMap<Long, Erasure> erasures, long epoch) {
    return erasures.tailMap(epoch << RECORD_INDEX_BITS).values().stream()
        .takeWhile(record -> record.epoch() == epoch)
        .toList();
  }

  public static long countKeys(Collection<Erasure> records) {
    return records.stream()
        .filter(r -> !r.hasQualifiedName())
        .mapToLong(Erasure::getKeyCount)
        .sum();
  }

  public static long countEncodedBytes(Collection<Erasure> records) {
    return records.stream()
        .mapToLong(
            r ->
                (long) RECORD_OVERHEAD_BYTES
                    + (r.hasInt64Keys() ? INT64_FLAG_BYTES : 0)
                    + r.entityName().length()
                    + r.digests().length)
        .sum();
  }

  public static SortedMap<String, Integer> countKeysByEntity(Collection<Erasure> records) {
    SortedMap<String, Integer> keyCounts = new TreeMap<>();
    records.stream()
        .filter(r -> !r.hasQualifiedName())
        .forEach(r -> keyCounts.merge(r.entityName(), r.getKeyCount(), Integer::sum));
    return keyCounts;
  }

  private static void addRecords(CatalogEditor editor, List<Erasure> records, String action) {
    if (records.isEmpty()) {
      return;
    }
    checkTotalSize(editor, records);
    checkNoReshardIsSwitching(editor, countKeysByEntity(records).keySet());
    for (int index = 0; index < records.size(); index++) {
      long epoch = records.get(index).epoch();
      editor.image.erasures.put(
          records.get(index).withIdAndEpoch(epoch << RECORD_INDEX_BITS | index, epoch));
    }
    recordChange(editor, action, records);
  }

  private static void checkTotalSize(CatalogEditor editor, List<Erasure> addedRecords) {
    long byteCount =
        countEncodedBytes(editor.image.erasures.getAll().values())
            + countEncodedBytes(addedRecords);
    if (byteCount > MAX_ENCODED_BYTES) {
      throw GenlockException.limitExceeded(
          "all erasures would take %d bytes; the limit is %d. 'genlock erasures drop' removes old ones"
              .formatted(byteCount, MAX_ENCODED_BYTES));
    }
  }

  /** The old and the new shards of a switching reshard must hold the same rows. */
  private static void checkNoReshardIsSwitching(CatalogEditor editor, Set<String> entityNames) {
    for (SourceGeneration source : editor.image.sources.getAll().values()) {
      Keyspace keyspace = Objects.requireNonNull(editor.image.keyspaces.find(source.keyspaceId()));
      Reshard reshard = keyspace.reshard();
      if (reshard != null
          && (reshard.blocksErasures() || DataSwitcher.isReshardSwitching(keyspace))
          && source.definition().listStoredEntities().stream()
              .anyMatch(e -> entityNames.contains(e.name()))) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "keyspace %d is finishing its erasures and switching to new shards; retry"
                .formatted(source.keyspaceId()));
      }
    }
  }

  private static void checkRecord(CatalogEditor editor, Erasure record) {
    Names.checkName("entity", record.getUnqualifiedName());
    if (record.hashKey().length != ErasureHasher.HASH_KEY_LENGTH
        || record.digests().length % ErasureHasher.DIGEST_LENGTH != 0
        || record.getKeyCount() == 0
        || record.getKeyCount() > Erasure.MAX_KEY_COUNT) {
      throw GenlockException.invalidArgument(
          "erasure record %d is malformed: its hash key has %d bytes and its digests have %d"
              .formatted(record.id(), record.hashKey().length, record.digests().length));
    }
    if (record.timeMicros() > editor.nowMicros + TimeLimits.MAX_FUTURE_MICROS) {
      throw GenlockException.invalidArgument(
          "erasure record %d is dated %s, which is in the future"
              .formatted(record.id(), Timestamps.toInstant(record.timeMicros())));
    }
  }

  private static void recordChange(CatalogEditor editor, String action, List<Erasure> records) {
    SortedMap<String, Integer> keyCounts = countKeysByEntity(records);
    if (!keyCounts.isEmpty()) {
      editor.recordChange(action, ErasureReply.formatKeyCounts(keyCounts), keyCounts.keySet());
    }
  }
}
