package dev.genlock.cli.definition;

import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.Output;
import dev.genlock.protocol.admin.DefinitionsReply;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** Shows what {@link ApplyCommand} would do. */
@Command(name = "plan", description = "Show the generations that definition files would create.")
public final class PlanCommand extends GatewayCommand {
  @Mixin private DefinitionFiles files;

  @Override
  protected void execute() throws IOException {
    JsonNode json = getGateway().post("/v1/plans", files.createRequestBody());
    DefinitionsReply reply = Output.MAPPER.treeToValue(json, DefinitionsReply.class);
    DefinitionsReport.printOwnerWarnings(reply, false, output);
    output.printResult(json, () -> DefinitionsReport.format(reply, false));
  }
}
