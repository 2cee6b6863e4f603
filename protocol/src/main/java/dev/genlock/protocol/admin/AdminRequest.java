package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A request to the registry leader whose reply is an {@code R}. In queries, generation 0 names the
 * newest generation.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface AdminRequest<R> {

  Class<R> getReplyType();

  /** Gives equal requests equal encodings, by which the registry recognizes a retry. */
  private static <V> Map<String, V> sortByName(@Nullable Map<String, V> values) {
    return values == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(values));
  }

  /** A request that changes nothing, so it can be retried without an idempotency key. */
  sealed interface Query<R> extends AdminRequest<R> {}

  /** A change whose only result is its epoch. */
  sealed interface Change extends AdminRequest<EpochReply> {
    @Override
    default Class<EpochReply> getReplyType() {
      return EpochReply.class;
    }
  }

  /** A request of a load or a writer session. */
  sealed interface SourceWrite {
    String source();

    int generation();
  }

  /** A step of a replace load or of a rollback of data. */
  sealed interface DataChangeStep extends AdminRequest<DataChangeReply>, SourceWrite {
    @Override
    default Class<DataChangeReply> getReplyType() {
      return DataChangeReply.class;
    }
  }

  /** The first step, which cancels an earlier change of the source that is not sealed yet. */
  sealed interface BeginDataChange extends DataChangeStep {}

  /** A change of the cluster's nodes or shards. */
  sealed interface MembershipChange extends Change {}

  /** A change of routes, applied to all its deployments in one epoch or to none. */
  sealed interface Rollout extends AdminRequest<RolloutReply> {
    @Override
    default Class<RolloutReply> getReplyType() {
      return RolloutReply.class;
    }
  }

  /** A rollout that a rollback can undo. It has both {@link #watch} and its limit, or neither. */
  sealed interface Promotion extends Rollout {
    /** Returns for how long the registry checks the values that are read afterwards. */
    @Nullable Duration watch();

    /**
     * Returns the share of a feature's values that may be missing without an automatic rollback.
     */
    @Nullable Double maxMissingFraction();
  }

  /** The YAML or JSON text of a definition file, and the name that errors cite. */
  record DefinitionFile(String name, String text) {}

  /** Registers definitions and starts the backfills of new view generations. */
  record Apply(List<DefinitionFile> files) implements AdminRequest<DefinitionsReply> {
    @Override
    public Class<DefinitionsReply> getReplyType() {
      return DefinitionsReply.class;
    }
  }

  /** Reports what {@link Apply} would do. */
  record Plan(List<DefinitionFile> files) implements Query<DefinitionsReply> {
    @Override
    public Class<DefinitionsReply> getReplyType() {
      return DefinitionsReply.class;
    }
  }

  /** Returns a source generation, retired ones included. */
  record GetSource(String source, int generation) implements Query<SourceReply> {
    @Override
    public Class<SourceReply> getReplyType() {
      return SourceReply.class;
    }
  }

  /** Returns a view generation, retired ones included. */
  record GetView(String view, int generation) implements Query<ViewReply> {
    @Override
    public Class<ViewReply> getReplyType() {
      return ViewReply.class;
    }
  }

  /** Ends the maintenance of a view generation. Refused while it is needed, unless forced. */
  record StopView(String view, int generation, boolean force) implements Change {}

  /** Starts a new backfill of a LAPSED generation. {@code force} skips the memory check. */
  record BackfillView(String view, int generation, boolean force) implements Change {}

  /** Ends a view generation permanently. Refused while it is needed, unless forced. */
  record RetireView(String view, int generation, boolean force) implements Change {}

  /**
   * Ends a source generation permanently and drops its rows. Refused while an unretired view
   * generation reads it or a writer session is open; {@code force} retires those views too.
   */
  record RetireSource(String source, int generation, boolean force) implements Change {}

  /**
   * Registers a manifest.
   *
   * @param features {@code view@3:feature}, {@code view@3,4:feature} or {@code view@3:*}
   * @param allowDifferences accepts generations that differ in unit, expression or source
   */
  record CreateManifest(List<String> features, boolean allowDifferences)
      implements AdminRequest<Manifest> {
    @Override
    public Class<Manifest> getReplyType() {
      return Manifest.class;
    }
  }

  /** Registers another cluster's manifest. The reply has this cluster's generation numbers. */
  record ImportManifest(Manifest manifest) implements AdminRequest<Manifest> {
    @Override
    public Class<Manifest> getReplyType() {
      return Manifest.class;
    }
  }

  /** Returns a registered manifest. */
  record GetManifest(String manifestId) implements Query<Manifest> {
    @Override
    public Class<Manifest> getReplyType() {
      return Manifest.class;
    }
  }

  /**
   * Ends the admission of a manifest, so that its reads are refused within 5 s.
   *
   * @param deployments null for every deployment that admits it
   * @param force required if it is a deployment's active manifest
   */
  record RevokeManifest(String manifestId, @Nullable List<String> deployments, boolean force)
      implements Rollout {}

  /**
   * Lets processes use manifests without making them active.
   *
   * @param deployments the manifest id for each deployment name
   * @param minCoverage the lowest accepted ratio of fresh rows, new to replaced; null for no limit
   */
  record Admit(Map<String, String> deployments, @Nullable Double minCoverage) implements Rollout {
    public Admit {
      deployments = sortByName(deployments);
    }
  }

  /**
   * Makes manifests active, and creates missing deployments. As {@link Admit}, but a null {@code
   * minCoverage} means 0.9.
   *
   * @param model the version of the model that uses the manifests, or null. A new version is a step
   *     in the rollback history even if the manifest is active already.
   */
  record PromoteDeployments(
      Map<String, String> deployments,
      @Nullable Double minCoverage,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String model,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration watch,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double maxMissingFraction)
      implements Promotion {
    public PromoteDeployments {
      deployments = sortByName(deployments);
    }

    public PromoteDeployments(Map<String, String> deployments, @Nullable Double minCoverage) {
      this(deployments, minCoverage, null, null, null);
    }
  }

  /** The dry run of {@code rollout} as if {@code manifests} had been imported. */
  record PreviewRollout(Rollout rollout, List<Manifest> manifests) implements Query<RolloutReply> {
    @Override
    public Class<RolloutReply> getReplyType() {
      return RolloutReply.class;
    }
  }

  /**
   * Moves the routes whose manifests accept a view generation.
   *
   * @param deployments null for all
   */
  record PromoteView(
      String view,
      int generation,
      @Nullable List<String> deployments,
      @Nullable Double minCoverage,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration watch,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double maxMissingFraction)
      implements Promotion {
    public PromoteView(
        String view,
        int generation,
        @Nullable List<String> deployments,
        @Nullable Double minCoverage) {
      this(view, generation, deployments, minCoverage, null, null);
    }
  }

  /**
   * Restores earlier routes. At least one of {@code deployments} and {@code epoch} is required.
   *
   * @param epoch a promotion to undo, in all its deployments unless {@code deployments} names some
   * @param to a manifest id, or an epoch whose routes to restore; null for one step back
   * @param revoke true to end the admission of the abandoned manifests
   * @param acceptSharedGap true to skip the gate of each source generation that the deployment's
   *     active route reads too
   * @param reason what the history records; required with {@code acceptSharedGap}, and else null
   */
  record Rollback(
      @Nullable List<String> deployments,
      @Nullable Long epoch,
      @Nullable String to,
      boolean revoke,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean acceptSharedGap,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String reason)
      implements Rollout {
    public Rollback(
        @Nullable List<String> deployments,
        @Nullable Long epoch,
        @Nullable String to,
        boolean revoke) {
      this(deployments, epoch, to, revoke, false, null);
    }
  }

  /**
   * Removes a deployment and its routes. Refused if it was read in the last minute, unless forced.
   */
  record DeleteDeployment(String deployment, boolean force) implements Change {}

  /** Sets the share of a deployment's reads that are logged. Above 0 it needs a history node. */
  record SetLogFraction(String deployment, double fraction) implements Change {}

  /**
   * Reports the cluster's state. For each list, null selects all and an empty list none.
   *
   * @param sources {@code name} or {@code name@N}
   * @param views {@code name} or {@code name@N}
   */
  record GetStatus(
      @Nullable List<String> sources,
      @Nullable List<String> views,
      @Nullable List<String> deployments)
      implements Query<StatusReply> {

    public static final GetStatus ALL = new GetStatus(null, null, null);

    @Override
    public Class<StatusReply> getReplyType() {
      return StatusReply.class;
    }
  }

  /**
   * Lists the features of the unretired view generations.
   *
   * @param search text that a feature's name, owner, unit or description must contain, in any case
   * @param unused for how long a feature must not have been read
   */
  record ListFeatures(@Nullable String search, @Nullable Duration unused)
      implements Query<FeaturesReply> {
    @Override
    public Class<FeaturesReply> getReplyType() {
      return FeaturesReply.class;
    }
  }

  /** Reports the keyspaces and their reshards. */
  record GetKeyspaces() implements Query<KeyspacesReply> {
    @Override
    public Class<KeyspacesReply> getReplyType() {
      return KeyspacesReply.class;
    }
  }

  /** Reports the nodes and the health of the shards. */
  record GetNodes() implements Query<NodesReply> {
    @Override
    public Class<NodesReply> getReplyType() {
      return NodesReply.class;
    }
  }

  /**
   * Returns recent changes, the newest first.
   *
   * @param subject a source, view, deployment or manifest id, or null for all changes
   * @param limit the most entries to return; 0 for 100
   */
  record GetHistory(@Nullable String subject, int limit) implements Query<HistoryReply> {
    @Override
    public Class<HistoryReply> getReplyType() {
      return HistoryReply.class;
    }
  }

  /**
   * Compares two view generations or two source generations, each given as {@code name@N}.
   *
   * @param kind {@code source} or {@code view}; null prefers a view to a source of the same name
   */
  record Diff(String left, String right, @Nullable String kind) implements Query<DiffReply> {
    @Override
    public Class<DiffReply> getReplyType() {
      return DiffReply.class;
    }
  }

  /** Retires the superseded generations that nothing pins. */
  record CollectGarbage() implements AdminRequest<GarbageReply> {
    @Override
    public Class<GarbageReply> getReplyType() {
      return GarbageReply.class;
    }
  }

  /**
   * Reserves memory for a load, together with the view rows that it will produce.
   *
   * @param rowCount the estimated number of distinct keys
   * @param byteCount the estimated encoded size of their keys and rows, or 0 to measure stored rows
   * @param sampleRows a row block with a uniform sample of the keys, or null. It shows how many
   *     keys are new and how large their view rows are, and is never logged.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record BeginLoad(
      String source, int generation, long rowCount, long byteCount, byte @Nullable [] sampleRows)
      implements Query<BeginLoadReply>, SourceWrite {
    public BeginLoad(String source, int generation, long rowCount, long byteCount) {
      this(source, generation, rowCount, byteCount, null);
    }

    @Override
    public Class<BeginLoadReply> getReplyType() {
      return BeginLoadReply.class;
    }
  }

  /**
   * Records a load whose rows are all saved. Refused unless the two counts are equal.
   *
   * @param asOf the time of the snapshot, only if the user stated it
   * @param newestEventTime the newest event time in the files, or null if they have no row
   * @param full true for a full snapshot, whose missing keys have been deleted
   * @param completeSince from when the files hold every event of an event source, or null
   * @param resumedEventTime the first event in the files after their last pause of over {@code
   *     max_idle}, or null if that is unknown
   */
  record SealLoad(
      String source,
      int generation,
      long rowCount,
      long expectedRowCount,
      @Nullable Instant asOf,
      @Nullable Instant newestEventTime,
      boolean full,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant completeSince,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant resumedEventTime)
      implements AdminRequest<SealLoadReply>, SourceWrite {
    public SealLoad(
        String source,
        int generation,
        long rowCount,
        long expectedRowCount,
        @Nullable Instant asOf,
        @Nullable Instant newestEventTime,
        boolean full,
        @Nullable Instant completeSince) {
      this(
          source,
          generation,
          rowCount,
          expectedRowCount,
          asOf,
          newestEventTime,
          full,
          completeSince,
          null);
    }

    public SealLoad(
        String source,
        int generation,
        long rowCount,
        long expectedRowCount,
        @Nullable Instant asOf,
        @Nullable Instant newestEventTime,
        boolean full) {
      this(source, generation, rowCount, expectedRowCount, asOf, newestEventTime, full, null);
    }

    @Override
    public Class<SealLoadReply> getReplyType() {
      return SealLoadReply.class;
    }
  }

  /**
   * Stages a data version in a source generation and in those that it feeds. The version is
   * abandoned unless {@link GetDataChange} is sent at least every 30 s until {@link SealReplace}.
   *
   * @param asOf the time of the snapshot, or null for {@code newestEventTime}
   * @param newestEventTime the newest event time of its rows, or null if unknown
   * @param rowCount as in {@link BeginLoad}
   * @param byteCount as in {@link BeginLoad}
   * @param maxDeleteFraction the highest share of the fresh rows that it may delete; null for 0.5
   * @param files the names that the list of versions shows
   * @param sampleRows as in {@link BeginLoad}
   * @param completeSince as in {@link SealLoad}
   * @param maxNullFraction the highest share of nulls in any column. With null, only a column that
   *     has no value is refused, and only if the served rows have one.
   * @param needsValueChecks false if the caller has applied the value checks to its rows already,
   *     and in the requests of release 0.4.0, whose loader does so
   */
  @SuppressWarnings("ArrayRecordComponent")
  @Copyable
  record BeginReplace(
      String source,
      int generation,
      @Nullable Instant asOf,
      @Nullable Instant newestEventTime,
      long rowCount,
      long byteCount,
      @Nullable Double maxDeleteFraction,
      List<String> files,
      byte @Nullable [] sampleRows,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant completeSince,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double maxNullFraction,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean needsValueChecks)
      implements BeginDataChange, AdminRequestBeginReplaceBuilder.With {
    public BeginReplace(
        String source,
        int generation,
        @Nullable Instant asOf,
        @Nullable Instant newestEventTime,
        long rowCount,
        long byteCount,
        @Nullable Double maxDeleteFraction,
        List<String> files) {
      this(
          source,
          generation,
          asOf,
          newestEventTime,
          rowCount,
          byteCount,
          maxDeleteFraction,
          files,
          null);
    }

    public BeginReplace(
        String source,
        int generation,
        @Nullable Instant asOf,
        @Nullable Instant newestEventTime,
        long rowCount,
        long byteCount,
        @Nullable Double maxDeleteFraction,
        List<String> files,
        byte @Nullable [] sampleRows) {
      this(
          source,
          generation,
          asOf,
          newestEventTime,
          rowCount,
          byteCount,
          maxDeleteFraction,
          files,
          sampleRows,
          null,
          null,
          true);
    }
  }

  /**
   * States that rows of a replace load have values in the columns {@code columnNames}. The shards
   * do not see the loaded row of a key that is written during the load.
   */
  record RecordLoadedColumns(String source, int generation, int changeId, List<String> columnNames)
      implements DataChangeStep {}

  /** States that all {@code rowCount} rows are saved. The registry then finishes the load alone. */
  record SealReplace(String source, int generation, int changeId, long rowCount)
      implements DataChangeStep {}

  /** Removes the staged versions of a change, unless the shards have begun to switch to them. */
  record AbandonDataChange(String source, int generation, int changeId) implements DataChangeStep {}

  /**
   * Starts to restore an archived data version, also in the generations that the undone loads fed.
   *
   * @param to the version, or null for the one that the served version replaced
   */
  record RollBackSource(String source, int generation, @Nullable Integer to)
      implements BeginDataChange {}

  /** Returns the state of a replace load or rollback, and shows that its loader is alive. */
  record GetDataChange(String source, int generation, int changeId)
      implements Query<DataChangeReply>, SourceWrite {
    @Override
    public Class<DataChangeReply> getReplyType() {
      return DataChangeReply.class;
    }
  }

  /** Lists the data versions of a source generation. */
  record GetDataVersions(String source, int generation) implements Query<DataVersionsReply> {
    @Override
    public Class<DataVersionsReply> getReplyType() {
      return DataVersionsReply.class;
    }
  }

  /**
   * Proposes the created time of a write, and the token of a correction, that has an idempotency
   * key. The reply has the first proposal for {@code keyHash}.
   */
  record RecordWrite(
      String source,
      int generation,
      long keyHash,
      long rowsHash,
      long createdMicros,
      @Nullable String correctionToken)
      implements AdminRequest<CreatedTimeReply>, SourceWrite {
    @Override
    public Class<CreatedTimeReply> getReplyType() {
      return CreatedTimeReply.class;
    }
  }

  /** Returns the first {@link RecordWrite} of {@code keyHash}, or {@link CreatedTimeReply#NONE}. */
  record GetRecordedWrite(String source, int generation, long keyHash, long rowsHash)
      implements Query<CreatedTimeReply>, SourceWrite {
    @Override
    public Class<CreatedTimeReply> getReplyType() {
      return CreatedTimeReply.class;
    }
  }

  /** Records a correction in the history. The reply's epoch is its least correction number. */
  record RecordCorrection(String source, int generation, long rowCount)
      implements Change, SourceWrite {}

  /**
   * Like {@link RecordCorrection}, for rows that are about to be written. It adds no entry if the
   * history has a recent one for the source generation, as from the correction's preparation.
   *
   * @param matchesAnyCaller whether that entry may be another caller's
   */
  record AuditCorrection(String source, int generation, long rowCount, boolean matchesAnyCaller)
      implements Change, SourceWrite {}

  /**
   * Removes every row whose key has one of these parts, and ignores replays of such rows.
   *
   * @param keys by entity name. The registry logs only their keyed hashes.
   */
  record Erase(Map<String, List<String>> keys) implements AdminRequest<ErasureReply> {
    public static final int MAX_KEY_COUNT = 100_000;

    public Erase {
      keys = sortByName(keys);
    }

    public long countKeys() {
      return keys.values().stream().mapToLong(List::size).sum();
    }

    @Override
    public Class<ErasureReply> getReplyType() {
      return ErasureReply.class;
    }

    /** Omits the keys, so that no log can receive them. */
    @Override
    public String toString() {
      return "Erase[" + countKeys() + " keys of " + keys.keySet() + "]";
    }
  }

  /** Returns the progress of the erasure at {@code epoch}. */
  record GetErasure(long epoch) implements Query<ErasureReply> {
    @Override
    public Class<ErasureReply> getReplyType() {
      return ErasureReply.class;
    }
  }

  /** Lists the newest erasures. */
  record GetErasures() implements Query<ErasuresReply> {
    @Override
    public Class<ErasuresReply> getReplyType() {
      return ErasuresReply.class;
    }
  }

  /**
   * Registers the history node, after which erasures wait for it, or updates its state. It is
   * refused while a node with another location is registered.
   *
   * @param problems what {@code status} should warn of
   */
  record ReportHistoryNode(HistoryNodeReply node, List<String> problems) implements Change {}

  /** Fails with NOT_FOUND if the cluster has no history node. */
  record GetHistoryNode() implements Query<HistoryNodeReply> {
    @Override
    public Class<HistoryNodeReply> getReplyType() {
      return HistoryNodeReply.class;
    }
  }

  /** Returns the records of all erasures. */
  record ExportErasures() implements Query<ErasureRecords> {
    @Override
    public Class<ErasureRecords> getReplyType() {
      return ErasureRecords.class;
    }
  }

  /** Applies the exported records that the cluster lacks. It is permitted during a restore. */
  record ImportErasures(List<Erasure> records) implements AdminRequest<ErasureChangeReply> {
    @Override
    public Class<ErasureChangeReply> getReplyType() {
      return ErasureChangeReply.class;
    }
  }

  /** Removes the purged erasures that are dated before a time, so replays are accepted again. */
  record DropErasures(Instant before) implements AdminRequest<ErasureChangeReply> {
    @Override
    public Class<ErasureChangeReply> getReplyType() {
      return ErasureChangeReply.class;
    }
  }

  /**
   * Starts a writer session, and fences the previous session of the same {@code writer}.
   *
   * @param input what the writer reads, such as a topic; null for an input named like the writer
   */
  record OpenWriter(
      String source,
      int generation,
      String writer,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String input)
      implements AdminRequest<WriterReply>, SourceWrite {
    public OpenWriter(String source, int generation, String writer) {
      this(source, generation, writer, null);
    }

    @Override
    public Class<WriterReply> getReplyType() {
      return WriterReply.class;
    }
  }

  /**
   * States that every record of the writer's input from {@code completeSince} to {@code watermark}
   * is saved, and where to resume. It is idempotent, raises no epoch, and is also sent while idle,
   * several times per {@code max_lag}.
   *
   * @param positions the next position to read in each partition; absent partitions are unchanged
   * @param watermark null if the writer has caught up
   * @param skipped records that were lost, which move the writer's start to the present for good
   * @param rejectedRecordCount the undecodable records since this session was opened
   * @param lastRejection the reason for the newest of them
   * @param sequence grows with each checkpoint of the session, so that a delayed copy of an earlier
   *     one is ignored. With null, checkpoints apply in the order of their arrival.
   * @param completeSince null keeps the start of a writer that resumes, and is otherwise the
   *     present
   * @param startCause why the records before {@code completeSince} may be missing, for refusals
   * @param resumeState bytes that the writer's next session receives; null keeps the previous ones
   * @param truncations by partition, or null. No writer of such a partition can state an earlier
   *     start, because the lost records cannot be read again.
   * @param firstRecordTime when the input already had a record, or null. An input that is complete
   *     since the beginning continues only the loads of events that reach this time.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record CheckpointWriter(
      String source,
      int generation,
      String writer,
      long token,
      Map<String, Long> positions,
      @Nullable Instant watermark,
      List<SkippedPositions> skipped,
      long rejectedRecordCount,
      @Nullable String lastRejection,
      @Nullable Long sequence,
      @Nullable Instant completeSince,
      @Nullable String startCause,
      byte @Nullable [] resumeState,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, LogTruncation> truncations,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant firstRecordTime)
      implements Change, SourceWrite {
    public CheckpointWriter(
        String source,
        int generation,
        String writer,
        long token,
        Map<String, Long> positions,
        @Nullable Instant watermark,
        List<SkippedPositions> skipped,
        long rejectedRecordCount,
        @Nullable String lastRejection,
        @Nullable Long sequence,
        @Nullable Instant completeSince,
        @Nullable String startCause,
        byte @Nullable [] resumeState) {
      this(
          source,
          generation,
          writer,
          token,
          positions,
          watermark,
          skipped,
          rejectedRecordCount,
          lastRejection,
          sequence,
          completeSince,
          startCause,
          resumeState,
          null,
          null);
    }

    public CheckpointWriter(
        String source,
        int generation,
        String writer,
        long token,
        Map<String, Long> positions,
        @Nullable Instant watermark,
        List<SkippedPositions> skipped,
        long rejectedRecordCount,
        @Nullable String lastRejection) {
      this(
          source,
          generation,
          writer,
          token,
          positions,
          watermark,
          skipped,
          rejectedRecordCount,
          lastRejection,
          null,
          null,
          null,
          null);
    }
  }

  /** The positions of a partition from {@code from}, inclusive, to {@code to}, exclusive. */
  record SkippedPositions(String partition, long from, long to) {}

  /**
   * Ends a writer session and fences its token. The positions are kept for the next session. With
   * token 0, {@code writer} may also name an input, and the input is removed with its sessions.
   */
  record CloseWriter(String source, int generation, String writer, long token)
      implements Change, SourceWrite {}

  /**
   * States that source generations miss no update up to a time, which overrides rules 1 and 2 of
   * the gate up to that time. Their next replace load or rollback of data clears it.
   *
   * @param sources as {@code name@N}
   * @param until null for the present cluster time
   * @param since from when event sources hold every event; null only waives their gaps
   */
  record DeclareComplete(
      List<String> sources,
      @Nullable Instant until,
      String reason,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant since)
      implements Change {
    public DeclareComplete(List<String> sources, @Nullable Instant until, String reason) {
      this(sources, until, reason, null);
    }
  }

  /** Returns the catalog for a backup. */
  record ExportCatalog() implements Query<CatalogReply> {
    @Override
    public Class<CatalogReply> getReplyType() {
      return CatalogReply.class;
    }
  }

  /** Returns a later part of an export. CONFLICT means that the export must start again. */
  record GetCatalogPart(long exportId, int partIndex) implements Query<CatalogReply.Part> {
    @Override
    public Class<CatalogReply.Part> getReplyType() {
      return CatalogReply.Part.class;
    }
  }

  /** Saves one of the parts of a catalog that precede the last, for {@link BeginRestore}. */
  @SuppressWarnings("ArrayRecordComponent")
  record UploadCatalogPart(String backupId, int partIndex, byte[] bytes) implements Change {}

  /**
   * Installs an exported catalog in an empty cluster, with no view readable. It changes nothing if
   * the restore of {@code backupId} has begun and not finished.
   *
   * @param catalog its last part, which follows {@code uploadedPartCount} others
   * @param skippedGenerationCount how many source generation numbers to leave unused
   * @param copiedVersions by {@code source@N}; an absent one has the catalog's version
   * @param retentions by {@code source@N}, those that are longer than the catalog's
   * @param expiryMicros by {@code source@N}, the time up to which its rows expired while they were
   *     copied. An absent one has the time of the catalog, or of a pause of its expiry.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record BeginRestore(
      String backupId,
      byte[] catalog,
      int uploadedPartCount,
      int skippedGenerationCount,
      Map<String, CopiedVersion> copiedVersions,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, RetentionChange> retentions,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> expiryMicros)
      implements Change {

    public BeginRestore {
      copiedVersions = new TreeMap<>(copiedVersions);
      retentions = retentions == null ? Map.of() : new TreeMap<>(retentions);
      expiryMicros = expiryMicros == null ? Map.of() : new TreeMap<>(expiryMicros);
    }

    public BeginRestore(
        String backupId,
        byte[] catalog,
        int uploadedPartCount,
        int skippedGenerationCount,
        Map<String, CopiedVersion> copiedVersions,
        Map<String, RetentionChange> retentions) {
      this(
          backupId,
          catalog,
          uploadedPartCount,
          skippedGenerationCount,
          copiedVersions,
          retentions,
          Map.of());
    }

    public BeginRestore(
        String backupId,
        byte[] catalog,
        int uploadedPartCount,
        int skippedGenerationCount,
        Map<String, CopiedVersion> copiedVersions) {
      this(backupId, catalog, uploadedPartCount, skippedGenerationCount, copiedVersions, Map.of());
    }

    public BeginRestore(String backupId, byte[] catalog, int skippedGenerationCount) {
      this(backupId, catalog, 0, skippedGenerationCount, Map.of());
    }
  }

  /**
   * A retention that a source got after its backup.
   *
   * @param retention null keeps all rows
   * @param timeMicros the time until which the catalog's retention has removed rows
   */
  record RetentionChange(@Nullable Duration retention, long timeMicros) {}

  /**
   * The data version whose rows a backup holds. They are copied after the catalog, so it can differ
   * from the one that the catalog serves.
   *
   * @param asOf null for version 0
   */
  record CopiedVersion(int version, @Nullable Instant asOf) {
    public long getAsOfMicros() {
      return asOf == null ? Long.MIN_VALUE : Timestamps.toMicros(asOf);
    }
  }

  /**
   * Records that all rows of a backup are saved, and makes its views readable in one epoch. Refused
   * with GENERATION_NOT_READY until every shard has computed them.
   *
   * @param recordGap false if no write was made after the backup began
   */
  record FinishRestore(String backupId, boolean recordGap) implements Change {}

  /** Moves every replica off a store node, or with {@code cancel} lets it hold replicas again. */
  record DrainNode(String nodeId, boolean cancel) implements MembershipChange {}

  /** Raises the cluster version to the highest that every store and registry node supports. */
  record UpgradeCluster() implements AdminRequest<UpgradeReply> {
    @Override
    public Class<UpgradeReply> getReplyType() {
      return UpgradeReply.class;
    }
  }

  /** Removes a store node. Refused while it holds replicas. */
  record RemoveNode(String nodeId) implements MembershipChange {}

  /**
   * States that the failed processes of a store node have ended, so that no change waits for them.
   */
  record ConfirmNodeStopped(String nodeId) implements MembershipChange {}

  /**
   * Recovers a shard from the disks that remain, although acknowledged writes may be lost.
   *
   * @param discardUntrackedRows drops a source's rows that may be an undone load, instead of
   *     refusing the request
   */
  record RecoverShard(
      int shardId, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean discardUntrackedRows)
      implements MembershipChange {
    public RecoverShard(int shardId) {
      this(shardId, false);
    }
  }

  /** Starts a reshard, unless the keyspace has {@code shardCount} shards or is changing to that. */
  record ReshardKeyspace(int keyspaceId, int shardCount) implements Change {}

  /** Abandons a keyspace's reshard. Refused if none is running, or if it has switched. */
  record CancelReshard(int keyspaceId) implements MembershipChange {}

  /** Replaces the parts of a keyspace's layout that the registry must not choose by itself. */
  record PinKeyspace(int keyspaceId, Keyspace.Pin pin) implements MembershipChange {}
}
