package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.store.congestion.ReplyBudget;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.materialization.Materializer;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableFactory;
import dev.genlock.transform.ViewTransform;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The client port of a store node. It publishes the serving view and dispatches requests. */
public final class ClientService {
  final EventLoop loop;
  final ServingMetrics metrics;
  final Subscriptions subscriptions;
  final DeferredReads deferredReads;
  final Materializer materializer;
  final ReplyBudget replyBudget;
  final RateMeter readRate;
  final AtomicLong queuedBytes = new AtomicLong();

  private final RegistrySession session;
  private final ReplicaSet replicas;

  private final TableFactory memory;
  private final BatchLimits limits;
  private final RequestProxy proxy;
  private final Map<EventLoop, ReadQueue> readQueues = new ConcurrentHashMap<>();
  private final RouteIndex routeIndex;
  private final ReadReports readReports = new ReadReports();
  private volatile ServingView view;

  /** Empty until the first lease. */
  volatile String clusterId = "";

  public ClientService(
      EventLoop loop,
      RegistrySession session,
      ReplicaSet replicas,
      Materializer materializer,
      TableFactory memory,
      BatchLimits limits,
      ReplyBudget replyBudget,
      RequestProxy proxy,
      MeterRegistry meterRegistry) {
    this.loop = loop;
    this.session = session;
    this.replicas = replicas;
    this.materializer = materializer;
    routeIndex = new RouteIndex(materializer::findTransform);
    this.memory = memory;
    this.limits = limits;
    this.proxy = proxy;
    this.replyBudget = replyBudget;
    metrics = new ServingMetrics(meterRegistry);
    readRate = new RateMeter(loop.getNanoTime());
    view = new ServingView(session.getLease());
    subscriptions = new Subscriptions(loop, session);
    deferredReads =
        new DeferredReads(
            loop,
            session,
            replicas,
            this::getView,
            new ReadExecutor(loop, memory, replyBudget, metrics),
            metrics);
  }

  /** Returns the handler of an accepted connection. Called on the connection's loop. */
  public FrameHandler accept(Connection connection) {
    ReadQueue reads =
        readQueues.computeIfAbsent(
            connection.getLoop(),
            readLoop ->
                new ReadQueue(
                    readLoop,
                    new ReadExecutor(readLoop, memory, replyBudget, metrics),
                    this::getView));
    return new ClientConnection(connection, reads, this);
  }

  /** Thread-safe. */
  public ServingView getView() {
    return view;
  }

  /** Gives the service of a {@link JitWarmup}, which has no lease, something to answer. */
  void setView(ServingView warmupView) {
    view = warmupView;
  }

  /** Follows a renewal, after the replicas have. */
  public void updateLease(ClusterImage previous, List<ImageDelta> deltas) {
    clusterId = session.getClusterId();
    readRate.recordCount(metrics.readRequests.count(), loop.getNanoTime());
    if (deltas.isEmpty()) {
      if (view.awaitsRecovery()) {
        rebuildView();
      } else {
        view = view.withLease(session.getLease());
      }
      return;
    }
    ClusterImage image = session.getImage();
    boolean hasWholeImage = deltas.stream().anyMatch(delta -> delta.fromEpoch() == 0);
    List<ImageDelta> changes = hasWholeImage ? List.of(image.computeDeltaFrom(previous)) : deltas;
    Set<String> deploymentNames =
        routeIndex.applyDeltas(previous, view.getLease(), changes, image, loop.getLeaseNanoTime());
    rebuildView();
    subscriptions.publish(previous, changes, deploymentNames);
  }

  private void rebuildView() {
    view.replaceWith(
        ServingView.create(session, routeIndex.getRoutes(), replicas), next -> view = next);
  }

  public List<NodeStatus.RouteUse> listRouteUse(RegistryMessage.StatusRequest request) {
    return readReports.appendStatistics(
        subscriptions.listRouteUse(routeIndex.lastReadTimes, request),
        request.lastReadDeployments(),
        session.getImage(),
        loop.getNanoTime());
  }

  /**
   * {@code onDone} runs once, when the request no longer waits outside a write queue or the proxy.
   *
   * @param destinationId the node that must answer, or null for this one
   */
  void handleRequest(
      ClientConnection client,
      ClientRequest request,
      @Nullable String destinationId,
      Runnable onDone) {
    if (needsRenewal(request.body())) {
      session.runAfterRenewal(
          request.body() instanceof ClientRequest.Write write
              ? getRequiredEpoch(write)
              : Long.MAX_VALUE,
          renewed -> {
            if (renewed) {
              answerRequest(client, request, destinationId, onDone);
            } else {
              String message = "node " + session.getSelf().nodeId() + " cannot reach the registry";
              client.sendFailure(request, new GenlockException(ErrorCode.UNAVAILABLE, message));
              onDone.run();
            }
          });
    } else {
      answerRequest(client, request, destinationId, onDone);
    }
  }

