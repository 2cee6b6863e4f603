package dev.genlock.protocol.admin;

import org.jspecify.annotations.Nullable;

/**
 * Marks the idempotency key of a correction as that of a repeat. A marked key never opens a new
 * correction, which would replace the rows that were written since the first attempt.
 */
public final class RepeatKeys {
  public static final String PREFIX = "repeat-of:";

  private RepeatKeys() {}

  public static boolean isRepeat(@Nullable String key) {
    return key != null && key.startsWith(PREFIX);
  }

  public static String markAsRepeat(String key) {
    return isRepeat(key) ? key : PREFIX + key;
  }

  /** Returns the key of the first attempt. */
  public static String getOriginalKey(String key) {
    return isRepeat(key) ? key.substring(PREFIX.length()) : key;
  }
}
