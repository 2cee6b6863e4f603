package dev.genlock.protocol.serving;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TableDelta;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.RowPosition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link ClientRequest}, or with request id 0 an unsolicited {@link Update}. */
public record ClientReply(long requestId, Body body) {
  /** The kinds of reply. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Body {}

  /** Success without a result. */
  public record Done() implements Body {}

  /**
   * All rows of a write are saved.
   *
   * @param supersededRows the indexes of those that are not served, because the key has a newer
   *     row. For a row of a merge load or session that lost only by its bytes, the bit at its index
   *     plus the row count is set too. For each of the {@link dev.genlock.core.row.ContestedRows},
   *     the bit at its index plus twice the row count is set, and the one at its index only if it
   *     has lost.
   */
  public record Written(BitSet supersededRows, NextRound nextRound) implements Body {

    public Written(BitSet supersededRows) {
      this(supersededRows, new NextRound(0, 0));
    }
  }

  /** When the primary next saves rows, counted from its reply, and how often it does so. */
  public record NextRound(int delayMicros, int intervalMicros) {}

  /**
   * Nothing was saved, because these sources have costly expressions. The client repeats their rows
   * in a queue for each source, so that they delay no others.
   */
  public record CostlySources(List<Integer> sourceIds) implements Body {}

  /** A refusal or failure, with the node's epoch, or 0 if the client created it. */
  public record Failure(ErrorCode code, String message, long epoch) implements Body {}

  /**
   * The changes that matter to this connection between two epochs; whole if {@code fromEpoch} is 0.
   * Epochs without such changes are skipped, so {@code fromEpoch} is the {@code epoch} of the
   * connection's previous update. A client that missed an update subscribes again.
   *
   * @param routesOmitted the changed routes are too many for one message, so {@code routes} is
   *     empty and the client must resolve its routes again
   */
  @Copyable
  public record Update(
      String clusterId,
      long fromEpoch,
      long epoch,
      TableDelta<String, NodeInfo> nodes,
      TableDelta<Integer, Keyspace> keyspaces,
      TableDelta<Integer, ShardLocation> shards,
      TableDelta<String, CacheLocation> caches,
      List<RouteState> routes,
      boolean routesOmitted)
      implements Body, ClientReplyUpdateBuilder.With {
    /** Creates an update that changes only {@code routes}. */
    public static Update ofRoutes(
        String clusterId, long fromEpoch, long epoch, List<RouteState> routes) {
      return new Update(
          clusterId,
          fromEpoch,
          epoch,
          new TableDelta<String, NodeInfo>(List.of(), List.of()),
          new TableDelta<Integer, Keyspace>(List.of(), List.of()),
          new TableDelta<Integer, ShardLocation>(List.of(), List.of()),
          new TableDelta<String, CacheLocation>(List.of(), List.of()),
          routes,
          false);
    }

    public boolean changesTopology() {
      return !(nodes.isEmpty() && keyspaces.isEmpty() && shards.isEmpty() && caches.isEmpty());
    }
  }

  /**
   * The node holds a lease on {@code epoch}.
   *
   * @param updateEpoch the epoch of the last update sent on this connection, or 0
   * @param readsPerSecond the read requests that the node has recently answered, from all clients
   */
  public record Pong(long epoch, long updateEpoch, long clusterTimeMicros, long readsPerSecond)
      implements Body {}

  /** One state for each requested key, in order. */
  public record Routes(List<RouteState> routes) implements Body {}

  /**
   * A source generation as of {@code epoch}.
   *
   * @param otherGroupings the remaining groupings, if {@code source} is the first of an event
   *     source
   */
  public record Source(SourceGeneration source, List<SourceGeneration> otherGroupings, long epoch)
      implements Body {}

  /** A view generation as of {@code epoch}. */
  public record View(ViewGeneration view, long epoch) implements Body {}

  /**
   * A row block, and the cursor of the next page or null at the end.
   *
   * @param tableVersion only on the first page: a text that this shard never repeats once the table
   *     has changed
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record ScanPage(
      byte[] rows, ClientRequest.@Nullable ScanCursor next, @Nullable String tableVersion)
      implements Body {
    public ScanPage(byte[] rows, ClientRequest.@Nullable ScanCursor next) {
      this(rows, next, null);
    }
  }

  /** A key's source row, or null, and the source columns that each feature of a view reads. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Inputs(byte @Nullable [] row, List<List<Integer>> columnsByFeature)
      implements Body {}

  /**
   * The positions of stored rows and tombstones.
   *
   * @param positions for each requested key, its position, {@link RowPosition#ABSENT}, or null if
   *     the key belongs to another shard than the first
   * @param epoch that of the image whose served data versions were read
   * @param expiredBeforeMicros the highest floor that an earlier retention left, or {@code
   *     Long.MIN_VALUE}
   */
  public record Positions(
      List<@Nullable RowPosition> positions,
      long epoch,
      long expiredBeforeMicros,
      long clusterTimeMicros)
      implements Body {}

  /**
   * The changes to the served rows of a shard, up to the log entry {@code lastIndex}.
   *
   * @param isContinuous false if the entries after the requested position are gone. There are no
   *     {@code commits} then, and the tables must be scanned.
   * @param isLast whether the shard has committed no later entry
   * @param timeMicros the rows of later entries are served after this cluster time
   * @param versionIds by source id, the served data version of each table that the shard has; empty
   *     unless {@code isLast}, and the request needs them or the reply is not continuous
   */
  public record Changes(
      long epoch,
      long lastIndex,
      long forcedRecoveryEpoch,
      boolean isContinuous,
      boolean isLast,
      long timeMicros,
      List<Commit> commits,
      Map<Integer, Integer> versionIds)
      implements Body {}

  /**
   * What one log entry changed.
   *
   * @param timeMicros no read has returned its rows earlier
   * @param latestMicros 0, unless the entry may have committed only with a later one, as in a
   *     failover. Reads then began to return its rows at an unknown time up to this one.
   * @param rows a row block without derived columns
   * @param removedKeys a row block with an empty row for each key whose row expired or was erased
   *     before {@code rows} were written. It omits events.
   * @param switchedSourceIds the sources whose data version was replaced after those rows
   */
  public record Commit(
      long timeMicros,
      long latestMicros,
      byte[] rows,
      byte[] removedKeys,
      List<Integer> switchedSourceIds) {}

  /**
   * The sources of the node's image, and the watermarks of its lease.
   *
   * @param layout null if the epoch is not after the request's {@code knownEpoch}
   */
  public record Sources(
      String clusterId,
      long epoch,
      long timeMicros,
      List<Watermark> watermarks,
      @Nullable SourceLayout layout)
      implements Body {}

  /**
   * The logged reads that a node has received up to {@code position}, which is a cluster time.
   *
   * @param droppedVectorCount what clients and the node have dropped since its last such reply
   */
  public record ReadLog(
      List<ClientRequest.RouteLog> routes, long position, boolean isLast, long droppedVectorCount)
      implements Body {}

  /**
   * The parts of an image that the history node follows.
   *
   * @param erasureEpoch that of the newest erasure, or 0
   * @param nodeIds the live store nodes
   * @param loggedDeployments those whose reads are sampled
   */
  public record SourceLayout(
      List<Keyspace> keyspaces,
      List<SourceGeneration> sources,
      long erasureEpoch,
      int erasureRecordCount,
      List<String> nodeIds,
      List<String> loggedDeployments) {}

  /** The registry's encoded reply. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Admin(byte[] reply) implements Body {}
}
