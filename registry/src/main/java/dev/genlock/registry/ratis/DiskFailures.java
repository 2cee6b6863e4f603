package dev.genlock.registry.ratis;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Tells the disk failures from which a registry node recovers from its other failures. */
public final class DiskFailures {
  private DiskFailures() {}

  /** Returns whether a write failed for lack of space. */
  public static boolean isDiskFull(Throwable failure) {
    return streamCauses(failure).anyMatch(cause -> hasText(cause, "No space left on device"));
  }

  /** Returns whether the device failed a write or a sync. Java reports EIO only by its text. */
  public static boolean isFailedWrite(Throwable failure) {
    return streamCauses(failure)
        .anyMatch(
            cause ->
                cause instanceof UnsavedMetadataException || hasText(cause, "Input/output error"));
  }

  /**
   * Returns whether the node's files are damaged. Ratis has no exception class for that, so this
   * matches the messages with which it fails to parse its log and its term file.
   */
  public static boolean isDamage(Throwable failure) {
    return !isDiskFull(failure)
        && streamCauses(failure)
            .noneMatch(cause -> cause instanceof FileSystemException || cause instanceof Error)
        && streamCauses(failure)
            .anyMatch(
                cause ->
                    cause instanceof DamagedDataException
                        || hasText(cause, "Failed to initRaftLog")
                        || contradictsLog(cause)
                        || (hasText(cause, "Failed to load") && hasText(cause, "raft-meta")));
  }

  /** Describes the innermost cause of {@code failure}. */
  public static String describeCause(Throwable failure) {
    Throwable cause = streamCauses(failure).toList().getLast();
    return contradictsLog(cause) ? "raft-meta.conf contradicts the log" : cause.toString();
  }

  /** Moves the data aside and returns where to. The next start rejoins under a new id. */
  public static Path quarantine(Path dataDirectory) throws IOException {
    return MemberDirectory.quarantine(dataDirectory);
  }

  /** Ratis asserts, with no message, that its file of voters equals the same entry of the log. */
  private static boolean contradictsLog(Throwable cause) {
    List<String> frames =
        Stream.of(cause.getStackTrace()).map(StackTraceElement::getMethodName).toList();
    return cause instanceof IllegalStateException
        && frames.containsAll(List.of("addConfiguration", "loadSegment"));
  }

  private static boolean hasText(Throwable cause, String text) {
    return String.valueOf(cause.getMessage()).contains(text);
  }

  private static Stream<Throwable> streamCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }
}
