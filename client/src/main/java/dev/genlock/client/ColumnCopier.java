package dev.genlock.client;

import dev.genlock.client.read.KeyLookup;
import dev.genlock.client.read.ViewDecoder;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.LittleEndian;
import java.util.Arrays;
import java.util.Objects;

/**
 * Copies a {@link FeatureBatch} column by column. It finds a view's rows once for all its adjacent
 * features, in tiles of vectors whose rows stay in the CPU cache. The rows that have all their
 * values, as most do, are copied without a branch for each value.
 */
final class ColumnCopier {
  private static final int TILE_VECTOR_COUNT = 128;
  private static final byte PRESENT = (byte) FeatureStatus.PRESENT.ordinal();

  private final FeatureBatch batch;

  // The tile's rows that have all their values, and from completeCount on its other rows.
  private final byte[][] replies;
  private final int[] vectorIndexes;
  private final int[] rowOffsets;
  private final FeatureStatus[] rowStatuses;
  private int completeCount;

  ColumnCopier(FeatureBatch batch) {
    this.batch = batch;
    int tileSize = Math.min(batch.getVectorCount(), TILE_VECTOR_COUNT);
    replies = new byte[tileSize][];
    vectorIndexes = new int[tileSize];
    rowOffsets = new int[tileSize];
    rowStatuses = new FeatureStatus[tileSize];
  }

  /** See {@link FeatureBatch#copyColumns}. */
  void copyColumns(byte[] statuses, byte[][] values, int[] valueOffsets) {
    int vectorCount = batch.getVectorCount();
    ViewDecoder[] decoders = batch.plan.featureDecoders;
    for (int firstIndex = 0; firstIndex < vectorCount; firstIndex += TILE_VECTOR_COUNT) {
      int count = Math.min(vectorCount - firstIndex, TILE_VECTOR_COUNT);
      for (int feature = 0; feature < decoders.length; feature++) {
        ViewDecoder decoder = decoders[feature];
        if (feature == 0 || !decoder.equals(decoders[feature - 1])) {
          findRows(decoder, firstIndex, count);
        }
        int column = batch.plan.featureColumns[feature];
        int width = decoder.layout.getType(column).getFixedWidth();
        int slotOffset = decoder.layout.getSlotOffset(column);
        int statusOffset = feature * vectorCount;
        Arrays.fill(
            statuses, statusOffset + firstIndex, statusOffset + firstIndex + count, PRESENT);
        copyValues(0, completeCount, slotOffset, width, values[feature], valueOffsets[feature]);
        for (int i = completeCount; i < count; i++) {
          FeatureStatus status = rowStatuses[i];
          if (status == FeatureStatus.PRESENT) {
            status = decoder.layout.getStatus(replies[i], rowOffsets[i], column);
          }
          statuses[statusOffset + vectorIndexes[i]] = (byte) status.ordinal();
          if (status == FeatureStatus.PRESENT) {
            copyValues(i, i + 1, slotOffset, width, values[feature], valueOffsets[feature]);
          }
        }
      }
    }
  }

  private void findRows(ViewDecoder decoder, int firstIndex, int count) {
    completeCount = 0;
    int firstIncomplete = count;
    for (int vectorIndex = firstIndex; vectorIndex < firstIndex + count; vectorIndex++) {
      KeyLookup lookup = batch.getLookup(vectorIndex, decoder);
      byte[] reply = Objects.requireNonNull(lookup.reply);
      int rowOffset = batch.getRowOffset(lookup, decoder);
      FeatureStatus status = batch.getRowStatus(lookup, decoder);
      boolean isComplete =
          status == FeatureStatus.PRESENT && !decoder.layout.hasNull(reply, rowOffset);
      int i = isComplete ? completeCount++ : --firstIncomplete;
      replies[i] = reply;
      vectorIndexes[i] = vectorIndex;
      rowOffsets[i] = rowOffset;
      rowStatuses[i] = status;
    }
  }

  /** Copies one column of the tile's rows from {@code start} to {@code end}, exclusive. */
  private void copyValues(
      int start, int end, int slotOffset, int width, byte[] values, int valueOffset) {
    if (width == Integer.BYTES) {
      for (int i = start; i < end; i++) {
        int value = LittleEndian.getInt(replies[i], rowOffsets[i] + slotOffset);
        LittleEndian.putInt(values, valueOffset + vectorIndexes[i] * Integer.BYTES, value);
      }
    } else if (width == Long.BYTES) {
      for (int i = start; i < end; i++) {
        long value = LittleEndian.getLong(replies[i], rowOffsets[i] + slotOffset);
        LittleEndian.putLong(values, valueOffset + vectorIndexes[i] * Long.BYTES, value);
      }
    } else if (width == 1) {
      for (int i = start; i < end; i++) {
        values[valueOffset + vectorIndexes[i]] = replies[i][rowOffsets[i] + slotOffset];
      }
    }
  }
}
