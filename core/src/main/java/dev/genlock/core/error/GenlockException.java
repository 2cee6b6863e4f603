package dev.genlock.core.error;

import java.lang.reflect.Array;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A failure with an {@link ErrorCode} and a message that can be shown to the caller. */
public class GenlockException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_QUOTED_LENGTH = 80;

  private final ErrorCode code;
  private final @Nullable RefusalReason reason;

  public GenlockException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public GenlockException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(code, null, message, cause);
  }

  public GenlockException(
      ErrorCode code, @Nullable RefusalReason reason, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
    this.reason = reason;
  }

  /** Creates an exception with {@link ErrorCode#INVALID_ARGUMENT}. */
  public static GenlockException invalidArgument(String message) {
    return new GenlockException(ErrorCode.INVALID_ARGUMENT, message);
  }

  /** Creates an exception with {@link ErrorCode#LIMIT_EXCEEDED}. */
  public static GenlockException limitExceeded(String message) {
    return new GenlockException(ErrorCode.LIMIT_EXCEEDED, message);
  }

  /** Formats a caller's value for a message: text is quoted and long values are truncated. */
  public static String formatValue(@Nullable Object value) {
    String text = String.valueOf(value);
    if (value instanceof byte[] bytes) {
      text = bytes.length + " bytes";
    } else if (value != null && value.getClass().isArray()) {
      text =
          IntStream.range(0, Math.min(Array.getLength(value), MAX_QUOTED_LENGTH))
              .mapToObj(index -> String.valueOf(Array.get(value, index)))
              .toList()
              .toString();
    }
    if (text.length() > MAX_QUOTED_LENGTH) {
      text = text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }
    text = replaceUnprintable(text);
    return value instanceof CharSequence ? '"' + text + '"' : text;
  }

  /**
   * Replaces ASCII control characters by spaces, and also lone surrogates, which a truncation may
   * leave and UTF-8 cannot encode.
   */
  private static String replaceUnprintable(String text) {
    StringBuilder result = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      boolean isUnprintable =
          codePoint < ' '
              || codePoint == 0x7F
              || Character.getType(codePoint) == Character.SURROGATE;
      result.appendCodePoint(isUnprintable ? ' ' : codePoint);
      index += Character.charCount(codePoint);
    }
    return result.toString();
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the first rule of the gate that refused a rollout, or null for any other failure. */
  public @Nullable RefusalReason getReason() {
    return reason;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  /** Returns a copy whose message starts with {@code context}, such as a file and line. */
  public GenlockException withContext(String context) {
    return new GenlockException(code, reason, context + ": " + getMessage(), this);
  }
}
