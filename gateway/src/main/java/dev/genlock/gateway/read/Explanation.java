package dev.genlock.gateway.read;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Why a value is missing.
 *
 * @param excessSeconds for {@code TOO_OLD}, the age of the row beyond {@code max_staleness}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Explanation(Reason reason, String message, @Nullable Double excessSeconds) {
  public enum Reason {
    NO_ROW,
    DELETED,
    TOO_OLD,
    NULL,
    EXPRESSION_FAILED,
    INCOMPLETE
  }
}
