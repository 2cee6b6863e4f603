package dev.genlock.client.read;

import dev.genlock.client.ReadTiming;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.serving.ReadFrames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * The state of one read. The caller's thread creates it and deduplicates the keys; afterwards it
 * belongs to the loop.
 *
 * <p>A call runs in rounds. Each round has one route and discards the rows of the one before, so a
 * vector never mixes routes.
 */
public abstract class ReadCall implements ReadTiming {
  public static final int NO_ROW = -1;

  static final long MAX_REPLY_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final AtomicIntegerFieldUpdater<ReadCall> CALLBACK_CLAIMED =
      AtomicIntegerFieldUpdater.newUpdater(ReadCall.class, "callbackClaimed");

  /** What a call waits for. Any phase can lead to FINISHED. */
  enum Phase {
    /** The congestion window, or the loop. */
    QUEUED,
    /** The reply to {@link #routeRequestId}. */
    RESOLVING_ROUTE,
    /** The replies to its attempts. */
    READING,
    /** A reader of {@link #blockingShard}. Attempts for other keys may be in flight. */
    BLOCKED,
    FINISHED
  }

  final RouteBinding binding;
  public final int vectorCount;
  final boolean isDiagnostic;
  final @Nullable String requestId;

  /** The features of request views, once the call has succeeded. */
  public @Nullable RequestRows requestRows;

  /** The distinct keys, in ascending order of key group. */
  final KeyLookup[] lookups;

  /** The key of each key group, then each vector. */
  public final KeyLookup[] lookupsByVector;

  /** The offset of each row in its lookup's reply, or {@link #NO_ROW}. */
  public final int[] rowOffsets;

  /** Null if each source is read with one key, whose rows come from one reply and one shard. */
  final @Nullable DataVersionCheck dataVersions;

  /** By request field, then by vector: the encoded value. */
  final byte[][] requestValues;

  /** {@code request.time}, or NO_EVENT_TIME if the wall clock disagrees and no feature needs it. */
  long clusterTimeMicros;

  /** Counts the values of request views. Null unless the call has finished under a watch. */
  @Nullable MissingValueCounter requestValueCounter;

  private volatile int callbackClaimed;
  Phase phase = Phase.QUEUED;
  long startNanos;
  long deadlineNanos;
  long minimumEpoch;
  int round;

  /** The bytes of the replies that the call holds now, and the most that it has held. */
  private long replyBytes;

  private long peakReplyBytes;

  /** Whether the call counts against the congestion window. */
  boolean holdsWindow;

  /** The client's count of answered calls when the round began. */
  long answeredCountAtSend;

  @Nullable RoutePlan plan;
  int missingLookupCount;

  /** The lowest epoch of the round's replies. */
  public long epoch;

  /** The earliest end of the leases of the round's replies, on the lease clock. */
  public long leaseEndNanos;

  /** The lease clock minus the monotonic clock, at the start of the round. */
  long suspendedNanos;

  /** Cluster time is at least the monotonic clock, in microseconds, plus this. */
  long clusterTimeOffsetMicros;

  /** The longest round trip of the round's replies, which bounds the error of that offset. */
  long maxRoundTripNanos;

  /** The same without the time for which a voter withheld a reply. */
  long maxQueueingNanos;

  /** The resolution of the route that the call waits or has waited for, or 0. */
  long routeRequestId;

  /** True once {@link #minimumEpoch} covers every change that was acknowledged before the call. */
  boolean hasCurrentEpoch;

  // The state of WaitingReads.
  boolean hasWaited;
  boolean isProbe;
  Topology.@Nullable Shard blockingShard;

  int overdueHedgeCount;
  @Nullable String lastFailure;
  @Nullable List<NodeLink> triedLinks;

  /** The nodes that have answered that they cannot read a key of this round. */
  private @Nullable BitSet refusingLinkIndexes;

  // The state of ReadTiming.
  private @Nullable ReadAttempt firstAttempt;
  private @Nullable ReadAttempt lastAnsweredAttempt;
  private long lastRoundTripNanos;
  private long storeNanos;

