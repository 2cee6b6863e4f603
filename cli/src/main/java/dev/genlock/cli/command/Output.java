package dev.genlock.cli.command;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.Console;
import java.io.PrintWriter;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The {@code --json} option, and a command's results on stdout in the format that it selects. */
public final class Output {
  /** The HTTP API's JSON. Unknown fields are ignored, so that a newer gateway can add some. */
  public static final JsonMapper MAPPER =
      JsonCodec.getMapper()
          .rebuild()
          .addMixIn(AdminRequest.class, Untyped.class)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** In the HTTP API the path names the request, so its body has no type field. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NONE)
  private interface Untyped {}

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result, or the error, as JSON on stdout.")
  private boolean json;

  /** Returns text such as "1 row" or "2 rows". */
  public static String formatCount(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  public boolean isJson() {
    return json;
  }

  /** Prints {@code value} as one line of JSON with {@code --json}, and otherwise {@code text}. */
  public void printResult(Object value, Supplier<String> text) {
    PrintWriter stdout = command.commandLine().getOut();
    stdout.println(json ? MAPPER.writeValueAsString(value) : text.get().stripTrailing());
    stdout.flush();
  }

  /** Returns whether a person is watching, so that a progress bar is useful. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 again returns null without a terminal.
  public boolean isInteractive() {
    Console console = System.console();
    return !json && console != null && console.isTerminal();
  }

  /** Prints part of the text result on stdout. With {@code --json} it prints nothing. */
  public void printText(String text) {
    if (!json) {
      printResult(text, () -> text);
    }
  }

  /** Prints a progress message or a warning on stderr. */
  public void printMessage(String message) {
    PrintWriter stderr = command.commandLine().getErr();
    stderr.println(message);
    stderr.flush();
  }
}
