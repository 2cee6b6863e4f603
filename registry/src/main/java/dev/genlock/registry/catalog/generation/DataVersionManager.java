package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataVersionsReply;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.continuity.Baseline;
import dev.genlock.registry.catalog.continuity.Gap;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataChange;
import dev.genlock.registry.catalog.state.DataHistory;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Owns the list of a source generation's data versions, and the expiry of the archived ones. */
public final class DataVersionManager {
  /** Bounds a generation's record in the image. Hourly loads fill a week's window with 168. */
  public static final int MAX_ARCHIVED_VERSION_COUNT = 200;

  /** Bounds the records of removed versions that one data version holds. */
  private static final int MAX_REMOVED_VERSION_COUNT = 200;

  private DataVersionManager() {}

  public static DataVersionsReply listVersions(
      CatalogEditor editor, AdminRequest.GetDataVersions request) {
    GenerationName name = editor.sources.get(request.source(), request.generation()).name();
    SourceGeneration source = editor.getSource(editor.sources.getUnretired(name).id());
    return new DataVersionsReply(
        editor.getEpoch(),
        name.toString(),
        source.dataVersions().reversed().stream()
            .sorted(Comparator.comparingInt(DataVersion::number).reversed())
            .map(version -> describeVersion(editor, source, version))
            .toList());
  }

  private static DataVersionsReply.Version describeVersion(
      CatalogEditor editor, SourceGeneration source, DataVersion version) {
    DataHistory history = editor.getDataHistory(source.definition().name());
    DataChange pending = history.pending();
    DataChange.Load load =
        version.state().isStaged() && pending != null && pending.load() != null
            ? pending.load()
            : history.getVersion(source.id(), version.number()).load();
    Instant expiresAt =
        version.state() == DataVersion.State.ARCHIVED
            ? Timestamps.toInstant(getArchive(editor, source, version).timeMicros())
                .plus(editor.rollbackWindowMicros, ChronoUnit.MICROS)
            : null;
    Instant asOf = version.number() == 0 ? null : Timestamps.toInstant(version.asOfMicros());
    return load == null
        ? new DataVersionsReply.Version(
            version.number(),
            version.state(),
            version.stateEpoch(),
            null,
            null,
            List.of(),
            0,
            null,
            asOf,
            expiresAt)
        : new DataVersionsReply.Version(
            version.number(),
            version.state(),
            version.stateEpoch(),
            Timestamps.toInstant(load.timeMicros()),
            load.caller(),
            load.files(),
            load.fileCount(),
            load.rowCount(),
            asOf,
            expiresAt);
  }

  /**
   * Keeps rollbacks from the archived versions that had no load, which is now required.
   *
   * @return false if a rollback to one of them is running already
   */
  static boolean requireLoadedArchives(CatalogEditor editor, SourceGeneration source) {
    String name = source.definition().name();
    DataVersion staged = source.findStagedVersion();
    boolean isRestoring = false;
    for (DataHistory.Version version : editor.getDataHistory(name).versions()) {
      DataHistory.Archive archive = version.archive();
      if (version.sourceId() != source.id()
          || archive == null
          || archive.baseline().snapshotMicros() != SourceProgress.NONE) {
        continue;
      }
      isRestoring |= staged != null && staged.number() == version.number();
      DataHistory.Archive incomplete =
          new DataHistory.Archive(
              archive.timeMicros(),
              archive.rowCount(),
              archive.baseline().withComplete(false),
              archive.byteCount());
      editor.editDataHistory(name, history -> history.withVersion(version.withArchive(incomplete)));
    }
    return !isRestoring;
  }

  /**
   * Reduces the data versions of a restored generation to the one whose rows the backup holds.
   *
   * @param copied null if that is the version which the backup's catalog serves
   */
  static void restoreVersion(
      CatalogEditor editor, int sourceId, AdminRequest.@Nullable CopiedVersion copied) {
    SourceGeneration source = editor.getSource(sourceId);
    DataVersion served = source.getServedVersion();
    int number = copied == null ? served.number() : copied.version();
    // An upgrade may have rounded the catalog's time; see AsOfTimes.
    long asOfMicros =
        copied == null || number == served.number() ? served.asOfMicros() : copied.getAsOfMicros();

    // The epoch makes the primaries refuse the old cluster's corrections of the loaded rows.
    long stateEpoch = number == 0 ? 0 : editor.getEpoch();
    editor.image.sources.put(
        source.withDataVersions(
            List.of(
                new DataVersion(
                    number,
                    sourceId,
                    asOfMicros,
                    DataVersion.State.SERVED,
                    stateEpoch,
                    Long.MIN_VALUE))));
    if (adoptServedVersion(editor, sourceId, served)) {
      long backupMicros = Objects.requireNonNull(editor.restore).backupMicros();
      Gap gap = new Gap(backupMicros, editor.nowMicros, "a load was undone during the backup");
      editor.editProgress(sourceId, progress -> progress.recordNewLoss(gap));
    }

    String name = source.definition().name();
    if (number != 0 || editor.dataHistories.containsKey(Names.removeGroupingSuffix(name))) {
      editor.editDataHistory(
          name,
          history ->
              new DataHistory(history.lastNumber(), history.versions(), null, List.of())
                  .withoutVersions(version -> version.sourceId() == sourceId)
                  .withVersion(history.getVersion(sourceId, number).withArchive(null)));
    }
  }

