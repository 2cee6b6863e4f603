package dev.genlock.harness.bench;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.ReadCallback;
import dev.genlock.client.ReadTiming;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.workload.ServedBatch;
import dev.genlock.harness.workload.VectorChecker;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadEntity;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.transport.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  private @Nullable ReadTiming timing;
  private long completedNanos;

  /** {@code keys} holds, for each vector in turn, one key per entity. */
  CheckedRead(
      PoissonDriver.Call call,
      EventLoop loop,
      VectorChecker checker,
      WorkloadDeployment deployment,
      int vectorCount,
      long[] keys,
      long startMicros) {
    this.call = call;
    this.loop = loop;
    this.checker = checker;
    this.deployment = deployment;
    this.vectorCount = vectorCount;
    this.entityCount = keys.length / vectorCount;
    this.keys = keys;
    this.startMicros = startMicros;
    minVersions =
        new long[vectorCount * (deployment.views().size() + deployment.eventViews().size())];
  }

  /**
   * Notes the acknowledged writes that the answer must reflect. Call it before the read is sent.
   */
  void loadMinVersions(AcknowledgedVersions versions) {
    List<WorkloadView> views = deployment.views();
    for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
      WorkloadView view = views.get(viewIndex);
      for (int vectorIndex = 0; vectorIndex < vectorCount; vectorIndex++) {
        minVersions[viewIndex * vectorCount + vectorIndex] =
            versions.get(view, getKey(vectorIndex, view.getEntityIndex()));
      }
    }
    List<WorkloadEntity> groupings = versions.getGroupings();
    for (int grouping = 0; grouping < groupings.size(); grouping++) {
      for (int vectorIndex = 0; vectorIndex < vectorCount; vectorIndex++) {
        minVersions[(views.size() + grouping) * vectorCount + vectorIndex] =
            versions.getEventCount(grouping, getKey(vectorIndex, groupings.get(grouping).index()));
      }
    }
  }

  @Override
  public WorkloadDeployment getDeployment() {
    return deployment;
  }

  @Override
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
    return minVersions[viewIndex * vectorCount + vectorIndex];
  }

  @Override
  public long getMinEventCount(int vectorIndex, int groupingIndex) {
    return getMinVersion(vectorIndex, deployment.views().size() + groupingIndex);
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
  public void complete(ServedBatch batch) {
    try {
      checker.reportDefects(this, batch, loop.getWallTimeMicros(), this::recordDefect);
    } catch (RuntimeException error) {
      recordDefect("the answer cannot be read: " + error);
    }
    completedNanos = call.recordSuccess(timing);
  }

  /** Completes a call whose answer holds no values. */
  public void completeWithoutValues() {
    completedNanos = call.recordSuccess(timing);
  }

  /** Returns when the call succeeded. */
  long getCompletedNanos() {
    return completedNanos;
  }

  @Override
  public void onTiming(ReadTiming readTiming) {
    timing = readTiming;
  }

  private void recordDefect(String defect) {
    call.recordWrongAnswer(deployment.name() + ": " + defect);
  }

  @Override
  public void onSuccess(FeatureBatch batch) {
    complete(new ServedBatch.FromClient(batch));
  }

  @Override
  public void onFailure(GenlockException error) {
    recordFailure(error);
  }

  void recordFailure(Throwable error) {
    call.recordFailure(error);
  }
}
