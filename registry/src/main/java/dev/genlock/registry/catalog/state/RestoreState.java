package dev.genlock.registry.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The restore that created this cluster's catalog.
 *
 * @param backupMicros the cluster time at which the backup began
 * @param sourceNumberFloor new source generations are numbered above it
 * @param viewNumberFloor the same for views, after a salvage; absent in older snapshots
 * @param floorMicros the time from which another restore of the backup gets these floors, which
 *     rise by one each second; null if no numbers were skipped, and before release 0.4.1
 */
public record RestoreState(
    String backupId,
    long backupMicros,
    boolean finished,
    int sourceNumberFloor,
    @Nullable Integer viewNumberFloor,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long floorMicros) {

  public RestoreState withFinished() {
    return new RestoreState(
        backupId, backupMicros, true, sourceNumberFloor, viewNumberFloor, floorMicros);
  }
}
