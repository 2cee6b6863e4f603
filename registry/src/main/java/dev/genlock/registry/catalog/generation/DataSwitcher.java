package dev.genlock.registry.catalog.generation;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.profile.VersionProfile;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataChange;
import dev.genlock.registry.catalog.state.DataHistory;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Owns the two steps of a {@link DataChange} that follow the reports of all shards: the seal, from
 * MERGING to SWITCHING, and the end, at which its versions are SERVED.
 */
public final class DataSwitcher {
  /**
   * The reports of {@code shardIds} for the state that began at {@code stateEpoch}.
   *
   * @param totals by the id of each source generation
   */
  public record Reports(
      String source, long stateEpoch, List<Integer> shardIds, SortedMap<Integer, Totals> totals) {}

  /** The counts of {@link NodeMessage.DataVersionReady}, summed over the shards. */
  public record Totals(
      long freshRowCount,
      long deletedFreshRowCount,
      long deletedRowCount,
      long keptRowCount,
      VersionProfile profile) {}

  private DataSwitcher() {}

  /** Returns whether a change in {@code state} may advance. A reshard's switch delays the seal. */
  public static boolean canAdvance(DataVersion.State state, Keyspace keyspace) {
    return state == DataVersion.State.SWITCHING
        || (state == DataVersion.State.MERGING && !isReshardSwitching(keyspace));
  }

  static boolean isReshardSwitching(Keyspace keyspace) {
    Reshard reshard = keyspace.reshard();
    return reshard != null && reshard.phase() != Reshard.Phase.COPYING;
  }

  /** Takes the next step, unless {@code reports} are of an earlier state or of replaced shards. */
  public static void advanceChange(CatalogEditor editor, Reports reports, Evidence evidence) {
    DataChange change = editor.getDataHistory(reports.source()).pending();
    if (change == null) {
      return;
    }
    DataVersion staged = change.listStagedVersions(editor.image.sources.getAll()).getFirst();
    for (DataChange.Part part : change.parts()) {
      int keyspaceId = editor.getSource(part.sourceId()).keyspaceId();
      Keyspace keyspace = Objects.requireNonNull(editor.image.keyspaces.find(keyspaceId));
      if (staged.stateEpoch() != reports.stateEpoch()
          || !canAdvance(staged.state(), keyspace)
          || !new HashSet<>(reports.shardIds()).containsAll(keyspace.shardIds())) {
        return;
      }
    }
    SourceManager.requireObserved(editor, evidence, reports.source());
    if (staged.state() == DataVersion.State.MERGING) {
      sealChange(editor, change, reports, evidence);
    } else {
      finishChange(editor, change, reports.source());
      // A watermark depends on the newest event, which all shards have reported since they
      // switched.
      SourceManager.recordObservations(
          editor,
          evidence.sources().stream()
              .filter(report -> editor.getSourceDefinition(report.sourceId()).isEventSource())
              .toList());
    }
  }

  private static void sealChange(
      CatalogEditor editor, DataChange change, Reports reports, Evidence evidence) {
    DataChange.Load load = change.load();
    List<DataChange.Part> parts = new ArrayList<>();
    for (DataChange.Part part : change.parts()) {
      Totals totals = Objects.requireNonNull(reports.totals().get(part.sourceId()));
      DataChangeReply.Generation summary = part.summary();
      String reason = load == null ? null : findRefusalReason(editor, change, part, load, totals);
      if (reason != null) {
        DataChangeManager.failChange(
            editor, reports.source(), change.id(), new Refusal(ErrorCode.CONFLICT, reason));
        return;
      }
      parts.add(
          new DataChange.Part(
              part.sourceId(),
              summary
                  .with()
                  .deletedRowCount(totals.deletedRowCount())
                  .keptRowCount(totals.keptRowCount())
                  .build()));
    }
    List<VersionProfile> profiles =
        parts.stream()
            .map(part -> Objects.requireNonNull(reports.totals().get(part.sourceId())).profile())
            .toList();
    String valueRefusal =
        load == null
            ? null
            : ReplaceValueCheck.findRefusalReason(
                load, profiles, parts.getFirst().summary().keptRowCount());
    if (valueRefusal != null) {
      DataChangeManager.failChange(
          editor, reports.source(), change.id(), new Refusal(ErrorCode.CONFLICT, valueRefusal));
      return;
    }
    DataHistory history =
        editor
            .getDataHistory(reports.source())
            .withPending(
                change.withParts(parts).withWarnings(ReplaceValueCheck.listWarnings(profiles)));
    for (DataChange.Part part : parts) {
      int sourceId = part.sourceId();
      int replacedNumber = part.summary().replacedVersion();
      List<NodeStatus.Source> sizes =
          evidence.sources().stream().filter(report -> report.sourceId() == sourceId).toList();
      DataHistory.Archive archive =
          new DataHistory.Archive(
              editor.nowMicros,
              sizes.stream().mapToLong(NodeStatus.Source::rowCount).sum(),
              editor.getProgress(sourceId).baseline(),
              sizes.stream().mapToLong(NodeStatus.Source::byteCount).sum());
      history =
          history.withVersion(history.getVersion(sourceId, replacedNumber).withArchive(archive));
      if (load != null) {
        history =
            history.withVersion(
                new DataHistory.Version(
                    sourceId, part.summary().version(), replacedNumber, load, null));
      }
      DataChangeManager.editVersions(
          editor,
          sourceId,
          version ->
              version.state().isStaged()
                  ? version.withState(DataVersion.State.SWITCHING, editor.image.getNextEpoch())
                  : version);
    }
    editor.dataHistories = editor.dataHistories.plus(reports.source(), history);
  }

