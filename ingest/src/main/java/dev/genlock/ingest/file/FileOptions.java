package dev.genlock.ingest.file;

import dev.genlock.core.row.EpochUnit;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What data files do not say about themselves.
 *
 * @param nullTexts the CSV cells that mean null, besides an empty one
 * @param epochUnit the unit of timestamps that are numbers, or null to refuse them
 * @param quoting null for {@link Quoting#STANDARD}, unless a quoted cell contains rows of the file
 */
public record FileOptions(
    Set<String> nullTexts, @Nullable EpochUnit epochUnit, @Nullable Quoting quoting) {
  public static final FileOptions DEFAULT = new FileOptions(Set.of(), null, null);

  /** The meaning of a double quote in a CSV file. */
  public enum Quoting {
    /** As in RFC 4180. */
    STANDARD,
    /** It is an ordinary character. */
    NONE
  }
}
