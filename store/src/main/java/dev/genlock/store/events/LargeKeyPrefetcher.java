package dev.genlock.store.events;

import dev.genlock.aggregate.CachedRow;
import dev.genlock.store.table.KeyPrefetcher;
import dev.genlock.store.table.LookupBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Loads the objects of up to {@link LookupBatch#WINDOW_SIZE} large keys into the CPU cache, ahead
 * of their reads or writes. Like a {@link LookupBatch}, it follows each reference for all keys
 * before the next, so that the cache misses overlap. One thread uses it.
 */
public final class LargeKeyPrefetcher {
  /** Each write of a key changes all its summaries, but most keys have only one. */
  private static final int MAX_SUMMARY_COUNT = 2 * LookupBatch.WINDOW_SIZE;

  private final @Nullable LargeKey[] keys = new LargeKey[LookupBatch.WINDOW_SIZE];
  private final KeySummary[] summaries = new KeySummary[MAX_SUMMARY_COUNT];
  private final long[] versions = new long[LookupBatch.WINDOW_SIZE];
  private final long[] sealedVersions = new long[LookupBatch.WINDOW_SIZE];
  private final int[] summaryKeyIndexes = new int[MAX_SUMMARY_COUNT];
  private final byte[] reference = new byte[KeyReference.SIZE + Long.BYTES];
  private int keyCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long loadSum;

  /** Adds the key of a lookup if it is large. {@link LookupBatch#findRow} gave {@code length}. */
  public void addLookup(LookupBatch lookups, int lookup, int length, LargeKeyIndex index) {
    if (KeyReference.tryCopy(lookups, lookup, length, reference)) {
      addReference(reference, index);
    }
  }

  /** Adds the key of a record that starts with a {@link KeyReference}. */
  void addReference(byte[] record, LargeKeyIndex index) {
    versions[keyCount] = KeyReference.getVersion(record);
    sealedVersions[keyCount] = KeyReference.getSealedVersion(record);
    keys[keyCount++] = index.findCandidate(record);
  }

  /** Loads what the reads of the added keys need, and forgets the keys. */
  public void flushReads() {
    loadSummaries(false);
  }

  /** Loads what a new event of each added key needs, and forgets the keys. Protocol loop only. */
  void flushWrites(KeyPrefetcher rowPrefetcher) {
    if (keyCount == 0) {
      return;
    }
    for (int index = 0; index < keyCount; index++) {
      LargeKey key = keys[index];
      if (key != null) {
        key.prefetchNewestChunk(rowPrefetcher);
      }
    }
    rowPrefetcher.flush();
    loadSummaries(true);
  }

  private void loadSummaries(boolean isWrite) {
    int summaryCount = 0;
    for (int index = 0; index < keyCount; index++) {
      LargeKey key = keys[index];
      if (key != null) {
        for (KeySummary summary : key.summaries) {
          summaries[summaryCount] = summary;
          summaryKeyIndexes[summaryCount] = index;
          summaryCount = Math.min(summaryCount + 1, MAX_SUMMARY_COUNT - 1);
        }
      }
    }
    long sum = 0;
    int uncachedCount = 0;
    for (int index = 0; index < summaryCount; index++) {
      KeySummary summary = summaries[index];
      CachedRow cached = isWrite ? null : summary.cachedRow;
      int keyIndex = summaryKeyIndexes[index];
      if (cached != null && cached.getSummaryVersion() == sealedVersions[keyIndex]) {
        sum += cached.prefetch(versions[keyIndex]);
      } else {
        summaries[uncachedCount++] = summary;
      }
    }
    for (int index = 0; index < uncachedCount; index++) {
      sum += summaries[index].summary.prefetchHeaders();
    }
    for (int index = 0; index < uncachedCount; index++) {
      sum += summaries[index].summary.prefetch(isWrite);
    }
    loadSum = sum;
    Arrays.fill(keys, 0, keyCount, null);
    Arrays.fill(summaries, 0, summaryCount + 1, null);
    keyCount = 0;
  }
}
