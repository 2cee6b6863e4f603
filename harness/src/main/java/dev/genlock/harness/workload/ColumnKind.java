package dev.genlock.harness.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.genlock.core.definition.ValueType;

/** The types of generated column, and how a view generation transforms each. */
public enum ColumnKind {
  @JsonProperty("float32")
  FLOAT32(ValueType.FLOAT32, 21, 3),
  @JsonProperty("float64")
  FLOAT64(ValueType.FLOAT64, 48, 16),
  @JsonProperty("int64")
  INT64(ValueType.INT64, 48, 0),
  @JsonProperty("bool")
  BOOL(ValueType.BOOL),
  @JsonProperty("string")
  STRING(ValueType.STRING),
  @JsonProperty("embedding")
  EMBEDDING(ValueType.LIST_FLOAT32);

  private final ValueType type;

  // A number is a signed integer of the hash's upper bits, times a power of two.
  final int hashShift;
  final double scale;

  ColumnKind(ValueType type) {
    this(type, 0, 0);
  }

  ColumnKind(ValueType type, int bitCount, int fractionBitCount) {
    this.type = type;
    hashShift = Long.SIZE - bitCount;
    scale = Math.scalb(1.0, -fractionBitCount);
  }

  boolean isNumber() {
    return hashShift < Long.SIZE;
  }

  ValueType getType() {
    return type;
  }

  /** Returns the CEL expression whose result {@link Oracle} computes without CEL. */
  String formatExpression(String column, int generation) {
    return switch (this) {
      case FLOAT32, FLOAT64 -> column + " + " + generation + ".0";
      case INT64 -> column + " + " + generation;
      case BOOL -> generation % 2 == 1 ? "!" + column : column;
      case STRING -> column + " + '" + Oracle.getSuffix(generation) + "'";
      case EMBEDDING -> column;
    };
  }
}
