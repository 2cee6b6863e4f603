package dev.genlock.registry.catalog.generation;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.CreatedTimeBase;
import dev.genlock.registry.catalog.continuity.WriterId;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.RestoreState;
import dev.genlock.registry.catalog.state.RestoreState.PendingWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tracks the writers that must replay what was written after a backup, which ends its gap. */
final class RestoreGaps {
  private RestoreGaps() {}

  static String describeGap(RestoreState restore) {
    return "the writes after backup " + restore.backupId() + " were not restored";
  }

  /** Returns the open writers that feed {@code fed}, or none if one of them has no positions. */
  static List<PendingWriter> listResumableWriters(
      CatalogEditor editor, SourceGeneration fed, String gapReason) {
    List<SourceGeneration> feeders = new ArrayList<>(editor.getSuccessors(fed));
    feeders.removeIf(successor -> !successor.projectionIds().contains(fed.id()));
    feeders.add(fed);
    List<PendingWriter> writers = new ArrayList<>();
    for (SourceGeneration feeder : feeders) {
      for (WriterState writer : editor.getProgress(feeder.id()).writers().values()) {
        if (!writer.open()) {
          continue;
        } else if (writer.getPositions().isEmpty()) {
          return List.of();
        }
        writers.add(
            editor.image.hasClusterVersion(ClusterVersion.RELEASE_0_3)
                ? new PendingWriter(
                    feeder.id(),
                    writer.name(),
                    fed.id(),
                    gapReason,
                    listPartitions(editor, feeder, writer))
                : new PendingWriter(feeder.id(), writer.name(), fed.id(), null, null));
      }
    }
    return writers;
  }

  /** The positions also name the partitions that the writer has left, as of a replaced topic. */
  private static List<String> listPartitions(
      CatalogEditor editor, SourceGeneration source, WriterState writer) {
    WriterId writerId = new WriterId(source.number(), writer.name());
    List<String> partitions = editor.getProgress(source.id()).listReadPartitions(writerId);
    return partitions.isEmpty() ? List.copyOf(writer.getPositions().keySet()) : partitions;
  }

  /** Returns the writers that the catalog's earlier restores still wait for. */
  static List<PendingWriter> listInheritedWriters(CatalogEditor editor) {
    RestoreState restore = editor.restore;
    return restore == null
        ? List.of()
        : restore.pendingWriters().stream()
            .map(writer -> writer.withGapReason(getGapReason(restore, writer)))
            .toList();
  }

  static @Nullable Long findGapEpoch(CatalogEditor editor) {
    return editor.restore == null ? null : editor.restore.gapEpoch();
  }

  /**
   * Returns the marker that rows may follow the checkpoint without their created-time bases, if the
   * checkpoint is restored: the rows of a backup are newer than its catalog.
   */
  static List<CreatedTimeBase> listUnsavedBaseMarkers(CatalogEditor editor, WriterState writer) {
    Long gapEpoch = findGapEpoch(editor);
    WriterState.Checkpoint checkpoint = writer.checkpoint();
    return gapEpoch == null || checkpoint == null || checkpoint.token() > gapEpoch
        ? List.of()
        : writer.getCreatedTimeBases().stream()
            .limit(1)
            .map(base -> CreatedTimeBase.createUnsavedMarker(base.partition(), base.position()))
            .toList();
  }

  /**
   * Ends a restore's gap in each generation whose pending writers have now checkpointed all their
   * restored partitions.
   *
   * @param writer its state before the checkpoint of {@code partitions}
   */
  static void recordCheckpoint(
      CatalogEditor editor, int sourceId, WriterState writer, Set<String> partitions) {
    RestoreState restore = editor.restore;
    if (restore == null || Collections.disjoint(writer.getPositions().keySet(), partitions)) {
      return;
    }
    List<PendingWriter> remaining = new ArrayList<>();
    List<PendingWriter> resumed = new ArrayList<>();
    for (PendingWriter pending : restore.pendingWriters()) {
      if (pending.sourceId() != sourceId || !pending.name().equals(writer.name())) {
        remaining.add(pending);
        continue;
      }
      List<String> awaited = Objects.requireNonNullElse(pending.partitions(), List.of());
      if (partitions.containsAll(awaited)) {
        resumed.add(pending);
      } else {
        remaining.add(
            pending.withPartitions(awaited.stream().filter(p -> !partitions.contains(p)).toList()));
      }
    }
    for (PendingWriter pending : resumed) {
      String reason = getGapReason(restore, pending);
      if (editor.progress.containsKey(pending.fedId())
          && remaining.stream()
              .noneMatch(
                  other ->
                      other.fedId() == pending.fedId()
                          && getGapReason(restore, other).equals(reason))) {
        editor.editProgress(pending.fedId(), progress -> progress.removeGap(reason));
      }
    }
    editor.restore = restore.withFinished(remaining);
  }

  private static String getGapReason(RestoreState restore, PendingWriter writer) {
    return Objects.requireNonNullElse(writer.gapReason(), describeGap(restore));
  }
}
