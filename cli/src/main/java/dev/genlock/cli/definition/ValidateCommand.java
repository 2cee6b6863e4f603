package dev.genlock.cli.definition;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.registry.catalog.generation.OfflineCatalog;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Checks definition files as an empty cluster would. */
@Command(
    name = "validate",
    description =
        "Check definition files and their expressions without a cluster. They must declare everything that they use.")
public final class ValidateCommand implements Callable<Integer> {
  /** The fingerprint of each definition, by name. */
  private record Result(Map<String, String> sources, Map<String, String> views) {}

  @Mixin private DefinitionFiles files;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    DefinitionsReply reply = new OfflineCatalog(files.readFiles()).getDefinitions();
    Result result = new Result(new LinkedHashMap<>(), new LinkedHashMap<>());
    reply.sources().forEach(source -> result.sources.put(source.name(), source.fingerprint()));
    reply.views().forEach(view -> result.views.put(view.name(), view.fingerprint()));
    output.printResult(
        result,
        () ->
            "Valid: %s and %s."
                .formatted(
                    Output.formatCount(result.sources.size(), "source"),
                    Output.formatCount(result.views.size(), "view")));
    return ExitCodes.SUCCESS;
  }
}
