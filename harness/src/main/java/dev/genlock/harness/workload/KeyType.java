package dev.genlock.harness.workload;

import com.fasterxml.jackson.annotation.JsonProperty;

/** How a workload's key numbers appear as entity keys. */
public enum KeyType {
  @JsonProperty("int64")
  INT64,
  /** The entity's name, a hyphen and the number. */
  @JsonProperty("string")
  STRING,
  /** That string, and an int64 region. */
  @JsonProperty("composite")
  COMPOSITE
}
