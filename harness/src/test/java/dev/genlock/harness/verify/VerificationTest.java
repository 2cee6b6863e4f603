package dev.genlock.harness.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.harness.history.History;
import dev.genlock.harness.history.HistoryClock;
import dev.genlock.harness.history.Operation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerificationTest {
  @ParameterizedTest
  @CsvSource({
    "true, , TIMEOUT, 1",
    "true, , OVERLOADED, 1",
    "true, , , 0",
    "false, , TIMEOUT, 0",
    "true, MANIFEST_NOT_ADMITTED, TIMEOUT, 0"
  })
  void failedReadOfAServedRouteFailsARoundThatMustServeReads(
      boolean mustServeReads, ErrorCode usualError, ErrorCode errorDuringFault, int expectedCount) {
    History history =
        new History(
            0,
            List.of(
                createRead(10, usualError),
                createRead(20, errorDuringFault),
                createRead(30, usualError)));
    FaultSchedule.Round round =
        new FaultSchedule.Round(List.of("kill_store: store-1"), 0, 100, mustServeReads, List.of());
    List<String> failures = new ArrayList<>();

    Verification.checkRounds(List.of(round), history, failures);

    assertThat(failures)
        .hasSize(expectedCount)
        .allMatch(text -> text.contains("kill_store: store-1"));
  }

  @Test
  void clientProcessRecordsOnTheClockOfItsParent() {
    assertThat(
            Verification.createClientArguments(10, new HistoryClock(42), Path.of("client.jsonl")))
        .contains("--clock-offset-ns=42", "--clock-uncertainty-ms=0");
  }

  private static Operation createRead(long invokeNanos, ErrorCode error) {
    return new Operation(
        "main-reader",
        invokeNanos,
        invokeNanos + 1,
        new Operation.Read("model", "manifest", 1, List.of()),
        error);
  }
}
