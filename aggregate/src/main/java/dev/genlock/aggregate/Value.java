package dev.genlock.aggregate;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A mutable input or id of any type, so that all types have one order and one hash. A fixed-width
 * value is a {@code code} whose signed order is the value's, and has no bytes. Any other value has
 * bytes, and the code 0.
 *
 * <p>An instance either borrows its bytes through {@link #setBytes}, or owns them through {@link
 * #copyFrom} and {@link #readFrom}. It never does both.
 */
class Value implements Comparable<Value> {
  /** Rollups store registers that derive from this hash, so it must never change. */
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private static final byte[] NO_BYTES = {};

  long code;
  byte[] bytes = NO_BYTES;
  int offset;
  int length;

  static long encodeDouble(double value) {
    return invertIfNegative(Double.doubleToRawLongBits(value));
  }

  static double decodeDouble(long code) {
    return Double.longBitsToDouble(invertIfNegative(code));
  }

  private static long invertIfNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  final void setCode(long code) {
    this.code = code;
    offset = 0;
    length = 0;
  }

  final void setBytes(byte[] bytes, int offset, int length) {
    code = 0;
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
  }

  final void borrowFrom(Value source) {
    setBytes(source.bytes, source.offset, source.length);
    code = source.code;
  }

  final void copyFrom(Value source) {
    code = source.code;
    resize(source.length);
    if (length > 0) {
      System.arraycopy(source.bytes, source.offset, bytes, 0, length);
    }
  }

  final void writeTo(ByteArrayOutputStream output) {
    Varints.write(output, code);
    Varints.write(output, length);
    output.write(bytes, offset, length);
  }

  final void readFrom(ByteBuffer input) {
    code = Varints.read(input);
    resize(Varints.readCount(input, input.remaining()));
    input.get(bytes, 0, length);
  }

  final long computeHash() {
    return length == 0
        ? HASHER.hashLongToLong(code)
        : HASHER.hashBytesToLong(bytes, offset, length);
  }

  private void resize(int newLength) {
    if (bytes.length < newLength) {
      bytes = new byte[newLength];
    }
    length = newLength;
  }

  @Override
  public final int compareTo(Value other) {
    if (code != other.code || (length | other.length) == 0) {
      return Long.compare(code, other.code);
    }
    return Arrays.compareUnsigned(
        bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof Value value && compareTo(value) == 0;
  }

  @Override
  public final int hashCode() {
    return (int) computeHash();
  }
}
