package dev.genlock.simulator;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A simulated cluster whose keyspace is delayed. The first nodes vote. */
abstract class DelayedClusterFixture extends SourceClusterFixture {
  static final int WRITTEN_KEY_COUNT = KEY_COUNT / 2;
  static final long DOWN_NANOS = TimeUnit.SECONDS.toNanos(10);

  final List<CompletableFuture<Long>> writeMillis = new ArrayList<>();
  final List<CompletableFuture<Long>> readMillis = new ArrayList<>();
  FeatureReader reader;

  void startDelayedCluster(int storeCount, int replicaCount) {
    startCluster(storeCount);
    callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(null, CacheMode.DELAYED)));
    runUntil(() -> hasDelayedReaders(replicaCount));
    reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    // Until the first reply announces the rounds, the client sends more messages than may be open.
    offerLoad(1500, 0);
    writeMillis.clear();
  }

  boolean hasDelayedReaders(int count) {
    return cluster.getImage().keyspaces().get(1).reshard() == null
        && cluster.getImage().rosters().values().stream().allMatch(Roster::isDelayed)
        && cluster.getImage().rosters().values().stream()
            .allMatch(roster -> roster.listDelayedReaders().size() == count);
  }

  /** Keeps writing the first half of the keys, and reads the keys from {@code firstReadKey} on. */
  void offerLoad(int millis, int firstReadKey) {
    for (int step = 0; step < millis / 20; step++) {
      writeMillis.add(measure(writer.writeAsync(createRows(0, WRITTEN_KEY_COUNT, "value"))));
      int key = firstReadKey + step % (KEY_COUNT - firstReadKey);
      readMillis.add(measure(reader.getVectorsAsync(List.of(Map.of("id", key)))));
      runForMillis(20);
    }
  }

  CompletableFuture<Long> measure(CompletableFuture<?> call) {
    long startNanos = scheduler.getNowNanos();
    return call.thenApply(_ -> (scheduler.getNowNanos() - startNanos) / 1_000_000);
  }

  long awaitMaximum(List<CompletableFuture<Long>> durations) {
    return durations.stream().mapToLong(this::awaitResult).max().orElseThrow();
  }

  /** Replaces the disks of one shard's voters, and recovers the shards that this stops. */
  void recoverFromEmptyVoters() {
    replaceVoterDisks();
    recoverStoppedShards();
  }

  /** Restarts the voters of the first shard with empty disks. */
  void replaceVoterDisks() {
    Roster lost = cluster.getImage().rosters().firstEntry().getValue();
    for (SimulatedStoreServer store : cluster.storeServers) {
      if (lost.findVoter(store.getHost().getName()) != null) {
        store.crash(true, 1_000_000_000L);
        store.replaceDisk(true);
      }
    }
    runForMillis(15_000);
  }

  void recoverStoppedShards() {
    for (Roster roster : cluster.getImage().rosters().values()) {
      if (roster.readers().isEmpty()) {
        callAdmin(new AdminRequest.RecoverShard(roster.shardId()));
      }
    }
  }
}
