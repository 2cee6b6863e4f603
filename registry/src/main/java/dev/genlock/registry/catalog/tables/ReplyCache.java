package dev.genlock.registry.catalog.tables;

import com.google.common.collect.Iterators;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.IdempotencyKeySyntax;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.registry.catalog.state.SavedReply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The replies and refusals of recent changes by idempotency key, bounded in age and in bytes. Large
 * replies are dropped first, and then the oldest entries become {@link PackedKeys}, so that a
 * repeat still takes no effect.
 *
 * @param entries by an index that rises with their time
 */
public record ReplyCache(
    PSortedMap<Long, SavedReply> entries, PSortedMap<String, Long> indexesByKey, long byteCount) {
  static final ReplyCache EMPTY = new ReplyCache(TreePMap.empty(), TreePMap.empty(), 0);

  private static final long MAX_AGE_MICROS = TimeUnit.HOURS.toMicros(24);
  private static final long MAX_BYTE_COUNT = 16 << 20;
  private static final int MAX_SMALL_REPLY_BYTES = 1024;
  private static final int MAX_KEYS_PER_PACK = 2048;

  /** A million keys. The rest of the budget is for the replies of the newest changes. */
  private static final long MAX_PACKED_BYTES = MAX_BYTE_COUNT / 2;

  /**
   * Returns the first reply for {@code key}, or null. Repeats a first refusal, and refuses a key of
   * another request.
   */
  public byte @Nullable [] findReply(String key, String requestHash) {
    if (key.startsWith(PackedKeys.KEY_PREFIX)) {
      // Only clients check the syntax, and this key's reply would be read as a pack.
      IdempotencyKeySyntax.checkKey(key);
    }
    Long index = indexesByKey.get(key);
    SavedReply entry = index == null ? null : entries.get(index);
    if (entry == null) {
      PackedKeys.checkAbsent(streamPacks(), key);
    }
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
    ReplyCache cache = withEntryAt(entries.isEmpty() ? 0 : entries.lastKey() + 1, entry);
    while (entry.timeMicros() - cache.entries.firstEntry().getValue().timeMicros()
        > MAX_AGE_MICROS) {
      cache = cache.withoutEntryAt(cache.entries.firstKey());
    }
    Iterator<Map.Entry<Long, SavedReply>> oldestFirst = cache.iterateEarlierReplies();
    while (cache.byteCount > MAX_BYTE_COUNT && oldestFirst.hasNext()) {
      Map.Entry<Long, SavedReply> older = oldestFirst.next();
      if (older.getValue().reply().length > MAX_SMALL_REPLY_BYTES) {
        cache =
            cache
                .withoutEntryAt(older.getKey())
                .withEntryAt(older.getKey(), older.getValue().withoutReply());
      }
    }
    while (cache.byteCount > MAX_BYTE_COUNT && cache.iterateEarlierReplies().hasNext()) {
      cache = cache.packOldestKeys();
    }
    return cache;
  }

  /** Packs at most the older half of the replies. The pack takes the index of its newest key. */
  private ReplyCache packOldestKeys() {
    List<SavedReply> packed = new ArrayList<>();
    long maxKeyCount =
        Math.clamp((entries.size() - streamPacks().count()) / 2, 1, MAX_KEYS_PER_PACK);
    ReplyCache cache = this;
    long index = 0;
    for (var oldestFirst = iterateEarlierReplies();
        oldestFirst.hasNext() && packed.size() < maxKeyCount; ) {
      Map.Entry<Long, SavedReply> older = oldestFirst.next();
      index = older.getKey();
      packed.add(older.getValue());
      cache = cache.withoutEntryAt(index);
    }
    cache = cache.withEntryAt(index, PackedKeys.pack(packed));
    while (cache.streamPacks().mapToLong(SavedReply::getByteCount).sum() > MAX_PACKED_BYTES) {
      cache = cache.withoutEntryAt(Collections.min(cache.getPackIndexes()));
    }
    return cache;
  }

  /** Returns the entries before the last one that are no packs, the oldest first. */
  private Iterator<Map.Entry<Long, SavedReply>> iterateEarlierReplies() {
    return Iterators.filter(
        Iterators.limit(entries.entrySet().iterator(), entries.size() - 1),
        entry -> !entry.getValue().key().startsWith(PackedKeys.KEY_PREFIX));
  }

  private Collection<Long> getPackIndexes() {
    return indexesByKey
        .subMap(PackedKeys.KEY_PREFIX, PackedKeys.KEY_PREFIX + Character.MAX_VALUE)
        .values();
  }

  private Stream<SavedReply> streamPacks() {
    return getPackIndexes().stream().map(entries::get);
  }

  private ReplyCache withEntryAt(long index, SavedReply entry) {
    return new ReplyCache(
        entries.plus(index, entry),
        indexesByKey.plus(entry.key(), index),
        byteCount + entry.getByteCount());
  }

  private ReplyCache withoutEntryAt(long index) {
    SavedReply entry = Objects.requireNonNull(entries.get(index));
    return new ReplyCache(
        entries.minus(index), indexesByKey.minus(entry.key()), byteCount - entry.getByteCount());
  }

  List<SavedReply> getEntries() {
    return List.copyOf(entries.values());
  }
}
