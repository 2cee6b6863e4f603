package dev.genlock.harness.bench;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.ReadCallback;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.workload.ServedVector;
import dev.genlock.harness.workload.VectorChecker;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.transport.EventLoop;
import java.util.List;
import java.util.function.IntFunction;

/** The keys of one read, and the check of its answer. Used only on the loop that created it. */
public final class CheckedRead implements ReadCallback, VectorChecker.Request {
  private static final int[] NO_GENERATIONS = new int[0];

  private final PoissonDriver.Call call;
  private final EventLoop loop;
  private final VectorChecker checker;
  private final WorkloadDeployment deployment;
  private final int vectorCount;
  private final int entityCount;
  private final long[] keys;
  private final long[] minVersions;
  private final long startMicros;
  private int[] generations = NO_GENERATIONS;

  /** {@code keys} holds, for each vector in turn, one key per entity. */
  CheckedRead(
      PoissonDriver.Call call,
      EventLoop loop,
      VectorChecker checker,
      WorkloadDeployment deployment,
      int vectorCount,
      long[] keys,
      AcknowledgedVersions versions,
      long startMicros) {
    this.call = call;
    this.loop = loop;
    this.checker = checker;
    this.deployment = deployment;
    this.vectorCount = vectorCount;
    this.entityCount = keys.length / vectorCount;
    this.keys = keys;
    this.startMicros = startMicros;
    List<WorkloadView> views = deployment.views();
    minVersions = new long[vectorCount * views.size()];
    for (int vectorIndex = 0, slot = 0; vectorIndex < vectorCount; vectorIndex++) {
      for (int viewIndex = 0; viewIndex < views.size(); viewIndex++, slot++) {
        WorkloadView view = views.get(viewIndex);
        minVersions[slot] = versions.get(view, getKey(vectorIndex, view.getEntity().index()));
      }
    }
  }

  @Override
  public WorkloadDeployment getDeployment() {
    return deployment;
  }

  public int getVectorCount() {
    return vectorCount;
  }

  @Override
  public long getKey(int vectorIndex, int entityIndex) {
    return keys[vectorIndex * entityCount + entityIndex];
  }

  @Override
  public int getGeneration(int viewIndex) {
    return generations[viewIndex];
  }

  @Override
  public long getMinVersion(int vectorIndex, int viewIndex) {
    return minVersions[vectorIndex * deployment.views().size() + viewIndex];
  }

  @Override
  public long getStartMicros() {
    return startMicros;
  }

  /** States the generation of each view under which the read is sent. */
  public void setGenerations(int[] generations) {
    this.generations = generations;
  }

  /** Checks each vector of the answer, and then completes the call. */
  public void complete(IntFunction<ServedVector> getVector) {
    long endMicros = loop.getWallTimeMicros();
    for (int vectorIndex = 0; vectorIndex < vectorCount; vectorIndex++) {
      String defect;
      try {
        defect = checker.findDefect(this, vectorIndex, getVector.apply(vectorIndex), endMicros);
      } catch (RuntimeException error) {
        defect = "the answer cannot be read: " + error;
      }
      if (defect != null) {
        call.recordWrongAnswer(deployment.name() + ": " + defect);
      }
    }
    call.recordSuccess();
  }

  @Override
  public void onSuccess(FeatureBatch batch) {
    complete(vectorIndex -> new ServedVector.FromClient(batch.getVector(vectorIndex)));
  }

  @Override
  public void onFailure(GenlockException error) {
    call.recordFailure(error);
  }
}
