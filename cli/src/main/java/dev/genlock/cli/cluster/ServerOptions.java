package dev.genlock.cli.cluster;

import dev.genlock.cli.command.ByteSizes;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.ingest.format.RecordFormat;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.NodeResources;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.registry.catalog.ReplicatedCatalog;
import dev.genlock.registry.node.RegistryNodeSettings;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of {@code genlock server}, with the defaults that depend on other options. */
final class ServerOptions {
  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "One of ${COMPLETION-CANDIDATES}.")
  NodeRole role;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "The address to listen on, and by which others reach this node. Default: ${DEFAULT-VALUE}.")
  String host = "127.0.0.1";

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "A copy of the node directory from 'genlock credentials create'. Turns on TLS and tokens.")
  @Nullable Path credentialsDirectory;

  @Option(
      names = "--insecure",
      description =
          "Permit a HOST other than loopback without --credentials, although traffic is neither authenticated nor encrypted.")
  boolean insecure;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Default: gateway 7700, registry 7710, history 7740, store 7750, ingest 7900.")
  @Nullable Integer port;

  @Option(
      names = "--peer-port",
      paramLabel = "PORT",
      description = "Registry, store: the port for consensus or replication. Default: --port + 1.")
  @Nullable Integer peerPort;

  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description = "All but the gateway: the port for /metrics and /health. Default: --port + 2.")
  @Nullable Integer metricsPort;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description =
          "The memory for the whole process, such as 4g. Default: 80%% of the machine's, or up to 94%% for a store node.")
  @Nullable Long memoryBytes;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Registry, store: this node's own directory.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--registry",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = AddressConverter.class,
      description = "Registry, store: all registry nodes.")
  @Nullable List<Address> registryAddresses;

  @Option(
      names = "--stores",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = AddressConverter.class,
      description = "Gateway, ingest, history: some store nodes, from which it learns the others.")
  @Nullable List<Address> storeAddresses;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Store: a name that is unique in the cluster. Default: HOST-PORT.")
  @Nullable String nodeId;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description =
          "Store: the failure domain. A shard's replicas are in different zones. Default: HOST.")
  @Nullable String zone;

  @Option(
      names = "--table-memory",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "Store: the limit for rows. Default: --memory less the heap and buffers.")
  @Nullable Long tableMemoryBytes;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Store: the event loops that serve reads. Default: by processors and heap.")
  @Nullable Integer threadCount;

  @Option(
      names = "--shard-threads",
      paramLabel = "N",
      description =
          "Store: the event loops that write rows; 0 for the loop that holds the lease. Default: by processors and heap.")
  @Nullable Integer shardThreadCount;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description =
          "Store: the time limit for compiling the read path before the node joins; 0 to skip it. Default: ${DEFAULT-VALUE}.")
  int warmupSeconds = 3;

  @Option(
      names = "--format",
      arity = "0..1",
      paramLabel = "FORMAT",
      description =
          "Registry: without a value, permit formatting an empty --data-dir, for a new cluster or to replace a lost disk. Ingest: json (default), avro or protobuf.")
  private @Nullable String format;

  @Option(
      names = "--vouch-for-disk",
      description =
          "Registry: state that the disk is not an old copy, so that the node votes without hearing from the others.")
  boolean skipRestartCheck;

  @Option(
      names = "--rollback-window",
      paramLabel = "DURATION",
      description =
          "Registry: how long a rollback target's generations cannot be stopped. Default: 7d.")
  @Nullable String rollbackWindow;

  @Option(
      names = "--replication-factor",
      paramLabel = "N",
      description =
          "Registry: the replicas of each shard, 1, 3 or 5; fixed at the cluster's creation. Default: ${DEFAULT-VALUE}.")
  int replicationFactor = RegistryNodeSettings.DEFAULT_REPLICATION_FACTOR;

  @Option(
      names = "--output",
      paramLabel = "LOCATION",
      description = "History: the directory or s3://BUCKET/PATH for its files.")
  @Nullable String output;

  @Mixin IngestOptions ingest = new IngestOptions();

  /** A process whose exit also ends this node. */
  @Option(names = "--parent-pid", hidden = true)
  @Nullable Long parentPid;

  NodeResources getResources() {
    long bytes =
        memoryBytes == null
            ? NodeResources.computeDefaultMemoryBytes(role, NodeResources.getMachineMemoryBytes())
            : memoryBytes;
    return new NodeResources(role, bytes, Runtime.getRuntime().availableProcessors());
  }

  Duration getWarmupLimit() {
    if (warmupSeconds < 0) {
      throw GenlockException.invalidArgument(
          "--warmup must not be negative, but is " + warmupSeconds);
    }
    return Duration.ofSeconds(warmupSeconds);
  }

  Address getAddress() {
    return createAddress(
        "--port", port == null ? ClusterOptions.DEFAULT_BASE_PORT + role.getPortOffset() : port);
  }

  Address getPeerAddress() {
    return createAddress("--peer-port", peerPort == null ? getAddress().port() + 1 : peerPort);
  }

  Address getMetricsAddress() {
    return createAddress(
        "--metrics-port", metricsPort == null ? getAddress().port() + 2 : metricsPort);
  }

  boolean formatsDirectory() {
    if (format != null && !format.matches("(?i)|true|false")) {
      throw GenlockException.invalidArgument(
          "--format is " + format + ", but takes no value for --role " + role);
    }
    return format != null && !format.equalsIgnoreCase("false");
  }

  RecordFormat getRecordFormat() {
    try {
      return format == null
          ? RecordFormat.JSON
          : RecordFormat.valueOf(format.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException error) {
      throw GenlockException.invalidArgument(
          "--format is '" + format + "'; expected json, avro or protobuf");
    }
  }

  void validate() {
    if (getResources().memoryBytes() < NodeResources.MIN_MEMORY_BYTES) {
      throw GenlockException.invalidArgument(
          "--memory must be at least %s, but is %s"
              .formatted(
                  ByteSizes.format(NodeResources.MIN_MEMORY_BYTES),
                  ByteSizes.format(getResources().memoryBytes())));
    }
    InetAddress[] hostAddresses;
    try {
      hostAddresses = InetAddress.getAllByName(host);
    } catch (UnknownHostException error) {
      throw GenlockException.invalidArgument("--host '" + host + "' cannot be resolved");
    }
    if (role != NodeRole.GATEWAY && hostAddresses[0].isAnyLocalAddress()) {
      throw GenlockException.invalidArgument(
          "--host must be an address by which other nodes reach this one, but is " + host);
    }
    if (zone != null && zone.isBlank()) {
      throw GenlockException.invalidArgument("--zone is empty; name the node's failure domain");
    }
    if (insecure && credentialsDirectory != null) {
      throw GenlockException.invalidArgument("--insecure and --credentials are mutually exclusive");
    }
    if (!insecure
        && credentialsDirectory == null
        && !Stream.of(hostAddresses).allMatch(InetAddress::isLoopbackAddress)) {
      throw GenlockException.invalidArgument(
          "--host "
              + host
              + " is not loopback, and traffic is neither authenticated nor encrypted. Add --credentials or, on a trusted network, --insecure.");
    }
  }

  private Address createAddress(String optionName, int portNumber) {
    if (portNumber < 1 || portNumber > 65535) {
      throw GenlockException.invalidArgument(
          optionName + " must be between 1 and 65535, but is " + portNumber);
    }
    return new Address(host, portNumber);
  }

  static final class AddressConverter implements ITypeConverter<Address> {
    @Override
    public Address convert(String text) {
      try {
        return Address.parse(text.strip());
      } catch (GenlockException error) {
        throw new TypeConversionException(error.getMessage());
      }
    }
  }

  Duration getRollbackWindow() {
    if (rollbackWindow == null) {
      return ReplicatedCatalog.DEFAULT_ROLLBACK_WINDOW;
    }
    Duration window = Durations.parse(rollbackWindow);
    if (window == null || window.toDays() > 36_500) {
      throw GenlockException.invalidArgument(
          "--rollback-window is " + rollbackWindow + "; expected a duration of at most 36500d");
    }
    return window;
  }
}
