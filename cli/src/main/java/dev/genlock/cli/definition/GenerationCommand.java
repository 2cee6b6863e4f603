package dev.genlock.cli.definition;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.GatewayClient;
import dev.genlock.core.definition.GenerationName;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands that change a generation's state. */
@Command(
    name = "generation",
    description = "Stop, backfill or retire a generation.",
    subcommands = {
      GenerationCommand.Stop.class,
      GenerationCommand.Backfill.class,
      GenerationCommand.Retire.class
    })
public final class GenerationCommand {
  abstract static class StateChange extends ChangeCommand {
    @Parameters(paramLabel = "VIEW@N", description = "The generation.")
    String generation;

    @Option(
        names = "--force",
        description =
            "Override the refusal for a generation that is in use, or that may not fit in memory.")
    boolean force;

    void changeState(String collection, String action) {
      String path =
          GatewayClient.createGenerationPath(collection, GenerationName.parse(generation));
      runChange(path + "/" + action, Map.of("force", force), action + " " + generation);
    }
  }

  @Command(
      name = "stop",
      description = "End the maintenance of a view generation, which becomes LAPSED.")
  static final class Stop extends StateChange {
    @Override
    protected void execute() {
      changeState("views", "stop");
    }
  }

  @Command(name = "backfill", description = "Rebuild a LAPSED view generation.")
  static final class Backfill extends StateChange {
    @Option(names = "--wait", description = "Return when the generation is READY.")
    boolean waitForBackfill;

    @Override
    protected void execute() throws InterruptedException {
      changeState("views", "backfill");
      if (waitForBackfill && !dryRun) {
        new BackfillWaiter(getGateway(), output)
            .waitUntilReady(List.of(GenerationName.parse(generation)));
        output.printText(generation + " is READY.");
      }
    }
  }

  @Command(name = "retire", description = "End a generation permanently and drop its rows.")
  static final class Retire extends StateChange {
    @Option(names = "--source", description = "The name is a source's, not a view's.")
    boolean source;

    @Override
    protected void execute() {
      changeState(source ? "sources" : "views", "retire");
    }
  }
}
