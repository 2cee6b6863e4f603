package dev.genlock.cli.row;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.InputFiles;
import dev.genlock.cli.command.Output;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** Writes a batch of JSON rows to a source generation. */
@Command(
    name = "push",
    description =
        "Write JSON rows to a source. One invalid row refuses them all. For CSV or Parquet, use load.")
public final class PushCommand extends GatewayCommand {
  // Untyped values keep a number's range and sign, which a JsonNode would not.
  private static final ObjectReader ROW_READER =
      Output.MAPPER.readerFor(Object.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final Pattern ROW_ERROR = Pattern.compile("(?s)rows\\[(\\d+)]: (.*)");

  /** The input and position of each row, by its index in the request. */
  private final List<String> rowLocations = new ArrayList<>();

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

  @Option(
      names = "--overwrite",
      description =
          "Correct the stored rows, whatever their event times. It is recorded in the history.")
  private boolean overwrite;

  @Option(names = "--dry-run", description = "Validate the rows and write nothing.")
  private boolean dryRun;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "A repeated command with the same key undoes no later write. Default: random.")
  private @Nullable String statedKey;

  @Override
  protected void execute() throws IOException {
    GenerationName generation = GenerationName.parse(source);
    ObjectNode body = Output.MAPPER.createObjectNode();
    List<Object> rows = new ArrayList<>();
    body.putPOJO("rows", rows);
    for (int index = 0; index < inputs.size(); index++) {
      String input = inputs.get(index);
      if (input.matches("(?s)\\s*[\\[{].*")) {
        appendRows("ROWS argument " + (index + 1), input, rows);
      } else {
        appendRows(input, InputFiles.readText(Path.of(input)), rows);
      }
    }
    if (revision != null) {
      body.put("revision", revision);
    }
    if (overwrite) {
      body.put("overwrite", true);
    }
    JsonNode reply =
        sendRows(generation, body, statedKey != null ? statedKey : UUID.randomUUID().toString());
    long rowCount = reply.path("row_count").asLong();
    long supersededRowCount = reply.path("superseded_row_count").asLong(0);
    SupersededRows.printWarning(
        output,
        "",
        supersededRowCount,
        overwrite ? "" : " To correct a stored row, use --overwrite.");
    output.printResult(
        reply,
        () ->
            "%s %s to %s%s."
                .formatted(
                    dryRun ? "Would save" : "Saved",
                    Output.formatCount(rowCount, "row"),
                    generation,
                    supersededRowCount == 0
                        ? ""
                        : ", " + supersededRowCount + " of them superseded"));
  }

  private JsonNode sendRows(
      GenerationName generation, ObjectNode body, @Nullable String idempotencyKey) {
    try {
      String path =
          GatewayClient.createGenerationPath("sources", generation)
              + "/rows"
              + (dryRun ? "?dry_run=true" : "");
      return getGateway().post(path, body, idempotencyKey);
    } catch (GenlockException error) {
      // The key is recorded before any row is written. Other refusals can follow saved rows.
      if (error.getCode() == ErrorCode.OVERLOADED
          && String.valueOf(error.getMessage()).startsWith("idempotency key ")
          && !overwrite
          && statedKey == null
          && idempotencyKey != null) {
        return sendRows(generation, body, null);
      }
      Matcher rowError = ROW_ERROR.matcher(String.valueOf(error.getMessage()));
      if (!rowError.matches()) {
        if (dryRun || idempotencyKey == null) {
          throw error;
        }
        throw ChangeCommand.addRetryHint(error, idempotencyKey);
      }
      throw new GenlockException(error.getCode(), rowError.group(2), error)
          .withContext(rowLocations.get(Integer.parseInt(rowError.group(1))));
    }
  }

  private void appendRows(String inputName, String text, List<Object> rows) {
    try (JsonParser parser = ROW_READER.createParser(text)) {
      while (parser.nextToken() != null) {
        String location = inputName + ", line " + parser.currentTokenLocation().getLineNr();
        Object value = ROW_READER.readValue(parser);
        Object contents =
            value instanceof Map<?, ?> object
                    && object.size() == 1
                    && object.get("rows") instanceof List<?> wrapped
                ? wrapped
                : value;
        if (contents instanceof List<?> array) {
          rows.addAll(array);
          for (int index = 0; index < array.size(); index++) {
            rowLocations.add(location + ", rows[" + index + "]");
          }
        } else {
          rowLocations.add(location);
          rows.add(contents);
        }
      }
    } catch (JacksonException error) {
      throw JsonCodec.translateException(error).withContext(inputName);
    }
  }
}
