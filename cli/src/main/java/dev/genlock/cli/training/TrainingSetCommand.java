package dev.genlock.cli.training;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.cli.command.DataFileOptions;
import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.GatewayOptions;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.SourceAssignments;
import dev.genlock.cli.command.TextTable;
import dev.genlock.cli.command.TimeArguments;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.core.row.ValueCoercion;
import dev.genlock.location.DataLocation;
import dev.genlock.location.LocalLocation;
import dev.genlock.training.join.LogJoin;
import dev.genlock.training.join.TrainingSetBuilder;
import dev.genlock.training.join.TrainingSetRequest;
import dev.genlock.training.join.TrainingSetResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Builds a training set from history files. It does not contact a cluster. */
@Command(
    name = "training-set",
    description =
        "Join entity rows with the features that serving would have returned at each row's time.")
public final class TrainingSetCommand implements Callable<Integer> {
  private static final Pattern SNAPSHOT_SYNTAX =
      Pattern.compile("([^@=]+@[^@=]+)(?:@([^=]+))?=(.+)");

  @Mixin private Output output;
  @Mixin private GatewayOptions gateway;
  @Spec private CommandSpec specification;
  @Mixin private DataFileOptions fileOptions;

  @Option(
      names = "--manifest",
      paramLabel = "LOCATION",
      description =
          "The features and their generations, from 'manifest create'. Default with --from-log: that of the last logged read.")
  private @Nullable String manifestFile;

  @Option(
      names = "--entities",
      required = true,
      paramLabel = "LOCATION",
      description = "Rows with the manifest's keys and a time. Other columns are copied.")
  private String entityPattern;

  @Option(
      names = "--source",
      arity = "1..*",
      paramLabel = "SOURCE@N=LOCATION",
      description = "A source's history: a file, a directory or a glob. May be repeated.")
  private List<String> sources = new ArrayList<>();

  @Option(
      names = "--history",
      paramLabel = "LOCATION",
      description = "The output of a history node, for every source that has no files here.")
  private @Nullable String historyLocation;

  @Option(
      names = "--from-log",
      paramLabel = "DEPLOYMENT",
      description = "Join the rows by request_id to the vectors that the deployment logged.")
  private @Nullable String logDeployment;

  @Option(
      names = "--snapshot",
      arity = "1..*",
      paramLabel = "SOURCE@N[@AS_OF]=LOCATION",
      description = "The files of one replace load, which deletes other keys. May be repeated.")
  private List<String> snapshots = new ArrayList<>();

