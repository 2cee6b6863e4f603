package dev.genlock.registry.state;

import dev.genlock.protocol.codec.MessageCodec;

/**
 * One entry of the consensus log.
 *
 * @param proposerId random for each registry process; with {@code sequence} it identifies the entry
 */
public record LogEntry(long proposerId, long sequence, long clusterTimeMicros, Command command) {
  private static final byte FORMAT_VERSION = 2;

  public byte[] encode() {
    return MessageCodec.encodeVersioned(FORMAT_VERSION, this);
  }

  public static LogEntry decode(byte[] bytes) {
    return MessageCodec.decodeVersioned(FORMAT_VERSION, bytes, LogEntry.class);
  }
}