  /** A session's token is the epoch that issued it. */
  private static long getRequiredEpoch(ClientRequest.Write write) {
    return write.writer() == null || write.kind() == ClientRequest.WriteKind.REPLACE
        ? write.epoch()
        : Math.max(write.epoch(), write.writer().token());
  }

  /** Returns whether the answer could differ because of a change that was already acknowledged. */
  private boolean needsRenewal(ClientRequest.Body body) {
    long epoch = session.getImage().epoch();
    return switch (body) {
      case ClientRequest.Write write -> getRequiredEpoch(write) > epoch;
      case ClientRequest.ResolveRoutes resolve ->
          resolve.minimumEpoch() > epoch
              || resolve.keys().stream()
                  .anyMatch(key -> subscriptions.getState(key).refusal() != null);
      case ClientRequest.Ping _ ->
          session.hasLease() && session.getLease().omitsSuspension(loop.getSuspendedNanos());
      case ClientRequest.ResolveSource _, ClientRequest.ResolveView _, ClientRequest.RenewLease _ ->
          true;
      default -> false;
    };
  }

  private void answerRequest(
      ClientConnection client,
      ClientRequest request,
      @Nullable String destinationId,
      Runnable onDone) {
    Consumer<ClientReply.Body> reply =
        body -> client.send(new ClientReply(request.requestId(), body));
    Consumer<GenlockException> fail = failure -> client.sendFailure(request, failure);
    if (request.body() instanceof ClientRequest.Admin) {
      dispatchRequest(
          client,
          request.body(),
          reply.andThen(_ -> onDone.run()),
          fail.andThen(_ -> onDone.run()));
      return;
    }
    onDone.run();
    try {
      if (!session.hasLease()) {
        throw new GenlockException(
            ErrorCode.LEASE_EXPIRED,
            "node " + session.getSelf().nodeId() + " has no lease from the registry");
      }
      if (destinationId == null) {
        dispatchRequest(client, request.body(), reply, fail);
      } else {
        checkRequest(client, request.body());
        proxy.sendRequest(destinationId, request.body(), reply);
      }
    } catch (GenlockException e) {
      fail.accept(e);
    }
  }

  private void dispatchRequest(
      ClientConnection client,
      ClientRequest.Body body,
      Consumer<ClientReply.Body> reply,
      Consumer<GenlockException> fail) {
    ClusterImage image = session.getImage();
    checkRequest(client, body);
    subscriptions.sendOutdatedTopology(client);
    switch (body) {
      case ClientRequest.Write write -> {
        metrics.writeRequests.increment();
        materializer.write(write, reply, fail);
      }
      case ClientRequest.ExpectCluster _, ClientRequest.Proxy _ ->
          throw new IllegalStateException("ClientConnection handles " + body);
      case ClientRequest.Subscribe _ -> reply.accept(subscriptions.subscribe(client));
      case ClientRequest.Ping _, ClientRequest.RenewLease _ ->
          reply.accept(
              new ClientReply.Pong(
                  image.epoch(),
                  client.subscription.updateEpoch,
                  session.getClusterTimeMicros(),
                  readRate.getRatePerSecond()));
      case ClientRequest.ResolveRoutes resolve -> {
        checkEpoch(resolve.minimumEpoch());
        reply.accept(new ClientReply.Routes(subscriptions.openRoutes(client, resolve.keys())));
      }
      case ClientRequest.ReleaseRoutes release -> {
        subscriptions.releaseRoutes(client, release.keys());
        reply.accept(new ClientReply.Done());
      }
      case ClientRequest.ResolveSource resolve -> reply.accept(describeSource(image, resolve));
      case ClientRequest.ResolveView resolve ->
          reply.accept(new ClientReply.View(findView(image, resolve), image.epoch()));
      case ClientRequest.Scan scan -> reply.accept(readPage(scan));
      case ClientRequest.ReadInputs read -> reply.accept(readInputs(read, image));

      case ClientRequest.ReadPositions read -> {
        checkEpoch(read.epoch());
        reply.accept(
            PositionLookup.readPositions(
                read,
                image,
                shardId -> getCurrentPrimary(shardId).getState(),
                session.getClusterTimeMicros()));
      }
      case ClientRequest.ReportReads report -> {
        readReports.addReports(client.principal, report, image, loop.getNanoTime());
        reply.accept(new ClientReply.Done());
      }
      case ClientRequest.Admin admin ->
          session.callAdmin(
              admin.request(),
              result -> {
                if (result == null) {
                  fail.accept(
                      new GenlockException(
                          ErrorCode.OUTCOME_UNKNOWN, "the registry leader did not answer"));
                } else {
                  reply.accept(new ClientReply.Admin(result));
                }
              });
    }
  }

  private void checkRequest(ClientConnection client, ClientRequest.Body body) {
    if (body instanceof ClientRequest.Write write) {
      checkEpoch(write.epoch());
    }
    AccessRules.checkRequest(client.principal, body, session.getImage());
  }

