package dev.genlock.harness.bench;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.KeyBatch;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.harness.workload.EventWorkload;
import dev.genlock.harness.workload.KeyType;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadEntity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The reusable key batches of one reader. Not thread-safe. */
final class ReaderKeys {
  private record Column(WorkloadEntity entity, int partIndex) {}

  private final Column[] columns;
  private final @Nullable EventWorkload events;
  private final KeyBatch singleBatch;
  private final KeyBatch fullBatch;

  ReaderKeys(Workload workload, FeatureReader reader) {
    events = workload.findEvents();
    Map<String, Column> columnsByName = new HashMap<>();
    for (WorkloadEntity entity : workload.getEntities()) {
      List<EntityDefinition> parts = entity.createDefinitions();
      for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
        columnsByName.put(parts.get(partIndex).key(), new Column(entity, partIndex));
      }
    }
    columns =
        reader.getKeyColumns().stream()
            .map(column -> columnsByName.get(column.name()))
            .toArray(Column[]::new);
    int vectorCount = workload.getSpec().reads().vectorsPerCall();
    fullBatch = reader.createKeyBatch(vectorCount);
    singleBatch = vectorCount == 1 ? fullBatch : reader.createKeyBatch(1);
  }

  /** Returns the keys of {@code call}, in a batch that the next call overwrites. */
  KeyBatch fillBatch(CheckedRead call) {
    KeyBatch batch = call.getVectorCount() == 1 ? singleBatch : fullBatch;
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      WorkloadEntity entity = columns[columnIndex].entity;
      for (int vectorIndex = 0; vectorIndex < call.getVectorCount(); vectorIndex++) {
        long key = call.getKey(vectorIndex, entity.index());
        if (entity.keyType() == KeyType.INT64) {
          batch.setLong(vectorIndex, columnIndex, key);
        } else {
          batch.set(
              vectorIndex, columnIndex, entity.getKeyPart(key, columns[columnIndex].partIndex));
        }
      }
    }
    for (int index = 0; events != null && index < call.getVectorCount(); index++) {
      long key = call.getKey(index, events.getEntities().getFirst().index());
      batch.setRequestField(index, EventWorkload.REQUEST_FIELD, EventWorkload.getBasket(key));
    }
    return batch;
  }
}
