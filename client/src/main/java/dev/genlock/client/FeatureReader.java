package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.read.KeyTable;
import dev.genlock.client.read.ReadCall;
import dev.genlock.client.read.ReadDispatcher;
import dev.genlock.client.read.ReadPlan;
import dev.genlock.client.read.RouteBinding;
import dev.genlock.client.read.RoutePlan;
import dev.genlock.client.topology.RouteTable;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the features of one manifest in one deployment. Open it once per loaded model, and close it
 * when the model is unloaded. Thread-safe.
 *
 * <p>A failed read throws, or fails its future with, a {@link GenlockException}. A row that cannot
 * be reached is such a failure, never a missing value.
 */
public final class FeatureReader implements AutoCloseable {
  private final ClientEngine engine;
  private final ClientContext context;
  private final ReadDispatcher dispatcher;
  private final RouteTable routes;
  private final ReadPlan plan;
  final RouteBinding binding;

  /** The reader that holds the route: this one, unless it came from {@link #select}. */
  private final FeatureReader owner;

  // Loop only.
  private final List<Consumer<String>> listeners = new ArrayList<>();

  FeatureReader(ClientEngine engine, RouteBinding binding, @Nullable FeatureReader owner) {
    this.engine = engine;
    context = engine.context;
    dispatcher = engine.reads;
    routes = engine.routes;
    this.binding = binding;
    this.plan = binding.plan;
    this.owner = owner == null ? this : owner;
  }

  public Manifest getManifest() {
    return plan.manifest;
  }

  /** Returns the elements of this reader's vectors, in order. */
  public List<FeatureInfo> getFeatures() {
    return plan.features;
  }

  /** Returns the keys that a read needs, in the column order of a {@link KeyBatch}. */
  public List<KeyColumn> getKeyColumns() {
    return plan.keyColumns;
  }

  /** Returns the values that a read needs besides its keys, for the selected request views. */
  public List<RequestField> getRequestFields() {
    return plan.requestFields;
  }

  /** Returns the number of features and request fields, which determine the memory of a read. */
  public int countValuesPerVector() {
    return plan.features.size() + plan.requestFields.size();
  }

  /** Returns whether computing a vector can take long, so that an event loop should not do it. */
  public boolean hasInterpretedFeature() {
    return plan.hasInterpretedFeature();
  }

  public KeyBatch createKeyBatch(int vectorCount) {
    return new KeyBatch(new KeyTable(plan, vectorCount));
  }

  /**
   * Returns a reader of some of this one's features, such as {@code view:name}, {@code view:*} or
   * {@code alias=view@3:name}. It needs only the keys of those views, and is closed with this one.
   *
   * <p>Naming a generation outside the manifest throws GENERATION_NOT_IN_MANIFEST. Naming an
   * accepted one makes reads fail with CONFLICT while the deployment serves another. The numbers
   * are those of this reader's manifest, which may come from another cluster.
   */
  public FeatureReader select(List<String> features) {
    return select(features, plan::findFingerprint);
  }

  /** Like {@link #select(List)}, for the numbers of another copy of the manifest. */
  public FeatureReader select(
      List<String> features, Function<GenerationName, @Nullable String> findFingerprint) {
    return new FeatureReader(engine, binding.select(features, findFingerprint), owner);
  }

  /** Like {@link #select(List)}, for the cluster's present numbers, which each read checks. */
  public FeatureReader selectByClusterNumbers(List<String> features) {
    return new FeatureReader(engine, binding.select(features, null), owner);
  }

  /** Reads one vector. {@code keys} has the key columns and request fields; others are ignored. */
  public FeatureVector getVector(Map<String, ?> keys) {
    return getVectors(List.of(keys)).getVector(0);
  }

  public FeatureBatch getVectors(List<? extends Map<String, ?>> keys) {
    return getVectors(convertKeys(keys));
  }

  /** Reads one vector for each of {@code keys}, all with the request fields in {@code request}. */
  public FeatureBatch getVectors(List<? extends Map<String, ?>> keys, Map<String, ?> request) {
    return getVectors(convertKeys(keys, request));
  }

