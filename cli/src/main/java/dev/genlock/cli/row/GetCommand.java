package dev.genlock.cli.row;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.TextTable;
import dev.genlock.cli.rollout.ManifestArgument;
import dev.genlock.core.definition.GenerationName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads feature vectors as a model would, or one view generation's rows for debugging. */
@Command(
    name = "get",
    description = "Read features under a manifest, or one view generation for debugging.",
    customSynopsis = {
      "genlock get [OPTIONS] DEPLOYMENT MANIFEST [KEY=VALUE...]",
      "       genlock get [OPTIONS] VIEW@N [KEY=VALUE...]"
    })
public final class GetCommand extends GatewayCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "ARGUMENT",
      description =
          "MANIFEST is a file or an id. A KEY is a key or a request field, and a repeated one starts the next entity.")
  private List<String> arguments;

  @Option(
      names = "--feature",
      paramLabel = "VIEW:FEATURE",
      description = "Read only these features of the manifest. Repeatable.")
  private @Nullable List<String> features;

  @Option(
      names = "--request",
      paramLabel = "FIELD[=VALUE]",
      mapFallbackValue = Option.NULL_VALUE,
      description = "A request field that all entities share; null without a VALUE. Repeatable.")
  private @Nullable Map<String, @Nullable String> request;

  @Option(
      names = "--explain",
      description =
          "Say why each missing value is missing. No watch or statistic counts this read.")
  private boolean explain;

  @Override
  protected void execute() throws IOException {
    ObjectNode body = Output.MAPPER.createObjectNode();
    if (features != null) {
      body.putPOJO("features", features);
    }
    if (request != null) {
      body.putPOJO("requests", List.of(request));
    }
    if (explain) {
      body.put("explain", true);
    }
    String target = arguments.getFirst();
    int keyIndex = 1;
    String path = "/v1/vectors";
    if (target.matches("[^=]*@[^=]*")) {
      path = GatewayClient.createGenerationPath("views", GenerationName.parse(target)) + "/vectors";
    } else {
      if (!target.contains("=")) {
        if (arguments.size() < 2 || arguments.get(1).contains("=")) {
          throw createUsageError(
              "expected DEPLOYMENT MANIFEST or VIEW@N before the keys, but found '" + target + "'");
        }
        target += "=" + arguments.get(keyIndex++);
      }
      String[] parts = target.split("=", 2);
      body.put("deployment", parts[0]).put("manifest", ManifestArgument.parse(parts[1]).id());
      body.put("diagnostic", explain);
    }
    List<Map<String, String>> entities =
        parseEntities(arguments.subList(keyIndex, arguments.size()));
    JsonNode reply = getGateway().post(path, body.putPOJO("entities", entities));
    output.printResult(reply, () -> formatVectors(entities, reply));
  }

  private List<Map<String, String>> parseEntities(List<String> assignments) {
    List<Map<String, String>> entities = new ArrayList<>();
    entities.add(new LinkedHashMap<>());
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length != 2) {
        throw createUsageError("expected KEY=VALUE, but found '" + assignment + "'");
      }
      if (entities.getLast().containsKey(parts[0])) {
        entities.add(new LinkedHashMap<>());
      }
      entities.getLast().put(parts[0], parts[1]);
    }
    return entities;
  }

  private static String formatVectors(List<Map<String, String>> entities, JsonNode reply) {
    TextTable table = new TextTable("ENTITY", "FEATURE", "VALUE", "STATUS", "EVENT TIME");
    StringBuilder explanations = new StringBuilder();
    JsonNode features = reply.path("features");
    for (int entityIndex = 0; entityIndex < entities.size(); entityIndex++) {
      JsonNode vector = reply.path("vectors").path(entityIndex);
      String keys =
          entities.get(entityIndex).entrySet().stream()
              .map(Object::toString)
              .collect(Collectors.joining(" "));
      for (int index = 0; index < features.size(); index++) {
        JsonNode feature = features.path(index);
        JsonNode value = vector.path("values").path(index);
        String name =
            "%s%s@%d:%s"
                .formatted(
                    feature.hasNonNull("alias") ? feature.path("alias").asString() + "=" : "",
                    feature.path("view").asString(),
                    feature.path("generation").asInt(),
                    feature.path("name").asString());
        JsonNode explanation = vector.path("explanations").path(index);
        if (explanation.isObject()) {
          explanations.append(
              "%s %s: %s\n"
                  .formatted(keys, name, explanation.path("message").asString())
                  .stripLeading());
        }
        table.addRow(
            keys,
            name,
            value.isNull() ? null : value,
            vector.path("statuses").path(index).asString(),
            vector.path("event_times").path(index).stringValue(null));
      }
    }
    return table
        + (explanations.isEmpty() ? "" : "\n" + explanations + "\n")
        + "Read at epoch "
        + reply.path("epoch")
        + ".";
  }
}
