package dev.genlock.registry.catalog.generation;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.registry.catalog.continuity.Baseline;
import dev.genlock.registry.catalog.continuity.KnownPartitions;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataChange;
import dev.genlock.registry.catalog.state.DataHistory;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Moves the as-of time of a replace load to the end of its millisecond, if the load must replace
 * rows that are ordered there. That is so if its newest rows are dated exactly at the start of that
 * millisecond, as daily rows are: their times have no finer resolution.
 */
public final class AsOfTimes {
  private AsOfTimes() {}

  static long computeAsOfMicros(
      CatalogEditor editor,
      SourceGeneration source,
      Instant asOf,
      @Nullable Instant newestEventTime) {
    long micros = Timestamps.toMicros(asOf);
    boolean hasRoundedRows =
        editor.listFedIds(source).stream()
            .anyMatch(id -> !WriterManager.getPartitions(editor, id).equals(KnownPartitions.EMPTY));
    return hasRoundedRows ? roundUp(micros, newestEventTime) : micros;
  }

  /**
   * Rounds the as-of times that earlier releases stored, and the later ones of their generations.
   */
  public static void roundEarlierVersions(CatalogEditor editor) {
    for (SourceGeneration source : List.copyOf(editor.image.sources.getAll().values())) {
      int id = source.id();
      editor.partitions =
          editor.partitions.plus(
              id, WriterManager.getPartitions(editor, id).withPredatesUpgrade(true));
      DataHistory history = editor.getDataHistory(source.definition().name());
      List<DataVersion> versions =
          source.dataVersions().stream()
              .map(version -> roundVersion(history, id, version))
              .toList();
      if (!versions.equals(source.dataVersions())) {
        editor.image.sources.put(source.withDataVersions(versions));
        for (int index = 0; index < versions.size(); index++) {
          roundBaseline(editor, source, source.dataVersions().get(index), versions.get(index));
        }
      }
    }
  }

  /** Keeps the date of a snapshot equal to the as-of time of its served or archived version. */
  private static void roundBaseline(
      CatalogEditor editor, SourceGeneration source, DataVersion stored, DataVersion rounded) {
    UnaryOperator<Baseline> round =
        baseline ->
            baseline.snapshotMicros() == stored.asOfMicros()
                ? baseline.withSnapshotMicros(rounded.asOfMicros())
                : baseline;
    if (stored.state() == DataVersion.State.SERVED) {
      editor.editProgress(source.id(), progress -> progress.editBaseline(round));
    }
    String name = source.definition().name();
    DataHistory.Version version =
        editor.getDataHistory(name).getVersion(source.id(), stored.number());
    DataHistory.Archive archive = version.archive();
    if (archive != null) {
      DataHistory.Archive changed =
          new DataHistory.Archive(
              archive.timeMicros(),
              archive.rowCount(),
              round.apply(archive.baseline()),
              archive.byteCount());
      editor.editDataHistory(name, history -> history.withVersion(version.withArchive(changed)));
    }
  }

  private static DataVersion roundVersion(DataHistory history, int sourceId, DataVersion version) {
    DataChange.Load load = history.getVersion(sourceId, version.number()).load();
    if (load == null && version.state().isStaged() && history.pending() != null) {
      load = history.pending().load();
    }
    return load == null
        ? version
        : version.withAsOfMicros(roundUp(version.asOfMicros(), load.newestEventTime()));
  }

  private static long roundUp(long asOfMicros, @Nullable Instant newestEventTime) {
    return newestEventTime != null
            && asOfMicros == Timestamps.toMicros(newestEventTime)
            && asOfMicros == Timestamps.truncateToMillis(asOfMicros)
        ? Timestamps.roundUpToEndOfMillisecond(asOfMicros)
        : asOfMicros;
  }
}
