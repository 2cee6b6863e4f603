package dev.genlock.cli.command;

import dev.genlock.core.error.GenlockException;
import dev.genlock.location.DataLocation;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/**
 * Refuses a URL that a path argument does not support, since {@code s3://a} is also a relative
 * path.
 */
public final class PathArguments {
  /** The labels of text arguments that name files. */
  private static final Pattern PATH_LABEL = Pattern.compile("(.*=)?FILE|ROWS");

  /** The labels of text arguments that name a {@link DataLocation}. */
  private static final Pattern LOCATION_LABEL = Pattern.compile("(.*=)?LOCATION]?");

  /** May follow {@code NAME=}, but not the start of JSON. Path types leave only one slash. */
  private static final Pattern URL =
      Pattern.compile("(?s)(?:[^=/{\\[]*=)?([a-zA-Z][a-zA-Z0-9+.-]*:/.*)");

  private PathArguments() {}

  /** Checks each path option and argument of {@code command} and its subcommands. */
  public static void checkCommand(ParseResult command) {
    for (ArgSpec argument : command.matchedArgs()) {
      if (LOCATION_LABEL.matcher(argument.paramLabel()).matches()) {
        argument.originalStringValues().stream()
            .map(URL::matcher)
            .filter(Matcher::matches)
            .forEach(url -> DataLocation.parse(url.group(1)));
      } else if (List.of(argument.auxiliaryTypes()).contains(Path.class)
          || PATH_LABEL.matcher(argument.paramLabel()).matches()) {
        String name =
            argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
        argument.originalStringValues().forEach(value -> checkLocalPath(name, value));
      }
    }
    command.subcommands().forEach(PathArguments::checkCommand);
  }

  /** Throws INVALID_ARGUMENT, naming {@code argumentName}, if {@code value} is a URL. */
  public static void checkLocalPath(String argumentName, String value) {
    Matcher url = URL.matcher(value);
    if (url.matches()) {
      throw GenlockException.invalidArgument(
          ("%s is the URL %s, but it takes only a local path; copy the"
                  + " files with the storage service's own tool")
              .formatted(argumentName, GenlockException.formatValue(url.group(1))));
    }
  }
}
