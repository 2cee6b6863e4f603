package dev.genlock.protocol.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.ToIntFunction;

/** Divides a list among messages. A batch ends with the first element that reaches its weight. */
public final class Batches {
  private Batches() {}

  /** Removes the first batch from {@code queue}. */
  public static <T> List<T> takeBatch(Queue<T> queue, ToIntFunction<T> getWeight, int maxWeight) {
    List<T> batch = new ArrayList<>();
    for (long weight = 0; weight < maxWeight && !queue.isEmpty(); ) {
      T element = queue.remove();
      weight += getWeight.applyAsInt(element);
      batch.add(element);
    }
    return batch;
  }
}
