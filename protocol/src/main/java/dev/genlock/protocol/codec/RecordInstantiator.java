package dev.genlock.protocol.codec;

import java.lang.reflect.Constructor;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.ValueInstantiators;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedConstructor;
import tools.jackson.databind.module.SimpleModule;

/**
 * Calls a record's constructor by reflection. Jackson uses {@code
 * MethodHandle.invokeWithArguments}, which adapts a method handle anew for each object. See
 * journal/rollout-cost.md.
 */
final class RecordInstantiator extends StdValueInstantiator {
  private final Constructor<?> constructor;

  private RecordInstantiator(StdValueInstantiator standard, Constructor<?> constructor) {
    super(standard);
    this.constructor = constructor;
    constructor.setAccessible(true);
  }

  static JacksonModule createModule() {
    return new SimpleModule(RecordInstantiator.class.getName()) {
      @Override
      public void setupModule(SetupContext context) {
        context.addValueInstantiators(new Provider());
      }
    };
  }

  @Override
  public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException | IllegalArgumentException e) {
      return context.handleInstantiationProblem(
          getValueClass(), arguments, rewrapCtorProblem(context, e));
    }
  }

  private static final class Provider extends ValueInstantiators.Base {
    @Override
    public ValueInstantiator modifyValueInstantiator(
        DeserializationConfig config, BeanDescription.Supplier type, ValueInstantiator original) {
      return type.getBeanClass().isRecord()
              && original instanceof StdValueInstantiator standard
              && standard.getWithArgsCreator() instanceof AnnotatedConstructor creator
          ? new RecordInstantiator(standard, creator.getAnnotated())
          : original;
    }
  }
}
