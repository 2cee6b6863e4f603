package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.serving.CacheLocation;
import dev.genlock.protocol.serving.ShardLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node a is the voter of the delayed int64 keyspace, and b its replica. Times are virtual. */
class VoterFallbackTest extends ClientFixture {
  private final FakeNode voter = getNode("a");
  private final FakeNode replica = getNode("b");
  private final FeatureReader delayedReader;
  private final FeatureReader otherReader;

  VoterFallbackTest() {
    for (int shardId : List.of(1, 2)) {
      cluster.shards.put(shardId, new ShardLocation(shardId, "a", List.of(), List.of("a")));
    }
    cluster.caches.put(
        "b", new CacheLocation("b", List.of(FakeCluster.INT64_KEYSPACE), List.of(), Map.of()));
    delayedReader = openReader().select(List.of("prep:*"));
    otherReader = openReader().select(List.of("zone:*"));
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_READER", "LEASE_EXPIRED", "UNAVAILABLE"})
  void voterAnswersWhatTheReplicaRefuses(ErrorCode refusal) {
    replica.readRefusal = refusal;

    assertThat(readVector(delayedReader).getDouble(0)).isOne();
    assertThat(voter.readCount).isOne();
  }

  @Test
  void voterAnswersWhileTheReplicaIsSilent() {
    readVector(delayedReader);
    replica.silent = true;

    assertThat(readVector(delayedReader).getDouble(0)).isOne();
  }

  @Test
  void lateOrOverloadedReplicaSendsNoReadToTheVoter() {
    readVector(delayedReader);
    replica.replyDelayMillis = 30;
    readVector(delayedReader);

    replica.readRefusal = ErrorCode.OVERLOADED;
    loop.runUntilDone(delayedReader.getVectorAsync(KEYS));

    assertThat(voter.readCount).isZero();
  }

  @Test
  void overloadedVoterGetsFewReadsAndFailsNoReadOfAnotherKeyspace() {
    replica.kill();
    voter.readRefusal = ErrorCode.OVERLOADED;
    List<CompletableFuture<?>> otherReads = new ArrayList<>();

    for (int millis = 0; millis < 10_000; millis++) {
      delayedReader.getVectorAsync(KEYS);
      otherReads.add(otherReader.getVectorAsync(KEYS));
      loop.runForMillis(1);
    }

    assertThat(voter.readCount).isBetween(5, 50);
    otherReads.forEach(this::awaitResult);
    voter.readRefusal = null;
    loop.runForMillis(2000);
    assertThat(readVector(delayedReader).getDouble(0)).isOne();
  }
}
