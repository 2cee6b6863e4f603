package dev.genlock.harness.valkey;

import dev.genlock.core.row.NumberDecoder;
import dev.genlock.harness.workload.ServedBatch;
import dev.genlock.harness.workload.ServedVector;

/**
 * Several {@link PackedVector}s. As in the Java client, consecutive ones decode a shared row once.
 */
public final class PackedBatch implements ServedBatch {
  private final PackedVector.Layout layout;
  private final byte[][][] rows;

  /** {@code rows} holds, for each vector, the row of each view or null for none. */
  public PackedBatch(PackedVector.Layout layout, byte[][][] rows) {
    this.layout = layout;
    this.rows = rows;
  }

  @Override
  public int getFeatureCount() {
    return layout.columns.length;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void copyTo(double[] values, boolean[] valid) {
    for (int vectorIndex = 0; vectorIndex < rows.length; vectorIndex++) {
      int offset = vectorIndex * getFeatureCount();
      if (vectorIndex > 0) {
        NumberDecoder.copyPreviousVector(vectorIndex, getFeatureCount(), values, null, valid);
      }
      for (int viewIndex = 0; viewIndex < layout.decoders.length; viewIndex++) {
        byte[] row = rows[vectorIndex][viewIndex];
        if (vectorIndex > 0 && row == rows[vectorIndex - 1][viewIndex]) {
          continue;
        }
        if (row == null) {
          layout.decoders[viewIndex].clearNumbers(values, null, valid, offset);
        } else {
          layout.decoders[viewIndex].copyNumbers(row, 0, values, null, valid, offset);
        }
      }
    }
  }

  @Override
  public ServedVector getVector(int vectorIndex) {
    return new PackedVector(layout, rows[vectorIndex]);
  }
}
