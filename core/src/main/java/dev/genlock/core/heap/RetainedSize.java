package dev.genlock.core.heap;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the objects of a tree of records and collections, as a JVM with 8-byte references lays
 * them out. An object counts once for each reference to it, as it does after decoding, unless it is
 * {@link Interned}.
 */
public final class RetainedSize {
  private static final int HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 8;
  private static final int BOXED_BYTES = 24;
  private static final int STRING_BYTES = 52;
  private static final int COLLECTION_BYTES = 48;
  private static final int MAP_ENTRY_BYTES = 56;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields =
              Stream.of(type.getDeclaredFields())
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  .toList();
          fields.forEach(field -> field.setAccessible(true));
          return fields;
        }
      };

  /** A record of which the process holds one instance for each value, also after decoding. */
  public interface Interned {}

  private final IdentityHashMap<Object, Integer> internedReferenceCounts = new IdentityHashMap<>();
  private long totalBytes;

  public static long measureBytes(@Nullable Object value) {
    return new RetainedSize().measureValue(value, 1);
  }

  /** Returns the size of the added values, less that of the removed ones. */
  public long getByteCount() {
    return totalBytes;
  }

  public void addValue(@Nullable Object value) {
    totalBytes += measureValue(value, 1);
  }

  /** Subtracts {@code value}. An interned part is subtracted with its last added reference. */
  public void removeValue(@Nullable Object value) {
    totalBytes -= measureValue(value, -1);
  }

  /** Counts a reference, and returns whether it is the first that is added or the last removed. */
  private boolean countReference(Object value, int sign) {
    Integer count =
        internedReferenceCounts.merge(
            value, sign, (old, step) -> old + step == 0 ? null : old + step);
    return sign > 0 ? count != null && count == 1 : count == null;
  }

  private long measureValue(@Nullable Object value, int sign) {
    if (value == null || value instanceof Enum<?> || value instanceof Boolean) {
      return 0;
    } else if (value instanceof Interned && !countReference(value, sign)) {
      return 0;
    } else if (value instanceof String text) {
      return STRING_BYTES + (isLatin1(text) ? 1L : 2L) * text.length();
    } else if (value instanceof byte[] bytes) {
      return HEADER_BYTES + (long) bytes.length;
    } else if (value instanceof Collection<?> elements) {
      return COLLECTION_BYTES + measureElements(elements, REFERENCE_BYTES, sign);
    } else if (value instanceof Map<?, ?> map) {
      return COLLECTION_BYTES
          + measureElements(map.keySet(), MAP_ENTRY_BYTES, sign)
          + measureElements(map.values(), 0, sign);
    }
    return value instanceof Record ? measureRecord(value, sign) : BOXED_BYTES;
  }

  private long measureElements(Collection<?> elements, int overheadBytes, int sign) {
    long byteCount = 0;
    for (Object element : elements) {
      byteCount += overheadBytes + measureValue(element, sign);
    }
    return byteCount;
  }

  private long measureRecord(Object value, int sign) {
    long byteCount = HEADER_BYTES;
    for (Field field : FIELDS.get(value.getClass())) {
      try {
        byteCount +=
            REFERENCE_BYTES
                + (field.getType().isPrimitive() ? 0 : measureValue(field.get(value), sign));
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("cannot read " + field, e);
      }
    }
    return byteCount;
  }

  private static boolean isLatin1(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xFF) {
        return false;
      }
    }
    return true;
  }
}
