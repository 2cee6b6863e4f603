package dev.genlock.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.harness.demo.Demo;
import dev.genlock.launcher.cluster.ClusterOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemoTest {
  @Test
  void demoServesBothUnitsAndLeavesNoProcess() {
    List<ProcessHandle> earlierProcesses = ProcessHandle.current().descendants().toList();
    List<String> lines = new ArrayList<>();

    Demo.Result result = Demo.run(ClusterOptions.DEFAULT.withFreeBasePort(), lines::add);

    assertThat(result.wrongAnswerCount()).isZero();
    assertThat(result.readCount() - result.failedReadCount()).isPositive();
    assertThat(String.join("\n", lines))
        .containsSubsequence(
            "540.0 s   from restaurant_prep@1",
            "READY",
            "540.0 s   from restaurant_prep@1",
            "9.0 min from restaurant_prep@2",
            "Writes resumed",
            "is active again",
            "refused with GENERATION_NOT_MAINTAINED",
            "order_count = 3 from restaurant_orders@1",
            "order_count = 5 from restaurant_orders@2",
            "order_count = 4 from restaurant_orders@1");
    assertThat(ProcessHandle.current().descendants().filter(ProcessHandle::isAlive))
        .isSubsetOf(earlierProcesses);
  }
}
