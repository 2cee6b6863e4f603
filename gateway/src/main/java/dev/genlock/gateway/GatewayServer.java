package dev.genlock.gateway;

import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.grpc.GrpcService;
import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.gateway.api.AdminRoutes;
import dev.genlock.gateway.api.DataVersionRoutes;
import dev.genlock.gateway.api.ErasureRoutes;
import dev.genlock.gateway.api.LogRoutes;
import dev.genlock.gateway.api.SourceRoutes;
import dev.genlock.gateway.api.VectorRoutes;
import dev.genlock.gateway.console.ConsoleFiles;
import dev.genlock.gateway.console.LatencyHistory;
import dev.genlock.gateway.feast.FeastReadRoutes;
import dev.genlock.gateway.feast.FeastReaders;
import dev.genlock.gateway.feast.FeastServingService;
import dev.genlock.gateway.feast.FeastWriteRoutes;
import dev.genlock.gateway.grpc.FeatureService;
import dev.genlock.gateway.grpc.GrpcCalls;
import dev.genlock.gateway.grpc.GrpcMemoryLimit;
import dev.genlock.gateway.http.Authentication;
import dev.genlock.gateway.http.Draining;
import dev.genlock.gateway.http.ErrorReplies;
import dev.genlock.gateway.http.Http1HandlerInstaller;
import dev.genlock.gateway.http.MemoryBudget;
import dev.genlock.gateway.http.OriginCheck;
import dev.genlock.gateway.http.RepeatedReadHandler;
import dev.genlock.gateway.http.Router;
import dev.genlock.gateway.http.TransferLimit;
import dev.genlock.gateway.http.UpgradeFilter;
import dev.genlock.gateway.monitoring.MonitoringRoutes;
import dev.genlock.gateway.read.ReadLoops;
import dev.genlock.gateway.read.ReaderCache;
import dev.genlock.gateway.write.WriterCache;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.security.NodeCredentials;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A running gateway. It owns its clients and one Armeria server, and has no durable state, so any
 * number of gateways can serve a cluster.
 *
 * <p>Each API registers its own routes in {@link #createServer} and shares the {@link ReaderCache}.
 * The origin check, authentication and the body limit apply to every service of the server.
 */
public final class GatewayServer implements AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final int MAX_CONNECTION_COUNT = Math.clamp(HEAP_BYTES / (256 << 10), 1, 50_000);
  private static final int MAX_STREAMS_PER_CONNECTION = 1024;

  /** A client resets the stream of each call that it cancels, as when a stall times out all. */
  private static final int MAX_RESETS_PER_SECOND = 20 * MAX_STREAMS_PER_CONNECTION;

  /** The longest time for which clients may use their open connections after SIGTERM. */
  private static final Duration DISCONNECT_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(8);

  /** The shortest period without requests before the stop, since 0 disables the wait. */
  private static final Duration QUIET_PERIOD = Duration.ofMillis(1);

  private final Draining draining = new Draining();
  private final NettyNetwork network;
  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final LatencyHistory latency = new LatencyHistory(meters);
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private final GenlockClient client;
  private final ReadLoops loops;
  private final Server server;

  private GatewayServer(GatewaySettings settings, InetSocketAddress address) {
    network = new NettyNetwork(settings.credentials());
    client =
        GenlockClient.create(
            settings.storeAddresses(),
            ClientOptions.DEFAULT,
            network,
            network.createLoop("genlock-gateway-client"));
    NodeCredentials.useClusterTime(settings.credentials(), client::getClusterTimeMicros);
    loops = new ReadLoops(network, client);
    server = createServer(address, settings.credentials());
    long intervalMillis = LatencyHistory.SAMPLE_INTERVAL.toMillis();
    var _ =
        sampler.scheduleWithFixedDelay(
            latency::recordSample, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns once the port is bound. The cluster may start later: see {@link #isReady}. */
  public static GatewayServer start(GatewaySettings settings) {
    InetSocketAddress address =
        new InetSocketAddress(settings.listenAddress().host(), settings.listenAddress().port());
    if (address.isUnresolved()) {
      throw GenlockException.invalidArgument(
          "cannot resolve listenAddress " + settings.listenAddress());
    }
    GatewayServer gateway = new GatewayServer(settings, address);
    try {
      gateway.server.start().join();
    } catch (CompletionException e) {
      gateway.close();
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "cannot listen on " + settings.listenAddress() + ": " + e.getCause(),
          e);
    }
    return gateway;
  }

  private Server createServer(InetSocketAddress address, @Nullable NodeCredentials credentials) {
    TransferLimit transferLimit = new TransferLimit(HEAP_BYTES / 4);
    Authentication authentication =
        new Authentication(
            NodeCredentials.getAuthenticator(credentials),
            credentials != null,
            path -> path.equals("/health") || ConsoleFiles.isConsolePath(path));
    ServerBuilder builder =
        Server.builder()
            .workerGroup(loops.createGroup(), false)
            .maxNumConnections(MAX_CONNECTION_COUNT)
            .http2MaxStreamsPerConnection(MAX_STREAMS_PER_CONNECTION)
            .http2MaxResetFramesPerWindow(MAX_RESETS_PER_SECOND, 1)
            .childChannelPipelineCustomizer(
                pipeline ->
                    pipeline.addFirst(
                        new Http1HandlerInstaller(
                            List.of(
                                new UpgradeFilter(),
                                new RepeatedReadHandler(authentication, transferLimit, draining)))))
            .gracefulShutdownTimeout(QUIET_PERIOD, DRAIN_TIMEOUT)
            .defaultHostname("genlock")
            .disableServerHeader()
            .maxRequestLength(Router.MAX_BODY_SIZE)
            .requestTimeout(Router.REQUEST_TIMEOUT)
            .idleTimeout(IDLE_TIMEOUT)
            .unloggedExceptionsReportInterval(Duration.ZERO)
            .errorHandler(new ErrorReplies())
            .decorator(transferLimit)
            .decorator(authentication)
            .decorator(new OriginCheck(address.getAddress().isLoopbackAddress()))
            .decorator(draining);
    if (credentials == null) {
      builder.http(address);
    } else {
      // Plain HTTP is parsed and refused, because TLS would log its bytes, including the token.
      builder
          .port(address, SessionProtocol.HTTP, SessionProtocol.HTTPS)
          .tls(credentials.getKeyManagers());
    }
    MemoryBudget budget = new MemoryBudget(HEAP_BYTES / 2, HEAP_BYTES / 4 * 3);
    Router router = new Router(builder, meters, budget);
    ReaderCache readers = new ReaderCache(loops);
    WriterCache writers = new WriterCache(client);
    new AdminRoutes(client).register(router);
    new SourceRoutes(client, writers).register(router);
    new DataVersionRoutes(client).register(router);
    new ErasureRoutes(client).register(router);
    new LogRoutes(client, credentials).register(router);
    new VectorRoutes(client, readers).register(router);
    FeastReaders feastReaders = new FeastReaders(readers);
    new FeastReadRoutes(feastReaders).register(router);
    new FeastWriteRoutes(client, writers).register(router);
    GrpcCalls calls = new GrpcCalls(router);
    FeatureService featureService = new FeatureService(client, readers, writers, calls);
    featureService.register(router);
    builder.service(
        GrpcService.builder()
            .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
            .addService(featureService)
            .addService(new FeastServingService(feastReaders, calls))
            .build(),
        service -> service.decorate(new GrpcMemoryLimit(budget)));
    latency.register(router);
    ConsoleFiles.register(builder);
    new MonitoringRoutes(loops, meters).register(builder);
    return builder.build();
  }

  /** Returns the method and path pattern of each route, apart from the console's static files. */
  public List<String> listApiRoutes() {
    return server.config().serviceConfigs().stream()
        .map(ServiceConfig::route)
        .filter(route -> !ConsoleFiles.isConsolePath(route.patternString()))
        .flatMap(
            route ->
                route.methods().stream()
                    // A gRPC method is registered for all HTTP methods, and answers only POST.
                    .filter(
                        method ->
                            route.methods().size() < HttpMethod.knownMethods().size()
                                || method == HttpMethod.POST)
                    .map(method -> method + " " + route.patternString()))
        .distinct()
        .toList();
  }

  public int getPort() {
    return server.activeLocalPort();
  }

  /** Returns whether the gateway is connected to a store node that holds a lease. */
  public boolean isReady() {
    return loops.isConnected();
  }

  /**
   * Asks each client, with its next reply, to reconnect elsewhere. Returns when no connection is
   * left, or after {@link #DISCONNECT_TIMEOUT}. {@link #close} must follow.
   */
  public void disconnectClients() {
    draining.announceStop();
    long deadlineNanos = System.nanoTime() + DISCONNECT_TIMEOUT.toNanos();
    // Armeria has no event for the end of the last connection.
    while (server.numConnections() > 0 && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(10_000_000);
    }
  }

  /** Returns once the requests in progress have their replies, or after {@link #DRAIN_TIMEOUT}. */
  @Override
  public void close() {
    CompletableFuture<Void> deadline =
        new CompletableFuture<Void>()
            .completeOnTimeout(null, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    CompletableFuture.anyOf(draining.start(), deadline).join();
    CompletableFuture.anyOf(server.stop(), deadline).join();
    sampler.shutdownNow();
    loops.close();
    network.close();
    meters.close();
  }
}
