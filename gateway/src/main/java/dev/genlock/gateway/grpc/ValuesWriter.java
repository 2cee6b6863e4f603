package dev.genlock.gateway.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.Timestamps;
import dev.genlock.gateway.v1.Values;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the {@link Values} of a variable-length type: strings, bytes or lists. */
final class ValuesWriter {
  private final ValueType type;
  private final LongConsumer addMemory;
  private final Buffer data = new Buffer();
  private final Buffer dataOffsets = new Buffer();
  private final Buffer listOffsets = new Buffer();
  private int scalarCount;

  ValuesWriter(ValueType type, LongConsumer addMemory) {
    this.addMemory = addMemory;
    this.type = type;
    if (type.isList()) {
      listOffsets.reserve(Integer.BYTES).putInt(0);
    }
    if (!type.getElementType().isFixedWidth()) {
      dataOffsets.reserve(Integer.BYTES).putInt(0);
    }
  }

  /** Appends a result of {@code FeatureVector.getValue}, or a float[]. Null is an empty value. */
  void append(@Nullable Object value) {
    if (!type.isList()) {
      appendScalar(value == null ? "" : value);
      return;
    }
    if (value instanceof float[] numbers) {
      ByteBuffer target = data.reserve(numbers.length * Float.BYTES);
      target.asFloatBuffer().put(numbers);
      target.position(target.position() + numbers.length * Float.BYTES);
      scalarCount += numbers.length;
    } else if (value instanceof List<?> elements) {
      elements.forEach(this::appendScalar);
    }
    listOffsets.reserve(Integer.BYTES).putInt(scalarCount);
  }

  private void appendScalar(Object value) {
    scalarCount++;
    switch (value) {
      case Boolean flag -> data.reserve(1).put((byte) (flag ? 1 : 0));
      case Integer number -> data.reserve(Integer.BYTES).putInt(number);
      case Long number -> data.reserve(Long.BYTES).putLong(number);
      case Double number -> data.reserve(Double.BYTES).putDouble(number);
      case Instant time -> data.reserve(Long.BYTES).putLong(Timestamps.toMicros(time));
      case String text -> appendBytes(text.getBytes(UTF_8));
      case byte[] bytes -> appendBytes(bytes);
      default -> throw new IllegalArgumentException("unexpected value of " + value.getClass());
    }
  }

  private void appendBytes(byte[] bytes) {
    data.reserve(bytes.length).put(bytes);
    dataOffsets.reserve(Integer.BYTES).putInt(data.getSize());
  }

  int getSize() {
    return data.getSize() + dataOffsets.getSize() + listOffsets.getSize();
  }

  Values build() {
    return Values.newBuilder()
        .setType(type.getTypeName())
        .setData(data.toByteString())
        .setDataOffsets(dataOffsets.toByteString())
        .setListOffsets(listOffsets.toByteString())
        .build();
  }

  private final class Buffer {
    private ByteBuffer bytes = ByteBuffer.allocate(64).order(ByteOrder.LITTLE_ENDIAN);

    /** Returns the buffer with room for {@code byteCount} more bytes. */
    ByteBuffer reserve(int byteCount) {
      if (bytes.remaining() < byteCount) {
        int capacity = 2 * bytes.position() + byteCount;
        // The buffer exists twice while it is copied or serialized.
        addMemory.accept(2L * (capacity - bytes.capacity()));
        bytes = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(bytes.flip());
      }
      return bytes;
    }

    int getSize() {
      return bytes.position();
    }

    ByteString toByteString() {
      return UnsafeByteOperations.unsafeWrap(bytes.array(), 0, bytes.position());
    }
  }
}
