package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import java.util.List;

/**
 * The part of a {@link SourceProgress} that distinguishes the origins of its rows.
 *
 * @param pushMicros the last progress by a push, to this generation or one that feeds it
 * @param directWriteMicros the last write of any kind that named this generation
 * @param retentionChangeMicros when a retention that may have removed rows was last lengthened
 * @param oldestLoadMicros the earliest as-of time, or else newest event time, of any load
 */
public record Deliveries(
    List<InputState> inputs,
    long pushMicros,
    long directWriteMicros,
    ComparisonState comparison,
    long retentionChangeMicros,
    long oldestLoadMicros) {
  public static final Deliveries EMPTY =
      new Deliveries(List.of(), NONE, NONE, ComparisonState.EMPTY, NONE, NONE);

  Deliveries withInputs(List<InputState> newInputs) {
    return new Deliveries(
        newInputs,
        pushMicros,
        directWriteMicros,
        comparison,
        retentionChangeMicros,
        oldestLoadMicros);
  }

  Deliveries withPush(long timeMicros) {
    return new Deliveries(
        inputs,
        Math.max(pushMicros, timeMicros),
        directWriteMicros,
        comparison,
        retentionChangeMicros,
        oldestLoadMicros);
  }

  Deliveries withDirectWrite(long timeMicros) {
    return new Deliveries(
        inputs,
        pushMicros,
        Math.max(directWriteMicros, timeMicros),
        comparison,
        retentionChangeMicros,
        oldestLoadMicros);
  }

  Deliveries withComparison(ComparisonState newComparison) {
    return new Deliveries(
        inputs,
        pushMicros,
        directWriteMicros,
        newComparison,
        retentionChangeMicros,
        oldestLoadMicros);
  }

  Deliveries withRetentionChange(long timeMicros) {
    return new Deliveries(
        inputs, pushMicros, directWriteMicros, comparison, timeMicros, oldestLoadMicros);
  }

  Deliveries withLoad(long dataMicros) {
    return dataMicros == NONE || (oldestLoadMicros != NONE && oldestLoadMicros <= dataMicros)
        ? this
        : new Deliveries(
            inputs, pushMicros, directWriteMicros, comparison, retentionChangeMicros, dataMicros);
  }

  /** Returns whether all streamed rows after a time came from partitions that are still read. */
  boolean hasOnlyPartitionsAfter(long timeMicros) {
    return pushMicros <= timeMicros
        && inputs.stream().anyMatch(input -> input.positions() != null && !input.ended())
        && inputs.stream()
            .filter(input -> input.checkpointMicros() > timeMicros)
            .allMatch(input -> input.positions() != null && !input.ended());
  }
}
