package dev.genlock.registry.catalog.generation;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.OpenCorrection;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Opens and finishes the corrections of a source generation and of those that it feeds. */
public final class CorrectionManager {
  /** Ends the cost in table memory of a correction that its caller never repeats. */
  private static final long MAX_OPEN_MICROS = TimeUnit.HOURS.toMicros(1);

  private static final int MAX_OPEN_COUNT = 1000;

  private CorrectionManager() {}

  /** Raises the epoch, which orders the correction after all earlier ones. */
  public static void recordCorrection(CatalogEditor editor, AdminRequest.RecordCorrection request) {
    SourceGeneration source = editor.getSource(request.source(), request.generation());
    String name = editor.getSourceName(source.id());
    SourceManager.checkSize("row_count", request.rowCount());
    editor.image.requireNewEpoch();
    editor.recordChange(
        "overwrite", "%s, %d rows".formatted(name, request.rowCount()), List.of(name));
    if (editor.image.getClusterVersion() >= ClusterVersion.RELEASE_0_3) {
      OpenCorrection correction =
          new OpenCorrection(editor.getEpoch(), editor.nowMicros + MAX_OPEN_MICROS);
      editCorrections(editor, source, corrections -> corrections.add(correction));
    }
  }

  /** Has no effect on a correction that is not open. */
  public static void finishCorrection(CatalogEditor editor, AdminRequest.FinishCorrection request) {
    editCorrections(
        editor,
        editor.getSource(request.source(), request.generation()),
        corrections -> corrections.removeIf(open -> open.epoch() == request.epoch()));
  }

  private static void editCorrections(
      CatalogEditor editor, SourceGeneration written, Consumer<List<OpenCorrection>> edit) {
    for (int sourceId : SourceManager.getFedIds(written)) {
      SourceGeneration source = editor.image.sources.find(sourceId);
      if (source == null) {
        continue;
      }
      List<OpenCorrection> corrections = new ArrayList<>(source.openCorrections());
      corrections.removeIf(open -> open.expiresMicros() <= editor.nowMicros);
      edit.accept(corrections);
      if (corrections.size() > MAX_OPEN_COUNT) {
        corrections.removeFirst();
      }
      if (!corrections.equals(source.openCorrections())) {
        editor.image.sources.put(source.withOpenCorrections(corrections));
      }
    }
  }
}
