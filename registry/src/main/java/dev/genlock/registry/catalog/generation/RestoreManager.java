package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.HistoryNodeReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.registry.catalog.continuity.Gap;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.catalog.state.CatalogUpload;
import dev.genlock.registry.catalog.state.RestoreState;
import dev.genlock.registry.catalog.state.RetryRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Owns the restore of a backup. Between its beginning and its finish every maintained view is
 * BACKFILLING and the catalog accepts no other change, so missing rows are never served.
 */
public final class RestoreManager {
  /** The old cluster went on issuing epochs, which name promotions and fence writers. */
  private static final long SKIPPED_EPOCH_COUNT = 1_000_000;

  /** A table id also identifies a replace load, and is its token. */
  private static final int SKIPPED_TABLE_ID_COUNT = 100_000;

  /** Ten years, so that a wrong clock cannot exhaust the nine digits of a generation number. */
  private static final int MAX_AGE_SECONDS = 315_360_000;

  private static final int MAX_SKIPPED_GENERATION_COUNT = 10_000;

  /** 1 GiB, which is more than any registry can hold. */
  private static final int MAX_PART_COUNT = 256;

  /**
   * The decoded catalog of a backup that began at {@code timeMicros}.
   *
   * @param version2ErasureIds the records without {@link Erasure#coversStoredRows}; null in the
   *     export of a cluster below version 3
   */
  public record BackupCatalog(
      long timeMicros,
      ClusterImage image,
      CatalogState state,
      List<HistoryReply.Entry> history,
      RetryRecords retryRecords,
      @Nullable List<Long> version2ErasureIds) {

    /** Adds {@link Erasure#coversStoredRows}, which the backup command of release 0.2.0 omits. */
    public List<Erasure> completeErasures(List<Erasure> records) {
      if (version2ErasureIds == null) {
        return records;
      }
      Set<Long> ids = Set.copyOf(version2ErasureIds);
      return records.stream()
          .map(
              record ->
                  record.epoch() <= image.epoch() && ids.contains(record.id())
                      ? record
                      : record.withCoversStoredRows(true))
          .toList();
    }
  }

  private RestoreManager() {}

  public static void checkNotRestoring(CatalogEditor editor) {
    if (editor.isRestoring()) {
      throw new GenlockException(ErrorCode.GENERATION_NOT_READY, describeUnfinishedRestore(editor));
    }
  }

  public static String describeUnfinishedRestore(CatalogEditor editor) {
    return "the restore of backup %s has not finished; if it was interrupted, run it again"
        .formatted(Objects.requireNonNull(editor.restore).backupId());
  }

  /**
   * Saves a part. A repeated one changes nothing, and one of another backup discards the others.
   */
  public static void uploadCatalogPart(
      CatalogEditor editor, AdminRequest.UploadCatalogPart request) {
    if (isRestoring(editor, request.backupId())) {
      return;
    }
    checkEmpty(editor);
    if (request.partIndex() < 0
        || request.partIndex() >= MAX_PART_COUNT
        || request.bytes().length != CatalogReply.PART_BYTES) {
      throw GenlockException.invalidArgument(
          "part %d of the catalog has %d bytes; expected an index below %d and %d bytes"
              .formatted(
                  request.partIndex(),
                  request.bytes().length,
                  MAX_PART_COUNT,
                  CatalogReply.PART_BYTES));
    }
    SortedMap<Integer, byte[]> parts = new TreeMap<>(getUploadedParts(editor, request.backupId()));
    parts.put(request.partIndex(), request.bytes());
    editor.catalogUpload = new CatalogUpload(request.backupId(), parts);
  }

  private static Map<Integer, byte[]> getUploadedParts(CatalogEditor editor, String backupId) {
    CatalogUpload upload = editor.catalogUpload;
    return upload != null && upload.backupId().equals(backupId) ? upload.parts() : Map.of();
  }

