package dev.genlock.protocol.transport;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Encodes records as CBOR. Component and class names are part of the wire and disk formats. A
 * sealed interface needs {@code @JsonTypeInfo(use = SIMPLE_NAME)}.
 */
public final class MessageCodec {
  private static final CBORMapper MAPPER =
      CBORMapper.builder()
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private MessageCodec() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, bytes.length, type);
  }

  private static <T> T decode(byte[] bytes, int offset, int length, Class<T> type) {
    try {
      return MAPPER.readValue(bytes, offset, length, type);
    } catch (JacksonException e) {
      throw new GenlockException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot decode " + type.getSimpleName() + ": " + e.getOriginalMessage());
    }
  }

  /** Returns a {@link FrameType#MESSAGE} frame. */
  public static byte[] encodeFrame(Object message) {
    byte[] body = encode(message);
    byte[] frame = new byte[body.length + 1];
    frame[0] = FrameType.MESSAGE;
    System.arraycopy(body, 0, frame, 1, body.length);
    return frame;
  }

  public static <T> T decodeFrame(byte[] buffer, int offset, int length, Class<T> type) {
    if (buffer[offset] != FrameType.MESSAGE) {
      throw new GenlockException(
          ErrorCode.INVALID_ARGUMENT, "unexpected frame type " + buffer[offset]);
    }
    return decode(buffer, offset + 1, length - 1, type);
  }
}
