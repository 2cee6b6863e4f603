package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.rollout.Gates;
import dev.genlock.registry.catalog.rollout.KeyGate;
import dev.genlock.registry.catalog.rollout.RoutePlan;
import dev.genlock.registry.catalog.rollout.RoutePlanner;
import dev.genlock.registry.catalog.rollout.WatchManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Attempts the rollbacks of the watches that have found an excess, during one term. */
final class WatchRollbacks {
  /** Each attempt of a rollback surveys the shards. */
  private static final long RETRY_DELAY_NANOS = 2_000_000_000L;

  private final LeaderServices services;
  private final LeaderContext leader;
  private final WatchOutages outages;

  /** The deployments with a running attempt, each with the epoch of its watch. */
  private final Set<Map.Entry<String, Long>> runningRollbacks = new HashSet<>();

  WatchRollbacks(LeaderServices services, WatchOutages outages) {
    this.services = services;
    this.outages = outages;
    leader = services.leader;
  }

  /** The deployments of one promotion share a survey and an epoch. */
  void startAttempts(List<Deployment> deployments) {
    Map<Long, List<String>> namesByEpoch = new TreeMap<>();
    for (Deployment deployment : deployments) {
      long epoch = Objects.requireNonNull(deployment.watch()).epoch();
      if (runningRollbacks.add(Map.entry(deployment.name(), epoch))) {
        namesByEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(deployment.name());
      }
    }
    namesByEpoch.forEach((epoch, names) -> new Attempt(epoch, names).start());
  }

  /** Waits for the comparisons of keys until one deployment passes the gate, or none can. */
  private final class Attempt {
    private final long epoch;
    private final List<String> names;

    /** Those that the last round left to the next attempt, because others had passed. */
    private final Set<String> deferredNames = new HashSet<>();

    Attempt(long epoch, List<String> names) {
      this.epoch = epoch;
      this.names = names;
    }

    void start() {
      RequestContext context =
          new RequestContext(
              WatchManager.createRollback(names, epoch), LeaderContext.INTERNAL, services);
      var _ =
          ComparisonWait.run(context, this::planRound, evidence -> commit(context, evidence))
              .whenComplete(
                  (_, failure) -> {
                    LeaderContext.logDefect("cannot roll back a watched promotion", failure);
                    leader
                        .host
                        .getLoop()
                        .schedule(
                            RETRY_DELAY_NANOS,
                            () ->
                                names.forEach(
                                    name -> runningRollbacks.remove(Map.entry(name, epoch))));
                  });
    }

    private CompletableFuture<byte[]> commit(RequestContext context, Evidence evidence) {
      List<String> decidedNames =
          names.stream().filter(name -> !deferredNames.contains(name)).toList();
      Set<String> interruptedNames = outages.selectInterrupted(decidedNames);
      Operation rollback =
          Operation.fromEdit(
              command ->
                  WatchManager.rollBackDeployments(
                      command.editor, decidedNames, epoch, interruptedNames, command.evidence));
      return context.commitAction(rollback.action(), evidence.withRoutes(List.of()));
    }

    /** Leaves out the deployments that a caller has promoted or rolled back meanwhile. */
    private ComparisonWait.Round planRound(CatalogEditor editor) {
      Map<String, RoutePlan> plans = new LinkedHashMap<>();
      for (String name : names) {
        if (WatchManager.findWatch(editor, name, epoch, PromotionWatch.State.ROLLING_BACK)
            != null) {
          try {
            plans.put(
                name,
                RoutePlanner.createPlan(editor, WatchManager.createRollback(List.of(name), epoch)));
          } catch (GenlockException _) {
            // The commit records this refusal, which needs no evidence.
          }
        }
      }
      AdminRequest.Rollback request =
          WatchManager.createRollback(List.copyOf(plans.keySet()), epoch);
      return new ComparisonWait.Round(
          RolloutHandlers.planRound(editor, request, new RolloutPrecondition(request, editor))
              .scope(),
          (current, evidence) -> listAwaitedRefusals(plans, new Gates(current, evidence)));
    }

    /** One deployment's final refusal must not end the wait of another that is only behind. */
    private List<Refusal> listAwaitedRefusals(Map<String, RoutePlan> plans, Gates gates) {
      Map<String, List<Refusal>> awaitedRefusals = new HashMap<>();
      boolean hasPassed = false;
      for (Map.Entry<String, RoutePlan> plan : plans.entrySet()) {
        List<Refusal> refusals = gates.checkPlan(plan.getValue());
        hasPassed |= refusals.isEmpty();
        if (!refusals.isEmpty()
            && refusals.stream()
                .allMatch(refusal -> KeyGate.isBehind(refusal) || refusal.code().isRetryable())) {
          awaitedRefusals.put(plan.getKey(), refusals);
        }
      }
      if (hasPassed) {
        deferredNames.addAll(awaitedRefusals.keySet());
        return List.of();
      }
      return awaitedRefusals.values().stream().flatMap(List::stream).toList();
    }
  }
}
