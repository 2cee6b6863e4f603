package dev.genlock.cli.row;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.TextTable;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DataVersionsReply;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Groups the commands on the data of a source generation. */
@Command(
    name = "source",
    description = "List or roll back the data versions of a source, or declare it complete.",
    subcommands = {
      SourceCommand.Versions.class,
      SourceCommand.Rollback.class,
      SourceCommand.DeclareComplete.class
    })
public final class SourceCommand {
  @Command(name = "versions", description = "List the data versions, which replace loads make.")
  static final class Versions extends GatewayCommand {
    @Parameters(paramLabel = "SOURCE@N", description = "The source generation.")
    private String source;

    @Override
    protected void execute() {
      String path = GatewayClient.createGenerationPath("sources", GenerationName.parse(source));
      printReply(
          getGateway().get(path + "/versions"), DataVersionsReply.class, Versions::formatVersions);
    }

    private static String formatVersions(DataVersionsReply reply) {
      TextTable table =
          new TextTable("VERSION", "STATE", "TIME", "CALLER", "ROWS", "AS OF", "EXPIRES", "FILES");
      for (DataVersionsReply.Version version : reply.versions()) {
        int unlistedCount = version.fileCount() - version.files().size();
        table.addRow(
            version.version(),
            version.state(),
            truncateTime(version.time()),
            version.caller(),
            version.rowCount(),
            version.asOf(),
            truncateTime(version.expiresAt()),
            String.join(", ", version.files())
                + (unlistedCount > 0 ? " and " + unlistedCount + " more" : ""));
      }
      return table.toString();
    }

    private static @Nullable Instant truncateTime(@Nullable Instant time) {
      return time == null ? null : time.truncatedTo(ChronoUnit.SECONDS);
    }
  }

  @Command(
      name = "rollback",
      description =
          "Restore the previous data version, with every write that was acknowledged since.")
  static final class Rollback extends ChangeCommand {
    private record Body(@Nullable Integer to, boolean detach) {}

    @Parameters(paramLabel = "SOURCE@N", description = "The source generation.")
    private String source;

    @Option(
        names = "--to",
        paramLabel = "VERSION",
        description = "An archived version. Default: the one that the served version replaced.")
    private @Nullable Integer to;

    @Override
    protected void execute() throws InterruptedException {
      String path = GatewayClient.createGenerationPath("sources", GenerationName.parse(source));
      JsonNode reply = sendChange(path + "/rollback", new Body(to, true));
      if (!dryRun) {
        reply =
            pollUntil(
                path + "/data-changes/" + parseChange(reply).changeId(),
                next ->
                    parseChange(next).requireNotFailed().state() == DataChangeReply.State.SERVED,
                "the rollback has begun, and 'genlock source versions' shows its outcome");
      }
      parseChange(reply).warnings().forEach(warning -> output.printMessage("warning: " + warning));
      printReply(reply, DataChangeReply.class, this::formatChange);
    }

    private static DataChangeReply parseChange(JsonNode reply) {
      return Output.MAPPER.treeToValue(reply, DataChangeReply.class);
    }

    private String formatChange(DataChangeReply change) {
      return change.generations().stream()
          .map(
              generation ->
                  formatOutcome(
                      "rollback of %s from data version %d to %d"
                          .formatted(
                              generation.source(),
                              generation.replacedVersion(),
                              generation.version()),
                      change.epoch()))
          .collect(Collectors.joining("\n"));
    }
  }

  @Command(
      name = "declare-complete",
      description =
          "State that no update is missing up to a time, so that the gate accepts earlier gaps.")
  static final class DeclareComplete extends ChangeCommand {
    private record DeclarationBody(
        List<String> sources, String until, String reason, @Nullable String since) {}

    @Parameters(paramLabel = "SOURCE@N", arity = "1..*", description = "The source generations.")
    private List<String> sources;

    @Option(
        names = "--until",
        paramLabel = "TIME",
        required = true,
        description =
            "An RFC 3339 time, or 'now'. It may lie ahead only if a refusal prints such a time.")
    private String until;

    @Option(
        names = "--since",
        paramLabel = "TIME|beginning",
        description = "For an event source: also state that it has every event from then on.")
    private @Nullable String since;

    @Option(
        names = "--reason",
        paramLabel = "TEXT",
        required = true,
        description = "How you know. 'genlock history' records it.")
    private String reason;

    @Override
    protected void execute() {
      runChange(
          "/v1/sources/declare-complete",
          new DeclarationBody(sources, until, reason, since),
          "declare %s complete until %s".formatted(String.join(", ", sources), until));
    }
  }
}
