package dev.genlock.store.replication;

import static dev.genlock.store.replication.ReplicaFixture.CACHE_ID;
import static dev.genlock.store.replication.ReplicaFixture.SECOND_CACHE_ID;
import static dev.genlock.store.replication.ReplicaFixture.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.SourceSet;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.replication.PeerMessage.SnapshotEnd;
import dev.genlock.store.replication.PeerMessage.SnapshotNeeded;
import dev.genlock.store.replication.PeerMessage.SnapshotRequest;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Node a leads term 1, and the caches are joining. */
class SnapshotDonorTest {
  private ReplicaFixture fixture;

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void readerSendsEachChunkOnRequestAndRepeatsALostOne() {
    startReplica("b");
    for (int sequence : new int[] {0, 0, 1, 1}) {
      requestChunk(7, sequence);
    }

    assertThat(fixture.listSent(CACHE_ID, SnapshotChunk.class))
        .map(chunk -> chunk.sequence() + (chunk.last() ? " last" : ""))
        .containsExactly("0", "0", "1 last", "1 last");
  }

  @Test
  void readerRefusesAThirdTransferUntilOneEnds() {
    startReplica("b");
    for (int snapshotId = 1; snapshotId <= 3; snapshotId++) {
      requestChunk(snapshotId, 0);
    }
    fixture.deliverMessage(CACHE_ID, new SnapshotEnd(SHARD_ID, 1, 1));
    requestChunk(4, 0);

    assertThat(fixture.listSent(CACHE_ID, SnapshotChunk.class))
        .map(SnapshotChunk::snapshotId)
        .containsExactly(1L, 2L, 4L);
    assertThat(listEndedIds()).containsExactly(3L);
  }

  @Test
  void transferEndsWhenTheTablesUnderItAreErased() {
    startReplica("b");
    requestChunk(7, 0);
    fixture.replica.getLog().clear();
    requestChunk(7, 1);

    assertThat(fixture.listSent(CACHE_ID, SnapshotChunk.class)).hasSize(1);
    assertThat(listEndedIds()).containsExactly(7L);
  }

  @Test
  void replicaThatLacksARequestedSourceServesNoSnapshot() {
    startReplica("b");
    SourceSet oneSource = SourceSet.of(IntStream.of(1));
    fixture.replica.getState().setSources(SourceSet.ALL, oneSource);
    requestChunk(7, 0);
    fixture.deliverMessage(CACHE_ID, new SnapshotRequest(SHARD_ID, 1, 8, 0, oneSource));

    assertThat(listEndedIds()).containsExactly(7L);
    assertThat(fixture.listSent(CACHE_ID, SnapshotChunk.class)).hasSize(1);
  }

  @Test
  void joinerServesNoSnapshot() {
    startReplica(SECOND_CACHE_ID);
    requestChunk(7, 0);

    assertThat(fixture.listSent(CACHE_ID, SnapshotChunk.class)).isEmpty();
    assertThat(listEndedIds()).containsExactly(7L);
  }

  @Test
  void cacheAsksThePrimaryOnlyAfterAnotherReaderWasSilent() {
    startReplica(CACHE_ID);
    fixture.deliverMessage("a", new SnapshotNeeded(SHARD_ID, 1, 0));

    runTicks(SnapshotDonor.ABANDON_TICKS);
    assertThat(fixture.listSent("a", SnapshotRequest.class)).isEmpty();
    assertThat(
            Stream.of("b", "c").flatMap(id -> fixture.listSent(id, SnapshotRequest.class).stream()))
        .isNotEmpty();

    runTicks(30 * SnapshotDonor.ABANDON_TICKS);
    assertThat(fixture.listSent("a", SnapshotRequest.class)).isNotEmpty();
  }

  private void startReplica(String nodeId) {
    fixture = new ReplicaFixture(nodeId);
    fixture.startTerm(1, "a", List.of(CACHE_ID, SECOND_CACHE_ID));
  }

  private void requestChunk(long snapshotId, int sequence) {
    fixture.deliverMessage(
        CACHE_ID, new SnapshotRequest(SHARD_ID, 1, snapshotId, sequence, SourceSet.ALL));
  }

  private List<Long> listEndedIds() {
    return fixture.listSent(CACHE_ID, SnapshotEnd.class).stream()
        .map(SnapshotEnd::snapshotId)
        .toList();
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      fixture.replica.tick(new HashSet<>());
      fixture.advanceTo(fixture.getNowNanos() + ReplicaContext.TICK_NANOS);
    }
  }
}
