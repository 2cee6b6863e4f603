package dev.genlock.protocol.admin;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import org.jspecify.annotations.Nullable;

/**
 * The options of an administrative request. Queries ignore them.
 *
 * @param idempotencyKey a repeated change with the same key returns the first reply and changes
 *     nothing. A caller that retries after UNAVAILABLE must set one.
 * @param caller the name that the history records
 * @param dryRun true to run every check and change nothing
 * @param expectedEpoch the change is refused with CONFLICT unless the registry is at this epoch
 */
public record AdminOptions(
    @Nullable String idempotencyKey, String caller, boolean dryRun, @Nullable Long expectedEpoch) {

  public static final AdminOptions DEFAULT = new AdminOptions(null, "anonymous", false, null);

  public AdminOptions withIdempotencyKey(@Nullable String newIdempotencyKey) {
    return new AdminOptions(newIdempotencyKey, caller, dryRun, expectedEpoch);
  }

  public AdminOptions withCaller(String newCaller) {
    return new AdminOptions(idempotencyKey, newCaller, dryRun, expectedEpoch);
  }

  public AdminOptions withDryRun(boolean newDryRun) {
    return new AdminOptions(idempotencyKey, caller, newDryRun, expectedEpoch);
  }

  public AdminOptions withExpectedEpoch(@Nullable Long newExpectedEpoch) {
    return new AdminOptions(idempotencyKey, caller, dryRun, newExpectedEpoch);
  }

  /** Throws CONFLICT if {@code expectedEpoch} is set and differs from {@code epoch}. */
  public void checkExpectedEpoch(long epoch) {
    if (expectedEpoch != null && expectedEpoch != epoch) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "expected epoch %d, but the registry is at epoch %d".formatted(expectedEpoch, epoch));
    }
  }
}
