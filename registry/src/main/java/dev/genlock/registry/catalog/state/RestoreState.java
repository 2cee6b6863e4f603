package dev.genlock.registry.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The restore that created this cluster's catalog.
 *
 * @param backupMicros the cluster time at which the backup began
 * @param sourceNumberFloor new source generations are numbered above it
 * @param viewNumberFloor the same for views, after a salvage; absent in older snapshots
 * @param pendingWriters the writers that must resume before the restore's gaps end
 * @param gapEpoch the end of the last restore that recorded a gap; from cluster version 3
 */
public record RestoreState(
    String backupId,
    long backupMicros,
    boolean finished,
    int sourceNumberFloor,
    @Nullable Integer viewNumberFloor,
    List<PendingWriter> pendingWriters,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long gapEpoch) {
  /**
   * A writer of {@code sourceId} whose rows reach {@code fedId}: that source or a projection.
   *
   * @param gapReason identifies the gap, which may be an earlier restore's; from cluster version 3
   * @param partitions the restored ones that it has not checkpointed since; from cluster version 3
   */
  public record PendingWriter(
      int sourceId,
      String name,
      int fedId,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String gapReason,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> partitions) {
    public PendingWriter withGapReason(String newGapReason) {
      return new PendingWriter(sourceId, name, fedId, newGapReason, partitions);
    }

    public PendingWriter withPartitions(List<String> newPartitions) {
      return new PendingWriter(sourceId, name, fedId, gapReason, newPartitions);
    }
  }

  public RestoreState withGapEpoch(long epoch) {
    return new RestoreState(
        backupId,
        backupMicros,
        finished,
        sourceNumberFloor,
        viewNumberFloor,
        pendingWriters,
        epoch);
  }

  public RestoreState withFinished(List<PendingWriter> newPendingWriters) {
    return new RestoreState(
        backupId,
        backupMicros,
        true,
        sourceNumberFloor,
        viewNumberFloor,
        List.copyOf(newPendingWriters),
        gapEpoch);
  }
}
