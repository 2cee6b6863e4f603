package dev.genlock.harness.bench;

import dev.genlock.core.error.GenlockException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of {@code count} load processes. It runs every {@code count}th client, from {@code index}.
 */
public record WorkerShare(int index, int count) {
  public static final WorkerShare ALL = new WorkerShare(0, 1);

  public WorkerShare {
    if (index < 0 || index >= count) {
      throw GenlockException.invalidArgument(
          "worker index must be at least 0 and below the worker count %d, but is %d"
              .formatted(count, index));
    }
  }

  /**
   * Divides this worker's clients as evenly as possible among at most {@code maxLoopCount} loops.
   * The last clients serve the most deployments and cost the most, so they are assigned first, in
   * alternating directions.
   */
  List<int[]> assignClients(int clientCount, int maxLoopCount) {
    int[] own = IntStream.iterate(index, i -> i < clientCount, i -> i + count).toArray();
    int loopCount = Math.min(own.length, maxLoopCount);
    return IntStream.range(0, loopCount)
        .mapToObj(
            loop ->
                IntStream.range(0, own.length)
                    .filter(rank -> getLoopIndex(rank, loopCount) == loop)
                    .map(rank -> own[own.length - 1 - rank])
                    .toArray())
        .toList();
  }

  private static int getLoopIndex(int rank, int loopCount) {
    return rank / loopCount % 2 == 0 ? rank % loopCount : loopCount - 1 - rank % loopCount;
  }
}
