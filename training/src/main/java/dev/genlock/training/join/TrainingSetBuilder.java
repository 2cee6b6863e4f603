package dev.genlock.training.join;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.Staleness;
import dev.genlock.core.row.Timestamps;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.log.Baseline;
import dev.genlock.history.timeline.KeyTimeline;
import dev.genlock.history.timeline.RemovalSchedule;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.load.EventRuns;
import dev.genlock.ingest.load.SourceFields;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import dev.genlock.location.LocalLocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * Builds one training set, without a cluster. It joins one source at a time, stores each view's
 * columns in a DuckDB table, which can spill to disk, and writes all tables side by side.
 */
public final class TrainingSetBuilder {
  private static final int MAX_ROW_GROUP_SIZE = 122_880;

  /** Each of DuckDB's threads holds a row group of the output in memory. */
  private static final int MAX_ROW_GROUP_BYTES = 128 << 20;

  /** Returns, for consecutive lookups, the arguments of {@link ViewRows#computeRow}. */
  private interface RowFinder {
    List<byte @Nullable []> findRows(int bindingIndex, int firstLookup, int rowCount);
  }

  private final DuckDatabase database;
  private final BackgroundThread background;
  private final TrainingSetRequest request;
  private final Manifest manifest;

  // By the index of a binding in the manifest's views. A hidden binding has no selected feature.
  private final List<ViewRows> viewRows;
  private final List<ViewColumns> views = new ArrayList<>();

  private final List<RequestJoin> requests = new ArrayList<>();
  private final Map<String, RequestJoin.Input> inputsByAlias = new HashMap<>();
  private final List<String> warnings = new ArrayList<>();
  private final Set<GenerationName> readEventSources = new HashSet<>();
  private long historyRowCount;

  private TrainingSetBuilder(
      DuckDatabase database,
      BackgroundThread background,
      TrainingSetRequest request,
      List<ViewRows> viewRows) {
    this.database = database;
    this.background = background;
    this.viewRows = viewRows;
    this.request = request;
    manifest = request.manifest();
    for (int index = 0; index < manifest.views().size(); index++) {
      ViewBinding binding = manifest.views().get(index);
      AcceptedGeneration generation = binding.getTrainedGeneration();
      views.add(
          new ViewColumns(
              "view" + index,
              manifest,
              binding,
              generation.number(),
              viewRows.get(index).getLayout()));
    }
    for (int index = 0; index < manifest.requestViews().size(); index++) {
      requests.add(new RequestJoin(manifest, index));
    }
  }

  /**
   * Writes the Parquet file and the manifest.
   *
   * @throws GenlockException if an input is invalid, which leaves both files as they were
   */
  public static TrainingSetResult build(TrainingSetRequest request) {
    // Compiling the first view takes as long as opening the database.
    CompletableFuture<List<ViewRows>> viewRows =
        CompletableFuture.supplyAsync(
            () ->
                request.manifest().views().stream()
                    .map(binding -> new ViewRows(binding.getTrainedGeneration()))
                    .toList());
    try (DuckDatabase database = new DuckDatabase();
        BackgroundThread background = new BackgroundThread()) {
      TrainingSetBuilder builder =
          new TrainingSetBuilder(
              database, background, request, BackgroundThread.awaitResult(viewRows));
      String deployment = request.logDeployment();
      return deployment == null ? builder.runJoin() : builder.runLogJoin(deployment);
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    } catch (IOException | UncheckedIOException e) {
      throw new GenlockException(ErrorCode.INVALID_ARGUMENT, "cannot write the output: " + e, e);
    }
  }

  private TrainingSetResult runJoin() throws SQLException, IOException {
    List<SourceUse> sources =
        SourceUse.resolveAll(manifest, request.histories(), request.historyLocation() != null);
    request
        .histories()
        .forEach(
            (name, history) -> {
              if (sources.stream().noneMatch(source -> source.name().equals(name))) {
                warnings.add(
                    "the manifest does not use source %s, so %s was not read"
                        .formatted(name, history.listAllPatterns()));
              }
            });
    checkOutputs(sources);
    int lookupsPerRow = sources.stream().mapToInt(s -> listKeyFields(s).size()).max().orElse(1);
    // The source rows of inputs are kept until all sources are joined.
    int inputCount =
        manifest.requestViews().stream()
            .mapToInt(binding -> binding.definition().inputs().size())
            .sum();
    EntityRows entities = new EntityRows(database, request, lookupsPerRow + inputCount);
    String query = writeEntityTables(entities);
    for (SourceUse source : sources) {
      joinSource(source, entities);
    }
    for (RequestJoin join : requests) {
      join.writeTable(database, entities, inputsByAlias);
    }
    return finishOutputs(query, entities);
  }

