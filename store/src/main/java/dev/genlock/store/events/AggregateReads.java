package dev.genlock.store.events;

import dev.genlock.aggregate.CachedRow;
import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.aggregate.ViewReader;
import dev.genlock.aggregate.ViewReader.Outcome;
import dev.genlock.core.image.Watermark;
import dev.genlock.store.table.LookupBatch;
import dev.genlock.transform.ViewProjector.AggregateSelection;
import dev.genlock.transform.ViewTransform;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Computes the rows of aggregate views for one read loop. */
public final class AggregateReads {
  /** The most events that one read of one key scans, in about half a millisecond. */
  public static final int MAX_SCANNED_EVENT_COUNT = 2 * TableSummaries.EAGER_EVENT_COUNT;

  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int MAX_SPIN_COUNT = 1 << 12;
  private static final int MAX_READER_COUNT = 1024;

  private final IdentityHashMap<AggregateSelection, ViewReader> readers = new IdentityHashMap<>();
  private final KeyCursor cursor = new KeyCursor();
  private boolean isSummaryMissing;
  private long updateCount;

  /**
   * Returns the reader that holds the row of a lookup, or null if the key cannot be read now.
   *
   * @param recordLength the result of {@link LookupBatch#findRow} for {@code key}
   */
  public @Nullable ViewReader readRow(
      AggregateSelection selection,
      LookupBatch lookups,
      int lookup,
      int recordLength,
      byte[] key,
      int keyOffset,
      int keyLength,
      LargeKeyIndex largeKeys,
      Watermark watermark,
      long readMicros) {
    ViewReader reader = getReader(selection);
    reader.setTimes(readMicros, watermark.watermarkMicros(), watermark.completeSinceMicros());

    ChunkReader record = cursor.reader;
    long firstRowCount = cursor.decodedRowCount;
    boolean isLarge = KeyReference.tryCopy(lookups, lookup, recordLength, record.chunk);
    LargeKey largeKey = isLarge ? largeKeys.findKey(record.chunk, key, keyOffset, keyLength) : null;
    KeySummary summary = largeKey == null ? null : largeKey.findSummary(selection.transform());
    CachedRow cached = summary == null ? null : findCachedRow(summary, reader);
    Outcome outcome = Outcome.COMPLETE;
    if (cached == null || !reader.tryReadCachedRow(cached, KeyReference.getVersion(record.chunk))) {
      if (recordLength > 0) {
        lookups.copyRange(lookup, 0, recordLength, record.reserve(recordLength));
      }
      record.open(Math.max(0, recordLength));
      if (largeKey == null) {
        outcome = isLarge ? Outcome.BUSY : scanKey(null, reader);
      } else if (summary == null || cached == null || !tryAddHead(summary, cached, reader)) {
        outcome = readLargeKey(largeKey, selection.transform(), reader);
      }
    }
    updateCount += (cursor.decodedRowCount - firstRowCount) * reader.getStateCount();
    isSummaryMissing = outcome == Outcome.TOO_MANY_EVENTS;
    return outcome == Outcome.COMPLETE ? reader : null;
  }

  /** Returns the work of all reads so far. An update adds one scanned event to one accumulator. */
  public long getUpdateCount() {
    return updateCount;
  }

  /** Returns whether the last key was too large to scan, and its summary could not be read. */
  public boolean isSummaryMissing() {
    return isSummaryMissing;
  }

  private ViewReader getReader(AggregateSelection selection) {
    ViewReader reader = readers.get(selection);
    if (reader == null) {
      if (readers.size() == MAX_READER_COUNT) {
        readers.clear();
      }
      reader = new ViewReader(new ViewAggregator(selection.transform()), selection.features());
      readers.put(selection, reader);
    }
    return reader;
  }

