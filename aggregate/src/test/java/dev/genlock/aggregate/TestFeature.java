package dev.genlock.aggregate;

import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.ValueType;
import java.math.BigDecimal;
import java.time.Duration;

/** A feature as a definition states it. A null {@code length} is a lifetime window. */
record TestFeature(
    AggregateFunction function,
    ValueType type,
    Duration length,
    Duration step,
    Accumulator.Parameters parameters) {
  /** Returns a feature over an hour in steps of a minute, with typical parameters. */
  static TestFeature of(AggregateFunction function, ValueType type) {
    return new TestFeature(
        function,
        type,
        Duration.ofHours(1),
        Duration.ofMinutes(1),
        new Accumulator.Parameters(
            null,
            function.returnsList() ? 3 : null,
            function == AggregateFunction.APPROX_PERCENTILE ? BigDecimal.valueOf(90) : null,
            function == AggregateFunction.DECAYED_SUM ? Duration.ofMinutes(10) : null));
  }

  TestFeature withLength(Duration newLength) {
    return new TestFeature(function, type, newLength, step, parameters);
  }

  Window createWindow() {
    return length == null ? Window.LIFETIME : Window.of(length, step);
  }

  Aggregate createAggregate() {
    Window window = createWindow();
    return new Aggregate(new Accumulator(function, type, window, parameters), window);
  }
}
