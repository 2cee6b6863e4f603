package dev.genlock.harness.bench;

import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.Arrays;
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
   */
  List<int[]> assignClients(int clientCount, int maxLoopCount) {
    int[] own = IntStream.iterate(index, i -> i < clientCount, i -> i + count).toArray();
    int clientsPerLoop = Math.ceilDiv(own.length, maxLoopCount);
    List<int[]> groups = new ArrayList<>();
    for (int from = 0; from < own.length; from += clientsPerLoop) {
      groups.add(Arrays.copyOfRange(own, from, Math.min(own.length, from + clientsPerLoop)));
    }
    return groups;
  }
}