  private TrainingSetResult runLogJoin(String deployment) throws SQLException, IOException {
    checkOutputs(List.of());
    LogJoin join = new LogJoin(database, request, deployment);
    String query = writeEntityTables(join.entities);
    for (int index = 0; index < views.size(); index++) {
      join.writeTable(manifest.views().get(index), views.get(index));
    }
    for (int index = 0; index < requests.size(); index++) {
      join.writeTable(manifest.requestViews().get(index), requests.get(index).getColumns());
    }
    warnings.addAll(join.listWarnings());
    return finishOutputs(query, join.entities);
  }

  /** Returns the query of the output, which needs the task of {@link #background} to end. */
  private String writeEntityTables(EntityRows entities) throws SQLException, IOException {
    List<Selection> selections =
        new ArrayList<>(List.of(entities.startTable(database, background)));
    warnings.addAll(entities.getFiles().warnings());
    if (!entities.getOtherColumns().isEmpty()) {
      selections.add(LabelColumns.createSelection(database, entities, request, warnings));
    }
    return createQuery(selections);
  }

  private TrainingSetResult finishOutputs(String query, EntityRows entities) throws IOException {
    background.awaitTask();
    writeOutputs(query, entities.getRowCount());
    List<TrainingSetResult.Feature> features =
        manifest.features().stream().map(feature -> getView(feature).summarize(feature)).toList();
    for (TrainingSetResult.Feature feature : features) {
      if (feature.statusCounts().getOrDefault(FeatureStatus.PRESENT, 0L) == 0) {
        warnings.add(
            "%s has no value in any row: %s".formatted(feature.name(), feature.statusCounts()));
      }
    }
    return new TrainingSetResult(
        entities.getRowCount(), historyRowCount, manifest.id(), features, warnings);
  }

  private void checkOutputs(List<SourceUse> sources) throws IOException {
    List<String> patterns = new ArrayList<>(List.of(request.entityPattern()));
    sources.forEach(source -> patterns.addAll(source.history().listAllPatterns()));
    List<DataLocation> usedFiles = new ArrayList<>(DataFiles.findFiles(patterns).paths());
    for (DataLocation output :
        List.of(request.outputFile(), request.manifestFile(), request.getBaselineFile())) {
      FileEntry entry = output.findEntry();
      if ((entry != null && entry.isDirectory())
          || (output instanceof LocalLocation(Path path)
              && !Files.isDirectory(path.resolveSibling(".")))) {
        throw invalidArgument("output " + output + " is not a file in an existing directory");
      }
      for (DataLocation used : usedFiles) {
        if (isSameFile(output, used)) {
          throw invalidArgument("output " + output + " would overwrite an input or another output");
        }
      }
      usedFiles.add(output);
    }
  }

  private static boolean isSameFile(DataLocation first, DataLocation second) throws IOException {
    return first.equals(second)
        || (first instanceof LocalLocation(Path firstPath)
            && second instanceof LocalLocation(Path secondPath)
            && Files.exists(firstPath)
            && Files.exists(secondPath)
            && Files.isSameFile(firstPath, secondPath));
  }

  private ViewColumns getView(ManifestFeature feature) {
    int requestIndex = manifest.findRequestBindingIndex(feature);
    return requestIndex < 0
        ? views.get(manifest.getBindingIndex(feature))
        : requests.get(requestIndex).getColumns();
  }

  /** Returns the distinct keys, one for each alias, with which an entity row reads the source. */
  private List<List<String>> listKeyFields(SourceUse source) {
    return source.bindingIndexes().stream()
        .map(index -> manifest.views().get(index).keyFields())
        .distinct()
        .toList();
  }

