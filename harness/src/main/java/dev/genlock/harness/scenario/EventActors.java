package dev.genlock.harness.scenario;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.EventCall.CheckpointEvents;
import dev.genlock.harness.history.EventCall.EraseCustomer;
import dev.genlock.harness.history.EventCall.Grouping;
import dev.genlock.harness.history.EventCall.LengthenRetention;
import dev.genlock.harness.history.EventOracle;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.DefinitionFile;
import dev.genlock.protocol.admin.ErasureReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the actors of the event source on two callers. One defines, writes, checkpoints, loads and
 * erases. The other reads at random, and right after each acknowledged push.
 */
final class EventActors implements Actor {
  private static final int MAX_IN_FLIGHT_CALL_COUNT = 8;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(150);
  private static final Duration READ_INTERVAL = Duration.ofMillis(100);
  private static final Duration DEFINITION_INTERVAL = Duration.ofSeconds(3);

  /** Some pauses between checkpoints exceed a view's {@code max_staleness}. */
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(1200);

  private static final long HISTORY_MICROS = 6_000_000;
  private static final String WRITER_NAME = "stream";

  private final String prefix;
  private final String source;
  private final Caller producer;
  private final Caller consumer;
  private final EventReader reader;
  private final Duration changeInterval;
  private final CompletableFuture<Void> setup = new CompletableFuture<>();
  private final List<Integer> readyGenerations = new CopyOnWriteArrayList<>();
  private @Nullable EventWriter writer;
  private int generationCount;
  private long token;
  private long sinceMicros;

  /** {@code changeInterval} is the mean pause between loads, and between erasures. */
  EventActors(Function<String, Caller> createCaller, String prefix, Duration changeInterval) {
    this.prefix = prefix;
    this.changeInterval = changeInterval;
    source = EventOracle.formatSourceName(prefix);
    producer = createCaller.apply("writer-events");
    consumer = createCaller.apply("reader-events");
    reader = new EventReader(consumer, prefix);
  }

  /** Returns the caller on whose loop the methods of {@link Actor} run. */
  Caller getCaller() {
    return producer;
  }

  /** Completes when the first generation of both views is READY, and the input has started. */
  CompletableFuture<Void> getSetup() {
    return setup;
  }

  @Override
  public CompletableFuture<Void> run(BooleanSupplier stopped) {
    return producer
        .repeatUntil(() -> addGeneration().thenApply(_ -> generationCount > 0))
        .thenCompose(
            _ -> producer.callUnrecorded(new AdminRequest.OpenWriter(source, 1, WRITER_NAME, null)))
        .thenCompose(
            opened -> {
              token = opened.token();
              sinceMicros = producer.clock().getAsLong() / 1000 - HISTORY_MICROS;
              return saveCheckpoint();
            })
        .thenCompose(
            _ ->
                producer.retryCall(
                    () -> producer.client().openWriterAsync(source, 1, null),
                    code -> code.isRetryable() || code == ErrorCode.NOT_FOUND))
        .thenCompose(
            opened -> {
              writer = new EventWriter(producer, opened);
              setup.complete(null);
              return makeRandomCalls(stopped);
            });
  }

  /** Reads what the faults have left, and then writes until the first generation has values. */
  @Override
  public CompletableFuture<Void> runFinalCalls() {
    return readAllGenerations()
        .thenCompose(
            _ ->
                producer.repeatUntil(
                    () ->
                        getWriter()
                            .pushRandomRows()
                            .thenCompose(_ -> saveCheckpoint())
                            .thenCompose(_ -> consumer.delayRandomly(WRITE_INTERVAL))
                            .thenCompose(_ -> readFirstGeneration())))
        .thenCompose(_ -> readAllGenerations());
  }

  private CompletableFuture<Boolean> readFirstGeneration() {
    return CompletableFuture.supplyAsync(
            () -> reader.readAllKeys(Grouping.ZONE, readyGenerations.getFirst()),
            consumer.loop()::execute)
        .thenCompose(read -> read);
  }

  private CompletableFuture<Void> readAllGenerations() {
    return consumer.runInOrder(
        List.copyOf(readyGenerations),
        generation ->
            consumer.runInOrder(
                List.of(Grouping.values()), grouping -> reader.readAllKeys(grouping, generation)));
  }

