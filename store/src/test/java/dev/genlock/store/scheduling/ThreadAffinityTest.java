package dev.genlock.store.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadAffinityTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void eachLoopGetsADistinctCpu() {
    assertThat(ThreadAffinity.selectLoopCpus(List.of(4, 5, 70), 3, random))
        .containsExactlyInAnyOrder(4, 5, 70);
  }

  @Test
  void loopsAreNotPinnedUnlessTheyAreAsManyAsTheCpus() {
    assertThat(ThreadAffinity.selectLoopCpus(List.of(0, 1, 2, 3), 3, random)).isEmpty();
    assertThat(ThreadAffinity.selectLoopCpus(List.of(0, 1), 3, random)).isEmpty();
    assertThat(ThreadAffinity.selectLoopCpus(List.of(), 1, random)).isEmpty();
  }

  @Test
  void firstLoopsOfSeveralProcessesUseAllSharedCpus() {
    assertThat(
            IntStream.range(0, 8)
                .mapToObj(_ -> ThreadAffinity.selectLoopCpus(List.of(0, 1), 2, random).getFirst()))
        .contains(0, 1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void pinningRestrictsOnlyTheCallingThread() {
    List<Integer> allowedCpus = ThreadAffinity.readAllowedCpus();

    assertThat(pinNewThread(allowedCpus.getLast())).containsExactly(allowedCpus.getLast());
    assertThat(ThreadAffinity.readAllowedCpus()).isEqualTo(allowedCpus);
  }

  @Test
  void threadKeepsItsCpusIfPinningIsRefused() {
    int absentCpu = 8191;

    assertThat(pinNewThread(absentCpu)).isEqualTo(ThreadAffinity.readAllowedCpus());
  }

  /** Returns the CPUs of a new thread after it has tried to pin itself to {@code cpu}. */
  private static List<Integer> pinNewThread(int cpu) {
    return CompletableFuture.supplyAsync(
            () -> {
              ThreadAffinity.pinCurrentThread(cpu);
              return ThreadAffinity.readAllowedCpus();
            },
            Thread.ofPlatform()::start)
        .join();
  }
}
