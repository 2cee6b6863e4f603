package dev.genlock.cli.rollout;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.TextTable;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.RolloutReply;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A command that changes routes, and reports the resulting manifests of each deployment. */
abstract class RolloutCommand extends ChangeCommand {
  private static final Duration NOTICE_DELAY = Duration.ofSeconds(2);

  private final Set<JsonNode> unregisteredManifests = new LinkedHashSet<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for a source generation that is behind. Default: 20s.")
  private @Nullable String timeout;

  final void runRollout(String path, Object request, String description)
      throws InterruptedException {
    Object body = request;
    if (!unregisteredManifests.isEmpty()) {
      body =
          Output.MAPPER
              .<ObjectNode>valueToTree(request)
              .putPOJO("manifests", unregisteredManifests);
    }
    Duration parsedTimeout = timeout == null ? null : AdminOptions.parseTimeout(timeout);
    Thread notice =
        startWaitNotice(
            path, body, Objects.requireNonNullElse(parsedTimeout, AdminOptions.DEFAULT_TIMEOUT));
    JsonNode reply;
    try {
      reply = sendChange(path, body, parsedTimeout);
    } finally {
      notice.interrupt();
    }
    RolloutReply routes = Output.MAPPER.treeToValue(reply, RolloutReply.class);
    output.printText(formatRoutes(description, routes));
    awaitOutcome(reply);
    if (output.isJson()) {
      output.printResult(reply, () -> "");
    }
  }

  /** May wait for a later outcome, and put it into {@code reply}. */
  void awaitOutcome(JsonNode reply) throws InterruptedException {}

  /** Prints what a slow command is waiting for, which a dry run without a wait finds out. */
  private Thread startWaitNotice(String path, Object body, Duration waitTimeout) {
    GatewayClient gateway = getGateway();
    Runnable printNotice =
        () -> {
          try {
            Thread.sleep(NOTICE_DELAY);
            gateway.post(path + "?dry_run=true&timeout=0s", body);
          } catch (GenlockException refusal) {
            if (refusal.getReason() != null && !Thread.currentThread().isInterrupted()) {
              output.printMessage(
                  "Waiting up to %s, because %s\nThe wait goes on in the cluster if you interrupt this command."
                      .formatted(Durations.format(waitTimeout), refusal.getMessage()));
            }
          } catch (InterruptedException e) {
            // The command has its reply.
          }
        };
    return Thread.ofPlatform().daemon().start(printNotice);
  }

  /** Parses {@code DEPLOYMENT=MANIFEST...} or {@code DEPLOYMENT MANIFEST} into manifest ids. */
  final Map<String, String> resolveManifestIds(List<String> arguments) {
    boolean separatePair = arguments.size() == 2 && !arguments.getFirst().contains("=");
    Map<String, ManifestArgument> manifests = new LinkedHashMap<>();
    for (String assignment : separatePair ? List.of(String.join("=", arguments)) : arguments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length != 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
        throw createUsageError("expected DEPLOYMENT=MANIFEST, but found '" + assignment + "'");
      }
      if (manifests.put(parts[0], ManifestArgument.parse(parts[1])) != null) {
        throw createUsageError("deployment '" + parts[0] + "' is named twice");
      }
    }
    Map<String, String> manifestIds = new LinkedHashMap<>();
    manifests.forEach(
        (deployment, manifest) -> {
          if (manifest.needsRegistration(getGateway())) {
            if (dryRun) {
              unregisteredManifests.add(Objects.requireNonNull(manifest.contents()));
            } else {
              manifest.register(getGateway());
            }
          }
          manifestIds.put(deployment, manifest.id());
        });
    return manifestIds;
  }

  private String formatRoutes(String description, RolloutReply reply) {
    if (reply.deployments().isEmpty()) {
      return "%s: no route %s. %s"
          .formatted(description, dryRun ? "would change" : "changed", describeEmptyChange())
          .strip();
    }
    TextTable table = new TextTable("DEPLOYMENT", "MANIFEST", "STATE", "PROCESSES");
    StringBuilder notes = new StringBuilder();
    for (RolloutReply.Deployment deployment : reply.deployments()) {
      for (RolloutReply.ManifestUse manifest : deployment.manifests()) {
        String inactiveState = manifest.admitted() ? "admitted" : "revoked";
        String state = manifest.id().equals(deployment.activeManifest()) ? "active" : inactiveState;
        table.addRow(deployment.name(), manifest.id(), state, manifest.processCount());
      }
      if (deployment.activeModel() != null) {
        notes.append(
            "\n%s: model %s is active".formatted(deployment.name(), deployment.activeModel()));
      }
      if (deployment.watch() != null) {
        notes.append("\n%s: %s".formatted(deployment.name(), deployment.watch().formatText()));
      }
    }
    return formatOutcome(description, reply.epoch())
        + (table.isEmpty() ? "" : "\n" + table)
        + notes
        + formatWarnings(reply.warnings());
  }

  /** Returns why the command can succeed without concerning any deployment. */
  String describeEmptyChange() {
    return "";
  }
}
