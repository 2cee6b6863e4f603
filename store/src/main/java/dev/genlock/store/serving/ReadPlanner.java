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
import dev.genlock.store.table.TableDirectory;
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
 * Each stage follows one reference per key or view of the whole batch, so that their cache misses
 * overlap. A lookup is a pair of a key and a view, and what the lookups of either share is done
 * once.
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
  private final int[] keyEnds = new int[MAX_REQUEST_COUNT];
  final int[] lookupEnds = new int[MAX_REQUEST_COUNT];
  final boolean[] isDiagnostic = new boolean[MAX_REQUEST_COUNT];
  final boolean[] listsDataVersions = new boolean[MAX_REQUEST_COUNT];
  private final boolean[] skipsPending = new boolean[MAX_REQUEST_COUNT];
  int requestCount;

  // The views of their groups.
  private ViewProjector[] projectors = new ViewProjector[0];
  private int[] sourceIds = new int[0];
  private int[] groupingIndexes = new int[0];
  private int[] viewIds = new int[0];
  private long[] backfillEpochs = new long[0];
  private int viewCount;

  // Their keys, each with the range of its group's views. A key's length precedes it in the
  // request.
  private ShardState[] shardStates = new ShardState[0];
  private long[] hashes = new long[0];
  private int[] keyOffsets = new int[0];
  private int[] viewStarts = new int[0];
  private int[] viewEnds = new int[0];
  private int keyCount;

  // Their lookups, which prefetchTables lists.
  final LookupBatch lookups = new LookupBatch();
  boolean[] skipped = new boolean[0];
  private int[] keyIndexes = new int[0];
  private int[] viewIndexes = new int[0];
  int lookupCount;

  /** Whether some view of the batch has aggregates, from {@link #prefetchTables} on. */
  boolean hasAggregates;

  private final ProjectorCache projectorCache = new ProjectorCache();
  private final List<ShardState> blockedShards = new ArrayList<>();
  final DelayCheck delayCheck = new DelayCheck();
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

  ViewProjector getProjector(int lookup) {
    return projectors[viewIndexes[lookup]];
  }

  int getSourceId(int lookup) {
    return sourceIds[viewIndexes[lookup]];
  }

  int getGroupingIndex(int lookup) {
    return groupingIndexes[viewIndexes[lookup]];
  }

  ShardState getShardState(int lookup) {
    return shardStates[keyIndexes[lookup]];
  }

  int getKeyOffset(int lookup) {
    return keyOffsets[keyIndexes[lookup]];
  }

  void clear() {
    requestCount = 0;
    viewCount = 0;
    keyCount = 0;
    lookupCount = 0;
  }

  /** Loads into the CPU cache the routes of the requests at the first {@code count} offsets. */
  void prefetchRoutes(ServingView view, byte[] buffer, int[] offsets, int count) {
    for (int i = 0; i < count; i++) {
      routes[i] = findRoute(view, buffer, offsets[i]);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      ServingRoute route = routes[i];
      sum += route == null ? 0 : route.prefetchViews();
    }
    loadSum = sum;
  }

  private static @Nullable ServingRoute findRoute(ServingView view, byte[] buffer, int offset) {
    return view.findRoute(LittleEndian.getLong(buffer, offset + ReadFrames.REQUEST_ROUTE_OFFSET));
  }

  /**
   * Plans {@code request} as a batch of one and prefetches its tables. The request waits for its
   * pending rows instead of skipping them.
   */
  Plan addWaitingRequest(
      ServingView view, Principal principal, ReadExecutor.ReplySink sink, byte[] request) {
    Plan plan = addRequest(view, principal, sink, request, 0, request.length);
    skipsPending[0] = false;
    prefetchTables();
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
    ServingRoute route = findRoute(view, buffer, offset);
    if (route == null) {
      return Plan.ROUTE_UNKNOWN;
    }
    if (!route.isReadableBy(principal)) {
      return Plan.FORBIDDEN;
    }
    int firstView = viewCount;
    int firstKey = keyCount;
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
      viewCount = firstView;
      keyCount = firstKey;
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
    keyEnds[requestCount] = keyCount;
    lookupEnds[requestCount++] = lookupCount;
    return plan;
  }

  /**
   * The second stage, which loads the tables' descriptions and the projectors into the CPU cache.
   */
  void prefetchTables() {
    long sum = 0;
    boolean foundAggregates = false;
    ViewProjector[] planned = projectors;
    for (int view = 0; view < viewCount; view++) {
      foundAggregates |= planned[view].hasAggregates();
    }
    for (int view = 0; view < viewCount; view++) {
      sum += planned[view].prefetchSteps();
    }
    hasAggregates = foundAggregates;
    reserveLookups();
    int lookup = 0;
    for (int key = 0; key < keyCount; key++) {
      TableDirectory tables = shardStates[key].getCompleteViews();
      for (int view = viewStarts[key], end = viewEnds[key]; view < end; view++) {
        keyIndexes[lookup] = key;
        viewIndexes[lookup++] = view;
        sum += tables.prefetchEntry(viewIds[view]);
      }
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
    int firstLookup = requestIndex == 0 ? 0 : lookupEnds[requestIndex - 1];
    if (!blockedShards.isEmpty()) {
      blockedShards.clear();
    }
    delayCheck.reset();
    int lookup = firstLookup;
    for (int key = requestIndex == 0 ? 0 : keyEnds[requestIndex - 1];
        key < keyEnds[requestIndex];
        key++) {
      ShardState shard = shardStates[key];
      if (shard.getPendingKeys().mayContain(hashes[key]) || shard.getReadSchedule() != null) {
        checkRows(key, lookup, skipsPending[requestIndex], isCaughtUp);
      }
      lookup += viewEnds[key] - viewStarts[key];
    }
    boolean isViewMissing = false;
    lookups.setLoadsDataVersions(hasAggregates || listsDataVersions[requestIndex]);
    for (int i = firstLookup; i < lookup; i++) {
      int key = keyIndexes[i];
      int view = viewIndexes[i];
      TableDirectory tables = shardStates[key].getCompleteViews();
      if (!lookups.setLookup(i, tables, viewIds[view], backfillEpochs[view], hashes[key])) {
        isViewMissing = true;
        blockedShards.add(shardStates[key]);
      } else if (skipped[i]) {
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
    return isViewMissing && route.isWithdrawn() ? Plan.ROUTE_UNKNOWN : Plan.BLOCKED;
  }

  /** Marks the pending rows of a key as skipped, and adds its shard if one blocks the request. */
  private void checkRows(
      int key, int firstLookup, boolean skips, Predicate<ShardState> isCaughtUp) {
    ShardState shard = shardStates[key];
    PendingKeys pending = shard.getPendingKeys();
    ReadSchedule schedule = shard.getReadSchedule();
    for (int view = viewStarts[key], lookup = firstLookup; view < viewEnds[key]; view++) {
      int sourceId = sourceIds[view];
      boolean isPending = pending.contains(sourceId, hashes[key]) && !isCaughtUp.test(shard);
      boolean isHeld =
          schedule != null
              && delayCheck.holdsRow(schedule, shard, sourceId, hashes[key], isCaughtUp);
      skipped[lookup++] = isPending;
      if (isHeld
          || (isPending && (!skips || pending.holdsReads() || shard.getDueApply().isDue()))) {
        blockedShards.add(shard);
      }
    }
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
      int groupViewCount = LittleEndian.getUnsignedShort(buffer, position);
      int groupKeyCount = LittleEndian.getUnsignedShort(buffer, position + 2);
      if (groupViewCount == 0 || groupKeyCount == 0) {
        return Plan.MALFORMED;
      }
      if (lookupCount + (long) groupViewCount * groupKeyCount > lookupLimit) {
        return Plan.TOO_LARGE;
      }
      lookupCount += groupViewCount * groupKeyCount;
      reserveViews(viewCount + groupViewCount);
      reserveKeys(keyCount + groupKeyCount);
      position += 4;
      int keyspaceId = -1;
      int firstView = viewCount;
      for (int i = 0; i < groupViewCount; i++) {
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
        Plan plan = addView(route, viewIndex, buffer, maskOffset, wordCount);
        if (plan != Plan.PLANNED) {
          return plan;
        }
      }
      @Nullable ShardState[] shards = view.getShards(keyspaceId);
      for (int i = 0; i < groupKeyCount; i++) {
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
          shard.getReadSamples().addRead(sourceIds[firstView + sampleCount % groupViewCount], hash);
          sampleCount = (sampleCount + 1) & Integer.MAX_VALUE;
        }
        int key = keyCount++;
        shardStates[key] = shard;
        hashes[key] = hash;
        keyOffsets[key] = keyOffset;
        viewStarts[key] = firstView;
        viewEnds[key] = viewCount;
      }
    }
    return Plan.PLANNED;
  }

  private Plan addView(
      ServingRoute route, int viewIndex, byte[] buffer, int maskOffset, int wordCount) {
    int viewId = route.getViewId(viewIndex);
    long mask = wordCount == 1 ? LittleEndian.getLong(buffer, maskOffset) : 0;
    boolean hasShortMask = wordCount == 0 || mask != 0;
    ViewProjector projector = hasShortMask ? route.findProjector(viewIndex, mask) : null;
    if (projector == null) {
      projector = projectorCache.findProjector(viewId, buffer, maskOffset, wordCount);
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
      if (hasShortMask) {
        route.offerProjector(viewIndex, mask, projector);
      }
    }
    int view = viewCount++;
    projectors[view] = projector;
    sourceIds[view] = route.getSourceId(viewIndex);
    groupingIndexes[view] = route.getGroupingIndex(viewIndex);
    viewIds[view] = viewId;
    backfillEpochs[view] = route.getBackfillEpoch(viewIndex);
    return Plan.PLANNED;
  }

  private void reserveViews(int count) {
    if (count > viewIds.length) {
      projectors = Arrays.copyOf(projectors, 2 * count);
      sourceIds = Arrays.copyOf(sourceIds, 2 * count);
      groupingIndexes = Arrays.copyOf(groupingIndexes, 2 * count);
      viewIds = Arrays.copyOf(viewIds, 2 * count);
      backfillEpochs = Arrays.copyOf(backfillEpochs, 2 * count);
    }
  }

  private void reserveKeys(int count) {
    if (count > hashes.length) {
      shardStates = Arrays.copyOf(shardStates, 2 * count);
      hashes = Arrays.copyOf(hashes, 2 * count);
      keyOffsets = Arrays.copyOf(keyOffsets, 2 * count);
      viewStarts = Arrays.copyOf(viewStarts, 2 * count);
      viewEnds = Arrays.copyOf(viewEnds, 2 * count);
    }
  }

  private void reserveLookups() {
    if (lookupCount > skipped.length) {
      lookups.reserveLookups(2 * lookupCount);
      skipped = new boolean[2 * lookupCount];
      keyIndexes = new int[2 * lookupCount];
      viewIndexes = new int[2 * lookupCount];
    }
    Arrays.fill(skipped, 0, lookupCount, false);
  }
}
