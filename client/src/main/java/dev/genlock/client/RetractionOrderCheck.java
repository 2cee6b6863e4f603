package dev.genlock.client;

import dev.genlock.client.write.WriteDispatcher;
import dev.genlock.core.row.EventCollisions;
import dev.genlock.core.row.EventFanOut;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.StreamOrigin;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Refuses a write in which a retraction follows the event of another first key with its time and
 * id. A later grouping stores no first key in a retraction, so it would remove that event too.
 */
final class RetractionOrderCheck {
  private RetractionOrderCheck() {}

  /** {@code omittedCopies} is as for {@link EventFanOut#splitRows(byte[], BitSet)}. */
  static void checkRetractions(
      byte[] block, BitSet omittedCopies, EventFanOut fanOut, List<EventCollisions> groupings) {
    if (!hasUnorderedRetraction(block)) {
      return;
    }
    Comparator<Integer> order =
        Comparator.<Integer>comparingLong(offset -> getCreatedMicros(block, offset))
            .thenComparing(Comparator.naturalOrder());
    for (int groupingIndex = 1; groupingIndex < groupings.size(); groupingIndex++) {
      // For each row key of the grouping, the offset of the last row of each first key.
      Map<ByteBuffer, Map<ByteBuffer, Integer>> lastOffsetsByKey = new HashMap<>();
      int copyIndex = groupingIndex;
      for (RowBlockReader row = new RowBlockReader(block);
          row.next();
          copyIndex += groupings.size()) {
        byte[] key = omittedCopies.get(copyIndex) ? null : fanOut.encodeKey(row, groupingIndex);
        if (key != null) {
          lastOffsetsByKey
              .computeIfAbsent(ByteBuffer.wrap(key), unused -> new HashMap<>())
              .merge(
                  ByteBuffer.wrap(block, row.getKeyOffset(), row.getKeyLength()),
                  row.getRowOffset(),
                  BinaryOperator.maxBy(order));
        }
      }
      for (Map<ByteBuffer, Integer> lastOffsets : lastOffsetsByKey.values()) {
        if (RowHeader.isTombstone(block, Collections.max(lastOffsets.values(), order))) {
          for (int offset : lastOffsets.values()) {
            if (!RowHeader.isTombstone(block, offset)) {
              throw groupings.get(groupingIndex).createRefusal();
            }
          }
        }
      }
    }
  }

  /** Stream rows are ordered by their records, which the ingest node checks. */
  private static boolean hasUnorderedRetraction(byte[] block) {
    for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
      if (RowHeader.isTombstone(block, row.getRowOffset())) {
        return !StreamOrigin.isPresent(block, row.getRowOffset());
      }
    }
    return false;
  }

  private static long getCreatedMicros(byte[] block, int offset) {
    long createdMicros = RowHeader.getCreatedTimeMicros(block, offset);
    return createdMicros == WriteDispatcher.PENDING_CREATED_MICROS ? Long.MAX_VALUE : createdMicros;
  }
}
