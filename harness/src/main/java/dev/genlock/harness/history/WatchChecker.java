package dev.genlock.harness.history;

import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each rollback by the registry undid a promotion whose watch no later command had
 * ended, and whose routes were read. The other checkers treat it as any rollback. Without faults, a
 * watch that allows no missing value must fire after a read of one.
 */
final class WatchChecker {
  /** The time in which a client learns of a watch, and in which its counts arrive. */
  private static final long DELAY_NANOS = 5_000_000_000L;

  private final History history;
  private final RouteTimeline timeline;
  private final Consumer<Violation> report;

  WatchChecker(History history, RouteTimeline timeline, Consumer<Violation> report) {
    this.history = history;
    this.timeline = timeline;
    this.report = report;
  }

  void check() {
    checkRollbacks();
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof Operation.WatchPoll poll
          && (poll.state() == PromotionWatch.State.PASSED
              || poll.state() == PromotionWatch.State.UNREAD)
          && timeline.getChanges().stream()
              .anyMatch(
                  change ->
                      change.call().epoch() == poll.watchEpoch()
                          && mustFire(change, poll.deployment()))) {
        report.accept(
            new Violation(Violation.Promise.WATCH, "the watch ignored a missing value", operation));
      }
    }
  }

  private boolean mustFire(RouteTimeline.Change change, String deployment) {
    if (!(change.call().request() instanceof AdminRequest.Promotion promotion)
        || !Objects.equals(promotion.maxMissingFraction(), 0.0)) {
      return false;
    }
    long startNanos = change.operation().invokeNanos();
    long endNanos = startNanos + Objects.requireNonNull(promotion.watch()).toNanos();
    Set<String> watchedIds = change.after().getDeployment(deployment).watchedIds();
    return history.operations().stream()
            .anyMatch(
                period ->
                    period.call() instanceof Operation.QuietPeriod
                        && period.invokeNanos() <= startNanos
                        && endNanos <= period.completeNanos())
        && history.operations().stream()
            .anyMatch(
                operation ->
                    operation.call() instanceof Operation.Read read
                        && read.deployment().equals(deployment)
                        && watchedIds.contains(read.manifestId())
                        && history.isBefore(
                            change.operation().completeNanos() + DELAY_NANOS,
                            operation.invokeNanos())
                        && history.isBefore(operation.completeNanos() + DELAY_NANOS, endNanos)
                        && read.rows().stream()
                            .anyMatch(row -> row.status() != FeatureStatus.PRESENT));
  }

  private void checkRollbacks() {
    Map<String, RouteTimeline.Change> lastPromotions = new HashMap<>();
    for (RouteTimeline.Change change : timeline.getChanges()) {
      if (change.operation().caller().equals(HistoryReply.REGISTRY_CALLER)
          && change.call().request() instanceof AdminRequest.Rollback rollback) {
        for (String name : Objects.requireNonNull(rollback.deployments())) {
          checkRollback(change, name, lastPromotions.get(name));
        }
      }
      change
          .after()
          .deployments()
          .forEach(
              (name, after) -> {
                if (after.steps().size() > change.before().getDeployment(name).steps().size()) {
                  lastPromotions.put(name, change);
                }
              });
    }
  }

  private void checkRollback(
      RouteTimeline.Change change, String deployment, RouteTimeline.@Nullable Change promotion) {
    if (promotion == null || change.before().getDeployment(deployment).watchedIds().isEmpty()) {
      report.accept(
          new Violation(
              Violation.Promise.WATCH, deployment + " was not watched", change.operation()));
      return;
    }
    Set<String> watchedIds = promotion.after().getDeployment(deployment).watchedIds();
    boolean wasRead =
        history.operations().stream()
            .anyMatch(
                operation ->
                    operation.call() instanceof Operation.Read read
                        && read.deployment().equals(deployment)
                        && watchedIds.contains(read.manifestId())
                        && !history.isBefore(
                            operation.completeNanos(), promotion.operation().invokeNanos())
                        // A client counts a read even if its caller then gives up on it.
                        && (!operation.succeeded()
                            || (read.epoch() < change.call().epoch()
                                && hasPromotedRoute(read, promotion))));
    if (!wasRead) {
      report.accept(
          new Violation(
              Violation.Promise.WATCH,
              deployment + " was not read after epoch " + promotion.call().epoch(),
              change.operation()));
    }
  }

  /** A read may have an earlier epoch than {@code promotion} only if that has kept its route. */
  private boolean hasPromotedRoute(Operation.Read read, RouteTimeline.Change promotion) {
    return Objects.equals(
        timeline.getStateAt(read.epoch()).findReadableRoute(read.deployment(), read.manifestId()),
        promotion.after().getDeployment(read.deployment()).routes().get(read.manifestId()));
  }
}
