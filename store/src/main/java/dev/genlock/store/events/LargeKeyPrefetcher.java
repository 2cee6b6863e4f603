package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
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
  private final byte[] reference = new byte[LargeKeyIndex.REFERENCE_SIZE + Long.BYTES];
  private int keyCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long loadSum;

  /** Adds the key of a lookup if it is large. {@link LookupBatch#findRow} gave {@code length}. */
  public void addLookup(LookupBatch lookups, int lookup, int length, LargeKeyIndex index) {
    if (length == LargeKeyIndex.REFERENCE_SIZE) {
      lookups.copyRange(lookup, 0, length, reference);
      addReference(index);
    }
  }

  /** Adds the entity key of an event if it is large. {@code hash} is that of the entity key. */
  public void addEvent(EventTable table, long hash, byte[] key, int keyOffset, int keyLength) {
    int entityLength = EventKey.getEntityKeyLength(key, keyOffset, keyLength);
    if (table.getPrefetchedTable().copyRow(hash, key, keyOffset, entityLength, reference, 0)
        == LargeKeyIndex.REFERENCE_SIZE) {
      addReference(table.largeKeys);
    }
  }

  private void addReference(LargeKeyIndex index) {
    if (reference[0] == 0) {
      keys[keyCount++] = index.findCandidate(reference);
    }
  }

  /** Loads what the reads of the added keys need, and forgets the keys. */
  public void flushReads() {
    loadSummaries(false);
  }

  /** Loads what a new event of each added key needs, and forgets the keys. Protocol loop only. */
  public void flushWrites(KeyPrefetcher rowPrefetcher) {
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
          summaryCount = Math.min(summaryCount + 1, MAX_SUMMARY_COUNT - 1);
        }
      }
    }
    long sum = 0;
    for (int index = 0; index < summaryCount; index++) {
      sum += summaries[index].summary.prefetchHeaders();
    }
    for (int index = 0; index < summaryCount; index++) {
      sum += summaries[index].summary.prefetch(isWrite);
    }
    loadSum = sum;
    Arrays.fill(keys, 0, keyCount, null);
    Arrays.fill(summaries, 0, summaryCount + 1, null);
    keyCount = 0;
  }
}
