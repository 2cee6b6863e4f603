package dev.genlock.harness.scenario;

import dev.genlock.harness.history.Operation.QuietPeriod;
import dev.genlock.launcher.cluster.HttpCaller;
import dev.genlock.protocol.serving.RouteKey;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The actors of one process. A history has exactly one operator, and any number of readers and
 * writers in any number of processes that use the same schema and key count.
 *
 * <p>Add the actors, inject faults, let the cluster recover, call {@link #finish}, and give the
 * recorded operations and the schema to {@link HistoryChecker}. Use an instance from one thread.
 */
public final class Scenario {
  private final ScenarioSchema schema;
  private final ScenarioSettings settings;
  private final List<Member> members = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private volatile boolean stopped;

  private record Member(Caller caller, Actor actor, CompletableFuture<Void> run) {}

  public Scenario(ScenarioSchema schema, ScenarioSettings settings) {
    this.schema = schema;
    this.settings = settings;
  }

  /** Starts the operator. The result completes once it has created the initial deployments. */
  public CompletableFuture<Void> startOperator(Caller caller) {
    return startOperator(caller, true);
  }

  /**
   * Starts an operator that makes only the initial and final calls. Other changes are made with
   * {@link Caller#callAdmin}, and must add no generation to the schema's first view.
   */
  public CompletableFuture<Void> startIdleOperator(Caller caller) {
    return startOperator(caller, false);
  }

  private CompletableFuture<Void> startOperator(Caller caller, boolean makesRandomChanges) {
    Operator operator =
        new Operator(caller, schema, settings, this::announceRoute, makesRandomChanges);
    startActor(caller, operator);
    return operator.getSetup();
  }

  public void startReader(Caller caller) {
    startActor(caller, new Reader(caller, schema, settings));
  }

  /** Starts a reader that sends its reads to a gateway instead of through the caller's client. */
  public void startGatewayReader(Caller caller, HttpCaller http, URI gatewayUrl) {
    startActor(caller, new GatewayReader(caller, schema, settings, http, gatewayUrl));
  }

  public void startWriter(Caller caller) {
    startActor(caller, new Writer(caller, schema, settings, key -> announceKey(caller, key)));
  }

  /** Starts a writer session and initial loads. A history may have one caller that does. */
  public void startPipelines(Caller caller) {
    startActor(caller, new StreamJob(caller, schema, settings));
    startActor(caller, new Loader(caller, schema, settings));
  }

  /**
   * Starts replace loads, rollbacks of data, corrections, expiry and erasures, with writers and
   * readers of their own. A history may have one process that does. The result completes once their
   * views are served.
   *
   * @param createCaller starts a caller, given its role
   */
  public CompletableFuture<Void> startDataActors(
      Function<String, Caller> createCaller, DataSettings dataSettings) {
    DataActors actors =
        new DataActors(
            createCaller,
            schema,
            dataSettings,
            caller -> new Writer(caller, schema, settings, _ -> {}));
    startActor(actors.getCaller(), actors);
    return actors.getSetup();
  }

  /**
   * Starts the writers and readers of an event source. A history may have one process that does.
   * The result completes once its views are READY.
   *
   * @param changeInterval the mean pause between its replace loads or rollbacks, and between its
   *     erasures
   */
  public CompletableFuture<Void> startEventActors(
      Function<String, Caller> createCaller, Duration changeInterval) {
    EventActors actors = new EventActors(createCaller, schema.getPrefix(), changeInterval);
    startActor(actors.getCaller(), actors);
    return actors.getSetup();
  }

  /** Ends the random calls early, so that no later write conceals a lost one. */
  public void stopRandomCalls() {
    stopped = true;
  }

  /** Completes after {@link #finish}, or as soon as an actor fails. */
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  /**
   * Declares that the cluster has had time to recover from all faults. It ends the random calls,
   * and then writes, rolls out a generation, rolls it back and reads every key, all of which must
   * succeed. The caller applies the timeout.
   */
  public CompletableFuture<Void> finish() {
    Caller first = members.getFirst().caller;
    long startNanos = first.clock().getAsLong();
    stopRandomCalls();
    awaitAll(members.stream().map(Member::run))
        // This comes first, because a later write could restart a purge that has stalled.
        .thenCompose(_ -> awaitPurges())
        .thenCompose(_ -> runFinalCalls(actor -> !(actor instanceof Reader)))
        .thenCompose(_ -> runFinalCalls(actor -> actor instanceof Reader))
        .thenCompose(_ -> awaitPurges())
        .thenRunAsync(
            () -> first.recordCall(startNanos, new QuietPeriod(), null), first.loop()::execute)
        .thenRun(() -> completion.complete(null))
        .exceptionally(this::reportFailure);
    return completion;
  }

  private void startActor(Caller caller, Actor actor) {
    CompletableFuture<Void> run = caller.runOnLoop(() -> actor.run(() -> stopped));
    run.exceptionally(this::reportFailure);
    members.add(new Member(caller, actor, run));
  }

  private CompletableFuture<Void> awaitPurges() {
    return awaitAll(
        members.stream().map(member -> member.caller.runOnLoop(member.actor::awaitPurge)));
  }

  private CompletableFuture<Void> runFinalCalls(Predicate<Actor> isSelected) {
    return awaitAll(
        members.stream()
            .filter(member -> isSelected.test(member.actor))
            .map(member -> member.caller.runOnLoop(member.actor::runFinalCalls)));
  }

  /** Makes every reader open the manifest soon. */
  public void announceRoute(RouteKey key) {
    for (Member member : members) {
      if (member.actor instanceof Reader reader) {
        member.caller.loop().execute(() -> reader.announceRoute(key));
      }
    }
  }

  /** A read right after an acknowledgement is the most likely to find a replica that lacks it. */
  private void announceKey(Caller writer, long key) {
    Member member = writer.pickElement(members);
    if (member.actor instanceof Reader reader) {
      member.caller.loop().execute(() -> reader.readKey(key).exceptionally(this::reportFailure));
    }
  }

  private @Nullable Void reportFailure(Throwable failure) {
    completion.completeExceptionally(failure);
    return null;
  }

  /** Completes when all {@code futures} have, or as soon as one fails. */
  static CompletableFuture<Void> awaitAll(Stream<CompletableFuture<Void>> futures) {
    List<CompletableFuture<Void>> started = futures.toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<Void> future : started) {
      future.exceptionally(
          failure -> {
            all.completeExceptionally(failure);
            return null;
          });
    }
    return all;
  }
}
