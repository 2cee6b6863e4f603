package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.record.Copyable;
import java.time.Duration;
import java.util.Collections;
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
 * @param timeoutMillis how long a rollout, a retirement or a collection waits for the comparison of
 *     source generations, or null for the default
 */
@Copyable
public record AdminOptions(
    @Nullable String idempotencyKey,
    String caller,
    boolean dryRun,
    @Nullable Long expectedEpoch,
    @Nullable List<String> ownedNames,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long timeoutMillis)
    implements AdminOptionsBuilder.With {

  /** Two thirds of a client's default request timeout, which leaves time for the refusal. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration MAX_TIMEOUT = Duration.ofHours(1);

  public static final AdminOptions DEFAULT = new AdminOptions(null, "anonymous", false, null);

  public AdminOptions(
      @Nullable String idempotencyKey,
      String caller,
      boolean dryRun,
      @Nullable Long expectedEpoch) {
    this(idempotencyKey, caller, dryRun, expectedEpoch, null, null);
  }

  public AdminOptions withTimeout(Duration timeout) {
    return withTimeoutMillis(timeout.toMillis());
  }

  /** Returns {@code timeoutMillis} or its default, and throws if it is out of range. */
  public Duration resolveTimeout() {
    return timeoutMillis == null ? DEFAULT_TIMEOUT : checkTimeout(Duration.ofMillis(timeoutMillis));
  }

  /** Parses a timeout such as {@code 90s}. */
  public static Duration parseTimeout(String text) {
    try {
      return checkTimeout(Durations.parse(text));
    } catch (GenlockException e) {
      throw e.withContext("timeout");
    }
  }

  private static Duration checkTimeout(@Nullable Duration timeout) {
    if (timeout == null || timeout.isNegative() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw GenlockException.invalidArgument(
          "the timeout is %s; expected at most %s"
              .formatted(Durations.format(timeout), Durations.format(MAX_TIMEOUT)));
    }
    return timeout;
  }

  /**
   * Returns these options with {@code requestTimeout}'s share for waiting, unless they have one.
   */
  public AdminOptions withDefaultTimeout(Duration requestTimeout) {
    return timeoutMillis != null
        ? this
        : withTimeout(
            Collections.min(List.of(requestTimeout.multipliedBy(2).dividedBy(3), MAX_TIMEOUT)));
  }

  public boolean hasAdminRole() {
    return ownedNames == null;
  }

  /** Throws CONFLICT if {@code expectedEpoch} is set and differs from {@code epoch}. */
  public void checkExpectedEpoch(long epoch) {
    if (expectedEpoch != null && expectedEpoch != epoch) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "expected epoch " + expectedEpoch + ", but the registry is at epoch " + epoch);
    }
  }
}
