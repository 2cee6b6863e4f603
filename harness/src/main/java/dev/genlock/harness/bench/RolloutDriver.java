package dev.genlock.harness.bench;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.harness.breakdown.Phase;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.StatusReply;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Changes definitions on its own thread while the load runs.
 *
 * <p>A periodic change picks a deployment by its traffic and one of its views, backfills the view's
 * next generation, and promotes the view's busiest deployments to manifests that pin it. During a
 * long backfill it also tries that promotion early. The mass promotion does that for every view of
 * the smallest entity and all deployments, in one epoch, and then rolls that epoch back and revokes
 * its manifests.
 */
final class RolloutDriver implements BackgroundOperations, AutoCloseable {
  private static final String MASS_CHANGE_PREFIX = "all ";
  private static final long EARLY_PROMOTION_INTERVAL_NANOS = 3_000_000_000L;

  private final Workload workload;
  private final AdminCalls admin;
  private final ManifestCache manifests;
  private final EventLog events;
  private final Runnable afterMassRollback;
  private final RandomGenerator random;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("bench-rollouts").daemon().factory());

  private List<Manifest> massManifests = List.of();
  private Future<?> massPromotion = CompletableFuture.completedFuture(null);

  RolloutDriver(
      Workload workload,
      AdminCalls admin,
      ManifestCache manifests,
      EventLog events,
      Runnable afterMassRollback) {
    this.afterMassRollback = afterMassRollback;
    this.workload = workload;
    this.admin = admin;
    this.manifests = manifests;
    this.events = events;
    random = new SplittableRandom(~workload.getSpec().seed());
    WorkloadSpec.Rollouts spec = workload.getSpec().rollouts();
    if (spec.massPromotion() && !spec.measureMassPreparation()) {
      prepareMassPromotion();
    }
  }

  /** Starts the periodic changes. */
  void start() {
    long intervalNanos = (long) (workload.getSpec().rollouts().intervalSeconds() * 1e9);
    if (intervalNanos > 0) {
      var _ =
          thread.scheduleAtFixedRate(
              () -> events.runStep("a definition change", this::changeOneView),
              intervalNanos / 3,
              intervalNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  /** Promotes all deployments after a fifth of the measurement, and rolls back a twelfth later. */
  @Override
  public void schedule(RunSchedule schedule) {
    if (!workload.getSpec().rollouts().massPromotion()) {
      return;
    }
    long startNanos = schedule.getWindowEndNanos(0) + schedule.durationNanos() / 5;
    massPromotion =
        thread.schedule(
            () -> promoteAndRollBackAll(schedule.durationNanos() / 12),
            startNanos - System.nanoTime(),
            TimeUnit.NANOSECONDS);
  }

  @Override
  public void finish() {
    massPromotion.cancel(false);
    CompletableFuture.runAsync(() -> {}, thread).join();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  static boolean isMassChange(RunRecord.Event event) {
    return event.description().startsWith(MASS_CHANGE_PREFIX);
  }

  private String changeOneView() {
    List<WorkloadDeployment> all = workload.getDeployments();
    List<WorkloadView> views = all.get(workload.getDeploymentTraffic().sampleIndex(random)).views();
    WorkloadView view = views.get(random.nextInt(views.size()));
    List<WorkloadDeployment> deployments =
        all.stream()
            .filter(deployment -> deployment.views().contains(view))
            .limit(workload.getSpec().rollouts().deploymentsPerChange())
            .toList();
    Map<WorkloadView, Integer> generations = applyNextGenerations(List.of(view));
    List<Manifest> created = createManifests(generations, deployments);
    long startNanos = System.nanoTime();
    AtomicInteger refusalCount = new AtomicInteger();
    NavigableMap<Double, Double> secondsByProgress = new TreeMap<>();
    admin.waitUntilReady(
        List.of(view.getName() + "@" + generations.get(view)),
        states -> {
          StatusReply.View state = states.getFirst();
          secondsByProgress.putIfAbsent(
              state.state() == GenerationState.READY
                  ? Double.POSITIVE_INFINITY
                  : state.backfillProgress(),
              (System.nanoTime() - startNanos) / 1e9);
          if (System.nanoTime() - startNanos
                  > (refusalCount.get() + 1) * EARLY_PROMOTION_INTERVAL_NANOS
              && !tryPromote(deployments, created)) {
            refusalCount.incrementAndGet();
          }
        });
    events.recordBackfill(
        new Phase(
            "slowest backfill",
            "the shards of " + view,
            secondsByProgress.ceilingEntry(0.5).getValue(),
            secondsByProgress.ceilingEntry(0.9).getValue(),
            secondsByProgress.lastEntry().getValue(),
            ""));
    admin.promote(deployments, created);
    return "%s@%d backfilled and promoted in %d deployments%s"
        .formatted(
            view,
            generations.get(view),
            deployments.size(),
            refusalCount.get() == 0
                ? ""
                : ", after " + refusalCount + " promotions were refused as not ready");
  }

  /**
   * If the promotion of an incomplete generation succeeded, its readers would get wrong answers.
   */
  private boolean tryPromote(List<WorkloadDeployment> deployments, List<Manifest> created) {
    try {
      admin.promote(deployments, created);
      return true;
    } catch (GenlockException error) {
      if (error.getCode() != ErrorCode.GENERATION_NOT_READY) {
        throw error;
      }
      return false;
    }
  }

  private String prepareMassPromotion() {
    List<WorkloadView> views =
        workload.getViews(
            Collections.min(
                workload.getEntities(), Comparator.comparingInt(e -> e.spec().keyCount())));
    Map<WorkloadView, Integer> generations = applyNextGenerations(views);
    admin.waitUntilReady(generations);
    massManifests = createManifests(generations, workload.getDeployments());
    return "%d views backfilled and %d manifests created"
        .formatted(views.size(), massManifests.size());
  }

  private void promoteAndRollBackAll(long holdNanos) {
    if (workload.getSpec().rollouts().measureMassPreparation()
        && !events.runStep("preparing the mass promotion", this::prepareMassPromotion)) {
      return;
    }
    List<WorkloadDeployment> deployments = workload.getDeployments();
    AtomicLong epoch = new AtomicLong();
    Set<String> manifestIds = massManifests.stream().map(Manifest::id).collect(Collectors.toSet());
    long promotionNanos = System.nanoTime();
    Supplier<String> promote =
        () -> {
          epoch.set(admin.promote(deployments, massManifests));
          return MASS_CHANGE_PREFIX + deployments.size() + " deployments promoted";
        };
    Supplier<String> rollBack =
        () -> {
          long rollbackNanos = System.nanoTime();
          admin.call(new AdminRequest.Rollback(null, epoch.get(), null, /* revoke= */ true));
          events.recordMassRollout(manifestIds, promotionNanos, rollbackNanos);
          return MASS_CHANGE_PREFIX + deployments.size() + " deployments rolled back and revoked";
        };
    if (events.runStep("the mass promotion", promote)) {
      RunSchedule.sleepUntil(System.nanoTime() + holdNanos);
      events.runStep("the mass rollback", rollBack);
      afterMassRollback.run();
    }
  }

  private Map<WorkloadView, Integer> applyNextGenerations(List<WorkloadView> views) {
    Map<WorkloadView, Integer> generations = new LinkedHashMap<>();
    for (WorkloadView view : views) {
      generations.put(
          view, admin.call(new AdminRequest.GetView(view.getName(), 0)).generation() + 1);
    }
    admin.applyGenerations(generations);
    return generations;
  }

  /** Creates the manifests that move {@code deployments} to {@code generations}. */
  private List<Manifest> createManifests(
      Map<WorkloadView, Integer> generations, List<WorkloadDeployment> deployments) {
    Map<String, Manifest> active = manifests.fetchActive(admin, deployments);
    List<Manifest> created =
        admin.createManifests(
            deployments,
            (deployment, view) ->
                generations.getOrDefault(
                    view,
                    ManifestCache.getGeneration(
                        Objects.requireNonNull(active.get(deployment.name())), view)));
    created.forEach(manifests::add);
    return created;
  }
}
