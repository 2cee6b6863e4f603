package dev.genlock.protocol.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.record.Copyable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the registry, or a lease delegate, sends to a store node. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface RegistryMessage {
  /** The node must connect to {@code leader}, or to any other registry node if that is null. */
  record NotLeader(@Nullable Address leader) implements RegistryMessage {}

  /** The process is registered. */
  record Registered(String clusterId, long incarnation) implements RegistryMessage {}

  /**
   * The process must stop: it was superseded or removed, its disk is another cluster's, or it does
   * not support the cluster version.
   */
  record Rejected(String reason) implements RegistryMessage {}

  /**
   * A lease on {@code epoch}, until the lease time after the node sent the request.
   *
   * @param deltas consecutive deltas from the request's {@code knownEpoch}, or one whole image
   * @param timelineId see {@link RegistryPosition}
   * @param watermarks those of the event sources, as of {@code epoch} or later
   */
  record LeaseGrant(
      long requestId,
      long epoch,
      long clusterTimeMicros,
      List<ImageDelta> deltas,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String timelineId,
      List<Watermark> watermarks)
      implements RegistryMessage {}

  /**
   * Answers a lease request in place of a grant whose deltas would be too large. It is no lease.
   *
   * @param epoch that of the {@link ImageTransfer}'s last delta, or 0 while it is being encoded
   */
  record ImageOffer(long transferId, long fromEpoch, long epoch, int byteCount)
      implements RegistryMessage {}

  /** Up to {@link ImageTransfer#PART_BYTES} of an encoded transfer. */
  @SuppressWarnings("ArrayRecordComponent")
  record ImagePart(long transferId, int offset, byte[] bytes) implements RegistryMessage {}

  /** Committed changes, without a lease. The leader sends them to the delegates unasked. */
  record ImageUpdate(ImageTransfer changes) implements RegistryMessage {}

  /**
   * {@code delegate} knows of no failure that the requester has not seen.
   *
   * @param coversEpoch whether it knows of no later epoch either. Otherwise the grant counts only
   *     for the reader lease.
   * @param pledgedEpoch the epoch at which it last pledged, or 0
   * @param activatedEpoch an epoch that a full quorum of pledged members has granted, or 0
   */
  record DelegateGrant(
      long requestId,
      Roster.Reader delegate,
      boolean coversEpoch,
      long pledgedEpoch,
      long activatedEpoch,
      long wallTimeMicros)
      implements RegistryMessage {}

  /**
   * The monotonic time of a registry process, read after the query of {@code sentNanos} arrived.
   *
   * @param referenceId random for each start of the process
   */
  record ClockReply(long sentNanos, long referenceId, long timeNanos, boolean isLeader)
      implements RegistryMessage {}

  /** A sole registry node's request for a store node's wall clock. */
  record WallTimeQuery(long sentNanos) implements RegistryMessage {}

  /** The answer to {@link NodeMessage.CapabilitiesQuery}. */
  record CapabilitiesReport(NodeCapabilities capabilities) implements RegistryMessage {}

  /**
   * The addresses at which to look for a later leader. The leader sends it on each connection, and
   * again when they change.
   */
  record Voters(List<Address> addresses) implements RegistryMessage {}

  /** A hint to renew at once. With epoch 0 it only shows that a registration is queued. */
  record EpochNotice(long epoch) implements RegistryMessage {}

  /**
   * Asks for a {@link NodeStatus}.
   *
   * @param sourceIds the source generations to report, or null for all
   * @param viewIds the view generations to report, or null for all
   * @param sampleCoverage whether to estimate fresh row counts, which reads a sample of each table
   * @param includeRoutes whether to report the use of routes
   * @param lastReadDeployments the deployments whose routes are reported even if no subscribed
   *     client has them open, or null for all
   * @param openDeployments the further deployments whose open routes are reported, or null for all
   * @param comparisons the source generations to compare in each shard that the node leads
   * @param sentMicros the cluster time of the survey; see {@link GenerationComparison.Result}
   * @param recoveredShardId the shard for which to send a {@link ReplicaReport}; null below cluster
   *     version 3
   * @param includeMissingValues whether to report the counts of watched promotions, instead of the
   *     use of routes
   * @param includeVectorCounts the same for the number of vectors that each deployment has read
   * @param recordedUntilMicros the registry has committed the activity of every shard up to this
   *     time, so replicas may drop it; 0 states nothing
   * @param includeReadStatistics whether the routes of {@code lastReadDeployments} come with the
   *     statistics of their reads, which are ten times as large as the rest
   */
  @Copyable
  record StatusRequest(
      long requestId,
      @Nullable List<Integer> sourceIds,
      @Nullable List<Integer> viewIds,
      boolean sampleCoverage,
      boolean includeRoutes,
      @Nullable List<String> lastReadDeployments,
      @Nullable List<String> openDeployments,
      List<GenerationComparison> comparisons,
      long sentMicros,
      RowSample.@Nullable Request sample,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer recoveredShardId,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean includeMissingValues,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean includeVectorCounts,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long recordedUntilMicros,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean includeReadStatistics)
      implements RegistryMessage, RegistryMessageStatusRequestBuilder.With {
    /** Asks for the replicas, and the vectors that each deployment has read. */
    public static final StatusRequest SHARDS_AND_VECTORS =
        new StatusRequest(
            0, List.of(), List.of(), false, false, List.of(), List.of(), List.of(), 0, null, null,
            false, true, 0, false);

    /** Asks only for the replicas. */
    public static final StatusRequest SHARDS_ONLY =
        new StatusRequest(
            0, List.of(), List.of(), false, false, List.of(), List.of(), List.of(), 0, null, null,
            false, false, 0, false);

    /** Asks for the counts of all watched promotions. */
    public static final StatusRequest MISSING_VALUES =
        new StatusRequest(
            0, List.of(), List.of(), false, false, List.of(), List.of(), List.of(), 0, null, null,
            true, false, 0, false);

    public static StatusRequest forSample(RowSample.Request sample) {
      return new StatusRequest(
          0, List.of(), List.of(), false, false, List.of(), List.of(), List.of(), 0, sample, null,
          false, false, 0, false);
    }

    public static StatusRequest forRecovery(int shardId) {
      return new StatusRequest(
          0, List.of(), List.of(), false, false, List.of(), List.of(), List.of(), 0, null, shardId,
          false, false, 0, false);
    }
  }

  /** The encoded reply to {@link NodeMessage.AdminCall}. */
  @SuppressWarnings("ArrayRecordComponent")
  record AdminResult(long requestId, byte[] reply) implements RegistryMessage {}
}
