package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.registry.catalog.generation.ErasureManager;
import dev.genlock.registry.placement.CapacityModel;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;

/**
 * The heap that the catalog takes on one store node and on one registry node. The constants are
 * measured sizes of what a store node derives from the image; see journal/catalog-size.md.
 *
 * @param erasureBytes the erasures on a store node, which the other two sizes exclude
 */
record CatalogSize(long storeBytes, long registryBytes, long erasureBytes) {
  static final CatalogSize ZERO = new CatalogSize(0, 0);

  private static final int GENERATION_BYTES = 2048;
  private static final int FIELD_BYTES = 64;
  private static final int PROJECTED_COLUMN_BYTES = 16;

  /** A compiled expression takes this much, and as much again for each operator or bracket. */
  private static final int OPERATOR_BYTES = 900;

  private static final int TABLE_REPLICA_BYTES = 600;
  private static final int REPLICA_BYTES = 32 << 10;
  private static final int SHARD_BYTES = 2048;
  private static final int ROUTE_BYTES = 512;
  private static final int ROUTED_VIEW_BYTES = 64;

  CatalogSize(long storeBytes, long registryBytes) {
    this(storeBytes, registryBytes, 0);
  }

  /** Returns what a store node derives from the definitions and routes of {@code image}. */
  static long estimateDerivedBytes(ClusterImage image) {
    long derivedBytes = 0;
    for (SourceGeneration source : image.sources().values()) {
      derivedBytes +=
          source.definition().columns().size()
              * (FIELD_BYTES + (long) PROJECTED_COLUMN_BYTES * source.projectionIds().size());
    }
    for (ViewGeneration view : image.views().values()) {
      for (FeatureDefinition feature : view.definition().features()) {
        derivedBytes += estimateFeatureBytes(feature);
      }
    }
    for (Deployment deployment : image.deployments().values()) {
      for (Route route : deployment.routes()) {
        derivedBytes += estimateRouteBytes(route.viewIds().size());
      }
    }
    return derivedBytes;
  }

  /** Returns what one store node of {@code image} needs for its replicas and their generations. */
  static long estimateReplicatedBytes(
      ClusterImage image, Map<Integer, Integer> generationCountsByKeyspace) {
    long voterCount =
        image.rosters().values().stream().mapToLong(roster -> roster.voters().size()).sum();
    long byteCount = REPLICA_BYTES * voterCount / Math.max(1, image.nodes().size());
    for (Map.Entry<Integer, Integer> entry : generationCountsByKeyspace.entrySet()) {
      byteCount += entry.getValue() * estimateGenerationBytes(image, entry.getKey());
    }
    return byteCount;
  }

  /** Returns an upper bound for one more route and its step in the deployment's history. */
  static CatalogSize estimateRoute(int viewCount) {
    return ofSharedBytes(2 * estimateRouteBytes(viewCount));
  }

  /** Returns the size of the shards that {@code keyspaceId} would have after a reshard. */
  static CatalogSize estimateShards(ClusterImage image, int keyspaceId, int shardCount) {
    long tableCount =
        image.sources().values().stream().filter(s -> s.keyspaceId() == keyspaceId).count()
            + image.views().values().stream().filter(v -> v.keyspaceId() == keyspaceId).count();
    return ofSharedBytes((long) SHARD_BYTES * shardCount)
        .plus(new CatalogSize(tableCount * estimateReplicaBytes(image, shardCount), 0));
  }

  /** A store node's index of erasures is about as large as the records. */
  static CatalogSize estimateErasures(Collection<Erasure> records) {
    return new CatalogSize(0, 0, 2 * ErasureManager.countEncodedBytes(records));
  }

  /** Returns the size of {@code byteCount} in the image, which every node holds. */
  static CatalogSize ofSharedBytes(long byteCount) {
    return new CatalogSize(byteCount, byteCount);
  }

  CatalogSize plus(CatalogSize other) {
    return new CatalogSize(
        storeBytes + other.storeBytes,
        registryBytes + other.registryBytes,
        erasureBytes + other.erasureBytes);
  }

  /** Returns by how much this size exceeds {@code other}, or 0, on each kind of node. */
  CatalogSize minus(CatalogSize other) {
    return new CatalogSize(
        Math.max(0, storeBytes - other.storeBytes),
        Math.max(0, registryBytes - other.registryBytes),
        Math.max(0, erasureBytes - other.erasureBytes));
  }

  private static long estimateGenerationBytes(ClusterImage image, int keyspaceId) {
    Keyspace keyspace = Objects.requireNonNull(image.keyspaces().get(keyspaceId));
    return GENERATION_BYTES + estimateReplicaBytes(image, keyspace.countTargetShards());
  }

  private static long estimateReplicaBytes(ClusterImage image, int shardCount) {
    return TABLE_REPLICA_BYTES
        * CapacityModel.estimateReplicaCount(shardCount, image.nodes().size());
  }

  private static long estimateFeatureBytes(FeatureDefinition feature) {
    long operatorCount =
        feature
            .toCanonicalExpression()
            .chars()
            .filter(character -> !Character.isJavaIdentifierPart(character))
            .count();
    return FIELD_BYTES + (operatorCount == 0 ? 0 : OPERATOR_BYTES * (1 + operatorCount));
  }

  private static long estimateRouteBytes(int viewCount) {
    return ROUTE_BYTES + (long) ROUTED_VIEW_BYTES * viewCount;
  }
}
