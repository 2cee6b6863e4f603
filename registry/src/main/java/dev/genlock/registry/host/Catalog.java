package dev.genlock.registry.host;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.Watermark;
import dev.genlock.protocol.control.NodeMessage;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The owner of definitions, manifests and rollouts. A registry node creates one with its {@link
 * CatalogHost}, and calls it only on the host's loop.
 */
public interface Catalog {
  /** Reports a committed epoch, on every registry node. {@code previous} is the image before it. */
  void onImageChanged(ClusterImage previous, ImageDelta delta);

  /** Reports that the state was replaced, without {@link #onImageChanged} for its epochs. */
  void onSnapshotInstalled();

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

  /** Returns the present watermarks of all event sources. */
  List<Watermark> listWatermarks();

  /** Returns, by deployment, the routes that a rollback or a waiting promotion may set. */
  default Map<String, List<Route>> listPreparedRoutes() {
    return Map.of();
  }

  /** Returns the memory that running backfills and loads still need on each store node. */
  Map<String, Long> getReservedBytes();
}
