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

  /** Encodes {@code value} after a byte that identifies its format. */
  public static byte[] encodeVersioned(byte format, Object value) {
    byte[] body = encode(value);
    byte[] bytes = new byte[body.length + 1];
    bytes[0] = format;
    System.arraycopy(body, 0, bytes, 1, body.length);
    return bytes;
  }

  /** Decodes the output of {@link #encodeVersioned}, and refuses any other format. */
  public static <T> T decodeVersioned(byte expectedFormat, byte[] bytes, Class<T> type) {
    if (bytes.length == 0 || bytes[0] != expectedFormat) {
      throw GenlockException.invalidArgument(
          "%s has format %s; expected %d"
              .formatted(
                  type.getSimpleName(), bytes.length == 0 ? "none" : bytes[0], expectedFormat));
    }
    return decode(bytes, 1, bytes.length - 1, type);
  }

  /** Returns a {@link FrameType#MESSAGE} frame. */
  public static byte[] encodeFrame(Object message) {
    return encodeVersioned(FrameType.MESSAGE, message);
  }

  public static <T> T decodeFrame(byte[] buffer, int offset, int length, Class<T> type) {
    if (buffer[offset] != FrameType.MESSAGE) {
      throw new GenlockException(
          ErrorCode.INVALID_ARGUMENT, "unexpected frame type " + buffer[offset]);
    }
    return decode(buffer, offset + 1, length - 1, type);
  }
}
