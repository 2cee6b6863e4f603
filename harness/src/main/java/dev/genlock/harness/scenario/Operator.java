package dev.genlock.harness.scenario;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.scenario.ScenarioSchema.View;
import dev.genlock.protocol.admin.AdminRequest.Admit;
import dev.genlock.protocol.admin.AdminRequest.Apply;
import dev.genlock.protocol.admin.AdminRequest.BackfillView;
import dev.genlock.protocol.admin.AdminRequest.CreateManifest;
import dev.genlock.protocol.admin.AdminRequest.DeclareComplete;
import dev.genlock.protocol.admin.AdminRequest.DefinitionFile;
import dev.genlock.protocol.admin.AdminRequest.GetView;
import dev.genlock.protocol.admin.AdminRequest.PromoteDeployments;
import dev.genlock.protocol.admin.AdminRequest.PromoteView;
import dev.genlock.protocol.admin.AdminRequest.RetireView;
import dev.genlock.protocol.admin.AdminRequest.RevokeManifest;
import dev.genlock.protocol.admin.AdminRequest.Rollback;
import dev.genlock.protocol.admin.AdminRequest.StopView;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.serving.RouteKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes administrative changes, one at a time and at random. It does not track what is allowed, so
 * many of its requests must be refused; the checker judges the ones that were accepted.
 */
final class Operator implements Actor {
  /** The deployments that start with the initial manifest, which is never revoked in the first. */
  static final int INITIAL_DEPLOYMENT_COUNT = 2;

  private static final double ANY_COVERAGE = 0;
  private static final int MAX_MAINTAINED_GENERATIONS = 6;
  private static final Duration MAX_ROLLOUT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WATCH_PAUSE = Duration.ofMillis(1500);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Caller caller;
  private final ScenarioSchema schema;
  private final ScenarioSettings settings;
  private final boolean makesRandomChanges;
  private final Writer writer;
  private final WatchedDeployment watched;
  private final Consumer<RouteKey> announceRoute;
  private final Map<View, Integer> generationCounts = new HashMap<>();
  private final List<Manifest> manifests = new ArrayList<>();
  private final List<GenerationName> stoppedGenerations = new ArrayList<>();
  private final CompletableFuture<Void> setup = new CompletableFuture<>();

  Operator(
      Caller caller,
      ScenarioSchema schema,
      ScenarioSettings settings,
      Consumer<RouteKey> announceRoute,
      boolean makesRandomChanges) {
    this.makesRandomChanges = makesRandomChanges;
    this.caller = caller;
    this.schema = schema;
    this.settings = settings;
    this.announceRoute = announceRoute;
    writer = new Writer(caller, schema, settings, _ -> {});
    watched = new WatchedDeployment(caller, schema.getDeployment(1), schema.getInitialFeatures());
  }

  /** Completes when the initial deployments are promoted. */
  CompletableFuture<Void> getSetup() {
    return setup;
  }

  @Override
  public CompletableFuture<Void> run(BooleanSupplier stopped) {
    return createDeployments()
        .thenRun(() -> setup.complete(null))
        .thenCompose(
            _ ->
                !makesRandomChanges
                    ? CompletableFuture.completedFuture(null)
                    : caller.repeatUntil(
                        () ->
                            makeRandomChange()
                                .thenCompose(_ -> watched.recordRollbacks())
                                .thenCompose(_ -> caller.delayRandomly(settings.changeInterval()))
                                .thenApply(_ -> stopped.getAsBoolean())));
  }

