package dev.genlock.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.store.testing.TestLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderedTasksTest {
  private final TestLoop loop = new TestLoop();
  private final OrderedTasks tasks = new OrderedTasks(loop);
  private final List<String> events = new ArrayList<>();

  @Test
  void taskRunsInlineOnceEarlierReservationsAreSubmitted() {
    OrderedTasks.Task first = tasks.reserveTask();
    tasks.addTask(() -> events.add("second"));
    assertThat(events).isEmpty();

    first.submit(() -> () -> events.add("first"));
    tasks.addTask(() -> events.add("third"));

    assertThat(events).containsExactly("first", "second", "third");
  }

  @Test
  void loopRunsBetweenStepsButLaterTasksDoNot() {
    loop.execute(
        () -> {
          events.add("other work");
          tasks.addTask(() -> events.add("later task"));
        });
    tasks.reserveTask().submit(() -> () -> events.add("step") && events.size() == 4);

    loop.runUntil(() -> events.contains("later task"));

    assertThat(events).containsExactly("step", "other work", "step", "step", "later task");
  }
}