  /**
   * Returns whether the served version undoes {@code former}, which an outdated catalog served. If
   * the two differ, the baseline becomes that of the served one.
   */
  static boolean adoptServedVersion(CatalogEditor editor, int sourceId, DataVersion former) {
    DataVersion served = editor.getSource(sourceId).getServedVersion();
    if (served.number() != former.number()) {
      Baseline baseline = editor.getProgress(sourceId).baseline();
      editor.editProgress(
          sourceId,
          progress -> {
            progress.replaceSnapshot(served.asOfMicros(), null);
            if (!baseline.complete() && served.number() == 0) {
              progress.markIncomplete();
            }
          });
    }
    return served.number() < former.number() || served.asOfMicros() < former.asOfMicros();
  }

  /**
   * Returns why a replace load as of {@code asOfMicros} would lack acknowledged writes that are
   * dated after that time, or null if the generations {@code sourceIds} still hold them all.
   */
  static @Nullable String describeMissingWrites(
      CatalogEditor editor, Collection<Integer> sourceIds, long asOfMicros) {

    SourceGeneration source =
        sourceIds.stream()
            .map(editor::getSource)
            .max(Comparator.comparingLong(DataVersionManager::computeWriteFloorMicros))
            .orElseThrow();
    long floorMicros = computeWriteFloorMicros(source);
    if (asOfMicros >= floorMicros) {
      return null;
    }
    return ("%1$s no longer has the writes and deletes that are dated between the load's as-of time"
            + " %2$s and %3$s: %4$s; load a snapshot that includes them, with --as-of %3$s or later")
        .formatted(
            editor.getSourceName(source.id()),
            Timestamps.toInstant(asOfMicros),
            Timestamps.toInstant(floorMicros),
            floorMicros == source.getOldestAsOfMicros()
                ? "no served or archived data version is that old"
                : "an earlier retention removed them");
  }

  private static long computeWriteFloorMicros(SourceGeneration source) {
    return Math.max(
        source.getOldestAsOfMicros(),
        Objects.requireNonNullElse(source.expiredBeforeMicros(), Long.MIN_VALUE));
  }

  /** Removes the archived versions of all sources that are past the rollback window. */
  public static void expireVersions(CatalogEditor editor) {
    editor.dataHistories.keySet().forEach(name -> expireVersions(editor, name));
  }

  /**
   * Ends the rollback window of the archived version that {@code failure} names, and of the earlier
   * ones. A pending change fails, because it may need them. During a switch it does nothing, and
   * the node repeats its report.
   */
  public static void expireLostVersion(CatalogEditor editor, NodeMessage.WorkFailed failure) {
    for (SourceGeneration source : List.copyOf(editor.image.sources.getAll().values())) {
      DataVersion lost = source.findVersion(failure.id());
      if (lost == null || lost.stateEpoch() != failure.epoch()) {
        continue;
      }
      String name = Names.removeGroupingSuffix(source.definition().name());
      String sourceName = editor.getWholeSourceName(source.id());
      String reason =
          "data version %d of %s and the versions archived before it have expired early: %s"
              .formatted(lost.number(), sourceName, failure.reason());
      DataChange pending = editor.getDataHistory(name).pending();
      if (pending != null) {
        DataChangeManager.failChange(
            editor,
            name,
            pending.id(),
            new Refusal(failure.code(), reason + "; load the files again"));
      }
      if (editor.getDataHistory(name).pending() == null) {
        expireVersions(editor, name, getArchive(editor, source, lost).timeMicros());
        editor.recordChange("archive lost", reason, List.of(sourceName));
      }
    }
  }