  /**
   * Looks up every generation, then takes a new one through backfill, promotion and rollback. Then
   * it stops that generation while it is the rollback target, and requests a rollback to it. Last,
   * a watch must fire.
   */
  @Override
  public CompletableFuture<Void> runFinalCalls() {
    CompletableFuture<?> calls = watched.finishWatch();
    for (View view : schema.getViews()) {
      for (int number = 1; number <= getGenerationCount(view); number++) {
        GetView query = new GetView(view.name(), number);
        calls = calls.thenCompose(_ -> caller.callAdmin(query));
      }
    }
    View view = schema.getViews().getFirst();
    List<String> deployments = List.of(schema.getDeployment(INITIAL_DEPLOYMENT_COUNT));
    String feature = view.name() + "@" + (getGenerationCount(view) + 1) + ":*";
    return calls
        .thenCompose(_ -> applyNextGeneration(view))
        .thenCompose(_ -> waitUntilReady(view))
        .thenCompose(_ -> promoteManifest(deployments, manifests.getFirst(), ANY_COVERAGE))
        .thenCompose(_ -> caller.callAdmin(new CreateManifest(List.of(feature), false)))
        .thenCompose(manifest -> rollOutAndBack(deployments, manifest.orElseThrow(), view))
        .thenCompose(
            _ ->
                new WatchedDeployment(caller, deployments.getFirst(), schema.getInitialFeatures())
                    .runFailingWatch(manifests.getFirst(), new Reader(caller, schema, settings)))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<?> rollOutAndBack(
      List<String> deployments, Manifest manifest, View view) {
    Rollback rollback = new Rollback(deployments, null, null, false);
    // Each must succeed by itself: the liveness check accepts any one promotion and rollback.
    return promoteManifest(deployments, manifest, ANY_COVERAGE)
        .thenApply(Optional::orElseThrow)
        .thenCompose(_ -> caller.callAdmin(rollback, _ -> false))
        .thenCompose(_ -> promoteManifest(deployments, manifest, ANY_COVERAGE))
        .thenApply(Optional::orElseThrow)
        .thenCompose(_ -> promoteManifest(deployments, manifests.getFirst(), ANY_COVERAGE))
        .thenApply(Optional::orElseThrow)
        .thenCompose(
            _ ->
                caller.callAdmin(
                    new StopView(view.name(), getGenerationCount(view), true), _ -> false))
        .thenCompose(
            _ -> caller.callAdmin(rollback, code -> code == ErrorCode.GENERATION_NOT_MAINTAINED))
        // The readers' final calls must be able to read this generation.
        .thenCompose(
            _ -> caller.callAdmin(new BackfillView(view.name(), getGenerationCount(view), false)))
        .thenCompose(_ -> waitUntilReady(view));
  }

  private CompletableFuture<?> createDeployments() {
    CompletableFuture<?> calls = CompletableFuture.completedFuture(null);
    for (View view : schema.getViews()) {
      calls = calls.thenCompose(_ -> applyNextGeneration(view));
    }
    for (View view : schema.getViews()) {
      calls = calls.thenCompose(_ -> waitUntilReady(view));
    }
    return calls
        .thenCompose(_ -> caller.callAdmin(new CreateManifest(schema.getInitialFeatures(), false)))
        .thenAccept(manifest -> manifests.add(manifest.orElseThrow()))
        .thenCompose(_ -> promoteManifest(listDeployments(), manifests.getFirst(), ANY_COVERAGE))
        .thenApply(Optional::orElseThrow);
  }

  private CompletableFuture<?> makeRandomChange() {
    RandomGenerator random = caller.getRandom();
    View view = caller.pickElement(schema.getViews());
    int generation = pickGeneration(view);
    List<String> deployments =
        random.nextInt(4) == 0 ? listDeployments() : List.of(caller.pickElement(listDeployments()));
    Double minCoverage = random.nextInt(4) == 0 ? null : ANY_COVERAGE;
    return switch (random.nextInt(24)) {
      case 0, 1, 2 -> applyNextGeneration(view);
      case 3, 4, 5, 6 -> createAndPromoteManifest(deployments, minCoverage);
      case 7 -> promoteManifest(deployments, pickManifest(), minCoverage);
      case 8 -> {
        String id = pickManifest().id();
        yield caller
            .callRollout(new Admit(Map.of(deployments.getFirst(), id), minCoverage), pickTimeout())
            .thenRun(() -> announceRoute.accept(new RouteKey(deployments.getFirst(), id)));
      }
      case 9, 10 -> promoteView(random.nextBoolean() ? null : deployments, minCoverage);
      case 11, 12, 13 -> rollBack(deployments);
      case 20 -> rollBackOntoSlowerStream(deployments);
      case 21, 22, 23 -> promoteWithWatch();
      case 14 -> {
        Manifest manifest = pickManifest();
        List<String> targets =
            manifest.equals(manifests.getFirst()) ? List.of(schema.getDeployment(1)) : null;
        yield caller.callAdmin(new RevokeManifest(manifest.id(), targets, false));
      }
      case 15, 16 -> stopGeneration(view, generation);
      case 17 -> backfillStoppedGeneration();
      default -> {
        View revised = schema.getViews().getLast();
        yield writer
            .advanceSource(revised, pickGeneration(revised))
            .thenCompose(_ -> writer.deleteUnusedKey(revised, pickGeneration(revised)))
            .thenCompose(_ -> maybeDeclareComplete(revised));
      }
    };
  }

  /** The declared time is in the past, so that the gate must still find the later missed rows. */
  private CompletableFuture<?> maybeDeclareComplete(View view) {
    RandomGenerator random = caller.getRandom();
    if (random.nextInt(3) > 0) {
      return CompletableFuture.completedFuture(null);
    }
    Instant until =
        Instant.EPOCH.plusNanos(caller.clock().getAsLong()).minusMillis(random.nextInt(10_000));
    String source = view.getSourceGeneration(pickGeneration(view)).toString();
    return caller.callAdmin(new DeclareComplete(List.of(source), until, "an incident"));
  }

  private CompletableFuture<?> rollBack(List<String> deployments) {
    RandomGenerator random = caller.getRandom();
    boolean revoke = random.nextInt(3) == 0 && !deployments.contains(schema.getDeployment(0));
    String reason = random.nextInt(4) == 0 ? "an incident" : null;
    return caller.callRollout(
        new Rollback(deployments, null, null, revoke, reason != null, reason), pickTimeout());
  }

  /** Writes a row to the newest source generation, and to the older ones during a rollback. */
  private CompletableFuture<?> rollBackOntoSlowerStream(List<String> deployments) {
    View view = schema.getViews().getLast();
    int newest = getGenerationCount(view);
    List<RowWrite> rows = List.of(writer.createLeadingRow(caller.pickKey(settings.keyCount())));
    List<Integer> olderGenerations =
        IntStream.range(Math.max(1, newest - 2), newest).boxed().toList();
    return writer
        .writeRows(view, newest, () -> rows)
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    rollBack(deployments),
                    caller
                        .delayRandomly(MAX_ROLLOUT_TIMEOUT.dividedBy(4))
                        .thenCompose(
                            _ ->
                                caller.runInOrder(
                                    olderGenerations,
                                    generation ->
                                        writer.writeRows(view, generation, () -> rows)))));
  }

  /** Far below the default, because most missed rows never arrive. */
  private Duration pickTimeout() {
    return Duration.ofMillis(caller.getRandom().nextLong(MAX_ROLLOUT_TIMEOUT.toMillis()));
  }

  /** Applies the next generation. With too many maintained, it retires the oldest but the first. */
  private CompletableFuture<?> applyNextGeneration(View view) {
    int generation = getGenerationCount(view) + 1;
    DefinitionFile file =
        new DefinitionFile(
            view.name() + ".yaml", ScenarioSchema.formatDefinition(view, generation));
    int expired = generation - MAX_MAINTAINED_GENERATIONS;
    return caller
        .callAdmin(new Apply(List.of(file)), code -> code == ErrorCode.INSUFFICIENT_MEMORY)
        .thenCompose(
            reply -> {
              if (reply.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              int number = reply.get().views().getFirst().generation();
              if (number != generation) {
                throw new IllegalStateException(
                    view.name() + " got generation " + number + ", expected " + generation);
              }
              generationCounts.put(view, generation);
              return expired <= 1
                  ? CompletableFuture.completedFuture(Optional.empty())
                  : caller.callAdmin(new RetireView(view.name(), expired, true));
            });
  }

  private CompletableFuture<Void> waitUntilReady(View view) {
    GetView query = new GetView(view.name(), getGenerationCount(view));
    return caller.repeatUntil(
        () ->
            caller
                .callAdmin(query)
                .thenCompose(
                    reply ->
                        reply.orElseThrow().state() == GenerationState.READY
                            ? CompletableFuture.completedFuture(true)
                            : caller.delayRandomly(POLL_INTERVAL).thenApply(_ -> false)));
  }

  private CompletableFuture<?> createAndPromoteManifest(
      List<String> deployments, @Nullable Double minCoverage) {
    List<String> features = new ArrayList<>();
    for (View view : schema.getViews()) {
      if (caller.getRandom().nextInt(3) > 0) {
        int trained = pickGeneration(view);
        int other = pickGeneration(view);
        String name =
            other == trained && view.hasRequestView() ? view.getRequestView() : view.name();
        features.add(name + "@" + trained + (other == trained ? "" : "," + other) + ":*");
      }
    }
    return caller
        .callAdmin(new CreateManifest(features, true))
        .thenCompose(
            manifest -> {
              if (manifest.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              manifests.add(manifest.get());
              return promoteManifest(deployments, manifest.get(), minCoverage);
            });
  }

  private CompletableFuture<Optional<RolloutReply>> promoteManifest(
      List<String> deployments, Manifest manifest, @Nullable Double minCoverage) {
    Map<String, String> manifestIds = new TreeMap<>();
    deployments.forEach(deployment -> manifestIds.put(deployment, manifest.id()));
    return caller
        .callRollout(
            new PromoteDeployments(manifestIds, minCoverage, pickModel(), null, null),
            pickTimeout())
        .thenApply(
            reply -> {
              announceRoute.accept(new RouteKey(deployments.getFirst(), manifest.id()));
              return reply;
            });
  }

  /** Half of the watches then run undisturbed for a while, and the others meet the next change. */
  private CompletableFuture<?> promoteWithWatch() {
    Manifest manifest = pickManifest();
    ViewBinding binding = caller.pickElement(manifest.views());
    CompletableFuture<?> promotion =
        caller.getRandom().nextInt(4) == 0
            ? watched.promoteView(
                binding.view(), binding.generations().getLast().number(), pickTimeout())
            : watched.promoteManifest(manifest.id(), pickModel(), pickTimeout());
    return promotion
        .thenRun(() -> announceRoute.accept(new RouteKey(schema.getDeployment(1), manifest.id())))
        .thenCompose(
            _ ->
                caller.delayRandomly(
                    caller.getRandom().nextBoolean() ? WATCH_PAUSE : POLL_INTERVAL));
  }

  /**
   * Returns null or one of few versions, so that rollbacks meet models that an earlier one left.
   */
  private @Nullable String pickModel() {
    int number = caller.getRandom().nextInt(4);
    return number == 0 ? null : "v" + number;
  }

  private CompletableFuture<?> promoteView(
      @Nullable List<String> deployments, @Nullable Double minCoverage) {
    ViewBinding binding = caller.pickElement(pickManifest().views());
    int generation = binding.generations().getLast().number();
    return caller.callRollout(
        new PromoteView(binding.view(), generation, deployments, minCoverage), pickTimeout());
  }

  /** The first generations are never forced, so the first model must be served throughout. */
  private CompletableFuture<?> stopGeneration(View view, int generation) {
    boolean force = generation > 1 && caller.getRandom().nextBoolean();
    return caller
        .callAdmin(new StopView(view.name(), generation, force))
        .thenAccept(
            reply ->
                reply.ifPresent(
                    _ -> stoppedGenerations.add(new GenerationName(view.name(), generation))));
  }

  private CompletableFuture<?> backfillStoppedGeneration() {
    if (stoppedGenerations.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    GenerationName generation = stoppedGenerations.removeLast();
    return caller.callAdmin(new BackfillView(generation.name(), generation.number(), false));
  }

  private List<String> listDeployments() {
    return IntStream.range(0, INITIAL_DEPLOYMENT_COUNT).mapToObj(schema::getDeployment).toList();
  }

  private Manifest pickManifest() {
    return manifests.get(Math.max(0, manifests.size() - 1 - caller.getRandom().nextInt(4)));
  }

  /** Returns one of the three newest generations. */
  private int pickGeneration(View view) {
    int count = getGenerationCount(view);
    return count - caller.getRandom().nextInt(Math.min(count, 3));
  }

  private int getGenerationCount(View view) {
    return generationCounts.getOrDefault(view, 0);
  }
}
