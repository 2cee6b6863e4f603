package dev.genlock.history.file;

import dev.genlock.protocol.codec.MessageCodec;

/**
 * A period in which the history has every write to one source generation in one shard. It lasts
 * until the next segment of that source in its stream, or else to the stream's end.
 *
 * @param versionId the table id of the served data version, or 0 until the scan has ended
 * @param scanEndMicros the scan that found the initial rows saw no commit after this time; {@link
 *     #UNSCANNED} until it has ended
 * @param hasRemovals whether each expiry of a row is recorded; false in release 0.4.0
 */
public record Segment(
    int id,
    int streamId,
    long startMicros,
    int versionId,
    long scanEndMicros,
    boolean hasRemovals) {
  public static final long UNSCANNED = Long.MAX_VALUE;

  /** A segment that begins now. */
  public Segment(int id, int streamId, long startMicros, int versionId, long scanEndMicros) {
    this(id, streamId, startMicros, versionId, scanEndMicros, true);
  }

  public boolean isScanned() {
    return scanEndMicros != UNSCANNED;
  }

  public Block toBlock() {
    return new Block(id, startMicros, MessageCodec.encode(this));
  }

  public static Segment fromBlock(Block block) {
    return MessageCodec.decode(block.bytes(), Segment.class);
  }
}
