package dev.genlock.store.serving;

import dev.genlock.aggregate.ViewReader;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.events.AggregateReads;
import dev.genlock.store.events.LargeKeyPrefetcher;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.state.ShardState;
import dev.genlock.transform.ViewProjector.AggregateSelection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Computes the lookups of a {@link ReadPlanner} that read aggregate views. One loop uses it. */
final class AggregateProjection {
  private static final long NO_TIME = Long.MIN_VALUE;

  /** The removal of expired events lags by this. */
  private static final long FENCE_MICROS = LeaseTimes.FENCE_NANOS / 1000;

  private final EventLoop loop;
  private final ReadPlanner planner;
  private final AggregateReads reads = new AggregateReads();
  private final LargeKeyPrefetcher prefetcher = new LargeKeyPrefetcher();
  private final TreeMap<Integer, String> refusalsByLookup = new TreeMap<>();
  private @Nullable Lease lease;
  private long readMicros;

  AggregateProjection(EventLoop loop, ReadPlanner planner) {
    this.loop = loop;
    this.planner = planner;
  }

  /** {@code batchLease} must precede the check of pending keys, so that its watermarks hold. */
  void beginBatch(Lease batchLease) {
    lease = batchLease;
    readMicros = NO_TIME;
    if (!refusalsByLookup.isEmpty()) {
      refusalsByLookup.clear();
    }
  }

  /** Prefetches the large keys among the lookups in a range whose records have been found. */
  void prefetchLargeKeys(byte[] request, int firstLookup, int lookupEnd) {
    for (int lookup = firstLookup; lookup < lookupEnd; lookup++) {
      if (planner.getProjector(lookup).hasAggregates()) {
        int keyOffset = planner.getKeyOffset(lookup);
        int keyLength = LittleEndian.getUnsignedShort(request, keyOffset - Short.BYTES);
        prefetcher.addLookup(
            planner.lookups,
            lookup,
            planner.lookups.findRow(lookup, request, keyOffset, keyLength),
            planner.getShardState(lookup).getLargeKeys());
      }
    }
    prefetcher.flushReads();
  }

  /** Returns the reader that holds the lookup's row, or null if the read must be retried. */
  @Nullable ViewReader readRow(byte[] request, int lookup, int keyOffset, int keyLength) {
    Lease batchLease = Objects.requireNonNull(lease);
    if (readMicros == NO_TIME) {
      readMicros = batchLease.getClusterTimeMicros(loop.getNanoTime());
    }
    AggregateSelection selection =
        Objects.requireNonNull(planner.getProjector(lookup).findAggregateSelection());
    Watermark watermark = batchLease.watermarks().find(planner.lookups.getDataVersionId(lookup));
    if (watermark == null) {
      refusalsByLookup.put(lookup, "the node has no watermark for the data version that it serves");
      return null;
    }
    ShardState shard = planner.getShardState(lookup);
    if (readMicros < shard.getTimeMicros() - FENCE_MICROS) {
      watermark =
          excludeExpiredEvents(watermark, getView(selection).source(), shard.getTimeMicros());
    }
    ViewReader reader =
        reads.readRow(
            selection,
            planner.lookups,
            lookup,
            planner.lookups.findRow(lookup, request, keyOffset, keyLength),
            request,
            keyOffset,
            keyLength,
            shard.getLargeKeys(),
            watermark,
            readMicros);
    if (reader == null && reads.isSummaryMissing()) {
      refusalsByLookup.put(lookup, describeLargeKey(getView(selection), request, lookup));
    }
    return reader;
  }

  /** See {@link AggregateReads#getUpdateCount}. */
  long getUpdateCount() {
    return reads.getUpdateCount();
  }

  /** Returns why a lookup in the range was refused, or null if no cause is recorded. */
  @Nullable String findRefusal(int firstLookup, int lookupEnd) {
    Map.Entry<Integer, String> refusal = refusalsByLookup.ceilingEntry(firstLookup);
    return refusal == null || refusal.getKey() >= lookupEnd ? null : refusal.getValue();
  }

  /** After cluster time has stepped back, a window can reach events that have expired. */
  static Watermark excludeExpiredEvents(
      Watermark watermark, SourceDefinition source, long shardMicros) {
    long floorMicros = source.computeRetentionFloorMicros(shardMicros - FENCE_MICROS);
    return new Watermark(
        watermark.tableId(),
        Math.max(floorMicros, watermark.completeSinceMicros()),
        watermark.watermarkMicros());
  }

  private String describeLargeKey(ViewDefinition view, byte[] request, int lookup) {
    int keyOffset = planner.getKeyOffset(lookup);
    int keyLength = LittleEndian.getUnsignedShort(request, keyOffset - Short.BYTES);
    return ("key %s of view %s has more than %d events in its windows, which is the limit without a summary, and"
            + " its summary is being built or repaired, or does not fit in the heap; retry, and give the store nodes more heap if this persists")
        .formatted(
            GenlockException.formatValue(
                KeyCodec.of(view.source().entities()).decode(request, keyOffset, keyLength)),
            view.name(),
            AggregateReads.MAX_SCANNED_EVENT_COUNT);
  }

  private static ViewDefinition getView(AggregateSelection selection) {
    return Objects.requireNonNull(selection.transform().findAggregateInputs()).getView();
  }
}
