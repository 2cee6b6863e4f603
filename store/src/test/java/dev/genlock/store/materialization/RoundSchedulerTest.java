package dev.genlock.store.materialization;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.round.RoundPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RoundSchedulerTest {
  private static final RoundPlan PLAN = new RoundPlan(ClusterImage.EMPTY, "a", FrameBudget.LARGEST);

  private final NettyNetwork network = new NettyNetwork();
  private final EventLoop loop = network.createLoop("test");
  private final List<Runnable> waitingWrites = new ArrayList<>();
  private final List<Integer> roundSizes = new ArrayList<>();
  private final RoundScheduler scheduler =
      new RoundScheduler(
          loop, 100, () -> PLAN, loop::getNanoTime, () -> 0, () -> 1, this::runRound);

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void everyArrivalOfConcurrentThreadsGetsARound() {
    IntStream.range(0, 4)
        .mapToObj(
            _ ->
                CompletableFuture.runAsync(
                    () -> IntStream.range(0, 50).forEach(_ -> addWrite(1).join()),
                    task -> Thread.ofPlatform().start(task)))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(roundSizes.stream().mapToInt(Integer::intValue).sum()).isEqualTo(200);
  }

  @Test
  void aBacklogIsSplitIntoRoundsOfTheByteLimit() {
    CompletableFuture.supplyAsync(
            () -> IntStream.range(0, 12).mapToObj(_ -> addWrite(20)).toList(), loop::execute)
        .join()
        .forEach(CompletableFuture::join);

    assertThat(roundSizes).containsExactly(5, 5, 2);
  }

  private CompletableFuture<Void> addWrite(int byteCount) {
    CompletableFuture<Void> built = new CompletableFuture<>();
    scheduler.addArrival(byteCount, () -> waitingWrites.add(() -> built.complete(null)));
    return built.orTimeout(60, TimeUnit.SECONDS);
  }

  private int runRound() {
    int writeCount = waitingWrites.size();
    roundSizes.add(writeCount);
    waitingWrites.forEach(Runnable::run);
    waitingWrites.clear();
    return writeCount;
  }
}
