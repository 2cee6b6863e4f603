package dev.genlock.registry.catalog.continuity;

import dev.genlock.aggregate.Window;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ViewDefinition;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The age above which a row no longer affects the values of a view. */
public final class Lookbacks {
  private Lookbacks() {}

  /** Returns {@code max_staleness}, or the longest window plus its step; null is unlimited. */
  public static @Nullable Duration compute(ViewDefinition view) {
    if (!view.isAggregate()) {
      return view.maxStaleness();
    }
    Duration longest = Duration.ZERO;
    for (FeatureDefinition feature : view.features()) {
      Duration lookback = Window.of(feature.requireAggregation()).getMaxAge();
      if (lookback == null) {
        return null;
      }
      longest = lookback.compareTo(longest) > 0 ? lookback : longest;
    }
    return longest;
  }

  /** Like {@link #compute(ViewDefinition)}, with {@code Long.MAX_VALUE} for unlimited. */
  public static long computeMicros(ViewDefinition view) {
    Duration lookback = compute(view);
    return lookback == null ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.convert(lookback);
  }

  static long getStartMicros(FeatureDefinition feature, long nowMicros) {
    return Window.of(feature.requireAggregation()).getStartMicros(nowMicros);
  }
}
