package dev.genlock.gateway.feast;

import com.google.protobuf.ByteString;
import dev.genlock.core.definition.ValueType;
import dev.genlock.gateway.feast.proto.Value;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts between Feast's protobuf values and the Java client's. */
final class FeastValues {
  private FeastValues() {}

  /** Returns a key for the client to convert to its column's type or to refuse. */
  static @Nullable Object decodeKey(Value value) {
    return switch (value.getValCase()) {
      case STRING_VAL -> value.getStringVal();
      case INT32_VAL -> value.getInt32Val();
      case INT64_VAL -> value.getInt64Val();
      case DOUBLE_VAL -> value.getDoubleVal();
      case FLOAT_VAL -> value.getFloatVal();
      case VAL_NOT_SET -> null;
      default -> value.getValCase();
    };
  }

  /** Encodes null as a value with no field set. */
  static Value encode(ValueType type, @Nullable Object value) {
    if (value == null) {
      return Value.getDefaultInstance();
    }
    Value.Builder result = Value.newBuilder();
    switch (value) {
      case Boolean flag -> result.setBoolVal(flag);
      case Integer number -> result.setInt32Val(number);
      case Long number -> result.setInt64Val(number);
      case Float number -> result.setFloatVal(number);
      case Double number -> result.setDoubleVal(number);
      case String text -> result.setStringVal(text);
      case byte[] bytes -> result.setBytesVal(ByteString.copyFrom(bytes));
      case Instant time -> result.setUnixTimestampVal(time.getEpochSecond());
      default -> ((List<?>) value).forEach(startList(result, type.getElementType()));
    }
    return result.build();
  }

  /** Sets an empty list in {@code result}, and returns the function that appends to it. */
  private static Consumer<Object> startList(Value.Builder result, ValueType elementType) {
    return switch (elementType) {
      case BOOL -> createAppender(Boolean.class, result.getBoolListValBuilder()::addVal);
      case INT32 -> createAppender(Integer.class, result.getInt32ListValBuilder()::addVal);
      case INT64 -> createAppender(Long.class, result.getInt64ListValBuilder()::addVal);
      case FLOAT32 -> createAppender(Float.class, result.getFloatListValBuilder()::addVal);
      case FLOAT64 -> createAppender(Double.class, result.getDoubleListValBuilder()::addVal);
      case STRING -> createAppender(String.class, result.getStringListValBuilder()::addVal);
      case BYTES -> {
        var list = result.getBytesListValBuilder();
        yield element -> list.addVal(ByteString.copyFrom((byte[]) element));
      }
      case TIMESTAMP -> {
        var list = result.getUnixTimestampListValBuilder();
        yield element -> list.addVal(((Instant) element).getEpochSecond());
      }
      default -> throw new IllegalArgumentException("elementType is the list type " + elementType);
    };
  }

  private static <T> Consumer<Object> createAppender(Class<T> type, Consumer<T> append) {
    return element -> append.accept(type.cast(element));
  }
}
