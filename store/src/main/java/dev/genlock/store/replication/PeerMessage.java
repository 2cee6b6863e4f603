package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceSet;
import dev.genlock.store.disk.DiskPressure;
import dev.genlock.store.state.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message between store nodes, as a rule about one shard. Any may be lost, delayed or duplicated.
 */
public sealed interface PeerMessage {
  /** Returns the shard, or 0 if the message concerns none. */
  default int shardId() {
    return 0;
  }

  /**
   * Returns the sender's highest term, or 0 if the message does not depend on one. A replica
   * ignores older terms, except in a {@link WitnessList}.
   */
  default long term() {
    return 0;
  }

  /**
   * Entries that follow {@code (previousTerm, previousIndex)}, and the primary's commit index.
   *
   * @param needsAck false if the message only announces the commit index
   */
  record Append(
      int shardId,
      long term,
      long previousIndex,
      long previousTerm,
      long commitIndex,
      boolean needsAck,
      List<LogEntry> entries)
      implements PeerMessage {}

  /**
   * The answer to an append or a snapshot.
   *
   * @param replicaId grows whenever the process recreates or demotes its replica
   * @param rosterVersion the newest roster that the sender has seen
   * @param index if accepted, the sender's log matches up to here; else its commit index
   * @param diskPressure that of the sender's node if {@code kind} is a voter
   */
  record Ack(
      int shardId,
      long term,
      long replicaId,
      long rosterVersion,
      ReplicaKind kind,
      boolean accepted,
      long index,
      DiskPressure diskPressure)
      implements PeerMessage {}

  /** Asks for a frame, whose timestamps measure the round trip. */
  record Ping() implements PeerMessage {}

  /** The answer to a {@link Ping}. */
  record Pong() implements PeerMessage {}

  /**
   * Part of an encoded frame that would occupy a slow link for too long.
   *
   * @param frameId grows within the sender's process
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Fragment(int shardId, long frameId, int frameLength, int offset, byte[] data)
      implements PeerMessage {}

  /** Asks a relay to pass {@code frame} on. */
  @SuppressWarnings("ArrayRecordComponent")
  record Forward(List<String> destinationIds, Content content, byte[] frame)
      implements PeerMessage {
    /** All that a relay knows of a frame. It decides how long the frame waits for others. */
    enum Content {
      ENTRIES,
      NOTICE,
      ACK
    }

    @Override
    public String toString() {
      return "Forward to " + destinationIds + ": " + PeerFrames.formatFrame(frame);
    }
  }

  /** The frame of a {@link Forward}, unchanged. */
  @SuppressWarnings("ArrayRecordComponent")
  record Forwarded(byte[] frame) implements PeerMessage {}

  /** A {@link Forwarded} as its receiver decodes it, which saves a copy of the frame. */
  record Relayed(Roster.Reader origin, List<PeerMessage> messages) implements PeerMessage {}

  /** A reader with pending rows asks for the commit index. */
  record CommitQuery(int shardId, long term, long queryId) implements PeerMessage {}

  /** Sent only by a primary that has committed an entry of its own term. */
  record CommitReply(int shardId, long term, long queryId, long commitIndex)
      implements PeerMessage {}

  /**
   * The witnesses of the entry {@code (term, index)}, which its primary chose when it appended the
   * entry. They never change, so a later primary may forward the list.
   */
  record WitnessList(int shardId, long term, long index, List<CommitWitness> members)
      implements PeerMessage {}

  /** One replica object, whose memory of a decision ends with its {@code replicaId}. */
  record CommitWitness(String nodeId, long replicaId) {}

  /** A time on the monotonic clock of the registry process {@code referenceId}. */
  record ReferenceTime(long referenceId, long nanos) {
    /** Both times must have the same reference. */
    boolean isAfter(ReferenceTime other) {
      return nanos - other.nanos > 0;
    }
  }

