package dev.genlock.cli.command;

import dev.genlock.core.error.ErrorCode;

/** The process exit codes, and the mapping from failures to them. */
public final class ExitCodes {
  public static final int SUCCESS = 0;

  /** The request was refused or the input is invalid. Nothing changed. */
  public static final int REFUSED = 1;

  public static final int USAGE = 2;

  /** The cluster is unavailable, or the outcome is unknown. */
  public static final int UNAVAILABLE = 3;

  private ExitCodes() {}

  public static int fromErrorCode(ErrorCode code) {
    return code.isRetryable() || code == ErrorCode.INTERNAL ? UNAVAILABLE : REFUSED;
  }
}
