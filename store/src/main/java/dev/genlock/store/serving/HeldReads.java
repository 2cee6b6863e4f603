package dev.genlock.store.serving;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.state.DueApply;
import dev.genlock.store.state.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one read loop whose pending rows are {@linkplain DueApply about to be applied}. They
 * begin again on that loop afterwards, so they cost the shard loop one notification. On the shard
 * loop they would delay its next apply, which would hold more reads.
 */
final class HeldReads {
  /** Another shard may block the next attempt, which {@link DeferredReads} rules out. */
  private static final int MAX_HOLD_COUNT = 3;

  private final EventLoop loop;
  private final DeferredReads deferredReads;
  private final Consumer<List<Read>> answerReads;
  private final Map<DueApply, List<Read>> readsByApply = new HashMap<>();

  /**
   * @param holdCount includes this hold
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Read(
      ClientConnection sender,
      byte[] request,
      long receivedNanos,
      int holdCount,
      List<ShardState> blockedShards) {}

  /** {@code answerReads} receives reads in the order in which they were held. */
  HeldReads(EventLoop loop, DeferredReads deferredReads, Consumer<List<Read>> answerReads) {
    this.loop = loop;
    this.deferredReads = deferredReads;
    this.answerReads = answerReads;
  }

  /** Returns whether a read that has been held {@code holdCount} times should wait here. */
  static boolean mayHold(List<ShardState> blockedShards, int holdCount) {
    for (ShardState shard : blockedShards) {
      if (!shard.getDueApply().isDue()) {
        return false;
      }
    }
    return holdCount < MAX_HOLD_COUNT;
  }

  /** Returns false if too many bytes are waiting. */
  boolean tryAddRead(Read read) {
    if (!deferredReads.tryReserve(read.request.length)) {
      return false;
    }
    awaitApply(read.blockedShards.getFirst().getDueApply(), read);
    return true;
  }

  private void awaitApply(DueApply apply, Read read) {
    List<Read> reads = readsByApply.get(apply);
    if (reads == null) {
      reads = new ArrayList<>();
      readsByApply.put(apply, reads);
      apply.addListener(() -> loop.execute(() -> releaseReads(apply)));
    }
    reads.add(read);
  }

  private void releaseReads(DueApply apply) {
    long nowNanos = loop.getNanoTime();
    List<Read> releasedReads = new ArrayList<>();
    for (Read read : Objects.requireNonNull(readsByApply.remove(apply))) {
      read.blockedShards.removeIf(shard -> shard.getDueApply().equals(apply));
      DueApply next = findDueApply(read.blockedShards);
      if (next != null) {
        awaitApply(next, read);
      } else {
        deferredReads.endHold(read.request.length, nowNanos - read.receivedNanos);
        releasedReads.add(read);
      }
    }
    answerReads.accept(releasedReads);
  }

  private static @Nullable DueApply findDueApply(List<ShardState> shards) {
    for (ShardState shard : shards) {
      if (shard.getDueApply().isDue()) {
        return shard.getDueApply();
      }
    }
    return null;
  }
}
