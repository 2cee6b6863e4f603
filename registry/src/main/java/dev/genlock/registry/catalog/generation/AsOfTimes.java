package dev.genlock.registry.catalog.generation;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.registry.catalog.continuity.KnownPartitions;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataChange;
import dev.genlock.registry.catalog.state.DataHistory;
import java.time.Instant;
import java.util.List;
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
      }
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
