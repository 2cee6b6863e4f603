package dev.genlock.harness.workload;

import dev.genlock.client.FeatureBatch;

/** The accessors of {@link FeatureBatch} that checks use, so that a peer's answers fit too. */
public interface ServedBatch {
  int getFeatureCount();

  /** Decodes the numbers and bools of all vectors, in row-major order. */
  void copyTo(double[] values, boolean[] valid);

  ServedVector getVector(int vectorIndex);

  /** A batch from the Java client. */
  record FromClient(FeatureBatch batch) implements ServedBatch {
    @Override
    public int getFeatureCount() {
      return batch.getFeatureCount();
    }

    @Override
    public void copyTo(double[] values, boolean[] valid) {
      batch.copyTo(values, valid);
    }

    @Override
    public ServedVector getVector(int vectorIndex) {
      return new ServedVector.FromClient(batch.getVector(vectorIndex));
    }
  }
}
