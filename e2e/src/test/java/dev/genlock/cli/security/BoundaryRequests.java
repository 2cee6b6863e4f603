package dev.genlock.cli.security;

import dev.genlock.protocol.admin.AdminRequest;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds every kind of administrative request from nulls, extreme numbers and unusual text. */
final class BoundaryRequests {
  private final Random random;
  private final String existingName;

  /** {@code existingName} lets requests pass the first look-up. */
  BoundaryRequests(Random random, String existingName) {
    this.random = random;
    this.existingName = existingName;
  }

  /** Lists the record classes that implement {@code type}, in a fixed order. */
  static Stream<Class<?>> listKinds(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses())
            .flatMap(BoundaryRequests::listKinds)
            .filter(AdminRequest.class::isAssignableFrom)
            .distinct()
            .sorted(Comparator.comparing(Class::getName));
  }

  /** Returns null if the record's constructor refuses the values. */
  @Nullable Object createRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    try {
      return type.getConstructor(
              Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(Stream.of(components).map(c -> createValue(c.getGenericType())).toArray());
    } catch (InvocationTargetException refused) {
      return null;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private @Nullable Object createValue(Type type) {
    if (!(type instanceof Class<?> raw && raw.isPrimitive()) && random.nextInt(12) == 0) {
      return null;
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      Object element = createValue(arguments[arguments.length - 1]);
      return generic.getRawType() == Map.class
          ? Collections.singletonMap(existingName, element)
          : Collections.nCopies(random.nextInt(3), element);
    }
    Class<?> raw = (Class<?>) type;
    return switch (raw.getSimpleName()) {
      case "boolean", "Boolean" -> random.nextBoolean();
      case "int", "Integer" -> pickValue(1, 0, -1, Integer.MAX_VALUE, Integer.MIN_VALUE);
      case "long", "Long" -> pickValue(1L, 0L, -1L, Long.MAX_VALUE, Long.MIN_VALUE);
      case "double", "Double" -> pickValue(0.5, -1.0, Double.NaN, Double.POSITIVE_INFINITY);
      case "Instant" -> pickValue(Instant.EPOCH, Instant.MIN, Instant.MAX);
      case "String" ->
          pickValue(
              existingName,
              "",
              "%s\n",
              existingName + "@1",
              existingName + "@99999999999:x",
              "9".repeat(5000));
      default -> raw.isRecord() ? createRecord(raw) : null;
    };
  }

  /** Prefers the first value, so that most requests have one unusual field. */
  private Object pickValue(Object... values) {
    return values[random.nextBoolean() ? 0 : random.nextInt(values.length)];
  }
}
