package dev.genlock.harness.scenario;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.history.Operation.Read;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.RouteKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A model server that holds several models at once. It keeps its first model for the whole run,
 * opens each manifest that it is told of or that becomes active, and keeps reading the ones that
 * were replaced or revoked.
 */
final class Reader implements Actor {
  /** The keys above the scenario's range that only the final calls write. */
  static final int FINAL_KEY_COUNT = 8;

  private static final Logger LOG = LoggerFactory.getLogger(Reader.class);
  private static final int MAX_MODEL_COUNT = 8;
  private static final int MAX_IN_FLIGHT_COUNT = 256;
  private static final int FINAL_BATCH_SIZE = 100;
  private static final int CALLS_PER_MODEL_POLL = 8;

  private final Caller caller;
  private final ScenarioSchema schema;
  private final ScenarioSettings settings;
  private final List<Model> models = new ArrayList<>();
  private final ArrayDeque<RouteKey> unopenedRoutes = new ArrayDeque<>();
  private final Set<String> watchedDeployments = new HashSet<>();
  private int callCount;

  private record Model(RouteKey key, Manifest manifest, FeatureReader reader) {}

  Reader(Caller caller, ScenarioSchema schema, ScenarioSettings settings) {
    this.caller = caller;
    this.schema = schema;
    this.settings = settings;
  }

  @Override
  public CompletableFuture<Void> run(BooleanSupplier stopped) {
    return caller
        .repeatUntil(this::tryOpenInitialModel)
        .thenCompose(
            _ ->
                new CallStream(caller, MAX_IN_FLIGHT_COUNT)
                    .run(settings.readInterval(), stopped, this::startCall));
  }

  /** Reads every key through every model. */
  @Override
  public CompletableFuture<Void> runFinalCalls() {
    Iterator<Supplier<CompletableFuture<Void>>> calls =
        List.copyOf(models).stream()
            .<Supplier<CompletableFuture<Void>>>flatMap(
                model ->
                    LongStream.range(0, settings.keyCount() + FINAL_KEY_COUNT)
                        .boxed()
                        .gather(Gatherers.windowFixed(FINAL_BATCH_SIZE))
                        .map(keys -> () -> readVectors(model, keys, keys)))
            .iterator();
    return caller.repeatUntil(() -> calls.next().get().thenApply(_ -> !calls.hasNext()));
  }

  /** Reads one key through the first model, if that is open. */
  CompletableFuture<Void> readKey(long key) {
    return models.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : readVectors(models.getFirst(), List.of(key), List.of(key));
  }

  /** Opens {@code manifest}, and reads a key that nobody writes through it. */
  CompletableFuture<Void> readAbsentKey(String deployment, Manifest manifest) {
    CompletableFuture<Void> opened =
        models.isEmpty()
            ? openModel(deployment, manifest)
            : CompletableFuture.completedFuture(null);
    return opened.thenCompose(_ -> readKey(settings.keyCount() + FINAL_KEY_COUNT));
  }

  /** Makes this reader open a manifest soon. */
  void announceRoute(RouteKey key) {
    if (!unopenedRoutes.contains(key)) {
      unopenedRoutes.add(key);
    }
  }

  private CompletableFuture<Boolean> tryOpenInitialModel() {
    return caller
        .delayRandomly(Duration.ofMillis(200))
        .thenCompose(
            _ ->
                caller.callAdmin(
                    new AdminRequest.CreateManifest(schema.getInitialFeatures(), false)))
        .thenCompose(
            manifest ->
                manifest
                    .map(value -> openInitialModel(value))
                    .orElse(CompletableFuture.completedFuture(null)))
        .thenApply(_ -> !models.isEmpty());
  }

  private CompletableFuture<Void> openInitialModel(Manifest manifest) {
    for (int index = 1; index < Operator.INITIAL_DEPLOYMENT_COUNT; index++) {
      announceRoute(new RouteKey(schema.getDeployment(index), manifest.id()));
    }
    return openModel(schema.getDeployment(0), manifest);
  }

  private CompletableFuture<Void> startCall() {
    RouteKey key = unopenedRoutes.poll();
    if (key != null && models.stream().noneMatch(model -> model.key.equals(key))) {
      return caller
          .callAdmin(new AdminRequest.GetManifest(key.manifestId()))
          .thenCompose(manifest -> openModel(key.deployment(), manifest.orElseThrow()));
    }
    if (++callCount % CALLS_PER_MODEL_POLL == 0) {
      Model polled = models.get(callCount / CALLS_PER_MODEL_POLL % models.size());
      return CompletableFuture.allOf(pollModel(polled), readRandomKeys());
    }
    return readRandomKeys();
  }

