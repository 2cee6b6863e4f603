package dev.genlock.cli.command;

import java.io.PrintWriter;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The {@code --json} option, and a command's results on stdout in the format that it selects. */
public final class Output {
  /** Writes records with snake_case member names, as the HTTP API does. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result, or the error, as JSON on stdout.")
  private boolean json;

  public boolean isJson() {
    return json;
  }

  /** Prints {@code value} as one line of JSON with {@code --json}, and otherwise {@code text}. */
  public void printResult(Object value, Supplier<String> text) {
    PrintWriter stdout = command.commandLine().getOut();
    stdout.println(json ? MAPPER.writeValueAsString(value) : text.get().stripTrailing());
    stdout.flush();
  }

  /** Prints a progress message or a warning on stderr. */
  public void printMessage(String message) {
    PrintWriter stderr = command.commandLine().getErr();
    stderr.println(message);
    stderr.flush();
  }
}
