package dev.genlock.backup;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.registry.catalog.generation.ErasureManager.Content;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Dates the erasures that followed a backup no earlier than the backup's rows of their keys. An
 * erasure's own time covers only the rows that the cluster held, but the backup may have later rows
 * of a source that was retired since. Thread-safe.
 */
final class LaterErasures {
  private final ErasureIndex index;
  private final long oldestErasureMicros;

  /** The time of the newest row that an erasure names, if that is after the erasure's time. */
  private final Map<Content, Long> newestRowMicros = new HashMap<>();

  /** Selects the records of {@code exports} that the backup lacks and that follow its end. */
  LaterErasures(List<List<Erasure>> exports, List<Erasure> backupRecords, long backupEndMicros) {
    Set<Content> earlier = backupRecords.stream().map(Content::of).collect(Collectors.toSet());
    List<Erasure> records =
        exports.stream()
            .flatMap(List::stream)
            .filter(r -> r.timeMicros() > backupEndMicros && !earlier.contains(Content.of(r)))
            .toList();
    index = ErasureIndex.of(records);
    oldestErasureMicros =
        records.stream().mapToLong(Erasure::timeMicros).min().orElse(Long.MAX_VALUE);
  }

  /** Must see every block of the backup before {@link #raiseTimes}. */
  void recordRows(SourceDefinition source, byte[] block) {
    for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
      long rowMicros = ErasureIndex.getRowMicros(block, row.getRowOffset(), row.getRowLength());
      if (rowMicros > oldestErasureMicros) {
        recordIds(source.listStoredEntities(), decodeIds(source, row), rowMicros);
      }
    }
  }

  /** Returns {@code records}, with the times that cover the recorded rows. */
  synchronized List<Erasure> raiseTimes(List<Erasure> records) {
    return records.stream()
        .map(r -> r.withTimeMicros(newestRowMicros.getOrDefault(Content.of(r), r.timeMicros())))
        .toList();
  }

  private synchronized void recordIds(
      List<EntityDefinition> entities, List<@Nullable Object> ids, long rowMicros) {
    for (int position = 0; position < ids.size(); position++) {
      Object id = ids.get(position);
      Erasure erasure =
          id == null ? null : index.findErasure(entities.get(position), rowMicros, () -> id);
      if (erasure != null && erasure.timeMicros() < rowMicros) {
        newestRowMicros.merge(Content.of(erasure), rowMicros, Math::max);
      }
    }
  }

  /** Returns the row's ids, in the order of {@link SourceDefinition#listStoredEntities}. */
  private static List<@Nullable Object> decodeIds(SourceDefinition source, RowBlockReader row) {
    byte[] block = row.getBuffer();
    List<@Nullable Object> ids =
        new ArrayList<>(
            KeyCodec.of(source.entities()).decode(block, row.getKeyOffset(), row.getKeyLength()));
    if (source.isEventSource() && !RowHeader.isTombstone(block, row.getRowOffset())) {
      RowLayout layout = RowLayout.of(source);
      int firstKeyColumn = source.listDeclaredColumns().size();
      for (int column = firstKeyColumn; column < layout.getColumnCount(); column++) {
        ids.add(layout.getValue(block, row.getRowOffset(), column));
      }
    }
    return ids;
  }
}
