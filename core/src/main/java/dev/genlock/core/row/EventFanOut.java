package dev.genlock.core.row;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the events that a {@link SourceRowEncoder} has encoded for the first grouping of an event
 * source to all its groupings. A grouping gets no copy of an event in which one of its key fields
 * is null. Not thread-safe.
 */
public final class EventFanOut {
  private final SourceDefinition source;
  private final RowLayout layout;
  private final KeyCodec keyCodec;
  private final List<Target> targets = new ArrayList<>();

  /**
   * One grouping.
   *
   * @param keyFields the position of each part of its key, as {@link #findField} returns it
   * @param columnFields that of each of its columns
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Target(KeyCodec keyCodec, RowWriter writer, int[] keyFields, int[] columnFields) {}

  public EventFanOut(SourceDefinition source) {
    this.source = source;
    layout = RowLayout.of(source);
    keyCodec = KeyCodec.of(source.entities());
    for (SourceDefinition grouping : source.listGroupings()) {
      targets.add(
          new Target(
              KeyCodec.of(grouping.entities()),
              new RowWriter(RowLayout.of(grouping)),
              grouping.entities().stream()
                  .map(EntityDefinition::key)
                  .mapToInt(this::findField)
                  .toArray(),
              grouping.columns().stream().mapToInt(column -> findField(column.name())).toArray()));
    }
  }

  /** Like {@link #splitRows(byte[], BitSet)}, with all copies. */
  public List<RowBlockWriter> splitRows(byte[] block) {
    return splitRows(block, new BitSet());
  }

  /**
   * Returns one block for each grouping, whose table ids follow those in {@code block}.
   *
   * @param omittedCopies has the bit {@code rowIndex * groupingCount + groupingIndex} set for each
   *     copy to omit
   * @throws GenlockException naming the first row that is invalid in any grouping
   */
  public List<RowBlockWriter> splitRows(byte[] block, BitSet omittedCopies) {
    List<RowBlockWriter> blocks =
        targets.stream().map(target -> new RowBlockWriter(block.length)).toList();
    RowBlockReader row = new RowBlockReader(block);
    for (int rowIndex = 0; row.next(); rowIndex++) {
      try {
        checkRow(row);
        List<Object> keyParts = keyCodec.decode(block, row.getKeyOffset(), row.getKeyLength());
        for (int index = 0; index < targets.size(); index++) {
          if (!omittedCopies.get(rowIndex * targets.size() + index)) {
            appendCopy(row, keyParts, index, blocks.get(index));
          }
        }
      } catch (GenlockException e) {
        throw e.withContext("rows[" + rowIndex + "]");
      }
    }
    return blocks;
  }

  /** Returns the index of a column of the first grouping, or the complement of a key part's. */
  private int findField(String name) {
    int column = source.findColumnIndex(name);
    return column >= 0 ? column : ~keyCodec.getFields().indexOf(name);
  }

  private void checkRow(RowBlockReader row) {
    byte[] block = row.getBuffer();
    int offset = row.getRowOffset();
    if (!EventKey.isEventKey(block, row.getKeyOffset(), row.getKeyLength())
        || row.getRowLength() < layout.getFixedSize()
        || RowHeader.getTag(block, offset) != layout.getTag()
        || RowTrailer.isPresent(block, offset)) {
      throw invalidArgument(
          "it is not an event or a retraction of source %s with the keys of all groupings"
              .formatted(source.name()));
    }
  }

  /** Returns the key of the copy of {@code row} in a grouping, or null if that gets no copy. */
  public byte @Nullable [] encodeKey(RowBlockReader row, int groupingIndex) {
    List<Object> keyParts =
        keyCodec.decode(row.getBuffer(), row.getKeyOffset(), row.getKeyLength());
    return encodeKey(row, keyParts, targets.get(groupingIndex));
  }

  private byte @Nullable [] encodeKey(RowBlockReader row, List<Object> keyParts, Target target) {
    byte[] block = row.getBuffer();
    int offset = row.getRowOffset();
    @Nullable Object[] parts = new Object[target.keyFields.length];
    for (int index = 0; index < parts.length; index++) {
      int field = target.keyFields[index];
      parts[index] = field < 0 ? keyParts.get(~field) : layout.getValue(block, offset, field);
      if (parts[index] == null) {
        return null;
      }
    }
    return EventKey.encode(
        target.keyCodec.encodeParts(parts),
        EventKey.getTimeMicros(block, row.getKeyOffset(), row.getKeyLength()),
        block,
        EventKey.getIdOffset(block, row.getKeyOffset(), row.getKeyLength()),
        EventKey.getIdLength(block, row.getKeyOffset(), row.getKeyLength()));
  }

  private void appendCopy(
      RowBlockReader row, List<Object> keyParts, int groupingIndex, RowBlockWriter output) {
    Target target = targets.get(groupingIndex);
    byte[] key = encodeKey(row, keyParts, target);
    if (key == null) {
      return;
    }
    byte[] block = row.getBuffer();
    int offset = row.getRowOffset();
    int length = copyValues(block, offset, keyParts, target);
    byte[] copy = target.writer.getBuffer();
    if (StreamOrigin.isPresent(block, offset)) {
      copy = StreamOrigin.copyOrigin(block, offset, row.getRowLength(), copy, length);
      length = copy.length;
    }
    output.append(row.getTableId() + groupingIndex, key, 0, key.length, copy, 0, length);
  }

  /** Returns the length of the row in the target's writer. */
  private int copyValues(byte[] block, int offset, List<Object> keyParts, Target target) {
    long eventMicros = RowHeader.getEventTimeMicros(block, offset);
    long createdMicros = RowHeader.getCreatedTimeMicros(block, offset);
    RowWriter writer = target.writer;
    if (RowHeader.isTombstone(block, offset)) {
      return writer.writeTombstone(eventMicros, createdMicros);
    }
    writer.begin(eventMicros, createdMicros);
    for (int column = 0; column < target.columnFields.length; column++) {
      int field = target.columnFields[column];
      if (field < 0) {
        writer.setValue(column, keyParts.get(~field));
      } else {
        writer.copyColumn(column, layout, block, offset, field);
      }
    }
    return writer.finish();
  }
}
