package dev.genlock.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadFileTest {
  @ParameterizedTest
  @ValueSource(strings = {"dense", "sparse", "ranking", "aggregates", "small", "tiny"})
  void bundledWorkloadsGenerateValidDefinitions(String name) {
    Workload workload = new Workload(WorkloadFile.readBundled(name + ".yaml"));
    assertThat(workload.getViews())
        .allSatisfy(view -> assertThat(view.createViewDefinition(1).features()).isNotEmpty());
  }

  @Test
  void overridesApplyAfterTheExtendedFile(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("custom.yaml");
    Files.writeString(file, "extends: dense.yaml\nseed: 5\nentities: {zone: null}\n");
    WorkloadSpec spec = WorkloadFile.read(file, List.of("entities.courier.key_count=9", "seed=6"));
    assertThat(spec.entities().keySet()).containsExactly("customer", "courier", "restaurant");
    assertThat(spec.entities().get("courier").keyCount()).isEqualTo(9);
    assertThat(spec.seed()).isEqualTo(6);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "reads.client_count=0|reads: client_count must be between 1 and 100000, but is 0",
        "reads.clients=3|reads.clients: unknown parameter",
        "reads.client_count=many|reads.client_count",
        "reads.client_count=1.5|reads.client_count",
        "reads.client_count|must be key.path=value",
      })
  void invalidParameterIsNamed(String override, String expectedMessage) {
    assertThatThrownBy(() -> WorkloadFile.readBundled("dense.yaml", override))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void mistypedPathDoesNotFallBackToABundledWorkload(@TempDir Path directory) {
    assertThatThrownBy(() -> WorkloadFile.read(directory.resolve("dense.yaml"), List.of()))
        .hasMessageContaining("does not exist");
  }
}
