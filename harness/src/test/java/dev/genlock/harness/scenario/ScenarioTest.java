package dev.genlock.harness.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.Address;
import dev.genlock.harness.history.History;
import dev.genlock.harness.history.HistoryChecker;
import dev.genlock.harness.history.HistoryClock;
import dev.genlock.harness.history.Operation;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.catalog.ReplicatedCatalog;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.registry.server.RegistryServer;
import dev.genlock.registry.server.RegistrySettings;
import dev.genlock.store.node.StoreNodeSettings;
import dev.genlock.store.server.StoreServer;
import dev.genlock.store.server.StoreSettings;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.testing.FreePorts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scenario on real threads, sockets and disks. */
class ScenarioTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private List<Address> storeAddresses;
  private RegistrySettings registrySettings;
  private StoreSettings storeSettings;

  @BeforeEach
  void createSettings() throws IOException {
    List<Address> addresses = findFreeAddresses(4);
    List<Address> registryAddresses = addresses.subList(0, 1);
    storeAddresses = addresses.subList(1, 2);
    registrySettings =
        new RegistrySettings(
            new RegistryNodeSettings(addresses.get(0), registryAddresses, 1, TIMEOUT),
            addresses.get(3).port(),
            directory.resolve("registry"),
            true,
            false);
    StoreNodeSettings node =
        new StoreNodeSettings(
            "store",
            "zone",
            addresses.get(1),
            addresses.get(2),
            registryAddresses,
            1L << 30,
            BatchLimits.DEFAULT);
    storeSettings = new StoreSettings(node, directory.resolve("store"), HOST, 1);
  }

  @Test
  void recordsACorrectHistoryOnRealEventLoops() throws Exception {
    ScenarioSchema schema = new ScenarioSchema("real");
    Duration interval = Duration.ofMillis(10);
    Scenario scenario =
        new Scenario(schema, new ScenarioSettings(50, interval, interval, interval));
    ConcurrentLinkedQueue<Operation> operations = new ConcurrentLinkedQueue<>();
    LongSupplier clock = HistoryClock.create();
    try (RegistryServer _ = RegistryServer.start(registrySettings, ReplicatedCatalog::new);
        StoreServer _ = StoreServer.start(storeSettings, new SimpleMeterRegistry());
        NettyNetwork network = new NettyNetwork()) {
      Function<String, Caller> createCaller =
          name -> {
            EventLoop loop = network.createLoop(name);
            GenlockClient client =
                GenlockClient.create(storeAddresses, ClientOptions.DEFAULT, network, loop);
            return new Caller(name, client, loop, clock, operations::add);
          };
      scenario.startOperator(createCaller.apply("operator"));
      scenario.startReader(createCaller.apply("reader"));
      scenario.startWriter(createCaller.apply("writer"));
      await().atMost(TIMEOUT).until(() -> operations.size() > 1000 && countReads(operations) > 300);
      scenario.finish().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
    assertThat(HistoryChecker.check(new History(0, List.copyOf(operations)), schema)).isEmpty();
  }

  private static long countReads(Collection<Operation> operations) {
    return operations.stream()
        .filter(operation -> operation.succeeded() && operation.call() instanceof Operation.Read)
        .count();
  }

  private static List<Address> findFreeAddresses(int count) {
    return Stream.generate(() -> new Address(HOST, FreePorts.findPort())).limit(count).toList();
  }
}
