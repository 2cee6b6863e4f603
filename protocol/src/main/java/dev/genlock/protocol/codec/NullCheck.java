package dev.genlock.protocol.codec;

import dev.genlock.core.error.GenlockException;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a decoded message that has null in a component that is not declared nullable. */
public final class NullCheck {
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.of(type.getRecordComponents())
              .filter(component -> !component.getType().isPrimitive())
              .map(
                  component ->
                      new Field(
                          component,
                          component.getAnnotatedType().isAnnotationPresent(Nullable.class)))
              .toList();
        }
      };

  /** Reading an annotation parses it anew, so the result is kept. */
  private record Field(RecordComponent component, boolean nullable) {}

  private NullCheck() {}

  public static void checkValue(String name, @Nullable Object value) {
    if (value == null) {
      throw GenlockException.invalidArgument("the field " + name + " is missing or contains null");
    } else if (value instanceof Collection<?> elements) {
      elements.forEach(element -> checkValue(name, element));
    } else if (value instanceof Map<?, ?> map) {
      checkValue(name, map.values());
    } else if (value instanceof Record) {
      for (Field field : FIELDS.get(value.getClass())) {
        Object fieldValue = readComponent(field.component, value);
        if (fieldValue != null || !field.nullable) {
          checkValue(field.component.getName(), fieldValue);
        }
      }
    }
  }

  private static @Nullable Object readComponent(RecordComponent component, Object record) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + component, e);
    }
  }
}
