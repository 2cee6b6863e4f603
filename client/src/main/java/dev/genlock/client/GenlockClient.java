package dev.genlock.client;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.GarbageReply;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.admin.SealLoadReply;
import dev.genlock.protocol.admin.WriterReply;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.Network;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Genlock cluster. One client serves a whole process: it has one event loop, and
 * opens connections to store nodes as it needs them. Thread-safe.
 *
 * <p>A blocking method throws {@link GenlockException}. Its {@code Async} form returns a future
 * that fails with one. Futures complete on the loop, so their dependent actions must not block.
 */
public final class GenlockClient implements AutoCloseable {
  private final ClientContext context;
  private final ClientEngine engine;
  private final @Nullable NettyNetwork ownedNetwork;

  private GenlockClient(
      List<Address> addresses,
      ClientOptions options,
      Network network,
      EventLoop loop,
      @Nullable NettyNetwork ownedNetwork) {
    if (addresses.isEmpty()) {
      throw GenlockException.invalidArgument("addresses is empty; name at least one store node");
    }
    this.context = new ClientContext(loop, options);
    this.engine =
        new ClientEngine(
            addresses,
            context,
            options.credentials() == null
                ? network
                : network.withCredentials(options.credentials()));
    this.ownedNetwork = ownedNetwork;
    loop.execute(engine::start);
  }

  /** Connects to the cluster of the store nodes in {@code host:port,host:port}. */
  public static GenlockClient connect(String addresses) {
    return connect(Arrays.asList(addresses.split(",", -1)));
  }

  /**
   * Connects to the cluster of the given store nodes, each {@code host:port}, with {@link
   * ClientOptions#fromEnvironment}.
   */
  public static GenlockClient connect(List<String> addresses) {
    return connect(
        addresses.stream().map(text -> Address.parse(text.strip())).toList(),
        ClientOptions.fromEnvironment());
  }

  /** Starts a client with its own thread, and waits until one of the store nodes has answered. */
  public static GenlockClient connect(List<Address> addresses, ClientOptions options) {
    NettyNetwork network = new NettyNetwork();
    try {
      EventLoop loop = network.createLoop("genlock-client");
      GenlockClient client = new GenlockClient(addresses, options, network, loop, network);
      client.context.await(client::whenConnected);
      return client;
    } catch (RuntimeException e) {
      network.close();
      throw e;
    }
  }

  /**
   * Starts a client on a loop that the caller owns and may share, and returns at once. Calls wait
   * for the connection within their own deadlines.
   */
  public static GenlockClient create(
      List<Address> addresses, ClientOptions options, Network network, EventLoop loop) {
    return new GenlockClient(addresses, options, network, loop, null);
  }

  /** Completes once the client is connected, or fails after the request timeout. */
  public CompletableFuture<Void> whenConnected() {
    return context.submit(ErrorCode.UNAVAILABLE, engine::awaitConnection);
  }

  /** Returns whether the client receives updates from a store node that holds a lease. */
  public boolean isConnected() {
    return engine.home.isConnected();
  }

  /** Returns the newest epoch that the client has heard of. */
  public long getEpoch() {
    return context.getNewestEpoch();
  }

  /** Returns an estimate of cluster time, which is the wall clock until the client connects. */
  public long getClusterTimeMicros() {
    return context.getClusterTimeMicros();
  }

  /**
   * Makes later reads use a route of at least {@code epoch}, which must be a committed one. A
   * change made through this client does so itself.
   */
  public void requireEpoch(long epoch) {
    context.requireEpoch(epoch);
  }

  /** Returns the store node from which this client takes its updates, or null between two. */
  public @Nullable Address findHomeAddress() {
    NodeLink link = engine.home.findLink();
    return link == null ? null : link.address;
  }

  /** Looks up the store node to which this client sends the writes of a key, if it knows one. */
  public Optional<Address> findPrimaryAddress(int keyspaceId, long keyHash) {
    return context.await(
        () ->
            context.submit(
                ErrorCode.UNAVAILABLE,
                future -> {
                  Topology.Shard shard = engine.topology.getShardMap(keyspaceId).getShard(keyHash);
                  future.complete(Optional.ofNullable(shard.primary).map(NodeInfo::clientAddress));
                }));
  }

  public ClientCounters getCounters() {
    ReadDispatcher reads = engine.reads;
    WriteDispatcher writes = engine.writes;
    return new ClientCounters(
        reads.completer.readCount,
        reads.completer.vectorCount,
        reads.completer.rowCount,
        reads.completer.staleRowCount,
        reads.messageCount,
        reads.hedgeCount,
        reads.retryCount,
        reads.completer.failureCount.sum(),
        writes.writtenRowCount,
        writes.messageCount,
        writes.retryCount);
  }

  /** Opens a reader, or throws MANIFEST_NOT_ADMITTED unless the deployment admits the manifest. */
  public FeatureReader openReader(String deployment, Manifest manifest) {
    return context.await(() -> openReaderAsync(deployment, manifest));
  }

