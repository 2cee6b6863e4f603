package dev.genlock.simulator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.MemoryLimits;
import dev.genlock.harness.history.DataCall;
import dev.genlock.harness.history.EventCall;
import dev.genlock.harness.history.History;
import dev.genlock.harness.history.HistoryChecker;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.history.Operation.Admin;
import dev.genlock.harness.history.Operation.Call;
import dev.genlock.harness.history.Operation.Read;
import dev.genlock.harness.history.Violation;
import dev.genlock.harness.scenario.Caller;
import dev.genlock.harness.scenario.DataSettings;
import dev.genlock.harness.scenario.Scenario;
import dev.genlock.harness.scenario.ScenarioSchema;
import dev.genlock.harness.scenario.ScenarioSettings;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.simulator.machine.Scheduler;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run: a scenario on a simulated cluster, a period of faults, a period of recovery, the
 * scenario's final calls, and the check of the history. The seed determines all of it.
 */
public final class Simulation {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** The time after the last fault from which every call must succeed. */
  private static final long RECOVERY_NANOS = 15 * SECOND_NANOS;

  /** The limit on the setup without faults, and on the final calls with their two purges. */
  private static final long PHASE_TIMEOUT_NANOS = 30 * SECOND_NANOS;

  /** With more keys, a poll too rarely meets a write of its key. */
  private static final int MAX_POLLED_KEY_COUNT = 16;

  /** With smaller batches a hot shard can be saturated, which would look like a stall. */
  private static final int MIN_LASTING_CUT_BATCH_BYTES = 512;

  /** Far more than the scenario's rows need, and little enough to fill quickly. */
  private static final long MEMORY_LIMIT_BYTES = 32 << 20;

  private final Scheduler scheduler;
  private final boolean hasEventSource;
  private final ScenarioSchema schema = new ScenarioSchema("sim");
  private final List<Operation> operations = new ArrayList<>();
  private BiPredicate<Double, Long> hasFilledMemory = (_, _) -> false;
  private RefusedWrites refusedWrites = new RefusedWrites(List::of);
  private @Nullable LastingCut lastingCut;

  private Simulation(long seed, @Nullable Consumer<String> traceOutput) {
    scheduler = new Scheduler(seed, traceOutput);
    hasEventSource = seed % 3 == 0;
  }

  /**
   * Runs one seed on the calling thread. A lasting cut postpones the quiet period, so a seed that
   * passes with one must also pass without it.
   *
   * @param traceOutput receives a line for each fault, frame, roster change and call, if not null
   */
  public static SimulationResult run(long seed, @Nullable Consumer<String> traceOutput) {
    Simulation simulation = new Simulation(seed, traceOutput);
    SimulationResult result = simulation.runAndCheck(seed, /* allowsLastingCut= */ true);
    if (simulation.lastingCut == null || !result.failures().isEmpty()) {
      return result;
    }
    Simulation uncut = new Simulation(seed, traceOutput);
    uncut.scheduler.trace("simulator", () -> "the seed runs again without its lasting cut");
    SimulationResult uncutResult = uncut.runAndCheck(seed, /* allowsLastingCut= */ false);
    return uncutResult.failures().isEmpty() ? result : uncutResult;
  }

  private SimulationResult runAndCheck(long seed, boolean allowsLastingCut) {
    runCluster(seed, allowsLastingCut);
    History history = new History(0, operations);
    return new SimulationResult(seed, listFailures(history), history, scheduler.getCounters());
  }