  public FeatureBatch getVectors(KeyBatch keys) {
    return getVectors(keys, byteCount -> {});
  }

  /** {@code replyListener} acts as {@link ReadCallback#onRowsReceived}. */
  public FeatureBatch getVectors(KeyBatch keys, LongConsumer replyListener) {
    long deadlineNanos = context.loop.getNanoTime() + context.options.readTimeout().toNanos();
    while (true) {
      FeatureBatch batch = context.await(() -> getVectorsAsync(keys, replyListener));
      // This thread may have been paused since the loop checked the lease.
      long nowNanos = context.loop.getNanoTime();
      if (nowNanos - batch.getLeaseEndNanos() < 0) {
        return batch;
      }
      if (nowNanos - deadlineNanos >= 0) {
        throw new GenlockException(
            ErrorCode.TIMEOUT, "the read's lease ended before the calling thread resumed");
      }
    }
  }

  public CompletableFuture<FeatureVector> getVectorAsync(Map<String, ?> keys) {
    return startRead(() -> convertKeys(List.of(keys)), batch -> batch.getVector(0));
  }

  public CompletableFuture<FeatureBatch> getVectorsAsync(List<? extends Map<String, ?>> keys) {
    return startRead(() -> convertKeys(keys), batch -> batch);
  }

  public CompletableFuture<FeatureBatch> getVectorsAsync(KeyBatch keys) {
    return startRead(() -> keys, batch -> batch);
  }

  /** {@code replyListener} acts as {@link ReadCallback#onRowsReceived}. */
  public CompletableFuture<FeatureBatch> getVectorsAsync(
      KeyBatch keys, LongConsumer replyListener) {
    return startRead(() -> keys, batch -> batch, replyListener);
  }

  /** The cheapest form of a read. On the client's loop it sends without a thread hand-off. */
  public void read(KeyBatch keys, ReadCallback callback) {
    try {
      submitCall(keys, callback);
    } catch (GenlockException e) {
      if (context.isClosed()) {
        callback.onFailure(e);
      } else {
        context.loop.execute(() -> callback.onFailure(e));
      }
    }
  }

  private <T> CompletableFuture<T> startRead(
      Supplier<KeyBatch> createKeys, Function<FeatureBatch, T> convertResult) {
    return startRead(createKeys, convertResult, byteCount -> {});
  }

  private <T> CompletableFuture<T> startRead(
      Supplier<KeyBatch> createKeys,
      Function<FeatureBatch, T> convertResult,
      LongConsumer replyListener) {
    CompletableFuture<T> future = new CompletableFuture<>();
    try {
      submitCall(
          createKeys.get(),
          new ReadCallback() {
            @Override
            public void onSuccess(FeatureBatch batch) {
              try {
                future.complete(convertResult.apply(batch));
              } catch (GenlockException e) {
                future.completeExceptionally(e);
              }
            }

            @Override
            public void onFailure(GenlockException error) {
              future.completeExceptionally(error);
            }

            @Override
            public void onRowsReceived(long byteCount) {
              replyListener.accept(byteCount);
            }
          });
    } catch (GenlockException e) {
      future.completeExceptionally(e);
    }
    return future;
  }

  private void submitCall(KeyBatch keys, ReadCallback callback) {
    dispatcher.submit(new CallbackReadCall(binding, keys.table, callback));
  }

  /** Returns the key columns and request fields of one vector for each map. Others are ignored. */
  public KeyBatch convertKeys(List<? extends Map<String, ?>> keys) {
    return convertKeys(keys, Map.of());
  }