  public CompletableFuture<FeatureReader> openReaderAsync(String deployment, Manifest manifest) {
    return ClientContext.catchFailure(
        () -> {
          Names.checkName("deployment", deployment);
          RouteKey key = new RouteKey(deployment, manifest.id());
          ReadPlan plan = ReadPlan.create(manifest);
          return context.submit(
              ErrorCode.UNAVAILABLE, future -> engine.openReader(key, plan, future));
        });
  }

  /** Opens a reader of all features of one generation. It is for debugging: nothing pins them. */
  public FeatureReader openViewReader(String view, int generation) {
    return context.await(() -> openViewReaderAsync(view, generation));
  }

  public CompletableFuture<FeatureReader> openViewReaderAsync(String view, int generation) {
    return resolve(
        new ClientRequest.ResolveView(view, generation),
        ClientReply.View.class,
        ClientReply.View::epoch,
        reply -> engine.createViewReader(reply.view(), reply.epoch()));
  }

  /**
   * Like {@link #openViewReader}, but throws GENERATION_NOT_READY or GENERATION_NOT_MAINTAINED
   * unless the generation is READY.
   */
  public FeatureReader openReadyViewReader(String view, int generation) {
    return context.await(
        () ->
            resolve(
                new ClientRequest.ResolveView(view, generation),
                ClientReply.View.class,
                ClientReply.View::epoch,
                reply -> engine.createViewReader(requireReady(reply.view()), reply.epoch())));
  }

  private static ViewGeneration requireReady(ViewGeneration view) {
    GenerationState state = view.state();
    if (state != GenerationState.READY) {
      throw new GenlockException(
          state.isMaintained()
              ? ErrorCode.GENERATION_NOT_READY
              : ErrorCode.GENERATION_NOT_MAINTAINED,
          "%s@%d is %s".formatted(view.definition().name(), view.number(), state));
    }
    return view;
  }

  /**
   * Opens a writer, or throws SOURCE_REVISION_MISMATCH.
   *
   * @param revision the revision that the generation declares, or null if it declares none
   */
  public SourceWriter openWriter(String source, int generation, @Nullable String revision) {
    return context.await(() -> openWriterAsync(source, generation, revision));
  }

  public CompletableFuture<SourceWriter> openWriterAsync(
      String source, int generation, @Nullable String revision) {
    return resolve(
        new ClientRequest.ResolveSource(source, generation),
        ClientReply.Source.class,
        ClientReply.Source::epoch,
        reply -> new SourceWriter(this, context, engine.writes, reply.source(), revision));
  }

  /** Opens a writer session, and fences the previous one named {@code writerName}. */
  public WriterSession openSession(SourceWriter writer, String writerName) {
    return context.await(() -> openSessionAsync(writer, writerName));
  }

  public CompletableFuture<WriterSession> openSessionAsync(SourceWriter writer, String writerName) {
    SourceGeneration source = writer.getSource();
    return callAdminAsync(
            new AdminRequest.OpenWriter(source.definition().name(), source.number(), writerName))
        .thenApply(
            reply -> new WriterSession(this, context, engine.writes, writer, writerName, reply));
  }

  public SourceGeneration getSource(String name, int number) {
    return context.await(() -> getSourceAsync(name, number));
  }

  public CompletableFuture<SourceGeneration> getSourceAsync(String name, int number) {
    return resolve(
        new ClientRequest.ResolveSource(name, number),
        ClientReply.Source.class,
        ClientReply.Source::epoch,
        ClientReply.Source::source);
  }

  public ViewGeneration getView(String name, int number) {
    return context.await(() -> getViewAsync(name, number));
  }

  public CompletableFuture<ViewGeneration> getViewAsync(String name, int number) {
    return resolve(
        new ClientRequest.ResolveView(name, number),
        ClientReply.View.class,
        ClientReply.View::epoch,
        ClientReply.View::view);
  }

  /**
   * Asks the home, and repeats the request while it answers for an epoch below the required one.
   */
  private <R extends ClientReply.Body, T> CompletableFuture<T> resolve(
      ClientRequest.Body request,
      Class<R> replyType,
      Function<R, Long> getEpoch,
      Function<R, T> convertReply) {
    long requiredEpoch = context.getRequiredEpoch();
    return engine.retrier.send(
        ErrorCode.UNAVAILABLE,
        engine.home::findLink,
        () -> request,
        reply -> {
          long epoch =
              reply instanceof ClientReply.Failure failure && failure.code() == ErrorCode.NOT_FOUND
                  ? failure.epoch()
                  : getEpoch.apply(RequestRetrier.expectReply(reply, replyType));
          if (epoch < requiredEpoch) {
            throw new GenlockException(
                ErrorCode.UNAVAILABLE,
                "the store node is at epoch " + epoch + ", before epoch " + requiredEpoch);
          }
          context.observeEpoch(epoch);
          return convertReply.apply(RequestRetrier.expectReply(reply, replyType));
        });
  }

