package dev.genlock.registry.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppendQueueTest {
  private final AppendQueue queue = new AppendQueue();
  private final CompletableFuture<Integer> stalledWrite = new CompletableFuture<>();

  @Test
  void requestsBeyondTheLimitAreRefusedAndTheQueueRecovers() {
    var _ = queue.submitRequest(() -> stalledWrite);
    List<CompletableFuture<Integer>> replies =
        IntStream.range(0, 100_000)
            .mapToObj(index -> queue.submitRequest(() -> CompletableFuture.completedFuture(index)))
            .toList();
    assertThat(replies.getLast()).isCompletedExceptionally();

    stalledWrite.complete(0);

    assertThat(replies.stream().allMatch(CompletableFuture::isDone)).isTrue();
    assertThat(replies.get(1)).isCompletedWithValue(1);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void requestsThatCompleteAtOnceDoNotDeepenTheStack() {
    List<Integer> startedIndexes = new ArrayList<>();
    var _ = queue.submitRequest(() -> stalledWrite);
    submitChain(0, startedIndexes);

    stalledWrite.complete(0);

    assertThat(startedIndexes.size()).isEqualTo(100_000);
    assertThat(queue.isEmpty()).isTrue();
  }

  /** Each request arrives while the previous one runs. */
  private void submitChain(int index, List<Integer> startedIndexes) {
    var _ =
        queue.submitRequest(
            () -> {
              startedIndexes.add(index);
              if (index + 1 < 100_000) {
                submitChain(index + 1, startedIndexes);
              }
              throw new IOException("an earlier term");
            });
  }
}