  static void expireVersions(CatalogEditor editor, String sourceName) {
    expireVersions(editor, sourceName, editor.nowMicros - editor.rollbackWindowMicros);
  }

  /**
   * Removes the versions that were archived up to {@code untilMicros}. An archive also holds rows
   * that earlier archives and a staged version need, so archives expire in the order in which they
   * were made, and none while a version is staged.
   */
  private static void expireVersions(CatalogEditor editor, String sourceName, long untilMicros) {
    if (editor.getDataHistory(sourceName).pending() != null) {
      return;
    }
    for (int sourceId : editor.listGroupingIds(sourceName)) {
      SourceGeneration source = editor.getSource(sourceId);
      List<DataVersion> archived = listArchivedVersions(source);
      int remainingCount = archived.size();
      for (DataVersion oldest : archived) {
        if (remainingCount-- <= MAX_ARCHIVED_VERSION_COUNT
            && getArchive(editor, source, oldest).timeMicros() > untilMicros) {
          break;
        }
        removeVersion(editor, sourceName, sourceId, oldest);
        recordExpiredVersion(editor, sourceId, oldest);
      }
    }
  }

  /** Records {@code removed} in the sealed version, for the merge of an outdated replica. */
  static void recordRemovedVersion(CatalogEditor editor, int sourceId, DataVersion removed) {
    addRecords(editor, sourceId, removed.listRecords());
  }

  /**
   * Keeps the records that a remaining version undoes. Their floor marks them as expired, because
   * the archives that supersede their rows may have no record.
   */
  private static void recordExpiredVersion(
      CatalogEditor editor, int sourceId, DataVersion expired) {
    SourceGeneration source = editor.getSource(sourceId);
    List<DataVersion> undone = new ArrayList<>();
    for (DataVersion version : expired.listRecords()) {
      if (source.dataVersions().stream().anyMatch(version::isUndoneBy)) {
        undone.add(version.withRowsExpiredBefore(Long.MAX_VALUE));
      } else if (mayHaveBeenUndone(source, expired, version)) {
        markUntracked(editor, sourceId, version);
      }
    }
    addRecords(editor, sourceId, undone);
  }

  /** {@code version} is one of the records of {@code expired}, which {@code source} has dropped. */
  private static boolean mayHaveBeenUndone(
      SourceGeneration source, DataVersion expired, DataVersion version) {
    return version.expiredBeforeMicros() == Long.MAX_VALUE
        || Stream.concat(expired.listRecords().stream(), source.listRemovedVersions().stream())
            .anyMatch(later -> later.tableId() > version.tableId() && version.isUndoneBy(later));
  }

  /** Beyond the limit, drops the records that were archived first. */
  private static void addRecords(CatalogEditor editor, int sourceId, List<DataVersion> added) {
    DataVersion sealed = editor.getSource(sourceId).getSealedVersion();
    List<DataVersion> records = new ArrayList<>(sealed.removedVersions());
    records.addAll(added);
    records.sort(Comparator.comparingLong(DataVersion::stateEpoch));
    while (records.size() > MAX_REMOVED_VERSION_COUNT) {
      markUntracked(editor, sourceId, records.removeFirst());
    }
    DataChangeManager.editVersions(
        editor,
        sourceId,
        version ->
            version.tableId() == sealed.tableId() ? version.withRemovedVersions(records) : version);
  }

  private static void markUntracked(CatalogEditor editor, int sourceId, DataVersion version) {
    editor.image.sources.put(editor.getSource(sourceId).withUntrackedVersion(version.tableId()));
  }

  static void removeVersion(
      CatalogEditor editor, String sourceName, int sourceId, DataVersion removed) {
    DataChangeManager.editVersions(
        editor, sourceId, version -> version.equals(removed) ? null : version);
    editor.editDataHistory(
        sourceName,
        history ->
            history.withoutVersions(
                version -> version.sourceId() == sourceId && version.number() == removed.number()));
  }

  /** Returns the archived versions in the order in which they were archived. */
  static List<DataVersion> listArchivedVersions(SourceGeneration source) {
    return source.dataVersions().stream()
        .filter(version -> version.state() == DataVersion.State.ARCHIVED)
        .sorted(Comparator.comparingLong(DataVersion::stateEpoch))
        .toList();
  }

  static DataHistory.Archive getArchive(
      CatalogEditor editor, SourceGeneration source, DataVersion version) {
    DataHistory history = editor.getDataHistory(source.definition().name());
    return Objects.requireNonNull(history.getVersion(source.id(), version.number()).archive());
  }
}
