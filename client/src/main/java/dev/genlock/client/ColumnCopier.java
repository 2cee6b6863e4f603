package dev.genlock.client;

import dev.genlock.client.read.KeyLookup;
import dev.genlock.client.read.ViewDecoder;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowLayout;
import java.util.Objects;

/**
 * Copies a {@link FeatureBatch} column by column. It finds a view's rows once for all its adjacent
 * features, in tiles of vectors whose rows stay in the CPU cache.
 */
final class ColumnCopier {
  private static final int TILE_VECTOR_COUNT = 128;

  private final FeatureBatch batch;
  private final byte[][] replies;
  private final int[] rowOffsets;
  private final FeatureStatus[] rowStatuses;

  ColumnCopier(FeatureBatch batch) {
    this.batch = batch;
    int tileSize = Math.min(batch.getVectorCount(), TILE_VECTOR_COUNT);
    replies = new byte[tileSize][];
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
        int statusOffset = feature * vectorCount + firstIndex;
        int valueOffset = valueOffsets[feature] + firstIndex * width;
        copyColumn(
            decoder.layout, column, count, statuses, statusOffset, values[feature], valueOffset);
      }
    }
  }

  private void findRows(ViewDecoder decoder, int firstIndex, int count) {
    for (int i = 0; i < count; i++) {
      KeyLookup lookup = batch.getLookup(firstIndex + i, decoder);
      replies[i] = Objects.requireNonNull(lookup.reply);
      rowOffsets[i] = batch.getRowOffset(lookup, decoder);
      rowStatuses[i] = batch.getRowStatus(lookup, decoder);
    }
  }

  private void copyColumn(
      RowLayout layout,
      int column,
      int count,
      byte[] statuses,
      int statusOffset,
      byte[] values,
      int valueOffset) {
    int width = layout.getType(column).getFixedWidth();
    int slotOffset = layout.getSlotOffset(column);
    for (int i = 0; i < count; i++) {
      byte[] reply = replies[i];
      FeatureStatus status = rowStatuses[i];
      if (status == FeatureStatus.PRESENT) {
        status = layout.getStatus(reply, rowOffsets[i], column);
      }
      statuses[statusOffset + i] = (byte) status.ordinal();
      if (status == FeatureStatus.PRESENT) {
        int offset = rowOffsets[i] + slotOffset;
        if (width == Integer.BYTES) {
          LittleEndian.putInt(values, valueOffset + i * width, LittleEndian.getInt(reply, offset));
        } else if (width == Long.BYTES) {
          LittleEndian.putLong(
              values, valueOffset + i * width, LittleEndian.getLong(reply, offset));
        } else if (width == 1) {
          values[valueOffset + i] = reply[offset];
        }
      }
    }
  }
}
