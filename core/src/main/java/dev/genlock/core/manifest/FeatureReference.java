package dev.genlock.core.manifest;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A parsed feature reference: {@code [alias[(key_field,...)]=]view[@N[,N...]]:feature}.
 *
 * @param keyFields the request fields that hold the key; empty for the default, which is each
 *     entity's key field, prefixed with {@code alias_} if there is an alias
 * @param generations the accepted numbers, the trained one first; empty if there is no {@code @}
 * @param feature a feature name, or {@code *} for all features of the trained generation
 */
public record FeatureReference(
    @Nullable String alias,
    List<String> keyFields,
    String view,
    List<Integer> generations,
    String feature) {
  private static final int MAX_LENGTH = 2048;
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?:(?<alias>\\w+)(?:\\((?<keys>\\w+(?:, ?\\w+)*+)\\))?=)?(?<view>[\\w-]+)"
              + "(?:@(?<numbers>\\d{1,9}(?:, ?\\d{1,9})*+))?:(?<feature>\\w+|\\*)");

  public FeatureReference {
    keyFields = List.copyOf(keyFields);
    generations = List.copyOf(generations);
  }

  public static FeatureReference parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (text.length() > MAX_LENGTH || !matcher.matches()) {
      throw invalidArgument(
          formatValue(text)
              + " is not a feature reference; expected view@3:feature, view@3,4:feature, view@3:*"
              + " or alias=view@3:feature");
    }
    return new FeatureReference(
        matcher.group("alias"),
        splitList(matcher.group("keys")),
        matcher.group("view"),
        splitList(matcher.group("numbers")).stream().map(Integer::valueOf).toList(),
        matcher.group("feature"));
  }

  public boolean isWildcard() {
    return feature.equals("*");
  }

  @Override
  public String toString() {
    String keys = keyFields.isEmpty() ? "" : "(" + String.join(",", keyFields) + ")";
    String numbers = generations.stream().map(String::valueOf).collect(Collectors.joining(","));
    return (alias == null ? "" : alias + keys + "=")
        + view
        + (numbers.isEmpty() ? "" : "@" + numbers)
        + ":"
        + feature;
  }

  private static List<String> splitList(@Nullable String text) {
    return text == null ? List.of() : Arrays.asList(text.split(", ?"));
  }
}
