package dev.genlock.cli;

import static dev.genlock.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.cli.command.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A short run of {@code genlock verify}. */
class VerifyEndToEndTest {
  private static final List<String> FAULTS =
      List.of("pause_store", "one_way_partition", "kill_leader_in_promotion", "old_store_disk");

  @Test
  void promisesHoldUnderFaultsAndAChangedHistoryIsRejected(@TempDir Path directory)
      throws IOException {
    Path output = directory.resolve("run");
    CommandResult run =
        runCommand(
            "verify",
            "--workload=tiny.yaml",
            "--faults=" + String.join(",", FAULTS),
            "--duration=1",
            "--max-fault-duration=1",
            "--output=" + output,
            "--json");
    JsonNode report = run.parseJson();

    // Read timeouts depend on the machine's other load. The simulator checks them in virtual time.
    assertThat(report.get("failures"))
        .allMatch(failure -> failure.asString().startsWith("AVAILABILITY: "));
    assertThat(run.exitCode())
        .isEqualTo(report.get("failures").isEmpty() ? ExitCodes.SUCCESS : ExitCodes.REFUSED);
    assertThat(report.at("/call_counts/Read.OK").asLong()).isGreaterThan(100);
    assertThat(report.at("/call_counts/Load.OK").asLong()).isPositive();
    assertThat(report.at("/call_counts/SessionCall.OK").asLong()).isPositive();
    List<String> accountedFaults = new ArrayList<>(report.get("skipped_faults").propertyNames());
    report
        .get("rounds")
        .forEach(round -> accountedFaults.add(round.at("/faults/0").asString().split(":", 2)[0]));
    assertThat(accountedFaults).containsExactlyInAnyOrderElementsOf(FAULTS);

    Path mainHistory = output.resolve("main.jsonl");
    Path clientHistory = output.resolve("client-1.jsonl");
    runCommand("verify", "check", mainHistory, clientHistory).assertSuccess();
    Files.writeString(
        clientHistory,
        Files.readString(clientHistory).replaceFirst("\"digest\":-?[1-9][0-9]*", "\"digest\":1"));
    CommandResult result = runCommand("verify", "check", mainHistory, clientHistory, "--json");
    assertThat(result.exitCode()).isEqualTo(ExitCodes.REFUSED);
    assertThat(result.parseJson().at("/violations/0").asString()).startsWith("P2");
  }
}
