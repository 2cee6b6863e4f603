package dev.genlock.protocol.transport;

import dev.genlock.core.error.GenlockException;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refuses a decoded message that has null in a component that is not declared nullable. */
final class NullCheck {
  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          return type.getRecordComponents();
        }
      };

  private NullCheck() {}

  static void checkValue(String name, @Nullable Object value) {
    if (value == null) {
      throw GenlockException.invalidArgument("the field " + name + " is missing or contains null");
    } else if (value instanceof Collection<?> elements) {
      elements.forEach(element -> checkValue(name, element));
    } else if (value instanceof Map<?, ?> map) {
      checkValue(name, map.values());
    } else if (value instanceof Record) {
      for (RecordComponent component : COMPONENTS.get(value.getClass())) {
        Object field = component.getType().isPrimitive() ? 0 : readComponent(component, value);
        if (field != null || !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
          checkValue(component.getName(), field);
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
