package dev.genlock.registry.catalog.rollout;

import com.google.common.base.Ascii;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.WatchStatus;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the registry's own changes of watches. Each skips a deployment whose watch a caller has
 * ended or replaced since the change was prepared.
 */
public final class WatchManager {
  private static final int MAX_REFUSAL_LENGTH = 1000;
  private static final Duration MIN_RETRY_DURATION = Duration.ofMinutes(1);

  private WatchManager() {}

  public static void recordChanges(CatalogEditor editor, List<WatchEvaluator.Change> changes) {
    List<String> names = new ArrayList<>();
    for (WatchEvaluator.Change change : changes) {
      PromotionWatch watch =
          findWatch(editor, change.deployment(), change.epoch(), PromotionWatch.State.WATCHING);
      if (watch != null) {
        putWatch(editor, change.deployment(), change.applyTo(watch));
        names.add(change.deployment());
      }
    }
    recordStates(editor, names);
  }

  /** Returns the request that undoes the promotion at {@code epoch} in {@code deployments}. */
  public static AdminRequest.Rollback createRollback(List<String> deployments, long epoch) {
    return new AdminRequest.Rollback(deployments, epoch, null, false);
  }

  /**
   * Rolls back, in one epoch, those of {@code deployments} that pass the gate.
   *
   * @param interruptedNames those whose watch has seen an outage, which may explain a refusal
   */
  public static void rollBackDeployments(
      CatalogEditor editor,
      List<String> deployments,
      long epoch,
      Set<String> interruptedNames,
      Evidence evidence) {
    Gates gates = new Gates(editor, evidence);
    Map<String, PromotionWatch> passed = new LinkedHashMap<>();
    List<String> refusedNames = new ArrayList<>();
    for (String name : deployments) {
      PromotionWatch watch = findWatch(editor, name, epoch, PromotionWatch.State.ROLLING_BACK);
      if (watch == null) {
        continue;
      }
      try {
        Messages.throwIfRefused(
            gates.checkPlan(RoutePlanner.createPlan(editor, createRollback(List.of(name), epoch))));
        passed.put(
            name,
            watch
                .withRollbackOutcome(PromotionWatch.State.ROLLED_BACK, null)
                .withRollbackEpoch(editor.image.getNextEpoch()));
      } catch (GenlockException refusal) {
        if (recordRefusal(editor, name, watch, refusal, interruptedNames.contains(name))) {
          refusedNames.add(name);
        }
      }
    }
    recordStates(editor, refusedNames);
    if (!passed.isEmpty()) {
      // Without a watch, the rollout does not record that it has cancelled one.
      passed.keySet().forEach(name -> putWatch(editor, name, null));
      RolloutManager.executeRollout(
          editor, createRollback(List.copyOf(passed.keySet()), epoch), evidence);
      passed.forEach((name, watch) -> putWatch(editor, name, watch));
    }
  }

  /**
   * Saves the first refusal and the last, and returns whether it has. The last is the first one
   * after the watch's end that an outage does not explain. After an outage, the attempts go on once
   * for long enough that the target's writers can prove progress again.
   */
  private static boolean recordRefusal(
      CatalogEditor editor,
      String name,
      PromotionWatch watch,
      GenlockException refusal,
      boolean wasInterrupted) {
    boolean isLast = editor.nowMicros >= watch.endMicros() && !refusal.getCode().isRetryable();
    PromotionWatch retried = watch;
    if (isLast
        && !watch.isExtended()
        && (wasInterrupted || refusal.getReason() == RefusalReason.COMPARISON_PENDING)) {
      Duration duration = MIN_RETRY_DURATION.plus(computeLagAllowance(editor, name, refusal));
      retried = watch.withExtension(editor.nowMicros + TimeUnit.MICROSECONDS.convert(duration));
      isLast = false;
    } else if (!isLast && watch.refusal() != null) {
      return false;
    }
    putWatch(
        editor,
        name,
        retried.withRollbackOutcome(
            isLast ? PromotionWatch.State.ROLLBACK_REFUSED : PromotionWatch.State.ROLLING_BACK,
            Ascii.truncate(
                Objects.requireNonNull(refusal.getMessage()), MAX_REFUSAL_LENGTH, "...")));
    return true;
  }

  /** Returns the longest max_lag of the rollback's sources if one lags, and otherwise zero. */
  private static Duration computeLagAllowance(
      CatalogEditor editor, String name, GenlockException refusal) {
    return refusal.getReason() != RefusalReason.INPUT_LAGGING
        ? Duration.ZERO
        : RoutePlanner.planRollback(editor, name).getTargetSourceIds().stream()
            .flatMap(id -> Stream.ofNullable(editor.getSource(id).definition().maxLag()))
            .max(Comparator.naturalOrder())
            .orElse(Duration.ZERO);
  }

  /** Deployments share an entry only if it is true of each. One alone gets its counts too. */
  private static void recordStates(CatalogEditor editor, List<String> names) {
    Map<PromotionWatch, List<String>> namesByState = new LinkedHashMap<>();
    for (String name : names) {
      PromotionWatch watch = Objects.requireNonNull(editor.getDeployment(name).watch());
      namesByState
          .computeIfAbsent(
              watch.with().manifestIds(List.of()).finding(null).refusal(null).build(),
              _ -> new ArrayList<>())
          .add(name);
    }
    namesByState.forEach(
        (state, group) -> {
          PromotionWatch shown =
              group.size() == 1 ? editor.getDeployment(group.getFirst()).watch() : state;
          String text = Objects.requireNonNull(WatchStatus.fromWatch(shown)).formatText();
          editor.recordChange("watch", Messages.formatList(group) + ": " + text, group);
        });
  }

  /**
   * Returns the watch of the deployment {@code name}, or null unless it has this epoch and state.
   */
  public static @Nullable PromotionWatch findWatch(
      CatalogEditor editor, String name, long epoch, PromotionWatch.State state) {
    Deployment deployment = editor.image.deployments.find(name);
    PromotionWatch watch = deployment == null ? null : deployment.watch();
    return watch != null && watch.epoch() == epoch && watch.state() == state ? watch : null;
  }

  private static void putWatch(CatalogEditor editor, String name, @Nullable PromotionWatch watch) {
    editor.image.deployments.put(editor.getDeployment(name).withWatch(watch));
  }
}
