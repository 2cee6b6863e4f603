package dev.genlock.aggregate;

import java.util.List;

/**
 * Several kernels as one, so that the accumulators of a view that share a step also share one
 * summary and its cache lines. Each is a <i>lane</i>, and an event has one of {@link Event#lanes}
 * for each. The state is the number of events, and then each lane's number of errors and state.
 */
final class CompositeKernel extends WordKernel {
  static final int MAX_WORD_COUNT = 64;

  private final Accumulator[] accumulators;
  private final WordKernel[] kernels;

  /** The offset of each lane's number of errors, which its state follows. */
  private final int[] offsets;

  CompositeKernel(List<Accumulator> lanes) {
    super(countWords(lanes));
    accumulators = lanes.toArray(Accumulator[]::new);
    kernels = lanes.stream().map(Accumulator::getKernel).toArray(WordKernel[]::new);
    offsets = new int[kernels.length];
    for (int lane = 0; lane < offsets.length; lane++) {
      offsets[lane] = countWords(lanes.subList(0, lane));
    }
  }

  static int countWords(List<Accumulator> lanes) {
    return 1 + lanes.stream().mapToInt(lane -> 1 + lane.getKernel().wordCount).sum();
  }

  @Override
  void add(long[] words, int offset, Event event) {
    words[offset]++;
    for (int lane = 0; lane < kernels.length; lane++) {
      Event input = event.lanes[lane];
      if (input.isSkipped) {
        continue;
      }
      if (accumulators[lane].isValid(input)) {
        kernels[lane].add(words, offset + offsets[lane] + 1, input);
      } else {
        words[offset + offsets[lane]]++;
      }
    }
  }

  @Override
  boolean subtractOneOfSeveral(long[] words, int offset, Event event) {
    words[offset]--;
    boolean isExact = true;
    for (int lane = 0; lane < kernels.length; lane++) {
      Event input = event.lanes[lane];
      if (input.isSkipped) {
        continue;
      }
      if (accumulators[lane].isValid(input)) {
        isExact &= kernels[lane].subtract(words, offset + offsets[lane] + 1, input);
      } else {
        words[offset + offsets[lane]]--;
      }
    }
    return isExact;
  }

  @Override
  void merge(long[] words, int offset, long[] source, int sourceOffset) {
    words[offset] += source[sourceOffset];
    for (int lane = 0; lane < kernels.length; lane++) {
      int laneOffset = offsets[lane];
      words[offset + laneOffset] += source[sourceOffset + laneOffset];
      kernels[lane].merge(words, offset + laneOffset + 1, source, sourceOffset + laneOffset + 1);
    }
  }

  /** Makes {@code output} the state of a kernel that has this one's {@code lanes}, in order. */
  void copyLanes(long[] words, int[] lanes, long[] output) {
    int size = 0;
    output[size++] = words[0];
    for (int lane : lanes) {
      for (int index = 0; index <= kernels[lane].wordCount; index++) {
        output[size++] = words[offsets[lane] + index];
      }
    }
  }

  /** Leaves the state in {@link AggregateResult#stateWords}, for {@link #finishLane}. */
  @Override
  void finish(long[] words, long readMicros, AggregateResult result) {}

  /**
   * Computes {@code result} for one lane of the state that the last read of a summary left in it,
   * together with {@code other}, which has the lane's function.
   */
  void finishLane(int lane, WordState other, long readMicros, AggregateResult result) {
    if (result.stateWords[offsets[lane]] != 0 || other.hasError) {
      result.setError();
      return;
    }
    WordKernel kernel = kernels[lane];
    for (int index = 0; index < kernel.wordCount; index++) {
      result.laneWords[index] = result.stateWords[offsets[lane] + 1 + index];
    }
    if (other.eventCount > 0) {
      kernel.merge(result.laneWords, 0, other.words, 0);
    }
    kernel.finish(result.laneWords, readMicros, result);
  }
}
