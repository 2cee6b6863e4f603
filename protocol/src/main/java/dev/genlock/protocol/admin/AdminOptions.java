package dev.genlock.protocol.admin;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options of an administrative request. Queries ignore them, except a load's dry run.
 *
 * @param idempotencyKey a repeated change with the same key returns the first reply and changes
 *     nothing. A caller that retries after UNAVAILABLE must set one.
 * @param caller the name that the history records
 * @param dryRun true to run every check and change nothing
 * @param expectedEpoch the change is refused with CONFLICT unless the registry is at this epoch
 * @param ownedNames the patterns of the names that an apply may change, or null for all. The node
 *     that authenticates the caller sets it.
 */
public record AdminOptions(
    @Nullable String idempotencyKey,
    String caller,
    boolean dryRun,
    @Nullable Long expectedEpoch,
    @Nullable List<String> ownedNames) {

  public static final AdminOptions DEFAULT = new AdminOptions(null, "anonymous", false, null);

  public AdminOptions(
      @Nullable String idempotencyKey,
      String caller,
      boolean dryRun,
      @Nullable Long expectedEpoch) {
    this(idempotencyKey, caller, dryRun, expectedEpoch, null);
  }

  public AdminOptions withIdempotencyKey(@Nullable String newIdempotencyKey) {
    return new AdminOptions(newIdempotencyKey, caller, dryRun, expectedEpoch, ownedNames);
  }

  public AdminOptions withCaller(String newCaller) {
    return new AdminOptions(idempotencyKey, newCaller, dryRun, expectedEpoch, ownedNames);
  }

  public AdminOptions withDryRun(boolean newDryRun) {
    return new AdminOptions(idempotencyKey, caller, newDryRun, expectedEpoch, ownedNames);
  }

  public AdminOptions withExpectedEpoch(@Nullable Long newExpectedEpoch) {
    return new AdminOptions(idempotencyKey, caller, dryRun, newExpectedEpoch, ownedNames);
  }

  public boolean hasAdminRole() {
    return ownedNames == null;
  }

  /** Throws CONFLICT if {@code expectedEpoch} is set and differs from {@code epoch}. */
  public void checkExpectedEpoch(long epoch) {
    if (expectedEpoch != null && expectedEpoch != epoch) {
      throw new GenlockException(ErrorCode.CONFLICT, formatMismatchPrefix(expectedEpoch) + epoch);
    }
  }

  /**
   * Returns whether {@link #checkExpectedEpoch} threw {@code failure} for {@code expectedEpoch}.
   */
  public static boolean isEpochMismatch(GenlockException failure, long expectedEpoch) {
    return String.valueOf(failure.getMessage()).startsWith(formatMismatchPrefix(expectedEpoch));
  }

  private static String formatMismatchPrefix(long expectedEpoch) {
    return "expected epoch " + expectedEpoch + ", but the registry is at epoch ";
  }
}
