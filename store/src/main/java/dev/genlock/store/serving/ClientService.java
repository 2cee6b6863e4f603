package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.store.congestion.ReplyBudget;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.table.TableFactory;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The client port of a store node. It publishes the serving view and dispatches requests. */
public final class ClientService {
  final EventLoop loop;
  final ServingMetrics metrics;
  final Subscriptions subscriptions;
  final DeferredReads deferredReads;

  final ReplyBudget replyBudget;
  final RateMeter readRate;
  final AtomicLong queuedBytes = new AtomicLong();

  private final NodeSession session;
  private final List<ShardService> shardServices;

  private final TableFactory memory;

  private final RequestProxy proxy;
  private final Map<EventLoop, ReadQueue> readQueues = new ConcurrentHashMap<>();
  private final RouteIndex routeIndex;
  private final HistoryFeed historyFeed = new HistoryFeed();
  private final ReadReports readReports = new ReadReports();
  private final WatchReports watchReports = new WatchReports();
  private volatile ServingView view;

  /** Empty until the first lease. */
  volatile String clusterId = "";

  public ClientService(
      EventLoop loop,
      NodeSession session,
      List<ShardService> shardServices,
      TableFactory memory,
      ReplyBudget replyBudget,
      RequestProxy proxy,
      MeterRegistry meterRegistry) {
    this.loop = loop;
    this.session = session;
    this.shardServices = shardServices;
    routeIndex = new RouteIndex(shardServices.getFirst().materializer::findTransform);
    this.memory = memory;

    this.proxy = proxy;
    this.replyBudget = replyBudget;
    metrics = new ServingMetrics(meterRegistry);
    readRate = new RateMeter(loop.getNanoTime());
    view = new ServingView(session.getLease());
    subscriptions = new Subscriptions(loop, session);
    deferredReads =
        new DeferredReads(session, shardServices, this::getView, this::createExecutor, metrics);
  }

  /** Returns the handler of an accepted connection. Called on the connection's loop. */
  public FrameHandler accept(Connection connection) {
    ReadQueue reads =
        readQueues.computeIfAbsent(
            connection.getLoop(),
            readLoop ->
                new ReadQueue(readLoop, createExecutor(readLoop), deferredReads, this::getView));
    return new ClientConnection(connection, reads, this);
  }

  private ReadExecutor createExecutor(EventLoop executorLoop) {
    return new ReadExecutor(executorLoop, memory, replyBudget, metrics);
  }

  /** Thread-safe. */
  public ServingView getView() {
    return view;
  }

  /**
   * Accepts no further logged reads. Completes when the history node has collected the queued ones.
   */
  public CompletableFuture<Void> drainLoggedReads() {
    return historyFeed.drainQueue();
  }

  /** Gives the service of a {@link JitWarmup}, which has no lease, something to answer. */
  void setView(ServingView warmupView) {
    view = warmupView;
  }

  /**
   * Starts to follow a renewal, after the replicas and all earlier renewals. Each call of the
   * result does a short step, and returns whether it was the last.
   *
   * @param shardsByLoop empty if the image has not changed, and the view awaits no recovery
   * @param updateSession moves the session of this service to {@code image}, in the last step
   */
  public BooleanSupplier startLeaseUpdate(
      ClusterImage image,
      List<ImageDelta> deltas,
      List<ReadableShards> shardsByLoop,
      Runnable updateSession) {
    if (deltas.isEmpty()) {
      return () -> {
        followSession(updateSession);
        if (!shardsByLoop.isEmpty()) {
          rebuildView(shardsByLoop);
        } else {
          view = view.withLease(session.getLease());
        }
        return true;
      };
    }
    ClusterImage previous = session.getImage();
    boolean hasWholeImage = deltas.stream().anyMatch(delta -> delta.fromEpoch() == 0);
    List<ImageDelta> changes = hasWholeImage ? List.of(image.computeDeltaFrom(previous)) : deltas;
    RouteIndex.Update routes = routeIndex.startUpdate(previous, view.getLease(), changes, image);
    return () -> {
      if (!routes.runStep()) {
        return false;
      }
      followSession(updateSession);
      Set<String> deploymentNames = routes.commit(loop.getLeaseNanoTime());
      subscriptions.markOutdatedRoutes(deploymentNames);
      rebuildView(shardsByLoop);
      subscriptions.publish(previous, changes);
      if (!deploymentNames.isEmpty()) {
        watchReports.removeEndedWatches(image);
      }
      return true;
    };
  }

