package dev.genlock.simulator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import java.util.Objects;
import java.util.function.Consumer;

/** Follows the registry's rosters, counts their transitions and reports each change. */
final class RosterObserver {
  private static final long POLL_NANOS = 10_000_000;

  private final SimulatedCluster cluster;
  private final Consumer<Roster> onChange;
  private ClusterImage image = ClusterImage.EMPTY;

  RosterObserver(SimulatedCluster cluster, Consumer<Roster> onChange) {
    this.cluster = cluster;
    this.onChange = onChange;
  }

  void poll() {
    cluster.scheduler.schedule(POLL_NANOS, this::poll);
    ClusterImage next = cluster.getImage();
    if (next.epoch() <= image.epoch()) {
      return;
    }
    for (Roster roster : next.rosters().values()) {
      Roster previous = image.rosters().get(roster.shardId());
      if (previous == null || previous.version() != roster.version()) {
        cluster.scheduler.trace("epoch-" + next.epoch(), roster::toString);
        if (previous != null) {
          countTransition(previous, roster);
          onChange.accept(roster);
        }
      }
    }
    for (Keyspace keyspace : next.keyspaces().values()) {
      Keyspace previous = image.keyspaces().get(keyspace.id());
      if (previous != null && !previous.equals(keyspace)) {
        cluster.scheduler.trace("epoch-" + next.epoch(), keyspace::toString);
        Reshard reshard = keyspace.reshard();
        cluster.scheduler.incrementCounter(
            "reshard." + (reshard == null ? "ENDED" : reshard.phase()));
        onChange.accept(Objects.requireNonNull(next.rosters().get(keyspace.shardIds().getFirst())));
      }
    }
    image = next;
  }

  private void countTransition(Roster before, Roster after) {
    if (before.recovering() && !after.recovering()) {
      cluster.scheduler.incrementCounter("roster.cold_recovery");
    } else if (!after.recovering() && !after.primary().equals(before.primary())) {
      boolean planned =
          after.readers().stream().anyMatch(reader -> reader.nodeId().equals(before.primary()));
      cluster.scheduler.incrementCounter(planned ? "roster.handover" : "roster.failover");
    }
    for (Roster.Reader reader : after.readers()) {
      if (!before.readers().contains(reader)) {
        boolean isCache = after.findVoter(reader.nodeId()) == null;
        cluster.scheduler.incrementCounter(isCache ? "roster.cache_joined" : "roster.voter_joined");
      }
    }
    if (!before.listDelayedReaders().containsAll(after.listDelayedReaders())) {
      cluster.scheduler.incrementCounter("roster.delayed_replica_joined");
    }
    for (Roster.Voter voter : after.voters()) {
      Roster.Voter previous = before.findVoter(voter.nodeId());
      if (!voter.equals(previous)) {
        cluster.scheduler.incrementCounter(
            previous == null ? "roster.replica_moved" : "roster.disk_replaced");
      }
    }
  }
}
