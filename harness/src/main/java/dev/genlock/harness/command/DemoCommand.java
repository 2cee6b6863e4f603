package dev.genlock.harness.command;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.ToolCommand;
import dev.genlock.harness.demo.Demo;
import dev.genlock.launcher.cluster.ClusterOptions;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code genlock demo}. */
@Command(
    name = "demo",
    description = "Start a local cluster, show a rollout and a rollback under load, and stop it.")
public final class DemoCommand implements ToolCommand {
  @Spec private CommandSpec command;
  @Mixin private Output output;

  @Override
  public Integer call() {
    Consumer<String> progressOutput =
        output.isJson() ? output::printMessage : command.commandLine().getOut()::println;
    Demo.Result result = Demo.run(ClusterOptions.DEFAULT.withFreeBasePort(), progressOutput);
    output.printResult(result, result::format);
    return result.wrongAnswerCount() == 0 ? ExitCodes.SUCCESS : ExitCodes.REFUSED;
  }
}
