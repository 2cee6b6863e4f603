package dev.genlock.harness.history;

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
 * ended, and whose routes were read. The other checkers treat it as any rollback.
 */
final class WatchChecker {
  private final History history;
  private final RouteTimeline timeline;
  private final Consumer<Violation> report;

  WatchChecker(History history, RouteTimeline timeline, Consumer<Violation> report) {
    this.history = history;
    this.timeline = timeline;
    this.report = report;
  }

  void check() {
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
