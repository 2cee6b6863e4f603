package dev.genlock.cli.erasure;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.InputFiles;
import dev.genlock.cli.command.Output;
import dev.genlock.protocol.admin.ErasureReply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Erases entity keys, and follows the erasure until it has the requested state. */
@Command(
    name = "erase",
    description =
        "Remove the rows of entity keys from every source, data version and cache, and ignore their replays.")
public final class EraseCommand extends ChangeCommand {
  private static final Duration MESSAGE_INTERVAL = Duration.ofSeconds(5);

  private record Body(Map<String, List<String>> keys, boolean detach) {}

  @Parameters(paramLabel = "ENTITY=KEY", description = "An entity's name and one of its keys.")
  private List<String> arguments = List.of();

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "A file with one ENTITY=KEY per line, or - for stdin.")
  private @Nullable Path file;

  @Option(
      names = "--wait",
      description =
          "Wait until no file of a store node or the history holds the rows. A node that is down must rejoin or be removed.")
  private boolean wait;

  private final Map<String, List<String>> keys = new TreeMap<>();
  private long lastMessageNanos = System.nanoTime();
  private String lastPendingWork = "";

  @Override
  protected void execute() throws IOException, InterruptedException {
    if (arguments.isEmpty() && file == null) {
      throw createUsageError("Give at least one ENTITY=KEY, or --file");
    }
    arguments.forEach(argument -> addKey("the argument", argument));
    if (file != null) {
      addKeys(file);
    }
    JsonNode reply = sendChange("/v1/erasures", new Body(keys, true));
    if (!dryRun) {
      reply =
          pollUntil(
              "/v1/erasures/" + parseErasure(reply).epoch(),
              next -> reportProgress(parseErasure(next)),
              "the erasure has begun, and 'genlock erasures list' shows its state");
    }
    printReply(reply, ErasureReply.class, this::formatErasure);
  }

  private void addKeys(Path keyFile) throws IOException {
    List<String> lines = InputFiles.readText(keyFile).lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String location = keyFile + " line " + (index + 1);
      if (!lines.get(index).isBlank()) {
        String key = addKey(location, lines.get(index));
        // Erasing another key than the intended one would succeed without removing anything.
        if (!key.equals(key.strip()) || key.matches("[\"'].*|.*[,;]")) {
          throw invalidArgument(
              "%s: key %s has spaces, quotes or a separator around it; if they are part of the key, give it as an argument"
                  .formatted(location, formatValue(key)));
        }
      }
    }
  }

  private String addKey(String location, String text) {
    String[] fields = text.split("=", 2);
    if (fields.length < 2 || fields[0].isBlank() || fields[1].isEmpty()) {
      throw invalidArgument("%s is %s; expected ENTITY=KEY".formatted(location, formatValue(text)));
    }
    keys.computeIfAbsent(fields[0].strip(), _ -> new ArrayList<>()).add(fields[1]);
    return fields[1];
  }

  /** Returns whether the erasure has the requested state, and otherwise says what it waits for. */
  private boolean reportProgress(ErasureReply erasure) {
    if (erasure.hasReached(wait ? ErasureReply.State.PURGED : ErasureReply.State.EXECUTED)) {
      return true;
    }
    String pendingWork = erasure.describePendingWork();
    if (!pendingWork.equals(lastPendingWork)
        && System.nanoTime() - lastMessageNanos > MESSAGE_INTERVAL.toNanos()) {
      output.printMessage("Waiting for " + pendingWork + ".");
      lastPendingWork = pendingWork;
      lastMessageNanos = System.nanoTime();
    }
    return false;
  }

  private static ErasureReply parseErasure(JsonNode reply) {
    return Output.MAPPER.treeToValue(reply, ErasureReply.class);
  }

  private String formatErasure(ErasureReply erasure) {
    String outcome =
        formatOutcome(
            "erasure of " + ErasureReply.formatKeyCounts(erasure.keyCounts()), erasure.epoch());
    if (dryRun) {
      return outcome;
    }
    return erasure.hasReached(ErasureReply.State.PURGED)
        ? outcome + " No store node's directory holds the rows."
        : outcome + " The nodes are purging their directories; see 'genlock erasures list'.";
  }
}
