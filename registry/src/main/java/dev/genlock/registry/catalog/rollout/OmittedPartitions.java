package dev.genlock.registry.catalog.rollout;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Judges rule 3 for the partitions that a restarted job no longer names. Its watermark speaks for
 * the whole input, which is false if no other writer has taken them over.
 */
public final class OmittedPartitions {
  private OmittedPartitions() {}

  /** Returns a refusal for each current writer of the source that has left partitions behind. */
  public static List<Refusal> listRefusals(CatalogEditor editor, Continuity continuity) {
    SourceGeneration first = editor.getSource(continuity.source().getFirstGroupingId());
    List<WriterState> writers =
        editor.getGenerations(first).stream()
            .filter(other -> other.id() == first.id() || other.projectionIds().contains(first.id()))
            .flatMap(feeder -> editor.getWriters(feeder.id()).stream())
            .filter(writer -> writer.status() != WriterState.Status.ENDED)
            .filter(writer -> !continuity.isLate(writer.interval().untilMicros()))
            .toList();
    List<Refusal> refusals = new ArrayList<>();
    for (WriterState writer : writers) {
      if (writer.omittedPartitions().isEmpty()
          || !continuity.isLate(
              Math.max(writer.omittedSinceMicros(), continuity.progress().snapshotMicros()))) {
        continue;
      }
      Set<String> partitions = new TreeSet<>(writer.omittedPartitions());
      writers.forEach(other -> partitions.removeIf(other::readsPartition));
      if (!partitions.isEmpty()) {
        refusals.add(
            new Refusal(
                ErrorCode.GENERATION_NOT_MAINTAINED,
                ("source %s is lagging (rule 3): writer %s has not named the partitions %s since it restarted at %s;"
                        + " read them again, or name them in one checkpoint if they are idle or have ended")
                    .formatted(
                        editor.getSourceName(first.id()),
                        writer.name(),
                        Messages.formatList(partitions),
                        Timestamps.format(writer.omittedSinceMicros())),
                RefusalReason.INPUT_LAGGING));
      }
    }
    return refusals;
  }
}
