package dev.genlock.cli.definition;

import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.protocol.admin.DefinitionsReply;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows what {@link ApplyCommand} would do. */
@Command(name = "plan", description = "Show the generations that definition files would create.")
public final class PlanCommand extends GatewayCommand {
  @Mixin private DefinitionFiles files;

  @Override
  protected void execute() throws IOException {
    printReply(
        getGateway().post("/v1/plans", files.createRequestBody()),
        DefinitionsReply.class,
        reply -> DefinitionsReport.format(reply, false));
  }
}