  /** Like {@link #writeBlockAsync}, but waits for buffer space and for the result. */
  public WriteResult writeBlock(
      int keyspaceId,
      byte[] rowBlock,
      ClientRequest.WriteKind kind,
      ClientRequest.@Nullable Writer writer) {
    return context.await(
        () -> engine.writes.submit(keyspaceId, rowBlock, new WriteMode(kind, writer), true));
  }

  /**
   * Writes encoded source rows of any sources of one keyspace. The caller sets the created times,
   * has checked the revision, and leaves {@code rowBlock} unchanged until the future completes.
   */
  public CompletableFuture<Void> writeBlockAsync(
      int keyspaceId,
      byte[] rowBlock,
      ClientRequest.WriteKind kind,
      ClientRequest.@Nullable Writer writer) {
    return ClientContext.discardResult(writeBlockAndCountAsync(keyspaceId, rowBlock, kind, writer));
  }

  /** Like {@link #writeBlockAsync}, with the result of {@link #writeBlock}. */
  public CompletableFuture<WriteResult> writeBlockAndCountAsync(
      int keyspaceId,
      byte[] rowBlock,
      ClientRequest.WriteKind kind,
      ClientRequest.@Nullable Writer writer) {
    return ClientContext.catchFailure(
        () -> engine.writes.submit(keyspaceId, rowBlock, new WriteMode(kind, writer), false));
  }

  /** Returns the calls that replace and roll back the data of source generations. */
  public DataVersionClient getDataVersionClient() {
    return new DataVersionClient(this, context);
  }

  /** Returns the calls that erase the rows of entity keys. */
  public ErasureClient getErasureClient() {
    return new ErasureClient(this, context);
  }

  /**
   * Passes the rows of a source or view table to {@code consumer} as row blocks, on the calling
   * thread. Tombstones are included, and after a failover a row may be seen twice.
   */
  public void scan(int keyspaceId, int tableId, Consumer<byte[]> consumer) {
    TableScan scan = new TableScan(engine.topology, engine.retrier, keyspaceId, tableId);
    while (scan.hasNextPage()) {
      consumer.accept(context.await(scan::fetchNextPage));
    }
  }

  /** Like {@link #scan}, with {@code consumer} on the loop. */
  public CompletableFuture<Void> scanAsync(int keyspaceId, int tableId, Consumer<byte[]> consumer) {
    TableScan scan = new TableScan(engine.topology, engine.retrier, keyspaceId, tableId);
    return context.submit(ErrorCode.UNAVAILABLE, future -> scan.forEachPage(consumer, future));
  }

  public <R> R callAdmin(AdminRequest<R> request) {
    return callAdmin(request, AdminOptions.DEFAULT);
  }

  public <R> R callAdmin(AdminRequest<R> request, AdminOptions options) {
    return context.await(() -> callAdminAsync(request, options));
  }

  public <R> CompletableFuture<R> callAdminAsync(AdminRequest<R> request) {
    return callAdminAsync(request, AdminOptions.DEFAULT);
  }

  /**
   * Sends a request to the registry leader, and repeats it across failovers. A change gets a random
   * idempotency key unless {@code options} has one. At the deadline it fails with OUTCOME_UNKNOWN.
   */
  public <R> CompletableFuture<R> callAdminAsync(AdminRequest<R> request, AdminOptions options) {
    boolean query = request instanceof AdminRequest.Query;
    boolean checkpoint = request instanceof AdminRequest.CheckpointWriter;
    return engine.retrier.send(
        query ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
        engine.home::findLink,
        () ->
            new ClientRequest.Admin(
                AdminCodec.encodeRequest(
                    request,
                    query || checkpoint || options.idempotencyKey() != null
                        ? options
                        : options.withIdempotencyKey(createIdempotencyKey()))),
        reply -> {
          byte[] bytes = RequestRetrier.expectReply(reply, ClientReply.Admin.class).reply();
          R result = AdminCodec.decodeReply(request, bytes);
          if (!query && !checkpoint && !options.dryRun()) {
            context.requireEpoch(getEpochOfChange(result));
          }
          return result;
        });
  }

  String createIdempotencyKey() {
    RandomGenerator random = context.loop.getRandom();
    return "%016x%016x".formatted(random.nextLong(), random.nextLong());
  }

  private static long getEpochOfChange(Object reply) {
    if (reply instanceof RolloutReply rollout) {
      return rollout.epoch();
    } else if (reply instanceof EpochReply change) {
      return change.epoch();
    } else if (reply instanceof DefinitionsReply definitions) {
      return definitions.epoch();
    } else if (reply instanceof WriterReply writer) {
      return writer.epoch();
    } else if (reply instanceof DataChangeReply change) {
      return change.epoch();
    } else if (reply instanceof SealLoadReply load) {
      return load.epoch();
    }
    return reply instanceof GarbageReply garbage ? garbage.epoch() : 0;
  }

  /** Fails the unfinished calls and closes the connections. Writes in flight may still be saved. */
  @Override
  public void close() {
    if (context.markClosed()) {
      context.loop.execute(engine::close);
      if (ownedNetwork != null) {
        ownedNetwork.close();
      }
    }
  }
}
