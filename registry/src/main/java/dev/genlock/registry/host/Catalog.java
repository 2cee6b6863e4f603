package dev.genlock.registry.host;

import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Keyspace;
import dev.genlock.protocol.control.NodeMessage;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The owner of definitions, manifests and rollouts. A registry node creates one with its {@link
 * CatalogHost}, and calls it only on the host's loop.
 */
public interface Catalog {
  /**
   * Applies a committed command, on every registry node. It must be a deterministic function of the
   * arguments and of the state in the snapshot. The epoch rises if {@code editor} has changes.
   *
   * @param clusterTimeMicros the time of the log entry, which never decreases
   * @return the result for the submitter
   * @throws GenlockException to discard the changes in {@code editor}. Any other exception is
   *     logged and treated in the same way.
   * @throws UnreadableCommandException to stop the node
   */
  byte[] apply(byte[] command, ImageEditor editor, long clusterTimeMicros);

  /** Converts the state after the upgrade from release 0.1.0. Called like {@link #apply}. */
  default void convertState(ImageEditor editor, long clusterTimeMicros) {}

  /** Adds to the history that store nodes failed or returned. Called like {@link #apply}. */
  void recordLivenessChange(List<String> nodeIds, boolean live, long epoch, long clusterTimeMicros);

  /** Captures the replicated state that is not part of the image. Any thread may encode it. */
  Supplier<byte[]> captureSnapshot();

  /** Decodes on any thread. The result replaces the replicated state, on the loop. */
  Runnable decodeSnapshot(byte[] snapshot);

  /**
   * Reports true when this node leads, has applied all earlier entries and knows the cluster time,
   * and false when that ends. The calls alternate, and the remaining methods run only in between.
   */
  void onLeadershipChanged(boolean leading);

  /** Handles an encoded administrative request, and passes the encoded reply on at most once. */
  void handleAdminRequest(byte[] request, Consumer<byte[]> sendReply);

  /** Receives the non-empty backfill reports of a store node's heartbeat. */
  void onBackfillsCompleted(String nodeId, List<NodeMessage.CompletedBackfill> backfills);

  void onDataVersionReady(NodeMessage.DataVersionReady report);

  void onWorkFailed(NodeMessage.WorkFailed failure);

  /**
   * Returns whether the log has all progress of the sealed shards of {@code keyspace}. If not, it
   * starts to record that, and runs {@code onRecorded} if it succeeds.
   */
  boolean tryRecordSealedShards(Keyspace keyspace, Runnable onRecorded);

  /** Returns the memory that running backfills and loads still need on each store node. */
  Map<String, Long> getReservedBytes();
}
