package dev.genlock.protocol.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The differences between two generations, which are named as {@code name@N}. */
public record DiffReply(String left, String right, List<Difference> differences) {

  /**
   * One differing field. A null side lacks it.
   *
   * @param field a path such as {@code features.prep_time.unit}
   */
  public record Difference(String field, @Nullable String left, @Nullable String right) {}
}
