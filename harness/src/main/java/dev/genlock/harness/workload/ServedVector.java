package dev.genlock.harness.workload;

import dev.genlock.client.FeatureVector;
import dev.genlock.core.row.FeatureStatus;

/** The accessors of {@link FeatureVector} that checks use, so that a peer's answers fit too. */
public interface ServedVector {

  FeatureStatus getStatus(int featureIndex);

  int getGeneration(int featureIndex);

  long getEventTimeMicros(int featureIndex);

  String getString(int featureIndex);

  float[] getFloats(int featureIndex);

  /** A vector from the Java client. */
  record FromClient(FeatureVector vector) implements ServedVector {

    @Override
    public FeatureStatus getStatus(int featureIndex) {
      return vector.getStatus(featureIndex);
    }

    @Override
    public int getGeneration(int featureIndex) {
      return vector.getGeneration(featureIndex);
    }

    @Override
    public long getEventTimeMicros(int featureIndex) {
      return vector.getEventTimeMicros(featureIndex);
    }

    @Override
    public String getString(int featureIndex) {
      return vector.getString(featureIndex);
    }

    @Override
    public float[] getFloats(int featureIndex) {
      return vector.getFloats(featureIndex);
    }
  }
}
