package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.within;

import dev.genlock.client.SourceWriter;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TableMemoryTest extends SourceClusterFixture {
  private static final long LIMIT_BYTES = 24 << 20;

  @Test
  void oneStreamLeavesMemoryForASmallSource() {
    startCluster(3, LIMIT_BYTES, 3);
    SourceWriter smallSource = createSource("small");
    for (int key = 0; ; key += 50) {
      CompletableFuture<?> write = writer.writeAsync(createRows(key, 50, "x".repeat(3000)));
      runUntil(write::isDone);
      if (write.isCompletedExceptionally()) {
        break;
      }
    }

    assertThatCode(() -> awaitResult(smallSource.writeAsync(createRows(0, 50, "x"))))
        .doesNotThrowAnyException();
  }

  /** Every caller may see the nodes' memory. Only the first letter matches the stored text. */
  @Test
  @ExpectedToFail(value = "owner-measures-stored-values", withExceptions = AssertionError.class)
  void memoryThatAnOwnerSeesDoesNotDependOnStoredValues() {
    startCluster(3);
    awaitResult(writer.writeAsync(createRows(0, KEY_COUNT, "x".repeat(20_000))));

    assertThat(measureViewGrowth("x")).isCloseTo(measureViewGrowth("y"), within(1L << 20));
  }

  private long measureViewGrowth(String letter) {
    String view =
        """
        views:
          - {name: team_%1$s, source: orders, max_staleness: never,
             features: [{name: f, type: string, expression: "text.startsWith('%1$s') ? text : ''"}]}
        """
            .formatted(letter);
    long usedBytes = awaitUsedBytes();
    awaitResult(
        client.callAdminAsync(
            new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("view.yaml", view))),
            AdminOptions.DEFAULT.withOwnedNames(List.of("team_*"))));
    return awaitUsedBytes() - usedBytes;
  }

  private long awaitUsedBytes() {
    runForMillis(5000);
    return callAdmin(new AdminRequest.GetNodes()).storeNodes().getFirst().memoryUsedBytes();
  }

  @Test
  void restartedNodeIsNotJudgedByTheMemoryOfItsPreviousProcess() {
    startCluster(3, LIMIT_BYTES, 3);
    getStore(1).fillMemory(1, TimeUnit.SECONDS.toNanos(3));
    runForMillis(1000);
    getStore(1).getHost().stopProcess(false);
    runForMillis(5000);
    getStore(1).start();
    runUntil(() -> cluster.getImage().isLive("store-1"));
    getStore(1).getHost().findProcess().pause(500_000_000);

    assertThat(callAdmin(new AdminRequest.GetNodes()).storeNodes().getFirst().memoryUsedBytes())
        .isLessThan(LIMIT_BYTES / 2);
  }
}