  private CompletableFuture<Void> readRandomKeys() {
    List<Long> firstKeys = new ArrayList<>();
    List<Long> otherKeys = new ArrayList<>();
    do {
      firstKeys.add(caller.pickKey(settings.keyCount()));
      otherKeys.add(caller.pickKey(settings.keyCount()));
    } while (caller.getRandom().nextInt(3) == 0);
    return readVectors(caller.pickElement(models), firstKeys, otherKeys);
  }

  private CompletableFuture<Void> pollModel(Model model) {
    long invokeNanos = caller.clock().getAsLong();
    return model
        .reader
        .getActiveModelAsync()
        .handle(
            (active, failure) -> {
              caller.recordCall(
                  invokeNanos,
                  new Operation.ModelPoll(
                      model.key.deployment(),
                      active == null ? null : active.manifestId(),
                      active == null ? null : active.version()),
                  failure);
              return null;
            });
  }

  private CompletableFuture<Void> openModel(String deployment, Manifest manifest) {
    long invokeNanos = caller.clock().getAsLong();
    return caller
        .client()
        .openReaderAsync(deployment, manifest)
        .handle(
            (reader, failure) -> {
              if (failure == null) {
                addModel(new Model(new RouteKey(deployment, manifest.id()), manifest, reader));
              } else {
                Read read = new Read(deployment, manifest.id(), 0, List.of());
                caller.recordCall(invokeNanos, read, failure);
              }
              return null;
            });
  }

  private void addModel(Model model) {
    if (models.size() == MAX_MODEL_COUNT) {
      int index = caller.getRandom().nextInt(1, MAX_MODEL_COUNT);
      FeatureReader unloaded = models.remove(index).reader;
      caller.loop().schedule(TimeUnit.SECONDS.toNanos(30), unloaded::close);
    }
    models.add(model);
    String deployment = model.key.deployment();
    if (watchedDeployments.add(deployment)) {
      model.reader.addActiveManifestListener(id -> announceRoute(new RouteKey(deployment, id)));
    }
  }

  /** Reads with {@code firstKeys} in the first key column and {@code otherKeys} in the rest. */
  private CompletableFuture<Void> readVectors(
      Model model, List<Long> firstKeys, List<Long> otherKeys) {
    List<ViewBinding> bindings = model.manifest.views();
    String firstField = bindings.getFirst().keyFields().getFirst();
    long invokeNanos = caller.clock().getAsLong();
    List<Map<String, Long>> keys = new ArrayList<>();
    for (int i = 0; i < firstKeys.size(); i++) {
      Map<String, Long> vectorKeys = new TreeMap<>();
      for (ViewBinding binding : bindings) {
        String field = binding.keyFields().getFirst();
        vectorKeys.put(field, (field.equals(firstField) ? firstKeys : otherKeys).get(i));
      }
      vectorKeys.put(ScenarioSchema.OFFSET_FIELD, RowRecorder.computeOffset(invokeNanos, i));
      keys.add(vectorKeys);
    }
    return model
        .reader
        .getVectorsAsync(keys)
        .handle(
            (batch, failure) -> {
              long completeNanos = caller.clock().getAsLong();
              RowRecorder rows =
                  batch == null ? new RowRecorder() : describeRows(bindings, keys, batch);
              rows.recordEvaluations(caller, invokeNanos);
              Read read =
                  new Read(
                      model.key.deployment(),
                      model.key.manifestId(),
                      batch == null ? 0 : batch.getEpoch(),
                      rows.getRows());
              ErrorCode error = Caller.getCode(failure);
              if (failure != null && error != null && error.isRetryable()) {
                LOG.debug("a read of {} failed: {}", model.key, failure.getMessage());
              }
              caller
                  .recorder()
                  .accept(new Operation(caller.name(), invokeNanos, completeNanos, read, error));
              return null;
            });
  }

  private static RowRecorder describeRows(
      List<ViewBinding> bindings, List<Map<String, Long>> keys, FeatureBatch batch) {
    RowRecorder rows = new RowRecorder();
    for (int vectorIndex = 0; vectorIndex < keys.size(); vectorIndex++) {
      Map<String, Long> fields = keys.get(vectorIndex);
      for (int index = 0; index < bindings.size(); index++) {
        rows.addRow(
            Objects.requireNonNull(fields.get(bindings.get(index).keyFields().getFirst())),
            Objects.requireNonNull(fields.get(ScenarioSchema.OFFSET_FIELD)),
            batch.getVector(vectorIndex),
            index * ScenarioSchema.FEATURE_COUNT);
      }
    }
    return rows;
  }
}
