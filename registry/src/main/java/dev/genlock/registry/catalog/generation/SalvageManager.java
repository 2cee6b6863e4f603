package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataHistory;
import dev.genlock.registry.catalog.state.RestoreState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings an outdated catalog up to the layout that the store nodes saved. Their rows decide which
 * sources exist and which data version each serves. Views, manifests and routes stay as the catalog
 * has them, because views are computed again from their own definitions.
 */
public final class SalvageManager {
  /** Covers the generations that were both created and retired unseen, as a restore does. */
  private static final int SKIPPED_COUNT = 100;

  private SalvageManager() {}

  /**
   * Returns a description of each source that was added or retired.
   *
   * @param versionIds the table id of the data version to serve, by source id
   */
  public static List<String> adoptLayout(
      CatalogEditor editor, ClusterLayout layout, Map<Integer, Integer> versionIds) {
    RestoreManager.checkNotRestoring(editor);
    ClusterImage image = layout.toImage();
    editor.image.skipToEpoch(image.epoch());
    image.keyspaces().values().forEach(editor.image.keyspaces::put);
    List<String> changes = new ArrayList<>();
    for (int sourceId : List.copyOf(editor.image.sources.getAll().keySet())) {
      if (!image.sources().containsKey(sourceId)) {
        GenerationManager.removeSourceWithViews(editor, sourceId);
        changes.add("retired source " + editor.getSourceName(sourceId) + " and its views");
      }
    }
    for (SourceGeneration source : image.sources().values()) {
      boolean isNew = editor.image.sources.find(source.id()) == null;
      adoptSource(editor, source, versionIds.get(source.id()), isNew);
      if (isNew) {
        changes.add("added source " + editor.getSourceName(source.id()));
      }
    }
    skipIssuedNumbers(editor, layout, image);
    return changes;
  }

  private static void adoptSource(
      CatalogEditor editor, SourceGeneration source, @Nullable Integer versionId, boolean isNew) {
    DataVersion version =
        versionId == null ? source.getServedVersion() : source.findVersion(versionId);
    if (version == null) {
      throw GenlockException.invalidArgument(
          "the rows of source %s@%d belong to a data version with table id %d, which no layout describes; add the directories of more store nodes"
              .formatted(source.definition().name(), source.number(), versionId));
    }
    if (isNew) {
      source
          .definition()
          .entities()
          .forEach(entity -> editor.entities = editor.entities.plus(entity.name(), entity));
      DefinitionManager.createProgress(editor, source);
    }
    DefinitionManager.saveSource(
        editor,
        source.withDataVersions(
            List.of(version.withState(DataVersion.State.SERVED, version.stateEpoch()))));
    if (isNew) {
      editor.sources = editor.sources.withCurrent(source.id());
    }
    int lastNumber = source.dataVersions().stream().mapToInt(DataVersion::number).max().orElse(0);
    editor.editDataHistory(
        source.definition().name(),
        history ->
            new DataHistory(
                    Math.max(history.lastNumber(), lastNumber), history.versions(), null, List.of())
                .withoutVersions(
                    other ->
                        other.sourceId() == source.id() && other.number() != version.number()));
  }

  /** A restore skips source numbers itself. */
  private static void skipIssuedNumbers(
      CatalogEditor editor, ClusterLayout layout, ClusterImage image) {
    int lastTableId =
        image.sources().values().stream()
            .flatMapToInt(
                source ->
                    IntStream.concat(
                        IntStream.of(source.id()),
                        source.dataVersions().stream().mapToInt(DataVersion::tableId)))
            .reduce(layout.lastViewId(), Math::max);
    editor.skipTableIds(lastTableId, SKIPPED_COUNT);
    int lastViewNumber =
        editor.views.allIds().keySet().stream()
            .mapToInt(GenerationName::number)
            .reduce(layout.lastViewNumber(), Math::max);
    editor.restore =
        new RestoreState(
            "salvage",
            editor.nowMicros,
            true,
            RestoreManager.getSourceNumberFloor(editor),
            Math.max(lastViewNumber, RestoreManager.getViewNumberFloor(editor)) + SKIPPED_COUNT,
            List.of());
  }
}
