package dev.genlock.cli.row;

import dev.genlock.cli.command.DataFileOptions;
import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.GatewayOptions;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.TextTable;
import dev.genlock.cli.command.TimeArguments;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.profile.ColumnComparison;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.load.LoadMode;
import dev.genlock.ingest.load.LoadProgress;
import dev.genlock.ingest.load.LoadRequest;
import dev.genlock.ingest.load.LoadResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Loads files into a source generation. Rows go straight to the store nodes. */
@Command(
    name = "load",
    description =
        "Load CSV, JSON Lines or Parquet files into sources, and seal each load. One invalid row refuses all files of its source.")
public final class LoadCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private GatewayOptions gatewayOptions;
  @Mixin private Output output;
  @Mixin private DataFileOptions fileOptions;

  @Parameters(
      index = "0",
      paramLabel = "SOURCE@N[=LOCATION]",
      description =
          "The source generation. To load several sources, write each argument as SOURCE@N=LOCATION.")
  private String source;

  @Parameters(
      index = "1..*",
      paramLabel = "LOCATION",
      description =
          "A file, a directory, or a glob such as 'exports/**/*.parquet'; local or s3://.")
  private List<String> patterns = List.of();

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
      names = "--max-null-fraction",
      paramLabel = "F",
      description =
          "Refuse the load if more than F of a column is null. Default: refuse a replace in which a column that had values has none.")
  private @Nullable Double maxNullFraction;

  @Option(
      names = "--dry-run",
      description =
          "Check the files and the memory, compare the values with the served ones, and write nothing.")
  private boolean dryRun;

  @Option(
      names = "--expect-rows",
      paramLabel = "[SOURCE@N=]COUNT",
      description = "Refuse the load unless the files have exactly COUNT rows.")
  private List<String> expectedRowCounts = List.of();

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
      paramLabel = "[SOURCE@N=]REVISION",
      description = "Required if the source declares one.")
  private List<String> revisions = List.of();

  @Option(
      names = "--created-time-column",
      paramLabel = "COLUMN",
      description = "Orders a key's rows that have the same event time. Default: _created_time.")
  private @Nullable String createdTimeColumn;

  @Option(
      names = "--parallel",
      paramLabel = "COUNT",
      defaultValue = "4",
      description = "How many sources are loaded at once. Default: ${DEFAULT-VALUE}.")
  private int parallelLoadCount;

  @Override
  public Integer call() {
    if (maxDeleteFraction != null && mode != LoadMode.REPLACE) {
      throw GenlockException.invalidArgument(
          "--max-delete-fraction applies only to --mode replace");
    }
    if (parallelLoadCount < 1) {
      throw new ParameterException(
          command.commandLine(), "--parallel is " + parallelLoadCount + "; expected at least 1");
    }
    LoadArguments arguments =
        new LoadArguments(command.commandLine(), source, patterns, expectedRowCounts, revisions);
    List<ConcurrentLoads.Load> loads =
        arguments.listSources().stream()
            .map(
                generation ->
                    new ConcurrentLoads.Load(
                        generation,
                        arguments.findRevision(generation),
                        createRequest(arguments, generation)))
            .toList();
    // DuckDB unpacks its native library while the client connects.
    try (ExecutorService preloader = Executors.newSingleThreadExecutor()) {
      preloader.execute(() -> new DuckDatabase().close());
      return arguments.namesEachSource() ? loadSources(loads) : loadSource(loads.getFirst());
    }
  }

  private LoadRequest createRequest(LoadArguments arguments, GenerationName generation) {
    return new LoadRequest(
        arguments.getPatterns(generation),
        mode,
        arguments.findExpectedRowCount(generation),
        TimeArguments.parseTime("--as-of", asOf),
        maxDeleteFraction,
        createdTimeColumn,
        fileOptions.toFileOptions(),
        TimeArguments.parseCompleteSince(completeSince),
        maxNullFraction,
        dryRun);
  }

  private int loadSource(ConcurrentLoads.Load load) {
    LoadResult result;
    try (GenlockClient client = gatewayOptions.connectToStores();
        LoadProgressBar bar = new LoadProgressBar()) {
      result = load.loadFiles(client, output.isInteractive() ? bar : LoadProgress.NONE);
    }
    printWarnings("", result);
    output.printResult(result, () -> formatResult(load.source(), result));
    return ExitCodes.SUCCESS;
  }

  private int loadSources(List<ConcurrentLoads.Load> loads) {
    List<ConcurrentLoads.Outcome> outcomes;
    try (SourcesProgressBar bar = new SourcesProgressBar(loads.size(), output.isInteractive())) {
      outcomes =
          ConcurrentLoads.runLoads(loads, parallelLoadCount, gatewayOptions::connectToStores, bar);
    }
    int exitCode = ExitCodes.SUCCESS;
    for (ConcurrentLoads.Outcome outcome : outcomes) {
      if (outcome.result() != null) {
        printWarnings(outcome.source() + ": ", outcome.result());
        output.printText(formatResult(GenerationName.parse(outcome.source()), outcome.result()));
      }
      if (outcome.error() != null) {
        output.printMessage(
            "error: %s: %s: %s"
                .formatted(outcome.error().code(), outcome.source(), outcome.error().message()));
        exitCode = Math.max(exitCode, ExitCodes.fromErrorCode(outcome.error().code()));
      }
    }
    long loadedCount = outcomes.stream().filter(outcome -> outcome.result() != null).count();
    output.printResult(
        Map.of("loads", outcomes),
        () ->
            "%s %d of %s."
                .formatted(
                    dryRun ? "Would load" : "Loaded",
                    loadedCount,
                    Output.formatCount(loads.size(), "source")));
    return exitCode;
  }

  private void printWarnings(String prefix, LoadResult result) {
    result.warnings().forEach(warning -> output.printMessage("warning: " + prefix + warning));
    SupersededRows.printWarning(
        output,
        prefix,
        result.supersededRowCount(),
        mode == LoadMode.MERGE ? " To serve a snapshot as it is, use --mode replace." : "");
  }

  private String formatResult(GenerationName generation, LoadResult result) {
    StringBuilder text =
        new StringBuilder(
            (dryRun
                    ? "Would load %s from %s into %s. Nothing was changed.%n"
                    : "Loaded %s from %s into %s, and sealed the load.%n")
                .formatted(
                    Output.formatCount(result.rowCount(), "row"),
                    Output.formatCount(result.fileCount(), "file"),
                    generation));
    if (mode == LoadMode.REPLACE && !dryRun) {
      text.append(
          "Data version %d is served. Deleted %s that the files lack.%n"
              .formatted(
                  result.dataVersion(),
                  Output.formatCount(result.deletedRowCount(), "stored row")));
    }
    if ((dryRun || mode == LoadMode.REPLACE) && !result.columns().isEmpty()) {
      text.append(formatColumns(result.columns()));
    }
    if (!result.ignoredColumns().isEmpty()) {
      text.append("Ignored the columns that the source does not declare: ");
      text.append(String.join(", ", result.ignoredColumns()).replaceAll("\\p{Cntrl}", " "));
    }
    return text.toString();
  }

  private static String formatColumns(List<ColumnComparison> columns) {
    TextTable table = new TextTable("COLUMN", "MEASURE", "LOADED", "SERVED");
    for (ColumnComparison column : columns) {
      table.addRow(
          column.name(),
          column.measure(),
          column.loaded().formatText(),
          column.served() == null ? null : column.served().formatText());
    }
    return table.toString();
  }
}
