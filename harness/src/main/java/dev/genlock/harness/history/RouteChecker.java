package dev.genlock.harness.history;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.harness.history.Operation.Read;
import dev.genlock.harness.history.Operation.RowRead;
import dev.genlock.harness.history.RouteTimeline.Change;
import dev.genlock.harness.history.Violation.Promise;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks which generations reads were served, and which reads were refused (P2, P5, P7). */
final class RouteChecker {
  private static final long FENCE_NANOS = 5_000_000_000L;

  /** A reply to the change at {@code index}, or a status that shows it as a watch's rollback. */
  private record Acknowledgement(long timeNanos, int index) {}

  private final History history;
  private final RouteTimeline timeline;
  private final Consumer<Violation> report;

  /** The index of the newest acknowledged change. */
  private final RunningMaximum acknowledged;

  /** The index of the newest acknowledged promotion, rollback or revocation. */
  private final RunningMaximum fenced;

  RouteChecker(History history, RouteTimeline timeline, Consumer<Violation> report) {
    this.history = history;
    this.timeline = timeline;
    this.report = report;
    acknowledged = new RunningMaximum(history);
    fenced = new RunningMaximum(history);
    List<Change> changes = timeline.getChanges();
    List<Acknowledgement> acknowledgements = new ArrayList<>();
    for (int index = 0; index < changes.size(); index++) {
      acknowledgements.add(
          new Acknowledgement(changes.get(index).operation().completeNanos(), index));
    }
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof Operation.WatchPoll poll
          && poll.state() == PromotionWatch.State.ROLLED_BACK) {
        IntStream.range(0, changes.size())
            .filter(index -> isRollbackOf(changes.get(index), poll))
            .findFirst()
            .ifPresent(
                index ->
                    acknowledgements.add(new Acknowledgement(operation.completeNanos(), index)));
      }
    }
    acknowledgements.sort(Comparator.comparingLong(Acknowledgement::timeNanos));
    for (Acknowledgement acknowledgement : acknowledgements) {
      acknowledged.add(acknowledgement.timeNanos, acknowledgement.index);
      if (changes.get(acknowledgement.index).call().request() instanceof AdminRequest.Rollout) {
        fenced.add(acknowledgement.timeNanos, acknowledgement.index);
      }
    }
  }

  private static boolean isRollbackOf(Change change, Operation.WatchPoll poll) {
    return change.call().epoch() > poll.watchEpoch()
        && change.operation().caller().equals(HistoryReply.REGISTRY_CALLER)
        && change.call().request() instanceof AdminRequest.Rollback rollback
        && Objects.requireNonNull(rollback.deployments()).contains(poll.deployment());
  }

  void check() {
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof Operation.ModelPoll poll && operation.succeeded()) {
        checkModel(operation, poll);
      }
      if (!(operation.call() instanceof Read read)) {
        continue;
      }
      boolean routesKnown =
          history.isBefore(operation.completeNanos(), timeline.getUnknownSinceNanos());
      if (operation.succeeded()) {
        checkFence(operation, read);
        if (checkAccepted(operation, read) && routesKnown) {
          checkRoute(operation, read);
        }
      } else if (routesKnown
          && !operation.hasUnknownOutcome()
          && operation.error() != ErrorCode.CLOCK_SKEW) {
        checkRefusal(operation, read);
      }
    }
  }

  private void checkFence(Operation operation, Read read) {
    long index = fenced.getMaximumBefore(operation.completeNanos() - FENCE_NANOS);
    if (index != RunningMaximum.NONE) {
      Change change = timeline.getChanges().get((int) index);
      if (read.epoch() < change.call().epoch()) {
        String message =
            "epoch " + read.epoch() + " answered more than 5 s after " + change.operation();
        report.accept(new Violation(Promise.P5, message, operation));
      }
    }
  }

  /** The answer must be that of the newest fenced change, or of a later one that had begun. */
  private void checkModel(Operation operation, Operation.ModelPoll poll) {
    long index = fenced.getMaximumBefore(operation.completeNanos() - FENCE_NANOS);
    if (index == RunningMaximum.NONE
        || !history.isBefore(operation.completeNanos(), timeline.getUnknownSinceNanos())) {
      return;
    }
    List<Change> changes = timeline.getChanges();
    if (changes.subList((int) index, changes.size()).stream()
        .filter(
            change ->
                !history.isBefore(operation.completeNanos(), change.operation().invokeNanos()))
        .map(change -> change.after().getDeployment(poll.deployment()))
        .noneMatch(
            state ->
                Objects.equals(state.activeManifestId(), poll.manifestId())
                    && Objects.equals(state.model(), poll.version()))) {
      String message =
          "an outdated model was named more than 5 s after " + changes.get((int) index).operation();
      report.accept(new Violation(Promise.P5, message, operation));
    }
  }

  private boolean checkAccepted(Operation operation, Read read) {
    List<List<GenerationName>> accepted = timeline.getBindings(read.manifestId()).accepted();
    for (int i = 0; i < read.rows().size(); i++) {
      GenerationName served = getGeneration(read.rows().get(i));
      if (!accepted.get(i % accepted.size()).contains(served)) {
        String message = served + " was served, but the manifest accepts " + accepted;
        report.accept(new Violation(Promise.P2, message, operation));
        return false;
      }
    }
    return true;
  }

  private void checkRoute(Operation operation, Read read) {
    List<GenerationName> route =
        timeline.getStateAt(read.epoch()).findReadableRoute(read.deployment(), read.manifestId());
    if (route == null) {
      String message = "the manifest is not admitted, or is routed to a stopped generation";
      report.accept(new Violation(Promise.P5, message + ", at epoch " + read.epoch(), operation));
      return;
    }
    for (int i = 0; i < read.rows().size(); i++) {
      if (!route.get(i % route.size()).equals(getGeneration(read.rows().get(i)))) {
        String message = "the route at epoch " + read.epoch() + " is " + route;
        report.accept(new Violation(Promise.P5, message, operation));
        return;
      }
    }
  }

  /** A refusal is right only if the manifest was unreadable at some time during the call. */
  private void checkRefusal(Operation operation, Read read) {
    List<Change> changes = timeline.getChanges();
    int firstIndex = (int) acknowledged.getMaximumBefore(operation.invokeNanos());
    if (firstIndex == RunningMaximum.NONE) {
      return;
    }
    for (Change change : changes.subList(firstIndex, changes.size())) {
      if (history.isBefore(operation.completeNanos(), change.operation().invokeNanos())) {
        break;
      }
      if (justifiesRefusal(change.after(), read, operation.error())) {
        return;
      }
    }
    String message = "an admitted manifest was refused with " + operation.error();
    report.accept(new Violation(Promise.P7, message, operation));
  }

  private static boolean justifiesRefusal(RouteModel state, Read read, @Nullable ErrorCode error) {
    List<GenerationName> route = state.findReadableRoute(read.deployment(), read.manifestId());
    return route == null
        || (error != ErrorCode.MANIFEST_NOT_ADMITTED
            && route.stream().anyMatch(state.interruptedGenerations()::contains));
  }

  private static GenerationName getGeneration(RowRead row) {
    return new GenerationName(row.view(), row.generation());
  }
}
