package dev.genlock.cli.erasure;

import dev.genlock.backup.ErasureFile;
import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.TextTable;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.launcher.credentials.Authority;
import dev.genlock.location.DataLocation;
import dev.genlock.location.LocalLocation;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureChangeReply;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.protocol.admin.ErasuresReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands on the keyed hashes that erasures leave. */
@Command(
    name = "erasures",
    description = "List, export, import or drop the records of erased keys.",
    subcommands = {
      ErasuresCommand.ListErasures.class,
      ErasuresCommand.Export.class,
      ErasuresCommand.Import.class,
      ErasuresCommand.Drop.class
    })
public final class ErasuresCommand {
  private record KeyCount(long keyCount) {}

  @Command(name = "list", description = "List the newest erasures and what they wait for.")
  static final class ListErasures extends GatewayCommand {
    @Override
    protected void execute() {
      printReply(getGateway().get("/v1/erasures"), ErasuresReply.class, ListErasures::formatList);
    }

    private static String formatList(ErasuresReply reply) {
      TextTable table = new TextTable("EPOCH", "TIME", "KEYS", "STATE", "WAITS FOR");
      for (ErasureReply erasure : reply.erasures()) {
        table.addRow(
            erasure.epoch(),
            erasure.time().truncatedTo(ChronoUnit.SECONDS),
            ErasureReply.formatKeyCounts(erasure.keyCounts()),
            erasure.state(),
            erasure.hasReached(ErasureReply.State.PURGED) ? "" : erasure.describePendingWork());
      }
      return "%s%nIn all: %s in %s."
          .formatted(
              table.toString().stripTrailing(),
              Output.formatCount(reply.keyCount(), "key"),
              Output.formatCount(reply.recordCount(), "record"));
    }
  }

  @Command(name = "export", description = "Save all erasures, for 'genlock restore --erasures'.")
  static final class Export extends GatewayCommand {
    @Parameters(paramLabel = "LOCATION", description = "The file to write or replace.")
    private String file;

    @Override
    protected void execute() throws IOException {
      DataLocation location = DataLocation.parse(file);
      if (location instanceof LocalLocation(Path path)
          && (Files.isDirectory(path) || !Files.isDirectory(path.resolveSibling(".")))) {
        throw GenlockException.invalidArgument(
            "LOCATION is " + file + "; expected a file in an existing directory");
      }
      List<Erasure> records;
      try (GenlockClient client = connectToStores()) {
        records = client.callAdmin(new AdminRequest.ExportErasures()).records();
      }
      ErasureFile.checkReplacement(location, records);
      location.writeFile(path -> Authority.writePrivateFile(path, ErasureFile.encode(records)));
      long keyCount = records.stream().mapToLong(Erasure::getKeyCount).sum();
      output.printResult(
          new KeyCount(keyCount),
          () -> "Saved the hashes of " + Output.formatCount(keyCount, "key") + " in " + file + ".");
    }
  }

  @Command(name = "import", description = "Apply the exported erasures that the cluster lacks.")
  static final class Import extends GatewayCommand {
    @Parameters(paramLabel = "LOCATION", description = "An export, or erasures.bin of a backup.")
    private String file;

    @Option(names = "--wait", description = "Wait until no store node's directory holds the rows.")
    private boolean wait;

    @Override
    protected void execute() throws IOException {
      List<Erasure> records = ErasureFile.read(DataLocation.parse(file));
      try (GenlockClient client = connectToStores()) {
        long keyCount = ErasureFile.importRecords(client, records);
        ErasureFile.waitForErasures(
            client, wait ? ErasureReply.State.PURGED : ErasureReply.State.EXECUTED);
        output.printResult(
            new KeyCount(keyCount),
            () -> "Erased " + Output.formatCount(keyCount, "more key") + ".");
      }
    }
  }

  @Command(
      name = "drop",
      description = "Remove old, purged erasures. Replays of their rows are then accepted again.")
  static final class Drop extends ChangeCommand {
    @Option(
        names = "--before",
        required = true,
        paramLabel = "TIME",
        description = "Remove the erasures that are dated before this time.")
    private String before;

    @Override
    protected void execute() {
      printReply(
          sendChange("/v1/erasures/drop", Map.of("before", before)),
          ErasureChangeReply.class,
          reply ->
              formatOutcome(
                  "dropping the hashes of " + Output.formatCount(reply.keyCount(), "key"),
                  reply.epoch()));
    }
  }
}
