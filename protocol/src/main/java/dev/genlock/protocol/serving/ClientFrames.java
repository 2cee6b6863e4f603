package dev.genlock.protocol.serving;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.transport.FrameType;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Function;

/**
 * Encodes and decodes the client messages other than reads. Writes ({@link WriteFrames}), pings and
 * their replies have binary layouts, because the cache misses of {@link MessageCodec} delay the
 * reads on the same loop. See journal/write-path.md.
 *
 * <pre>
 * ping: u8 type, i64 requestId
 * pong: u8 type, i64 requestId, i64 epoch, i64 updateEpoch, i64 clusterTimeMicros, i64 readsPerSecond
 * </pre>
 */
public final class ClientFrames {
  private static final int HEADER_BYTES = 1 + Long.BYTES;

  private ClientFrames() {}

  public static byte[] encodeRequest(ClientRequest request) {
    if (request.body() instanceof ClientRequest.Write write) {
      return WriteFrames.encodeRequest(request.requestId(), write);
    }
    return request.body() instanceof ClientRequest.Ping
        ? startFrame(FrameType.PING, request.requestId(), 0).array()
        : MessageCodec.encodeFrame(request);
  }

  public static byte[] encodeReply(ClientReply reply) {
    if (reply.body() instanceof ClientReply.Written written) {
      return WriteFrames.encodeReply(reply.requestId(), written);
    }
    if (reply.body() instanceof ClientReply.Pong pong) {
      return startFrame(FrameType.PONG, reply.requestId(), 4 * Long.BYTES)
          .putLong(pong.epoch())
          .putLong(pong.updateEpoch())
          .putLong(pong.clusterTimeMicros())
          .putLong(pong.readsPerSecond())
          .array();
    }
    return MessageCodec.encodeFrame(reply);
  }

  /** Has the limits and checks of {@link MessageCodec#decodeRequest}. */
  public static ClientRequest decodeRequest(byte[] buffer, int offset, int length) {
    return switch (buffer[offset]) {
      case FrameType.WRITE_REQUEST ->
          decodeFields(
              buffer,
              offset,
              length,
              frame -> new ClientRequest(frame.getLong(), WriteFrames.decodeRequest(frame)));
      case FrameType.PING ->
          decodeFields(
              buffer,
              offset,
              length,
              frame -> new ClientRequest(frame.getLong(), new ClientRequest.Ping()));
      default ->
          MessageCodec.decodeRequest(
              FrameType.MESSAGE, buffer, offset, length, ClientRequest.class);
    };
  }

  public static ClientReply decodeReply(byte[] buffer, int offset, int length) {
    return switch (buffer[offset]) {
      case FrameType.WRITE_REPLY ->
          decodeFields(
              buffer,
              offset,
              length,
              frame -> new ClientReply(frame.getLong(), WriteFrames.decodeReply(frame)));
      case FrameType.PONG ->
          decodeFields(
              buffer,
              offset,
              length,
              frame ->
                  new ClientReply(
                      frame.getLong(),
                      new ClientReply.Pong(
                          frame.getLong(), frame.getLong(), frame.getLong(), frame.getLong())));
      default ->
          MessageCodec.decodeReply(FrameType.MESSAGE, buffer, offset, length, ClientReply.class);
    };
  }

  /** Returns a frame with room for {@code fieldBytes} after its type and request id. */
  static ByteBuffer startFrame(byte type, long requestId, int fieldBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + fieldBytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(type)
        .putLong(requestId);
  }

  /** Decodes the bytes after the frame type, all of which {@code decoder} must read. */
  private static <T> T decodeFields(
      byte[] buffer, int offset, int length, Function<ByteBuffer, T> decoder) {
    ByteBuffer frame = ByteBuffer.wrap(buffer, offset + 1, length - 1);
    T message;
    try {
      message = decoder.apply(frame.order(ByteOrder.LITTLE_ENDIAN));
    } catch (BufferUnderflowException e) {
      throw createLengthFailure(buffer[offset], length);
    }
    if (frame.hasRemaining()) {
      throw createLengthFailure(buffer[offset], length);
    }
    return message;
  }

  private static GenlockException createLengthFailure(byte type, int length) {
    return GenlockException.invalidArgument(
        "a frame of type %d cannot have %d bytes".formatted(type, length));
  }
}
