package dev.genlock.registry.catalog.generation;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.profile.ValueRules;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.registry.catalog.continuity.Lookbacks;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataChange;
import dev.genlock.registry.catalog.state.DataHistory;
import dev.genlock.registry.catalog.state.Evidence;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Owns the start and the cancellation of replace loads and rollbacks of data. A source name has at
 * most one {@link DataChange}. {@link DataSwitcher} finishes it once it is MERGING.
 */
public final class DataChangeManager {
  private static final double DEFAULT_MAX_DELETE_FRACTION = 0.5;
  private static final int MAX_FILE_NAME_COUNT = 5;
  private static final int MAX_FILE_NAME_LENGTH = 256;

  private DataChangeManager() {}

  public static DataChangeReply beginChange(
      CatalogEditor editor,
      AdminRequest.BeginDataChange request,
      AdminOptions options,
      MemoryReport report,
      Evidence evidence) {
    String caller = options.caller();
    SourceGeneration source = editor.getSource(request.source(), request.generation());
    DataChange earlier = editor.getDataHistory(request.source()).pending();
    if (earlier != null) {
      if (getState(editor, earlier) == DataVersion.State.SWITCHING) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "the shards of source %s are switching to another data version; retry"
                .formatted(request.source()));
      }
      String earlierName = earlier.parts().getFirst().summary().source();
      if (!options.hasAdminRole() && !earlierName.equals(editor.getSourceName(source.id()))) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "data change %d of %s is running; wait for its end, or have its writer or an admin abandon it"
                .formatted(earlier.id(), earlierName));
      }
      String kind = request instanceof AdminRequest.BeginReplace ? "replace load" : "rollback";
      failChange(
          editor,
          request.source(),
          earlier.id(),
          new Refusal(
              ErrorCode.CONFLICT,
              "%s started a newer %s of %s"
                  .formatted(caller, kind, editor.getSourceName(source.id()))));
    }
    DataChange change =
        switch (request) {
          case AdminRequest.BeginReplace replace ->
              stageLoad(editor, editor.getSource(source.id()), replace, caller, report, evidence);
          case AdminRequest.RollBackSource rollback ->
              stageRollback(editor, editor.getSource(source.id()), rollback, caller, report);
        };
    editor.editDataHistory(request.source(), history -> history.withPending(change));
    return describeChange(editor, request.source(), change.id());
  }

  private static DataChange stageLoad(
      CatalogEditor editor,
      SourceGeneration source,
      AdminRequest.BeginReplace request,
      String caller,
      MemoryReport report,
      Evidence evidence) {
    SourceManager.checkTime(editor, "as_of", request.asOf());
    SourceManager.checkTime(editor, "newest_event_time", request.newestEventTime());
    SourceManager.checkSize("row_count", request.rowCount());
    SourceManager.checkSize("byte_count", request.byteCount());
    Instant asOf = request.asOf() != null ? request.asOf() : request.newestEventTime();
    if (asOf == null) {
      throw invalidArgument("a replace load needs as_of or newest_event_time");
    }
    if (request.newestEventTime() != null && request.newestEventTime().isAfter(asOf)) {
      throw invalidArgument(
          "the rows are dated up to %s, which is after as_of %s"
              .formatted(request.newestEventTime(), asOf));
    }
    Watermark.checkCompleteSince(
        source.definition(), "complete_since", request.completeSince(), asOf);
    double maxDeleteFraction =
        Objects.requireNonNullElse(request.maxDeleteFraction(), DEFAULT_MAX_DELETE_FRACTION);
    if (!(maxDeleteFraction >= 0 && maxDeleteFraction <= 1)) {
      throw invalidArgument("max_delete_fraction is " + maxDeleteFraction + "; expected 0 to 1");
    }
    ValueRules.checkMaxNullFraction("max_null_fraction", request.maxNullFraction());
    long asOfMicros = AsOfTimes.computeAsOfMicros(editor, source, asOf, request.newestEventTime());
    RetentionRules.clearUnusedFloors(editor, request.source(), asOfMicros, evidence);
    String missingWrites =
        DataVersionManager.describeMissingWrites(editor, editor.listFedIds(source), asOfMicros);
    if (missingWrites != null) {
      throw new GenlockException(ErrorCode.CONFLICT, missingWrites);
    }
    int number = editor.getDataHistory(request.source()).lastNumber() + 1;
    Map<Integer, Long> rowCounts = new HashMap<>();
    List<DataChange.Part> parts = new ArrayList<>();
    for (int fedId : editor.listFedIds(source)) {
      rowCounts.put(fedId, request.rowCount());
      int sampleSize =
          request.needsValueChecks()
              ? ReplaceValueCheck.computeSampleSize(editor, editor.getSource(fedId))
              : 0;
      parts.add(
          stageVersion(editor, fedId, number, asOfMicros, DataVersion.State.LOADING, sampleSize));
    }
    new MemoryEstimator(editor, report)
        .addKeys(rowCounts)
        .checkFits("the replace load of " + editor.getSourceName(source.id()));
    return createChange(
        editor,
        caller,
        parts,
        new DataChange.Load(
            source.id(),
            editor.nowMicros,
            caller,
            request.asOf(),
            request.newestEventTime(),
            maxDeleteFraction,
            request.files().stream()
                .limit(MAX_FILE_NAME_COUNT)
                .map(DataChangeManager::abbreviateName)
                .toList(),
            request.files().size(),
            null,
            request.completeSince(),
            request.maxNullFraction(),
            List.of()));
  }

  private static DataChange stageRollback(
      CatalogEditor editor,
      SourceGeneration source,
      AdminRequest.RollBackSource request,
      String caller,
      MemoryReport report) {
    DataHistory history = editor.getDataHistory(request.source());
    MemoryEstimator memory = new MemoryEstimator(editor, report);
    List<DataChange.Part> parts = new ArrayList<>();
    RollbackTargets.select(editor, source, request.to())
        .forEach(
            (sourceId, archived) -> {
              DataHistory.Archive archive =
                  history.getVersion(sourceId, archived.number()).archive();
              memory.addArchive(sourceId, Objects.requireNonNull(archive), archived.stateEpoch());
              parts.add(
                  stageVersion(
                      editor,
                      sourceId,
                      archived.number(),
                      archived.asOfMicros(),
                      DataVersion.State.MERGING,
                      0));
            });
    memory.checkFits("the rollback of " + editor.getSourceName(source.id()));
    return createChange(editor, caller, parts, null);
  }

  private static DataChange createChange(
      CatalogEditor editor,
      String caller,
      List<DataChange.Part> parts,
      DataChange.@Nullable Load load) {
    DataVersion first = editor.getSource(parts.getFirst().sourceId()).findStagedVersion();
    return new DataChange(
        Objects.requireNonNull(first).tableId(), caller, List.copyOf(parts), load, List.of());
  }

  private static DataChange.Part stageVersion(
      CatalogEditor editor,
      int sourceId,
      int number,
      long asOfMicros,
      DataVersion.State state,
      int sampleSize) {
    SourceGeneration source = editor.getSource(sourceId);
    List<DataVersion> versions = new ArrayList<>(source.dataVersions());
    versions.add(
        new DataVersion(
                number,
                editor.allocateTableId(),
                asOfMicros,
                state,
                editor.image.getNextEpoch(),
                Long.MIN_VALUE)
            .withSampleSize(sampleSize));
    editor.image.sources.put(source.withDataVersions(versions));
    return new DataChange.Part(
        sourceId,
        new DataChangeReply.Generation(
            editor.getSourceName(sourceId),
            number,
            source.getServedVersion().number(),
            asOfMicros == Long.MIN_VALUE ? null : Timestamps.toInstant(asOfMicros),
            0,
            0));
  }

  /** Starts the merge of a LOADING change. In any other state it only reports that state. */
  public static DataChangeReply sealReplace(
      CatalogEditor editor, AdminRequest.SealReplace request) {
    SourceManager.checkSize("row_count", request.rowCount());
    if (getChange(editor, request, request.changeId()).state() == DataChangeReply.State.LOADING) {
      DataChange change = Objects.requireNonNull(editor.getDataHistory(request.source()).pending());
      for (DataChange.Part part : change.parts()) {
        long freshAfterMicros = computeFreshAfterMicros(editor, part.sourceId());
        editVersions(
            editor,
            part.sourceId(),
            version ->
                version.state().isStaged()
                    ? version
                        .withState(DataVersion.State.MERGING, editor.image.getNextEpoch())
                        .withFreshAfterMicros(freshAfterMicros)
                    : version);
      }
      DataChange.Load load = Objects.requireNonNull(change.load()).withRowCount(request.rowCount());
      editor.editDataHistory(
          request.source(), history -> history.withPending(change.withLoad(load)));
    }
    return describeChange(editor, request.source(), request.changeId());
  }

  /** A row is fresh if any maintained view would serve it. Without a view, all rows count. */
  private static long computeFreshAfterMicros(CatalogEditor editor, int sourceId) {
    return editor.image.views.getAll().values().stream()
        .filter(view -> view.sourceId() == sourceId && view.state().isMaintained())
        .mapToLong(
            view -> {
              Duration lookback = Lookbacks.compute(view.definition());
              return lookback == null
                  ? Long.MIN_VALUE
                  : editor.nowMicros - TimeUnit.MICROSECONDS.convert(lookback);
            })
        .min()
        .orElse(Long.MIN_VALUE);
  }

  public static DataChangeReply abandonChange(
      CatalogEditor editor, AdminRequest.AbandonDataChange request, String caller) {
    getChange(editor, request, request.changeId());
    failChange(
        editor,
        request.source(),
        request.changeId(),
        new Refusal(ErrorCode.CONFLICT, caller + " abandoned it"));
    return describeChange(editor, request.source(), request.changeId());
  }

  /** Removes the staged versions of a change, unless it is SWITCHING or has ended. */
  public static void failChange(
      CatalogEditor editor, String sourceName, int changeId, Refusal cause) {
    DataChange change = editor.getDataHistory(sourceName).pending();
    if (change == null
        || change.id() != changeId
        || getState(editor, change) == DataVersion.State.SWITCHING) {
      return;
    }
    for (DataChange.Part part : change.parts()) {
      editVersions(editor, part.sourceId(), version -> version.state().isStaged() ? null : version);
    }
    String message =
        "the %s of %s changed nothing, because %s"
            .formatted(
                change.load() == null ? "rollback" : "replace load",
                change.parts().getFirst().summary().source(),
                cause.message());
    DataChangeReply result =
        createReply(
            editor,
            change,
            DataChangeReply.State.FAILED,
            new Refusal(cause.code(), message),
            List.of());
    editor.editDataHistory(sourceName, history -> history.withResult(result));
  }

  /** Fails the pending change of the name of {@code source}, if there is one and it can fail. */
  static void failPendingChange(CatalogEditor editor, SourceGeneration source, String reason) {
    String name = source.definition().name();
    DataChange change = editor.getDataHistory(name).pending();
    if (change != null && source.findStagedVersion() != null) {
      failChange(editor, name, change.id(), new Refusal(ErrorCode.CONFLICT, reason));
    }
  }

  /** Forgets a generation that is about to be retired. A SWITCHING change goes on without it. */
  static void removeGeneration(CatalogEditor editor, SourceGeneration source) {
    String name = source.definition().name();
    if (!editor.dataHistories.containsKey(Names.removeGroupingSuffix(name))) {
      return;
    }
    String reason = editor.getSourceName(source.id()) + " was retired";
    failPendingChange(editor, source, reason);
    DataChange change = editor.getDataHistory(name).pending();
    if (change != null) {
      List<DataChange.Part> parts =
          change.parts().stream().filter(part -> part.sourceId() != source.id()).toList();
      Refusal failure = new Refusal(ErrorCode.CONFLICT, reason);
      editor.editDataHistory(
          name,
          history ->
              parts.isEmpty()
                  ? history.withResult(
                      createReply(editor, change, DataChangeReply.State.FAILED, failure, List.of()))
                  : history.withPending(change.withParts(parts)));
    }
    editor.editDataHistory(
        name, history -> history.withoutVersions(version -> version.sourceId() == source.id()));
  }

  /** Returns the state of a change of the generation that {@code request} is permitted to write. */
  public static DataChangeReply getChange(
      CatalogEditor editor, AdminRequest.SourceWrite request, int changeId) {
    DataChangeReply change = describeChange(editor, request.source(), changeId);
    String name = new GenerationName(request.source(), request.generation()).toString();
    String changedName = change.generations().getFirst().source();
    if (!changedName.equals(name)) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "data change %d is one of %s, not of %s".formatted(changeId, changedName, name));
    }
    return change;
  }

  private static DataChangeReply describeChange(
      CatalogEditor editor, String sourceName, int changeId) {
    DataHistory history = editor.getDataHistory(sourceName);
    DataChange change = history.pending();
    if (change != null && change.id() == changeId) {
      DataChangeReply.State state = DataChangeReply.State.valueOf(getState(editor, change).name());
      return createReply(editor, change, state, null, RollbackTargets.listWarnings(editor, change));
    }
    return history.results().stream()
        .filter(result -> result.changeId() == changeId)
        .findFirst()
        .orElseThrow(
            () ->
                new GenlockException(
                    ErrorCode.NOT_FOUND,
                    "source %s has no recent data change %d; `source versions` shows what is served"
                        .formatted(GenlockException.formatValue(sourceName), changeId)));
  }

  static DataChangeReply createReply(
      CatalogEditor editor,
      DataChange change,
      DataChangeReply.State state,
      @Nullable Refusal failure,
      List<String> warnings) {
    return new DataChangeReply(
        editor.getEpoch(),
        change.id(),
        state,
        change.parts().stream().map(DataChange.Part::summary).toList(),
        failure,
        List.copyOf(warnings));
  }

  private static DataVersion.State getState(CatalogEditor editor, DataChange change) {
    return change.listStagedVersions(editor.image.sources.getAll()).getFirst().state();
  }

  /** Replaces each data version of a generation by the result of {@code edit}; null removes it. */
  static void editVersions(
      CatalogEditor editor, int sourceId, Function<DataVersion, @Nullable DataVersion> edit) {
    SourceGeneration source = editor.getSource(sourceId);
    editor.image.sources.put(
        source.withDataVersions(
            source.dataVersions().stream().map(edit).filter(Objects::nonNull).toList()));
  }

  private static String abbreviateName(String file) {
    int excess = file.codePointCount(0, file.length()) - MAX_FILE_NAME_LENGTH;
    return excess <= 0 ? file : "..." + file.substring(file.offsetByCodePoints(0, excess));
  }
}
