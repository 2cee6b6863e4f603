package dev.genlock.harness.workload;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.ValueType;

/** One entity of a workload, which is also one keyspace. */
public record WorkloadEntity(int index, String name, WorkloadSpec.Entity spec) {
  public String getKeyField() {
    return name + "_id";
  }

  public EntityDefinition createDefinition() {
    return new EntityDefinition(name, getKeyField(), ValueType.INT64);
  }
}
