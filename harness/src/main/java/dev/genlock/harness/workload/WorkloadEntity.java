package dev.genlock.harness.workload;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.KeyCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/** One entity of a workload, which is also one keyspace. */
public record WorkloadEntity(int index, String name, WorkloadSpec.Entity spec, KeyType keyType) {
  private static final int REGION_COUNT = 100;

  /** Returns the definition of each part of the key. */
  public List<EntityDefinition> createDefinitions() {
    EntityDefinition id =
        new EntityDefinition(
            name, name + "_id", keyType == KeyType.INT64 ? ValueType.INT64 : ValueType.STRING);
    return keyType == KeyType.COMPOSITE
        ? List.of(id, new EntityDefinition(name + "_region", name + "_region", ValueType.INT64))
        : List.of(id);
  }

  public Object getKeyPart(long key, int partIndex) {
    if (partIndex > 0) {
      return key % REGION_COUNT;
    }
    return keyType == KeyType.INT64 ? (Object) key : formatKey(key);
  }

  public String formatKey(long key) {
    return name + "-" + key;
  }

  public Map<String, Object> createKeyFields(long key) {
    List<EntityDefinition> parts = createDefinitions();
    Map<String, Object> fields = new HashMap<>();
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      fields.put(parts.get(partIndex).key(), getKeyPart(key, partIndex));
    }
    return fields;
  }

  /** Returns a function from a key's number to its stored form. */
  public LongFunction<byte[]> createKeyEncoder() {
    KeyCodec codec = KeyCodec.of(createDefinitions());
    return keyType == KeyType.INT64
        ? KeyCodec::encodeInt64
        : key -> codec.encode(createKeyFields(key));
  }
}
