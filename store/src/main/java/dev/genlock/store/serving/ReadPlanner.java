package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ReadSchedule;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.LookupBatch;
import dev.genlock.store.table.Table;
import dev.genlock.transform.ViewProjector;
import dev.genlock.transform.ViewTransform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns a batch of read requests, which share a view and a buffer, into a flat list of lookups.
 * Each stage follows one reference per lookup of the whole batch, so that their cache misses
 * overlap.
 */
final class ReadPlanner {
  static final int MAX_REQUEST_COUNT = 32;

  private static final int TARGET_LOOKUP_COUNT = 256;
  private static final int KEYS_PER_SAMPLE = 61;

  /** Bounds the time of one request. A client names one mask for each view of its manifest. */
  private static final int MAX_NEW_PROJECTOR_COUNT = 2 * Manifest.MAX_BINDING_COUNT;

  // The requests. One that is blocked has no route.
  final int[] requestIds = new int[MAX_REQUEST_COUNT];
  final @Nullable ServingRoute[] routes = new ServingRoute[MAX_REQUEST_COUNT];
  final ReadExecutor.ReplySink[] sinks = new ReadExecutor.ReplySink[MAX_REQUEST_COUNT];
  final int[] lookupEnds = new int[MAX_REQUEST_COUNT];
  final boolean[] isDiagnostic = new boolean[MAX_REQUEST_COUNT];
  final boolean[] listsDataVersions = new boolean[MAX_REQUEST_COUNT];
  private final boolean[] skipsPending = new boolean[MAX_REQUEST_COUNT];
  int requestCount;

  // Their lookups. A key's length precedes it in the request.
  final LookupBatch lookups = new LookupBatch();
  boolean[] skipped = new boolean[0];
  private long[] hashes = new long[0];
  int[] keyOffsets = new int[0];
  ShardState[] shardStates = new ShardState[0];
  ViewProjector[] projectors = new ViewProjector[0];
  int[] sourceIds = new int[0];
  private int[] viewIds = new int[0];
  private long[] backfillEpochs = new long[0];
  int lookupCount;

  private final ProjectorCache projectorCache = new ProjectorCache();
  private final List<ShardState> blockedShards = new ArrayList<>();
  private final DelayCheck delayCheck = new DelayCheck();
  private int keysUntilSample;
  private int sampleCount;
  private int remainingProjectorCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long loadSum;

  /** The result of planning one request. */
  enum Plan {
    PLANNED(ErrorCode.INTERNAL),
    /** A row is pending, or the end of a backfill is not applied, in {@link #getBlockedShards}. */
    BLOCKED(ErrorCode.UNAVAILABLE),
    NOT_COMPILED(ErrorCode.UNAVAILABLE),
    ROUTE_UNKNOWN(ErrorCode.ROUTE_UNKNOWN),
    NOT_READER(ErrorCode.NOT_READER),
    FORBIDDEN(ErrorCode.PERMISSION_DENIED),
    MALFORMED(ErrorCode.INVALID_ARGUMENT),
    TOO_LARGE(ErrorCode.LIMIT_EXCEEDED);

    final ErrorCode errorCode;

    Plan(ErrorCode errorCode) {
      this.errorCode = errorCode;
    }
  }

  boolean isFull() {
    return requestCount == MAX_REQUEST_COUNT || lookupCount >= TARGET_LOOKUP_COUNT;
  }

  /** Returns the shards that blocked the last request checked, possibly with repetitions. */
  List<ShardState> getBlockedShards() {
    return blockedShards;
  }

  void clear() {
    requestCount = 0;
    lookupCount = 0;
  }

  /** The first stage for a batch of one request, which waits for all of its rows. */
  Plan addWaitingRequest(
      ServingView view, Principal principal, ReadExecutor.ReplySink sink, byte[] request) {
    Plan plan = addRequest(view, principal, sink, request, 0, request.length);
    skipsPending[0] = false;
    return plan;
  }

