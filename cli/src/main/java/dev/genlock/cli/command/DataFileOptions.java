package dev.genlock.cli.command;

import dev.genlock.core.row.EpochUnit;
import dev.genlock.ingest.file.FileOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that read data files. */
public final class DataFileOptions {
  @Option(
      names = "--null-value",
      paramLabel = "TEXT",
      description = "A CSV cell that means null, such as NA. May be repeated.")
  private List<String> nullTexts = new ArrayList<>();

  @Option(
      names = "--epoch-unit",
      paramLabel = "s|ms|us|ns",
      description = "The unit of timestamps that are numbers since 1970. Default: refuse them.")
  private @Nullable EpochUnit epochUnit;

  @Option(
      names = "--quoting",
      paramLabel = "standard|none",
      description =
          "Whether a double quote encloses a CSV cell. Default: standard, but refuse a quoted cell that contains rows.")
  private FileOptions.@Nullable Quoting quoting;

  public FileOptions toFileOptions() {
    return new FileOptions(Set.copyOf(nullTexts), epochUnit, quoting);
  }
}
