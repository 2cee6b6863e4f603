package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One node, which answers 2 reads per millisecond of virtual time, is the reader of every shard.
 */
@Tag("slow")
class OverloadTest extends ClientFixture {
  private final List<FeatureReader> readers = new ArrayList<>();
  private int offeredCount;

  /** The latency in milliseconds of each successful read, and the error of each other one. */
  private record Outcomes(List<Long> latencies, List<Throwable> errors) {}

  @BeforeEach
  void openReaderOfOneNode() {
    List.copyOf(cluster.shards.keySet()).forEach(shardId -> cluster.setReaders(shardId, "a"));
    getNode("a").serviceNanos = 500_000;
    readers.add(openReader());
  }

  private void openClients(int clientCount) {
    while (readers.size() < clientCount) {
      connect();
      readers.add(openReader());
    }
  }

  private Outcomes offerReads(int readsPerMilli, int millis) {
    Outcomes outcomes = new Outcomes(new ArrayList<>(), new ArrayList<>());
    for (int elapsed = 0; elapsed < millis; elapsed++) {
      long startNanos = loop.getNanoTime();
      for (int i = 0; i < readsPerMilli; i++) {
        CompletableFuture<FeatureVector> unused =
            readers
                .get(offeredCount++ % readers.size())
                .getVectorAsync(KEYS)
                .whenComplete(
                    (vector, error) -> {
                      if (error == null) {
                        outcomes.latencies.add((loop.getNanoTime() - startNanos) / 1_000_000);
                      } else {
                        outcomes.errors.add(error);
                      }
                    });
      }
      loop.runForMillis(1);
    }
    return outcomes;
  }

  @Test
  void shedsTheExcessOfALastingOverloadAndThenRecovers() {
    offerReads(6, 3000);
    Outcomes overloaded = offerReads(6, 3000);
    offerReads(1, 1000);
    Outcomes recovered = offerReads(1, 500);
    loop.runForMillis(3000);

    assertThat(overloaded.latencies)
        .hasSizeGreaterThan(2 * 3000 * 95 / 100)
        .allMatch(millis -> millis < 500);
    assertThat(overloaded.errors)
        .allMatch(error -> ((GenlockException) error).getCode() == ErrorCode.OVERLOADED);
    assertThat(recovered.latencies).hasSize(500).allMatch(millis -> millis < 2);
  }

  @Test
  void manyClientsWithFewReadsEachShedTheExcess() {
    openClients(100);

    offerReads(4, 10_000);
    getNode("a").readCount = 0;
    Outcomes overloaded = offerReads(4, 10_000);
    offerReads(1, 2000);
    Outcomes recovered = offerReads(1, 500);
    loop.runForMillis(3000);

    assertThat(overloaded.latencies.size()).isGreaterThan(2 * 10_000 * 90 / 100);
    assertThat(Collections.max(overloaded.latencies)).isLessThan(500);
    assertThat(recovered.latencies).hasSize(500).allMatch(millis -> millis < 2);
  }

  @Test
  void overloadThatMakesEveryReplyTooLateIsShed() {
    readers.clear();
    while (readers.size() < 100) {
      connect(ClientOptions.DEFAULT.withReadTimeout(Duration.ofMillis(150)));
      readers.add(openReader());
    }

    offerReads(4, 2000);
    Outcomes overloaded = offerReads(4, 3000);
    loop.runForMillis(200);

    assertThat(overloaded.latencies.size()).isGreaterThan(2 * 3000 * 90 / 100);
  }

  @Test
  void pauseShorterThanAShortTimeoutFailsNoRead() {
    readers.clear();
    connect(ClientOptions.DEFAULT.withReadTimeout(Duration.ofMillis(150)));
    readers.add(openReader());
    getNode("a").serviceNanos = 0;
    offerReads(8, 10);

    getNode("a").replyDelayMillis = 40;
    Outcomes slow = offerReads(8, 150);
    getNode("a").replyDelayMillis = 0;
    Outcomes recovered = offerReads(8, 500);
    loop.runForMillis(200);

    assertThat(slow.errors).isEmpty();
    assertThat(recovered.errors).isEmpty();
  }

