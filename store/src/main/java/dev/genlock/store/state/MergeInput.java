package dev.genlock.store.state;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowTrailer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Rows that a replica substitutes for those of a data version that it has missed: the rows of
 * {@code scan} that are ordered after {@code afterMicros}.
 */
public record MergeInput(VersionScan scan, long afterMicros) {
  /** Returns the inputs of version {@code missedId}: first the served rows, then archives. */
  public static List<MergeInput> listInputs(
      ShardState state, SourceGeneration source, int servedId, int missedId) {
    List<MergeInput> inputs = new ArrayList<>();
    Map<Integer, DataVersion> versions = new TreeMap<>();
    source.dataVersions().forEach(version -> versions.put(version.tableId(), version));
    source.listRemovedVersions().forEach(version -> versions.put(version.tableId(), version));
    DataVersion served = source.findRecordedVersion(servedId);
    DataVersion missed = versions.remove(missedId);
    long servedMicros = served == null ? Long.MIN_VALUE : served.asOfMicros();
    long missedMicros = missed == null ? Long.MIN_VALUE : missed.asOfMicros();
    List<DataVersion> restoredVersions =
        versions.values().stream()
            .filter(
                version ->
                    missed != null
                        && version.number() == missed.number()
                        && version.tableId() < missedId)
            .toList();
    boolean undoesLoad =
        served != null
            && (missed == null ? servedMicros > missedMicros : served.isUndoneBy(missed));
    Long sourceFloorMicros = source.expiredBeforeMicros();
    for (DataVersion version : versions.values()) {
      // A rollback restores what a version served after a longer retention.
      long floorMicros =
          sourceFloorMicros == null || !restoredVersions.isEmpty()
              ? version.expiredBeforeMicros()
              : Math.max(sourceFloorMicros, version.expiredBeforeMicros());
      if (restoredVersions.contains(version)) {
        undoesLoad |= state.findArchive(version.tableId()) != null;
        inputs.add(createArchiveInput(state, version.tableId(), floorMicros, Long.MIN_VALUE));
      } else if (servedMicros > missedMicros) {
        long writtenAfterMicros = Math.max(version.asOfMicros(), missedMicros);
        inputs.add(createArchiveInput(state, version.tableId(), floorMicros, writtenAfterMicros));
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
      ShardState state, int versionId, long floorMicros, long writtenAfterMicros) {
    return new MergeInput(
        new VersionScan(state, 0, versionId),
        floorMicros <= writtenAfterMicros ? writtenAfterMicros : floorMicros - 1);
  }

  public boolean includesRow(RowBlockReader row) {
    return RowTrailer.getOrderMicros(row.getBuffer(), row.getRowOffset(), row.getRowLength())
        > afterMicros;
  }
}
