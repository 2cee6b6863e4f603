package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An open writer session, with what the writer's last checkpoint saved.
 *
 * @param epoch the epoch that writes must name, so that their shard knows {@code token}
 * @param completeSince the start that it stated for this input, or null if it stated nothing
 * @param checkpointTime the registry's time of that checkpoint, or null if there is none
 * @param knownPartitions those that any session has checkpointed in the generations that this one
 *     updates
 * @param migratedPositions the greatest positions that releases before 0.4.0 had saved in them
 * @param offsetOrderedPartitions those of them that were read under {@code tie_order: offset}
 * @param truncations by partition
 */
@SuppressWarnings("ArrayRecordComponent")
public record WriterReply(
    long epoch,
    long token,
    Map<String, Long> positions,
    @Nullable Instant watermark,
    @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] resumeState,
    @Nullable Instant completeSince,
    @Nullable Instant checkpointTime,
    Map<String, Long> migratedPositions,
    Set<String> knownPartitions,
    Set<String> offsetOrderedPartitions,
    Map<String, LogTruncation> truncations) {
  public WriterReply(
      long epoch, long token, Map<String, Long> positions, @Nullable Instant watermark) {
    this(
        epoch, token, positions, watermark, null, null, null, Map.of(), Set.of(), Set.of(),
        Map.of());
  }
}