  /**
   * The entry {@code (term, index)} is not visible before {@code visibleAt}. All schedules of an
   * entry have the same reference.
   *
   * @param isDecided true if the time is final, and a witness has recorded the decision
   */
  record Schedule(int shardId, long term, long index, ReferenceTime visibleAt, boolean isDecided)
      implements PeerMessage {}

  /**
   * Tells the witness {@code replicaId} that every member holds the entry at {@code index}.
   *
   * @param visibleAt the final time, or null if the witness applies the entry at once
   */
  record Decision(
      int shardId, long term, long index, long replicaId, @Nullable ReferenceTime visibleAt)
      implements PeerMessage {}

  /** Tells the primary that a witness has recorded the decision of the entry at {@code index}. */
  record Confirmation(int shardId, long term, long index) implements PeerMessage {}

  /**
   * A reader whose primary is late asks a witness for its commit index.
   *
   * @param promiseNanos for how long the reader asks for a promise about its log, which ends at
   *     {@code lastIndex}; 0 for none
   * @param sentNanos on the reader's clock
   */
  record WitnessQuery(int shardId, long queryId, long lastIndex, long promiseNanos, long sentNanos)
      implements PeerMessage {}

  /**
   * The last entry that the replica {@code replicaId} has applied.
   *
   * @param decision of a later entry, if the replica has recorded one
   * @param promiseNanos the duration of its promise from the arrival of the query, or 0
   * @param sentNanos that of the query
   */
  record WitnessReply(
      int shardId,
      long queryId,
      long replicaId,
      long commitIndex,
      long commitTerm,
      @Nullable Schedule decision,
      long promiseNanos,
      long sentNanos)
      implements PeerMessage {}

  /** Part of a snapshot. Chunk 0 is the header, and the others are row blocks. */
  @SuppressWarnings("ArrayRecordComponent")
  record SnapshotChunk(
      int shardId,
      long term,
      long snapshotId,
      int sequence,
      boolean hasArchives,
      boolean last,
      byte[] data)
      implements PeerMessage {}

  /**
   * A voter asks its primary for the next chunk. The last chunk is answered by an {@link Ack}
   * instead.
   */
  record SnapshotAck(int shardId, long term, long snapshotId, int sequence)
      implements PeerMessage {}

  /** The primary sends a cache no entries after {@code index}, so it must fetch a snapshot. */
  record SnapshotNeeded(int shardId, long term, long index) implements PeerMessage {}

  /** A cache asks a reader for a {@link SnapshotChunk}. The cache chooses {@code snapshotId}. */
  record SnapshotRequest(int shardId, long term, long snapshotId, int sequence, SourceSet sources)
      implements PeerMessage {}

  /** Either side refuses, abandons or has completed the transfer of a {@link SnapshotRequest}. */
  record SnapshotEnd(int shardId, long term, long snapshotId) implements PeerMessage {}

  /**
   * Asks a voter for a page of an archive, once it has applied the entry at {@code minIndex}.
   *
   * @param archiveId that of the page that {@code cursor} comes from, unless {@code cursor} is 0
   */
  record ArchiveRequest(
      int shardId,
      long term,
      long requestId,
      int versionId,
      long minIndex,
      long archiveId,
      long cursor)
      implements PeerMessage {}

  /** Answers an {@link ArchiveRequest}. */
  @SuppressWarnings("ArrayRecordComponent")
  record ArchivePage(int shardId, long requestId, long archiveId, long nextCursor, byte[] rows)
      implements PeerMessage {
    /** As {@code nextCursor}: the voter has no intact copy of the archive. */
    static final long NO_COPY = -2;
  }

  /**
   * A delayed replica asks a voter for the entries after {@code heldIndex}.
   *
   * @param sentNanos on the replica's monotonic clock, which {@code suspendedNanos} precede
   */
  record Poll(
      int shardId,
      long forcedRecoveryEpoch,
      long pollId,
      long heldIndex,
      long sentNanos,
      long suspendedNanos,
      Kind kind)
      implements PeerMessage {
    /** Whether the answer includes the entries, besides their times. */
    enum Kind {
      /** It does not, because a forwarder supplies them. */
      TIMES,
      /** It does, and the sender passes them on. */
      FORWARDER,
      /** It does if the voter's fan-out allows, because the sender's forwarders are late. */
      BYPASS
    }
  }