  protected ReadCall(RouteBinding binding, KeyTable keys) {
    ReadPlan readPlan = binding.plan;
    if (keys.plan != readPlan && !keys.plan.keyColumns.equals(readPlan.keyColumns)) {
      throw GenlockException.invalidArgument(
          "the KeyBatch has columns " + keys.plan.keyColumns + ", expected " + readPlan.keyColumns);
    }
    if (keys.plan != readPlan && !keys.plan.requestColumns.equals(readPlan.requestColumns)) {
      throw GenlockException.invalidArgument(
          "the KeyBatch has the request fields "
              + keys.plan.requestColumns
              + ", expected "
              + readPlan.requestColumns);
    }
    this.binding = binding;
    requestValues = keys.copyRequestValues();
    vectorCount = keys.getVectorCount();
    isDiagnostic = keys.isDiagnostic;
    requestId = keys.requestId;
    ReadPlan.KeyGroup[] groups = readPlan.groups;
    lookupsByVector = new KeyLookup[groups.length * vectorCount];
    int rowCount = 0;
    if (vectorCount == 1) {
      for (int group = 0; group < groups.length; group++) {
        lookupsByVector[group] = createLookup(keys, 0, groups, group, rowCount);
        rowCount += groups[group].bindingIndexes().length;
      }
      lookups = lookupsByVector;
    } else {
      List<KeyLookup> distinct = new ArrayList<>();
      @Nullable KeyLookup[] table = new KeyLookup[Integer.highestOneBit(4 * vectorCount + 1)];
      for (int group = 0; group < groups.length; group++) {
        Arrays.fill(table, null);
        for (int vector = 0; vector < vectorCount; vector++) {
          int index = group * vectorCount + vector;
          if (vector > 0 && repeatsKey(keys, vector, groups[group])) {
            lookupsByVector[index] = lookupsByVector[index - 1];
            continue;
          }
          KeyLookup candidate = createLookup(keys, vector, groups, group, rowCount);
          KeyLookup lookup = internLookup(table, candidate);
          if (lookup == candidate) {
            distinct.add(lookup);
            rowCount += groups[group].bindingIndexes().length;
          }
          lookupsByVector[index] = lookup;
        }
      }
      lookups = distinct.toArray(new KeyLookup[0]);
    }
    rowOffsets = new int[rowCount];
    dataVersions =
        lookups.length > groups.length || readPlan.hasSharedSource ? new DataVersionCheck() : null;
  }

  /** Receives the status ordinal of each row. Only one of this and {@link #onFailure} is called. */
  protected abstract void onSuccess(RoutePlan routePlan, byte[] rowStatuses);

  protected abstract void onFailure(GenlockException error);

  /**
   * Receives each increase of the peak size of the kept replies, and may throw to fail the call.
   */
  protected abstract void onRowsReceived(long byteCount);

  /** Returns true for the shared keys of a ranking call, which need no encoding or hashing. */
  private static boolean repeatsKey(KeyTable keys, int vectorIndex, ReadPlan.KeyGroup group) {
    for (int columnIndex : group.columnIndexes()) {
      if (!keys.equalsPreviousKey(vectorIndex, columnIndex)) {
        return false;
      }
    }
    return true;
  }

