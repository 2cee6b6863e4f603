package dev.genlock.gateway.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.genlock.client.FeatureReader;
import org.jspecify.annotations.Nullable;

/** The selections of all open readers, bounded by their estimated heap use. Thread-safe. */
public final class SelectionCache {
  private static final int ENTRY_BYTES = 4096;
  private static final int STRING_BYTES = 64;

  /** Covers the plans of a selected reader, and what each API keeps to encode its replies. */
  private static final int FEATURE_BYTES = 1024;

  /** A reader is compared by identity, so the entries of a closed one are never used again. */
  private record Key(FeatureReader reader, Selection<?> selection) {}

  private record Entry(Object result, int byteCount) {}

  private final Cache<Key, Entry> entries;

  public SelectionCache(long maxBytes) {
    entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<Key, Entry>weigher((_, entry) -> entry.byteCount())
            // A burst of insertions must not outrun their evictions.
            .executor(Runnable::run)
            .build();
  }

  /** Returns the result of {@code selection}. Unless {@code mayCreate}, it is null on a miss. */
  @SuppressWarnings("unchecked") // An entry's result has the type of its key's selection.
  public <T> @Nullable T findResult(
      FeatureReader reader, Selection<T> selection, boolean mayCreate) {
    Key key = new Key(reader, selection);
    Entry entry =
        mayCreate
            ? entries.get(key, _ -> createEntry(reader, selection))
            : entries.getIfPresent(key);
    return entry == null ? null : (T) entry.result();
  }

  private static <T> Entry createEntry(FeatureReader reader, Selection<T> selection) {
    T result = selection.select(reader);
    long byteCount = ENTRY_BYTES + (long) FEATURE_BYTES * selection.countFeatures(result);
    for (String text : selection.listStrings()) {
      byteCount += STRING_BYTES + 2L * text.length();
    }
    return new Entry(result, Math.clamp(byteCount, 0, Integer.MAX_VALUE));
  }

  void removeReader(FeatureReader reader) {
    entries.asMap().keySet().removeIf(key -> key.reader().equals(reader));
  }
}
