package dev.genlock.core.definition;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.error.GenlockException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a feature combines the events of a key. The feature's expression gives each event's input. A
 * parameter that the definition omits is null; the module {@code aggregate} checks that they suit
 * the function.
 *
 * @param filter CEL that selects the events; null for all
 * @param window null for {@code lifetime}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Aggregation(
    AggregateFunction function,
    @Nullable String filter,
    @Nullable Duration window,
    @Nullable Duration step,
    @Nullable Integer decimals,
    @Nullable Integer limit,
    @Nullable BigDecimal percentile,
    @Nullable Duration halfLife) {
  static final String LIFETIME = "lifetime";

  public Aggregation {
    Objects.requireNonNull(function, "function");
    Names.checkText("filter", filter);
    Durations.checkRange("window", window);
    Durations.checkRange("step", step);
    Durations.checkRange("half_life", halfLife);
    if (window == null && step != null) {
      throw GenlockException.invalidArgument("a lifetime window has no step; remove it");
    }
    if (percentile != null) {
      BigDecimal stripped = percentile.stripTrailingZeros();
      percentile =
          stripped.scale() < 0 && stripped.precision() - stripped.scale() <= 3
              ? stripped.setScale(0)
              : stripped;
    }
  }

  /** Returns the filter without comments and optional whitespace, or null. */
  public @Nullable String toCanonicalFilter() {
    return filter == null ? null : ExpressionText.normalize(filter);
  }

  /** Returns the canonical text of each stated field by its key. Fingerprints depend on it. */
  public Map<String, String> toCanonicalFields() {
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("function", function.toString());
    fields.put("window", window == null ? LIFETIME : Durations.format(window));
    putIfStated(fields, "step", step == null ? null : Durations.format(step));
    putIfStated(fields, "filter", toCanonicalFilter());
    putIfStated(fields, "decimals", decimals);
    putIfStated(fields, "limit", limit);
    putIfStated(fields, "percentile", percentile);
    putIfStated(fields, "half_life", halfLife == null ? null : Durations.format(halfLife));
    return fields;
  }

  private static void putIfStated(Map<String, String> fields, String key, @Nullable Object value) {
    if (value != null) {
      fields.put(key, value.toString());
    }
  }
}
