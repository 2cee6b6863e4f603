package dev.genlock.core.definition;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static dev.genlock.core.error.GenlockException.limitExceeded;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The syntax and limits of names and free text in definitions. Names are case-sensitive. */
public final class Names {
  public static final int MAX_NAME_LENGTH = 128;
  public static final int MAX_TEXT_LENGTH = 4096;
  public static final int MAX_FIELD_COUNT = 2048;

  /** Follows the name of an event source in the names of its groupings, apart from the first. */
  public static final char GROUPING_SEPARATOR = '.';

  private static final Pattern GROUPING_SUFFIX = Pattern.compile("[\\w.-]+");
  private static final Pattern INPUT_NAME = Pattern.compile("[\\w.-]{1,249}");

  private Names() {}

  /** Checks the name of a source's input, which may be that of any Kafka topic. */
  public static void checkInputName(String name) {
    if (!INPUT_NAME.matcher(name).matches()) {
      throw invalidArgument(
          "input %s is invalid; expected 1 to 249 letters, digits, '.', '_' and '-'"
              .formatted(formatValue(name)));
    }
  }

  /** Checks the name of an entity, source or view, which may also contain hyphens. */
  public static void checkName(String description, @Nullable String name) {
    if (!isValid(name, true)) {
      throw createNameError(description, name, "letters, digits, '_' and '-'");
    }
  }

  /** Like {@link #checkName}, but also accepts the name of a grouping of an event source. */
  public static void checkGroupingName(String description, @Nullable String name) {
    int index = name == null ? -1 : name.indexOf(GROUPING_SEPARATOR);
    boolean isGrouping =
        name != null
            && index > 0
            && name.length() <= MAX_NAME_LENGTH
            && isValid(name.substring(0, index), true)
            && GROUPING_SUFFIX.matcher(name.substring(index + 1)).matches();
    if (!isGrouping) {
      checkName(description, name);
    }
  }

  /** Returns the name of the event source of a grouping, and any other name unchanged. */
  public static String removeGroupingSuffix(String name) {
    int index = name.indexOf(GROUPING_SEPARATOR);
    return index < 0 ? name : name.substring(0, index);
  }

  /**
   * Throws INVALID_ARGUMENT if {@code name} has a grouping suffix, because a change applies to all
   * groupings of an event source.
   */
  public static void checkWholeSource(String name) {
    String sourceName = removeGroupingSuffix(name);
    if (!sourceName.equals(name)) {
      throw invalidArgument(
          "%s names one grouping; expected the event source %s"
              .formatted(formatValue(name), formatValue(sourceName)));
    }
  }

  /** Checks the name of a key, column, feature or alias. */
  public static void checkFieldName(String description, @Nullable String name) {
    if (!isValid(name, false)) {
      throw createNameError(description, name, "letters, digits and '_'");
    }
  }

  public static void checkText(String description, @Nullable String text) {
    if (text != null && text.length() > MAX_TEXT_LENGTH) {
      throw limitExceeded(
          description + " has " + text.length() + " characters; the limit is " + MAX_TEXT_LENGTH);
    }
  }

  static void checkFields(String owner, List<String> fieldNames) {
    if (fieldNames.size() > MAX_FIELD_COUNT) {
      throw limitExceeded(
          owner + " has " + fieldNames.size() + " fields; the limit is " + MAX_FIELD_COUNT);
    }
    Set<String> seen = new HashSet<>();
    for (String name : fieldNames) {
      if (!seen.add(name)) {
        throw invalidArgument(owner + " declares the field " + formatValue(name) + " twice");
      }
    }
  }

  static void checkFeatures(String owner, List<FeatureDefinition> features) {
    if (features.isEmpty()) {
      throw invalidArgument(owner + " has no features");
    }
    checkFields(owner, features.stream().map(FeatureDefinition::name).toList());
  }

  private static boolean isValid(@Nullable String name, boolean allowHyphen) {
    if (name == null || name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      return false;
    }
    for (int i = 0; i < name.length(); i++) {
      char c = name.charAt(i);
      boolean letter = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
      boolean other = (c >= '0' && c <= '9') || c == '_' || (allowHyphen && c == '-');
      if (!letter && (i == 0 || !other)) {
        return false;
      }
    }
    return true;
  }

  private static RuntimeException createNameError(
      String description, @Nullable String name, String characters) {
    return invalidArgument(
        "%s %s is invalid; expected a letter followed by %s, at most %d characters in all"
            .formatted(description, formatValue(name), characters, MAX_NAME_LENGTH));
  }
}