  /** Returns why one generation's part of a replace load must not be sealed, or null. */
  private static @Nullable String findRefusalReason(
      CatalogEditor editor,
      DataChange change,
      DataChange.Part part,
      DataChange.Load load,
      Totals totals) {
    if ((double) totals.deletedFreshRowCount() / Math.max(1, totals.freshRowCount())
        > load.maxDeleteFraction()) {
      return ("it would delete %d of the %d fresh rows of %s, more than the fraction %s;"
              + " if that is intended, raise --max-delete-fraction")
          .formatted(
              totals.deletedFreshRowCount(),
              totals.freshRowCount(),
              part.summary().source(),
              load.maxDeleteFraction());
    }
    // The retention may have been lengthened since the load began.
    DataVersion staged =
        Objects.requireNonNull(editor.getSource(part.sourceId()).findStagedVersion());
    return DataVersionManager.describeMissingWrites(
        editor,
        change.parts().stream().map(DataChange.Part::sourceId).toList(),
        staged.asOfMicros());
  }

  private static void finishChange(CatalogEditor editor, DataChange change, String sourceName) {
    for (DataChange.Part part : change.parts()) {
      SourceGeneration source = editor.getSource(part.sourceId());
      updateBaseline(editor, source, change.load());
      int number = part.summary().version();
      long epoch = editor.image.getNextEpoch();
      for (DataVersion archived : DataVersionManager.listArchivedVersions(source)) {
        if (archived.number() == number) {
          DataVersionManager.recordRemovedVersion(editor, source.id(), archived);
        }
      }
      DataChangeManager.editVersions(
          editor,
          part.sourceId(),
          version ->
              switch (version.state()) {
                case ARCHIVED -> version.number() == number ? null : version;
                case SERVED -> version.withState(DataVersion.State.ARCHIVED, epoch);
                default -> version.withState(DataVersion.State.SERVED, epoch);
              });
      editor.editDataHistory(
          sourceName,
          history ->
              history.withVersion(history.getVersion(part.sourceId(), number).withArchive(null)));
    }
    recordInHistory(editor, change);
    if (change.load() != null) {
      RestoreManager.resumeExpiry(editor, sourceName);
    }
    GenerationManager.markWaitingViewsReady(editor);
    List<String> warnings = new ArrayList<>(change.warnings());
    warnings.addAll(RollbackTargets.listWarnings(editor, change));
    warnings.addAll(
        SourceManager.listContinuityWarnings(editor, change.parts().getFirst().sourceId()));
    DataChangeReply result =
        DataChangeManager.createReply(editor, change, DataChangeReply.State.SERVED, null, warnings);
    editor.editDataHistory(sourceName, history -> history.withResult(result));
    DataVersionManager.expireVersions(editor, sourceName);
  }

  /** Makes the baseline of {@code source} that of its staged version. */
  static void updateBaseline(
      CatalogEditor editor, SourceGeneration source, DataChange.@Nullable Load load) {
    DataVersion staged = Objects.requireNonNull(source.findStagedVersion());
    editor.editProgress(
        source.id(),
        progress -> {
          if (load == null) {
            progress.restoreBaseline(
                DataVersionManager.getArchive(editor, source, staged).baseline());
            return;
          }
          progress.replaceSnapshot(
              Math.min(staged.asOfMicros(), editor.nowMicros), load.completeSince());
          if (load.newestEventTime() != null) {
            progress.observeEventTime(Timestamps.toMicros(load.newestEventTime()));
          }
        });
  }

  private static void recordInHistory(CatalogEditor editor, DataChange change) {
    DataChangeReply.Generation first = change.parts().getFirst().summary();
    List<String> names = change.parts().stream().map(part -> part.summary().source()).toList();
    DataChange.Load load = change.load();
    if (load == null) {
      editor.recordChange(
          "rollback source",
          "%s, from data version %d to %d"
              .formatted(first.source(), first.replacedVersion(), first.version()),
          names);
    } else {
      editor.recordChange(
          "load",
          "%s, %d rows, replace, data version %d"
              .formatted(first.source(), load.rowCount(), first.version()),
          names);
    }
  }
}
