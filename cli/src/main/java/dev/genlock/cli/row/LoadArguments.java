package dev.genlock.cli.row;

import static dev.genlock.core.error.GenlockException.formatValue;

import dev.genlock.cli.command.SourceAssignments;
import dev.genlock.core.definition.GenerationName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/**
 * The arguments of {@code load} that differ between sources. Either all have the form {@code
 * SOURCE@N=VALUE}, or the first names the only source.
 */
final class LoadArguments {
  private final CommandLine command;
  private final boolean namesEachSource;
  private final Map<GenerationName, List<String>> patternsBySource = new LinkedHashMap<>();
  private final Map<GenerationName, String> rowCountsBySource;
  private final Map<GenerationName, String> revisionsBySource;

  LoadArguments(
      CommandLine command,
      String firstArgument,
      List<String> otherArguments,
      List<String> rowCounts,
      List<String> revisions) {
    this.command = command;
    namesEachSource = firstArgument.contains("=");
    if (namesEachSource) {
      patternsBySource.putAll(
          SourceAssignments.parseValues(
              "argument",
              Stream.concat(Stream.of(firstArgument), otherArguments.stream()).toList()));
    } else if (otherArguments.isEmpty()) {
      throw new ParameterException(command, "Missing required parameter: 'LOCATION'");
    } else {
      patternsBySource.put(GenerationName.parse(firstArgument), otherArguments);
    }
    rowCountsBySource = parseOption("--expect-rows", "count", rowCounts);
    revisionsBySource = parseOption("--revision", "revision", revisions);
  }

  private Map<GenerationName, String> parseOption(String option, String noun, List<String> values) {
    if (namesEachSource) {
      return SourceAssignments.parseSingleValues(option, noun, values, patternsBySource.keySet());
    }
    if (values.size() > 1) {
      throw new ParameterException(
          command, "option '" + option + "' should be specified only once");
    }
    return values.isEmpty() ? Map.of() : Map.of(listSources().getFirst(), values.getFirst());
  }

  boolean namesEachSource() {
    return namesEachSource;
  }

  List<GenerationName> listSources() {
    return List.copyOf(patternsBySource.keySet());
  }

  List<String> getPatterns(GenerationName source) {
    return Objects.requireNonNull(patternsBySource.get(source));
  }

  @Nullable String findRevision(GenerationName source) {
    return revisionsBySource.get(source);
  }

  @Nullable Long findExpectedRowCount(GenerationName source) {
    String text = rowCountsBySource.get(source);
    try {
      return text == null ? null : Long.valueOf(text);
    } catch (NumberFormatException e) {
      throw new ParameterException(
          command, "--expect-rows is %s; expected an integer".formatted(formatValue(text)), e);
    }
  }
}
