package dev.genlock.protocol.admin;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.record.Copyable;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replace load or of a rollback of data.
 *
 * @param changeId names the change in later requests, and is the fencing token of a load's writes
 * @param generations those that it changes, the requested one first
 * @param failure why it is FAILED, or else null
 * @param warnings for example, the gaps and lags that remain once it is SERVED
 */
public record DataChangeReply(
    long epoch,
    int changeId,
    State state,
    List<Generation> generations,
    @Nullable Refusal failure,
    List<String> warnings) {

  /** Returns this reply, or throws its {@code failure}. */
  public DataChangeReply requireNotFailed() {
    if (failure != null) {
      throw new GenlockException(failure.code(), failure.message());
    }
    return this;
  }

  /** The states in order. A rollback begins as MERGING, and a SWITCHING change cannot fail. */
  public enum State {
    LOADING,
    MERGING,
    SWITCHING,
    SERVED,
    FAILED
  }

  /**
   * The change of one source generation. The counts are 0 until the change is SWITCHING.
   *
   * @param source {@code name@N}
   * @param deletedRowCount the served rows that {@code version} lacks or deletes
   * @param keptRowCount the served rows that stay, because they are dated after {@code asOf}
   * @param asOf null for the version that no replace load made
   */
  @Copyable
  public record Generation(
      String source,
      int version,
      int replacedVersion,
      @Nullable Instant asOf,
      long deletedRowCount,
      long keptRowCount)
      implements DataChangeReplyGenerationBuilder.With {}
}
