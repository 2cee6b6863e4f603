package dev.genlock.client.write;

import dev.genlock.client.connection.NodeLink;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when queued rows are sent. A primary saves rows only once per round, and its replies say
 * when the next one starts. Rows wait here until just before that, so a node receives one frame per
 * round from a client, whatever the size of its calls. Loop only.
 */
final class FlushScheduler {
  /** Covers the way of the reply that announced a round, and of the rows. */
  private static final long MIN_LEAD_NANOS = 8_000_000;

  private static final int LEADS_PER_ROUND = 10;

  private static final long MAX_PACE_NANOS = 2_000_000;

  private final EventLoop loop;
  private final Batch immediateBatch;
  private final Map<NodeLink, Round> roundsByLink = new HashMap<>();

  /** The time between two flushes of the rows whose round is unknown or too near. */
  private long paceNanos = MAX_PACE_NANOS;

  /** Queues that are flushed together. */
  private final class Batch {
    final Set<ShardWriteQueue> queues = new LinkedHashSet<>();
    long flushNanos = loop.getNanoTime() - Long.MAX_VALUE / 2;

    void add(ShardWriteQueue queue, long delayNanos) {
      if (queues.isEmpty()) {
        if (delayNanos > 0) {
          loop.schedule(delayNanos, this::flushQueues);
        } else {
          loop.execute(this::flushQueues);
        }
      }
      queues.add(queue);
    }

    private void flushQueues() {
      flushNanos = loop.getNanoTime();
      List<ShardWriteQueue> flushed = List.copyOf(queues);
      queues.clear();
      flushed.forEach(ShardWriteQueue::flush);
    }
  }

  /** The newest announced round of one node. */
  private final class Round {
    final Batch batch = new Batch();

    /** Differs between clients, so that their frames do not arrive at once. */
    final double leadFactor = loop.getRandom().nextDouble(1, 1.5);

    long startNanos;
    long intervalNanos;

    /**
     * Returns true if {@code intervalNanos} has passed between the announced round and {@code
     * nowNanos}. Only one round is assumed to follow an announcement.
     */
    boolean isOutdated(long nowNanos) {
      return nowNanos - startNanos >= intervalNanos;
    }

    long computeDelayNanos(long nowNanos) {
      long leadNanos =
          (long) (leadFactor * Math.max(MIN_LEAD_NANOS, intervalNanos / LEADS_PER_ROUND));
      long remainingNanos = Math.floorMod(startNanos - nowNanos, intervalNanos);
      boolean hasFlushedForRound = nowNanos + remainingNanos - batch.flushNanos < 2 * leadNanos;
      return remainingNanos - leadNanos + (hasFlushedForRound ? intervalNanos : 0);
    }
  }

  FlushScheduler(EventLoop loop) {
    this.loop = loop;
    immediateBatch = new Batch();
  }

  /** Flushes {@code queue} at once, or after a short wait while the client is busy. */
  void flushSoon(ShardWriteQueue queue) {
    immediateBatch.add(queue, immediateBatch.flushNanos + paceNanos - loop.getNanoTime());
  }

  /** Flushes {@code queue} in time for the next round of {@code primary}. */
  void flushBeforeRound(ShardWriteQueue queue, @Nullable NodeLink primary) {
    Round round = roundsByLink.get(primary);
    long nowNanos = loop.getNanoTime();
    if (round == null || round.isOutdated(nowNanos)) {
      flushSoon(queue);
    } else {
      round.batch.add(queue, round.computeDelayNanos(nowNanos));
    }
  }

  void recordRound(NodeLink primary, ClientReply.NextRound nextRound) {
    long intervalNanos = nextRound.intervalMicros() * 1000L;
    paceNanos = Math.min(MAX_PACE_NANOS, intervalNanos / 2);
    if (intervalNanos <= 3 * MIN_LEAD_NANOS) {
      roundsByLink.remove(primary);
      return;
    }
    Round round = roundsByLink.computeIfAbsent(primary, link -> new Round());
    round.startNanos = loop.getNanoTime() + nextRound.delayMicros() * 1000L;
    round.intervalNanos = intervalNanos;
  }

  void removeOutdatedRounds() {
    long nowNanos = loop.getNanoTime();
    roundsByLink.values().removeIf(round -> round.isOutdated(nowNanos));
  }
}