  @Option(
      names = "--correction",
      arity = "1..*",
      paramLabel = "SOURCE@N=LOCATION",
      description = "The rows of 'push --overwrite', with their created times. May be repeated.")
  private List<String> corrections = new ArrayList<>();

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "LOCATION",
      description =
          "A Parquet or .csv file. For train.parquet, the manifest is written to train.manifest.json.")
  private String outputFile;

  @Option(
      names = "--time-column",
      paramLabel = "COLUMN",
      description = "The time column of the entity rows. Default: event_time.")
  private String timeColumn = "event_time";

  @Option(
      names = "--created-time-column",
      paramLabel = "SOURCE@N=COLUMN",
      description = "When each history row was written. Default: _created_time, if present.")
  private List<String> createdTimeColumns = new ArrayList<>();

  @Option(
      names = "--complete-since",
      paramLabel = "SOURCE@N=TIME|beginning",
      description =
          "From when the history of an event source has every event. Default: its oldest event.")
  private List<String> completeSinceTimes = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    String stem = outputFile.replaceFirst("(?i)\\.(parquet|csv)$", "");
    DataLocation manifestCopy = DataLocation.parse(stem + ".manifest.json");
    if (logDeployment == null && manifestFile == null) {
      throw new ParameterException(
          specification.commandLine(), "Missing required option: '--manifest=LOCATION'");
    }
    if (logDeployment != null && !parseHistories().isEmpty()) {
      throw new ParameterException(
          specification.commandLine(), "--from-log reads no --source, --snapshot or --correction");
    }
    DataLocation history = findHistoryLocation();
    Manifest manifest =
        manifestFile == null
            ? LogJoin.readNewestManifest(
                Objects.requireNonNull(history), Objects.requireNonNull(logDeployment))
            : readManifest(manifestFile);
    TrainingSetResult result =
        TrainingSetBuilder.build(
            new TrainingSetRequest(
                manifest,
                entityPattern,
                timeColumn,
                parseHistories(),
                history,
                logDeployment,
                fileOptions.toFileOptions(),
                DataLocation.parse(outputFile),
                manifestCopy));
    result.warnings().forEach(warning -> output.printMessage("warning: " + warning));
    output.printResult(result, () -> formatResult(result, manifestCopy));
    return ExitCodes.SUCCESS;
  }

  /** Only {@code --from-log} asks the cluster. */
  private @Nullable DataLocation findHistoryLocation() {
    String text =
        historyLocation == null && logDeployment != null
            ? gateway.getClient().get("/v1/history-node").path("location").asString()
            : historyLocation;
    return text == null ? null : DataLocation.parse(text);
  }

  private static Manifest readManifest(String manifestFile) throws IOException {
    DataLocation location = DataLocation.parse(manifestFile);
    if (location instanceof LocalLocation(Path path)) {
      return Manifest.read(path);
    }
    try {
      return Manifest.fromJson(location.readBytes());
    } catch (GenlockException e) {
      throw e.withContext("manifest " + location);
    }
  }

  private Map<GenerationName, TrainingSetRequest.History> parseHistories() {
    Map<GenerationName, List<String>> patterns = SourceAssignments.parseValues("--source", sources);
    Map<GenerationName, List<TrainingSetRequest.Snapshot>> snapshotsBySource = parseSnapshots();
    snapshotsBySource.keySet().forEach(source -> patterns.putIfAbsent(source, List.of()));
    Map<GenerationName, List<String>> correctionPatterns =
        SourceAssignments.parseValues("--correction", corrections);
    correctionPatterns.keySet().forEach(source -> patterns.putIfAbsent(source, List.of()));
    Map<GenerationName, String> columns =
        SourceAssignments.parseSingleValues(
            "--created-time-column", "column", createdTimeColumns, patterns.keySet());
    Map<GenerationName, String> sinceTimes =
        SourceAssignments.parseSingleValues(
            "--complete-since", "time", completeSinceTimes, patterns.keySet());
    Map<GenerationName, TrainingSetRequest.History> histories = new LinkedHashMap<>();
    patterns.forEach(
        (source, files) -> {
          histories.put(
              source,
              new TrainingSetRequest.History(
                  files,
                  snapshotsBySource.getOrDefault(source, List.of()),
                  correctionPatterns.getOrDefault(source, List.of()),
                  columns.get(source),
                  TimeArguments.parseCompleteSince(sinceTimes.get(source))));
        });
    return histories;
  }

  private Map<GenerationName, List<TrainingSetRequest.Snapshot>> parseSnapshots() {
    Map<GenerationName, List<TrainingSetRequest.Snapshot>> snapshotsBySource =
        new LinkedHashMap<>();
    for (String argument : snapshots) {
      Matcher parts = SNAPSHOT_SYNTAX.matcher(argument);
      if (!parts.matches()) {
        throw invalidArgument(
            "--snapshot %s: expected SOURCE@N=FILE or SOURCE@N@AS_OF=FILE"
                .formatted(formatValue(argument)));
      }
      Instant asOfTime =
          parts.group(2) == null
              ? null
              : Timestamps.toInstant(ValueCoercion.toTimestampMicros(parts.group(2)));
      snapshotsBySource
          .computeIfAbsent(GenerationName.parse(parts.group(1)), _ -> new ArrayList<>())
          .add(new TrainingSetRequest.Snapshot(parts.group(3), asOfTime));
    }
    return snapshotsBySource;
  }

  private String formatResult(TrainingSetResult result, DataLocation manifestCopy) {
    List<String> headers = new ArrayList<>(List.of("FEATURE", "GENERATION"));
    Arrays.stream(FeatureStatus.values()).forEach(status -> headers.add(status.name()));
    TextTable table = new TextTable(headers.toArray(new String[0]));
    for (TrainingSetResult.Feature feature : result.features()) {
      List<Object> cells = new ArrayList<>(List.of(feature.name(), feature.generation()));
      cells.addAll(feature.statusCounts().values());
      table.addRow(cells.toArray());
    }
    return "Wrote %s to %s%s. Ship %s with the model.%n%s"
        .formatted(
            Output.formatCount(result.rowCount(), "row"),
            outputFile,
            result.historyRowCount() == 0
                ? ""
                : ", from " + Output.formatCount(result.historyRowCount(), "history row"),
            manifestCopy,
            table);
  }
}