  private CompletableFuture<Void> makeRandomCalls(BooleanSupplier stopped) {
    EventLoader loader = new EventLoader(producer, source, getWriter());
    return Scenario.awaitAll(
        Stream.of(
            new CallStream(producer, MAX_IN_FLIGHT_CALL_COUNT)
                .run(
                    WRITE_INTERVAL,
                    stopped,
                    () -> getWriter().pushRandomRows().thenCompose(_ -> readRandomKey())),
            new CallStream(consumer, MAX_IN_FLIGHT_CALL_COUNT)
                .run(READ_INTERVAL, stopped, this::readRandomKey),
            producer.repeatRandomly(CHECKPOINT_INTERVAL, stopped, this::saveCheckpoint),
            producer.repeatRandomly(DEFINITION_INTERVAL, stopped, this::addGeneration),
            producer.repeatRandomly(changeInterval, stopped, loader::makeRandomChange),
            producer.repeatRandomly(changeInterval, stopped, this::eraseCustomer)));
  }

  private CompletableFuture<Void> readRandomKey() {
    return consumer.runOnLoop(
        () ->
            readyGenerations.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : reader.readRandomKey(consumer.pickElement(readyGenerations)).thenAccept(_ -> {}));
  }

  private EventWriter getWriter() {
    return Objects.requireNonNull(writer);
  }

  /** Defines the next window. A generation that does not fit in memory is tried again later. */
  private CompletableFuture<Void> addGeneration() {
    int generation = generationCount + 1;
    if (generation > EventOracle.WINDOWS.size()) {
      return CompletableFuture.completedFuture(null);
    }
    long invokeNanos = producer.clock().getAsLong();
    DefinitionFile file =
        new DefinitionFile("events.yaml", EventOracle.formatDefinitions(prefix, generation));
    return producer
        .callUnrecorded(new AdminRequest.Apply(List.of(file)))
        .thenCompose(
            _ -> {
              generationCount = generation;
              if (generation == EventOracle.WINDOWS.size()) {
                producer.recordCall(invokeNanos, new LengthenRetention(), null);
              }
              return producer.runInOrder(
                  List.of(Grouping.values()), grouping -> awaitReady(grouping, generation));
            })
        .thenRun(() -> readyGenerations.add(generation))
        .exceptionallyCompose(
            failure ->
                Caller.getCode(failure) == ErrorCode.INSUFFICIENT_MEMORY
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Starts a backfill again until it has had the memory to finish. */
  private CompletableFuture<Void> awaitReady(Grouping grouping, int generation) {
    String view = EventOracle.formatViewName(prefix, grouping);
    return producer.repeatUntil(
        () ->
            producer
                .pollUntil(
                    new AdminRequest.GetView(view, generation),
                    reply -> reply.state() != GenerationState.BACKFILLING)
                .thenCompose(
                    reply ->
                        reply.state() == GenerationState.READY
                            ? CompletableFuture.completedFuture(true)
                            : producer
                                .callUnrecorded(
                                    new AdminRequest.BackfillView(view, generation, true))
                                .thenApply(_ -> false)));
  }

  private CompletableFuture<Void> saveCheckpoint() {
    long invokeNanos = producer.clock().getAsLong();
    long watermarkMicros = invokeNanos / 1000;
    return producer
        .callUnrecorded(
            new AdminRequest.CheckpointWriter(
                source,
                1,
                WRITER_NAME,
                token,
                Map.of("0", watermarkMicros),
                Timestamps.toInstant(watermarkMicros),
                List.of(),
                0,
                null,
                watermarkMicros,
                Timestamps.toInstant(sinceMicros),
                null,
                null))
        .thenRun(
            () ->
                producer.recordCall(
                    invokeNanos, new CheckpointEvents(sinceMicros, watermarkMicros), null));
  }

  private CompletableFuture<Void> eraseCustomer() {
    long invokeNanos = producer.clock().getAsLong();
    long customer = producer.getRandom().nextInt(EventWriter.CUSTOMER_COUNT);
    String entity = EventOracle.formatEntityName(prefix, Grouping.CUSTOMER);
    return producer
        .callUnrecorded(new AdminRequest.Erase(Map.of(entity, List.of(Long.toString(customer)))))
        .thenCompose(
            recorded ->
                producer.pollUntil(
                    new AdminRequest.GetErasure(recorded.epoch()),
                    reply -> reply.hasReached(ErasureReply.State.EXECUTED)))
        .thenAccept(
            erasure ->
                producer.recordCall(
                    invokeNanos,
                    new EraseCustomer(customer, Timestamps.toMicros(erasure.time())),
                    null));
  }
}
