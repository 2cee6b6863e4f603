package dev.genlock.cli.definition;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.Output;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.image.GenerationState;
import dev.genlock.protocol.admin.DefinitionsReply;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Registers definitions, which starts their backfills. */
@Command(name = "apply", description = "Register definition files and start their backfills.")
public final class ApplyCommand extends ChangeCommand {
  @Mixin private DefinitionFiles files;

  @Option(
      names = "--wait",
      description =
          "Return when every view is READY. Fails if a source still needs its initial load.")
  private boolean waitForBackfill;

  @Override
  protected void execute() throws IOException, InterruptedException {
    JsonNode json = sendChange("/v1/definitions", files.createRequestBody());
    DefinitionsReply reply = Output.MAPPER.treeToValue(json, DefinitionsReply.class);
    DefinitionsReport.printOwnerWarnings(reply, !dryRun, output);
    String report = DefinitionsReport.format(reply, !dryRun);
    if (!waitForBackfill || dryRun) {
      output.printResult(json, () -> report);
      return;
    }
    output.printText(report);
    new BackfillWaiter(getGateway(), output)
        .waitUntilReady(
            reply.views().stream()
                .filter(view -> view.created() || view.state() != GenerationState.READY)
                .map(view -> new GenerationName(view.name(), view.generation()))
                .toList());
    json.path("views")
        .forEach(view -> ((ObjectNode) view).put("state", GenerationState.READY.name()));
    output.printResult(json, () -> "All views are READY.");
  }
}
