package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.cli.command.Output;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The exit code and output of one command that ran in the test's process. */
public record CommandResult(int exitCode, String stdout, String stderr) {
  public static CommandResult runCommand(Object... arguments) {
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    int exitCode =
        Genlock.createCommandLine()
            .setOut(new PrintWriter(stdout))
            .setErr(new PrintWriter(stderr))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(exitCode, stdout.toString(), stderr.toString());
  }

  public CommandResult assertSuccess() {
    assertThat(exitCode).as("exit code of %s", this).isZero();
    return this;
  }

  public CommandResult assertFailure(int expectedExitCode, String... expectedMessageParts) {
    assertThat(exitCode).as("exit code of %s", this).isEqualTo(expectedExitCode);
    assertThat(stderr).contains(expectedMessageParts).doesNotContain("\tat ");
    return this;
  }

  public JsonNode parseJson() {
    return Output.MAPPER.readTree(stdout);
  }
}
