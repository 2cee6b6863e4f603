package dev.genlock.location;

import java.time.Instant;

/**
 * The attributes of a file or directory.
 *
 * @param lastModified {@link Instant#EPOCH} for a directory in S3, unless {@link
 *     DataLocation#findEntry} has found an object that marks it
 * @param version a text that differs once the file has been rewritten or replaced
 */
public record FileEntry(
    DataLocation location, Kind kind, long sizeBytes, Instant lastModified, String version) {
  /** A symbolic link has the kind of its target. */
  public enum Kind {
    FILE,
    DIRECTORY,
    /** A symbolic link whose target is missing or cannot be reached. */
    DANGLING_LINK,
    /** A pipe, socket or device. */
    SPECIAL
  }

  public boolean isDirectory() {
    return kind == Kind.DIRECTORY;
  }

  public String getName() {
    return location.getName();
  }
}
