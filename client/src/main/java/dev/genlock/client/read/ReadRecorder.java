package dev.genlock.client.read;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.control.ReadStatistics;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Counts one reader's calls between two reports. Statuses are counted in a sample of the vectors,
 * whose stride grows with their number; see journal/read-statistics.md. Loop only.
 */
final class ReadRecorder {
  private static final int SAMPLES_PER_STRIDE = 32;
  private static final int PRESENT = FeatureStatus.PRESENT.ordinal();

  private final int[] latencyCounts = new int[ReadStatistics.LATENCY_BUCKET_COUNT];
  private final Map<GenerationName, long[]> statusCounts = new HashMap<>();

  /** The arrays of {@link #statusCounts}, by a key that is cheaper to hash and compare. */
  private final IdentityHashMap<ViewDecoder, long[]> countsByDecoder = new IdentityHashMap<>(8);

  private long failureCount;
  private long vectorCount;

  /** The number of the next sampled vector, which stands for {@link #stride} of them. */
  private long nextSample;

  private long stride = 1;
  private int sampleCount;

  void recordFailure() {
    failureCount++;
  }

  void recordSuccess(ReadCall call, RoutePlan plan, byte[] rowStatuses, long latencyNanos) {
    latencyCounts[ReadStatistics.computeLatencyBucket(latencyNanos)]++;
    long firstVector = vectorCount;
    vectorCount += call.vectorCount;
    while (nextSample < vectorCount) {
      int vectorIndex = (int) (nextSample - firstVector);
      countStatuses(call, plan.featureDecoders, plan.featureColumns, rowStatuses, vectorIndex);
      countStatuses(call, plan.inputDecoders, plan.inputColumns, rowStatuses, vectorIndex);
      nextSample += stride;
      if (++sampleCount % SAMPLES_PER_STRIDE == 0) {
        // An odd stride visits every position of batches whose size is a power of two.
        stride = 2 * stride + 1;
      }
    }
  }

  ReadStatistics toStatistics() {
    Map<Integer, Long> latencies = new HashMap<>();
    for (int index = 0; index < latencyCounts.length; index++) {
      if (latencyCounts[index] > 0) {
        latencies.put(index, (long) latencyCounts[index]);
      }
    }
    Map<String, List<Long>> statuses = new HashMap<>();
    statusCounts.forEach(
        (view, counts) -> statuses.put(view.toString(), Arrays.stream(counts).boxed().toList()));
    return new ReadStatistics(failureCount, vectorCount, latencies, statuses);
  }

  @SuppressWarnings("ReferenceEquality") // The features of a view share their decoder.
  private void countStatuses(
      ReadCall call, ViewDecoder[] decoders, int[] columns, byte[] rowStatuses, int vectorIndex) {
    for (int feature = 0; feature < decoders.length; ) {
      ViewDecoder decoder = decoders[feature];
      if (decoder.groupIndex >= call.binding.plan.groups.length) {
        // A request view is not evaluated yet. Its inputs are counted instead.
        feature++;
        continue;
      }
      long[] counts = countsByDecoder.get(decoder);
      if (counts == null) {
        counts =
            statusCounts.computeIfAbsent(
                decoder.name, name -> new long[ReadStatistics.STATUS_COUNT]);
        countsByDecoder.put(decoder, counts);
      }
      KeyLookup lookup = call.lookupsByVector[decoder.groupIndex * call.vectorCount + vectorIndex];
      byte[] reply = Objects.requireNonNull(lookup.reply);
      int rowIndex = lookup.firstRowIndex + decoder.indexInGroup;
      int first = feature;
      do {
        feature++;
      } while (feature < decoders.length && decoders[feature] == decoder);
      int offset = call.rowOffsets[rowIndex];
      if (rowStatuses[rowIndex] != PRESENT || !decoder.layout.hasNull(reply, offset)) {
        counts[rowStatuses[rowIndex]] += stride * (feature - first);
        continue;
      }
      for (int index = first; index < feature; index++) {
        counts[decoder.layout.getStatus(reply, offset, columns[index]).ordinal()] += stride;
      }
    }
  }
}
