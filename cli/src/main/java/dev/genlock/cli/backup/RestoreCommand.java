package dev.genlock.cli.backup;

import dev.genlock.backup.BackupDirectory;
import dev.genlock.backup.BackupIndex;
import dev.genlock.backup.BackupSeries;
import dev.genlock.backup.Restorer;
import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.GatewayOptions;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.PreviousReleaseOption;
import dev.genlock.cli.command.RowProgressBar;
import dev.genlock.client.GenlockClient;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restores a backup. */
@Command(
    name = "restore",
    description =
        "Restore a backup into a new, empty cluster of any size. After an interruption, run it again.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin private GatewayOptions gatewayOptions;
  @Mixin private Output output;
  @Mixin PreviousReleaseOption previousRelease;

  @Parameters(
      paramLabel = "LOCATION",
      description = "A backup, or a series for its newest backup; local or s3://.")
  private String backupDirectory;

  @Option(
      names = "--no-gap",
      description =
          "Record no gap in the sources. Use it only if every writer was stopped before the backup began.")
  private boolean noGap;

  @Option(
      names = "--skip-generations",
      paramLabel = "N",
      defaultValue = "100",
      description =
          "Leave N generation numbers unused, and one for each second since the backup, because another cluster may have issued them. 0 skips none. Default: ${DEFAULT-VALUE}.")
  private int skippedGenerationCount;

  @Option(
      names = "--erasures",
      paramLabel = "LOCATION",
      description =
          "Apply the erasures of this export or newer backup, before any row is written. Name the backup itself if no key was erased after it. Required, and repeatable.")
  private List<String> erasurePaths = List.of();

  @Option(
      names = "--retention",
      paramLabel = "SOURCE[@N]=DURATION",
      description =
          "The last retention that the source had in the old cluster, or never. Required if the backup's retention would remove rows within 10 minutes. Repeatable.")
  private Map<String, String> statedRetentions = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Restorer.Options options =
        new Restorer.Options(
            erasurePaths.stream().map(DataLocation::parse).toList(),
            statedRetentions,
            skippedGenerationCount,
            !noGap);
    BackupDirectory directory = BackupSeries.openBackup(DataLocation.parse(backupDirectory));
    BackupIndex index;
    List<String> warnings;
    try (RowProgressBar bar = new RowProgressBar(output.isInteractive())) {
      Restorer restorer = new Restorer(directory, options, bar);
      try (GenlockClient client = gatewayOptions.connectToStores()) {
        index = restorer.restoreBackup(client);
      }
      warnings = restorer.listWarnings();
    }
    warnings.forEach(warning -> output.printMessage("warning: " + warning));
    output.printResult(index, () -> formatResult(index));
    return ExitCodes.SUCCESS;
  }

  private String formatResult(BackupIndex index) {
    String text =
        "Restored backup %s: the catalog and %d rows. Restart the clients of the old cluster."
            .formatted(index.id(), index.countRows());

    return noGap
        ? text
        : "%s%nEach source has a gap from %s, until you load a later snapshot with --mode replace, or replay the writes and run 'genlock source declare-complete'."
            .formatted(text, index.time());
  }
}
