package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.ReplaceLoad;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replace loads that do not come from the file loader. */
class ReplaceValueCheckTest extends SourceClusterFixture {
  @Test
  @ExpectedToFail(value = "api-replace-skips-value-checks", withExceptions = AssertionError.class)
  void snapshotWithOnlyNullsIsRefused() {
    startCluster(3);
    runForMillis(1000);
    Instant asOf = getNow();
    Map<String, Object> row = new HashMap<>(Map.of("id", 0, "time", asOf));
    row.put("text", null);
    ReplaceLoad load =
        awaitResult(
            client
                .getDataVersionClient()
                .beginReplaceAsync(
                    writer,
                    new AdminRequest.BeginReplace("orders", 1, asOf, asOf, 1, 0, 1.0, List.of()),
                    AdminOptions.DEFAULT));
    awaitResult(load.writeAsync(List.of(row)));

    assertThatThrownBy(() -> awaitResult(load.sealAsync())).hasMessageContaining("only nulls");
  }
}
