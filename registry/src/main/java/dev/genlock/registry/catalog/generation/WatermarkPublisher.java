package dev.genlock.registry.catalog.generation;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.Watermark;
import dev.genlock.registry.catalog.continuity.EventCoverage;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataChange;
import java.util.ArrayList;
import java.util.List;

/** Lists the watermarks that leases carry to the store nodes. */
public final class WatermarkPublisher {
  private WatermarkPublisher() {}

  /**
   * Returns those of each grouping's served version, and of the staged one, to which a shard may
   * switch before its node's next lease. It changes {@code editor}, which must be a private copy.
   */
  public static List<Watermark> listWatermarks(CatalogEditor editor) {
    List<Watermark> watermarks = new ArrayList<>();
    for (SourceGeneration source : editor.image.sources.getAll().values()) {
      if (!source.definition().isEventSource()) {
        continue;
      }
      watermarks.add(createWatermark(editor, source, source.getServedVersion()));
      DataVersion staged = source.findStagedVersion();
      DataChange change = editor.getDataHistory(source.definition().name()).pending();
      if (staged != null && change != null) {
        long newestMicros = editor.getProgress(source.id()).newestEventMicros();
        DataSwitcher.updateBaseline(editor, source, change.load());
        editor.editProgress(source.id(), progress -> progress.observeEventTime(newestMicros));
        watermarks.add(createWatermark(editor, source, staged));
      }
    }
    return watermarks;
  }

  private static Watermark createWatermark(
      CatalogEditor editor, SourceGeneration source, DataVersion version) {
    return new EventCoverage(editor.getContinuity(source.id(), editor.nowMicros))
        .createWatermark(version);
  }
}
