package dev.genlock.registry.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.RecentGrants;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.state.Command;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets one leader clear failed readers before the full fence time, which shortens the stall of
 * writes. A process reads only within the reader lease time after a request that the leader or a
 * majority of the delegates granted.
 */
final class ReaderFencer {
  private final EventLoop loop;
  private final EpochFence fence;
  private final RecentGrants grants = new RecentGrants();
  private final long takeoverNanos;

  /**
   * The last epoch at which a failed process left a shard, and one from then on that shows it as
   * failed. A delegate refuses a reader lease only after it has seen that: a removal of a live
   * process from a roster does not stop it.
   */
  private record Departure(long epoch, long failedEpoch) {}

  private Map<Roster.Reader, Departure> departures = Map.of();

  private long examinedEpoch;
  private long oldestDepartureEpoch = Long.MAX_VALUE;

  ReaderFencer(EventLoop loop, EpochFence fence) {
    this.loop = loop;
    this.fence = fence;
    takeoverNanos = loop.getNanoTime();
  }

  /** Notes a grant under {@code image}. One that shows the process as failed permits no read. */
  void recordGrant(Roster.Reader process, ClusterImage image) {
    if (image.isLive(process)) {
      grants.recordGrant(process, loop.getNanoTime());
    }
  }

  boolean hasFailedReaders(ClusterImage image) {
    examineImage(image);
    return !departures.isEmpty();
  }

  /**
   * Returns whether any reader, failed or live, has been departing since {@code epoch} or before.
   */
  boolean hasDepartureUpTo(ClusterImage image, long epoch) {
    examineImage(image);
    return oldestDepartureEpoch <= epoch;
  }

  private void examineImage(ClusterImage image) {
    if (image.epoch() != examinedEpoch) {
      examinedEpoch = image.epoch();
      Map<Roster.Reader, Long> departureEpochs = new LinkedHashMap<>();
      oldestDepartureEpoch = Long.MAX_VALUE;
      for (Roster roster : image.rosters().values()) {
        for (Roster.Departing member : roster.departing()) {
          Roster.Reader process = new Roster.Reader(member.nodeId(), member.incarnation());
          oldestDepartureEpoch = Math.min(oldestDepartureEpoch, member.epoch());
          if (!image.isLive(process)) {
            departureEpochs.merge(process, member.epoch(), Math::max);
          }
        }
      }
      Map<Roster.Reader, Departure> previous = departures;
      departures = new LinkedHashMap<>();
      departureEpochs.forEach(
          (process, epoch) -> {
            Departure known = previous.get(process);
            departures.put(
                process,
                known != null && known.epoch == epoch
                    ? known
                    : new Departure(epoch, image.epoch()));
          });
    }
  }

  /** Returns a command that clears at least one failed reader, or null if none is fenced. */
  Command.@Nullable ClearFailedReaders createClearCommand(ClusterImage image) {
    long nowNanos = loop.getNanoTime();
    // Earlier leaders granted only requests that were sent before the takeover.
    if (!hasFailedReaders(image) || nowNanos - takeoverNanos < LeaseTimes.READER_FENCE_NANOS) {
      return null;
    }
    List<Roster.Reader> fenced =
        departures.entrySet().stream()
            .filter(entry -> !grants.getGrantees(nowNanos).contains(entry.getKey()))
            .filter(entry -> fence.hasFencedReader(entry.getKey(), entry.getValue().failedEpoch))
            .map(Map.Entry::getKey)
            .toList();
    return fenced.isEmpty() ? null : new Command.ClearFailedReaders(image.epoch(), fenced);
  }
}
