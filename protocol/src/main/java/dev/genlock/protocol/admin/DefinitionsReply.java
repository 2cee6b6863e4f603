package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.definition.DefinitionChange;
import dev.genlock.core.image.GenerationState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The generations that definition files resolve to, in the order of the files.
 *
 * @param requiredBytes the estimated memory of the new generations, over all replicas
 * @param availableBytes the free memory of the live store nodes
 */
public record DefinitionsReply(
    long epoch, List<Source> sources, List<View> views, long requiredBytes, long availableBytes) {

  /**
   * A source generation.
   *
   * @param created false if the definition matches an existing generation
   * @param changes the differences from the previous generation
   * @param affectedWriters the writer sessions of older generations, which must move to this one
   * @param dependentViews empty unless the source is new or changed
   */
  public record Source(
      String name,
      int generation,
      String fingerprint,
      boolean created,
      List<DefinitionChange> changes,
      List<String> affectedWriters,
      List<DependentView> dependentViews) {
    /** A reply that release 0.1.0 saved has no {@code dependentViews}. */
    public Source {
      dependentViews = dependentViews == null ? List.of() : dependentViews;
    }
  }

  /**
   * A view generation that reads a changed source, and that the files do not declare.
   *
   * @param source the generation that it reads, as {@code name@N}
   * @param fed whether writes to the files' generation reach it
   */
  public record DependentView(
      String name, int generation, @Nullable String owner, String source, boolean fed) {}

  /**
   * A view generation.
   *
   * @param source the source generation as {@code name@N}, or {@code request} and the inputs of a
   *     request view
   * @param neededLoad the source generation whose initial load is not sealed, or null
   * @param affectedDeployments the deployments that are served other generations of this view
   * @param aggregateCost null unless it is an aggregate view
   */
  public record View(
      String name,
      int generation,
      String fingerprint,
      boolean created,
      GenerationState state,
      String source,
      @Nullable String neededLoad,
      List<DefinitionChange> changes,
      List<String> affectedDeployments,
      long requiredBytes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AggregateCost aggregateCost) {}

  /**
   * What an aggregate view costs each replica, by estimate.
   *
   * @param eventBytes one uncompressed event without its strings and lists
   * @param summaryBytes the heap for a key that has an event in every step
   * @param microsPerEvent the CPU time for each event of such a key
   */
  public record AggregateCost(long eventBytes, long summaryBytes, double microsPerEvent) {}
}
