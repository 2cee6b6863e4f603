package dev.genlock.client.read;

import dev.genlock.client.connection.NodeLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The attempts in flight, by request id. Ids ascend and skip occupied slots, so a lookup is one
 * array access, and a late reply cannot match another attempt until 2^32 ids have been issued.
 */
final class ReadAttemptTable {
  private static final int MIN_CAPACITY = 16;

  private @Nullable ReadAttempt[] slots = new ReadAttempt[MIN_CAPACITY];
  private int size;

  /** A slowly decaying maximum of {@link #size}. */
  private int peakSize;

  private int lastRequestId;

  int size() {
    return size;
  }

  /** Adds {@code attempt} and assigns its request id. */
  void add(ReadAttempt attempt) {
    if (2 * size >= slots.length) {
      // Ids that differ in their low bits still do with one more bit, so none collide.
      resize(2 * slots.length);
    }
    int mask = slots.length - 1;
    do {
      lastRequestId++;
    } while (slots[lastRequestId & mask] != null);
    attempt.requestId = lastRequestId;
    slots[lastRequestId & mask] = attempt;
    peakSize = Math.max(peakSize, ++size);
    attempt.link.cost.addInFlightReads(1);
  }

  /** Removes and returns the attempt that {@code link} was sent under this id, or null. */
  @Nullable ReadAttempt remove(int requestId, NodeLink link) {
    int index = requestId & (slots.length - 1);
    ReadAttempt attempt = slots[index];
    if (attempt == null || attempt.requestId != requestId || attempt.link != link) {
      return null;
    }
    slots[index] = null;
    size--;
    link.cost.addInFlightReads(-1);
    return attempt;
  }

  List<ReadAttempt> listMatching(Predicate<ReadAttempt> filter) {
    List<ReadAttempt> matches = new ArrayList<>();
    for (ReadAttempt attempt : slots) {
      if (attempt != null && filter.test(attempt)) {
        matches.add(attempt);
      }
    }
    return matches;
  }

  /** Releases the capacity that a burst left behind, which every scan would pay for. */
  void shrinkIfSparse() {
    int half = slots.length / 2;
    if (half < MIN_CAPACITY || peakSize > half / 4) {
      peakSize -= (peakSize - size + 15) / 16;
      return;
    }
    for (int index = 0; index < half; index++) {
      if (slots[index] != null && slots[half + index] != null) {
        return;
      }
    }
    resize(half);
  }

  private void resize(int capacity) {
    List<ReadAttempt> attempts = listMatching(unused -> true);
    slots = new ReadAttempt[capacity];
    attempts.forEach(existing -> slots[existing.requestId & (capacity - 1)] = existing);
  }
}
