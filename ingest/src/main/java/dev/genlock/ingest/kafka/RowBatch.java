package dev.genlock.ingest.kafka;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows that were read and not written yet. Among rows with equal key and event time it keeps
 * only the one that wins, so a crash cannot leave an earlier one saved without it.
 */
final class RowBatch {
  static final int BLOCK_BYTES = 1 << 20;

  /** Approximates the heap that the map takes for each row. */
  private static final int ENTRY_BYTES = 160;

  private record Identity(ByteBuffer key, long eventTimeMicros) {}

  /**
   * A delete of this batch whose order among the rows of its millisecond only the store knows.
   *
   * @param laterEventMicros the event times of that millisecond's rows that follow it in the batch
   */
  @SuppressWarnings("ArrayRecordComponent")
  record UnorderedDelete(
      byte[] key,
      Map<String, @Nullable Object> fields,
      DeleteOrderTracker.RowTimes times,
      Set<Long> laterEventMicros) {}

  private final int sourceId;
  private final Map<Identity, UnorderedDelete> unorderedDeletes = new LinkedHashMap<>();
  private final Map<Identity, byte[]> rows = new LinkedHashMap<>();
  private int supersededRowCount;
  private long byteCount;

  RowBatch(int sourceId) {
    this.sourceId = sourceId;
  }

  /** Takes ownership of {@code key}, and copies the first {@code length} bytes of {@code row}. */
  void addRow(byte[] key, byte[] row, int length) {
    Identity identity = new Identity(ByteBuffer.wrap(key), RowHeader.getEventTimeMicros(row, 0));
    UnorderedDelete delete =
        unorderedDeletes.isEmpty()
            ? null
            : unorderedDeletes.get(identifyMillisecond(key, identity.eventTimeMicros()));
    if (delete != null) {
      delete.laterEventMicros().add(identity.eventTimeMicros());
    }
    byte[] earlier = rows.get(identity);
    if (earlier != null) {
      supersededRowCount++;
      if (RowHeader.getCreatedTimeMicros(earlier, 0) > RowHeader.getCreatedTimeMicros(row, 0)) {
        return;
      }
    }
    rows.put(identity, Arrays.copyOf(row, length));
    byteCount += key.length + length + ENTRY_BYTES;
  }

  /** Replaces an earlier delete of the same key and millisecond, which {@code delete} includes. */
  void addUnorderedDelete(UnorderedDelete delete) {
    unorderedDeletes.put(identifyMillisecond(delete.key(), delete.times().eventMicros()), delete);
    byteCount += 3 * ENTRY_BYTES;
  }

  private static Identity identifyMillisecond(byte[] key, long eventMicros) {
    return new Identity(ByteBuffer.wrap(key), DeleteOrderTracker.roundUp(eventMicros));
  }

  List<UnorderedDelete> getUnorderedDeletes() {
    return List.copyOf(unorderedDeletes.values());
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the number of added rows that lost to another row of this batch. */
  int getSupersededRowCount() {
    return supersededRowCount;
  }

  List<byte[]> encodeBlocks() {
    List<byte[]> blocks = new ArrayList<>();
    RowBlockWriter block = new RowBlockWriter();
    for (var entries = rows.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Identity, byte[]> entry = entries.next();
      byte[] key = entry.getKey().key().array();
      block.append(sourceId, key, 0, key.length, entry.getValue(), 0, entry.getValue().length);
      if (block.size() >= BLOCK_BYTES || !entries.hasNext()) {
        blocks.add(block.toByteArray());
        block.clear();
      }
    }
    return blocks;
  }

  void clear() {
    rows.clear();
    unorderedDeletes.clear();
    supersededRowCount = 0;
    byteCount = 0;
  }
}
