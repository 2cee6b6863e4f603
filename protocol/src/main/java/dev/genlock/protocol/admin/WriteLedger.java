package dev.genlock.protocol.admin;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The created times of the recent writes that have an idempotency key. An entry is never removed
 * before {@link #MIN_AGE}: a new write is refused instead. Not thread-safe.
 */
public final class WriteLedger {
  static final Duration MIN_AGE = Duration.ofMinutes(10);
  static final Duration MAX_AGE = Duration.ofHours(24);
  static final int MAX_ENTRY_COUNT = 250_000;

  /** A source may always have so many entries, so that another's writes cannot block its repair. */
  static final int RESERVED_ENTRY_COUNT = 100;

  /** The first attempt of a write, which the ledger received at {@code recordedMicros}. */
  public record Entry(
      long keyHash, long rowsHash, int sourceId, long createdMicros, long recordedMicros) {}

  /** By key hash, the oldest first. */
  private final Map<Long, Entry> entries = new LinkedHashMap<>();

  private final Map<Integer, Integer> entryCountsBySource = new HashMap<>();

  /** Returns the created time of the first request with the same key. */
  public long recordWrite(AdminRequest.RecordWrite write, int sourceId, long nowMicros) {
    Entry first = entries.get(write.keyHash());
    if (first != null) {
      if (first.rowsHash() != write.rowsHash()) {
        throw new GenlockException(
            ErrorCode.CONFLICT, "the key was already used with different rows");
      }
      return first.createdMicros();
    }
    removeOldEntries(nowMicros);
    if (entries.size() >= MAX_ENTRY_COUNT
        && entryCountsBySource.getOrDefault(sourceId, 0) >= RESERVED_ENTRY_COUNT) {
      throw GenlockException.limitExceeded(
          ("%d writes with an idempotency key were recorded in the last %s, which is the limit;"
                  + " set _created_time in every row, or send fewer and larger writes")
              .formatted(entries.size(), Durations.format(MIN_AGE)));
    }
    addEntry(
        new Entry(write.keyHash(), write.rowsHash(), sourceId, write.createdMicros(), nowMicros));
    return write.createdMicros();
  }

  private void removeOldEntries(long nowMicros) {
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry oldest = iterator.next();
      Duration retention = entries.size() >= MAX_ENTRY_COUNT ? MIN_AGE : MAX_AGE;
      if (nowMicros - oldest.recordedMicros() <= TimeUnit.MICROSECONDS.convert(retention)) {
        return;
      }
      iterator.remove();
      entryCountsBySource.computeIfPresent(
          oldest.sourceId(), (id, count) -> count == 1 ? null : count - 1);
    }
  }

  public void addEntry(Entry entry) {
    entries.put(entry.keyHash(), entry);
    entryCountsBySource.merge(entry.sourceId(), 1, Integer::sum);
  }

  public List<Entry> getEntries() {
    return List.copyOf(entries.values());
  }
}
