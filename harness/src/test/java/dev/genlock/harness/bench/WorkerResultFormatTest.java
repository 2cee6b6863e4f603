package dev.genlock.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerResultFormatTest {
  /** Release 0.1.0 wrote the file with {@code bench worker --workload tiny.yaml}. */
  @Test
  void mergesAResultOfFormatVersionOne() throws IOException {
    BenchReport report =
        DistributedBench.merge(
            List.of(Path.of("src/test/resources/worker-result-v1.json")), 0, List.of(), List.of());

    assertThat(report.runs())
        .singleElement()
        .satisfies(
            run -> {
              assertThat(run.offeredVectorsPerSecond()).isEqualTo(200);
              assertThat(run.windows()).hasSize(2);
            });
  }
}
