package dev.genlock.harness.scenario;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.Operation.Load;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.scenario.ScenarioSchema.View;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientRequest.WriteKind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Makes initial loads, each into a new source generation, and repeats each step until it succeeds.
 * It records whether the view was readable before the seal, and how many rows it serves afterwards.
 */
final class Loader implements Actor {
  private static final int ROW_COUNT = 200;
  private static final Duration LOAD_INTERVAL = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Caller caller;
  private final ScenarioSchema schema;
  private final View view;
  private final Writer writer;
  private int generation;

  Loader(Caller caller, ScenarioSchema schema, ScenarioSettings settings) {
    this.caller = caller;
    this.schema = schema;
    view = schema.getLoadedView();
    writer = new Writer(caller, schema, settings, _ -> {});
  }

  @Override
  public CompletableFuture<Void> run(BooleanSupplier stopped) {
    return caller.repeatUntil(
        () ->
            loadNextGeneration()
                .thenCompose(_ -> caller.delayRandomly(LOAD_INTERVAL))
                .thenApply(_ -> stopped.getAsBoolean()));
  }

  @Override
  public CompletableFuture<Void> runFinalCalls() {
    return loadNextGeneration();
  }

  private CompletableFuture<Void> loadNextGeneration() {
    long invokeNanos = caller.clock().getAsLong();
    GenerationName source = view.getSourceGeneration(++generation);
    List<RowWrite> rows =
        LongStream.range(0, ROW_COUNT)
            .mapToObj(key -> new RowWrite(key, invokeNanos / 1000, 0, false))
            .toList();
    String definition = ScenarioSchema.formatDefinition(view, generation);
    return callAdmin(
            new AdminRequest.Apply(
                List.of(new AdminRequest.DefinitionFile("loaded.yaml", definition))))
        .thenCompose(_ -> writer.getSourceWriter(view, source))
        .thenCompose(sourceWriter -> writeRows(sourceWriter, source, rows))
        .thenCompose(_ -> isReady())
        .thenCompose(
            readyBeforeSeal ->
                sealLoad(source, rows)
                    .thenCompose(_ -> countServedRows(rows))
                    .thenAccept(
                        servedRowCount ->
                            caller.recordCall(
                                invokeNanos,
                                new Load(source, readyBeforeSeal, ROW_COUNT, servedRowCount),
                                null)));
  }

  private CompletableFuture<Void> writeRows(
      SourceWriter sourceWriter, GenerationName source, List<RowWrite> rows) {
    var fields = view.createRows(source.number(), rows);
    return retryCall(() -> sourceWriter.writeAsync(fields, WriteKind.LOAD));
  }

  /** Completes when the view is READY. */
  private CompletableFuture<Void> sealLoad(GenerationName source, List<RowWrite> rows) {
    Instant eventTime = Timestamps.toInstant(rows.getFirst().eventTimeMicros());
    return callAdmin(
            new AdminRequest.SealLoad(
                source.name(), source.number(), ROW_COUNT, ROW_COUNT, null, eventTime, false))
        .thenCompose(
            _ ->
                caller.repeatUntil(
                    () -> caller.delayRandomly(POLL_INTERVAL).thenCompose(_ -> isReady())));
  }

  /** Also restarts a backfill that has failed for lack of memory. */
  private CompletableFuture<Boolean> isReady() {
    return callAdmin(new AdminRequest.GetView(view.name(), generation))
        .thenCompose(
            reply ->
                reply.state() == GenerationState.LAPSED
                    ? callAdmin(new AdminRequest.BackfillView(view.name(), generation, false))
                        .thenApply(_ -> false)
                    : CompletableFuture.completedFuture(reply.state() == GenerationState.READY));
  }

  private CompletableFuture<Integer> countServedRows(List<RowWrite> rows) {
    List<Map<String, Long>> keys =
        rows.stream().map(row -> Map.of(view.getKeyField(), row.key())).toList();
    return retryCall(() -> caller.client().openViewReaderAsync(view.name(), generation))
        .thenCompose(reader -> retryCall(() -> reader.getVectorsAsync(keys)))
        .thenApply(
            batch ->
                (int)
                    IntStream.range(0, ROW_COUNT)
                        .filter(index -> holdsRow(batch, index, rows.get(index)))
                        .count());
  }

  private boolean holdsRow(FeatureBatch batch, int index, RowWrite row) {
    FeatureVector vector = batch.getVector(index);
    return ScenarioSchema.computeDigest(vector::getStatus, vector::getValue)
        == schema.computeDigest(view.name(), generation, row);
  }

  private <R> CompletableFuture<R> callAdmin(AdminRequest<R> request) {
    return retryCall(() -> caller.callUnrecorded(request));
  }

  /** Repeats a call that a fault or a lack of memory has failed. */
  private <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> attempt) {
    return caller.retryCall(
        attempt,
        code ->
            code.isRetryable()
                || code == ErrorCode.CLOCK_SKEW
                || code == ErrorCode.INSUFFICIENT_MEMORY);
  }
}