  private static byte[] joinCatalog(CatalogEditor editor, AdminRequest.BeginRestore request) {
    List<byte[]> parts = new ArrayList<>();
    for (int index = 0; index < request.uploadedPartCount(); index++) {
      byte[] part = getUploadedParts(editor, request.backupId()).get(index);
      if (part == null) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "part %d of the catalog of backup %s is missing; run the restore again"
                .formatted(index, request.backupId()));
      }
      parts.add(part);
    }
    parts.add(request.catalog());
    return CatalogReply.joinParts(parts);
  }

  /** Installs the catalog. {@code createShards} adds the shards of a keyspace, given its id. */
  public static void beginRestore(
      CatalogEditor editor,
      AdminRequest.BeginRestore request,
      Function<byte[], BackupCatalog> decodeCatalog,
      IntFunction<List<Integer>> createShards) {
    int skippedCount = request.skippedGenerationCount();
    if (skippedCount < 0 || skippedCount > MAX_SKIPPED_GENERATION_COUNT) {
      throw GenlockException.invalidArgument(
          "the number of generations to skip is %d; expected 0 to %d"
              .formatted(skippedCount, MAX_SKIPPED_GENERATION_COUNT));
    }
    if (isRestoring(editor, request.backupId())) {
      prepareSources(editor, request);
      restartFailedBackfills(editor);
      return;
    }
    checkEmpty(editor);
    BackupCatalog backup = decodeCatalog.apply(joinCatalog(editor, request));

    // An earlier restore of this backup has issued numbers too, at most one a second.
    long ageMillis = Math.max(0, editor.nowMicros - backup.timeMicros()) / 1000;
    int ageSeconds = (int) Math.min(ageMillis / 1000, MAX_AGE_SECONDS);
    int skippedNumberCount = skippedCount == 0 ? 0 : skippedCount + ageSeconds;
    editor.image.skipToEpoch(backup.image().epoch() + SKIPPED_EPOCH_COUNT + ageMillis);
    HistoryNodeReply historyNode = editor.historyNode;
    editor.replaceState(backup.state());
    editor.historyNode = historyNode;
    editor.backfilledEpochs = CatalogState.EMPTY.backfilledEpochs();
    editor.purgedErasureEpoch = 0;
    editor.catalogUpload = null;
    editor.restoredHistory = backup.history();
    editor.restore =
        new RestoreState(
            request.backupId(),
            backup.timeMicros(),
            false,
            computeNumberFloor(
                editor.sources.allIds().keySet(), getSourceNumberFloor(editor), skippedNumberCount),
            computeNumberFloor(
                editor.views.allIds().keySet(), getViewNumberFloor(editor), skippedNumberCount),
            skippedCount == 0
                ? null
                : Long.valueOf(
                    Math.min(
                        editor.nowMicros,
                        backup.timeMicros() + TimeUnit.SECONDS.toMicros(ageSeconds))));

    editor.restoredRetryRecords = backup.retryRecords();
    editor.skipTableIds(0, SKIPPED_TABLE_ID_COUNT + ageSeconds);
    editor.backfillFailures = CatalogState.EMPTY.backfillFailures();
    for (Keyspace keyspace : backup.image().keyspaces().values()) {
      editor.image.keyspaces.put(keyspace.withShards(createShards.apply(keyspace.id()), null));
    }
    for (SourceGeneration source : backup.image().sources().values()) {
      // The old cluster may have lengthened the retention after the backup.
      long pausedMicros =
          request
              .expiryMicros()
              .getOrDefault(
                  new GenerationName(source.definition().name(), source.number()).toString(),
                  Objects.requireNonNullElse(source.expiryPausedAtMicros(), backup.timeMicros()));
      editor.image.sources.put(
          source.definition().retention() == null
              ? source
              : source.withExpiryPausedAtMicros(pausedMicros));
    }
    for (SourceGeneration source : backup.image().sources().values()) {
      WriterManager.fenceWriters(editor, source.id());
      DataVersionManager.restoreVersion(
          editor, source.id(), request.copiedVersions().get(editor.getSourceName(source.id())));
    }

    for (ViewGeneration view : backup.image().views().values()) {
      editor.image.views.put(
          view.state().isMaintained()
              ? view.withState(GenerationState.BACKFILLING, editor.image.getNextEpoch())
              : view);
    }
    for (Deployment deployment : backup.image().deployments().values()) {
      PromotionWatch watch = deployment.findActiveWatch();
      editor.image.deployments.put(
          watch == null
              ? deployment
              : deployment.withWatch(watch.withStoreDigest(PromotionWatch.UNKNOWN_STORES)));
    }

    prepareSources(editor, request);
    editor.recordChange("begin restore", "backup " + request.backupId(), List.of());
  }

  /** Makes the sources accept restored rows, under the retentions of {@code request}. */
  private static void prepareSources(CatalogEditor editor, AdminRequest.BeginRestore request) {

    for (SourceGeneration source : editor.image.sources.getAll().values()) {
      AdminRequest.RetentionChange change =
          request.retentions().get(editor.getSourceName(source.id()));
      SourceGeneration restoring =
          source.withRestoring(true).withReadableSinceMicros(SourceGeneration.NOT_READABLE);
      SourceGeneration redefined =
          change == null
              ? restoring
              : RetentionRules.lengthenRetention(restoring, change.retention(), change.timeMicros())
                  .withExpiryPausedAtMicros(null);
      RetentionRules.recordChange(editor, redefined);
      editor.image.sources.put(redefined);
    }
  }

  private static void restartFailedBackfills(CatalogEditor editor) {

    for (int viewId : editor.backfillFailures.keySet()) {
      editor.image.views.put(
          Objects.requireNonNull(editor.image.views.find(viewId))
              .withState(GenerationState.BACKFILLING, editor.image.getNextEpoch()));
    }
    editor.backfillFailures = CatalogState.EMPTY.backfillFailures();
  }

  public static void finishRestore(CatalogEditor editor, AdminRequest.FinishRestore request) {
    if (!isRestoring(editor, request.backupId())) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "no restore of backup "
              + GenlockException.formatValue(request.backupId())
              + " is in progress");
    }
    for (ViewGeneration view : editor.image.views.getAll().values()) {
      String failure = editor.backfillFailures.get(view.id());
      if (failure != null) {
        throw new GenlockException(
            ErrorCode.INSUFFICIENT_MEMORY,
            "the backfill of %s failed: %s; then run the restore again"
                .formatted(editor.getViewName(view.id()), failure));
      }
      if (view.state().isMaintained() && !editor.backfilledEpochs.containsKey(view.id())) {
        throw new GenlockException(
            ErrorCode.GENERATION_NOT_READY,
            "the backfill of "
                + editor.getViewName(view.id())
                + " has not finished on every shard");
      }
    }
    RestoreState restore = Objects.requireNonNull(editor.restore);

    if (request.recordGap()) {
      Gap gap =
          new Gap(
              Math.min(restore.backupMicros(), editor.nowMicros),
              editor.nowMicros,
              "the writes after backup " + restore.backupId() + " were not restored");
      for (SourceGeneration source : editor.image.sources.getAll().values()) {
        editor.editProgress(source.id(), progress -> progress.recordNewLoss(gap));
      }
    } else {
      for (int sourceId : editor.image.sources.getAll().keySet()) {
        editor.editProgress(sourceId, progress -> progress.excusePushPause(restore.backupMicros()));
      }
    }
    for (SourceGeneration source : editor.image.sources.getAll().values()) {
      // A pause from before the backup still awaits its confirmation.
      Long pausedMicros = source.expiryPausedAtMicros();
      boolean isRetentionCurrent =
          !request.recordGap() && pausedMicros != null && pausedMicros >= restore.backupMicros();
      editor.image.sources.put(
          (isRetentionCurrent ? source.withExpiryPausedAtMicros(null) : source)
              .withRestoring(false));

      // The catalog cannot know of later writes, so gc must assume one.
      editor.editProgress(source.id(), progress -> progress.recordDirectWrite(editor.nowMicros));
    }
    editor.restore = restore.withFinished();
    editor.recordChange(
        "finish restore",
        "backup " + restore.backupId() + (request.recordGap() ? "" : " (no gap)"),
        List.of());
    GenerationManager.markWaitingViewsReady(editor);
  }

  /** Returns the time of the backup, while no snapshot or declaration has ended its gap. */
  static @Nullable Long findOpenGapMicros(CatalogEditor editor, int sourceId) {
    SourceProgress progress = editor.getProgress(sourceId);
    Gap loss = progress.loss();
    return editor.restore != null
            && loss != null
            && loss.startMicros() <= editor.restore.backupMicros()
            && loss.endMicros()
                > Math.max(progress.snapshotMicros(), progress.declaredCompleteUntilMicros())
        ? Long.valueOf(editor.restore.backupMicros())
        : null;
  }

  /**
   * Returns the time of the backup if a new generation of {@code sourceName} may come from a
   * repeated apply, whose retention a later one lengthens. A new source has no gap of its own, so
   * that of the current generation of any other source counts.
   */
  static @Nullable Long findInitialPauseMicros(CatalogEditor editor, String sourceName) {
    RestoreState restore = editor.restore;
    if (restore == null) {
      return null;
    }
    Integer previousId = editor.sources.currentIds().get(sourceName);
    SourceGeneration previous = previousId == null ? null : editor.image.sources.find(previousId);
    boolean isPaused =
        previous == null
            ? editor.sources.currentIds().values().stream()
                .filter(id -> editor.image.sources.find(id) != null)
                .anyMatch(id -> findOpenGapMicros(editor, id) != null)
            : previous.expiryPausedAtMicros() != null
                || findOpenGapMicros(editor, previous.id()) != null;
    return isPaused ? Long.valueOf(restore.backupMicros()) : null;
  }

  public static void resumeExpiry(CatalogEditor editor, AdminRequest.DeclareComplete request) {
    request.sources().forEach(text -> resumeExpiry(editor, GenerationName.parse(text).name()));
  }

  /**
   * Resumes the expiry of all generations of a source. A declaration or a replace load follows the
   * applies that a restore repeats, so only then are the retentions final.
   */
  static void resumeExpiry(CatalogEditor editor, String sourceName) {
    for (int id : editor.listGroupingIds(sourceName)) {
      if (editor.getSource(id).expiryPausedAtMicros() != null) {
        editor.image.sources.put(editor.getSource(id).withExpiryPausedAtMicros(null));
      }
    }
  }

  public static List<String> describePausedExpiries(CatalogEditor editor) {
    return editor.image.sources.getAll().values().stream()
        .filter(
            source ->
                source.expiryPausedAtMicros() != null && source.definition().retention() != null)
        .map(
            source ->
                "no row of %1$s has expired since its backup, whose retention may be outdated; once its definition is current, load a snapshot with --mode replace, or run 'genlock source declare-complete %1$s'"
                    .formatted(editor.getWholeSourceName(source.id())))
        .distinct()
        .toList();
  }

  /** Returns the number of a new generation of the source {@code name}. */
  static int getNextSourceNumber(CatalogEditor editor, String name) {
    return Math.max(editor.sources.getLastNumber(name), getSourceNumberFloor(editor)) + 1;
  }

  /** Returns the number of a new generation of the view {@code name}. */
  static int getNextViewNumber(CatalogEditor editor, String name) {
    int number = Math.max(editor.views.getLastNumber(name), getViewNumberFloor(editor)) + 1;
    checkNumberIsDue(editor, new GenerationName(name, number), getViewNumberFloor(editor));
    return number;
  }

  /**
   * Delays a generation, by an error that clients retry, until a later restore of the same backup
   * would skip its number. Replacing this cluster takes at least a second.
   */
  static void checkNumberIsDue(CatalogEditor editor, GenerationName generation, int floor) {
    Long floorMicros = editor.restore == null ? null : editor.restore.floorMicros();
    if (floorMicros != null
        && editor.nowMicros
            < floorMicros + TimeUnit.SECONDS.toMicros(generation.number() - floor - 1L)) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "%s cannot be created yet, because a restored cluster issues one number of a name for each second since its restore; apply again in a second"
              .formatted(generation));
    }
  }

  static int getViewNumberFloor(CatalogEditor editor) {
    return editor.restore == null
        ? 0
        : Objects.requireNonNullElse(editor.restore.viewNumberFloor(), 0);
  }

  static int getSourceNumberFloor(CatalogEditor editor) {
    return editor.restore == null ? 0 : editor.restore.sourceNumberFloor();
  }

  /** Callers name {@code name@N}, so an N issued after the backup must not change meaning. */
  private static int computeNumberFloor(Set<GenerationName> names, int floor, int skippedCount) {
    return skippedCount == 0
        ? floor
        : skippedCount + names.stream().mapToInt(GenerationName::number).reduce(floor, Math::max);
  }

  private static boolean isRestoring(CatalogEditor editor, String backupId) {
    return editor.isRestoring()
        && Objects.requireNonNull(editor.restore).backupId().equals(backupId);
  }

  private static void checkEmpty(CatalogEditor editor) {
    RestoreState restore = editor.restore;
    if (restore != null || !editor.entities.isEmpty() || !editor.sources.byId().isEmpty()) {
      String content =
          restore == null
              ? "has definitions"
              : (restore.finished()
                      ? "is already restored from backup "
                      : "is being restored from backup ")
                  + restore.backupId();
      throw new GenlockException(
          ErrorCode.CONFLICT, "a restore needs a new, empty cluster, but this one " + content);
    }
  }
}
