package dev.genlock.ingest.file;

import dev.genlock.location.DataLocation;
import java.nio.file.Path;

/**
 * An input file. Messages name its {@code location}.
 *
 * @param localPath the file itself, or its downloaded copy
 */
public record DataFile(DataLocation location, Path localPath) {
  @Override
  public String toString() {
    return location.toString();
  }
}
