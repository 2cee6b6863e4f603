package dev.genlock.harness.history;

import dev.genlock.harness.history.Operation.Load;
import dev.genlock.harness.history.Operation.SessionCall;
import dev.genlock.harness.history.Violation.Promise;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks initial loads, and the sessions of one stream writer, whose calls must not overlap.
 *
 * <p>A load is unreadable until it is sealed, and then complete. A session resumes at the last
 * saved checkpoint, saves nothing once it is replaced, and saves no checkpoint after a failed
 * write.
 */
final class PipelineChecker {
  private final History history;
  private final Consumer<Violation> report;
  private final Set<Integer> sessionsWithFailedWrite = new HashSet<>();
  private int newestSession;
  private long savedPosition;
  private long highestSentPosition;

  PipelineChecker(History history, Consumer<Violation> report) {
    this.history = history;
    this.report = report;
  }

  void check() {
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof Load load) {
        checkLoad(operation, load);
      } else if (operation.call() instanceof SessionCall call) {
        checkSessionCall(operation, call);
      }
    }
  }

  private void checkLoad(Operation operation, Load load) {
    if (load.readyBeforeSeal()) {
      report.accept(
          new Violation(Promise.P4, "a view was READY before its load was sealed", operation));
    }
    if (load.servedRowCount() != load.rowCount()) {
      report.accept(
          new Violation(Promise.P3, "rows of a sealed load are missing or wrong", operation));
    }
  }

  private void checkSessionCall(Operation operation, SessionCall call) {
    if (call.session() < newestSession) {
      reportIf(operation.succeeded(), "a replaced session was not fenced", operation);
      return;
    }
    switch (call.kind()) {
      case OPEN -> {
        if (operation.succeeded()) {
          reportIf(
              call.position() < savedPosition || call.position() > highestSentPosition,
              "the resume position must be from %d to %d"
                  .formatted(savedPosition, highestSentPosition),
              operation);
          newestSession = call.session();
          savedPosition = call.position();
          highestSentPosition = call.position();
        }
      }
      case WRITE -> {
        if (!operation.succeeded()) {
          sessionsWithFailedWrite.add(call.session());
        }
      }
      case CHECKPOINT -> {
        if (sessionsWithFailedWrite.contains(call.session())) {
          reportIf(operation.succeeded(), "a checkpoint passed a failed write", operation);
        } else {
          highestSentPosition = call.position();
          savedPosition = operation.succeeded() ? call.position() : savedPosition;
        }
      }
    }
  }

  private void reportIf(boolean violated, String message, Operation operation) {
    if (violated) {
      report.accept(new Violation(Promise.WRITER_SESSION, message, operation));
    }
  }
}
