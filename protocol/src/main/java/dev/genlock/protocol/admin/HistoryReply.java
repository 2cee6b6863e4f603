package dev.genlock.protocol.admin;

import java.time.Instant;
import java.util.List;

/** Recent changes, the newest first. */
public record HistoryReply(List<Entry> entries) {

  /**
   * One change.
   *
   * @param action the command, for example {@code promote}
   * @param subjects the generations, deployments and manifests that it changed
   */
  public record Entry(
      long epoch,
      Instant time,
      String caller,
      String action,
      String summary,
      List<String> subjects) {}
}
