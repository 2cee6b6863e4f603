package dev.genlock.client;

import dev.genlock.client.write.WriteDispatcher;
import dev.genlock.core.row.EventCollisions;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTies;
import dev.genlock.core.row.StreamOrigin;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Decides the {@linkplain RowTies ties} among the copies that one write has for one grouping. */
final class GroupingTies {
  private GroupingTies() {}

  /**
   * Returns {@code copies} without the earlier rows of each tie. A block of stream rows is
   * unchanged, because their offsets order them.
   *
   * @param events the rows of the write, with the keys of the first grouping
   */
  static RowBlockWriter removeTies(
      byte[] events, RowBlockWriter copies, EventCollisions collisions) {
    RowBlockReader first = copies.createReader();
    first.next();
    if (copies.getRowCount() == 1
        || StreamOrigin.isPresent(first.getBuffer(), first.getRowOffset())) {
      return copies;
    }
    RowBlockWriter lastRows = RowTies.removeEarlierRows(copies);
    if (lastRows.getRowCount() == copies.getRowCount() || !collisions.isPossible()) {
      return lastRows;
    }
    Set<ByteBuffer> movedIds = findMovedIds(events);
    RowBlockWriter result = new RowBlockWriter(copies.size());
    Map<ByteBuffer, Integer> previousOffsets = new HashMap<>();
    byte[] block = copies.getBuffer();
    for (RowBlockReader row = copies.createReader(); row.next(); ) {
      int offset = row.getRowOffset();
      Integer previous = previousOffsets.put(ByteBuffer.wrap(RowTies.encodeIdentity(row)), offset);
      if (previous != null && collisions.areDifferentEvents(block, offset, block, previous)) {
        throw collisions.createRefusal();
      } else if (previous != null
          && RowHeader.isTombstone(block, previous)
          && movedIds.contains(getTimeAndId(row))) {
        appendEarlierRetraction(result, row, previous);
      }
    }
    for (RowBlockReader row = lastRows.createReader(); row.next(); ) {
      result.append(row.getTableId(), row);
    }
    return result;
  }

  /**
   * The store refuses a moved event unless its retraction came first, so that is kept. It is
   * created a microsecond earlier, because it would win a tie.
   */
  private static void appendEarlierRetraction(
      RowBlockWriter result, RowBlockReader key, int offset) {
    byte[] retraction =
        Arrays.copyOfRange(key.getBuffer(), offset, offset + RowHeader.SOURCE_HEADER_SIZE);
    long createdMicros = RowHeader.getCreatedTimeMicros(retraction, 0);
    LittleEndian.putLong(
        retraction,
        RowHeader.CREATED_TIME_OFFSET,
        createdMicros == WriteDispatcher.PENDING_CREATED_MICROS
            ? WriteDispatcher.BEFORE_PENDING_CREATED_MICROS
            : createdMicros - 1);
    result.append(key.getTableId(), key, retraction, 0, retraction.length);
  }

  /** Returns the times and ids that {@code events} has under more than one key. */
  private static Set<ByteBuffer> findMovedIds(byte[] events) {
    Map<ByteBuffer, ByteBuffer> keysById = new HashMap<>();
    Set<ByteBuffer> movedIds = new HashSet<>();
    for (RowBlockReader row = new RowBlockReader(events); row.next(); ) {
      ByteBuffer key = ByteBuffer.wrap(events, row.getKeyOffset(), row.getKeyLength());
      if (!key.equals(keysById.computeIfAbsent(getTimeAndId(row), unused -> key))) {
        movedIds.add(getTimeAndId(row));
      }
    }
    return movedIds;
  }

  private static ByteBuffer getTimeAndId(RowBlockReader row) {
    byte[] block = row.getBuffer();
    return ByteBuffer.wrap(
        block,
        EventKey.getIdOffset(block, row.getKeyOffset(), row.getKeyLength()) - Long.BYTES,
        EventKey.getIdLength(block, row.getKeyOffset(), row.getKeyLength()) + Long.BYTES);
  }
}
