package dev.genlock.core.row;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The canonical bytes of an entity key. Immutable and thread-safe.
 *
 * <p>A key is its parts in entity order. An int64 is 8 little-endian bytes. A string is UTF-8,
 * preceded by a 2-byte length unless it is the last part. A key without entities is empty.
 */
public final class KeyCodec {
  public static final int MAX_KEY_SIZE = 1024;

  private final List<EntityDefinition> entities;
  private final List<String> fields;

  private KeyCodec(List<EntityDefinition> entities, List<String> fields) {
    this.entities = List.copyOf(entities);
    this.fields = List.copyOf(fields);
  }

  /** Returns a codec that reads each part from its entity's own key field. */
  public static KeyCodec of(List<EntityDefinition> entities) {
    return new KeyCodec(entities, entities.stream().map(EntityDefinition::key).toList());
  }

  /** Returns a codec that reads the parts from {@code fields}, as an aliased view does. */
  public static KeyCodec of(List<EntityDefinition> entities, List<String> fields) {
    if (entities.size() != fields.size()) {
      throw invalidArgument("expected " + entities.size() + " key fields, but found " + fields);
    }
    return new KeyCodec(entities, fields);
  }

  /** Encodes a key that consists of one int64. */
  public static byte[] encodeInt64(long value) {
    byte[] key = new byte[Long.BYTES];
    LittleEndian.putLong(key, 0, value);
    return key;
  }

  public List<String> getFields() {
    return fields;
  }

  /** Returns whether a key is one int64, so that {@link #encodeInt64} applies. */
  public boolean isSingleInt64() {
    return entities.size() == 1 && entities.get(0).type() == ValueType.INT64;
  }

  /** Encodes the key fields of {@code values}, and ignores its other entries. */
  public byte[] encode(Map<String, ? extends @Nullable Object> values) {
    @Nullable Object[] parts = new Object[fields.size()];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = values.get(fields.get(i));
    }
    return encodeParts(parts);
  }

  /**
   * Encodes one value per entity. An int64 part may be decimal text or a number with an integer
   * value; a string part may be an integer.
   */
  public byte[] encodeParts(@Nullable Object... parts) {
    if (parts.length != fields.size()) {
      throw invalidArgument("expected values for " + fields + ", but found " + parts.length);
    }
    byte[][] encoded = new byte[parts.length][];
    long size = 0;
    for (int i = 0; i < parts.length; i++) {
      encoded[i] = encodePart(i, parts[i]);
      size += encoded[i].length + (hasLengthPrefix(i) ? Short.BYTES : 0);
    }
    if (size > MAX_KEY_SIZE) {
      throw GenlockException.limitExceeded(
          "key " + fields + " has " + size + " bytes; the limit is " + MAX_KEY_SIZE);
    }
    if (parts.length == 1) {
      return encoded[0];
    }
    byte[] key = new byte[(int) size];
    int position = 0;
    for (int i = 0; i < parts.length; i++) {
      if (hasLengthPrefix(i)) {
        LittleEndian.putUnsignedShort(key, position, encoded[i].length);
        position += Short.BYTES;
      }
      System.arraycopy(encoded[i], 0, key, position, encoded[i].length);
      position += encoded[i].length;
    }
    if (EventKey.isEventKey(key, 0, key.length)) {
      throw invalidArgument(
          "key %s has the values %s, whose last 8 bytes are reserved"
              .formatted(fields, Arrays.toString(parts)));
    }
    return key;
  }

  /**
   * Throws unless the {@code length} untrusted bytes of {@code key} at {@code offset} are exactly
   * one canonical entity key or event key.
   */
  public void validate(byte[] key, int offset, int length) {
    if (!isSingleInt64() || length != Long.BYTES) {
      decode(key, offset, length);
    }
  }

  /**
   * Returns a Long or String for each entity of a key or an {@link EventKey}, and rejects bytes
   * that are not canonical.
   */
  public List<Object> decode(byte[] key, int offset, int rowKeyLength) {
    Objects.checkFromIndexSize(offset, rowKeyLength, key.length);
    int length = EventKey.getEntityKeyLength(key, offset, rowKeyLength);
    List<Object> parts = new ArrayList<>(entities.size());
    int position = offset;
    int end = offset + length;
    for (int i = 0; i < entities.size(); i++) {
      boolean integer = entities.get(i).type() == ValueType.INT64;
      int size = integer ? Long.BYTES : end - position;
      if (hasLengthPrefix(i)) {
        if (size < Short.BYTES) {
          throw createMalformedError(length);
        }
        size = LittleEndian.getUnsignedShort(key, position);
        position += Short.BYTES;
      }
      if (size > end - position || (!integer && !Utf8.isValid(key, position, size))) {
        throw createMalformedError(length);
      }
      parts.add(
          integer ? LittleEndian.getLong(key, position) : new String(key, position, size, UTF_8));
      position += size;
    }
    if (position != end || length > MAX_KEY_SIZE) {
      throw createMalformedError(length);
    }
    return parts;
  }

  private boolean hasLengthPrefix(int index) {
    return index < entities.size() - 1 && entities.get(index).type() == ValueType.STRING;
  }

  private byte[] encodePart(int index, @Nullable Object value) {
    if (value == null) {
      throw invalidArgument("key " + fields.get(index) + " is missing or null");
    }
    try {
      Object part = ValueText.convertValue(entities.get(index).type(), value);
      return part instanceof Long integer ? encodeInt64(integer) : Utf8.encode((String) part);
    } catch (GenlockException e) {
      throw e.withContext("key " + fields.get(index));
    }
  }

  private GenlockException createMalformedError(int length) {
    return invalidArgument("malformed key: " + length + " bytes are not an encoding of " + fields);
  }
}
