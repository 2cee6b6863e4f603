package dev.genlock.harness.bench;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.harness.workload.EventWorkload;
import dev.genlock.harness.workload.Oracle;
import dev.genlock.harness.workload.RowEncoder;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.scheduling.ThreadPriority;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A Genlock cluster that {@link ClusterSetup} has prepared, reached through the Java client. */
final class GenlockTarget implements Target {
  private final Workload workload;
  private final List<Address> addresses;
  private final ClientOptions clientOptions;
  private final NettyNetwork network;
  private final EventLog events;
  private final ManifestCache manifests;
  private final List<GenlockClient> clients = new CopyOnWriteArrayList<>();
  private @Nullable GenlockClient adminClient;
  private volatile @Nullable GenlockClient writingClient;
  private volatile Runnable afterMassRollback = () -> {};

  GenlockTarget(
      Workload workload,
      List<Address> addresses,
      ClientOptions clientOptions,
      NettyNetwork network,
      EventLog events) {
    this.clientOptions = clientOptions;
    this.workload = workload;
    this.addresses = addresses;
    this.network = network;
    this.events = events;
    // This client stands for the model files, which a model server reads at a low priority.
    EventLoop loaderLoop = network.createLoop("bench-manifests");
    loaderLoop.execute(() -> ThreadPriority.setPriority(ThreadPriority.Role.BACKGROUND));
    GenlockClient loader = GenlockClient.create(addresses, clientOptions, network, loaderLoop);
    clients.add(loader);
    manifests = new ManifestCache(loader);
  }

  /**
   * Fetches a manifest. A model server loads its first model like all later ones, so its first swap
   * does not initialize the loader.
   */
  void loadFirstManifest() {
    manifests.get(workload.getDeployments().getFirst().createManifest(_ -> 1).id()).join();
  }

  /** Connects at the first call, which a worker that only reads never makes. */
  private synchronized GenlockClient getAdminClient() {
    if (adminClient == null) {
      adminClient = GenlockClient.connect(addresses, clientOptions);
      clients.add(adminClient);
    }
    return adminClient;
  }

  /**
   * Returns the store node whose failure is the worst case. If a streamed entity has one key, that
   * is the key's primary. Otherwise it is the node from which a writing client takes its updates.
   */
  @Nullable Address findFaultAddress() {
    for (WorkloadView view : workload.getViews()) {
      if (view.isStreaming() && view.getEntity().spec().keyCount() == 1) {
        int keyspaceId = createAdminCalls().getSources(List.of(view)).getFirst().keyspaceId();
        byte[] key = view.getEntity().createKeyEncoder().apply(0);
        return getAdminClient()
            .getAdminClient()
            .findPrimaryAddress(keyspaceId, KeyHash.compute(key, 0, key.length))
            .orElseThrow();
      }
    }
    GenlockClient client = writingClient;
    return client == null ? null : client.findHomeAddress();
  }

  AdminCalls createAdminCalls() {
    return new AdminCalls(getAdminClient());
  }

  DataReplacement createDataReplacement() {
    return new DataReplacement(workload, getAdminClient(), events);
  }

  String eraseKeys() {
    return DataErasure.eraseKeys(workload, getAdminClient().getErasureClient());
  }

  RolloutDriver createRolloutDriver() {
    return new RolloutDriver(
        workload, createAdminCalls(), manifests, events, () -> afterMassRollback.run());
  }

  void setAfterMassRollback(Runnable action) {
    afterMassRollback = action;
  }

  WorkloadSpec getSpec() {
    return workload.getSpec();
  }

  @Override
  public CompletableFuture<ReadClient> openReadClient(
      EventLoop loop, int clientIndex, List<WorkloadDeployment> deployments) {
    // The set-up's manifests stay admitted, and each reader then follows the active one.
    Map<WorkloadDeployment, String> manifestIds = new HashMap<>();
    for (WorkloadDeployment deployment : deployments) {
      Manifest manifest = deployment.createManifest(view -> 1);
      manifests.add(manifest);
      manifestIds.put(deployment, manifest.id());
    }
    GenlockClient client = createClient(loop);
    ModelServer server = new ModelServer(clientIndex, workload, client, loop, manifests, events);
    return client
        .whenConnected()
        .thenComposeAsync(
            connected ->
                CompletableFuture.allOf(
                    manifestIds.entrySet().stream()
                        .map(entry -> server.openModel(entry.getKey(), entry.getValue()))
                        .toArray(CompletableFuture<?>[]::new)),
            loop::execute)
        .thenApply(opened -> server);
  }

  @Override
  public CompletableFuture<WriteClient> openWriteClient(EventLoop loop) {
    Map<WorkloadView, Source> sources = new HashMap<>();
    List<WorkloadView> views =
        workload.getViews().stream().filter(WorkloadView::isStreaming).toList();
    Iterator<SourceGeneration> resolved = createAdminCalls().getSources(views).iterator();
    for (WorkloadView view : views) {
      SourceGeneration source = resolved.next();
      sources.put(
          view, new Source(source.keyspaceId(), new RowEncoder(view, Oracle.SOURCE, source.id())));
    }
    GenlockClient client = createClient(loop);
    writingClient = client;
    RowBlockWriter block = new RowBlockWriter();
    WriteClient writer =
        (view, keys, eventTimesMicros) -> {
          Source source = Objects.requireNonNull(sources.get(view));
          block.clear();
          for (int i = 0; i < keys.length; i++) {
            source.encoder.appendRow(block, keys[i], eventTimesMicros[i]);
          }
          return client.writeBlockAsync(
              source.keyspaceId, block.toByteArray(), ClientRequest.WriteKind.PUSH, null);
        };
    return client.whenConnected().thenApply(connected -> writer);
  }

  @Override
  public CompletableFuture<Function<List<EventWorkload.Event>, CompletableFuture<?>>>
      openEventClient(EventLoop loop) {
    return createClient(loop)
        .openWriterAsync(EventWorkload.SOURCE_NAME, 1, null)
        .thenApply(EventLoad::createWriter);
  }

  @Override
  public boolean promisesReadAfterWrite() {
    return true;
  }

  @Override
  public long getReadMessageCount() {
    return clients.stream().mapToLong(client -> client.getCounters().readMessageCount()).sum();
  }

  @Override
  public void close() {
    events.close();
    clients.forEach(GenlockClient::close);
  }

  private GenlockClient createClient(EventLoop loop) {
    ClientOptions options =
        clientOptions
            .withReadTimeout(workload.getSpec().reads().toTimeout())
            .withWriteTimeout(WriteLoad.TIMEOUT);
    GenlockClient client = GenlockClient.create(addresses, options, network, loop);
    clients.add(client);
    return client;
  }

  private record Source(int keyspaceId, RowEncoder encoder) {}
}
