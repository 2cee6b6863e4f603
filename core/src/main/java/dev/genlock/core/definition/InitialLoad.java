package dev.genlock.core.definition;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Whether a source generation needs a sealed load before it is complete. */
public enum InitialLoad {
  /** The source generation is complete once a load is sealed. */
  @JsonProperty("required")
  REQUIRED,
  /** The source generation is complete when it is empty. */
  @JsonProperty("none")
  NONE
}
