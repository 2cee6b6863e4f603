package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.simulator.machine.SimulatedHost;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The monotonic clock of a suspended machine stands still, and its wall clock does not. */
class MachineSuspensionTest extends SourceClusterFixture {
  private static final int SUSPENSION_MILLIS = 10_000;

  private FeatureReader reader;
  private SimulatedHost readerHost;

  @BeforeEach
  void openReader() {
    startCluster(3);
    reader =
        awaitResult(
            cluster.startCaller("reader", _ -> {}).client().openViewReaderAsync("orders_view", 1));
    readerHost = cluster.clientHosts.getLast();
    assertThat(awaitResult(readText())).isEqualTo("value");
  }

  @Test
  void resumedStoreDoesNotServeAnOverwrittenRow() {
    assertResumedStoreRefusesItsOldRow();
  }

  private void assertResumedStoreRefusesItsOldRow() {
    SimulatedHost store = getStore(1).getHost();
    cutLink(readerHost, getStore(2).getHost());
    cutLink(readerHost, getStore(3).getHost());
    assertThat(awaitResult(readText())).isEqualTo("value");
    cluster.registryServers.forEach(registry -> cutLink(store, registry.getHost()));

    cutFromPeers(getStore(1));

    overwriteDuringSuspension(store);

    assertThat(awaitResult(readText().exceptionally(_ -> "refused"))).isEqualTo("refused");
  }

  @Test
  @ExpectedToFail(value = "unnoticed-suspension", withExceptions = AssertionError.class)
  void storeWhoseTwoClocksStoodStillDoesNotServeAnOverwrittenRow() {
    SimulatedHost store = getStore(1).getHost();
    // The step cancels the time by which the wall clock advances during the suspension.
    scheduler.schedule(
        TimeUnit.MILLISECONDS.toNanos(SUSPENSION_MILLIS / 2),
        () -> store.setWallStepMicros(-TimeUnit.MILLISECONDS.toMicros(SUSPENSION_MILLIS)));

    assertResumedStoreRefusesItsOldRow();
  }

  @Test
  void resumedClientDiscardsAReplyFromBeforeItsSuspension() {
    cluster.storeServers.forEach(
        store -> cluster.network.cut(store.getHost(), readerHost, 20_000_000, true));
    CompletableFuture<String> read = readText().exceptionally(_ -> "refused");
    runForMillis(10);

    overwriteDuringSuspension(readerHost);

    assertThat(awaitResult(read)).isIn("overwritten", "refused");
    runForMillis(2000);
    assertThat(awaitResult(readText())).isEqualTo("overwritten");
  }

  @Test
  void resumedStoreDoesNotSetAClientsClockBack() {
    for (SimulatedStoreServer store : cluster.storeServers) {
      store.getHost().findProcess().suspend(TimeUnit.MILLISECONDS.toNanos(800));
      for (int millis = 0; millis < 3000; millis++) {
        runForMillis(1);
        assertThat(client.getClockSkewMicros()).isLessThan(TimeLimits.MAX_CLOCK_SKEW_MICROS);
      }
    }
  }

  @Test
  void readsContinueWhenAWallClockSteps() {
    cutLink(readerHost, getStore(2).getHost());
    cutLink(readerHost, getStore(3).getHost());
    for (SimulatedHost host : new SimulatedHost[] {getStore(1).getHost(), readerHost}) {
      for (int stepMinutes : new int[] {50, -50, 0}) {
        host.setWallStepMicros(TimeUnit.MINUTES.toMicros(stepMinutes));
        assertThat(awaitResult(readText())).isEqualTo("value");
        assertWritesSucceedWithin(500);
      }
    }
  }

  private void overwriteDuringSuspension(SimulatedHost host) {
    host.findProcess().suspend(TimeUnit.MILLISECONDS.toNanos(SUSPENSION_MILLIS));
    CompletableFuture<?> write = writer.writeAsync(createRows(0, 1, "overwritten"));
    runForMillis(SUSPENSION_MILLIS);
    assertThat(write).isCompleted();
  }

  private CompletableFuture<String> readText() {
    return reader.getVectorAsync(Map.of("id", 0)).thenApply(vector -> vector.getString(0));
  }
}
