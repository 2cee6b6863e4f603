package dev.genlock.history.file;

import dev.genlock.core.image.Watermark;
import java.nio.ByteBuffer;

/**
 * The watermark of a grouping's data version, as a store node held it at {@code timeMicros}.
 *
 * @param expiredBeforeMicros the events before this may have been removed
 */
public record WatermarkSample(long timeMicros, Watermark watermark, long expiredBeforeMicros) {
  /** The longest interval between two samples of a running history node. */
  public static final long INTERVAL_MICROS = 1_000_000;

  public Block toBlock() {
    return new Block(
        watermark.tableId(),
        timeMicros,
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(watermark.completeSinceMicros())
            .putLong(watermark.watermarkMicros())
            .putLong(expiredBeforeMicros)
            .array());
  }

  public static WatermarkSample fromBlock(Block block) {
    ByteBuffer fields = ByteBuffer.wrap(block.bytes());
    return new WatermarkSample(
        block.timeMicros(),
        new Watermark(block.tag(), fields.getLong(), fields.getLong()),
        fields.getLong());
  }
}