  private void followSession(Runnable updateSession) {
    updateSession.run();
    clusterId = session.getClusterId();
    readRate.recordCount(metrics.readRequests.count(), loop.getNanoTime());
  }

  private void rebuildView(List<ReadableShards> shardsByLoop) {
    view.replaceWith(
        ServingView.create(session, routeIndex.getRoutes(), shardsByLoop), next -> view = next);
  }

  public List<NodeStatus.RouteUse> listRouteUse(RegistryMessage.StatusRequest request) {
    if (request.includeMissingValues()) {
      return watchReports.listCounts();
    } else if (request.includeVectorCounts()) {
      return readReports.countVectors(loop.getNanoTime());
    } else if (!request.includeRoutes()) {
      return List.of();
    }
    List<NodeStatus.RouteUse> uses = subscriptions.listRouteUse(routeIndex.lastReadTimes, request);
    return request.includeReadStatistics()
        ? readReports.appendStatistics(
            uses, request.lastReadDeployments(), session.getImage(), loop.getNanoTime())
        : uses;
  }

  /** Handles a write on the loop of its shard, in time for the next round. Thread-safe. */
  void submitWrite(
      ClientConnection client,
      ClientRequest request,
      ClientRequest.Write write,
      int byteCount,
      Runnable onDone) {
    ShardService shard = ShardService.select(shardServices, write.shardId());
    Runnable submit =
        () ->
            shard.materializer.executeBeforeRound(
                byteCount,
                () ->
                    runWhenCurrent(
                        shard.session,
                        client,
                        request,
                        onDone,
                        () -> answerWrite(shard, client, request, write, onDone)));
    if (client.subscription.hasOutdatedTopology) {
      loop.execute(
          () -> {
            subscriptions.sendOutdatedTopology(client);
            submit.run();
          });
    } else {
      submit.run();
    }
  }

  private void answerWrite(
      ShardService shard,
      ClientConnection client,
      ClientRequest request,
      ClientRequest.Write write,
      Runnable onDone) {
    if (write.kind() != ClientRequest.WriteKind.OVERWRITE) {
      executeWrite(shard, client, request, write, onDone);
      return;
    }
    Consumer<GenlockException> fail =
        failure -> {
          onDone.run();
          client.sendFailure(request, failure);
        };
    CorrectionAudit audit;
    try {
      checkLease(shard.session);
      checkRequest(shard.session, client, write);
      audit = new CorrectionAudit(shard.session, client.principal, write.rows());
    } catch (GenlockException e) {
      fail.accept(e);
      return;
    }
    audit.recordSources(() -> executeWrite(shard, client, request, write, onDone), fail);
  }

  private void executeWrite(
      ShardService shard,
      ClientConnection client,
      ClientRequest request,
      ClientRequest.Write write,
      Runnable onDone) {
    onDone.run();
    try {
      checkLease(shard.session);
      checkRequest(shard.session, client, write);
      metrics.writeRequests.increment();
      shard.materializer.write(
          write,
          body -> client.send(new ClientReply(request.requestId(), body)),
          failure -> client.sendFailure(request, failure));
    } catch (GenlockException e) {
      client.sendFailure(request, e);
    }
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
    runWhenCurrent(
        session,
        client,
        request,
        onDone,
        () -> answerRequest(client, request, destinationId, onDone));
  }

  /** Runs {@code answer} once the image of {@code session} suffices, or fails the request. */
  private void runWhenCurrent(
      NodeSession session,
      ClientConnection client,
      ClientRequest request,
      Runnable onDone,
      Runnable answer) {
    if (needsRenewal(session, request.body())) {
      session.runAfterRenewal(
          request.body() instanceof ClientRequest.Write write
              ? getRequiredEpoch(write)
              : Long.MAX_VALUE,
          renewed -> {
            if (renewed) {
              answer.run();
            } else {
              String message = "node " + session.getSelf().nodeId() + " cannot reach the registry";
              client.sendFailure(request, new GenlockException(ErrorCode.UNAVAILABLE, message));
              onDone.run();
            }
          });
    } else {
      answer.run();
    }
  }

  /** A session's token is the epoch that issued it. */
  private static long getRequiredEpoch(ClientRequest.Write write) {
    return write.writer() == null || write.kind() == ClientRequest.WriteKind.REPLACE
        ? write.epoch()
        : Math.max(write.epoch(), write.writer().token());
  }

