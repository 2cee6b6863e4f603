package dev.genlock.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Strict UTF-8. The JDK's lenient conversions would map different keys to the same bytes. */
final class Utf8 {
  private Utf8() {}

  static byte[] encode(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        if (!UTF_8.newEncoder().canEncode(text)) {
          throw GenlockException.invalidArgument(
              GenlockException.formatValue(text) + " contains an unpaired UTF-16 surrogate");
        }
        break;
      }
    }
    return text.getBytes(UTF_8);
  }

  static boolean isValid(byte[] bytes, int offset, int length) {
    for (int i = 0; i < length; i++) {
      if (bytes[offset + i] < 0) {
        try {
          UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset + i, length - i));
          return true;
        } catch (CharacterCodingException e) {
          return false;
        }
      }
    }
    return true;
  }
}
