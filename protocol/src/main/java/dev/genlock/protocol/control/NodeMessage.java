package dev.genlock.protocol.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.Roster;
import dev.genlock.core.profile.VersionProfile;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a store node sends on its one connection to the registry. A registry node that does not lead
 * answers with {@link RegistryMessage.NotLeader}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface NodeMessage {
  /**
   * Registers a process, repeated until {@link RegistryMessage.Registered} arrives.
   *
   * @param processId random for each start; a repeated request returns the same incarnation
   * @param clusterId the cluster that the disk belongs to, or null for a new disk
   * @param capabilities null only in log entries of release 0.1.0
   */
  record Register(
      String nodeId,
      long processId,
      @Nullable String clusterId,
      String diskId,
      String zone,
      Address clientAddress,
      Address peerAddress,
      long memoryLimitBytes,
      @Nullable NodeCapabilities capabilities)
      implements NodeMessage {}

  /**
   * The heartbeat, answered by {@link RegistryMessage.LeaseGrant} after a barrier that began after
   * it arrived. Several may be outstanding.
   *
   * @param knownEpoch the epoch of the newest image that the node has received
   * @param stalls the nodes whose missing acknowledgements have stalled this primary's commits, and
   *     those that it waits for and cannot reach
   * @param completedBackfills committed on shards that this node leads, for generations that its
   *     image shows as BACKFILLING; repeated about once a second until the image changes
   * @param urgent whether a client's request waits for the grant
   * @param position null until a grant has named a timeline
   */
  record LeaseRequest(
      long requestId,
      String nodeId,
      long incarnation,
      long knownEpoch,
      long memoryUsedBytes,
      List<Stall> stalls,
      List<CompletedBackfill> completedBackfills,
      boolean urgent,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RegistryPosition position)
      implements NodeMessage {
    public LeaseRequest(
        long requestId,
        String nodeId,
        long incarnation,
        long knownEpoch,
        long memoryUsedBytes,
        List<Stall> stalls,
        List<CompletedBackfill> completedBackfills,
        boolean urgent) {
      this(
          requestId,
          nodeId,
          incarnation,
          knownEpoch,
          memoryUsedBytes,
          stalls,
          completedBackfills,
          urgent,
          null);
    }
  }

  /**
   * A member that has stalled commits. The delays tell congestion from a failure.
   *
   * @param peerDelayMicros the largest recent delay of a probe to that node
   * @param maxDelayMicros the same over all peers
   */
  record Stall(String nodeId, long peerDelayMicros, long maxDelayMicros) {}

  /**
   * The node works, but slowly enough to delay commits. It is repeated with every heartbeat while
   * that holds, also while the node is marked failed, and has no reply.
   *
   * @param peerId the other end of a {@link SlowCause#LINK}
   */
  record SlowNode(
      String nodeId,
      SlowCause cause,
      long delayMicros,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String peerId)
      implements NodeMessage {
    public SlowNode(String nodeId, SlowCause cause, long delayMicros) {
      this(nodeId, cause, delayMicros, null);
    }
  }

  /** What is slow, with the meaning of {@code delayMicros}. */
  enum SlowCause {
    /** The round trip to most of its peers. */
    NETWORK,
    /** The time from appending an entry until it is synced. */
    DISK,
    /** The time for which tasks wait for the protocol loop. */
    PROCESSOR,
    /** The round trip to one peer. */
    LINK,
    /** A constant, because the node refuses all writes for lack of disk space. */
    DISK_SPACE
  }

  /**
   * Asks a lease delegate, on its peer port, to extend the leases on {@code epoch}. Answered by
   * {@link RegistryMessage.DelegateGrant}. A delegate that has a later epoch sends the changes.
   */
  record DelegateQuery(long requestId, String clusterId, Roster.Reader process, long epoch)
      implements NodeMessage {}

  /**
   * Asks a lease delegate for the registry's reply to {@code GetManifest}. Answered by {@link
   * RegistryMessage.AdminResult}, or not at all.
   */
  record ManifestQuery(long requestId, String manifestId) implements NodeMessage {}

  /**
   * A delegate grants no lease on an epoch below {@code epoch}. It sends this with each heartbeat
   * and for each new epoch, and gets no reply.
   *
   * @param pledgedTerms the first epoch of each term of its image in which it has pledged
   * @param grantees the processes that it has granted a lease within the reader fence time
   * @param needsPledge true if the registry's grants were late within the last lease time
   */
  record DelegateReport(
      Roster.Reader delegate,
      long epoch,
      List<Long> pledgedTerms,
      List<Roster.Reader> grantees,
      ManifestBacklog manifests,
      boolean needsPledge)
      implements NodeMessage {}

  /**
   * The manifests that are admitted at {@code epoch}, and that a delegate has yet to fetch.
   *
   * @param idHashes the hash code of each id, which keeps the report of a large promotion small
   */
  record ManifestBacklog(long epoch, Set<Integer> idHashes) {
    /** Returns whether the delegate needs no fetch of a manifest of {@code admittedEpoch}. */
    public boolean isFetched(String manifestId, long admittedEpoch) {
      return epoch >= admittedEpoch && !idHashes.contains(manifestId.hashCode());
    }
  }

  /** Asks any registry node for its {@link RegistryMessage.ClockReply}. */
  record ClockQuery(long sentNanos) implements NodeMessage {}

  /** The answer to {@link RegistryMessage.WallTimeQuery}. */
  record WallTimeReply(String nodeId, long sentNanos, long timeNanos, long wallTimeMicros)
      implements NodeMessage {}

  /** Sent between registry nodes. Answered by {@link RegistryMessage.CapabilitiesReport}. */
  record CapabilitiesQuery() implements NodeMessage {}

  /** The shards that have committed the end of one backfill. */
  record CompletedBackfill(int viewId, long backfillEpoch, List<Integer> shardIds) {
    /** Returns the encoded size in units of one shard id. */
    public int getWeight() {
      return 16 + shardIds.size();
    }
  }

  /** Asks for one {@link RegistryMessage.ImagePart}. A transfer that has ended gives no reply. */
  record ImagePartRequest(long transferId, int offset) implements NodeMessage {}

  /**
   * A primary's compare-and-set, repeated until the image shows a newer version of the roster. It
   * has no reply. If {@code expectedVersion} matches, the registry always raises the version, even
   * when it rejects the members, because the primary waits for joiners until then. Removed readers
   * become departing, and a new primary raises the term. A proposal for a recovering roster ends
   * the recovery: it names the process with the highest log as primary and only reader.
   */
  record ProposeRoster(
      int shardId,
      long expectedVersion,
      String primary,
      List<Roster.Voter> voters,
      List<String> durable,
      List<Roster.Reader> readers)
      implements NodeMessage {}

  /**
   * The shard's primary is ready to leave the reshard phase that began at {@code phaseEpoch}. It
   * has no reply.
   *
   * @param isErasing true if the shard is ready except for an unfinished erasure
   */
  record ReshardReady(int shardId, long phaseEpoch, boolean isErasing) implements NodeMessage {}

  /** A sealed shard has just committed or delivered some of its last rows. It has no reply. */
  record SealProgress(long phaseEpoch) implements NodeMessage {}

  /**
   * The primary of a shard that clients use has committed all that the data version's state, which
   * began at {@code stateEpoch}, requires: the merge if it is MERGING, or the switch if it is
   * SWITCHING. It is repeated until the image changes, and has no reply.
   *
   * @param rowCount the rows of the version in this shard, tombstones included
   * @param freshRowCount after a merge, the served rows that are fresh and not deleted
   * @param deletedFreshRowCount those of them that the version lacks or deletes
   * @param deletedRowCount the same among the served rows of any age
   * @param keptRowCount the served rows that stay because they are dated after the version
   * @param profile after a merge, the columns of the loaded and of the served rows
   */
  record DataVersionReady(
      int shardId,
      int tableId,
      long stateEpoch,
      long rowCount,
      long freshRowCount,
      long deletedFreshRowCount,
      long deletedRowCount,
      long keptRowCount,
      VersionProfile profile)
      implements NodeMessage {}

  /**
   * Background work cannot continue on a node, so the registry must end it. It is repeated until
   * the image changes, and has no reply.
   *
   * @param reason a sentence for the operator that names the node
   */
  record WorkFailed(WorkKind kind, int id, long epoch, ErrorCode code, String reason)
      implements NodeMessage {}

  /** The kinds of background work, with the meaning of {@code id} and {@code epoch}. */
  enum WorkKind {
    /** A view generation's id and its {@code backfillEpoch}. */
    BACKFILL,
    /** A keyspace's id and the {@code phaseEpoch} of its reshard. */
    RESHARD,
    /** The {@code tableId} and {@code stateEpoch} of a LOADING or MERGING data version. */
    DATA_VERSION,
    /**
     * The {@code tableId} and {@code stateEpoch} of an ARCHIVED version that cannot be repaired.
     */
    ARCHIVE_REPAIR
  }

  /**
   * One part of the answer to {@link RegistryMessage.StatusRequest}; see {@link NodeStatus#split}.
   */
  record StatusReply(long requestId, int partIndex, int partCount, NodeStatus status)
      implements NodeMessage {}

  /** A client's encoded administrative request. */
  @SuppressWarnings("ArrayRecordComponent")
  record AdminCall(long requestId, byte[] request) implements NodeMessage {}

  /**
   * The process answers no more reads, not even those in progress, from shards that it does not
   * read at {@code epoch}. It has no reply and is not repeated, because the fence time proves the
   * same.
   */
  record EpochAcknowledgement(String nodeId, long incarnation, long epoch) implements NodeMessage {}

  /** The node is about to stop, for example because its disk failed. It has no reply. */
  record Stopped(String nodeId, long incarnation, String reason) implements NodeMessage {}
}
