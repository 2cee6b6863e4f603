package dev.genlock.protocol.admin;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.transport.MessageCodec;

/** Converts administrative requests and replies to and from the bytes that store nodes relay. */
public final class AdminCodec {
  private static final byte REQUEST_V1 = 1;
  private static final byte REPLY_V1 = 2;
  private static final byte FAILURE_V1 = 3;

  private record Failure(ErrorCode code, String message) {}

  private AdminCodec() {}

  public static byte[] encodeRequest(AdminRequest<?> request, AdminOptions options) {
    return MessageCodec.encodeVersioned(REQUEST_V1, new AdminEnvelope(request, options));
  }

  public static AdminEnvelope decodeRequest(byte[] bytes) {
    return MessageCodec.decodeRequest(REQUEST_V1, bytes, 0, bytes.length, AdminEnvelope.class);
  }

  public static byte[] encodeReply(Object reply) {
    return MessageCodec.encodeVersioned(REPLY_V1, reply);
  }

  public static byte[] encodeFailure(ErrorCode code, String message) {
    return MessageCodec.encodeVersioned(FAILURE_V1, new Failure(code, message));
  }

  /**
   * Returns the reply to {@code request}.
   *
   * @throws GenlockException if {@code bytes} hold a failure
   */
  public static <R> R decodeReply(AdminRequest<R> request, byte[] bytes) {
    if (bytes.length > 0 && bytes[0] == FAILURE_V1) {
      Failure failure = MessageCodec.decodeReply(FAILURE_V1, bytes, 0, bytes.length, Failure.class);
      throw new GenlockException(failure.code(), failure.message());
    }
    return MessageCodec.decodeReply(REPLY_V1, bytes, 0, bytes.length, request.getReplyType());
  }
}
