package dev.genlock.harness.command;

import dev.genlock.cli.command.Output;
import dev.genlock.harness.fault.Namespaces;
import dev.genlock.launcher.cluster.JavaCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** Repeats a command in a child process, because a running JVM cannot enter a user namespace. */
public final class NamespaceLauncher {
  /** The hidden option that tells the child that it is in the namespaces. */
  public static final String OPTION = "--in-namespaces";

  private NamespaceLauncher() {}

  /**
   * Returns the child's exit code. {@code cleanUp} runs at this process's exit, after the child's.
   */
  public static int repeatCommand(
      CommandSpec specification,
      List<String> jvmOptions,
      List<String> addedArguments,
      Output output,
      Runnable cleanUp)
      throws IOException {
    CommandLine commandLine = specification.commandLine();
    List<String> command = new ArrayList<>(Namespaces.UNSHARE_COMMAND);
    command.addAll(JavaCommand.createCommand(jvmOptions));
    command.addAll(commandLine.getParseResult().originalArgs());
    command.add(OPTION);
    command.addAll(addedArguments);
    Process child = new ProcessBuilder(command).start();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  child.destroyForcibly().onExit().join();
                  cleanUp.run();
                }));
    CompletableFuture<Void> messages =
        CompletableFuture.runAsync(
            () -> child.errorReader().lines().forEach(output::printMessage),
            Thread::startVirtualThread);
    child.inputReader().transferTo(commandLine.getOut());
    commandLine.getOut().flush();
    messages.join();
    return child.onExit().join().exitValue();
  }
}
