package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.control.RegistryPosition;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recent changes, the newest first. */
public record HistoryReply(List<Entry> entries) {
  public static final String NODE_FAILED = "node failed";
  public static final String NODE_RETURNED = "node returned";
  public static final String RECOVER_SHARD = "recover shard";

  /** The caller of the changes that the registry makes by itself. */
  public static final String REGISTRY_CALLER = "registry";

  /**
   * Returns whether an epoch up to that of {@code position} was issued after the position was
   * granted, which only a registry that started from an older copy does. Such a registry begins by
   * changing the liveness of nodes, and those entries always have a new epoch.
   */
  public boolean hasReissuedEpoch(RegistryPosition position) {
    return position.timeMicros() != 0
        && entries.stream()
            .anyMatch(
                entry ->
                    (entry.action().equals(NODE_FAILED) || entry.action().equals(NODE_RETURNED))
                        && entry.epoch() <= position.epoch()
                        && Timestamps.toMicros(entry.time()) > position.timeMicros());
  }

  /**
   * One change.
   *
   * @param action the command, for example {@code promote}
   * @param subjects the generations, deployments and manifests that it changed
   * @param manifestIndexes for each subject, the index of the subject that is its manifest, or -1.
   *     Stored with rollouts, because a summary lists only a few deployments; null in replies.
   * @param subjectKinds {@code source} or {@code view} for each subject, if the action can have
   *     both. Absent in entries that predate the upgrade to release 0.3.0.
   */
  @Copyable
  public record Entry(
      long epoch,
      Instant time,
      String caller,
      String action,
      String summary,
      List<String> subjects,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> manifestIndexes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> subjectKinds)
      implements HistoryReplyEntryBuilder.With {}
}