  /**
   * Like {@link #convertKeys(List)}. {@code request} has the request fields that all vectors share,
   * and no map of {@code keys} may have one of those.
   */
  public KeyBatch convertKeys(List<? extends Map<String, ?>> keys, Map<String, ?> request) {
    KeyBatch batch = createKeyBatch(keys.size());
    List<RequestField> fields = plan.requestFields;
    for (int field = 0; field < fields.size(); field++) {
      String name = fields.get(field).name();
      if (request.containsKey(name)) {
        batch.setRequestField(name, request.get(name));
      }
    }
    int vectorIndex = 0;
    for (Map<String, ?> values : keys) {
      try {
        for (int column = 0; column < plan.keyColumns.size(); column++) {
          batch.set(vectorIndex, column, values.get(plan.keyColumns.get(column).name()));
        }
        for (int field = 0; field < fields.size(); field++) {
          String name = fields.get(field).name();
          if (values.containsKey(name)) {
            if (request.containsKey(name)) {
              throw GenlockException.invalidArgument(
                  "request field %s is in both the entity and the request; remove one"
                      .formatted(name));
            }
            batch.setRequestField(vectorIndex, name, values.get(name));
          }
        }
      } catch (GenlockException e) {
        throw keys.size() == 1 ? e : e.withContext("entities[" + vectorIndex + "]");
      }
      vectorIndex++;
    }
    return batch;
  }

  /** Like {@link #getActiveModel}, for the manifest id, which is null if none is active. */
  public @Nullable String getActiveManifestId() {
    return getActiveModel().manifestId();
  }

  /**
   * Returns the deployment's active manifest and model version. A server that loads models by
   * version polls this, which costs no request while the client's store node answers its pings.
   *
   * <p>Otherwise it waits for a store node, and throws UNAVAILABLE after the read timeout. On the
   * client's loop it cannot wait, so use {@link #getActiveModelAsync} there.
   */
  public ActiveModel getActiveModel() {
    boolean mayBlock = !context.loop.isCurrentThread();
    while (true) {
      RouteState state =
          binding.route.findCurrentState(context.loop, mayBlock ? context.getRequiredEpoch() : 0);
      if (state != null) {
        return ActiveModel.fromRoute(state);
      } else if (!mayBlock) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "no store node has recently confirmed the active model; use getActiveModelAsync to wait for one");
      }
      // The result is checked again on this thread, unless the route is no longer followed.
      ActiveModel model = context.await(this::getActiveModelAsync);
      if (binding.isClosed()) {
        return model;
      }
    }
  }

  public CompletableFuture<ActiveModel> getActiveModelAsync() {
    RouteState state = binding.route.findCurrentState(context.loop, context.getRequiredEpoch());
    return state != null
        ? CompletableFuture.completedFuture(ActiveModel.fromRoute(state))
        : engine.lookUpActiveModel(binding.route.state.key(), context.options.readTimeout());
  }

  /**
   * Calls {@code listener} on the client's loop with the id of the deployment's active manifest,
   * once now and again whenever it changes, until the reader is closed. While the client reaches no
   * store node, the call waits.
   */
  public void addActiveManifestListener(Consumer<String> listener) {
    context.loop.execute(
        () -> {
          if (binding.isClosed()) {
            return;
          }
          // Readers of one route may add the same listener, and each removes only its own.
          Consumer<String> registration = listener.andThen(id -> {});
          owner.listeners.add(registration);
          routes.addListener(binding.route, registration);
        });
  }

  /** Stops counting this process as a user of the manifest. No effect on a selected reader. */
  @Override
  public synchronized void close() {
    if (owner == this && !binding.isClosed()) {
      binding.markClosed();
      context.loop.execute(
          () -> {
            listeners.forEach(listener -> routes.removeListener(binding.route, listener));
            routes.release(binding.route);
          });
    }
  }

  private final class CallbackReadCall extends ReadCall {
    private final ReadCallback callback;

    CallbackReadCall(RouteBinding binding, KeyTable keys, ReadCallback callback) {
      super(binding, keys);
      this.callback = callback;
    }

    @Override
    protected void onSuccess(RoutePlan routePlan, byte[] rowStatuses) {
      callback.onTiming(this);
      callback.onSuccess(new FeatureBatch(context.loop, this, routePlan, rowStatuses));
    }

    @Override
    protected void onFailure(GenlockException error) {
      callback.onFailure(error);
    }

    @Override
    protected void onRowsReceived(long byteCount) {
      callback.onRowsReceived(byteCount);
    }
  }
}
