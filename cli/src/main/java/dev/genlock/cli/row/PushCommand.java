package dev.genlock.cli.row;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.InputFiles;
import dev.genlock.cli.command.Output;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.json.JsonCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes a batch of JSON rows to a source generation. */
@Command(
    name = "push",
    description =
        "Write JSON rows to a source. One invalid row refuses them all. For CSV or Parquet, use load.")
public final class PushCommand extends GatewayCommand {
  // Numbers keep their digits, so that the gateway validates what the user wrote.
  private static final ObjectReader ROW_READER =
      Output.MAPPER
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  @Parameters(index = "0", paramLabel = "SOURCE@N", description = "The source generation.")
  private String source;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "ROWS",
      description =
          "JSON text, a file, or - for stdin. Each holds objects, an array of objects, or {\"rows\": [...]}.")
  private List<String> inputs;

  @Option(
      names = "--revision",
      paramLabel = "REVISION",
      description = "Required if the source declares one.")
  private @Nullable String revision;

  @Override
  protected void execute() throws IOException {
    GenerationName generation = GenerationName.parse(source);
    ObjectNode body = Output.MAPPER.createObjectNode();
    ArrayNode rows = body.putArray("rows");
    for (String input : inputs) {
      if (input.matches("(?s)\\s*[\\[{].*")) {
        appendRows("ROWS", input, rows);
      } else {
        appendRows(input, InputFiles.readText(Path.of(input)), rows);
      }
    }
    if (revision != null) {
      body.put("revision", revision);
    }
    JsonNode reply =
        getGateway()
            .post(GatewayClient.createGenerationPath("sources", generation) + "/rows", body);
    long rowCount = reply.path("row_count").asLong();
    output.printResult(
        reply,
        () -> "Saved %d row%s to %s.".formatted(rowCount, rowCount == 1 ? "" : "s", generation));
  }

  private static void appendRows(String inputName, String text, ArrayNode rows) {
    try (JsonParser parser = ROW_READER.createParser(text)) {
      while (parser.nextToken() != null) {
        JsonNode value = ROW_READER.readTree(parser);
        JsonNode contents =
            value.size() == 1 && value.path("rows").isArray() ? value.path("rows") : value;
        if (contents instanceof ArrayNode array) {
          rows.addAll(array);
        } else {
          rows.add(contents);
        }
      }
    } catch (JacksonException error) {
      throw JsonCodec.translateException(error).withContext(inputName);
    }
  }
}