  /** Needs only the key's {@link KeyReference} in the cursor, and not its head. */
  private @Nullable CachedRow findCachedRow(KeySummary summary, ViewReader reader) {
    if (!summary.wasRead) {
      summary.wasRead = true;
    }
    return reader.findCachedRow(
        summary.cachedRow, KeyReference.getSealedVersion(cursor.reader.chunk));
  }

  /**
   * Needs no lock, because the states of {@code cached} belong to the open head and never change.
   */
  private boolean tryAddHead(KeySummary summary, CachedRow cached, ViewReader reader) {
    cursor.selectRecord(null);
    cursor.seekToEnd();
    if (!reader.tryReadCachedStates(cached, summary.summary, cursor)) {
      return false;
    }
    long version = KeyReference.getVersion(cursor.reader.chunk);
    summary.cachedRow = reader.cacheRow(summary.cachedRow, version, cached.getSummaryVersion());
    return true;
  }

  /** Reads {@code key}, whose record is open in the cursor. */
  private Outcome readLargeKey(LargeKey key, ViewTransform view, ViewReader reader) {
    // A write overlaps only a read that began before the key was pending, so retries are rare.
    for (int attempt = 1; ; attempt++) {
      Outcome outcome =
          key.isResident()
              ? readResidentKey(key, view, reader)
              : readTemporaryKey(key, view, reader);
      if (outcome != null) {
        return outcome;
      }
      key.owner.awaitChange(key, MAX_SPIN_COUNT);
      if (attempt == MAX_ATTEMPT_COUNT || !key.tryLoadRecord(cursor.reader)) {
        return Outcome.BUSY;
      }
      key = key.owner.openKey(cursor.reader.chunk, key.entityKey, 0, key.entityKey.length);
    }
  }

  /** Returns null if a change of the sealed chunks has followed the record's lookup. */
  private @Nullable Outcome readResidentKey(LargeKey key, ViewTransform view, ViewReader reader) {
    long stamp = key.tryOptimisticRead();
    long sealedVersion = KeyReference.getSealedVersion(cursor.reader.chunk);
    if (stamp == 0 || key.sealedVersion != sealedVersion) {
      return null;
    }
    long version = KeyReference.getVersion(cursor.reader.chunk);
    KeySummary summary = key.findSummary(view);
    Outcome outcome = readUnvalidated(key, summary, view, reader);
    // The changes of a released key take the lock of another object.
    if (!key.validate(stamp) || !key.isResident()) {
      return null;
    } else if (summary != null && outcome == Outcome.COMPLETE) {
      summary.cachedRow = reader.cacheRow(summary.cachedRow, version, sealedVersion);
    }
    return outcome;
  }

  /** As {@link #readResidentKey}, for a key whose lock no writer takes. */
  private @Nullable Outcome readTemporaryKey(LargeKey key, ViewTransform view, ViewReader reader) {
    long sealedVersion = KeyReference.getSealedVersion(cursor.reader.chunk);
    Outcome outcome = readUnvalidated(key, null, view, reader);
    return key.owner.isUnchanged(key, sealedVersion, cursor.reader) ? outcome : null;
  }

  private Outcome readUnvalidated(
      LargeKey key, @Nullable KeySummary summary, ViewTransform view, ViewReader reader) {
    if (summary != null && summary.isBuilt) {
      cursor.selectRecord(null);
      cursor.seekToEnd();
      Outcome outcome = reader.readSummary(summary.summary, cursor);
      if (outcome == Outcome.COMPLETE) {
        return outcome;
      } else if (outcome == Outcome.DISCARDED) {
        summary.isOutdated = true;
      }
    }
    if (summary == null || summary.isOutdated) {
      key.owner.recordScan(key, view);
    }
    return scanKey(key, reader);
  }

  private Outcome scanKey(@Nullable LargeKey key, ViewReader reader) {
    cursor.selectRecord(key);
    cursor.seekToEnd();
    Outcome outcome = reader.scanEvents(cursor, MAX_SCANNED_EVENT_COUNT);
    return cursor.hasLostChunk ? Outcome.BUSY : outcome;
  }
}
