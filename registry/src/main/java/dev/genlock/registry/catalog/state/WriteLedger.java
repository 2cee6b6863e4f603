package dev.genlock.registry.catalog.state;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CreatedTimeReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The created times and correction tokens of the recent writes that have an idempotency key. An
 * entry is never removed before {@link #MIN_AGE}: a new write is refused instead.
 *
 * @param entries by an index that rises with their time
 * @param shareSizes the weight of the entries by {@link Entry#shareId}, and of all under 0
 */
public record WriteLedger(
    PSortedMap<Long, Entry> entries,
    PSortedMap<Long, Long> indexesByKeyHash,
    PSortedMap<Integer, Integer> shareSizes) {
  public static final WriteLedger EMPTY =
      new WriteLedger(TreePMap.empty(), TreePMap.empty(), TreePMap.empty());

  /** Bounds the time of one write, unless its share is full. */
  static final int MAX_REMOVAL_COUNT = 1000;

  static final Duration MIN_AGE = Duration.ofMinutes(10);
  static final Duration MAX_AGE = Duration.ofHours(24);

  /** From this size on, entries are removed at {@link #MIN_AGE}. */
  static final int RETAINED_ENTRY_COUNT = 250_000;

  static final int MAX_ENTRY_COUNT = 500_000;

  /**
   * A share may hold this many times the free entries. One alone can thus fill 4/5 of the ledger,
   * and a small share is refused only after several large ones.
   */
  static final int SHARE_FACTOR = 4;

  /** The positions of 15 rows of a correction. */
  private static final int TOKEN_CHARS_PER_ENTRY = 160;

  private static final int TOTAL_SHARE_ID = 0;

  /**
   * The first attempt of a write, which the ledger received at {@code recordedMicros}.
   *
   * @param shareId the source's id, negated for a correction
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Entry(
      long keyHash,
      long rowsHash,
      int shareId,
      long createdMicros,
      long recordedMicros,
      @Nullable String correctionToken) {
    /** Returns how many entries of plain writes take as much memory. */
    int getWeight() {
      return 1 + (correctionToken == null ? 0 : correctionToken.length() / TOKEN_CHARS_PER_ENTRY);
    }
  }

  public static WriteLedger fromEntries(List<Entry> entries) {
    WriteLedger ledger = EMPTY;
    for (Entry entry : entries) {
      ledger = ledger.withEntry(entry);
    }
    return ledger;
  }

  /**
   * Returns the proposal of the first request with {@code keyHash}, or {@link
   * CreatedTimeReply#NONE}.
   *
   * @throws GenlockException CONFLICT if that request had another {@code rowsHash}
   */
  public CreatedTimeReply findReply(long keyHash, long rowsHash) {
    Entry first = findEntry(keyHash);
    if (first == null) {
      return CreatedTimeReply.NONE;
    } else if (first.rowsHash() != rowsHash) {
      throw new GenlockException(
          ErrorCode.CONFLICT, "the key was already used with different rows");
    }
    return new CreatedTimeReply(first.createdMicros(), first.correctionToken());
  }

  /** Returns the ledger with {@code write}, unless its key is recorded already. */
  public WriteLedger withWrite(AdminRequest.RecordWrite write, int sourceId, long nowMicros) {
    if (!findReply(write.keyHash(), write.rowsHash()).equals(CreatedTimeReply.NONE)) {
      return this;
    }
    boolean isCorrection = write.correctionToken() != null;
    int shareId = isCorrection ? -sourceId : sourceId;
    Entry entry =
        new Entry(
            write.keyHash(),
            write.rowsHash(),
            shareId,
            write.createdMicros(),
            nowMicros,
            write.correctionToken());
    WriteLedger ledger = this;
    for (int count = 0;
        ledger.hasExpiredEntry(nowMicros) && (count < MAX_REMOVAL_COUNT || ledger.isFull(entry));
        count++) {
      ledger = ledger.withoutOldestEntry();
    }
    if (ledger.isFull(entry)) {
      throw GenlockException.limitExceeded(
          "source %s has had %d %s with an idempotency key in the last %s, which is its limit; retry later%s"
              .formatted(
                  write.source(),
                  ledger.getShareSize(shareId),
                  isCorrection ? "corrections, counting 15 rows as one," : "writes",
                  Durations.format(MIN_AGE),
                  isCorrection
                      ? ""
                      : ", set _created_time in every row, or send fewer and larger writes"));
    }
    return ledger.withEntry(entry);
  }

  public List<Entry> getEntries() {
    return List.copyOf(entries.values());
  }

  private @Nullable Entry findEntry(long keyHash) {
    Long index = indexesByKeyHash.get(keyHash);
    return index == null ? null : entries.get(index);
  }

  private boolean isFull(Entry entry) {
    int extraWeight = entry.getWeight() - 1;
    return getShareSize(entry.shareId()) + extraWeight
        >= SHARE_FACTOR * (MAX_ENTRY_COUNT - getShareSize(TOTAL_SHARE_ID) - extraWeight);
  }

  private int getShareSize(int shareId) {
    return shareSizes.getOrDefault(shareId, 0);
  }

  private boolean hasExpiredEntry(long nowMicros) {
    Duration retention = getShareSize(TOTAL_SHARE_ID) >= RETAINED_ENTRY_COUNT ? MIN_AGE : MAX_AGE;
    return !entries.isEmpty()
        && nowMicros - entries.firstEntry().getValue().recordedMicros()
            > TimeUnit.MICROSECONDS.convert(retention);
  }

  private WriteLedger withEntry(Entry entry) {
    Long index = entries.isEmpty() ? 0 : entries.lastKey() + 1;
    return new WriteLedger(
        entries.plus(index, entry),
        indexesByKeyHash.plus(entry.keyHash(), index),
        resizeShare(entry.shareId(), entry.getWeight()));
  }

  private WriteLedger withoutOldestEntry() {
    Entry oldest = entries.firstEntry().getValue();
    return new WriteLedger(
        entries.minusFirstEntry(),
        indexesByKeyHash.minus(oldest.keyHash()),
        resizeShare(oldest.shareId(), -oldest.getWeight()));
  }

  private PSortedMap<Integer, Integer> resizeShare(int shareId, int difference) {
    PSortedMap<Integer, Integer> sizes = shareSizes;
    for (int id : new int[] {shareId, TOTAL_SHARE_ID}) {
      int size = getShareSize(id) + difference;
      sizes = size == 0 ? sizes.minus(id) : sizes.plus(id, size);
    }
    return sizes;
  }
}
