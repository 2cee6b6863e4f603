package dev.genlock.registry.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The reply to the first change with an idempotency key, or its refusal.
 *
 * @param concernsNodes true for a change of nodes or shards, which no backup holds; false in every
 *     reply that predates the upgrade to release 0.3.0
 */
@SuppressWarnings("ArrayRecordComponent")
public record SavedReply(
    String key,
    String requestHash,
    long timeMicros,
    byte[] reply,
    @Nullable Refusal refusal,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean concernsNodes) {
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** Returns an entry that only keeps the change from taking effect again. */
  public SavedReply withoutReply() {
    String message =
        "the change with this idempotency key took effect at %s, and its reply is no longer stored; see 'genlock history'"
            .formatted(Timestamps.format(timeMicros));
    return new SavedReply(
        key,
        requestHash,
        timeMicros,
        new byte[0],
        new Refusal(ErrorCode.CONFLICT, message),
        concernsNodes);
  }

  public long getByteCount() {
    return ENTRY_OVERHEAD_BYTES
        + key.length()
        + (long) reply.length
        + (refusal == null ? 0 : refusal.message().length());
  }
}
