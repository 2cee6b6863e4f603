package dev.genlock.registry.catalog.tables;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.registry.catalog.state.SavedReply;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The replies and refusals of recent changes by idempotency key, bounded in age and in bytes. Large
 * replies are dropped before any key is, so that a repeat still takes no effect.
 *
 * @param entries by an index that rises with their time
 */
public record ReplyCache(
    PSortedMap<Long, SavedReply> entries, PSortedMap<String, Long> indexesByKey, long byteCount) {
  static final ReplyCache EMPTY = new ReplyCache(TreePMap.empty(), TreePMap.empty(), 0);

  private static final long MAX_AGE_MICROS = TimeUnit.HOURS.toMicros(24);
  private static final long MAX_BYTE_COUNT = 16 << 20;
  private static final int MAX_SMALL_REPLY_BYTES = 1024;

  /**
   * Returns the first reply for {@code key}, or null. Repeats a first refusal, and refuses a key of
   * another request.
   */
  public byte @Nullable [] findReply(String key, String requestHash) {
    Long index = indexesByKey.get(key);
    SavedReply entry = index == null ? null : entries.get(index);
    if (entry != null && !entry.requestHash().equals(requestHash)) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "idempotency key %s was used for a different request"
              .formatted(GenlockException.formatValue(key)));
    }
    Refusal refusal = entry == null ? null : entry.refusal();
    if (refusal != null) {
      throw refusal.toException();
    }
    return entry == null ? null : entry.reply();
  }

  public boolean containsKey(String key) {
    return indexesByKey.containsKey(key);
  }

  /** Adds the entries whose keys are new, and removes the oldest beyond the bounds. */
  public ReplyCache withEntries(List<SavedReply> added) {
    ReplyCache cache = this;
    for (SavedReply entry : added) {
      cache = cache.containsKey(entry.key()) ? cache : cache.withEntry(entry);
    }
    return cache;
  }

  private ReplyCache withEntry(SavedReply entry) {
    long index = entries.isEmpty() ? 0 : entries.lastKey() + 1;
    PSortedMap<Long, SavedReply> newEntries = entries.plus(index, entry);
    PSortedMap<String, Long> newIndexes = indexesByKey.plus(entry.key(), index);
    long newByteCount = byteCount + entry.getByteCount();
    Iterator<Map.Entry<Long, SavedReply>> oldestFirst = entries.entrySet().iterator();
    while (newByteCount > MAX_BYTE_COUNT && oldestFirst.hasNext()) {
      Map.Entry<Long, SavedReply> older = oldestFirst.next();
      if (older.getValue().reply().length > MAX_SMALL_REPLY_BYTES) {
        SavedReply reduced = older.getValue().withoutReply();
        newEntries = newEntries.plus(older.getKey(), reduced);
        newByteCount += reduced.getByteCount() - older.getValue().getByteCount();
      }
    }
    while (newEntries.size() > 1) {
      SavedReply oldest = newEntries.firstEntry().getValue();
      if (newByteCount <= MAX_BYTE_COUNT
          && entry.timeMicros() - oldest.timeMicros() <= MAX_AGE_MICROS) {
        break;
      }
      newEntries = newEntries.minusFirstEntry();
      newIndexes = newIndexes.minus(oldest.key());
      newByteCount -= oldest.getByteCount();
    }
    return new ReplyCache(newEntries, newIndexes, newByteCount);
  }

  List<SavedReply> getEntries() {
    return List.copyOf(entries.values());
  }
}