  private void joinSource(SourceUse source, EntityRows entities) throws SQLException {
    int rowCount = entities.getRowCount();
    List<List<String>> keyFields = listKeyFields(source);
    List<IntFunction<byte[]>> keyEncoders =
        keyFields.stream()
            .map(fields -> entities.createKeyEncoder(source.definition().entities(), fields))
            .toList();
    int lookupCount = keyFields.size() * rowCount;
    IntFunction<byte[]> getKey =
        lookup -> keyEncoders.get(lookup / rowCount).apply(lookup % rowCount);
    IntToLongFunction getTimeMicros = lookup -> entities.getTimeMicros(lookup % rowCount);
    RowFinder finder =
        source.history().equals(TrainingSetRequest.History.RECORDED)
            ? readRecordedHistory(source, lookupCount, getKey, getTimeMicros)
            : source.definition().isEventSource()
                ? readEvents(source, lookupCount, getKey, getTimeMicros)
                : readHistory(source, lookupCount, getKey, getTimeMicros);
    for (int bindingIndex : source.bindingIndexes()) {
      int firstLookup =
          keyFields.indexOf(manifest.views().get(bindingIndex).keyFields()) * rowCount;
      ViewRows rows = viewRows.get(bindingIndex);
      List<byte @Nullable []> sourceRows = finder.findRows(bindingIndex, firstLookup, rowCount);
      if (views.get(bindingIndex).getFeatureNames().isEmpty()) {
        inputsByAlias.put(
            Objects.requireNonNull(manifest.views().get(bindingIndex).alias()),
            new RequestJoin.Input(rows, sourceRows));
      } else {
        views
            .get(bindingIndex)
            .writeTable(
                database,
                rowCount,
                row -> rows.computeRow(sourceRows.get(row), entities.getTimeMicros(row)),
                rows::getRow);
      }
    }
  }

  /** Returns the names of the features that the manifest reads through one binding. */
  private List<String> listFeatureNames(int bindingIndex) {
    return manifest.listStoredFeatures().stream()
        .filter(feature -> manifest.getBindingIndex(feature) == bindingIndex)
        .map(ManifestFeature::name)
        .toList();
  }

  private BitSet selectUsedColumns(SourceUse source) {
    BitSet usedColumns = new BitSet();
    for (int index : source.bindingIndexes()) {
      listFeatureNames(index)
          .forEach(name -> viewRows.get(index).listSourceColumns(name).forEach(usedColumns::set));
    }
    return usedColumns;
  }

  /** Returns them by binding index. */
  private Map<Integer, AggregateJoin> createAggregateJoins(SourceUse source) {
    Map<Integer, AggregateJoin> joins = new HashMap<>();
    for (int bindingIndex : source.bindingIndexes()) {
      ViewDefinition view = manifest.views().get(bindingIndex).getTrainedDefinition();
      BitSet features = new BitSet();
      listFeatureNames(bindingIndex).forEach(name -> features.set(view.findFeatureIndex(name)));
      joins.put(bindingIndex, new AggregateJoin(view, features));
    }
    return joins;
  }

  private RowFinder readRecordedHistory(
      SourceUse source,
      int lookupCount,
      IntFunction<byte[]> getKey,
      IntToLongFunction getTimeMicros) {
    Map<Integer, AggregateJoin> joins =
        source.definition().isEventSource() ? createAggregateJoins(source) : Map.of();
    IntToLongFunction getMaxStalenessMicros =
        index ->
            Staleness.getMaxStalenessMicros(manifest.views().get(index).getTrainedDefinition());
    long lookbackMicros = AggregateJoin.computeLookbackMicros(joins.values());
    HistoryDirectory directory =
        new HistoryDirectory(Objects.requireNonNull(request.historyLocation()));
    RecordedJoin join;
    try {
      join =
          new RecordedJoin(directory, source, lookbackMicros, lookupCount, getKey, getTimeMicros);
    } catch (IOException e) {
      throw RecordedJoin.createReadError(directory, e);
    }
    historyRowCount += join.getRowCount();
    List<String> lostFiles = join.listLostFiles();
    if (!lostFiles.isEmpty()) {
      warnings.add(
          "the history of %s lacks %d files, such as %s/%s"
              .formatted(source.name(), lostFiles.size(), directory, lostFiles.getFirst()));
    }
    return (bindingIndex, firstLookup, rowCount) -> {
      AggregateJoin aggregates = joins.get(bindingIndex);
      List<byte @Nullable []> rows =
          aggregates == null
              ? join.findRows(firstLookup, rowCount)
              : join.computeRows(
                  aggregates,
                  getMaxStalenessMicros.applyAsLong(bindingIndex),
                  firstLookup,
                  rowCount);
      warnOfUnknownRows(
          bindingIndex,
          rows,
          getTimeMicros,
          "the history of %s has a gap or has not begun".formatted(source.name()));
      return rows;
    };
  }

