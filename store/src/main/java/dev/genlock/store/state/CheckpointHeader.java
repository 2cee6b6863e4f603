package dev.genlock.store.state;

import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.protocol.transport.MessageCodec;
import java.util.List;

/**
 * Everything in a checkpoint or snapshot except its rows.
 *
 * @param term the term of the entry at {@code index}
 */
public record CheckpointHeader(
    int formatVersion, long index, long term, List<Source> sources, List<View> views) {
  static final int FORMAT_VERSION = 1;

  /** The metadata of a source table. */
  public record Source(int id, long newestEventTimeMicros, List<Interval> activity) {}

  /** The metadata of a view table. */
  public record View(int id, int sourceId, long backfillEpoch, long completedEpoch) {}

  public static CheckpointHeader decode(byte[] bytes) {
    CheckpointHeader header = MessageCodec.decode(bytes, CheckpointHeader.class);
    if (header.formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "checkpoint has format version %d, but this release reads %d"
              .formatted(header.formatVersion, FORMAT_VERSION));
    }
    return header;
  }

  public byte[] encode() {
    return MessageCodec.encode(this);
  }
}
