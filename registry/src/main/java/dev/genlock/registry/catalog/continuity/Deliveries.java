package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.List;

/**
 * The part of a {@link SourceProgress} that distinguishes the origins of its rows.
 *
 * @param pushMicros the last progress by a push, to this generation or one that feeds it
 * @param directWriteMicros the last write of any kind that named this generation
 * @param retentionChangeMicros when a retention that may have removed rows was last lengthened
 * @param oldestLoadMicros the earliest as-of time, or else newest event time, of any load
 * @param oldestMergeMicros likewise, of the merge loads, which no data rollback undoes
 * @param initialMergeMicros the date of the merge load that has every earlier update
 * @param statesAsOf whether the first load or a replace load has stated its as-of time
 * @param unpositionedStartMicros the first progress of the first stream, if that has no positions
 * @param coveredWithoutInputs the periods whose updates came from pushes, merge loads or evicted
 *     inputs. A load counts at its date, not at its seal.
 * @param evictedWriters the oldest first
 */
public record Deliveries(
    List<InputState> inputs,
    long pushMicros,
    long directWriteMicros,
    ComparisonState comparison,
    long retentionChangeMicros,
    long oldestLoadMicros,
    long oldestMergeMicros,
    long initialMergeMicros,
    boolean statesAsOf,
    long unpositionedStartMicros,
    List<Interval> coveredWithoutInputs,
    List<EvictedWriter> evictedWriters) {
  public static final Deliveries EMPTY =
      new Deliveries(
          List.of(),
          NONE,
          NONE,
          ComparisonState.EMPTY,
          NONE,
          NONE,
          NONE,
          NONE,
          false,
          NONE,
          List.of(),
          List.of());

  Deliveries withInputs(List<InputState> newInputs, List<EvictedWriter> newEvictedWriters) {
    return new Deliveries(
        newInputs,
        pushMicros,
        directWriteMicros,
        comparison,
        retentionChangeMicros,
        oldestLoadMicros,
        oldestMergeMicros,
        initialMergeMicros,
        statesAsOf,
        unpositionedStartMicros,
        coveredWithoutInputs,
        newEvictedWriters);
  }

  Deliveries withPush(long timeMicros) {
    return new Deliveries(
        inputs,
        Math.max(pushMicros, timeMicros),
        directWriteMicros,
        comparison,
        retentionChangeMicros,
        oldestLoadMicros,
        oldestMergeMicros,
        initialMergeMicros,
        statesAsOf,
        unpositionedStartMicros,
        coveredWithoutInputs,
        evictedWriters);
  }

  Deliveries withDirectWrite(long timeMicros) {
    return new Deliveries(
        inputs,
        pushMicros,
        Math.max(directWriteMicros, timeMicros),
        comparison,
        retentionChangeMicros,
        oldestLoadMicros,
        oldestMergeMicros,
        initialMergeMicros,
        statesAsOf,
        unpositionedStartMicros,
        coveredWithoutInputs,
        evictedWriters);
  }

  Deliveries withComparison(ComparisonState newComparison) {
    return new Deliveries(
        inputs,
        pushMicros,
        directWriteMicros,
        newComparison,
        retentionChangeMicros,
        oldestLoadMicros,
        oldestMergeMicros,
        initialMergeMicros,
        statesAsOf,
        unpositionedStartMicros,
        coveredWithoutInputs,
        evictedWriters);
  }

  Deliveries withRetentionChange(long timeMicros) {
    return new Deliveries(
        inputs,
        pushMicros,
        directWriteMicros,
        comparison,
        timeMicros,
        oldestLoadMicros,
        oldestMergeMicros,
        initialMergeMicros,
        statesAsOf,
        unpositionedStartMicros,
        coveredWithoutInputs,
        evictedWriters);
  }

  Deliveries withLoad(long dataMicros, boolean isFull) {
    return new Deliveries(
        inputs,
        pushMicros,
        directWriteMicros,
        comparison,
        retentionChangeMicros,
        findEarlierMicros(oldestLoadMicros, dataMicros),
        isFull ? oldestMergeMicros : findEarlierMicros(oldestMergeMicros, dataMicros),
        initialMergeMicros,
        statesAsOf,
        unpositionedStartMicros,
        coveredWithoutInputs,
        evictedWriters);
  }

  private static long findEarlierMicros(long firstMicros, long secondMicros) {
    return firstMicros == NONE || secondMicros == NONE
        ? Math.max(firstMicros, secondMicros)
        : Math.min(firstMicros, secondMicros);
  }

  Deliveries withInitialMerge(long dateMicros) {
    return new Deliveries(
        inputs,
        pushMicros,
        directWriteMicros,
        comparison,
        retentionChangeMicros,
        oldestLoadMicros,
        oldestMergeMicros,
        dateMicros,
        statesAsOf,
        unpositionedStartMicros,
        coveredWithoutInputs,
        evictedWriters);
  }

  Deliveries withStatesAsOf(boolean newStatesAsOf) {
    return new Deliveries(
        inputs,
        pushMicros,
        directWriteMicros,
        comparison,
        retentionChangeMicros,
        oldestLoadMicros,
        oldestMergeMicros,
        initialMergeMicros,
        newStatesAsOf,
        unpositionedStartMicros,
        coveredWithoutInputs,
        evictedWriters);
  }

  /** Returns whether all streamed rows after a time came from partitions that are still read. */
  boolean hasOnlyPartitionsAfter(long timeMicros) {
    return pushMicros <= timeMicros
        && inputs.stream().anyMatch(input -> input.positions() != null && !input.ended())
        && inputs.stream()
            .filter(input -> input.checkpointMicros() > timeMicros)
            .allMatch(input -> input.positions() != null && !input.ended());
  }

  Deliveries withUnpositionedStart(long timeMicros) {
    return new Deliveries(
        inputs,
        pushMicros,
        directWriteMicros,
        comparison,
        retentionChangeMicros,
        oldestLoadMicros,
        oldestMergeMicros,
        initialMergeMicros,
        statesAsOf,
        timeMicros,
        coveredWithoutInputs,
        evictedWriters);
  }

  Deliveries withCoveredWithoutInputs(List<Interval> intervals) {
    return new Deliveries(
        inputs,
        pushMicros,
        directWriteMicros,
        comparison,
        retentionChangeMicros,
        oldestLoadMicros,
        oldestMergeMicros,
        initialMergeMicros,
        statesAsOf,
        unpositionedStartMicros,
        intervals,
        evictedWriters);
  }
}
