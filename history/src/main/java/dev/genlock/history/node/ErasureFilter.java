package dev.genlock.history.node;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowProjector;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.history.file.Tables;
import dev.genlock.history.log.StoredRead;
import dev.genlock.protocol.serving.LoggedRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies erasures to the blocks of a history, by the rules of the store nodes. Thread-safe. */
final class ErasureFilter implements HistoryWriter.BlockFilter {
  private final ErasureIndex erasures;
  private final Map<List<EntityDefinition>, KeyCodec> keyCodecs = new HashMap<>();

  ErasureFilter(List<Erasure> records) {
    erasures = ErasureIndex.of(records);
  }

  /** Returns whether an erasure after {@code epoch} may concern the table. */
  synchronized boolean appliesToTable(List<Source> sources, String table, long epoch) {
    Source source = findSource(sources, table);
    return source == null
        ? Tables.isLogTable(table)
        : erasures.hasErasuresAfter(source.definition(), epoch);
  }

  /** Returns the same instance of each block that does not change. */
  @Override
  public synchronized List<Block> filterBlocks(
      HistoryIndex index, String table, List<Block> blocks) {
    if (erasures.isEmpty() || !appliesToTable(index.sources(), table, 0)) {
      return blocks;
    }
    Source source = findSource(index.sources(), table);
    return source == null
        ? blocks.stream().map(this::filterRead).filter(Objects::nonNull).toList()
        : filterRows(index, source, blocks);
  }

  /**
   * Removes the vectors of erased keys whatever their times, because a read may overlap the
   * erasure.
   */
  private @Nullable Block filterRead(Block block) {
    StoredRead stored = StoredRead.fromBlock(block);
    List<KeyCodec> codecs =
        stored.header().entities().stream()
            .map(entities -> keyCodecs.computeIfAbsent(entities, KeyCodec::of))
            .toList();
    List<LoggedRead.Vector> vectors =
        stored.read().vectors().stream()
            .filter(
                vector ->
                    IntStream.range(0, codecs.size())
                        .noneMatch(
                            view ->
                                isErased(
                                    stored.header().entities().get(view),
                                    codecs.get(view),
                                    vector.rows().get(view).key())))
            .toList();
    return vectors.size() == stored.read().vectors().size()
        ? block
        : vectors.isEmpty()
            ? null
            : new StoredRead(stored.header(), stored.read().withVectors(vectors)).toBlock();
  }

  private boolean isErased(List<EntityDefinition> entities, KeyCodec codec, byte[] key) {
    return IntStream.range(0, entities.size())
        .anyMatch(
            part ->
                erasures.findErasure(
                        entities.get(part),
                        Long.MIN_VALUE,
                        () -> codec.decode(key, 0, key.length).get(part))
                    != null);
  }

  private static @Nullable Source findSource(List<Source> sources, String table) {
    return sources.stream()
        .filter(source -> Tables.getRowTable(source.id()).equals(table))
        .findFirst()
        .orElse(null);
  }

  /**
   * An erasure is dated after the rows that the shards hold. The history also has those of retired
   * sources and replaced logs, so it erases all rows of a segment that had ended by that time.
   */
  private List<Block> filterRows(HistoryIndex index, Source recorded, List<Block> blocks) {
    SourceDefinition source = recorded.definition();
    Map<Integer, Long> endMicrosBySegmentId = new HashMap<>();
    KeyCodec keyCodec = KeyCodec.of(source.entities());
    RowLayout layout = RowLayout.of(source);
    List<EntityDefinition> otherEntities =
        source.isEventSource() ? source.requireEvents().listOtherEntities() : List.of();
    List<Block> kept = new ArrayList<>();
    RowBlockWriter rows = new RowBlockWriter();
    for (Block block : blocks) {
      byte[] bytes = block.bytes();
      long endMicros =
          endMicrosBySegmentId.computeIfAbsent(
              Math.abs(block.tag()), id -> index.computeSegmentEndBound(recorded, id));
      rows.clear();
      for (RowBlockReader row = new RowBlockReader(bytes); row.next(); ) {
        if (row.getRowLength() == 0) {
          appendRemoval(source, keyCodec, row, rows);
          continue;
        }
        Erasure erasure = erasures.findErasure(source, keyCodec, row);
        byte[] replacement;
        if (erasure != null && endMicros <= erasure.timeMicros()) {
          replacement = null;
        } else if (erasure != null
            && ErasureIndex.isErased(erasure, bytes, row.getRowOffset(), row.getRowLength())) {
          replacement =
              ErasureIndex.findPlaceholder(erasure, bytes, row.getRowOffset(), row.getRowLength());
        } else {
          BitSet columns = erasures.findErasedColumns(otherEntities, layout, row, endMicros);
          if (columns == null) {
            rows.append(row.getTableId(), row);
            continue;
          }
          replacement =
              RowProjector.clearColumns(
                  layout, bytes, row.getRowOffset(), row.getRowLength(), columns);
        }
        if (replacement != null) {
          rows.append(row.getTableId(), row, replacement, 0, replacement.length);
        }
      }
      if (Arrays.equals(rows.getBuffer(), 0, rows.size(), bytes, 0, bytes.length)) {
        kept.add(block);
      } else if (rows.size() > 0) {
        kept.add(new Block(block.tag(), block.timeMicros(), rows.toByteArray()));
      }
    }
    return kept;
  }

  /**
   * Takes an erased key out of a removal whatever its time, because the erasure's own removal comes
   * after it. The rest stays, because it may be the expiry of a row that was written later.
   */
  private void appendRemoval(
      SourceDefinition source, KeyCodec keyCodec, RowBlockReader row, RowBlockWriter output) {
    byte[] key = Arrays.copyOfRange(row.getBuffer(), row.getKeyOffset(), row.getRowOffset());
    if (row.getTableId() != Tables.ERASED_REMOVAL_TABLE_ID
        && isErased(source.entities(), keyCodec, key)) {
      output.append(Tables.ERASED_REMOVAL_TABLE_ID, key, 0, 0, key, 0, 0);
    } else {
      output.append(row.getTableId(), row);
    }
  }
}