  /** Returns whether the answer could differ because of a change that was already acknowledged. */
  private boolean needsRenewal(NodeSession session, ClientRequest.Body body) {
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
      checkLease(session);
      if (destinationId == null) {
        dispatchRequest(client, request.body(), reply, fail);
      } else {
        checkRequest(session, client, request.body());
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
    checkRequest(session, client, body);
    subscriptions.sendOutdatedTopology(client);
    switch (body) {
      case ClientRequest.Write _, ClientRequest.ExpectCluster _, ClientRequest.Proxy _ ->
          throw new IllegalStateException("ClientConnection handles " + body);
      case ClientRequest.Subscribe subscribe -> {
        client.subscription.countsAsProcess = subscribe.countsAsProcess();
        reply.accept(subscriptions.subscribe(client));
      }
      case ClientRequest.Ping _, ClientRequest.RenewLease _ ->
          reply.accept(
              new ClientReply.Pong(
                  image.epoch(),
                  client.subscription.updateEpoch,
                  session.getClusterTimeMicros(),
                  readRate.getRatePerSecond()));
      case ClientRequest.ResolveRoutes resolve -> {
        checkEpoch(session, resolve.minimumEpoch());
        reply.accept(new ClientReply.Routes(subscriptions.openRoutes(client, resolve.keys())));
      }
      case ClientRequest.ReleaseRoutes release -> {
        subscriptions.releaseRoutes(client, release.keys());
        reply.accept(new ClientReply.Done());
      }
      case ClientRequest.ResolveSource resolve -> reply.accept(describeSource(image, resolve));
      case ClientRequest.ResolveView resolve ->
          reply.accept(new ClientReply.View(findView(image, resolve), image.epoch()));
      case ClientRequest.Scan scan ->
          answerOnShardLoop(scan.shardId(), shard -> shard.readPage(scan, view), reply, fail);
      case ClientRequest.ReadInputs read ->
          answerOnShardLoop(read.shardId(), shard -> shard.readInputs(read, view), reply, fail);

      case ClientRequest.ReadPositions read -> {
        checkEpoch(session, read.epoch());
        answerOnShardLoop(
            PositionLookup.getShardId(read, image),
            shard -> shard.readPositions(read, view),
            reply,
            fail);
      }
      case ClientRequest.ReportMissingValues report -> {
        watchReports.addReports(client.principal, report, image);
        reply.accept(new ClientReply.Done());
      }
      case ClientRequest.ReadChanges read -> {
        ShardService shard = ShardService.select(shardServices, read.shardId());
        shard.handoff.runOnShardLoop(() -> shard.readChanges(read, view, reply, fail));
      }
      case ClientRequest.DescribeSources describe ->
          reply.accept(HistoryFeed.describeSources(session, describe));
      case ClientRequest.LogReads log -> {
        historyFeed.addReads(session, log);
        reply.accept(new ClientReply.Done());
      }
      case ClientRequest.GetReadLog get -> reply.accept(historyFeed.getReads(session, get));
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

  private void answerOnShardLoop(
      int shardId,
      Function<ShardService, ClientReply.Body> answer,
      Consumer<ClientReply.Body> reply,
      Consumer<GenlockException> fail) {
    ShardService shard = ShardService.select(shardServices, shardId);
    queuedBytes.addAndGet(ClientConnection.PAGE_COST_BYTES);
    shard.handoff.runOnShardLoop(
        () -> {
          queuedBytes.addAndGet(-ClientConnection.PAGE_COST_BYTES);
          try {
            shard.sendWhenVisible(shardId, answer.apply(shard), reply);
          } catch (GenlockException e) {
            fail.accept(e);
          }
        });
  }

  private static void checkLease(NodeSession session) {
    if (!session.hasLease()) {
      throw new GenlockException(
          ErrorCode.LEASE_EXPIRED,
          "node " + session.getSelf().nodeId() + " has no lease from the registry");
    }
  }

  private static void checkRequest(
      NodeSession session, ClientConnection client, ClientRequest.Body body) {
    if (body instanceof ClientRequest.Write write) {
      checkEpoch(session, write.epoch());
    }
    AccessRules.checkRequest(client.principal, body, session.getImage());
  }

  private static void checkEpoch(NodeSession session, long minimumEpoch) {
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
}
