package dev.genlock.harness.bench;

import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.KeySampler;
import dev.genlock.harness.workload.VectorChecker;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadEntity;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The reading clients of one event loop.
 *
 * <p>The deployments' traffic is laid out on the interval [0, 1), and each client serves an equal
 * slice of it. So a busy deployment has many clients, and a client of quiet ones reads several.
 */
final class ReadLoad implements PoissonDriver.Operation {
  private static final int MAX_PREPARED_VECTOR_COUNT = 32;

  private record PreparedRead(Target.ReadClient client, CheckedRead read) {}

  private final Workload workload;
  private final EventLoop loop;
  private final AcknowledgedVersions versions;
  private final RandomGenerator random;
  private final KeySampler keySampler;
  private final VectorChecker checker;
  private final WorkloadEntity[] entities;
  private final int candidateEntityIndex;
  private final int[] clientIndexes;
  private final List<CompletableFuture<Target.ReadClient>> clients = new ArrayList<>();
  private final List<PreparedRead> preparedReads = new ArrayList<>();

  ReadLoad(
      Workload workload,
      Target target,
      EventLoop loop,
      int[] clientIndexes,
      AcknowledgedVersions versions,
      RandomGenerator random) {
    this.workload = workload;
    this.loop = loop;
    this.clientIndexes = clientIndexes;
    this.versions = versions;
    this.random = random;
    keySampler = new KeySampler(workload, random);
    checker = new VectorChecker(workload);
    entities = workload.getEntities().toArray(new WorkloadEntity[0]);
    candidateEntityIndex = workload.getCandidateEntityIndex();
    for (int clientIndex : clientIndexes) {
      List<WorkloadDeployment> deployments =
          workload
              .getDeployments()
              .subList(getDeploymentIndex(clientIndex, 0), getDeploymentIndex(clientIndex, 1) + 1);
      clients.add(target.openReadClient(loop, clientIndex, deployments));
    }
  }

  void waitUntilOpen() {
    clients.forEach(CompletableFuture::join);
  }

  /** Starts this loop's share of a run in which all clients read {@code vectorsPerSecond}. */
  PoissonDriver start(RunSchedule schedule, double vectorsPerSecond) {
    WorkloadSpec.Reads reads = workload.getSpec().reads();
    double share = (double) clientIndexes.length / reads.clientCount();
    return new PoissonDriver(
        loop,
        schedule,
        vectorsPerSecond * share / reads.computeMeanVectorsPerCall(),
        reads.toTimeout(),
        random,
        this);
  }

  @Override
  public void start(PoissonDriver.Call call) {
    int slot = random.nextInt(clientIndexes.length);
    int deploymentIndex = getDeploymentIndex(clientIndexes[slot], random.nextDouble());
    WorkloadDeployment deployment = workload.getDeployments().get(deploymentIndex);
    WorkloadSpec.Reads reads = workload.getSpec().reads();
    int vectorCount = random.nextDouble() < reads.singleCallFraction() ? 1 : reads.vectorsPerCall();
    long nowMicros =
        preparedReads.isEmpty()
            ? loop.getWallTimeMicros()
            : preparedReads.getFirst().read.getStartMicros();
    long[] keys = new long[vectorCount * entities.length];
    for (int vectorIndex = 0, index = 0; vectorIndex < vectorCount; vectorIndex++) {
      for (WorkloadEntity entity : entities) {
        keys[index++] =
            vectorIndex == 0 || entity.index() == candidateEntityIndex
                ? keySampler.sampleReadKey(entity, nowMicros)
                : keys[entity.index()];
      }
    }

    preparedReads.add(
        new PreparedRead(
            clients.get(slot).join(),
            new CheckedRead(call, loop, checker, deployment, vectorCount, keys, nowMicros)));
    if (preparedReads.size() * vectorCount >= MAX_PREPARED_VECTOR_COUNT) {
      finishGroup();
    }
  }

  @Override
  public double getBurstFraction() {
    return workload.getSpec().reads().burstFraction();
  }

  /** Loads the versions of several reads in one loop, so that their cache misses overlap. */
  @Override
  public void finishGroup() {
    for (PreparedRead prepared : preparedReads) {
      prepared.read.loadMinVersions(versions);
    }
    for (PreparedRead prepared : preparedReads) {
      try {
        prepared.client.read(prepared.read);
      } catch (RuntimeException error) {
        prepared.read.recordFailure(error);
      }
    }
    preparedReads.clear();
  }

  private int getDeploymentIndex(int clientIndex, double fractionOfSlice) {
    double quantile = (clientIndex + fractionOfSlice) / workload.getSpec().reads().clientCount();
    return workload.getDeploymentTraffic().getIndex(quantile);
  }
}
