package dev.genlock.protocol.transport;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Encodes records as CBOR. Component and class names are part of the wire and disk formats. A
 * sealed interface needs {@code @JsonTypeInfo(use = SIMPLE_NAME)}.
 */
public final class MessageCodec {
  /** Bounds the objects that one client request decodes into, which its length does not. */
  private static final long MAX_REQUEST_TOKEN_COUNT = 1_000_000;

  private static final int MAX_REQUEST_DEPTH = 32;
  private static final CBORMapper MAPPER = createMapper(StreamReadConstraints.defaults());
  private static final CBORMapper REQUEST_MAPPER =
      createMapper(
          StreamReadConstraints.builder()
              .maxTokenCount(MAX_REQUEST_TOKEN_COUNT)
              .maxNestingDepth(MAX_REQUEST_DEPTH)
              .build());

  private MessageCodec() {}

  private static CBORMapper createMapper(StreamReadConstraints limits) {
    return CBORMapper.builder(CBORFactory.builder().streamReadConstraints(limits).build())
        .addModule(RecordInstantiator.createModule())
        .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
        .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .build();
  }

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, bytes.length, type);
  }

  private static <T> T decode(byte[] bytes, int offset, int length, Class<T> type) {
    return decode(MAPPER, bytes, offset, length, type);
  }

  /**
   * Decodes a client's input, whose first byte must be {@code expectedFormat}. It limits the number
   * of values, and refuses null in any component that is not declared nullable.
   */
  public static <T> T decodeRequest(
      byte expectedFormat, byte[] bytes, int offset, int length, Class<T> type) {
    checkFormat(expectedFormat, bytes, offset, length, type);
    T request = decode(REQUEST_MAPPER, bytes, offset + 1, length - 1, type);
    NullCheck.checkValue(type.getSimpleName(), request);
    return request;
  }

  private static <T> T decode(
      CBORMapper mapper, byte[] bytes, int offset, int length, Class<T> type) {
    try {
      return mapper.readValue(bytes, offset, length, type);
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
    checkFormat(expectedFormat, bytes, 0, bytes.length, type);
    return decode(bytes, 1, bytes.length - 1, type);
  }

  private static void checkFormat(
      byte expectedFormat, byte[] bytes, int offset, int length, Class<?> type) {
    if (length == 0 || bytes[offset] != expectedFormat) {
      throw GenlockException.invalidArgument(
          "%s has format %s; expected %d"
              .formatted(
                  type.getSimpleName(), length == 0 ? "none" : bytes[offset], expectedFormat));
    }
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
