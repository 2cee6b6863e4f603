package dev.genlock.gateway.api;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits, within one request, for a change that the registry completes by itself. */
public final class ChangeWaiter {
  /** With the request timeout of the first step, this stays below that of the server. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(25);

  private ChangeWaiter() {}

  /** Returns nothing if {@code change} is still running at the timeout. */
  public static <T> Optional<T> waitForResult(CompletableFuture<T> change) {
    try {
      return Optional.of(change.orTimeout(WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Fails with OUTCOME_UNKNOWN at the timeout, and names {@code statePath}. */
  static <T> T requireResult(CompletableFuture<T> change, String statePath) {
    return waitForResult(change)
        .orElseThrow(
            () ->
                new GenlockException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the change is still running after %s; GET %s shows its state"
                        .formatted(Durations.format(WAIT_TIMEOUT), statePath)));
  }
}