  private void runCluster(long seed, boolean allowsLastingCut) {
    RandomGenerator random = scheduler.splitRandom();
    ClusterShape shape = ClusterShape.draw(random, seed);
    ScenarioSettings settings =
        new ScenarioSettings(
            4 << random.nextInt(5),
            Duration.ofMillis(random.nextInt(50, 200)),
            Duration.ofMillis(random.nextInt(60, 300)),
            Duration.ofMillis(random.nextInt(200, 1500)));
    scheduler.trace("simulator", () -> shape + " " + settings);
    try (SimulatedCluster cluster = new SimulatedCluster(scheduler, shape, MEMORY_LIMIT_BYTES)) {
      cluster.network.setFrameFormatter(FrameFormatter::formatFrame);
      refusedWrites =
          new RefusedWrites(
              () ->
                  cluster.storeServers.stream()
                      .flatMap(server -> server.getDisk().listContents().stream())
                      .toList());
      Scenario scenario = new Scenario(schema, settings);
      scenario.getCompletion().exceptionally(this::reportFailure);
      Caller operator = cluster.startCaller("operator", this::recordOperation);
      CompletableFuture<Void> setup = scenario.startOperator(operator);
      for (int number = 1; number <= 3; number++) {
        scenario.startReader(cluster.startCaller("reader-" + number, this::recordOperation));
      }
      List<ReplicaProbe> probes = new ArrayList<>();
      probes.add(
          new ReplicaProbe(cluster, schema.getDeployment(0), read -> read, this::recordOperation));
      Function<String, Caller> startProbedCaller =
          name ->
              cluster.startCaller(
                  name,
                  operation -> {
                    recordOperation(operation);
                    probes.forEach(probe -> probeAcknowledgedKey(probe, operation));
                    if (operation.call() instanceof DataCall.AwaitPurge) {
                      searchForErasedRows(cluster);
                    }
                  });
      for (int number = 1; number <= 2; number++) {
        scenario.startWriter(startProbedCaller.apply("writer-" + number));
      }
      RandomGenerator optionalActors = scheduler.splitRandom();
      if (optionalActors.nextInt(3) == 0) {
        scenario.startPipelines(startProbedCaller.apply("pipelines"));
      }
      if (optionalActors.nextInt(3) > 0) {
        DataSettings dataSettings = drawDataSettings(optionalActors, settings);
        scheduler.trace("simulator", dataSettings::toString);
        setup =
            CompletableFuture.allOf(
                setup, scenario.startDataActors(startProbedCaller, dataSettings));
        probes.add(
            new ReplicaProbe(
                cluster,
                schema.getDataDeployment(),
                read -> new DataCall.Lookup(read.rows()),
                this::recordOperation));
      }
      if (hasEventSource) {
        // Loads and erasures conceal lost events, so some seeds have few of them.
        Duration changeInterval = Duration.ofSeconds(2L << (2 * optionalActors.nextInt(3)));
        setup =
            CompletableFuture.allOf(
                setup,
                scenario.startEventActors(
                    name -> cluster.startCaller(name, this::recordOperation), changeInterval));
      }
      FaultInjector injector = new FaultInjector(cluster, operator, setup);
      hasFilledMemory = cluster::hasFilledMemory;
      new RosterObserver(cluster, injector::handleRosterChange).poll();
      if (random.nextInt(10) > 0) {
        runUntilDone(setup, "the setup");
      }
      boolean isDelayed = shape.relaysAllCaches() && scheduler.splitRandom().nextInt(4) > 0;
      if (isDelayed) {
        new RandomPlacement(cluster)
            .delayKeyspaces(operator, seed % 2 == 0 ? CacheMode.CELLS : CacheMode.DELAYED);
        scheduler.runUntil(scheduler.getNowNanos() + random.nextLong(10 * SECOND_NANOS));
      } else if (shape.relaysAllCaches()) {
        new RandomPlacement(cluster).addCachesOnAllNodes();
      }
      long faultNanos = random.nextLong(6 * SECOND_NANOS, 22 * SECOND_NANOS);
      injector.start(faultNanos);
      if (isDelayed && seed % 5 > 0) {
        new RandomPlacement(cluster).changeCellsUntil(scheduler.getNowNanos() + faultNanos);
      }
      if (settings.keyCount() <= MAX_POLLED_KEY_COUNT) {
        probes.forEach(probe -> probe.pollHotKeys(scheduler.getNowNanos() + faultNanos));
      }
      long faultEndNanos = scheduler.getNowNanos() + faultNanos;
      if (allowsLastingCut
          && shape.batchBytes() >= MIN_LASTING_CUT_BATCH_BYTES
          && optionalActors.nextBoolean()) {
        LastingCut cut = new LastingCut(cluster, optionalActors, faultNanos, RECOVERY_NANOS);
        lastingCut = cut;
        faultEndNanos = cut.getEndNanos();
        scheduler.schedule(
            cut.getCheckEndNanos() - scheduler.getNowNanos(), scenario::stopRandomCalls);
      } else if (random.nextInt(4) > 0) {
        scheduler.schedule(
            faultNanos + random.nextLong(5 * SECOND_NANOS), scenario::stopRandomCalls);
      }
      scheduler.runUntil(faultEndNanos + RECOVERY_NANOS);
      scheduler.trace("simulator", () -> "the quiet period begins");
      cluster.storeServers.forEach(server -> server.getDisk().stopSyncingEachChunk());
      long quietEpoch = cluster.getImage().epoch();
      runUntilDone(scenario.finish(), "the final calls");
      checkEpochs(cluster, quietEpoch);
      operations.addAll(refusedWrites.listSavedRows());
    }
  }

  /** Corrections and erasures conceal lost rows, so some seeds have few of them. */
  private static DataSettings drawDataSettings(RandomGenerator random, ScenarioSettings settings) {
    return new DataSettings(
        settings.keyCount(),
        settings.readInterval().dividedBy(2),
        settings.writeInterval(),
        Duration.ofMillis(400 << random.nextInt(4)),
        Duration.ofMillis(300 << (3 * random.nextInt(3))),
        Duration.ofMillis(600 << (3 * random.nextInt(3))),
        Duration.ofMillis(500 << random.nextInt(4)));
  }

  private static void probeAcknowledgedKey(ReplicaProbe probe, Operation operation) {
    if (operation.succeeded()) {
      switch (operation.call()) {
        case Operation.Write write ->
            probe.readAcknowledgedKey(write.source().name(), write.rows().getFirst().key());
        case DataCall.Push push ->
            probe.readAcknowledgedKey(push.source().name(), push.rows().getFirst().key());
        case DataCall.Correction correction ->
            probe.readAcknowledgedKey(correction.source().name(), correction.row().key());
        case DataCall.Replace load ->
            probe.readAcknowledgedKey(load.source().name(), load.rows().getLast().key());
        default -> {}
      }
    }
  }

