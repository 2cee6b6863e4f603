package dev.genlock.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import dev.genlock.core.row.ValueText;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/**
 * A buffer for the JSON reply of a read. Most of such a reply is constant text, which the caller
 * encodes once and copies here, where a JsonGenerator would track and escape every token. Jackson
 * still formats the numbers and strings. Not thread-safe.
 */
public final class JsonOutput {
  private static final int MAX_NUMBER_LENGTH = 64;
  private static final byte[] NULL = encodeFragment("null");
  private static final byte[] TRUE = encodeFragment("true");
  private static final byte[] FALSE = encodeFragment("false");

  /** The representations in which the APIs differ. */
  public enum Dialect {
    /** A float32 has its shortest form, and a timestamp is RFC 3339. */
    GENLOCK,
    /** A float32 is widened to a float64, and a timestamp is seconds since the Unix epoch. */
    FEAST,
    /** As {@link #FEAST}, but NaN and the infinities have no quotes, as in Python's own JSON. */
    FEAST_PYTHON,
    /** As {@link #FEAST_PYTHON}, but bytes are UTF-8 text, as from Feast's server before 0.64. */
    FEAST_PYTHON_0_63
  }

  private final Dialect dialect;
  private final LongConsumer addMemory;
  private byte[] buffer;
  private int size;

  public JsonOutput(Dialect dialect, int initialCapacity) {
    this(dialect, initialCapacity, _ -> {});
  }

  /**
   * {@code addMemory} reserves heap, or throws, before the buffer outgrows its initial capacity.
   */
  public JsonOutput(Dialect dialect, int initialCapacity, LongConsumer addMemory) {
    this.addMemory = addMemory;
    this.dialect = dialect;
    buffer = new byte[initialCapacity];
  }

  /** Encodes constant JSON text, in which single quotes stand for double quotes. */
  public static byte[] encodeFragment(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  public int getSize() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  public JsonOutput writeFragment(byte[] fragment) {
    ensureCapacity(fragment.length);
    System.arraycopy(fragment, 0, buffer, size, fragment.length);
    size += fragment.length;
    return this;
  }

  /** Writes the earlier output from {@code start} to {@code end} again. */
  public void repeatRange(int start, int end) {
    ensureCapacity(end - start);
    System.arraycopy(buffer, start, buffer, size, end - start);
    size += end - start;
  }

  public JsonOutput writeSymbol(char symbol) {
    ensureCapacity(1);
    buffer[size++] = (byte) symbol;
    return this;
  }

  /** Writes the comma that precedes the element at {@code index} of an array, if it needs one. */
  public JsonOutput writeSeparator(int index) {
    return index == 0 ? this : writeSymbol(',');
  }

  public JsonOutput writeLong(long value) {
    ensureCapacity(MAX_NUMBER_LENGTH);
    size = NumberOutput.outputLong(value, buffer, size);
    return this;
  }

  public JsonOutput writeString(String text) {
    return writeQuoted(JsonStringEncoder.getInstance().quoteAsUTF8(text));
  }

  public void writeTime(long micros) {
    writeQuoted(Timestamps.format(micros).getBytes(UTF_8));
  }

  /** Writes a result of {@code FeatureVector.getValue}. */
  public void writeValue(@Nullable Object value) {
    if (value instanceof Float number) {
      writeFloat(number);
    } else if (value instanceof Double number) {
      writeDouble(number);
    } else if (value instanceof Number integer) {
      writeLong(integer.longValue());
    } else {
      writeNonNumber(value);
    }
  }

  private void writeNonNumber(@Nullable Object value) {
    switch (value) {
      case null -> writeFragment(NULL);
      case Boolean flag -> writeFragment(flag ? TRUE : FALSE);
      case String text -> writeString(text);
      case byte[] bytes when dialect == Dialect.FEAST_PYTHON_0_63 -> writeString(decodeText(bytes));
      case byte[] bytes -> writeQuoted(Base64.getEncoder().encode(bytes));
      case Instant time when dialect != Dialect.GENLOCK -> writeLong(time.getEpochSecond());
      case Instant time -> writeTime(Timestamps.toMicros(time));
      case List<?> elements -> {
        writeSymbol('[');
        for (int i = 0; i < elements.size(); i++) {
          writeSeparator(i).writeValue(elements.get(i));
        }
        writeSymbol(']');
      }
      default -> throw new IllegalArgumentException("unexpected value of " + value.getClass());
    }
  }

  private void writeFloat(float value) {
    if (dialect != Dialect.GENLOCK || !Float.isFinite(value)) {
      writeDouble(value);
    } else {
      ensureCapacity(MAX_NUMBER_LENGTH);
      size = NumberOutput.outputFloat(value, buffer, size);
    }
  }

  private void writeDouble(double value) {
    if (Double.isFinite(value)) {
      ensureCapacity(MAX_NUMBER_LENGTH);
      size = NumberOutput.outputDouble(value, buffer, size);
    } else if (dialect == Dialect.GENLOCK || dialect == Dialect.FEAST) {
      writeString(Double.toString(value));
    } else {
      writeFragment(encodeFragment(Double.toString(value)));
    }
  }

  private static String decodeText(byte[] bytes) {
    try {
      return (String) ValueText.convertValue(ValueType.STRING, bytes);
    } catch (GenlockException e) {
      throw e.withContext("Feast's Python client before 0.64 reads bytes as UTF-8 text");
    }
  }

  private JsonOutput writeQuoted(byte[] escapedText) {
    return writeSymbol('"').writeFragment(escapedText).writeSymbol('"');
  }

  /** Throws LIMIT_EXCEEDED if the reply outgrows its limit. */
  private void ensureCapacity(int byteCount) {
    if (byteCount > buffer.length - size) {
      long requiredSize = (long) size + byteCount;
      ReadLimits.checkReplySize(requiredSize);
      int capacity = Math.clamp(2L * size, (int) requiredSize, ReadLimits.MAX_REPLY_SIZE);
      // The buffer exists twice while it is copied.
      addMemory.accept(2L * Math.max(0, capacity - buffer.length));
      buffer = Arrays.copyOf(buffer, capacity);
    }
  }
}
