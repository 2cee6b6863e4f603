package dev.genlock.harness.history;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.harness.history.DataCall.Replace;
import dev.genlock.harness.history.DataCall.Revert;
import dev.genlock.harness.history.KeyState.Version;
import dev.genlock.harness.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives the data versions that each source generation served from the loads and rollbacks that
 * succeeded. It reports a load that was not fenced, and a rollback that restored the wrong version
 * or left a generation that it feeds on the undone one.
 */
final class VersionTimeline {
  private final History history;
  private final Consumer<Violation> report;
  private final List<Switch> switches = new ArrayList<>();
  private final Map<GenerationName, Integer> servedNumbers = new HashMap<>();
  private final Map<VersionId, SealedVersion> sealedVersions = new HashMap<>();

  /** {@code load} built {@code version}, and is null for the initial one. */
  record Switch(
      Operation operation, GenerationName source, Version version, @Nullable Operation load) {}

  private record VersionId(GenerationName source, int number) {}

  private record SealedVersion(Operation load, long asOfMicros, int replacedNumber) {}

  VersionTimeline(History history, Consumer<Violation> report) {
    this.history = history;
    this.report = report;
  }

  List<Switch> listSwitches() {
    List<Operation> changes =
        history.operations().stream()
            .filter(operation -> getChangeId(operation) > 0)
            .sorted(Comparator.comparingInt(VersionTimeline::getChangeId))
            .toList();
    for (Operation operation : changes) {
      if (operation.succeeded() && operation.call() instanceof Replace load) {
        checkFencing(operation, load, changes);
        addLoad(operation, load);
      } else if (operation.succeeded() && operation.call() instanceof Revert rollback) {
        checkTargets(operation, rollback);
        addRollback(operation, rollback);
      }
    }
    return switches;
  }

  private static int getChangeId(Operation operation) {
    return switch (operation.call()) {
      case Replace load -> load.changeId();
      case Revert rollback -> rollback.changeId();
      default -> 0;
    };
  }

  private void checkFencing(Operation operation, Replace load, List<Operation> changes) {
    for (Operation other : changes) {
      if (other.call() instanceof Replace newer
          && newer.source().name().equals(load.source().name())
          && newer.changeId() > load.changeId()
          && history.isBefore(newer.stagedNanos(), operation.invokeNanos())) {
        reportViolation("it was sealed after load " + newer.changeId() + " had begun", operation);
      }
    }
  }

  private void addLoad(Operation operation, Replace load) {
    for (GenerationName fed : DataChecker.listFedGenerations(load.source())) {
      SealedVersion sealed = new SealedVersion(operation, load.asOfMicros(), getServedNumber(fed));
      if (sealedVersions.put(new VersionId(fed, load.version()), sealed) != null) {
        reportViolation("an earlier load of " + fed + " has the same version", operation);
      }
      addSwitch(operation, fed, load.version());
    }
  }

  private void checkTargets(Operation operation, Revert rollback) {
    int undoneNumber = getServedNumber(rollback.source());
    SealedVersion undone = sealedVersions.get(new VersionId(rollback.source(), undoneNumber));
    Integer target =
        rollback.to() == null && undone != null
            ? Integer.valueOf(undone.replacedNumber)
            : rollback.to();
    for (GenerationName fed : DataChecker.listFedGenerations(rollback.source())) {
      Integer restored = rollback.restoredVersions().get(fed.number());
      Integer expected =
          target == null ? null : findExpectedNumber(rollback.source(), fed, undoneNumber, target);
      boolean affected =
          fed.equals(rollback.source())
              || (undoneNumber != 0 && getServedNumber(fed) == undoneNumber);
      if (affected && (restored == null || !restored.equals(expected))) {
        reportViolation(
            "%s got version %s, expected %s".formatted(fed, restored, expected), operation);
      }
    }
  }

  /** Each undone load of {@code source} returns {@code fed} to what that load replaced in it. */
  private Integer findExpectedNumber(
      GenerationName source, GenerationName fed, int servedNumber, int target) {
    int fedNumber = servedNumber;
    for (int number = servedNumber; number != target; number = getReplacedNumber(source, number)) {
      if (number == 0) {
        // An earlier rollback left the target.
        return target;
      } else if (fedNumber == number) {
        fedNumber = getReplacedNumber(fed, number);
      }
    }
    return fedNumber;
  }

  private int getReplacedNumber(GenerationName source, int number) {
    SealedVersion version = sealedVersions.get(new VersionId(source, number));
    return version == null ? 0 : version.replacedNumber;
  }

  private void addRollback(Operation operation, Revert rollback) {
    for (GenerationName fed : DataChecker.listFedGenerations(rollback.source())) {
      Integer number = rollback.restoredVersions().get(fed.number());
      if (number != null) {
        addSwitch(operation, fed, number);
      }
    }
  }

  private void addSwitch(Operation operation, GenerationName source, int number) {
    SealedVersion sealed = sealedVersions.get(new VersionId(source, number));
    if (sealed == null && number != 0) {
      reportViolation("version " + number + " of " + source + " was never sealed", operation);
    }
    servedNumbers.put(source, number);
    Version version =
        new Version(
            number, sealed == null ? Long.MIN_VALUE : sealed.asOfMicros, getChangeId(operation));
    switches.add(new Switch(operation, source, version, sealed == null ? null : sealed.load));
  }

  private int getServedNumber(GenerationName source) {
    return servedNumbers.getOrDefault(source, 0);
  }

  private void reportViolation(String message, Operation operation) {
    report.accept(new Violation(Promise.DATA_VERSION, message, operation));
  }
}
