package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.registry.catalog.continuity.Deliveries;
import dev.genlock.registry.catalog.continuity.InputEditor;
import dev.genlock.registry.catalog.continuity.InputMigration;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterId;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.rollout.ComparisonManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Applies the events of a writer to the inputs of every generation that receives its rows. */
public final class InputManager {
  private InputManager() {}

  /** From cluster version 3 on, gives each generation that has none its {@link Deliveries}. */
  public static void convertProgress(CatalogEditor editor, List<HistoryReply.Entry> history) {
    if (!editor.image.hasClusterVersion(ClusterVersion.RELEASE_0_3)) {
      return;
    }
    List<Integer> convertedIds = new ArrayList<>();
    editor.progress.forEach(
        (id, progress) -> {
          if (progress.deliveries() == null) {
            Deliveries deliveries =
                InputMigration.createDeliveries(
                    editor.getSource(id), progress, collectWrittenProgress(editor, id));
            editor.editProgress(id, converted -> converted.setDeliveries(deliveries));
            // Earlier versions recorded no write that was not progress.
            editor.editProgress(id, converted -> converted.recordDirectWrite(editor.nowMicros));
            if (editor.getSource(id).expiredBeforeMicros() != null) {
              long changeMicros = RetentionRules.estimateChangeMicros(editor, id, history);
              editor.editProgress(id, converted -> converted.recordRetentionChange(changeMicros));
            }
            if (editor.getSource(id).definition().initialLoad() == InitialLoad.REQUIRED) {
              DataVersionManager.requireLoadedArchives(editor, editor.getSource(id));
            }
            convertedIds.add(id);
          }
        });
    ComparisonManager.convertGenerations(editor, convertedIds);
  }

  static void editFedInputs(
      CatalogEditor editor, SourceGeneration written, Consumer<InputEditor> edit) {
    if (editor.getProgress(written.id()).deliveries() == null) {
      return;
    }
    String name = written.definition().name();
    for (int fedId : SourceManager.getFedIds(written)) {
      int number = editor.getSource(fedId).number();
      editor.editProgress(
          fedId,
          progress -> progress.editInputs(number, writer -> isOpen(editor, name, writer), edit));
    }
  }

  private static SortedMap<Integer, SourceProgress> collectWrittenProgress(
      CatalogEditor editor, int fedId) {
    SortedMap<Integer, SourceProgress> written = new TreeMap<>();
    for (int id : editor.sources.getUnretiredIds(editor.getSource(fedId).definition().name())) {
      SourceGeneration source = editor.getSource(id);
      if (SourceManager.getFedIds(source).contains(fedId)) {
        written.put(source.number(), editor.getProgress(id));
      }
    }
    return written;
  }

  private static boolean isOpen(CatalogEditor editor, String sourceName, WriterId writerId) {
    Integer id =
        editor.sources.unretiredIds().get(new GenerationName(sourceName, writerId.generation()));
    WriterState writer = id == null ? null : editor.getProgress(id).writers().get(writerId.name());
    return writer != null && writer.open();
  }
}
