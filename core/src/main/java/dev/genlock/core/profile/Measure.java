package dev.genlock.core.profile;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.RowLayout;
import java.util.List;
import java.util.Objects;

/** How a value becomes a number. */
public enum Measure {
  VALUE("value"),
  MEAN_MAGNITUDE("mean magnitude"),
  EPOCH_SECONDS("epoch seconds"),
  BYTES("bytes");

  public final String label;

  Measure(String label) {
    this.label = label;
  }

  public static Measure forType(ValueType type) {
    return switch (type) {
      case BOOL, INT32, INT64, FLOAT32, FLOAT64 -> VALUE;
      case LIST_INT32, LIST_INT64, LIST_FLOAT32, LIST_FLOAT64 -> MEAN_MAGNITUDE;
      case TIMESTAMP -> EPOCH_SECONDS;
      case STRING, BYTES, LIST_BOOL, LIST_STRING, LIST_BYTES, LIST_TIMESTAMP -> BYTES;
    };
  }

  /** Returns the number for a {@code column} that has a value in the row at {@code offset}. */
  public static double measureValue(RowLayout layout, byte[] row, int offset, int column) {
    return switch (forType(layout.getType(column))) {
      case VALUE ->
          layout.getType(column) == ValueType.BOOL
              ? (layout.getBoolean(row, offset, column) ? 1 : 0)
              : ((Number) Objects.requireNonNull(layout.getValue(row, offset, column)))
                  .doubleValue();
      case MEAN_MAGNITUDE ->
          ((List<?>) Objects.requireNonNull(layout.getValue(row, offset, column)))
              .stream()
                  .mapToDouble(element -> Math.abs(((Number) element).doubleValue()))
                  .average()
                  .orElse(0);
      case EPOCH_SECONDS -> layout.getLong(row, offset, column) / 1e6;
      case BYTES -> layout.getVariableLength(row, offset, column);
    };
  }
}
