package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Roster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six nodes vote, and six replicas form two groups. Times are simulated. */
class ForwardingTest extends DelayedClusterFixture {
  private static final int FAN_OUT = 2;
  private static final int REPLICA_COUNT = 6;
  private static final String PUBLISHED_BYTES = "genlock.store.published.bytes";
  private static final String FORWARDED_BYTES = "genlock.store.forwarded.bytes";

  @BeforeEach
  void startTwelveStores() {
    visibility = visibility.withMaxFanOut(FAN_OUT);
    startDelayedCluster(2 * REPLICA_COUNT, REPLICA_COUNT);
  }

  @Test
  void votersSendEachEntryToOneReplicaOfEachGroup() {
    double publishedBytes = -sumCounter(PUBLISHED_BYTES);
    double forwardedBytes = -sumCounter(FORWARDED_BYTES);
    offerLoad(3000, 0);
    publishedBytes += sumCounter(PUBLISHED_BYTES);
    forwardedBytes += sumCounter(FORWARDED_BYTES);

    assertThat(forwardedBytes / publishedBytes).isBetween(1.9, 2.1);
    assertThat(listReplicas()).allMatch(store -> store.getCount(FORWARDED_BYTES) > 0);
    assertThat(awaitMaximum(readMillis)).isLessThan(20);
  }

  /** The registry removes neither of the first two from the rosters. */
  @Test
  void cutOffSlowOrKilledForwarderMakesNoOtherReplicaRefuse() {
    List<SimulatedStoreServer> replicas = listReplicas();
    double refusalCount = sumCounter("genlock.store.refusals", "NOT_READER");
    for (SimulatedStoreServer other : replicas.subList(1, REPLICA_COUNT)) {
      cluster.network.cut(replicas.getFirst().getHost(), other.getHost(), DOWN_NANOS / 3, true);
    }
    offerLoad(4000, 0);
    for (SimulatedStoreServer other : replicas.subList(1, REPLICA_COUNT)) {
      cluster.network.slowDown(
          replicas.getFirst().getHost(), other.getHost(), DOWN_NANOS / 3, 700_000_000);
    }
    offerLoad(4000, 0);
    replicas.getLast().crash(false, DOWN_NANOS);
    offerLoad(3000, 0);

    assertThat(sumCounter("genlock.store.refusals", "NOT_READER")).isEqualTo(refusalCount);
    assertThat(awaitMaximum(writeMillis)).isBetween(500L, 750L);
    assertThat(awaitMaximum(readMillis)).isLessThan(100);
  }

  @Test
  void replicasThatReachNoForwarderGetTheEntriesFromTheVoters() {
    for (SimulatedStoreServer first : listReplicas()) {
      listReplicas().forEach(second -> cutLink(first.getHost(), second.getHost()));
    }
    offerLoad(1000, 0);
    readMillis.clear();
    offerLoad(4000, 0);

    assertThat(awaitMaximum(readMillis)).isLessThan(400);
  }

  private List<SimulatedStoreServer> listReplicas() {
    Roster roster = cluster.getImage().rosters().firstEntry().getValue();
    return cluster.storeServers.stream()
        .filter(store -> roster.target().hasCache(store.getHost().getName()))
        .toList();
  }

  private double sumCounter(String name, String... codes) {
    String[] tags =
        Stream.of(codes).flatMap(code -> Stream.of("code", code)).toArray(String[]::new);
    return cluster.storeServers.stream().mapToDouble(store -> store.getCount(name, tags)).sum();
  }
}
