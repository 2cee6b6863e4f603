package dev.genlock.harness.history;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.harness.history.Operation.Admin;
import dev.genlock.harness.history.Operation.Generation;
import dev.genlock.harness.history.Violation.Promise;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Checks that acknowledged generations keep their numbers and definitions (P1). */
final class GenerationChecker {
  private final History history;
  private final Consumer<Violation> report;
  private final Map<GenerationName, String> fingerprints = new HashMap<>();
  private final Map<GenerationName, Long> acknowledgementNanos = new HashMap<>();
  private final Map<String, GenerationName> namesByFingerprint = new HashMap<>();
  private final Set<GenerationName> possiblyRetired = new HashSet<>();

  GenerationChecker(History history, Consumer<Violation> report) {
    this.history = history;
    this.report = report;
  }

  void check() {
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof Admin admin
          && admin.request() instanceof AdminRequest.RetireView retire
          && (operation.succeeded() || operation.hasUnknownOutcome())) {
        possiblyRetired.add(new GenerationName(retire.view(), retire.generation()));
      }
    }
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof Admin admin) {
        admin.generations().forEach(generation -> checkGeneration(operation, generation));
        if (operation.error() == ErrorCode.NOT_FOUND
            && admin.request() instanceof AdminRequest.GetView query
            && query.generation() > 0) {
          checkMissing(operation, new GenerationName(query.view(), query.generation()));
        }
      }
    }
  }

  private void checkGeneration(Operation operation, Generation generation) {
    GenerationName name = new GenerationName(generation.view(), generation.number());
    acknowledgementNanos.putIfAbsent(name, operation.completeNanos());
    String fingerprint = fingerprints.computeIfAbsent(name, _ -> generation.fingerprint());
    if (!fingerprint.equals(generation.fingerprint())) {
      String message = name + " had fingerprint " + fingerprint + " before";
      report.accept(new Violation(Promise.P1, message, operation));
    }
    if (!possiblyRetired.contains(name)) {
      GenerationName previous =
          namesByFingerprint.put(generation.view() + " " + generation.fingerprint(), name);
      if (previous != null && !previous.equals(name)) {
        report.accept(new Violation(Promise.P1, previous + " was renumbered " + name, operation));
      }
    }
  }

  private void checkMissing(Operation operation, GenerationName name) {
    Long acknowledgedNanos = acknowledgementNanos.get(name);
    if (acknowledgedNanos != null && history.isBefore(acknowledgedNanos, operation.invokeNanos())) {
      report.accept(new Violation(Promise.P1, name + " was acknowledged, then lost", operation));
    }
  }
}
