package dev.genlock.client.read;

import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RowLayout;
import dev.genlock.protocol.control.MissingValueCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts every value that one reader gets from some of its key groups, or from its request views,
 * while a promotion is watched. A row without nulls costs one look at its null bitmap. Thread-safe,
 * because callers' threads compute the request views.
 */
final class MissingValueCounter {
  private static final int PRESENT = FeatureStatus.PRESENT.ordinal();

  /**
   * The selected features of one view: their columns in replies, and their indexes in the manifest.
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record View(ViewDecoder decoder, int[] columns, int[] manifestIndexes) {}

  private final List<View> views = new ArrayList<>();
  private final long watchEpoch;
  private long[] missingCounts;
  private long countedVectorCount;

  /** {@code includesGroup} selects among the indexes of {@link RoutePlan#decoders}. */
  MissingValueCounter(RoutePlan plan, long watchEpoch, IntPredicate includesGroup) {
    this.watchEpoch = watchEpoch;
    Map<ManifestFeature, Integer> manifestIndexes = new HashMap<>();
    plan.readPlan
        .manifest
        .features()
        .forEach(feature -> manifestIndexes.put(feature, manifestIndexes.size()));
    missingCounts = new long[manifestIndexes.size()];
    Map<ViewDecoder, List<Integer>> featuresByView = new LinkedHashMap<>();
    for (int index = 0; index < plan.featureDecoders.length; index++) {
      if (includesGroup.test(plan.featureDecoders[index].groupIndex)) {
        featuresByView
            .computeIfAbsent(plan.featureDecoders[index], decoder -> new ArrayList<>())
            .add(index);
      }
    }
    featuresByView.forEach(
        (decoder, indexes) ->
            views.add(
                new View(
                    decoder,
                    indexes.stream().mapToInt(index -> plan.featureColumns[index]).toArray(),
                    indexes.stream()
                        .map(plan.readPlan.features::get)
                        .map(
                            feature ->
                                new ManifestFeature(
                                    feature.alias(), feature.view(), feature.name()))
                        .mapToInt(feature -> Objects.requireNonNull(manifestIndexes.get(feature)))
                        .toArray())));
  }

  /** The arrays are those of a {@link ReadCall}, or of its {@link RequestRows}. */
  synchronized void countVectors(
      int vectorCount, KeyLookup[] lookupsByVector, int[] rowOffsets, byte[] rowStatuses) {
    countedVectorCount += vectorCount;
    for (View view : views) {
      RowLayout layout = view.decoder.layout;
      for (int vector = 0; vector < vectorCount; vector++) {
        KeyLookup lookup = lookupsByVector[view.decoder.groupIndex * vectorCount + vector];
        byte[] reply = Objects.requireNonNull(lookup.reply);
        int rowIndex = lookup.firstRowIndex + view.decoder.indexInGroup;
        boolean isRowMissing = rowStatuses[rowIndex] != PRESENT;
        if (isRowMissing || layout.hasNull(reply, rowOffsets[rowIndex])) {
          for (int index = 0; index < view.columns.length; index++) {
            if (isRowMissing || layout.isNull(reply, rowOffsets[rowIndex], view.columns[index])) {
              missingCounts[view.manifestIndexes[index]]++;
            }
          }
        }
      }
    }
  }

  /** Returns the counts since the last call, or null if there are none. */
  synchronized @Nullable MissingValueCounts takeCounts() {
    if (countedVectorCount == 0) {
      return null;
    }
    long[] valueCounts = new long[missingCounts.length];
    for (View view : views) {
      for (int index : view.manifestIndexes) {
        valueCounts[index] += countedVectorCount;
      }
    }
    MissingValueCounts counts = new MissingValueCounts(watchEpoch, valueCounts, missingCounts);
    missingCounts = new long[missingCounts.length];
    countedVectorCount = 0;
    return counts;
  }
}
