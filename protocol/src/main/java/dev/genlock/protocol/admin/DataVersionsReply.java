package dev.genlock.protocol.admin;

import dev.genlock.core.image.DataVersion;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The data versions of the source generation {@code source}, the newest first. */
public record DataVersionsReply(long epoch, String source, List<Version> versions) {
  /**
   * One data version. Version 0 holds what was written before the first replace load, so it has no
   * {@code time}, {@code caller}, {@code files}, {@code rowCount} or {@code asOf}.
   *
   * @param stateEpoch the epoch at which {@code state} began
   * @param time when its load began
   * @param files the first few of its {@code fileCount} files
   * @param rowCount the rows of its load; null until they are all saved
   * @param expiresAt the end of the rollback window of an ARCHIVED version
   */
  public record Version(
      int version,
      DataVersion.State state,
      long stateEpoch,
      @Nullable Instant time,
      @Nullable String caller,
      List<String> files,
      int fileCount,
      @Nullable Long rowCount,
      @Nullable Instant asOf,
      @Nullable Instant expiresAt) {}
}
