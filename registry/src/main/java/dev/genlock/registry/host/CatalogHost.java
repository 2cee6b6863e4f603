package dev.genlock.registry.host;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.catalog.tables.CatalogTables;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a registry node offers to its {@link Catalog}. Every method runs on {@link #getLoop}. */
public interface CatalogHost {
  EventLoop getLoop();

  /** Returns the image after the last applied log entry, which is current only after a barrier. */
  ClusterImage getImage();

  /** Returns the tables as {@link #getImage} returns the image. */
  CatalogTables getCatalogTables();

  /** Returns a private copy of the current state, which may be passed to another thread. */
  CommandHost createCommandHost();

  /** Returns the cluster time, which never decreases. Valid on the leader. */
  long getClusterTimeMicros();

  /** Returns an executor for slow work, which hands its results back through the loop. */
  Executor getBackgroundExecutor(WorkQueue queue);

  /** Describes the nodes and shards. Valid on the leader. */
  NodesReply describeNodes();

  /** Returns the registry voters that run but stay behind the leader. */
  default List<Address> listLaggingVoters() {
    return List.of();
  }

  /** Returns those of each registry node by a name for messages; null if it does not answer. */
  Map<String, @Nullable NodeCapabilities> listRegistryCapabilities();

  /** Returns those of each store node by a name for messages; null if it has reported none. */
  Map<String, @Nullable NodeCapabilities> listStoreCapabilities();

  /**
   * Executes {@code command} and commits its outcome. Exactly one callback runs later, never
   * inline.
   *
   * @param onApplied receives the command's reply, after the state has changed
   * @param onFailure receives the exception that the command threw, or UNAVAILABLE if the outcome
   *     is unknown: it may still be committed, but not after that of a later command
   */
  void submit(
      CatalogCommand command, Consumer<byte[]> onApplied, Consumer<GenlockException> onFailure);

  /**
   * Runs {@code onPassed} once this node has applied everything that was committed before this
   * call, or else {@code onFailure} with UNAVAILABLE. Exactly one runs later, never inline.
   */
  void runAfterBarrier(Runnable onPassed, Consumer<GenlockException> onFailure);

  /**
   * Runs {@code onConfirmed} once no lease can start on an epoch below the present one, or else
   * {@code onFailure} with UNAVAILABLE. Exactly one runs, possibly inline.
   */
  void runWhenConfirmed(Runnable onConfirmed, Consumer<GenlockException> onFailure);

  /** Returns an epoch below which no lease lasts. It follows a confirmation by the fence time. */
  long getFencedEpoch();

  /** Returns an epoch below which no lease can start. */
  default long getConfirmedEpoch() {
    return getImage().epoch();
  }

  /**
   * Returns what {@link #getFencedEpoch} returned {@code ageNanos} ago, or at the start of this
   * leadership if that is later.
   */
  default long getEarlierFencedEpoch(long ageNanos) {
    return getFencedEpoch();
  }

  /** Returns whether the lease delegates can supply these manifests of {@code epoch}. */
  default boolean hasDelegatedManifests(Collection<String> manifestIds, long epoch) {
    return true;
  }

  /** Returns why epochs are not being confirmed, or null. Valid on the leader. */
  default @Nullable String describeFenceProblem() {
    return null;
  }

  /**
   * Asks one store node for its status. The id that the request carries is ignored. {@code onReply}
   * runs exactly once, never inline, with null if the node is not connected or does not answer
   * within 2 s. A node that samples the coverage of views has 20 s, while it sends heartbeats. A
   * large cluster is asked a few nodes at a time.
   */
  void requestStatus(
      String nodeId, RegistryMessage.StatusRequest request, Consumer<@Nullable NodeStatus> onReply);

  /**
   * Completes once the keyspace has {@code shardCount} shards or is changing to that. Valid on the
   * leader.
   *
   * @param dryRun whether to run only the checks
   * @throws GenlockException if the reshard is refused
   */
  CompletableFuture<Void> startReshard(int keyspaceId, int shardCount, boolean dryRun);

  /** Returns the memory that a running reshard still needs on each node. Valid on the leader. */
  Map<String, Long> getReshardReservedBytes();
}
