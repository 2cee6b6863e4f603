package dev.genlock.gateway.feast;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureInfo;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.KeyBatch;
import dev.genlock.client.KeyColumn;
import dev.genlock.client.RequestField;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.gateway.feast.proto.FieldStatus;
import dev.genlock.gateway.read.ReadLimits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The keys of one Feast read, and the parts of its response that HTTP and gRPC share. */
final class FeastRead {
  /** The key that Feast's clients send for a view without entities. */
  private final FeastSelection selection;

  private final KeyBatch keys;
  private final Map<String, List<?>> echoedKeys = new LinkedHashMap<>();

  /**
   * As in Feast, request fields are columns of {@code entities} or of {@code requestContext}, and
   * other columns are ignored.
   *
   * @param reserveMemory receives the estimated bytes of the response before any are allocated
   */
  FeastRead(
      FeastSelection selection,
      Map<String, ? extends List<?>> entities,
      Map<String, ? extends List<?>> requestContext,
      LongConsumer reserveMemory) {
    this.selection = selection;
    FeatureReader reader = selection.reader();
    int rowCount =
        !entities.isEmpty()
            ? countRows("entities", entities)
            : reader.getRequestFields().isEmpty() || requestContext.isEmpty()
                ? 1
                : countRows("request_context", requestContext);
    reserveMemory.accept(ReadLimits.estimateReplyBytes(rowCount, reader.countValuesPerVector()));
    keys = reader.createKeyBatch(rowCount);
    for (int column = 0; column < reader.getKeyColumns().size(); column++) {
      KeyColumn key = reader.getKeyColumns().get(column);
      List<?> values = entities.get(key.name());
      if (values == null) {
        throw invalidArgument(
            "key %s is missing; entities has %s"
                .formatted(key.name(), formatValue(entities.keySet())));
      }
      echoedKeys.put(key.name(), convertKeys(column, values));
    }
    for (RequestField field : reader.getRequestFields()) {
      String name = field.name();
      if (entities.containsKey(name) && requestContext.containsKey(name)) {
        throw invalidArgument(
            "request field %s is in both entities and request_context; remove one".formatted(name));
      }
      setRequestField(
          name, entities.containsKey(name) ? entities.get(name) : requestContext.get(name));
    }
    if (echoedKeys.isEmpty() && entities.containsKey(FeastFrame.DUMMY_KEY)) {
      echoedKeys.put(FeastFrame.DUMMY_KEY, Collections.nCopies(keys.getVectorCount(), ""));
    }
  }

  /** Returns the length that all {@code columns} of the request's {@code field} must have. */
  static int countRows(String field, Map<String, ? extends List<?>> columns) {
    int rowCount = columns.isEmpty() ? 0 : columns.values().iterator().next().size();
    columns.forEach(
        (name, values) -> {
          if (values.size() != rowCount) {
            throw invalidArgument(
                "column %s of %s has %d values, but the first column has %d"
                    .formatted(formatValue(name), field, values.size(), rowCount));
          }
        });
    return rowCount;
  }

  /** Refuses a request for more than the newest row. Feast's default length is 0 or 1. */
  static void checkNoSequence(int length, int offset) {
    if ((length != 0 && length != 1) || offset != 0) {
      throw invalidArgument(
          "sequence_length is %d and sequence_offset is %d; expected 1 and 0, as a key has one row"
              .formatted(length, offset));
    }
  }

  static FieldStatus convertStatus(FeatureStatus status) {
    return switch (status) {
      case PRESENT -> FieldStatus.PRESENT;
      case NULL -> FieldStatus.NULL_VALUE;
      case NOT_FOUND -> FieldStatus.NOT_FOUND;
      case STALE -> FieldStatus.OUTSIDE_MAX_AGE;
      case TRANSFORM_ERROR, INCOMPLETE -> FieldStatus.INVALID;
    };
  }

  private void setRequestField(String name, @Nullable List<?> values) {
    if (values == null) {
      throw invalidArgument(
          "request field " + name + " is missing from entities and request_context");
    } else if (values.size() == 1) {
      keys.setRequestField(name, values.getFirst());
      return;
    } else if (values.size() != keys.getVectorCount()) {
      throw invalidArgument(
          "request field %s has %d values; expected 1 or %d"
              .formatted(name, values.size(), keys.getVectorCount()));
    }
    for (int index = 0; index < values.size(); index++) {
      try {
        keys.setRequestField(index, name, values.get(index));
      } catch (GenlockException e) {
        throw e.withContext("entities[" + index + "]");
      }
    }
  }

  private List<Object> convertKeys(int column, List<?> values) {
    List<Object> converted = new ArrayList<>(values.size());
    for (Object value : values) {
      int index = converted.size();
      try {
        converted.add(keys.set(index, column, value).getValue(index, column));
      } catch (GenlockException e) {
        throw e.withContext("entities[" + index + "]");
      }
    }
    return converted;
  }

  FeatureReader getReader() {
    return selection.reader();
  }

  KeyBatch getKeys() {
    return keys;
  }

  /** Returns the key columns in their declared types. They precede the features in a response. */
  Map<String, List<?>> getEchoedKeys() {
    return echoedKeys;
  }

  FeastSelection getSelection() {
    return selection;
  }

  /** Returns the name and generation of each view binding of {@code batch}. Names can repeat. */
  static Collection<Map.Entry<String, Integer>> getGenerations(FeatureBatch batch) {
    Map<List<String>, Map.Entry<String, Integer>> generations = new LinkedHashMap<>();
    for (int i = 0; i < batch.getFeatureCount(); i++) {
      FeatureInfo feature = batch.getFeatures().get(i);
      String name = FeastSelection.getViewName(feature);
      generations.put(List.of(name, feature.view()), Map.entry(name, batch.getGeneration(i)));
    }
    return generations.values();
  }
}
