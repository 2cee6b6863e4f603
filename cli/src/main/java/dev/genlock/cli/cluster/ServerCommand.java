package dev.genlock.cli.cluster;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.PreviousReleaseOption;
import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.Address;
import dev.genlock.gateway.GatewayServer;
import dev.genlock.gateway.GatewaySettings;
import dev.genlock.ingest.kafka.IngestSettings;
import dev.genlock.ingest.kafka.KafkaIngester;
import dev.genlock.launcher.cluster.NodeResources;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.launcher.cluster.SoftHeapLimit;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.registry.server.RegistrySettings;
import dev.genlock.registry.server.RegistrySupervisor;
import dev.genlock.store.node.StoreNodeSettings;
import dev.genlock.store.server.StoreServer;
import dev.genlock.store.server.StoreSettings;
import dev.genlock.store.server.WarmupSettings;
import dev.genlock.store.state.BatchLimits;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one node until it fails or the process is told to stop. */
@Command(
    name = "server",
    description = "Run one node in the foreground.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class ServerCommand implements Callable<Integer> {
  /** Exceeds the sum of any role's own timeouts. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(18);

  @Spec private CommandSpec specification;
  @Mixin private ServerOptions options;
  @Mixin PreviousReleaseOption previousRelease;
  private @Nullable NodeCredentials credentials;

  /** A started node. {@code termination} completes exceptionally if the node fails. */
  private record RunningNode(Runnable closeAction, CompletableFuture<?> termination) {}

  @Override
  public Integer call() {
    options.validate();
    if (options.credentialsDirectory != null) {
      credentials = NodeCredentials.read(options.credentialsDirectory);
      credentials.startReloading();
    }
    if (options.parentPid != null) {
      ProcessHandle.of(options.parentPid)
          .map(ProcessHandle::onExit)
          .orElseGet(() -> CompletableFuture.completedFuture(ProcessHandle.current()))
          .thenRun(() -> Runtime.getRuntime().halt(ExitCodes.UNAVAILABLE));
    }
    RunningNode node =
        switch (options.role) {
          case REGISTRY -> startRegistry();
          case STORE -> startStore();
          case GATEWAY -> startGateway();
          case INGEST -> startIngester();
          case HISTORY -> startHistory();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeNode(node), "genlock-shutdown"));
    LoggerFactory.getLogger(ServerCommand.class)
        .info(
            "Started the {} node on {} with pid {}",
            options.role,
            options.role == NodeRole.INGEST || options.role == NodeRole.HISTORY
                ? options.getMetricsAddress()
                : options.getAddress(),
            ProcessHandle.current().pid());
    node.termination().join();
    return ExitCodes.SUCCESS;
  }

  private RunningNode startRegistry() {
    RegistrySettings settings =
        new RegistrySettings(
            new RegistryNodeSettings(
                options.getAddress(),
                requireOption(options.registryAddresses, "--registry"),
                options.replicationFactor,
                RegistryNodeSettings.DEFAULT_REPLACEMENT_DELAY),
            options.getPeerAddress().port(),
            requireOption(options.dataDirectory, "--data-dir"),
            options.formatsDirectory(),
            options.skipRestartCheck,
            options.getRollbackWindow(),
            credentials);
    PrometheusMeterRegistry meters = MetricsEndpoint.createMeterRegistry();
    RegistrySupervisor server = RegistrySupervisor.start(settings, meters);
    MetricsEndpoint.start(options.getMetricsAddress(), credentials, meters, server::isReady);
    return new RunningNode(server::close, server.getTermination());
  }

  private RunningNode startStore() {
    SoftHeapLimit.followUsedHeap();
    NodeResources resources = options.getResources();
    StoreSettings settings =
        new StoreSettings(
            new StoreNodeSettings(
                Objects.requireNonNullElse(
                    options.nodeId, options.host + "-" + options.getAddress().port()),
                Objects.requireNonNullElse(options.zone, options.host),
                options.getAddress(),
                options.getPeerAddress(),
                requireOption(options.registryAddresses, "--registry"),
                Objects.requireNonNullElse(
                    options.tableMemoryBytes, resources.getTableMemoryBytes()),
                BatchLimits.DEFAULT),
            requireOption(options.dataDirectory, "--data-dir"),
            options.host,
            Objects.requireNonNullElse(options.threadCount, resources.getReadLoopCount()),
            Objects.requireNonNullElse(options.shardThreadCount, resources.getShardLoopCount()),
            credentials);
    PrometheusMeterRegistry meters = MetricsEndpoint.createMeterRegistry();
    Duration warmupLimit = options.getWarmupLimit();
    StoreServer server =
        StoreServer.start(
            settings,
            meters,
            warmupLimit.isZero()
                ? null
                : new WarmupSettings(
                    warmupLimit, new PrometheusMeterRegistry(PrometheusConfig.DEFAULT)));
    MetricsEndpoint.addProbe(
        MetricsEndpoint.start(options.getMetricsAddress(), credentials, meters, server::isReady),
        "/replicated",
        server::canReplacePeer);
    return new RunningNode(server::close, server.getTermination());
  }

  private RunningNode startGateway() {
    GatewayServer server =
        GatewayServer.start(
            new GatewaySettings(
                options.getAddress(),
                requireOption(options.storeAddresses, "--stores"),
                credentials));
    return new RunningNode(
        () -> {
          server.disconnectClients();
          server.close();
        },
        new CompletableFuture<>());
  }

  private RunningNode startHistory() {
    HistoryServer server =
        HistoryServer.start(
            options.getMetricsAddress(),
            requireOption(options.storeAddresses, "--stores"),
            requireOption(options.output, "--output"),
            credentials);
    return new RunningNode(server::close, server.getTermination());
  }

  private RunningNode startIngester() {
    IngestSettings settings =
        options.ingest.createSettings(
            requireOption(options.ingest.source, "--source"),
            requireOption(options.ingest.topic, "--topic"),
            options.getRecordFormat());
    // The port is bound first, so that a node that cannot start does not fence the running one.
    CompletableFuture<KafkaIngester> started = new CompletableFuture<>();
    List<Address> storeAddresses = requireOption(options.storeAddresses, "--stores");
    PrometheusMeterRegistry meters = MetricsEndpoint.createMeterRegistry();
    MetricsEndpoint.start(
        options.getMetricsAddress(),
        credentials,
        meters,
        () -> started.isDone() && started.join().isReady());
    GenlockClient client =
        GenlockClient.connect(
            storeAddresses,
            ClientOptions.fromEnvironment().withWriteTimeout(KafkaIngester.WRITE_TIMEOUT));
    KafkaIngester ingester = KafkaIngester.start(client, settings, meters);
    started.complete(ingester);
    return new RunningNode(ingester::close, ingester.getTermination());
  }

  /** Bounds the orderly close. Exiting without it loses nothing that was acknowledged. */
  private static void closeNode(RunningNode node) {
    try {
      if (!Thread.ofPlatform()
          .daemon()
          .name("genlock-close")
          .start(node.closeAction())
          .join(CLOSE_TIMEOUT)) {
        LoggerFactory.getLogger(ServerCommand.class)
            .warn("The node did not close within {} s", CLOSE_TIMEOUT.toSeconds());
      }
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> T requireOption(@Nullable T value, String optionName) {
    if (value == null) {
      throw new ParameterException(
          specification.commandLine(), "--role " + options.role + " needs " + optionName);
    }
    return value;
  }
}
