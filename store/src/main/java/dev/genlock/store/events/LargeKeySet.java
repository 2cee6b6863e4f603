package dev.genlock.store.events;

import dev.genlock.core.row.KeyHash;
import dev.genlock.store.table.SourceTable;
import dev.genlock.transform.ViewTransform;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The large keys of one table. They live in table memory, and only those that have or need a
 * summary are also <i>resident</i> on the Java heap. Any other gets a temporary {@link LargeKey}
 * for each use. The shard loop calls the methods that are not marked thread-safe.
 */
final class LargeKeySet {
  private static final int SCAN_COUNTER_COUNT = 1024;

  /** Building a summary costs about as much as this many scans. */
  private static final int SCAN_COUNT_PER_SUMMARY = 4;

  final int id;
  final SourceTable entityKeys;
  final SourceTable chunks;
  final ChunkIndex chunkIndex = new ChunkIndex();
  private final LargeKeyIndex index;
  private final LinkedHashSet<LargeKey> residentKeys = new LinkedHashSet<>();
  private final Queue<SummaryRequest> requests = new ConcurrentLinkedQueue<>();
  private final ChunkReader record = new ChunkReader();

  /** Keys share them, and read loops race, because a wrong count only moves a summary in time. */
  private final byte[] scanCounts = new byte[SCAN_COUNTER_COUNT];

  /** The root of the key whose chunks and record are changing, or 0. */
  private volatile long changingRootId;

  private long keyCount;

  record SummaryRequest(LargeKey key, ViewTransform view) {}

  LargeKeySet(SourceTable entityKeys, SourceTable chunks, LargeKeyIndex index) {
    this.entityKeys = entityKeys;
    this.chunks = chunks;
    this.index = index;
    id = index.createSetId();
  }

  /** Returns a key without chunks, which is not resident. */
  LargeKey createKey(byte[] entityKey) {
    if (keyCount++ == 0) {
      index.addSet(this);
    }
    return new LargeKey(this, entityKey, chunkIndex.createId());
  }

  /** Forgets a key that no record refers to any more. */
  void removeKey(LargeKey key) {
    releaseKey(key);
    if (--keyCount == 0) {
      index.removeSet(this);
    }
  }

  void drop() {
    residentKeys.forEach(index::removeKey);
    residentKeys.clear();
    index.removeSet(this);
  }

  /** Returns the key of the record {@code reference}, with the given entity key. Thread-safe. */
  LargeKey openKey(byte[] reference, byte[] key, int keyOffset, int keyLength) {
    LargeKey resident = index.findResidentKey(reference);
    return resident != null
        ? resident
        : KeyReference.read(
            reference, this, Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength));
  }

  Collection<LargeKey> getResidentKeys() {
    return residentKeys;
  }

  /** Makes {@code key} resident. Its record must be saved afterwards. */
  void retainKey(LargeKey key) {
    if (residentKeys.add(key)) {
      index.addKey(key);
    }
  }

  /** Returns the resident object of the same entity key, or null if that is no longer large. */
  @Nullable LargeKey tryRetainCurrent(LargeKey key) {
    if (!key.tryLoadRecord(record)) {
      return null;
    }
    byte[] entityKey = key.entityKey;
    LargeKey current = openKey(record.chunk, entityKey, 0, entityKey.length);
    if (!residentKeys.contains(current)) {
      retainKey(current);
      KeyReference.setSlot(record.chunk, current.slot);
      long hash = KeyHash.compute(entityKey, 0, entityKey.length);
      entityKeys.put(hash, entityKey, 0, entityKey.length, record.chunk, 0, record.length);
    }
    return current;
  }

  /** Ends the residence of {@code key}, which must have no summary. */
  void releaseKey(LargeKey key) {
    if (residentKeys.remove(key)) {
      index.removeKey(key);
    }
  }

  /** Runs {@code change} of the chunks of {@code key}, which must end by saving its record. */
  void changeChunks(LargeKey key, Runnable change) {
    changingRootId = key.rootId;
    VarHandle.storeStoreFence();
    try {
      change.run();
    } finally {
      changingRootId = 0;
    }
  }

  /**
   * Returns whether the sealed chunks of {@code key} have not changed since its record was read. It
   * opens the current record in {@code reader}. Thread-safe.
   */
  boolean isUnchanged(LargeKey key, long sealedVersion, ChunkReader reader) {
    VarHandle.acquireFence();
    return changingRootId != key.rootId
        && key.tryLoadRecord(reader)
        && KeyReference.getSealedVersion(reader.chunk) == sealedVersion;
  }

  /** Waits briefly for the end of a change of {@code key}. Thread-safe. */
  void awaitChange(LargeKey key, int maxSpinCount) {
    for (int count = 0; changingRootId == key.rootId && count < maxSpinCount; count++) {
      Thread.onSpinWait();
    }
  }

  /** Counts a read that lacked a summary, and at times asks for one. Thread-safe. */
  void recordScan(LargeKey key, ViewTransform view) {
    if (++scanCounts[(int) (key.rootId % SCAN_COUNTER_COUNT)] % SCAN_COUNT_PER_SUMMARY == 0) {
      requests.add(new SummaryRequest(key, view));
    }
  }

  @Nullable SummaryRequest pollRequest() {
    return requests.poll();
  }
}