  /** Clients avoid a node that has not rejoined, so no call would show it. */
  private void checkEpochs(SimulatedCluster cluster, long expectedEpoch) {
    for (SimulatedStoreServer server : cluster.storeServers) {
      if (server.getEpoch() < expectedEpoch) {
        reportFailure(
            new IllegalStateException(
                "LIVENESS: %s is at epoch %d, expected %d or later"
                    .formatted(server.getHost().getName(), server.getEpoch(), expectedEpoch)));
      }
    }
  }

  private void searchForErasedRows(SimulatedCluster cluster) {
    ErasedRowSearch search = new ErasedRowSearch(schema, operations);
    for (SimulatedStoreServer server : cluster.storeServers) {
      for (byte[] contents : server.getDisk().listContents()) {
        Operation.RowWrite row = search.findRow(contents);
        if (row != null) {
          String name = server.getHost().getName();
          reportFailure(new IllegalStateException("PURGE: the disk of " + name + " holds " + row));
        }
      }
    }
  }

  private void runUntilDone(CompletableFuture<Void> phase, String name) {
    long deadlineNanos = scheduler.getNowNanos() + PHASE_TIMEOUT_NANOS;
    while (!phase.isDone() && scheduler.getFailure() == null) {
      scheduler.runUntil(scheduler.getNowNanos() + SECOND_NANOS / 10);
      if (scheduler.getNowNanos() > deadlineNanos) {
        reportFailure(new IllegalStateException("LIVENESS: " + name + " did not end in 30 s"));
      }
    }
  }

  private @Nullable Void reportFailure(Throwable failure) {
    scheduler.reportFailure(failure);
    return null;
  }

  private void recordOperation(Operation operation) {
    operations.add(operation);
    refusedWrites.recordOperation(operation);
    scheduler.trace(operation.caller(), operation::toString);
    String kind =
        switch (operation.call()) {
          case Admin _ when operation.caller().equals(HistoryReply.REGISTRY_CALLER) ->
              "AutomaticRollback";
          case Admin admin -> admin.request().getClass().getSimpleName();
          case Call call -> call.getClass().getSimpleName();
        };
    scheduler.incrementCounter("call." + kind + "." + Objects.toString(operation.error(), "OK"));
    if (operation.call() instanceof Read read) {
      read.rows().forEach(row -> scheduler.incrementCounter("row." + row.status()));
    }
    if (operation.call() instanceof EventCall.ReadAggregates read) {
      read.rows()
          .forEach(
              row ->
                  scheduler.incrementCounter(
                      "aggregates." + row.status() + (row.tags().size() > 64 ? ".large" : "")));
    }
    if (lastingCut != null) {
      lastingCut.checkOperation(operation);
    }
    if (operation.error() == ErrorCode.INTERNAL) {
      reportFailure(new IllegalStateException("a call failed with INTERNAL: " + operation));
    }
    if (operation.error() == ErrorCode.INSUFFICIENT_MEMORY && !mayBeOutOfMemory(operation)) {
      reportFailure(new IllegalStateException("MEMORY: a call was refused: " + operation));
    }
  }

  /** Only a fault may exhaust memory. Streams have memory of their own, and deletes need none. */
  private boolean mayBeOutOfMemory(Operation operation) {
    return switch (operation.call()) {
      case Operation.Write write -> mayBeOutOfMemory(write.rows(), operation.invokeNanos());
      case DataCall.Push push -> mayBeOutOfMemory(push.rows(), operation.invokeNanos());
      // A checkpoint repeats the error of an earlier write, which was checked.
      case Operation.SessionCall _ -> true;
      case DataCall.Replace load ->
          hasFilledMemory.test(MemoryLimits.BACKGROUND_FRACTION, load.beginNanos());
      default -> hasFilledMemory.test(MemoryLimits.BACKGROUND_FRACTION, operation.invokeNanos());
    };
  }

  private boolean mayBeOutOfMemory(List<Operation.RowWrite> rows, long invokeNanos) {
    return hasFilledMemory.test(1.0, invokeNanos)
        && !rows.stream().allMatch(Operation.RowWrite::deleted);
  }

  /** After an exception the history may lack writes in flight, so it is not checked. */
  private List<String> listFailures(History history) {
    Throwable failure = scheduler.getFailure();
    if (failure == null && scheduler.getCounters().containsKey("store.reads.incomplete")) {
      return List.of("COLUMNS: a read found a record without a derived column of its READY view");
    }
    if (failure == null) {
      return HistoryChecker.check(history, schema).stream().map(Violation::toString).toList();
    }
    StringWriter stackTrace = new StringWriter();
    failure.printStackTrace(new PrintWriter(stackTrace));
    return List.of(stackTrace.toString());
  }
}