  private void checkEpoch(long minimumEpoch) {
    long epoch = session.getImage().epoch();
    if (epoch < minimumEpoch) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the request needs epoch " + minimumEpoch + ", but the node is at " + epoch);
    }
  }

  private static ClientReply.Source describeSource(
      ClusterImage image, ClientRequest.ResolveSource name) {
    SourceGeneration source = findSource(image, name);
    List<SourceGeneration> otherGroupings =
        source.id() != source.getFirstGroupingId()
            ? List.of()
            : source.listGroupingIds().stream()
                .skip(1)
                .map(id -> Objects.requireNonNull(image.sources().get(id)))
                .toList();
    return new ClientReply.Source(source, otherGroupings, image.epoch());
  }

  private static SourceGeneration findSource(ClusterImage image, ClientRequest.ResolveSource name) {
    return image.sources().values().stream()
        .filter(
            source ->
                source.number() == name.number() && source.definition().name().equals(name.name()))
        .findFirst()
        .orElseThrow(() -> createNotFound("source", name.name(), name.number()));
  }

  private static ViewGeneration findView(ClusterImage image, ClientRequest.ResolveView name) {
    return image.views().values().stream()
        .filter(
            view -> view.number() == name.number() && view.definition().name().equals(name.name()))
        .findFirst()
        .orElseThrow(() -> createNotFound("view", name.name(), name.number()));
  }

  private static GenlockException createNotFound(String kind, String name, int number) {
    return new GenlockException(
        ErrorCode.NOT_FOUND,
        "%s %s@%d does not exist or is retired%s"
            .formatted(
                kind,
                name,
                number,
                kind.equals("view")
                    ? ", or is a request view, which only a manifest can read"
                    : ""));
  }

  private ClientReply.Inputs readInputs(ClientRequest.ReadInputs read, ClusterImage image) {
    ShardState state = getLeadingReplica(read.shardId()).getState();
    ViewGeneration generation = image.views().get(read.viewId());
    ViewTransform transform = materializer.findTransform(read.viewId());
    if (generation == null || transform == null) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE, "the node has not compiled view " + read.viewId());
    }
    return new ClientReply.Inputs(
        state.findRow(generation.sourceId(), read.key()),
        IntStream.range(0, generation.definition().features().size())
            .mapToObj(transform::listSourceColumns)
            .toList());
  }

  /** Returns this node's replica if it leads the shard and has every acknowledged write. */
  private ShardReplica getCurrentPrimary(int shardId) {
    ShardReplica replica = getLeadingReplica(shardId);
    if (!replica.isCurrentPrimary()) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the primary of shard " + shardId + " has yet to apply a decided entry");
    }
    return replica;
  }

  private ShardReplica getLeadingReplica(int shardId) {
    ShardReplica replica = replicas.find(shardId);
    if (replica == null
        || !session.getLease().mayRead(loop.getLeaseNanoTime())
        || !replica.isLeading()
        || !view.isReader(replica.getState())) {
      throw new GenlockException(ErrorCode.NOT_PRIMARY, "the node does not lead shard " + shardId);
    }
    return replica;
  }

  private ClientReply.ScanPage readPage(ClientRequest.Scan scan) {
    ShardReplica replica =
        scan.cursor() == null
            ? getCurrentPrimary(scan.shardId())
            : getLeadingReplica(scan.shardId());
    ShardState state = replica.getState();
    if (state.findView(scan.tableId()) != null) {
      throw GenlockException.invalidArgument(
          "tableId "
              + scan.tableId()
              + " is a view generation, which stores no rows; scan its source");
    }
    ShardTable table = state.findTable(scan.tableId());
    // A cursor holds the data version above the position, because each has its own scan order.
    long versionBits =
        (long) (table == null ? scan.tableId() : table.getVersionId()) << Integer.SIZE;
    ClientRequest.ScanCursor cursor = scan.cursor();
    long position = cursor == null ? 0 : cursor.position() ^ versionBits;
    if (cursor != null && !RowTable.isScanCursor(position & 0xFFFF_FFFFL)) {
      throw GenlockException.invalidArgument(
          "cursor position " + cursor.position() + " did not come from a scan");
    }
    if (cursor != null && (cursor.term() != replica.getTerm() || position >>> Integer.SIZE != 0)) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "the primary or the data version of shard "
              + scan.shardId()
              + " changed during the scan");
    }
    RowBlockWriter rows = new RowBlockWriter();
    long nextPosition =
        table == null
            ? Table.SCAN_END
            : table.getRows().scan(position, limits.chunkBytes(), scan.tableId(), rows);
    return new ClientReply.ScanPage(
        DerivedColumns.removeColumns(rows),
        nextPosition == Table.SCAN_END
            ? null
            : new ClientRequest.ScanCursor(replica.getTerm(), nextPosition | versionBits));
  }
}
