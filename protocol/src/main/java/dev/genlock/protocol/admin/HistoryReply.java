package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recent changes, the newest first. */
public record HistoryReply(List<Entry> entries) {

  /**
   * One change.
   *
   * @param action the command, for example {@code promote}
   * @param subjects the generations, deployments and manifests that it changed
   * @param manifestIndexes for each subject, the index of the subject that is its manifest, or -1.
   *     Stored with rollouts, because a summary lists only a few deployments; null in replies.
   */
  public record Entry(
      long epoch,
      Instant time,
      String caller,
      String action,
      String summary,
      List<String> subjects,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> manifestIndexes) {}
}