  private static KeyLookup createLookup(
      KeyTable keys,
      int vectorIndex,
      ReadPlan.KeyGroup[] groups,
      int groupIndex,
      int firstRowIndex) {
    ReadPlan.KeyGroup group = groups[groupIndex];
    int[] columnIndexes = group.columnIndexes();
    if (group.singleInt64()) {
      long key = keys.getLong(vectorIndex, columnIndexes[0]);
      return new KeyLookup(groupIndex, firstRowIndex, KeyHash.computeInt64(key), key, null);
    }
    @Nullable Object[] parts = new Object[columnIndexes.length];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = keys.getValue(vectorIndex, columnIndexes[i]);
    }
    byte[] key = group.fixedKey() != null ? group.fixedKey() : group.codec().encodeParts(parts);
    return new KeyLookup(groupIndex, firstRowIndex, KeyHash.compute(key, 0, key.length), 0, key);
  }

  /** Returns the equal lookup in the open-addressed {@code table}, adding it if there is none. */
  private static KeyLookup internLookup(@Nullable KeyLookup[] table, KeyLookup candidate) {
    int mask = table.length - 1;
    for (int slot = (int) candidate.hash & mask; ; slot = (slot + 1) & mask) {
      KeyLookup existing = table[slot];
      if (existing == null) {
        table[slot] = candidate;
        return candidate;
      }
      if (existing.int64Key == candidate.int64Key && Arrays.equals(existing.key, candidate.key)) {
        return existing;
      }
    }
  }

  /** Counts a reply of {@code byteCount} bytes, or throws if the call may not keep it. */
  void recordReply(int byteCount) {
    replyBytes += byteCount;
    if (replyBytes > MAX_REPLY_BYTES) {
      throw GenlockException.limitExceeded(
          "the rows of one read exceed "
              + MAX_REPLY_BYTES
              + " bytes, an eighth of the heap; read fewer keys");
    }
    if (replyBytes > peakReplyBytes) {
      long addedBytes = replyBytes - peakReplyBytes;
      peakReplyBytes = replyBytes;
      onRowsReceived(addedBytes);
    }
  }

  /** Marks {@code outdated} as missing. It must have every lookup that shares a reply with one. */
  void discardReplies(List<KeyLookup> outdated) {
    Set<byte[]> replies = Collections.newSetFromMap(new IdentityHashMap<>());
    for (KeyLookup lookup : outdated) {
      byte[] reply = Objects.requireNonNull(lookup.reply);
      if (replies.add(reply)) {
        replyBytes -= ReadFrames.REPLY_HEADER_BYTES + reply.length;
      }
      lookup.reply = null;
      lookup.attempt = null;
    }
    missingLookupCount = outdated.size();
  }

  /** Returns true to the one thread that may report the result. Thread-safe. */
  boolean claimCallback() {
    return CALLBACK_CLAIMED.compareAndSet(this, 0, 1);
  }

  void reportFailure(GenlockException error) {
    if (claimCallback()) {
      onFailure(error);
    }
  }

  /** Discards the current round: its attempts no longer count. */
  void endRound() {
    round++;
    plan = null;
  }

  void beginRound(RoutePlan routePlan, long nowNanos) {
    phase = Phase.READING;
    plan = routePlan;
    missingLookupCount = lookups.length;
    epoch = Long.MAX_VALUE;
    leaseEndNanos = nowNanos + suspendedNanos + Long.MAX_VALUE / 2;
    clusterTimeOffsetMicros = Long.MIN_VALUE;
    maxRoundTripNanos = 0;
    maxQueueingNanos = 0;
    routeRequestId = 0;
    if (round > 0) {
      replyBytes = 0;
      triedLinks = null;
      refusingLinkIndexes = null;
      for (KeyLookup lookup : lookups) {
        lookup.reply = null;
        lookup.attempt = null;
      }
    }
  }

  void recordAttempt(ReadAttempt attempt) {
    if (firstAttempt == null) {
      firstAttempt = attempt;
    }
  }

  void recordLastReply(ReadAttempt attempt, long arrivalNanos, long serviceNanos) {
    lastAnsweredAttempt = attempt;
    lastRoundTripNanos = Math.max(0, arrivalNanos - attempt.writtenNanos);
    storeNanos = Math.min(serviceNanos, lastRoundTripNanos);
  }

  @Override
  public long getStartNanos() {
    return startNanos;
  }

  @Override
  public long getQueueNanos() {
    return firstAttempt == null ? 0 : firstAttempt.writtenNanos - startNanos;
  }

  @Override
  public long getEarlierAttemptNanos() {
    return firstAttempt == null || lastAnsweredAttempt == null
        ? 0
        : lastAnsweredAttempt.writtenNanos - firstAttempt.writtenNanos;
  }

  @Override
  public long getNetworkNanos() {
    return lastRoundTripNanos - storeNanos;
  }

  @Override
  public long getStoreNanos() {
    return storeNanos;
  }

  @Override
  public @Nullable Address findSlowestStore() {
    if (triedLinks != null) {
      return triedLinks.get(0).address;
    }
    return lastAnsweredAttempt == null ? null : lastAnsweredAttempt.link.address;
  }

  long getReplyBytes() {
    return replyBytes;
  }

  RoutePlan getPlan() {
    return Objects.requireNonNull(plan);
  }

  boolean hasTried(NodeLink link) {
    return triedLinks != null && triedLinks.contains(link);
  }

  boolean wasRefusedBy(NodeLink link) {
    return refusingLinkIndexes != null && refusingLinkIndexes.get(link.index);
  }

  void markRefusedBy(NodeLink link) {
    if (refusingLinkIndexes == null) {
      refusingLinkIndexes = new BitSet();
    }
    refusingLinkIndexes.set(link.index);
  }

  void markTried(NodeLink link) {
    if (triedLinks == null) {
      triedLinks = new ArrayList<>(4);
    }
    if (!triedLinks.contains(link)) {
      triedLinks.add(link);
    }
  }

  /**
   * Returns those of {@code candidates} that lack rows and whose newest attempt is {@code owner}.
   */
  static KeyLookup[] findMissing(KeyLookup[] candidates, @Nullable ReadAttempt owner) {
    KeyLookup[] missing = new KeyLookup[candidates.length];
    int count = 0;
    for (KeyLookup lookup : candidates) {
      if (lookup.reply == null && lookup.attempt == owner) {
        missing[count++] = lookup;
      }
    }
    return Arrays.copyOf(missing, count);
  }
}
