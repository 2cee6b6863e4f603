package dev.genlock.harness.bench;

import dev.genlock.core.error.GenlockException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of {@code count} load processes, among which the clients are divided in turn.
 *
 * @param writerCount the leading workers that only write, while the others only read; 0 if every
 *     worker does both
 */
public record WorkerShare(int index, int count, int writerCount) {
  public static final WorkerShare ALL = new WorkerShare(0, 1, 0);

  public WorkerShare {
    if (index < 0 || index >= count || writerCount < 0 || writerCount >= count) {
      throw GenlockException.invalidArgument(
          "worker index %d and writer count %d must be at least 0 and below the worker count %d"
              .formatted(index, writerCount, count));
    }
  }

  List<int[]> assignReadClients(int clientCount, int maxLoopCount) {
    return index < writerCount
        ? List.of()
        : assignClients(index - writerCount, count - writerCount, clientCount, maxLoopCount);
  }

  List<int[]> assignWriteClients(int clientCount, int maxLoopCount) {
    int stride = writerCount == 0 ? count : writerCount;
    return index < stride ? assignClients(index, stride, clientCount, maxLoopCount) : List.of();
  }

  /**
   * Divides this worker's clients as evenly as possible among at most {@code maxLoopCount} loops.
   * The last clients serve the most deployments and cost the most, so they are assigned first, in
   * alternating directions.
   */
  private static List<int[]> assignClients(
      int first, int stride, int clientCount, int maxLoopCount) {
    int[] own = IntStream.iterate(first, i -> i < clientCount, i -> i + stride).toArray();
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

  static int getLoopIndex(int rank, int loopCount) {
    return rank / loopCount % 2 == 0 ? rank % loopCount : loopCount - 1 - rank % loopCount;
  }
}
