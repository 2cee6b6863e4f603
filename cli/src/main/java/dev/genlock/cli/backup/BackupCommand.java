package dev.genlock.cli.backup;

import dev.genlock.backup.BackupDirectory;
import dev.genlock.backup.BackupIndex;
import dev.genlock.backup.BackupSeries;
import dev.genlock.backup.BackupWriter;
import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.GatewayOptions;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.RowProgressBar;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.Durations;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Writes one backup, or a series of them. */
@Command(
    name = "backup",
    description = "Save the catalog and all source rows of a serving cluster in a directory.")
public final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private GatewayOptions gatewayOptions;
  @Mixin private Output output;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "LOCATION",
      description =
          "A new or empty directory, local or s3://. With --every or --keep, the directory of a series.")
  private String outputDirectory;

  @Option(
      names = "--base",
      paramLabel = "LOCATION",
      description =
          "An earlier backup of this cluster, whose unchanged files are reused. A series uses its newest.")
  private @Nullable String baseDirectory;

  @Option(
      names = "--every",
      paramLabel = "DURATION",
      description = "Keep running, and add a backup to the series at this interval, such as 1h.")
  private @Nullable String interval;

  @Option(
      names = "--keep",
      paramLabel = "COUNT",
      description =
          "Add the backup to a series, and then delete all but its COUNT newest. Default: keep all.")
  private @Nullable Integer keptCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keptCount != null && keptCount < 1) {
      throw new ParameterException(
          command.commandLine(), "--keep is " + keptCount + "; expected at least 1");
    }
    if (baseDirectory != null && isSeries()) {
      throw new ParameterException(
          command.commandLine(), "--base does not apply with --every or --keep");
    }
    Duration period = interval == null ? null : Durations.parse(interval);
    if (interval != null && (period == null || !period.isPositive())) {
      throw new ParameterException(
          command.commandLine(), "--every is " + interval + "; expected a positive duration");
    }
    long startNanos = System.nanoTime();
    // A wrong address, token or directory ends the command instead of being retried for ever.
    writeBackup();
    while (period != null) {
      Thread.sleep(period.minusNanos(System.nanoTime() - startNanos));
      startNanos = System.nanoTime();
      try {
        writeBackup();
      } catch (IOException | RuntimeException e) {
        output.printMessage(
            "error: the backup failed, and the next follows on schedule: " + e.getMessage());
      }
    }
    return ExitCodes.SUCCESS;
  }

  private boolean isSeries() {
    return interval != null || keptCount != null;
  }

  private void writeBackup() throws IOException, InterruptedException {
    DataLocation location = DataLocation.parse(outputDirectory);
    BackupSeries series = new BackupSeries(location);
    BackupDirectory base =
        baseDirectory == null ? null : BackupSeries.openBackup(DataLocation.parse(baseDirectory));
    BackupIndex index;
    try (GenlockClient client = gatewayOptions.connectToStores();
        RowProgressBar bar = new RowProgressBar(output.isInteractive())) {
      BackupWriter writer = new BackupWriter(client, bar);
      if (isSeries()) {
        BackupDirectory backup =
            series.addBackup(
                writer,
                damaged ->
                    output.printMessage(
                        "warning: backup.json of "
                            + damaged
                            + " is damaged or missing, so that backup cannot be restored"));
        location = backup.getLocation();
        index = backup.readIndex();
      } else {
        index = writer.writeBackup(location, base);
      }
    }
    String text =
        "Saved backup %s in %s: the catalog and %d rows, with every write before %s."
            .formatted(index.id(), location, index.countRows(), index.time());
    long reusedCount = index.countReusedRows();
    output.printResult(
        index,
        () ->
            reusedCount == 0
                ? text
                : "%s%nReused the files of %s."
                    .formatted(text, Output.formatCount(reusedCount, "unchanged row")));
    if (keptCount != null) {
      series.deleteOldBackups(keptCount);
    }
  }
}
