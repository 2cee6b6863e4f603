package dev.genlock.client;

import dev.genlock.client.admin.AdminClient;
import dev.genlock.client.bulk.BulkClient;
import dev.genlock.client.bulk.HistoryClient;
import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.read.ReadDispatcher;
import dev.genlock.client.read.ReadPlan;
import dev.genlock.client.read.ReadPlanCache;
import dev.genlock.client.write.WriteDispatcher;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.Network;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Genlock cluster. One client serves a whole process: it has one event loop, and
 * opens connections to store nodes as it needs them. Thread-safe.
 *
 * <p>A blocking method throws {@link GenlockException}. Its {@code Async} form returns a future
 * that fails with one. Futures complete on the loop, so their dependent actions must not block.
 */
public final class GenlockClient implements AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  private final List<Address> addresses;
  private final Network network;
  private final ClientContext context;
  private final ClientEngine engine;
  private final AdminClient admin;
  private final BulkClient bulk;
  private final WriteRecorder writeRecorder;
  private final CorrectionPreparer correctionPreparer;
  private final @Nullable NettyNetwork ownedNetwork;

  private GenlockClient(
      List<Address> addresses,
      ClientContext context,
      Network network,
      @Nullable NettyNetwork ownedNetwork) {
    if (addresses.isEmpty()) {
      throw GenlockException.invalidArgument("addresses is empty; name at least one store node");
    }
    ClientOptions options = context.options;
    this.addresses = List.copyOf(addresses);
    this.network = network;
    this.context = context;
    this.engine =
        new ClientEngine(
            addresses,
            context,
            options.credentials() == null
                ? network
                : network.withCredentials(options.credentials()));
    this.admin = new AdminClient(context, engine.topology, engine.subscription, engine.retrier);
    this.bulk = new BulkClient(context, engine.topology, engine.retrier, engine.writes);
    this.writeRecorder = new WriteRecorder(context, admin);
    this.correctionPreparer = new CorrectionPreparer(admin, bulk);
    this.ownedNetwork = ownedNetwork;
    context.loop.execute(engine::start);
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
      GenlockClient client =
          new GenlockClient(addresses, new ClientContext(loop, options, null), network, network);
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
    return new GenlockClient(addresses, new ClientContext(loop, options, null), network, null);
  }

  /**
   * Starts another client of this cluster on {@code loop}, so that reads made there need no thread
   * hand-off. Reads of either see the changes made through the other. Only this client counts as a
   * process that uses a manifest, so it must open each route that the new one opens.
   */
  public GenlockClient createSecondaryClient(EventLoop loop) {
    return new GenlockClient(
        addresses, new ClientContext(loop, context.options, context), network, null);
  }

  /** Completes once the client is connected, or fails after the request timeout. */
  public CompletableFuture<Void> whenConnected() {
    return context.submit(ErrorCode.UNAVAILABLE, engine::awaitConnection);
  }

  /** Returns whether the client receives updates from a store node that holds a lease. */
  public boolean isConnected() {
    return engine.subscription.isConnected();
  }

  /** Returns the newest epoch that the client has heard of. */
  public long getEpoch() {
    return context.getNewestEpoch();
  }

  /** Returns an estimate of cluster time, which is the wall clock until the client connects. */
  public long getClusterTimeMicros() {
    return context.clock.getClusterTimeMicros();
  }

  /**
   * Like {@link #getClusterTimeMicros}, plus any suspension of the machine that the wall clock
   * suggests since a node's last reply.
   */
  public long getMaxClusterTimeMicros() {
    return context.clock.getMaxClusterTimeMicros();
  }

  /** Returns the least error of the wall clock against cluster time, positive if it is ahead. */
  public long getClockSkewMicros() {
    return context.clock.getSkewMicros();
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
    NodeLink link = engine.subscription.findLink();
    return link == null ? null : link.address;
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
        reads.getHedgeCount(),
        reads.retryCount,
        reads.completer.failureCount.sum(),
        writes.writtenRowCount,
        writes.messageCount,
        writes.retryCount);
  }

  /** Opens a reader, or throws MANIFEST_NOT_ADMITTED unless the deployment admits the manifest. */
  public FeatureReader openReader(String deployment, Manifest manifest) {
    return context.await(() -> openReaderAsync(deployment, manifest), FeatureReader::close);
  }

  public CompletableFuture<FeatureReader> openReaderAsync(String deployment, Manifest manifest) {
    return ClientContext.catchFailure(
        () -> {
          Names.checkName("deployment", deployment);
          RouteKey key = new RouteKey(deployment, manifest.id());
          ReadPlan plan = ReadPlanCache.getPlan(manifest);
          RolloutWarmup.startOnce(manifest);
          return context.submit(
              ErrorCode.UNAVAILABLE, future -> engine.openReader(key, plan, future));
        });
  }

  /** Counts a failed read of the deployment, for a caller that opens readers on behalf of reads. */
  public void recordUnopenedRead(String deployment, String manifestId) {
    context.loop.execute(
        () ->
            engine.reads.completer.reporter.recordUnopenedRead(
                new RouteKey(deployment, manifestId)));
  }

  /** Returns the deployment's active manifest or null, also if {@code manifestId} is revoked. */
  public @Nullable String findActiveManifestId(String deployment, String manifestId) {
    return getActiveModel(deployment, manifestId).manifestId();
  }

  /** Like {@link #findActiveManifestId}, with the model version. Each call asks a store node. */
  public ActiveModel getActiveModel(String deployment, String manifestId) {
    Names.checkName("deployment", deployment);
    RouteKey key = new RouteKey(deployment, manifestId);
    return context.await(() -> engine.lookUpActiveModel(key, context.options.requestTimeout()));
  }

  /** Opens a reader of all features of one generation. It is for debugging: nothing pins them. */
  public FeatureReader openViewReader(String view, int generation) {
    return context.await(() -> openViewReaderAsync(view, generation));
  }

  public CompletableFuture<FeatureReader> openViewReaderAsync(String view, int generation) {
    return engine.retrier.sendLookup(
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
            engine.retrier.sendLookup(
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
    return engine.retrier.sendLookup(
        new ClientRequest.ResolveSource(source, generation),
        ClientReply.Source.class,
        ClientReply.Source::epoch,
        reply ->
            new SourceWriter(
                this,
                context,
                engine.writes,
                writeRecorder,
                reply.source(),
                reply.otherGroupings(),
                revision));
  }

  /** Opens a session whose input is named like its writer. */
  public WriterSession openSession(SourceWriter writer, String writerName) {
    return openSession(writer, writerName, writerName);
  }

  /**
   * Opens a writer session, and fences the previous one named {@code writerName}.
   *
   * @param input what the session reads, such as a topic. Its checkpoints speak for all of it.
   */
  public WriterSession openSession(SourceWriter writer, String writerName, String input) {
    return context.await(
        () -> openSessionAsync(writer, writerName, input),
        session -> {
          CompletableFuture<Void> unused = session.closeAsync();
        });
  }

  public CompletableFuture<WriterSession> openSessionAsync(SourceWriter writer, String writerName) {
    return openSessionAsync(writer, writerName, writerName);
  }

  public CompletableFuture<WriterSession> openSessionAsync(
      SourceWriter writer, String writerName, String input) {
    SourceGeneration source = writer.getSource();
    return ClientContext.convertResult(
        callAdminAsync(
            new AdminRequest.OpenWriter(
                source.definition().name(), source.number(), writerName, input)),
        reply -> new WriterSession(this, context, writer, writerName, reply));
  }

  public AdminClient getAdminClient() {
    return admin;
  }

  public BulkClient getBulkClient() {
    return bulk;
  }

  public HistoryClient getHistoryClient() {
    return new HistoryClient(engine.topology, engine.subscription, engine.retrier);
  }

  /** Returns the calls that replace and roll back the data of source generations. */
  public DataVersionClient getDataVersionClient() {
    return new DataVersionClient(this, context);
  }

  /** Returns the calls that erase the rows of entity keys. */
  public ErasureClient getErasureClient() {
    return new ErasureClient(this, context);
  }

  /** See {@link BulkClient#writeBlock}. */
  public WriteResult writeBlock(
      int keyspaceId,
      byte[] rowBlock,
      ClientRequest.WriteKind kind,
      ClientRequest.@Nullable Writer writer) {
    return bulk.writeBlock(keyspaceId, rowBlock, kind, writer);
  }

  public CompletableFuture<Void> writeBlockAsync(
      int keyspaceId,
      byte[] rowBlock,
      ClientRequest.WriteKind kind,
      ClientRequest.@Nullable Writer writer) {
    return bulk.writeBlockAsync(keyspaceId, rowBlock, kind, writer);
  }

  /** See {@link BulkClient#scan}. */
  public void scan(int keyspaceId, int tableId, Consumer<byte[]> consumer) {
    bulk.scan(keyspaceId, tableId, consumer);
  }

  public CompletableFuture<Void> scanAsync(int keyspaceId, int tableId, Consumer<byte[]> consumer) {
    return bulk.scanAsync(keyspaceId, tableId, consumer);
  }

  /** See {@link AdminClient#callAdminAsync(AdminRequest, AdminOptions)}. */
  public <R> R callAdmin(AdminRequest<R> request) {
    return admin.callAdmin(request);
  }

  public <R> R callAdmin(AdminRequest<R> request, AdminOptions options) {
    return admin.callAdmin(request, options);
  }

  public <R> CompletableFuture<R> callAdminAsync(AdminRequest<R> request) {
    return admin.callAdminAsync(request);
  }

  public <R> CompletableFuture<R> callAdminAsync(AdminRequest<R> request, AdminOptions options) {
    return admin.callAdminAsync(request, options);
  }

  CorrectionPreparer getCorrectionPreparer() {
    return correctionPreparer;
  }

  /**
   * Sends the feature log records of the finished reads. Completes when store nodes have them, or
   * after 5 s. {@link #close} waits for this unless the client runs on the caller's network.
   */
  public CompletableFuture<Void> flushFeatureLogs() {
    if (context.isClosed()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.supplyAsync(
            engine.reads.completer.reporter::flushReports, context.loop::execute)
        .thenCompose(flushed -> flushed)
        .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Fails the unfinished calls and closes the connections. Writes in flight may still be saved. */
  @Override
  public void close() {
    if (ownedNetwork != null && !context.loop.isCurrentThread()) {
      flushFeatureLogs().join();
    }
    if (context.markClosed()) {
      CompletableFuture<Void> flushed = new CompletableFuture<>();
      context.loop.execute(
          () -> {
            engine.close();
            context.loop.execute(() -> flushed.complete(null));
          });
      if (ownedNetwork != null) {
        if (!context.loop.isCurrentThread()) {
          // A loop that shuts down closes its sockets first, which would drop the last report.
          flushed.completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        }
        ownedNetwork.close();
      }
    }
  }
}
