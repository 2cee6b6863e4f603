package dev.genlock.store.state;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowTrailer;
import java.util.ArrayList;
import java.util.List;

/**
 * Rows that a replica substitutes for those of a data version that it has missed: the rows of
 * {@code scan} that are ordered after {@code afterMicros}.
 */
public record MergeInput(VersionScan scan, long afterMicros) {
  /** Returns the inputs of version {@code missedId}: first the served rows, then archives. */
  public static List<MergeInput> listInputs(
      ShardState state, SourceGeneration source, int servedId, int missedId) {
    List<MergeInput> inputs = new ArrayList<>();
    DataVersion served = source.findVersion(servedId);
    DataVersion missed = source.findVersion(missedId);
    long servedMicros = served == null ? Long.MIN_VALUE : served.asOfMicros();
    long missedMicros = missed == null ? Long.MIN_VALUE : missed.asOfMicros();
    boolean undoesLoad = servedMicros > missedMicros;
    for (DataVersion version : source.dataVersions()) {
      if (version.tableId() == missedId) {
        undoesLoad |=
            state.findArchive(version.restoredTableId()) != null
                || (served != null && served.number() > version.number());
        inputs.add(createArchiveInput(state, source, version.restoredTableId(), Long.MIN_VALUE));
      } else if (servedMicros > missedMicros) {
        long writtenAfterMicros = Math.max(version.asOfMicros(), missedMicros);
        inputs.add(createArchiveInput(state, source, version.tableId(), writtenAfterMicros));
        inputs.add(
            createArchiveInput(state, source, version.restoredTableId(), writtenAfterMicros));
      }
    }
    inputs.removeIf(input -> state.findArchive(input.scan.getVersionId()) == null);
    // The rows of an undone load would pass for written ones, or replace restored ones.
    inputs.addFirst(
        new MergeInput(
            new VersionScan(state, source.id(), servedId),
            undoesLoad ? Math.max(servedMicros, missedMicros) : Long.MIN_VALUE));
    return inputs;
  }

  /** Omits the rows whose successors an earlier retention may have expired. */
  private static MergeInput createArchiveInput(
      ShardState state, SourceGeneration source, int versionId, long writtenAfterMicros) {
    Long floorMicros = source.expiredBeforeMicros();
    return new MergeInput(
        new VersionScan(state, 0, versionId),
        floorMicros == null || floorMicros <= writtenAfterMicros
            ? writtenAfterMicros
            : floorMicros - 1);
  }

  public boolean includesRow(RowBlockReader row) {
    return RowTrailer.getOrderMicros(row.getBuffer(), row.getRowOffset(), row.getRowLength())
        > afterMicros;
  }
}
