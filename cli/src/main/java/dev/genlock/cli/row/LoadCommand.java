package dev.genlock.cli.row;

import dev.genlock.cli.command.DataFileOptions;
import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.GatewayOptions;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.TimeArguments;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.load.ClusterLoadTarget;
import dev.genlock.ingest.load.FileLoader;
import dev.genlock.ingest.load.LoadMode;
import dev.genlock.ingest.load.LoadProgress;
import dev.genlock.ingest.load.LoadRequest;
import dev.genlock.ingest.load.LoadResult;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads files into a source generation. Rows go straight to the store nodes. */
@Command(
    name = "load",
    description =
        "Load CSV, JSON Lines or Parquet files into a source, and seal the load. One invalid row refuses them all.")
public final class LoadCommand implements Callable<Integer> {
  @Mixin private GatewayOptions gatewayOptions;
  @Mixin private Output output;
  @Mixin private DataFileOptions fileOptions;

  @Parameters(index = "0", paramLabel = "SOURCE@N", description = "The source generation.")
  private String source;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "LOCATION",
      description =
          "A file, a directory, or a glob such as 'exports/**/*.parquet'; local or s3://.")
  private List<String> patterns;

  @Option(
      names = "--mode",
      paramLabel = "merge|replace",
      description =
          "merge (the default) keeps stored rows that the files lack. replace switches to the files and the rows dated after them, all or nothing; see source rollback.")
  private LoadMode mode = LoadMode.MERGE;

  @Option(
      names = "--max-delete-fraction",
      paramLabel = "F",
      description =
          "Refuse a replace that would delete more than F of the fresh rows. Default: 0.5.")
  private @Nullable Double maxDeleteFraction;

  @Option(
      names = "--expect-rows",
      paramLabel = "N",
      description = "Refuse the load unless the files have exactly N rows.")
  private @Nullable Long expectedRowCount;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "When the snapshot was taken, in RFC 3339. Default: its newest event time.")
  private @Nullable String asOf;

  @Option(
      names = "--complete-since",
      paramLabel = "TIME|beginning",
      description = "For an event source: the files hold every event from then to --as-of.")
  private @Nullable String completeSince;

  @Option(
      names = "--revision",
      paramLabel = "REVISION",
      description = "Required if the source declares one.")
  private @Nullable String revision;

  @Option(
      names = "--created-time-column",
      paramLabel = "COLUMN",
      description = "Orders a key's rows that have the same event time. Default: _created_time.")
  private @Nullable String createdTimeColumn;

  @Override
  public Integer call() {
    GenerationName generation = GenerationName.parse(source);
    if (maxDeleteFraction != null && mode != LoadMode.REPLACE) {
      throw GenlockException.invalidArgument(
          "--max-delete-fraction applies only to --mode replace");
    }
    LoadRequest request =
        new LoadRequest(
            patterns,
            mode,
            expectedRowCount,
            TimeArguments.parseTime("--as-of", asOf),
            maxDeleteFraction,
            createdTimeColumn,
            fileOptions.toFileOptions(),
            TimeArguments.parseCompleteSince(completeSince));
    LoadResult result;
    try (GenlockClient client = gatewayOptions.connectToStores();
        LoadProgressBar bar = new LoadProgressBar()) {
      result =
          FileLoader.loadFiles(
              new ClusterLoadTarget(client, generation, revision),
              request,
              output.isInteractive() ? bar : LoadProgress.NONE);
    }
    result.warnings().forEach(warning -> output.printMessage("warning: " + warning));
    SupersededRows.printWarning(
        output,
        result.supersededRowCount(),
        mode == LoadMode.MERGE ? " To serve a snapshot as it is, use --mode replace." : "");
    output.printResult(result, () -> formatResult(generation, result));
    return ExitCodes.SUCCESS;
  }

  private String formatResult(GenerationName generation, LoadResult result) {
    StringBuilder text =
        new StringBuilder(
            "Loaded %s from %s into %s, and sealed the load.%n"
                .formatted(
                    Output.formatCount(result.rowCount(), "row"),
                    Output.formatCount(result.fileCount(), "file"),
                    generation));
    if (mode == LoadMode.REPLACE) {
      text.append(
          "Data version %d is served. Deleted %s that the files lack.%n"
              .formatted(
                  result.dataVersion(),
                  Output.formatCount(result.deletedRowCount(), "stored row")));
    }
    if (!result.ignoredColumns().isEmpty()) {
      text.append("Ignored the columns that the source does not declare: ");
      text.append(String.join(", ", result.ignoredColumns()).replaceAll("\\p{Cntrl}", " "));
    }
    return text.toString();
  }
}
