package dev.genlock.cli.backup;

import dev.genlock.backup.BackupSeries;
import dev.genlock.backup.Salvager;
import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.PreviousReleaseOption;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link Salvager}. */
@Command(
    name = "salvage",
    description =
        "Write a backup from the directories of stopped store nodes, after a majority of registry disks was lost.")
public final class SalvageCommand implements Callable<Integer> {

  static final class CatalogSource {
    @Option(
        names = "--registry-dir",
        paramLabel = "DIR",
        description =
            "Take the catalog from a stopped registry node's directory, or its quarantine-<n>.")
    @Nullable Path registryDirectory;

    @Option(
        names = "--backup",
        paramLabel = "LOCATION",
        description = "Take the catalog from an earlier backup.")
    @Nullable String backupDirectory;
  }

  @Mixin private Output output;
  @Mixin PreviousReleaseOption previousRelease;

  @ArgGroup(multiplicity = "1")
  private CatalogSource catalogSource = new CatalogSource();

  @Parameters(
      paramLabel = "STORE_DIR",
      arity = "1..*",
      description = "The data directories of the store nodes.")
  private List<Path> storeDirectories;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory.")
  private Path outputDirectory;

  @Option(
      names = "--accept-data-loss",
      description = "Continue although too few replicas of a shard are among the directories.")
  private boolean acceptDataLoss;

  @Override
  public Integer call() throws IOException {
    Salvager salvager =
        catalogSource.backupDirectory == null
            ? Salvager.fromRegistry(Objects.requireNonNull(catalogSource.registryDirectory))
            : Salvager.fromBackup(
                BackupSeries.openBackup(DataLocation.parse(catalogSource.backupDirectory)));
    Salvager.Result result =
        salvager.salvageStores(storeDirectories, outputDirectory, acceptDataLoss);
    output.printResult(result, () -> formatResult(result));
    return ExitCodes.SUCCESS;
  }

  private String formatResult(Salvager.Result result) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Saved backup %s in %s: %d rows, and the catalog as of %s."
            .formatted(
                result.backup().id(),
                outputDirectory,
                result.backup().countRows(),
                result.backup().time()));
    result.catalogChanges().forEach(change -> lines.add("As the store nodes had: " + change + "."));
    if (!result.incompleteShardIds().isEmpty()) {
      lines.add(Salvager.describeIncompleteShards(result.incompleteShardIds()));
    }
    for (String rows : result.omittedRows()) {
      lines.add(
          "The backup omits the rows of %s, which may be an undone load. After the restore, load a current snapshot with --mode replace."
              .formatted(rows));
    }
    for (String source : result.outdatedSources()) {
      lines.add(
          "A shard of %s missed its last replace load or rollback, so the backup has older rows, also of keys that were deleted. After the restore, load a current snapshot with --mode replace."
              .formatted(source));
    }
    lines.add(
        "Restore it into a new cluster, and repeat the applies, promotions and revocations after that time.");
    return String.join(System.lineSeparator(), lines);
  }
}
