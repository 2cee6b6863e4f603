package dev.genlock.registry.state;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.transport.MessageCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Encodes a stored record as one byte of format version, followed by CBOR. */
public final class VersionedCodec {
  private VersionedCodec() {}

  public static byte[] encode(byte version, Object value) {
    byte[] body = MessageCodec.encode(value);
    return ByteBuffer.allocate(1 + body.length).put(version).put(body).array();
  }

  public static <T> T decode(byte version, byte[] bytes, Class<T> type) {
    if (bytes.length == 0 || bytes[0] != version) {
      throw GenlockException.invalidArgument(
          "this release reads format version %d of %s, but found %s"
              .formatted(version, type.getSimpleName(), bytes.length == 0 ? "no data" : bytes[0]));
    }
    return MessageCodec.decode(Arrays.copyOfRange(bytes, 1, bytes.length), type);
  }
}
