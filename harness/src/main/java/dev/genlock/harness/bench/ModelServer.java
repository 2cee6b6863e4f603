package dev.genlock.harness.bench;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.ReadCallback;
import dev.genlock.client.ReadTiming;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.scheduling.ThreadPriority;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client instance, acting as a model server: it reads each of its deployments under the active
 * manifest, and swaps readers after a promotion or rollback. A read that is refused because its
 * manifest is revoked is repeated under the active one. Used only on its loop.
 *
 * <p>The first run of a lambda expression stalls the loop for milliseconds, which a server that has
 * swapped models before would not see. A swap therefore runs none that the start has not run.
 */
final class ModelServer implements Target.ReadClient {
  /** A model server loads models off its serving threads, and at a lower priority. */
  private static final ExecutorService MODEL_LOADER =
      Executors.newSingleThreadExecutor(
          task ->
              Thread.ofPlatform()
                  .name("bench-model-loader")
                  .daemon()
                  .unstarted(
                      () -> {
                        ThreadPriority.setPriority(ThreadPriority.Role.BACKGROUND);
                        task.run();
                      }));

  private final int clientIndex;
  private final Workload workload;
  private final GenlockClient client;
  private final EventLoop loop;
  private final Executor loopExecutor;
  private final ManifestCache manifests;
  private final EventLog events;
  private final IntObjectMap<Model> modelsByDeployment = new IntObjectHashMap<>();
  private final Map<Integer, String> activeManifestIds = new HashMap<>();

  private static final class Model {
    final FeatureReader reader;
    final ReaderKeys keys;
    final int[] generations;
    final Runnable closeReader;
    final EventLog.ReaderTimes times;

    /** The id that the reader's listener has last received. */
    String activeManifestId;

    /** The swap that the first refusal has started. */
    @Nullable CompletableFuture<Void> replacement;

    Model(FeatureReader reader, ReaderKeys keys, int[] generations, EventLog.ReaderTimes times) {
      this.times = times;
      this.reader = reader;
      closeReader = reader::close;
      activeManifestId = reader.getManifest().id();
      this.keys = keys;
      this.generations = generations;
    }
  }

  private final class RepeatingCallback
      implements ReadCallback, BiConsumer<Void, @Nullable Throwable> {
    private final CheckedRead call;
    private final Model model;

    RepeatingCallback(CheckedRead call, Model model) {
      this.call = call;
      this.model = model;
    }

    @Override
    public void onSuccess(FeatureBatch batch) {
      call.onSuccess(batch);
      model.times.lastAnswerNanos = call.getCompletedNanos();
    }

    @Override
    public void onTiming(ReadTiming timing) {
      call.onTiming(timing);
    }

    @Override
    public void onFailure(GenlockException error) {
      if (error.getCode() == ErrorCode.MANIFEST_NOT_ADMITTED
          && !model.activeManifestId.equals(model.reader.getManifest().id())) {
        var _ = replaceModel(call.getDeployment(), model).whenComplete(this);
      } else {
        call.onFailure(error);
      }
    }

    /** Repeats the call once the active manifest is open. */
    @Override
    public void accept(Void unused, @Nullable Throwable error) {
      if (error == null) {
        read(call);
      } else {
        call.recordFailure(error);
      }
    }
  }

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
    loopExecutor = loop::execute;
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
    return loadModel(deployment, manifestId, MODEL_LOADER);
  }

  private CompletableFuture<Void> loadModel(
      WorkloadDeployment deployment, String manifestId, Executor executor) {
    return manifests
        .get(manifestId)
        .thenComposeAsync(manifest -> client.openReaderAsync(deployment.name(), manifest), executor)
        .thenAcceptAsync(reader -> installReader(deployment, reader), loopExecutor);
  }

  @Override
  public void read(CheckedRead call) {
    Model model = Objects.requireNonNull(modelsByDeployment.get(call.getDeployment().index()));
    call.setGenerations(model.generations);
    model.reader.read(model.keys.fillBatch(call), new RepeatingCallback(call, model));
  }

  /** Opens the active manifest on the loop, because reads wait for it. */
  private CompletableFuture<Void> replaceModel(WorkloadDeployment deployment, Model refused) {
    if (modelsByDeployment.get(deployment.index()) != refused) {
      return CompletableFuture.completedFuture(null);
    }
    if (refused.replacement == null || refused.replacement.isCompletedExceptionally()) {
      String activeId = refused.activeManifestId;
      activeManifestIds.put(deployment.index(), activeId);
      refused.replacement = loadModel(deployment, activeId, loopExecutor);
    }
    return refused.replacement;
  }

  private void installReader(WorkloadDeployment deployment, FeatureReader reader) {
    Manifest manifest = reader.getManifest();
    Model current = modelsByDeployment.get(deployment.index());
    if (!manifest.id().equals(activeManifestIds.get(deployment.index()))
        || (current != null && current.reader.getManifest().id().equals(manifest.id()))) {
      reader.close();
      return;
    }
    WorkloadSpec spec = workload.getSpec();

    int[] generations =
        deployment.views().stream()
            .mapToInt(v -> ManifestCache.getGeneration(manifest, v))
            .toArray();
    Model model =
        new Model(
            reader,
            new ReaderKeys(workload, reader),
            generations,
            events.recordReader(clientIndex, manifest.id()));
    Model previous = modelsByDeployment.put(deployment.index(), model);
    if (previous != null) {
      previous.times.replacedNanos = model.times.openedNanos;
      loop.schedule(spec.reads().toTimeout().toNanos(), previous.closeReader);
    }
    Runnable follow = () -> followActive(deployment, model);
    reader.addActiveManifestListener(
        id -> {
          model.activeManifestId = id;
          if (!id.equals(manifest.id())) {
            events.recordNotice(clientIndex);
          }
          loop.execute(follow);
        });
    followActive(deployment, model);
  }

  private void followActive(WorkloadDeployment deployment, Model model) {
    String activeId = model.activeManifestId;
    if (modelsByDeployment.get(deployment.index()) != model) {
      return;
    }
    var _ =
        openModel(deployment, activeId)
            .whenComplete(
                (result, error) -> {
                  // A rollback can revoke a manifest that is still being opened.
                  if (error != null && activeId.equals(model.activeManifestId)) {
                    events.recordFailure("swapping the model of " + deployment.name(), error);
                  }
                });
  }
}
