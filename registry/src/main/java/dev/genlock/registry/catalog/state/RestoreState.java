package dev.genlock.registry.catalog.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The restore that created this cluster's catalog.
 *
 * @param backupMicros the cluster time at which the backup began
 * @param sourceNumberFloor new source generations are numbered above it
 * @param viewNumberFloor the same for views, after a salvage; absent in older snapshots
 * @param pendingWriters the writers that must resume before the restore's gaps end
 */
public record RestoreState(
    String backupId,
    long backupMicros,
    boolean finished,
    int sourceNumberFloor,
    @Nullable Integer viewNumberFloor,
    List<PendingWriter> pendingWriters) {
  /** A writer of {@code sourceId} whose rows reach {@code fedId}: that source or a projection. */
  public record PendingWriter(int sourceId, String name, int fedId) {}

  public RestoreState withFinished(List<PendingWriter> newPendingWriters) {
    return new RestoreState(
        backupId,
        backupMicros,
        true,
        sourceNumberFloor,
        viewNumberFloor,
        List.copyOf(newPendingWriters));
  }
}
