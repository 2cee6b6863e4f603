package dev.genlock.cli.cluster;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Prints the JVM options for {@code genlock server}, which the launch script then starts. */
public final class ServerJvmOptions {
  private ServerJvmOptions() {}

  public static void main(String[] arguments) {
    ServerOptions options = new ServerOptions();
    try {
      new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
    } catch (ParameterException error) {
      // The command itself reports the error, or shows the help.
      return;
    }
    List<String> overrides =
        List.of(System.getenv().getOrDefault("GENLOCK_JAVA_OPTS", "").split("\\s+", -1));
    System.out.println(String.join(" ", options.getResources().createJvmOptions(overrides)));
  }
}
