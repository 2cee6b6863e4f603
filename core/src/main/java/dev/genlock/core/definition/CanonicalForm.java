package dev.genlock.core.definition;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An unambiguous sequence of values to hash. Each value is written as {@code <UTF-8 byte
 * count>:<text>,} and null as {@code -,}.
 */
public final class CanonicalForm {
  private final StringBuilder text = new StringBuilder();

  /**
   * Starts a sequence with {@code domain}, which names the kind of object and the format version.
   */
  public CanonicalForm(String domain) {
    add(domain);
  }

  public CanonicalForm add(@Nullable String value) {
    if (value == null) {
      text.append("-,");
    } else {
      text.append(value.getBytes(UTF_8).length).append(':').append(value).append(',');
    }
    return this;
  }

  public CanonicalForm add(long value) {
    return add(Long.toString(value));
  }

  /** Returns the SHA-256 of the sequence as 64 lowercase hexadecimal digits. */
  public String computeHash() {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      return HexFormat.of().formatHex(digest.digest(text.toString().getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JVM does not provide SHA-256", e);
    }
  }
}
