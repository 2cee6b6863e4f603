package dev.genlock.core.definition;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A numbered generation of a source or view, written {@code name@number}. */
public record GenerationName(String name, int number) implements Comparable<GenerationName> {
  private static final Pattern SYNTAX = Pattern.compile("([^@]+)@(\\d{1,9})");

  public GenerationName {
    Names.checkGroupingName("name", name);
    if (number < 1) {
      throw invalidArgument(
          "generation " + number + " of " + name + " is invalid; numbers start at 1");
    }
  }

  /** Parses text such as {@code restaurant_prep@3}. */
  public static GenerationName parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw invalidArgument(
          formatValue(text) + " is not a generation; expected name@number, such as prep_time@3");
    }
    return new GenerationName(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  @Override
  public int compareTo(GenerationName other) {
    int order = name.compareTo(other.name);
    return order != 0 ? order : Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return name + "@" + number;
  }
}
