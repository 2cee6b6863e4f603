package dev.genlock.harness.bench;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.protocol.transport.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * One client instance, acting as a model server: it reads each of its deployments under the active
 * manifest, and swaps readers after a promotion or rollback. Used only on its loop.
 */
final class ModelServer implements Target.ReadClient {
  /** Opening a reader verifies its manifest, which a model server does off its serving threads. */
  private static final ExecutorService MODEL_LOADER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("bench-model-loader").daemon().factory());

  private final int clientIndex;
  private final Workload workload;
  private final GenlockClient client;
  private final EventLoop loop;
  private final ManifestCache manifests;
  private final EventLog events;
  private final IntObjectMap<Model> modelsByDeployment = new IntObjectHashMap<>();
  private final Map<Integer, String> activeManifestIds = new HashMap<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record Model(FeatureReader reader, ReaderKeys keys, int[] generations) {}

  ModelServer(
      int clientIndex,
      Workload workload,
      GenlockClient client,
      EventLoop loop,
      ManifestCache manifests,
      EventLog events) {
    this.clientIndex = clientIndex;
    this.workload = workload;
    this.client = client;
    this.loop = loop;
    this.manifests = manifests;
    this.events = events;
  }

  /**
   * Starts to serve {@code deployment} under a manifest, unless a later call overtakes this one.
   */
  CompletableFuture<Void> openModel(WorkloadDeployment deployment, String manifestId) {
    if (manifestId.equals(activeManifestIds.put(deployment.index(), manifestId))) {
      return CompletableFuture.completedFuture(null);
    }
    return manifests
        .get(manifestId)
        .thenComposeAsync(
            manifest -> client.openReaderAsync(deployment.name(), manifest), MODEL_LOADER)
        .thenAcceptAsync(reader -> installReader(deployment, reader), loop::execute);
  }

  @Override
  public void read(CheckedRead call) {
    Model model = Objects.requireNonNull(modelsByDeployment.get(call.getDeployment().index()));
    call.setGenerations(model.generations);
    model.reader.read(model.keys.fillBatch(call), call);
  }

  private void installReader(WorkloadDeployment deployment, FeatureReader reader) {
    Manifest manifest = reader.getManifest();
    if (!manifest.id().equals(activeManifestIds.get(deployment.index()))) {
      reader.close();
      return;
    }
    WorkloadSpec spec = workload.getSpec();

    int[] generations =
        deployment.views().stream()
            .mapToInt(v -> ManifestCache.getGeneration(manifest, v))
            .toArray();
    Model model = new Model(reader, new ReaderKeys(workload, reader), generations);
    Model previous = modelsByDeployment.put(deployment.index(), model);
    if (previous != null) {
      loop.schedule(spec.reads().toTimeout().toNanos(), previous.reader::close);
    }
    reader.addActiveManifestListener(
        id -> {
          if (!id.equals(manifest.id())) {
            events.recordNotice(clientIndex);
          }
          loop.execute(() -> followActive(deployment, reader));
        });
    followActive(deployment, reader);
  }

  private void followActive(WorkloadDeployment deployment, FeatureReader reader) {
    String activeId = reader.getActiveManifestId();
    if (activeId == null
        || Objects.requireNonNull(modelsByDeployment.get(deployment.index())).reader != reader) {
      return;
    }
    var _ =
        openModel(deployment, activeId)
            .whenComplete(
                (result, error) -> {
                  if (error != null) {
                    events.recordFailure("swapping the model of " + deployment.name(), error);
                  }
                });
  }
}
