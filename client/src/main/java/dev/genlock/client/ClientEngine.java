package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.read.ReadDispatcher;
import dev.genlock.client.read.ReadPlan;
import dev.genlock.client.read.RouteBinding;
import dev.genlock.client.topology.MetadataSubscription;
import dev.genlock.client.topology.RequestRetrier;
import dev.genlock.client.topology.RouteEntry;
import dev.genlock.client.topology.RouteTable;
import dev.genlock.client.topology.Topology;
import dev.genlock.client.write.WriteDispatcher;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Connects the parts of one client, and passes the events of its links to them. Loop only. */
final class ClientEngine
    implements NodeLink.Listener, MetadataSubscription.Listener, RouteTable.Listener {
  private static final long MAINTENANCE_INTERVAL_NANOS = 500_000_000L;

  final ClientContext context;
  final Topology topology;
  final MetadataSubscription subscription;
  final RouteTable routes;
  final ReadDispatcher reads;
  final WriteDispatcher writes;
  final RequestRetrier retrier;

  private final List<CompletableFuture<Void>> connectionWaiters = new ArrayList<>();
  private int linkCount;

  ClientEngine(List<Address> seeds, ClientContext context, Network network) {
    this.context = context;
    topology =
        new Topology(seeds, address -> new NodeLink(address, linkCount++, context, network, this));
    subscription = new MetadataSubscription(context, topology, this);
    routes = new RouteTable(context, subscription, this);
    reads = new ReadDispatcher(context, topology, subscription, routes);
    writes = new WriteDispatcher(context, topology, subscription);
    retrier = new RequestRetrier(context, subscription);
  }

  void start() {
    subscription.start();
    maintainLinks();
  }

  private void maintainLinks() {
    if (!context.isClosed()) {
      topology.maintainLinks(context.loop.getNanoTime(), !reads.isReconnecting());
      context.loop.schedule(MAINTENANCE_INTERVAL_NANOS, this::maintainLinks);
    }
  }

  @Override
  public long getReadCount() {
    return reads.completer.readCount;
  }

  @Override
  public void onRoutesResolved() {
    reads.handleResolvedRoutes();
  }

  void awaitConnection(CompletableFuture<Void> future) {
    if (subscription.isConnected()) {
      future.complete(null);
    } else {
      connectionWaiters.removeIf(CompletableFuture::isDone);
      connectionWaiters.add(future);
      failAtTimeout(future, "cannot connect");
    }
  }

  void openReader(RouteKey key, ReadPlan plan, CompletableFuture<FeatureReader> future) {
    RouteBinding binding = new RouteBinding(routes.acquire(key), plan);
    FeatureReader reader = createReader(binding);
    failAtTimeout(future, "cannot resolve the route of deployment " + key.deployment());
    CompletableFuture<FeatureReader> unused =
        future.whenComplete(
            (opened, error) -> {
              if (error != null) {
                reader.close();
              }
            });
    routes.resolve(
        binding.route,
        () -> {
          try {
            binding.bindRoute(binding.route.state, topology);
            future.complete(reader);
          } catch (RuntimeException e) {
            future.completeExceptionally(e);
          }
        });
  }

  /** Asks the metadata node for the active model of the deployment of {@code key}. Thread-safe. */
  CompletableFuture<ActiveModel> lookUpActiveModel(RouteKey key, Duration timeout) {
    return ClientContext.convertResult(
        context.<RouteState>submit(
            ErrorCode.UNAVAILABLE,
            future -> {
              failAtTimeout(
                  future,
                  timeout,
                  "cannot confirm the active model of deployment " + key.deployment());
              routes.lookUpState(key, future);
            }),
        ActiveModel::fromRoute);
  }

  /** Returns a reader of every feature of one generation. Thread-safe. */
  FeatureReader createViewReader(ViewGeneration view, long epoch) {
    ViewDefinition definition = view.definition();
    String name = new GenerationName(definition.name(), view.number()).toString();
    ViewBinding binding =
        new ViewBinding(
            null,
            definition.name(),
            KeyCodec.of(definition.source().entities()).getFields(),
            List.of(new AcceptedGeneration(view.number(), view.fingerprint(), definition)));
    List<ManifestFeature> features =
        definition.features().stream()
            .map(feature -> new ManifestFeature(null, definition.name(), feature.name()))
            .toList();
    RouteState.View served =
        new RouteState.View(view.number(), view.fingerprint(), view.keyspaceId());
    RouteState state =
        new RouteState(new RouteKey("", name), epoch, null, view.id(), List.of(served), null);
    return createReader(
        new RouteBinding(
            new RouteEntry(state, /* fixed= */ true),
            ReadPlan.create(new Manifest(name, features, List.of(binding)))));
  }

  private FeatureReader createReader(RouteBinding binding) {
    return new FeatureReader(this, binding, null);
  }

  private void failAtTimeout(CompletableFuture<?> future, String summary) {
    failAtTimeout(future, context.options.requestTimeout(), summary);
  }

  private void failAtTimeout(CompletableFuture<?> future, Duration timeout, String summary) {
    Runnable fail =
        () ->
            future.completeExceptionally(
                new GenlockException(
                    ErrorCode.UNAVAILABLE,
                    summary
                        + " within "
                        + Durations.format(timeout)
                        + (subscription.isConnected()
                            ? ""
                            : "; " + subscription.getLastFailure())));
    EventLoop.Timer timer = context.loop.schedule(timeout.toNanos(), fail);
    CompletableFuture<?> unused = future.whenComplete((result, error) -> timer.cancel());
  }

  @Override
  public void onReadReply(NodeLink link, byte[] buffer, int offset, int length) {
    reads.handleReply(link, buffer, offset, length);
  }

  @Override
  public void onUpdate(NodeLink link, ClientReply.Update update) {
    subscription.handleUpdate(link, update);
  }

  /** Fails calls at once, instead of at their deadlines, until a node accepts a subscription. */
  @Override
  public void onUnauthenticated(NodeLink link, String reason) {
    if (subscription.isLastCandidate(link)) {
      GenlockException error =
          new GenlockException(ErrorCode.UNAUTHENTICATED, link.describeFailure(reason));
      context.setClusterRefusal(error);
      List.copyOf(connectionWaiters).forEach(waiter -> waiter.completeExceptionally(error));
    }
  }

  @Override
  public void onClosed(NodeLink link, String reason) {
    subscription.handleClosed(link, reason);
    reads.handleClosed(link, reason);
  }

  @Override
  public void onUpdateApplied(ClientReply.Update update) {
    routes.applyUpdate(update);
    writes.handleTopologyChange();
    reads.handleTopologyChange();
  }

  @Override
  public void onUpdatesConfirmed(long epoch, long sentLeaseNanos) {
    routes.confirmRoutes(epoch, sentLeaseNanos);
  }

  @Override
  public void onRecovered(NodeLink link) {
    reads.handleRecovery(link);
  }

  @Override
  public boolean isCongested() {
    return reads.isCongested();
  }

  @Override
  public void onSubscribed() {
    routes.resolveAll();
    reads.completer.reporter.handleSubscription();
    List<CompletableFuture<Void>> waiters = new ArrayList<>(connectionWaiters);
    connectionWaiters.clear();
    waiters.forEach(waiter -> waiter.complete(null));
  }

  void close() {
    reads.completer.reporter.flushReports();
    reads.close();
    topology.closeLinks("the client is closed");
    context.failUnfinishedFutures();
  }
}
