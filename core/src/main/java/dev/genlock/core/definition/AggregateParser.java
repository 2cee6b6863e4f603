package dev.genlock.core.definition;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.SourceDeclaration.GroupingDeclaration;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses the keys of a definition file that declare event sources and aggregates. */
final class AggregateParser {
  static final List<String> FEATURE_KEYS =
      List.of(
          "function", "filter", "window", "step", "decimals", "limit", "percentile", "half_life");

  private static final List<String> GROUPING_KEYS = List.of("entities", "retention");

  private AggregateParser() {}

  /** Returns null if {@code source} has no {@code event_id}. */
  static SourceDeclaration.@Nullable Events parseEvents(YamlMapping source) {
    if (!source.hasValue("event_id")) {
      source.refuseKeys(
          List.of("groupings", "max_idle"), "only a source with an event_id has this key");
      return null;
    }
    source.refuseKeys(
        GROUPING_KEYS, "a source with an event_id states this key in each of its groupings");
    List<GroupingDeclaration> groupings =
        source.parseMappings(
            "groupings",
            GROUPING_KEYS,
            grouping ->
                new GroupingDeclaration(
                    grouping.getTexts("entities"),
                    grouping.<@Nullable Duration>parseText("retention", Durations::parse)));
    if (groupings.isEmpty()) {
      source.refuseKeys(List.of("groupings"), "the list is empty; expected at least one grouping");
    }
    return new SourceDeclaration.Events(
        source.getText("event_id"),
        groupings,
        source.parseText("max_idle", AggregateParser::parseFiniteDuration));
  }

  /** Returns null if {@code feature} has no {@code function}. */
  static @Nullable Aggregation parseAggregation(YamlMapping feature) {
    if (!feature.hasValue("function")) {
      feature.refuseKeys(FEATURE_KEYS, "only a feature with a function has this key");
      return null;
    }
    AggregateFunction function = feature.parseText("function", AggregateFunction::parse);
    String filter = feature.findText("filter");
    Duration window = feature.<@Nullable Duration>parseText("window", AggregateParser::parseWindow);
    Duration step = parseOptional(feature, "step", AggregateParser::parseFiniteDuration);
    Integer decimals = parseOptional(feature, "decimals", AggregateParser::parseInteger);
    Integer limit = parseOptional(feature, "limit", AggregateParser::parseInteger);
    BigDecimal percentile = parseOptional(feature, "percentile", AggregateParser::parseDecimal);
    Duration halfLife = parseOptional(feature, "half_life", AggregateParser::parseFiniteDuration);
    return feature.construct(
        () ->
            new Aggregation(function, filter, window, step, decimals, limit, percentile, halfLife));
  }

  private static <T> @Nullable T parseOptional(
      YamlMapping mapping, String key, Function<String, T> parser) {
    return mapping.hasValue(key) ? mapping.parseText(key, parser) : null;
  }

  private static @Nullable Duration parseWindow(String text) {
    return text.strip().equalsIgnoreCase(Aggregation.LIFETIME) ? null : parseFiniteDuration(text);
  }

  private static Duration parseFiniteDuration(String text) {
    Duration duration = Durations.parse(text);
    if (duration == null) {
      throw invalidArgument(
          formatValue(text) + " is invalid here; expected a duration such as 90m");
    }
    return duration;
  }

  private static Integer parseInteger(String text) {
    if (!text.matches("\\d{1,9}")) {
      throw invalidArgument(
          formatValue(text) + " is invalid; expected an integer that is not negative");
    }
    return Integer.valueOf(text);
  }

  private static BigDecimal parseDecimal(String text) {
    if (!text.matches("\\d{1,3}(\\.\\d{1,9})?")) {
      throw invalidArgument(formatValue(text) + " is invalid; expected a number such as 99.9");
    }
    return new BigDecimal(text);
  }
}