  /**
   * The bounds of a committed entry's visibility time on the sender's monotonic clock.
   *
   * @param earliestNanos null unless the sender decided the entry
   */
  record VisibilityBounds(@Nullable Long earliestNanos, long latestNanos) {}

  /**
   * The answer to {@code poll}, made at {@code timeNanos} after suspensions of {@code
   * suspendedNanos}.
   *
   * @param bounds those of the consecutive entries after the poll's {@code heldIndex}
   * @param entries all of those entries, or none
   * @param isComplete whether no later entry than these, other than the {@code undecided} ones, had
   *     committed when the poll arrived
   * @param undecided with {@linkplain LogEntry#retainKeys only their keys}
   */
  record Publication(
      Poll poll,
      long timeNanos,
      long suspendedNanos,
      List<VisibilityBounds> bounds,
      List<LogEntry> entries,
      boolean isComplete,
      List<LogEntry> undecided)
      implements PeerMessage {
    @Override
    public int shardId() {
      return poll.shardId();
    }

    long getLastIndex() {
      return poll.heldIndex() + bounds.size();
    }
  }

  /**
   * Asks a forwarder for the committed entries after {@code heldIndex}, up to {@code lastIndex}.
   */
  record EntryRequest(
      int shardId,
      long forcedRecoveryEpoch,
      long requestId,
      long heldIndex,
      long lastIndex,
      SourceSet sources)
      implements PeerMessage {}

  /** The first entries of an {@link EntryRequest}, or none if the forwarder cannot supply them. */
  record EntryReply(int shardId, long requestId, List<LogEntry> entries) implements PeerMessage {}

  /**
   * Where a copy of sources continues.
   *
   * @param position a source id in the high half, and the id of its data version in the low half
   */
  record SourceCursor(long tablesId, long position, long offset) {
    static final SourceCursor START = new SourceCursor(0, 0, 0);
    static final SourceCursor END = new SourceCursor(0, Long.MAX_VALUE, 0);
  }

  /** Asks a voter for rows of those {@code sources} that are not among {@code heldSources}. */
  record SourceRequest(
      int shardId,
      long forcedRecoveryEpoch,
      long requestId,
      SourceSet sources,
      SourceSet heldSources,
      SourceCursor cursor,
      int maxBytes)
      implements PeerMessage {}

  /** Rows as they are after the entry at {@code index}. A refusal returns to the start. */
  @SuppressWarnings("ArrayRecordComponent")
  record SourcePage(int shardId, long requestId, long index, SourceCursor nextCursor, byte[] rows)
      implements PeerMessage {}

  /** Fences a durable member during cold recovery and asks for the end of its log. */
  record LogQuery(int shardId, long term) implements PeerMessage {}

  /** Source rows that an old shard exports to a new one, sent under the image of {@code epoch}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Import(int shardId, int oldShardId, long importId, long epoch, byte[] rows)
      implements PeerMessage {}

  /** Tells the old shard that the rows of an import are saved. */
  record ImportAck(int shardId, long importId) implements PeerMessage {}

  /** A client's encoded request, which the sender has authorized. */
  @SuppressWarnings("ArrayRecordComponent")
  record ProxyRequest(byte[] frame) implements PeerMessage {}

  /** The encoded reply to a {@link ProxyRequest} of the receiver's process {@code incarnation}. */
  @SuppressWarnings("ArrayRecordComponent")
  record ProxyReply(long incarnation, byte[] frame) implements PeerMessage {}

  /** The end of a durable member's log. */
  record LogReply(int shardId, long term, long lastTerm, long lastIndex, String diskId)
      implements PeerMessage {}
}
