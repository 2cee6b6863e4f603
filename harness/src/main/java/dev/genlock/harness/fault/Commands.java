package dev.genlock.harness.fault;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs short external commands. */
public final class Commands {
  private Commands() {}

  /** Returns the command's output, or throws UNAVAILABLE with it if the command fails. */
  public static String run(String... command) {
    String output;
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      process.getOutputStream().close();
      output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() == 0) {
        return output;
      }
    } catch (IOException error) {
      output = String.valueOf(error.getMessage());
    }
    throw new GenlockException(
        ErrorCode.UNAVAILABLE, "'" + String.join(" ", command) + "' failed: " + output.strip());
  }

  /** Stops {@code process} with SIGSTOP, until the result is run. */
  public static Runnable pauseProcess(ProcessHandle process) {
    // The shell's kill is there even where the procps package is not.
    run("sh", "-c", "kill -STOP " + process.pid());
    return () -> run("sh", "-c", "kill -CONT " + process.pid());
  }
}
