package dev.genlock.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerShareTest {
  @Test
  void everyWorkerReadsAndWritesByDefault() {
    assertThat(listClients(0, share -> share.assignReadClients(4, 1)))
        .containsExactly(List.of(0, 3), List.of(1), List.of(2));
    assertThat(listClients(0, share -> share.assignWriteClients(2, 1)))
        .containsExactly(List.of(0), List.of(1), List.of());
  }

  @Test
  void dedicatedWritersDoNotRead() {
    assertThat(listClients(1, share -> share.assignReadClients(4, 1)))
        .containsExactly(List.of(), List.of(0, 2), List.of(1, 3));
    assertThat(listClients(1, share -> share.assignWriteClients(2, 1)))
        .containsExactly(List.of(0, 1), List.of(), List.of());
  }

  /** Returns the client indexes of each of three workers. */
  private static List<List<Integer>> listClients(
      int writerCount, Function<WorkerShare, List<int[]>> assignClients) {
    return IntStream.range(0, 3)
        .mapToObj(index -> assignClients.apply(new WorkerShare(index, 3, writerCount)))
        .map(loops -> loops.stream().flatMapToInt(IntStream::of).sorted().boxed().toList())
        .toList();
  }
}