  /** The first stage. It adds the request to the batch if the result is PLANNED. */
  Plan addRequest(
      ServingView view,
      Principal principal,
      ReadExecutor.ReplySink sink,
      byte[] buffer,
      int offset,
      int length) {
    ServingRoute route =
        view.findRoute(LittleEndian.getLong(buffer, offset + ReadFrames.REQUEST_ROUTE_OFFSET));
    if (route == null) {
      return Plan.ROUTE_UNKNOWN;
    }
    if (!route.isReadableBy(principal)) {
      return Plan.FORBIDDEN;
    }
    int firstLookup = lookupCount;
    Plan plan =
        planGroups(
            view,
            route,
            principal,
            buffer,
            offset + ReadFrames.REQUEST_HEADER_BYTES,
            offset + length);
    if (plan != Plan.PLANNED) {
      lookupCount = firstLookup;
      return plan;
    }
    requestIds[requestCount] = ReadExecutor.getRequestId(buffer, offset);
    routes[requestCount] = route;
    sinks[requestCount] = sink;
    byte flags = buffer[offset + ReadFrames.REQUEST_FLAGS_OFFSET];
    isDiagnostic[requestCount] = (flags & ReadFrames.FLAG_DIAGNOSTIC) != 0;
    skipsPending[requestCount] = (flags & ReadFrames.FLAG_SKIP_PENDING) != 0;
    listsDataVersions[requestCount] = (flags & ReadFrames.FLAG_DATA_VERSIONS) != 0;
    lookupEnds[requestCount++] = lookupCount;
    return plan;
  }

  /**
   * An optional second stage, which loads the tables' descriptions and the projectors into the CPU
   * cache.
   */
  void prefetchTables() {
    long sum = 0;
    for (int i = 0; i < lookupCount; i++) {
      sum += shardStates[i].getCompleteViews().prefetchEntry(viewIds[i]);
    }
    for (int i = 0; i < lookupCount; i++) {
      sum += projectors[i].prefetchSteps();
    }
    loadSum = sum;
  }

  /**
   * The last stage, which checks the pending keys of one request and then finds its tables. In the
   * other order it could find an index that a write has replaced since.
   *
   * @param isCaughtUp holds for the shards whose pending rows the request may read
   */
  Plan checkRequest(int requestIndex, Predicate<ShardState> isCaughtUp) {
    boolean skips = skipsPending[requestIndex];
    boolean lacksView = false;
    boolean listsVersions = listsDataVersions[requestIndex];
    blockedShards.clear();
    delayCheck.reset();
    for (int i = requestIndex == 0 ? 0 : lookupEnds[requestIndex - 1];
        i < lookupEnds[requestIndex];
        i++) {
      ShardState shard = shardStates[i];
      PendingKeys pending = shard.getPendingKeys();
      boolean isPending = pending.contains(sourceIds[i], hashes[i]) && !isCaughtUp.test(shard);
      ReadSchedule schedule = shard.getReadSchedule();
      boolean isHeld =
          schedule != null
              && delayCheck.holdsRow(schedule, shard, sourceIds[i], hashes[i], isCaughtUp);
      skipped[i] = isPending;
      lookups.setLoadsDataVersions(listsVersions || projectors[i].findAggregateSelection() != null);
      boolean isComplete =
          lookups.setLookup(i, shard.getCompleteViews(), viewIds[i], backfillEpochs[i], hashes[i]);
      lacksView |= !isComplete;
      if (!isComplete || isHeld || (isPending && (!skips || pending.holdsReads()))) {
        blockedShards.add(shard);
      }
      if (isPending) {
        lookups.clearLookup(i);
      }
    }
    if (delayCheck.hasExpired()) {
      routes[requestIndex] = null;
      return Plan.NOT_READER;
    }
    if (blockedShards.isEmpty()) {
      return Plan.PLANNED;
    }
    ServingRoute route = Objects.requireNonNull(routes[requestIndex]);
    routes[requestIndex] = null;
    return lacksView && route.isWithdrawn() ? Plan.ROUTE_UNKNOWN : Plan.BLOCKED;
  }

