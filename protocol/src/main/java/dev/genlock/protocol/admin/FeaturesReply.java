package dev.genlock.protocol.admin;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.image.GenerationState;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Features, ordered by view, generation and position in the view. */
public record FeaturesReply(List<Feature> features, List<String> warnings) {
  /**
   * A feature of one view generation.
   *
   * @param owner that of the view
   * @param description that of the feature, or else of the view
   * @param readers the deployments that route it to an admitted manifest, also as a request view's
   *     input
   * @param viewByteCount the derived columns of the whole view generation, on one replica of each
   *     shard
   * @param sourceByteCount the same for the rows of its source generation, which other views share
   * @param lastRead when a manifest with this feature was last read, or null if no read is known
   */
  public record Feature(
      String view,
      int generation,
      String name,
      ValueType type,
      @Nullable String unit,
      @Nullable String owner,
      @Nullable String description,
      GenerationState state,
      List<String> readers,
      long viewByteCount,
      long sourceByteCount,
      @Nullable Instant lastRead) {
    /** Returns {@code view@N:name}. */
    public String formatReference() {
      return view + "@" + generation + ":" + name;
    }
  }
}
