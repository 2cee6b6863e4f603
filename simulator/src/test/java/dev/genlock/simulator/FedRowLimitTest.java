package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FedRowLimitTest extends SourceClusterFixture {
  private static final int FED_COUNT = 9;

  @Test
  void rowWhoseCopiesExceedTheLimitRefusesTheWholeWrite() {
    startCluster(3);
    StringBuilder columns = new StringBuilder("{name: text, type: string}");
    for (int index = 0; index < FED_COUNT; index++) {
      columns.append(", {name: added%d, type: int64}".formatted(index));
      String definition =
          """
          sources:
            - {name: orders, entities: [customer], timestamp_field: time, initial_load: none,
               max_lag: never, columns: [%s]}
          """
              .formatted(columns);
      callAdmin(
          new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", definition))));
    }
    writer = awaitResult(client.openWriterAsync("orders", FED_COUNT + 1, null));
    Instant time = getNow();

    var write = writer.writeAsync(List.of(createRow(-1, time, 1), createRow(-2, time, 900_000)));

    assertThatThrownBy(() -> awaitResult(write))
        .cause()
        .extracting("code")
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    runForMillis(1000);
    var olderWrite =
        writer.writeAndCountAsync(List.of(createRow(-1, time.minusSeconds(1), 750_000)));
    assertThat(awaitResult(olderWrite).supersededRowCount()).isZero();
  }

  private static Map<String, Object> createRow(int key, Instant time, int textLength) {
    Map<String, Object> row =
        new HashMap<>(Map.of("id", key, "time", time, "text", "x".repeat(textLength)));
    for (int index = 0; index < FED_COUNT; index++) {
      row.put("added" + index, 0);
    }
    return row;
  }
}
