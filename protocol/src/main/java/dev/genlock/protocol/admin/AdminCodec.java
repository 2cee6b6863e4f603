package dev.genlock.protocol.admin;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.codec.MessageCodec;

/** Converts administrative requests and replies to and from the bytes that store nodes relay. */
public final class AdminCodec {
  /** The limit on an encoded request or reply: a file of 16 MiB, and room for what surrounds it. */
  public static final int MAX_MESSAGE_BYTES = 17 << 20;

  private static final byte REQUEST_V1 = 1;
  private static final byte REPLY_V1 = 2;
  private static final byte FAILURE_V1 = 3;

  private static final int MAX_FAILURE_LENGTH = 1 << 20;

  private AdminCodec() {}

  public static byte[] encodeRequest(AdminRequest<?> request, AdminOptions options) {
    return MessageCodec.encodeInput(REQUEST_V1, new AdminEnvelope(request, options));
  }

  /** Refuses an encoded request that is too long to relay. */
  public static void checkRequestLength(byte[] bytes) {
    if (bytes.length > MAX_MESSAGE_BYTES) {
      throw GenlockException.limitExceeded(
          "the request has %d bytes, but the limit is %d; split it"
              .formatted(bytes.length, MAX_MESSAGE_BYTES));
    }
  }

  public static AdminEnvelope decodeRequest(byte[] bytes) {
    return MessageCodec.decodeRequest(REQUEST_V1, bytes, 0, bytes.length, AdminEnvelope.class);
  }

  /** Refuses a reply of more than {@link #MAX_MESSAGE_BYTES}. */
  public static byte[] encodeReply(Object reply) {
    byte[] bytes = MessageCodec.tryEncodeVersioned(REPLY_V1, reply, MAX_MESSAGE_BYTES);
    if (bytes == null) {
      throw GenlockException.limitExceeded(
          "the reply would exceed %d bytes; name fewer sources, views, deployments or entries"
              .formatted(MAX_MESSAGE_BYTES));
    }
    return bytes;
  }

  /** As {@link #encodeReply}, for a committed change, which the size of its reply cannot undo. */
  public static byte[] encodeChangeReply(Object reply) {
    byte[] bytes = MessageCodec.tryEncodeVersioned(REPLY_V1, reply, MAX_MESSAGE_BYTES);
    return bytes != null
        ? bytes
        : encodeFailure(
            ErrorCode.LIMIT_EXCEEDED,
            "the change was applied, but its reply exceeds %d bytes; see 'genlock history'"
                .formatted(MAX_MESSAGE_BYTES));
  }

  public static byte[] encodeFailure(ErrorCode code, String message) {
    return encodeFailure(new Refusal(code, message));
  }

  public static byte[] encodeFailure(Refusal refusal) {
    String message = refusal.message();
    return MessageCodec.encodeVersioned(
        FAILURE_V1,
        refusal.withMessage(message.substring(0, Math.min(message.length(), MAX_FAILURE_LENGTH))));
  }

  public static boolean isFailure(byte[] reply) {
    return reply.length > 0 && reply[0] == FAILURE_V1;
  }

  /**
   * Returns the reply to {@code request}.
   *
   * @throws GenlockException if {@code bytes} hold a failure
   */
  public static <R> R decodeReply(AdminRequest<R> request, byte[] bytes) {
    if (isFailure(bytes)) {
      throw MessageCodec.decodeReply(FAILURE_V1, bytes, 0, bytes.length, Refusal.class)
          .toException();
    }
    return MessageCodec.decodeReply(REPLY_V1, bytes, 0, bytes.length, request.getReplyType());
  }
}
