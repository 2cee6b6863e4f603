package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Keyspace;
import dev.genlock.protocol.serving.CacheLocation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Durations in these tests are virtual time. */
class ReadRoutingTest extends ClientFixture {
  private List<CompletableFuture<FeatureVector>> startReads(FeatureReader reader, int count) {
    return IntStream.range(0, count).mapToObj(i -> reader.getVectorAsync(KEYS)).toList();
  }

  /** Starts reads for {@code millis}, and returns how many took longer than {@code boundMillis}. */
  private int countSlowReads(FeatureReader reader, int millis, int readsPerMilli, int boundMillis) {
    AtomicInteger slowCount = new AtomicInteger();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int i = 0; i < millis; i++) {
      long endNanos = loop.getNanoTime() + boundMillis * 1_000_000L;
      for (CompletableFuture<FeatureVector> read : startReads(reader, readsPerMilli)) {
        reads.add(read.thenRun(() -> slowCount.addAndGet(loop.getNanoTime() > endNanos ? 1 : 0)));
      }
      loop.runForMillis(1);
    }
    reads.forEach(this::awaitResult);
    return slowCount.get();
  }

  @Test
  void sendsOneFrameToTheNodeThatCoversAllKeys() {
    readVector(openReader());

    assertThat(cluster.drainReadNodeIds()).containsExactly("c");
    assertThat(client.getCounters().readMessageCount()).isEqualTo(1);
  }

  @Test
  void readsFromCachesOfWholeKeyspacesAndOfSingleShards() {
    cluster.shards.keySet().forEach(shardId -> cluster.setReaders(shardId, "a"));
    cluster.caches.put(
        "d", new CacheLocation("d", List.of(FakeCluster.INT64_KEYSPACE), List.of(3), Map.of()));
    cluster.setReaders(3, "b");
    readVector(openReader());

    assertThat(cluster.drainReadNodeIds()).containsExactly("d");
  }

  @Test
  void keepsToOneNodeWhenIdleAndSpreadsWhenBusy() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    countSlowReads(reader, 50, 1, 1);
    assertThat(cluster.drainReadNodeIds()).hasSize(1);

    startReads(reader, 100).forEach(this::awaitResult);

    assertThat(cluster.drainReadNodeIds()).containsExactly("a", "b", "c");
  }

  @Test
  void prefersTheReaderWithTheShortestRoundTripAndFollowsAChange() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    for (String fastId : List.of("a", "b", "c")) {
      List.of("a", "b", "c")
          .forEach(id -> getNode(id).replyDelayMillis = id.equals(fastId) ? 2 : 4);
      for (int i = 0; i < 1500; i++) {
        readVector(reader);
        loop.runForMillis(100);
      }
      List.of("a", "b", "c").forEach(id -> getNode(id).readCount = 0);
      countSlowReads(reader, 1000, 1, 1);
      assertThat(getNode(fastId).readCount).isGreaterThan(900);
    }
  }

  @Test
  void prefersItsOwnZone() {
    for (String id : List.of("a", "b", "c")) {
      connect(ClientOptions.DEFAULT.withZone("zone-" + id));
      readVector(openReader().select(List.of("prep:*")));
      assertThat(cluster.drainReadNodeIds()).containsExactly(id);
    }
  }

  @Test
  void hedgesEveryReadOfASilentNodeAndThenAvoidsIt() {
    FeatureReader reader = openReader();
    countSlowReads(reader, 10, 1, 1);
    getNode("c").silent = true;

    assertThat(countSlowReads(reader, 10, 200, 5)).isZero();
    cluster.drainReadNodeIds();
    assertThat(countSlowReads(reader, 8000, 1, 1)).isZero();
    assertThat(cluster.drainReadNodeIds()).doesNotContain("c");
  }

  @Test
  void timingOfAHedgedReadHasItsPartsAndNamesTheLateNode() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    readVector(reader);
    FakeNode lateNode = getNode(cluster.drainReadNodeIds().get(0));
    cluster.nodes.values().forEach(node -> node.serviceNanos = 700_000);
    lateNode.silent = true;
    CompletableFuture<List<Object>> parts = new CompletableFuture<>();

    reader.read(
        reader.createKeyBatch(1).setLong(0, 0, 7),
        new ReadCallback() {
          @Override
          public void onTiming(ReadTiming timing) {
            parts.complete(
                List.of(
                    timing.getQueueNanos(),
                    timing.getEarlierAttemptNanos() / 1_000_000,
                    timing.getNetworkNanos(),
                    timing.getStoreNanos(),
                    timing.findSlowestStore()));
          }

          @Override
          public void onSuccess(FeatureBatch batch) {}

          @Override
          public void onFailure(GenlockException error) {
            parts.completeExceptionally(error);
          }
        });

    assertThat(awaitResult(parts))
        .containsExactly(0L, 3L, 200_000L, 700_000L, lateNode.getAddress());
  }

  @Test
  void sheddingClientHedgesOnlyTheReadsOfANodeThatStaysSilent() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    List<FakeNode> nodes = List.of(getNode("a"), getNode("b"), getNode("c"));
    countSlowReads(reader, 100, 1, 0);
    nodes.forEach(node -> node.readRefusal = ErrorCode.OVERLOADED);
    awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.OVERLOADED);
    nodes.forEach(node -> node.readRefusal = null);
    loop.runForMillis(100);

    nodes.forEach(node -> node.replyDelayMillis = 100);
    readVector(reader);
    assertThat(client.getCounters().hedgeCount()).isZero();

    nodes.forEach(node -> node.replyDelayMillis = 0);
    cluster.drainReadNodeIds();
    CompletableFuture<FeatureVector> read = reader.getVectorAsync(KEYS);
    nodes.forEach(node -> node.silent = true);
    loop.runForMillis(1);
    List<String> silentIds = cluster.drainReadNodeIds();
    nodes.forEach(node -> node.silent = silentIds.contains(node.id));
    assertThat(awaitResult(read).getDouble(0)).isEqualTo(1);
  }

  @Test
  void movesItsReadsAwayFromTheOnlyOverloadedNode() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    readVector(reader);
    getNode(cluster.drainReadNodeIds().get(0)).readRefusal = ErrorCode.OVERLOADED;

    assertThat(countSlowReads(reader, 2000, 1, 1)).isZero();
    assertThat(client.getCounters().readRetryCount()).isLessThan(20);
  }

  @Test
  void readsOfAnUnavailableShardLeaveCapacityForOthers() {
    cluster.setReaders(3, "d");
    connect(ClientOptions.DEFAULT.withMaxReadsInFlight(100));
    FeatureReader reader = openReader();
    getNode("d").kill();
    for (int i = 0; i < 200; i++) {
      startReads(reader, 1);
      loop.runForMillis(1);
    }

    assertThat(readVector(reader.select(List.of("prep:*"))).getDouble(0)).isEqualTo(1);
  }

  @Test
  void readsWaitForLateNodesWhileMostOfTheCapacityIsInFlight() {
    connect(ClientOptions.DEFAULT.withMaxReadsInFlight(100));
    FeatureReader reader = openReader();
    readVector(reader);
    cluster.nodes.values().forEach(node -> node.replyDelayMillis = 40);
    List<CompletableFuture<FeatureVector>> reads = new ArrayList<>(startReads(reader, 60));
    for (int i = 0; i < 30; i++) {
      loop.runForMillis(1);
      reads.addAll(startReads(reader, 1));
    }

    loop.runForMillis(1000);

    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
  }

  @Test
  void sendsTheWaitingReadsAsSoonAsTheirOnlyReaderAnswersAgain() {
    cluster.setReaders(3, "d");
    FeatureReader reader = openReader().select(List.of("zone:*"));
    getNode("d").replyDelayMillis = 500;
    CompletableFuture<FeatureVector> first = reader.getVectorAsync(KEYS);
    loop.runForMillis(10);
    getNode("d").replyDelayMillis = 0;
    getNode("d").refusesPings = true;
    List<CompletableFuture<FeatureVector>> waiting = startReads(reader, 100);

    awaitResult(first);
    loop.runForMillis(2);

    assertThat(waiting).allMatch(CompletableFuture::isDone);
    assertThat(client.getCounters().readFailureCount()).isZero();
  }

  @Test
  void largeCallIsNotHedgedForTheTimeThatItsRowsTake() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    List.of("a", "b", "c").forEach(id -> getNode(id).replyDelayMillis = 5);

    awaitResult(
        reader.getVectorsAsync(
            reader.createKeyBatch(5000).setLongs(0, LongStream.range(0, 5000).toArray())));

    assertThat(client.getCounters().hedgeCount()).isZero();
  }

  @Test
  void returnsToANodeThatAnswersAProbe() {
    FeatureReader reader = openReader();
    getNode("c").silent = true;
    readVector(reader);
    getNode("c").silent = false;
    loop.runForMillis(5000);
    cluster.drainReadNodeIds();

    readVector(reader);

    assertThat(cluster.drainReadNodeIds()).containsExactly("c");
  }

  @Test
  void probesANodeWithoutALeaseAtGrowingIntervals() {
    FeatureReader reader = openReader();
    FakeNode node = getNode(findMetadataNode().id.equals("c") ? "d" : "c");
    cluster.setReaders(3, node.id);
    cluster.publish();
    loop.runForMillis(10);
    node.readRefusal = ErrorCode.LEASE_EXPIRED;
    node.refusesPings = true;

    awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.UNAVAILABLE);
    loop.runForMillis(18_000);

    assertThat(node.refusedPingCount).isBetween(5, 10);
  }

  @Test
  void sendsLittleToANodeThatIsConsistentlySlow() {
    FeatureReader reader = openReader();
    getNode("c").replyDelayMillis = 20;

    assertThat(countSlowReads(reader, 5000, 1, 5)).isZero();
    assertThat(getNode("c").readCount).isLessThan(100);
  }

  @Test
  void retriesAtOnceWhenTheConnectionCloses() {
    FeatureReader reader = openReader();
    readVector(reader);
    getNode("c").kill();

    assertThat(countSlowReads(reader, 2000, 1, 1)).isZero();
    assertThat(client.getCounters().hedgeCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_READER", "LEASE_EXPIRED", "OVERLOADED", "UNAVAILABLE"})
  void triesAnotherReaderAfterARetryableRefusal(ErrorCode refusal) {
    FeatureReader reader = openReader();
    getNode("c").readRefusal = refusal;

    assertThat(countSlowReads(reader, 1, 1, 1)).isZero();
    assertThat(client.getCounters().readRetryCount()).isEqualTo(1);
  }

  @Test
  void repeatsAReadThatItsOnlyReaderLost() {
    cluster.setReaders(3, "d");
    FeatureReader reader = openReader();
    getNode("d").silent = true;
    CompletableFuture<FeatureVector> read = reader.getVectorAsync(KEYS);
    loop.runForMillis(1);
    getNode("d").silent = false;

    assertThat(awaitResult(read).getDouble(2)).isEqualTo(50);
  }

  @Test
  void failsAtTheDeadlineInsteadOfReportingAnUnreachableRowAsMissing() {
    connect(ClientOptions.DEFAULT.withReadTimeout(Duration.ofSeconds(1)));
    FeatureReader reader = openReader();
    getNode("c").silent = true;
    getNode("d").silent = true;
    long startNanos = loop.getNanoTime();

    awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.TIMEOUT);

    assertThat(loop.getNanoTime() - startNanos).isBetween(1_000_000_000L, 1_002_000_000L);
  }

  @Test
  void stopsHedgingWhenEveryNodeIsSlow() {
    FeatureReader reader = openReader();
    cluster.nodes.values().forEach(node -> node.replyDelayMillis = 30);
    countSlowReads(reader, 500, 1, 0);
    long earlierHedgeCount = client.getCounters().hedgeCount();

    countSlowReads(reader, 1000, 1, 0);

    assertThat(client.getCounters().hedgeCount()).isEqualTo(earlierHedgeCount);
  }

  @Test
  void hedgesPromptlySoonAfterAGeneralSlowdownHasEnded() {
    FeatureReader reader = openReader();
    cluster.nodes.values().forEach(node -> node.replyDelayMillis = 100);
    countSlowReads(reader, 300, 1, 0);
    cluster.nodes.values().forEach(node -> node.replyDelayMillis = 0);
    loop.runForMillis(5000);
    countSlowReads(reader, 200, 1, 0);

    getNode("c").silent = true;

    assertThat(countSlowReads(reader, 20, 1, 5)).isZero();
  }

  @Test
  void doesNotMultiplyTheLoadOnOverloadedNodes() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    cluster.nodes.values().forEach(node -> node.readRefusal = ErrorCode.OVERLOADED);

    startReads(reader, 5000).forEach(loop::runUntilDone);

    assertThat(client.getCounters().readFailureCount()).isEqualTo(5000);
    assertThat(client.getCounters().readMessageCount()).isLessThan(5750);
  }

  @Test
  void triesEachReaderOnceAndThenBacksOffWhileARowIsUnavailable() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    cluster.nodes.values().forEach(node -> node.readRefusal = ErrorCode.UNAVAILABLE);

    startReads(reader, 2000).forEach(read -> awaitFailure(read, ErrorCode.UNAVAILABLE));

    assertThat(client.getCounters().readMessageCount()).isLessThan(4 * 2000);
  }

  @Test
  void completesTheWaitingReadsWhenTheLeasesReturn() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    cluster.nodes.values().forEach(node -> node.readRefusal = ErrorCode.LEASE_EXPIRED);
    List<CompletableFuture<FeatureVector>> reads = startReads(reader, 2000);
    loop.runForMillis(800);

    cluster.nodes.values().forEach(node -> node.readRefusal = null);
    reads.forEach(loop::runUntilDone);

    assertThat(client.getCounters().readFailureCount()).isZero();
    assertThat(client.getCounters().readMessageCount()).isLessThan(5 * 2000);
  }

  @Test
  void repeatsTheWaitingReadsWhenTheirKeyspaceGetsNewShards() {
    FeatureReader reader = openReader();
    List.of("a", "b", "c").forEach(id -> getNode(id).readRefusal = ErrorCode.NOT_READER);
    List<CompletableFuture<FeatureVector>> reads =
        startReads(reader.select(List.of("prep:*")), 2000);
    loop.runForMillis(50);
    readVector(reader.select(List.of("zone:*")));
    loop.runForMillis(250);

    cluster.setReaders(4, "d");
    cluster.keyspaces.put(
        FakeCluster.INT64_KEYSPACE,
        new Keyspace(FakeCluster.INT64_KEYSPACE, List.of(), List.of(4)));
    cluster.publish();
    loop.runForMillis(10);

    assertThat(reads.stream().filter(CompletableFuture::isDone).count()).isEqualTo(2000);
    assertThat(client.getCounters().readFailureCount()).isZero();
  }

  @Test
  void refusesReadsAboveTheLimitAtOnce() {
    connect(ClientOptions.DEFAULT.withMaxReadsInFlight(2));
    FeatureReader reader = openReader();

    List<CompletableFuture<FeatureVector>> reads = startReads(reader, 3);

    assertThat(reads.get(2)).isDone();
    awaitFailure(reads.get(2), ErrorCode.OVERLOADED);
    awaitResult(reads.get(1));
    assertThat(readVector(reader).getDouble(0)).isEqualTo(1);
  }

  @Test
  void waitsForAShardToGetAReader() {
    cluster.setReaders(3, "d");
    FeatureReader reader = openReader();
    getNode("d").kill();
    CompletableFuture<FeatureVector> read = reader.getVectorAsync(KEYS);
    loop.runForMillis(300);

    cluster.setReaders(3, "b");
    cluster.publish();

    assertThat(awaitResult(read).getDouble(2)).isEqualTo(50);
  }
}
