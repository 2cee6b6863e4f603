package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The epoch of a change, or the current epoch if it changed no image or was a dry run.
 *
 * @param warnings what a forced recovery loses; null for other changes
 */
public record EpochReply(
    long epoch, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> warnings) {
  public EpochReply(long epoch) {
    this(epoch, null);
  }
}