  private void warnOfUnknownRows(
      int bindingIndex,
      List<byte @Nullable []> rows,
      IntToLongFunction getTimeMicros,
      String cause) {
    LongSummaryStatistics times =
        IntStream.range(0, rows.size())
            .filter(row -> KeyTimeline.isUnknownRow(rows.get(row)))
            .mapToLong(getTimeMicros)
            .summaryStatistics();
    if (times.getCount() > 0) {
      warnings.add(
          "%s is INCOMPLETE in %d rows, dated from %s to %s, for which %s"
              .formatted(
                  manifest.views().get(bindingIndex).view(),
                  times.getCount(),
                  Timestamps.format(times.getMin()),
                  Timestamps.format(times.getMax()),
                  cause));
    }
  }

  private RowFinder readEvents(
      SourceUse source,
      int lookupCount,
      IntFunction<byte[]> getKey,
      IntToLongFunction getTimeMicros) {
    Map<Integer, AggregateJoin> joins = createAggregateJoins(source);
    SourceDefinition grouping = source.definition();
    long lookbackMicros = AggregateJoin.computeLookbackMicros(joins.values());
    EventIndex index = new EventIndex(grouping, lookbackMicros, lookupCount, getKey, getTimeMicros);
    SourceFields fields =
        EventIndex.createFileFields(
            grouping, source.history().createdTimeColumn(), selectUsedColumns(source));
    DataFiles files = DataFiles.findFiles(source.history().patterns());
    index.readHistory(files.openRows(database, fields.getFields(), request.fileOptions()), fields);
    if (readEventSources.add(source.name())) {
      warnings.addAll(files.warnings());
      historyRowCount += index.getRowCount();
    }
    Instant since = source.history().completeSince();
    NavigableSet<Long> starts =
        since == null
            ? index.listRunStarts()
            : new TreeSet<>(List.of(Watermark.toCompleteSinceMicros(since)));
    String pauses = EventRuns.describePauses(source.name().toString(), starts);
    if (pauses != null && !warnings.contains(pauses)) {
      warnings.add(pauses);
    }
    return (bindingIndex, firstLookup, rowCount) ->
        Objects.requireNonNull(joins.get(bindingIndex))
            .computeRows(index, starts, firstLookup, rowCount, getTimeMicros);
  }

  private RowFinder readHistory(
      SourceUse source,
      int lookupCount,
      IntFunction<byte[]> getKey,
      IntToLongFunction getTimeMicros) {
    BitSet usedColumns = selectUsedColumns(source);
    SourceFields fields =
        new SourceFields(
            source.definition(), source.history().createdTimeColumn(), usedColumns::get);
    HistoryReader reader =
        new HistoryReader(database, source.definition(), fields, request.fileOptions());
    CorrectionHistory correctionHistory =
        reader.readCorrections(source.history().correctionPatterns());
    List<HistoryRow> corrections = correctionHistory.listCorrections();
    // Each correction looks up the row that it replaced.
    AsOfIndex index =
        new AsOfIndex(
            lookupCount + corrections.size(),
            lookup ->
                lookup < lookupCount
                    ? getKey.apply(lookup)
                    : corrections.get(lookup - lookupCount).key(),
            lookup ->
                lookup < lookupCount
                    ? getTimeMicros.applyAsLong(lookup)
                    : corrections.get(lookup - lookupCount).getVisibleFromMicros());
    reader.readHistory(source.history(), correctionHistory, index);
    warnings.addAll(reader.getWarnings());
    historyRowCount += reader.getRowCount();
    index.finish(corrections, correctionHistory.findRevokingCorrections());
    long tiedCount = index.countTiedLookups(lookupCount);
    if (tiedCount > 0) {
      warnings.add(
          ("%d lookups in %s got the last of several differing rows with equal event and created"
                  + " times; a store may have served another, unless one load wrote them. Give such"
                  + " rows rising created times, or use --history")
              .formatted(tiedCount, source.name()));
    }
    return (bindingIndex, firstLookup, rowCount) -> {
      boolean isInput = views.get(bindingIndex).getFeatureNames().isEmpty();
      byte[] @Nullable [] sourceRows = new byte[rowCount][];
      Arrays.parallelSetAll(
          sourceRows,
          row ->
              applyRetention(
                  source.definition(),
                  index.findRow(firstLookup + row),
                  getTimeMicros.applyAsLong(row),
                  isInput));
      List<byte @Nullable []> rows = Arrays.asList(sourceRows);
      warnOfUnknownRows(
          bindingIndex,
          rows,
          getTimeMicros,
          "files do not tell whether a store had removed the expired row of " + source.name());
      return rows;
    };
  }

