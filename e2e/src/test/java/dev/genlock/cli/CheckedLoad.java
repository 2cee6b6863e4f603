package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.harness.history.History;
import dev.genlock.harness.history.HistoryChecker;
import dev.genlock.harness.history.HistoryClock;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.scenario.Caller;
import dev.genlock.harness.scenario.Scenario;
import dev.genlock.harness.scenario.ScenarioSchema;
import dev.genlock.harness.scenario.ScenarioSettings;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The scenario's readers and writers on a test cluster. Closing it checks their history. */
final class CheckedLoad implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final int KEY_COUNT = 100;

  /** A reading client, and the network that can cut it off. */
  record ModelServer(Caller caller, InterruptibleNetwork network) {}

  private final TestCluster cluster;
  private final ScenarioSchema schema;
  private final Scenario scenario;
  private final Caller operator;
  private final List<ModelServer> modelServers = new ArrayList<>();
  private final NettyNetwork network = new NettyNetwork();
  private final HistoryClock clock = HistoryClock.create();
  private final ConcurrentLinkedQueue<Operation> operations = new ConcurrentLinkedQueue<>();

  /** Returns when every reader is served. Names in the cluster start with {@code prefix}. */
  CheckedLoad(TestCluster cluster, String prefix, int readerCount) {
    this.cluster = cluster;
    schema = new ScenarioSchema(prefix);
    Duration interval = Duration.ofMillis(20);
    scenario = new Scenario(schema, new ScenarioSettings(KEY_COUNT, interval, interval, interval));
    operator = createCaller("operator", network);
    awaitResult(scenario.startIdleOperator(operator));
    scenario.startWriter(createCaller("writer", network));
    for (int index = 0; index < readerCount; index++) {
      InterruptibleNetwork link = new InterruptibleNetwork(network);
      modelServers.add(new ModelServer(createCaller("reader-" + index, link), link));
      scenario.startReader(modelServers.getLast().caller());
    }
    modelServers.forEach(server -> waitForRead(server, Operation::succeeded));
  }

  ScenarioSchema getSchema() {
    return schema;
  }

  Scenario getScenario() {
    return scenario;
  }

  GenlockClient getClient() {
    return operator.client();
  }

  List<ModelServer> getModelServers() {
    return modelServers;
  }

  Collection<Operation> getOperations() {
    return operations;
  }

  long getNowNanos() {
    return clock.getAsLong();
  }

  /** Makes a recorded call. A refusal yields empty. */
  <R> Optional<R> callAdmin(AdminRequest<R> request) {
    return awaitResult(
        CompletableFuture.completedFuture(request)
            .thenComposeAsync(operator::callAdmin, operator.loop()::execute));
  }

  void waitForRead(ModelServer server, Predicate<Operation> condition) {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(TIMEOUT)
        .until(
            () ->
                operations.stream()
                    .filter(operation -> operation.caller().equals(server.caller().name()))
                    .filter(operation -> operation.call() instanceof Operation.Read)
                    .anyMatch(condition));
  }

  @Override
  public void close() {
    try (network) {
      awaitResult(scenario.finish());
    }
    assertThat(HistoryChecker.check(new History(0, List.copyOf(operations)), schema))
        .as(clock.describeWallClockStep().orElse("violations"))
        .isEmpty();
  }

  private Caller createCaller(String name, Network link) {
    EventLoop loop = network.createLoop(name);
    GenlockClient client =
        GenlockClient.create(
            cluster.getProcesses().getStoreAddresses(), ClientOptions.DEFAULT, link, loop);
    return new Caller(name, client, loop, clock, operations::add);
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    return future.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }
}