  @Test
  void limitThatAFewSlowReadsSetDoesNotDelayLaterTraffic() {
    getNode("a").serviceNanos = 0;
    offerReads(1, 1);
    getNode("a").replyDelayMillis = 200;
    for (int i = 0; i < 3; i++) {
      readVector(readers.get(0));
    }
    getNode("a").replyDelayMillis = 2;

    Outcomes outcomes = offerReads(5, 1000);
    loop.runForMillis(3000);

    assertThat(outcomes.latencies).hasSize(5000).allMatch(millis -> millis < 20);
  }

  /** A new process that shares a CPU sees such round trips while it loads and compiles its code. */
  @ParameterizedTest
  @CsvSource({"200, 20", "700, 20", "200, 40", "700, 55"})
  void delayThatEndsWithinTheTargetFailsNoRead(int peakDelayMillis, int baseDelayMillis) {
    assertDelaysFailNoRead(
        index -> Math.max(baseDelayMillis, index < 20 ? 0 : peakDelayMillis - 6 * (index - 20)));
  }

  @Test
  @ExpectedToFail(
      value = "reads-fail-while-a-large-cluster-warms-up",
      withExceptions = AssertionError.class)
  void delayOfTwoSecondsThatIsNotAQueueFailsNoRead() {
    assertDelaysFailNoRead(index -> index >= 20 && index < 190 ? 150 : 2);
  }

  /** Starts a read every 12 ms, with a timeout of 1 s and the reply delay for its index. */
  private void assertDelaysFailNoRead(IntUnaryOperator computeDelayMillis) {
    readers.clear();
    connect(ClientOptions.DEFAULT.withReadTimeout(Duration.ofSeconds(1)));
    readers.add(openReader());
    List<Outcomes> outcomes = new ArrayList<>();

    for (int index = 0; index < 500; index++) {
      getNode("a").replyDelayMillis = computeDelayMillis.applyAsInt(index);
      outcomes.add(offerReads(1, 1));
      loop.runForMillis(11);
    }
    loop.runForMillis(2000);

    assertThat(outcomes).flatMap(Outcomes::errors).isEmpty();
    assertThat(outcomes).flatMap(Outcomes::latencies).hasSize(500);
  }

  @Test
  void clientThatWasIdleSinceAnOverloadShedsNothing() {
    openClients(100);
    offerReads(4, 10_000);
    loop.runForMillis(30_000);

    for (FeatureReader reader : List.copyOf(readers)) {
      readers.clear();
      readers.add(reader);
      Outcomes outcomes = offerReads(1, 500);
      loop.runForMillis(200);

      assertThat(outcomes.latencies.size()).isEqualTo(500);
    }
  }

  @Test
  void refusalsReduceTheRateUntilTheyEnd() {
    offerReads(1, 1000);
    getNode("a").readRefusal = ErrorCode.OVERLOADED;
    offerReads(1, 5000);
    getNode("a").readCount = 0;
    offerReads(1, 1000);
    assertThat(getNode("a").readCount).isBetween(1, 200);

    getNode("a").readRefusal = null;
    offerReads(1, 4100);
    Outcomes recovered = offerReads(1, 500);
    loop.runForMillis(100);

    assertThat(recovered.latencies).hasSize(500);
  }

  @Test
  void delaysABurstWithoutShedding() {
    Outcomes outcomes = offerReads(4, 700);
    loop.runForMillis(3000);

    assertThat(outcomes.latencies).hasSize(4 * 700);
  }

  @Test
  void adaptsToADelayThatIsNotItsOwnQueue() {
    getNode("a").replyDelayMillis = 200;

    offerReads(1, 6000);
    Outcomes outcomes = offerReads(1, 2000);
    loop.runForMillis(3000);

    assertThat(outcomes.latencies).hasSize(2000).allMatch(millis -> millis < 210);
  }

  @Test
  void closingFailsTheWaitingReads() {
    offerReads(6, 500);
    CompletableFuture<FeatureVector> waiting = readers.get(0).getVectorAsync(KEYS);
    loop.runForMillis(1);

    loop.execute(client::close);

    awaitFailure(waiting, ErrorCode.UNAVAILABLE);
  }
}
