package dev.genlock.harness.workload;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The parameters of a workload file. Every constructor refuses a value outside its range. Maps keep
 * the order of the file.
 */
public record WorkloadSpec(
    long seed,
    KeyType keyType,
    Map<String, Entity> entities,
    Views views,
    Deployments deployments,
    Reads reads,
    Writes writes,
    Events events,
    Rollouts rollouts,
    Cluster cluster,
    Measurement measurement) {

  public WorkloadSpec {
    // Result files of format versions 1 and 2 have no key type.
    keyType = Objects.requireNonNullElse(keyType, KeyType.INT64);
    events = Objects.requireNonNullElse(events, new Events(List.of(), 0, 0));
    if (!entities.keySet().containsAll(events.entities())
        || (keyType != KeyType.INT64 && !events.entities().isEmpty())) {
      throw new IllegalArgumentException(
          "events.entities must be among %s and need key_type int64, but are %s"
              .formatted(entities.keySet(), events.entities()));
    }
    checkRange("the number of entities", entities.size(), 1, 16);
    if (reads.vectorsPerCall() > 1 && !entities.containsKey(reads.candidateEntity())) {
      throw new IllegalArgumentException(
          "reads.candidate_entity must be one of %s, but is '%s'"
              .formatted(entities.keySet(), reads.candidateEntity()));
    }
  }

  /** One keyspace with the key numbers 0 to {@code keyCount - 1}. */
  public record Entity(
      int keyCount,
      double zipfExponent,
      int viewsPerManifest,
      double writeWeight,
      double embeddingViewFraction,
      Map<String, ViewGroup> viewGroups) {
    public Entity {
      checkRange("key_count", keyCount, 1, 1_000_000_000);
      checkRange("zipf_exponent", zipfExponent, 0, 10);
      checkRange("write_weight", writeWeight, 0, 1e9);
      checkRange("embedding_view_fraction", embeddingViewFraction, 0, 1);
      int viewCount = viewGroups.values().stream().mapToInt(ViewGroup::viewCount).sum();
      checkRange("views_per_manifest", viewsPerManifest, 0, viewCount);
    }
  }

  /**
   * Views that hold a row for the same fraction of keys.
   *
   * @param manifestWeight the relative probability that a manifest selects one view of this group
   */
  public record ViewGroup(int viewCount, double coverage, double manifestWeight) {
    public ViewGroup {
      checkRange("view_count", viewCount, 0, 100_000);
      checkRange("coverage", coverage, 0.001, 1);
      checkRange("manifest_weight", manifestWeight, 0.001, 1e9);
    }
  }

  /**
   * The features of every view.
   *
   * @param transformedFraction the features that have an expression; the first one always has
   * @param maxStalenessSeconds 0 for no bound
   * @param unusedColumnCount the columns of each source that its view does not read
   */
  public record Views(
      int minFeatureCount,
      double meanFeatureCount,
      int maxFeatureCount,
      Map<ColumnKind, Double> typeWeights,
      int embeddingLength,
      double nullFraction,
      double transformedFraction,
      long maxStalenessSeconds,
      int unusedColumnCount) {
    public Views {
      checkRange("unused_column_count", unusedColumnCount, 0, 1000);
      checkRange("min_feature_count", minFeatureCount, 1, 1000);
      checkRange("max_feature_count", maxFeatureCount, minFeatureCount, 1000);
      checkRange("mean_feature_count", meanFeatureCount, minFeatureCount, maxFeatureCount);
      typeWeights.values().forEach(weight -> checkRange("type_weights", weight, 0, 1e9));
      double weightSum = typeWeights.values().stream().mapToDouble(weight -> weight).sum();
      checkRange("the sum of type_weights", weightSum, 0.001, 1e10);
      checkRange("embedding_length", embeddingLength, 1, 4096);
      checkRange("null_fraction", nullFraction, 0, 1);
      checkRange("transformed_fraction", transformedFraction, 0, 1);
      checkRange("max_staleness_seconds", (double) maxStalenessSeconds, 0, 1e9);
    }
  }

  /**
   * The deployments and the skew of their traffic.
   *
   * @param unusedFeatureFraction the features of each view that manifests omit; one always remains
   */
  public record Deployments(int count, double zipfExponent, double unusedFeatureFraction) {
    public Deployments {
      checkRange("unused_feature_fraction", unusedFeatureFraction, 0, 1);
      checkRange("count", count, 1, 100_000);
      checkRange("zipf_exponent", zipfExponent, 0, 10);
    }
  }

  /**
   * The read traffic.
   *
   * @param candidateEntity the one entity whose key differs between the vectors of a call
   * @param singleCallFraction the calls that read one vector instead of {@code vectorsPerCall}
   * @param burstFraction the calls that arrive together with the previous one
   * @param driftKeysPerSecond how fast the popularity ranks move through the keys
   */
  public record Reads(
      double vectorsPerSecond,
      int clientCount,
      int vectorsPerCall,
      double singleCallFraction,
      double burstFraction,
      String candidateEntity,
      double unknownKeyFraction,
      double driftKeysPerSecond,
      double timeoutSeconds) {
    public Reads {
      checkRange("vectors_per_second", vectorsPerSecond, 0.1, 1e9);
      checkRange("client_count", clientCount, 1, 100_000);
      checkRange("vectors_per_call", vectorsPerCall, 1, 10_000);
      checkRange("single_call_fraction", singleCallFraction, 0, 1);
      checkRange("burst_fraction", burstFraction, 0, 0.999);
      checkRange("unknown_key_fraction", unknownKeyFraction, 0, 1);
      checkRange("drift_keys_per_second", driftKeysPerSecond, 0, 1e6);
      checkRange("timeout_seconds", timeoutSeconds, 0.001, 60);
    }

    public double computeMeanVectorsPerCall() {
      return singleCallFraction + (1 - singleCallFraction) * vectorsPerCall;
    }

    public Duration toTimeout() {
      return Duration.ofNanos((long) (timeoutSeconds * 1e9));
    }
  }

  /**
   * The streaming writes. One call writes {@code rowsPerCall} rows of one source.
   *
   * @param maxLagSeconds the {@code max_lag} of streaming sources; 0 for never
   * @param generationCount the view generations that each streamed row feeds from the start
   */
  public record Writes(
      double rowsPerSecond,
      int rowsPerCall,
      int clientCount,
      double streamingSourceFraction,
      double lateFraction,
      double maxLatenessSeconds,
      long maxLagSeconds,
      int generationCount) {
    public Writes {
      checkRange("rows_per_second", rowsPerSecond, 0, 1e9);
      checkRange("rows_per_call", rowsPerCall, 1, 10_000);
      checkRange("client_count", clientCount, 1, 100_000);
      checkRange("streaming_source_fraction", streamingSourceFraction, 0, 1);
      checkRange("late_fraction", lateFraction, 0, 1);
      checkRange("max_lateness_seconds", maxLatenessSeconds, 0, 86_400);
      checkRange("max_lag_seconds", (double) maxLagSeconds, 0, 1e9);
      checkRange("generation_count", generationCount, 1, 100);
    }
  }

  /**
   * The event source, whose calls have {@code writes.rowsPerCall} events.
   *
   * @param entities the groupings, each with one aggregate view in every manifest; none for no
   *     source
   * @param initialEventsPerKey the loaded events of each key of the first grouping
   */
  public record Events(List<String> entities, double eventsPerSecond, int initialEventsPerKey) {
    public Events {
      checkRange("events_per_second", eventsPerSecond, 0, entities.isEmpty() ? 0 : 1e9);
      checkRange("initial_events_per_key", initialEventsPerKey, 0, 1e9);
    }
  }

  /**
   * The definition changes during a measurement.
   *
   * @param intervalSeconds 0 for no periodic change
   * @param deploymentsPerChange how many of a changed view's busiest deployments are promoted
   * @param massPromotion whether all deployments are promoted and rolled back together once
   * @param measureMassPreparation whether its backfills and manifests are made during each run,
   *     instead of once before the first; see journal/benchmark-method.md
   */
  public record Rollouts(
      double intervalSeconds,
      int deploymentsPerChange,
      boolean massPromotion,
      boolean measureMassPreparation) {
    public Rollouts {
      checkRange("interval_seconds", intervalSeconds, 0, 86_400);
      checkRange("deployments_per_change", deploymentsPerChange, 1, 100_000);
    }
  }

  /**
   * The local cluster, and the fraction of the machine's cores that it is pinned to.
   *
   * @param linkMegabitsPerSecond caps each direction of each store node's link; 0 for no cap
   * @param linkQueueMillis the queueing delay at which a capped link drops packets
   */
  public record Cluster(
      int registryNodeCount,
      int storeNodeCount,
      double serverCoreFraction,
      double linkMegabitsPerSecond,
      int linkQueueMillis) {
    public Cluster {
      checkRange("registry_node_count", registryNodeCount, 1, 7);
      checkRange("store_node_count", storeNodeCount, 1, 64);
      checkRange("server_core_fraction", serverCoreFraction, 0.01, 1);
      if (linkMegabitsPerSecond != 0) {
        checkRange("link_megabits_per_second", linkMegabitsPerSecond, 0.1, 10_000);
        checkRange("link_queue_millis", linkQueueMillis, 1, 3_000);
      }
    }
  }

  /** The length of a run and the limits that each of its windows must meet. */
  public record Measurement(
      int warmupSeconds,
      int durationSeconds,
      int windowSeconds,
      double maxP99Millis,
      double minSuccessFraction) {
    public Measurement {
      checkRange("warmup_seconds", warmupSeconds, 0, 3600);
      checkRange("duration_seconds", durationSeconds, 1, 7200);
      checkRange("window_seconds", windowSeconds, 1, 3600);
      checkRange("max_p99_millis", maxP99Millis, 0.001, 60_000);
      checkRange("min_success_fraction", minSuccessFraction, 0, 1);
    }
  }

  private static void checkRange(String name, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          "%s must be between %s and %s, but is %s"
              .formatted(name, formatNumber(minimum), formatNumber(maximum), formatNumber(value)));
    }
  }

  private static String formatNumber(double value) {
    return value == Math.rint(value) ? Long.toString((long) value) : Double.toString(value);
  }
}