  /**
   * An expired row is STALE until a store removes it. A stored feature has no value either way, but
   * a request view may give the input a default once it is NOT_FOUND.
   */
  private static byte @Nullable [] applyRetention(
      SourceDefinition source, byte @Nullable [] row, long timeMicros, boolean isInput) {
    if (row == null || RowHeader.isTombstone(row, 0)) {
      return row;
    }
    long eventMicros = RowHeader.getEventTimeMicros(row, 0);
    if (eventMicros >= source.computeRetentionFloorMicros(timeMicros)) {
      return row;
    }
    return isInput && !RemovalSchedule.isRemoved(source, eventMicros, timeMicros)
        ? KeyTimeline.UNKNOWN_ROW
        : null;
  }

  private String createQuery(List<Selection> entitySelections) {
    List<Selection.Column> columns = new ArrayList<>();
    StringJoiner tables = new StringJoiner(" POSITIONAL JOIN ");
    for (Selection selection : entitySelections) {
      tables.add(selection.table());
      columns.addAll(selection.columns());
    }
    manifest.features().stream()
        .map(feature -> getView(feature).getTable())
        .distinct()
        .forEach(tables::add);
    manifest.features().forEach(feature -> columns.add(getView(feature).selectValue(feature)));
    manifest.features().forEach(feature -> columns.add(getView(feature).selectStatus(feature)));
    // DuckDB ignores the case of column names, and would silently rename the second.
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    StringJoiner selectList = new StringJoiner(", ");
    for (Selection.Column column : columns) {
      if (!names.add(column.name())) {
        throw invalidArgument(
            "the output would have two columns named "
                + GenlockException.formatValue(column.name()));
      }
      selectList.add(column.expression() + " AS " + DuckDatabase.quoteIdentifier(column.name()));
    }
    return "SELECT " + selectList + " FROM " + tables;
  }

  private String createFormatOptions(int rowCount) {
    if (request.isCsvOutput()) {
      return "FORMAT csv, HEADER";
    }
    long byteCount =
        manifest.features().stream()
            .map(this::getView)
            .distinct()
            .mapToLong(ViewColumns::getByteCount)
            .sum();
    // DuckDB's dictionary encoding would store 0.0 and -0.0 as one value.
    return "FORMAT parquet, DICTIONARY_SIZE_LIMIT 0, ROW_GROUP_SIZE %s, KV_METADATA {'genlock.manifest': %s}"
        .formatted(
            Math.clamp(
                (long) MAX_ROW_GROUP_BYTES * rowCount / Math.max(1, byteCount),
                1,
                MAX_ROW_GROUP_SIZE),
            DuckDatabase.quoteText(manifest.id()));
  }

  private void writeOutputs(String query, int expectedRowCount) throws IOException {
    request
        .outputFile()
        .writeFile(
            file -> {
              copyRows(query, expectedRowCount, file);
              request.manifestFile().writeFile(manifest::write);
              request
                  .getBaselineFile()
                  .writeBytes(
                      JsonCodec.getMapper()
                          .writeValueAsBytes(
                              new Baseline(
                                  manifest.id(),
                                  manifest.features().stream()
                                      .map(feature -> getView(feature).createBaseline(feature))
                                      .toList())));
            });
  }

  private void copyRows(String query, int expectedRowCount, Path temporaryFile) {
    try (DuckDBConnection connection = database.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'UTC'");
      int rowCount =
          statement.executeUpdate(
              "COPY (%s) TO %s (%s)"
                  .formatted(
                      query,
                      DuckDatabase.quoteText(temporaryFile.toString()),
                      createFormatOptions(expectedRowCount)));
      if (rowCount != expectedRowCount) {
        throw invalidArgument(request.entityPattern() + " changed while it was read");
      }
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
  }
}
