package dev.genlock.cli.rollout;

import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.definition.DefinitionFiles;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.generation.OfflineCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Groups the commands that manage manifests. */
@Command(
    name = "manifest",
    description = "Create, import or revoke a model's manifest.",
    subcommands = {
      ManifestCommand.Create.class,
      ManifestCommand.Import.class,
      ManifestCommand.Revoke.class
    })
public final class ManifestCommand {
  @Command(
      name = "create",
      description = "Pin features to generations, in the model's input order.")
  static final class Create extends GatewayCommand {
    @Parameters(
        arity = "1..*",
        paramLabel = "FEATURE",
        description = "view@3:feature, view@3,4:feature (either is accepted) or view@3:*.")
    List<String> features;

    @Option(
        names = {"-o", "--output"},
        paramLabel = "FILE",
        description = "Default: stdout.")
    @Nullable Path outputFile;

    @Option(
        names = "--allow-differences",
        description = "Accept generations that differ in unit, expression or source.")
    boolean allowDifferences;

    @Option(
        names = "--definitions",
        paramLabel = "PATH",
        description =
            "Use this definition file or directory instead of a cluster. Every generation is then numbered 1. Repeatable.")
    @Nullable List<Path> definitionPaths;

    @Override
    protected void execute() throws IOException {
      AdminRequest.CreateManifest request =
          new AdminRequest.CreateManifest(features, allowDifferences);
      JsonNode manifest =
          definitionPaths == null
              ? getGateway().post("/v1/manifests", request)
              : Output.MAPPER.readTree(
                  new OfflineCatalog(DefinitionFiles.readFiles(definitionPaths))
                      .createManifest(request)
                      .toJson());
      if (outputFile == null) {
        output.printResult(manifest, manifest::toPrettyString);
        return;
      }
      Manifest.fromJson(manifest.toString()).write(outputFile);
      output.printResult(
          manifest,
          () -> "Wrote manifest %s to %s.".formatted(manifest.path("id").asString(), outputFile));
    }
  }

  @Command(name = "import", description = "Register a manifest that another cluster created.")
  static final class Import extends GatewayCommand {
    @Parameters(paramLabel = "FILE", description = "The manifest file.")
    Path file;

    @Override
    protected void execute() {
      ManifestArgument manifest = ManifestArgument.parse(file.toAbsolutePath().toString());
      output.printResult(
          manifest.register(getGateway()), () -> "Registered manifest " + manifest.id() + ".");
    }
  }

  @Command(name = "revoke", description = "Refuse a manifest's reads, within 5 s.")
  static final class Revoke extends RolloutCommand {
    @Parameters(paramLabel = "MANIFEST", description = "A file or an id.")
    String manifest;

    @Option(
        names = "--deployment",
        paramLabel = "NAME",
        split = ",",
        description = "Default: all that admit it.")
    @Nullable List<String> deployments;

    @Option(names = "--force", description = "Revoke it even where it is active.")
    boolean force;

    @Override
    protected void execute() throws InterruptedException {
      ObjectNode body = Output.MAPPER.createObjectNode().put("force", force);
      if (deployments != null) {
        body.putPOJO("deployments", deployments);
      }
      runRollout(
          "/v1/manifests/" + ManifestArgument.parse(manifest).id() + "/revoke", body, "revoke");
    }
  }
}
