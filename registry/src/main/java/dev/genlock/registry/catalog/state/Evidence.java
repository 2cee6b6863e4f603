package dev.genlock.registry.catalog.state;

import dev.genlock.core.record.Copyable;
import dev.genlock.protocol.control.NodeStatus;
import java.util.List;

/**
 * What the leader learned from the store nodes after a request arrived. A table is listed only if
 * the primary of each of its shards answered.
 *
 * @param gatheredMicros the cluster time before the first question
 * @param uncoveredShardIds the shards whose primaries did not answer
 */
@Copyable
public record Evidence(
    long gatheredMicros,
    List<NodeStatus.Source> sources,
    List<NodeStatus.View> views,
    List<NodeStatus.RouteUse> routes,
    List<Integer> uncoveredShardIds,
    ComparisonEvidence comparisons)
    implements EvidenceBuilder.With {

  public static Evidence createEmpty(long nowMicros) {
    return new Evidence(
        nowMicros, List.of(), List.of(), List.of(), List.of(), ComparisonEvidence.NONE);
  }

  /** Returns a warning unless every primary answered. */
  public List<String> listWarnings() {
    return uncoveredShardIds.isEmpty()
        ? List.of()
        : List.of(
            "no primary answered for shards %s, so the counts of their keyspaces are missing"
                .formatted(Messages.formatList(uncoveredShardIds)));
  }

  /** Explains why a table is not listed. */
  public String describeMissing(String generationName) {
    return uncoveredShardIds.isEmpty()
        ? "the routes changed while the state of " + generationName + " was gathered; retry"
        : "the state of %s is unknown, because no primary answered for shards %s"
            .formatted(generationName, Messages.formatList(uncoveredShardIds));
  }

  public Evidence retainSources(List<Integer> sourceIds) {
    return withSources(
        sources.stream().filter(source -> sourceIds.contains(source.sourceId())).toList());
  }

  public Evidence withComparisonStart(ComparisonEvidence.Start start) {
    return withComparisons(
        new ComparisonEvidence(comparisons.targetIds(), comparisons.requests(), start));
  }
}
