package dev.genlock.harness.scenario;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.harness.history.EventCall.AggregateRow;
import dev.genlock.harness.history.EventCall.Grouping;
import dev.genlock.harness.history.EventCall.ReadAggregates;
import dev.genlock.harness.history.EventOracle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Reads the aggregate views. */
final class EventReader {
  private final Caller caller;
  private final String prefix;
  private final Map<GenerationName, CompletableFuture<FeatureReader>> readers = new HashMap<>();

  EventReader(Caller caller, String prefix) {
    this.caller = caller;
    this.prefix = prefix;
  }

  CompletableFuture<?> readRandomKey(int generation) {
    Grouping grouping = caller.pickElement(List.of(Grouping.values()));
    return readKeys(grouping, generation, List.of(caller.pickKey(countKeys(grouping))));
  }

  /** Yields whether every key of {@code grouping}, and one without events, has values. */
  CompletableFuture<Boolean> readAllKeys(Grouping grouping, int generation) {
    return readKeys(
        grouping, generation, LongStream.rangeClosed(0, countKeys(grouping)).boxed().toList());
  }

  private static int countKeys(Grouping grouping) {
    return grouping == Grouping.CUSTOMER ? EventWriter.CUSTOMER_COUNT : EventWriter.ZONE_COUNT;
  }

  private CompletableFuture<Boolean> readKeys(Grouping grouping, int generation, List<Long> keys) {
    return readers
        .computeIfAbsent(
            new GenerationName(EventOracle.formatViewName(prefix, grouping), generation),
            this::openReader)
        .thenCompose(
            reader -> {
              long invokeNanos = caller.clock().getAsLong();
              return reader
                  .getVectorsAsync(
                      keys.stream()
                          .map(key -> Map.of(EventOracle.getKeyField(grouping), key))
                          .toList())
                  .handle(
                      (batch, failure) -> {
                        List<AggregateRow> rows =
                            IntStream.range(0, failure == null ? keys.size() : 0)
                                .mapToObj(
                                    index -> describeRow(keys.get(index), batch.getVector(index)))
                                .toList();
                        caller.recordCall(
                            invokeNanos, new ReadAggregates(grouping, generation, rows), failure);
                        return failure == null
                            && rows.stream().allMatch(row -> row.status() == FeatureStatus.PRESENT);
                      });
            });
  }

  /** A home node with an older image does not know that the generation is READY. */
  private CompletableFuture<FeatureReader> openReader(GenerationName view) {
    return caller.retryCall(
        () -> caller.client().openViewReaderAsync(view.name(), view.number()),
        code ->
            code.isRetryable()
                || code == ErrorCode.NOT_FOUND
                || code == ErrorCode.GENERATION_NOT_READY);
  }

  private static AggregateRow describeRow(long key, FeatureVector vector) {
    List<Long> tags = new ArrayList<>();
    List<String> values = new ArrayList<>();
    for (int index = 0; index < vector.getFeatureCount(); index++) {
      Object value = vector.isPresent(index) ? vector.getValue(index) : vector.getStatus(index);
      if (index < EventOracle.LIST_COUNT && value instanceof List<?> list) {
        list.forEach(tag -> tags.add((Long) tag));
      }
      values.add(String.valueOf(value));
    }
    // All features have one window, so a status that is not the same in all of them is no row's.
    boolean isUniform = values.stream().distinct().count() == 1;
    return new AggregateRow(
        key,
        isUniform ? vector.getStatus(0) : FeatureStatus.PRESENT,
        vector.getEventTimeMicros(0),
        tags,
        values);
  }
}
