package dev.genlock.store.node;

import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on one loop in the order of their reservations, inline if no earlier one is
 * unfinished. A task may have several steps, between which the loop does its other work.
 */
final class OrderedTasks {
  private final EventLoop loop;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();

  /** Also true between the steps of a task. */
  private boolean isRunning;

  /** A position in the order. Later tasks wait until it is submitted and finished. */
  final class Task {
    private @Nullable Supplier<BooleanSupplier> start;

    /** {@code newStart} returns the step, which is repeated until it returns true. */
    void submit(Supplier<BooleanSupplier> newStart) {
      start = newStart;
      if (!isRunning) {
        runTasks();
      }
    }
  }

  OrderedTasks(EventLoop loop) {
    this.loop = loop;
  }

  Task reserveTask() {
    tasks.add(new Task());
    return tasks.getLast();
  }

  /** Adds a task of one step. */
  void addTask(Runnable task) {
    reserveTask()
        .submit(
            () ->
                () -> {
                  task.run();
                  return true;
                });
  }

  private void runTasks() {
    isRunning = true;
    for (Task next; (next = tasks.peek()) != null && next.start != null; ) {
      tasks.remove();
      if (!runStep(next.start.get())) {
        return;
      }
    }
    isRunning = false;
  }

  /** Returns true if the task has finished. Otherwise it schedules the next step. */
  private boolean runStep(BooleanSupplier step) {
    if (step.getAsBoolean()) {
      return true;
    }
    loop.schedule(
        0,
        () -> {
          if (runStep(step)) {
            runTasks();
          }
        });
    return false;
  }
}
