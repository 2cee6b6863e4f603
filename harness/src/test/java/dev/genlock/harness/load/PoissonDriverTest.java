package dev.genlock.harness.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.genlock.core.json.JsonCodec;
import dev.genlock.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class PoissonDriverTest {
  private static final long SECOND = 1_000_000_000L;

  private final ManualLoop loop = new ManualLoop();

  @Test
  void eachWindowReceivesTheOfferedRateAndTheServiceTime() {
    PoissonDriver driver = start(call -> loop.schedule(2_000_000, call::recordSuccess));
    for (int index = 1; index <= 2; index++) {
      CallStatistics window = collect(driver, index);
      assertThat(window.getSuccessCount()).isBetween(9700L, 10_300L);
      assertThat(window.getPercentileMillis(99)).isCloseTo(2, within(0.01));
    }
  }

  @Test
  void stalledGeneratorIsChargedToTheCallsThatItDelays() {
    PoissonDriver driver = start(PoissonDriver.Call::recordSuccess);
    loop.schedule(5 * SECOND, () -> loop.nowNanos += SECOND / 2);
    // The stall delays 5% of the window's calls, by times spread evenly up to 500 ms.
    assertThat(collect(driver, 1).getPercentileMillis(99)).isCloseTo(400, within(40.0));
  }

  @Test
  void callsThatCannotStartWithinTheTimeoutFail() {
    PoissonDriver driver = start(PoissonDriver.Call::recordSuccess);
    loop.schedule(5 * SECOND, () -> loop.nowNanos += 2 * SECOND);
    CallStatistics window = collect(driver, 1);
    assertThat(window.getFailureCounts().get("NOT_SENT")).isBetween(900L, 1100L);
    assertThat(window.getPercentileMillis(99)).isInfinite();
    assertThat(window.getPercentileMillis(50)).isFinite();
  }

  @Test
  void callsThatNeverCompleteFail() {
    CallStatistics window = collect(start(call -> {}), 1);
    assertThat(window.getFailureCounts()).containsOnlyKeys("NEVER_COMPLETED");
    assertThat(window.getSuccessFraction()).isZero();
  }

  @Test
  void statisticsSurviveSerialization() {
    CallStatistics window =
        collect(
            start(
                call -> {
                  call.recordWrongAnswer("a defect");
                  loop.schedule(loop.getRandom().nextLong(SECOND), call::recordSuccess);
                }),
            1);
    CallStatistics copy =
        JsonCodec.read(JsonCodec.getMapper().writeValueAsBytes(window), CallStatistics.class);
    assertThat(copy.getPercentileMillis(99.9)).isEqualTo(window.getPercentileMillis(99.9));
    assertThat(copy.getWrongAnswerCount()).isEqualTo(window.getSuccessCount());
  }

  private PoissonDriver start(PoissonDriver.Operation operation) {
    RunSchedule schedule = RunSchedule.ofSeconds(0, 1, 20, 10);
    return new PoissonDriver(
        loop, schedule, 1000, Duration.ofSeconds(1), new SplittableRandom(1), operation);
  }

  private CallStatistics collect(PoissonDriver driver, int windowIndex) {
    CompletableFuture<CallStatistics> result = driver.getStatistics(windowIndex);
    while (!result.isDone()) {
      loop.runNextTask();
    }
    return result.join();
  }

  private static final class ManualLoop implements EventLoop {
    private record Task(long timeNanos, Runnable action) {}

    private final PriorityQueue<Task> tasks =
        new PriorityQueue<>(Comparator.comparingLong(Task::timeNanos));
    private final RandomGenerator random = new SplittableRandom(2);
    long nowNanos;

    void runNextTask() {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.timeNanos);
      task.action.run();
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getWallTimeMicros() {
      return nowNanos / 1000;
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public void execute(Runnable action) {
      schedule(0, action);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable action) {
      Task task = new Task(nowNanos + delayNanos, action);
      tasks.add(task);
      return () -> tasks.remove(task);
    }
  }
}
