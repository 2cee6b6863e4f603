package dev.genlock.protocol.serving;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.transport.FrameType;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Function;

/**
 * Encodes and decodes the client messages other than reads. Writes ({@link WriteFrames}), routes
 * ({@link RouteFrames}), pings and their replies have binary layouts, because the cache misses of
 * {@link MessageCodec} delay the reads on the same loop. See journal/write-path.md.
 *
 * <pre>
 * ping: u8 type, i64 requestId
 * done: u8 type, i64 requestId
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
    if (request.body() instanceof ClientRequest.ResolveRoutes resolve) {
      return RouteFrames.encodeResolve(request.requestId(), resolve);
    }
    if (request.body() instanceof ClientRequest.ReleaseRoutes release) {
      return RouteFrames.encodeRelease(request.requestId(), release);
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
    if (reply.body() instanceof ClientReply.Routes routes) {
      return RouteFrames.encodeRoutes(reply.requestId(), routes);
    }
    if (reply.body() instanceof ClientReply.Update update
        && !update.changesTopology()
        && !update.routesOmitted()) {
      return RouteFrames.encodeUpdate(reply.requestId(), update);
    }
    return reply.body() instanceof ClientReply.Done
        ? startFrame(FrameType.DONE, reply.requestId(), 0).array()
        : MessageCodec.encodeFrame(reply);
  }

  /** Has the limits and checks of {@link MessageCodec#decodeRequest}. */
  public static ClientRequest decodeRequest(byte[] buffer, int offset, int length) {
    return buffer[offset] == FrameType.MESSAGE
        ? MessageCodec.decodeRequest(FrameType.MESSAGE, buffer, offset, length, ClientRequest.class)
        : decodeFields(buffer, offset, length, ClientFrames::decodeBinaryRequest);
  }

  private static ClientRequest decodeBinaryRequest(ByteBuffer frame) {
    byte type = frame.get();
    return new ClientRequest(
        frame.getLong(),
        switch (type) {
          case FrameType.WRITE_REQUEST -> WriteFrames.decodeRequest(frame);
          case FrameType.PING -> new ClientRequest.Ping();
          case FrameType.RESOLVE_ROUTES -> RouteFrames.decodeResolve(frame);
          case FrameType.RELEASE_ROUTES -> RouteFrames.decodeRelease(frame);
          default -> throw GenlockException.invalidArgument("no request has frame type " + type);
        });
  }

  public static ClientReply decodeReply(byte[] buffer, int offset, int length) {
    return buffer[offset] == FrameType.MESSAGE
        ? MessageCodec.decodeReply(FrameType.MESSAGE, buffer, offset, length, ClientReply.class)
        : decodeFields(buffer, offset, length, ClientFrames::decodeBinaryReply);
  }

  private static ClientReply decodeBinaryReply(ByteBuffer frame) {
    byte type = frame.get();
    return new ClientReply(
        frame.getLong(),
        switch (type) {
          case FrameType.WRITE_REPLY -> WriteFrames.decodeReply(frame);
          case FrameType.PONG ->
              new ClientReply.Pong(
                  frame.getLong(), frame.getLong(), frame.getLong(), frame.getLong());
          case FrameType.ROUTES -> RouteFrames.decodeRoutes(frame);
          case FrameType.ROUTE_UPDATE -> RouteFrames.decodeUpdate(frame);
          case FrameType.DONE -> new ClientReply.Done();
          default -> throw GenlockException.invalidArgument("no reply has frame type " + type);
        });
  }

  /** Returns a frame with room for {@code fieldBytes} after its type and request id. */
  static ByteBuffer startFrame(byte type, long requestId, int fieldBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + fieldBytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(type)
        .putLong(requestId);
  }

  /** Decodes a frame, all of whose bytes {@code decoder} must read. */
  private static <T> T decodeFields(
      byte[] buffer, int offset, int length, Function<ByteBuffer, T> decoder) {
    ByteBuffer frame = ByteBuffer.wrap(buffer, offset, length);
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