  private Plan planGroups(
      ServingView view,
      ServingRoute route,
      Principal principal,
      byte[] buffer,
      int start,
      int end) {
    int lookupLimit = lookupCount + ReadFrames.MAX_ROWS_PER_REQUEST;
    remainingProjectorCount = MAX_NEW_PROJECTOR_COUNT;
    int position = start;
    while (position < end) {
      if (end - position < 6) {
        return Plan.MALFORMED;
      }
      int viewCount = LittleEndian.getUnsignedShort(buffer, position);
      int keyCount = LittleEndian.getUnsignedShort(buffer, position + 2);
      if (viewCount == 0 || keyCount == 0) {
        return Plan.MALFORMED;
      }
      if (lookupCount + (long) viewCount * keyCount > lookupLimit) {
        return Plan.TOO_LARGE;
      }
      reserveLookups(lookupCount + viewCount * keyCount);
      position += 4;
      int keyspaceId = -1;
      // The views are planned in the lookups of the first key.
      int firstLookup = lookupCount;
      for (int i = 0; i < viewCount; i++) {
        int maskOffset = position + 2;
        if (maskOffset > end) {
          return Plan.MALFORMED;
        }
        int viewIndex = buffer[position] & 0xFF;
        int wordCount = buffer[position + 1] & 0xFF;
        position = maskOffset + wordCount * Long.BYTES;
        if (position > end
            || viewIndex >= route.getViewCount()
            || (i > 0 && route.getKeyspaceId(viewIndex) != keyspaceId)) {
          return Plan.MALFORMED;
        }
        if (!principal.isAdmin() && !route.hasFeatures(viewIndex, buffer, maskOffset, wordCount)) {
          return Plan.FORBIDDEN;
        }
        keyspaceId = route.getKeyspaceId(viewIndex);
        Plan plan = planView(firstLookup + i, route, viewIndex, buffer, maskOffset, wordCount);
        if (plan != Plan.PLANNED) {
          return plan;
        }
      }
      @Nullable ShardState[] shards = view.getShards(keyspaceId);
      for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
        int keyOffset = position + 2;
        if (keyOffset > end) {
          return Plan.MALFORMED;
        }
        int keyLength = LittleEndian.getUnsignedShort(buffer, position);
        position = keyOffset + keyLength;
        if (position > end || keyLength > Table.MAX_KEY_LENGTH) {
          return Plan.MALFORMED;
        }
        long hash = KeyHash.compute(buffer, keyOffset, keyLength);
        ShardState shard = shards[Keyspace.getSlotIndex(hash, shards.length)];
        if (shard == null) {
          return Plan.NOT_READER;
        }
        if (--keysUntilSample < 0) {
          keysUntilSample = KEYS_PER_SAMPLE - 1;
          shard.addReadKeyCount(KEYS_PER_SAMPLE);
          shard.getReadSamples().addRead(sourceIds[firstLookup + sampleCount % viewCount], hash);
          sampleCount = (sampleCount + 1) & Integer.MAX_VALUE;
        }
        for (int planned = firstLookup; planned < firstLookup + viewCount; planned++) {
          if (keyIndex > 0) {
            projectors[lookupCount] = projectors[planned];
            sourceIds[lookupCount] = sourceIds[planned];
            viewIds[lookupCount] = viewIds[planned];
            backfillEpochs[lookupCount] = backfillEpochs[planned];
          }
          shardStates[lookupCount] = shard;
          hashes[lookupCount] = hash;
          keyOffsets[lookupCount++] = keyOffset;
        }
      }
    }
    return Plan.PLANNED;
  }

  private Plan planView(
      int lookup, ServingRoute route, int viewIndex, byte[] buffer, int maskOffset, int wordCount) {
    int viewId = route.getViewId(viewIndex);
    ViewProjector projector = projectorCache.findProjector(viewId, buffer, maskOffset, wordCount);
    if (projector == null) {
      ViewTransform transform = route.transforms.apply(viewId);
      if (transform == null) {
        return route.isWithdrawn() ? Plan.ROUTE_UNKNOWN : Plan.NOT_COMPILED;
      }
      projector = projectorCache.addProjector(viewId, transform, buffer, maskOffset, wordCount);
      if (projector == null || --remainingProjectorCount < 0) {
        return Plan.MALFORMED;
      }
    }
    projectors[lookup] = projector;
    sourceIds[lookup] = route.getSourceId(viewIndex);
    viewIds[lookup] = viewId;
    backfillEpochs[lookup] = route.getBackfillEpoch(viewIndex);
    return Plan.PLANNED;
  }

  private void reserveLookups(int count) {
    if (count > hashes.length) {
      lookups.reserveLookups(2 * count);
      skipped = Arrays.copyOf(skipped, 2 * count);
      hashes = Arrays.copyOf(hashes, 2 * count);
      keyOffsets = Arrays.copyOf(keyOffsets, 2 * count);
      shardStates = Arrays.copyOf(shardStates, 2 * count);
      projectors = Arrays.copyOf(projectors, 2 * count);
      sourceIds = Arrays.copyOf(sourceIds, 2 * count);
      viewIds = Arrays.copyOf(viewIds, 2 * count);
      backfillEpochs = Arrays.copyOf(backfillEpochs, 2 * count);
    }
  }
}
