package dev.genlock.cli.command;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.GenerationName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses arguments of the form {@code SOURCE@N=VALUE}. */
public final class SourceAssignments {
  private SourceAssignments() {}

  public static Map<GenerationName, List<String>> parseValues(
      String option, List<String> arguments) {
    Map<GenerationName, List<String>> values = new LinkedHashMap<>();
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      if (parts.length < 2 || parts[1].isEmpty()) {
        throw invalidArgument(
            "%s %s: expected SOURCE@N=VALUE".formatted(option, formatValue(argument)));
      }
      values.computeIfAbsent(GenerationName.parse(parts[0]), _ -> new ArrayList<>()).add(parts[1]);
    }
    return values;
  }

  /** Requires at most one value for each of {@code sources}, and none for another source. */
  public static Map<GenerationName, String> parseSingleValues(
      String option, String noun, List<String> arguments, Set<GenerationName> sources) {
    Map<GenerationName, String> values = new LinkedHashMap<>();
    parseValues(option, arguments)
        .forEach(
            (source, texts) -> {
              if (!sources.contains(source) || texts.size() > 1) {
                throw invalidArgument(
                    "%s %s=%s: expected one %s of one of %s"
                        .formatted(option, source, String.join(",", texts), noun, sources));
              }
              values.put(source, texts.getFirst());
            });
    return values;
  }
}
