package dev.genlock.registry.ratis;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;

/**
 * Rewrites the requests of a leader that a follower of Ratis 3.2.2 would execute wrongly. An {@link
 * AppendQueue} must keep other requests from changing the log meanwhile.
 */
record FollowerCorrections(RaftServer server) {
  CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto original)
      throws IOException {
    AppendEntriesRequestProto request = limitCommitIndex(original);
    List<LogEntryProto> entries = request.getEntriesList();
    if (entries.isEmpty()) {
      return submitAppend(request);
    }
    RaftServer.Division division = RpcGuard.getDivision(server, request.getServerRequest());
    RaftLog log = division.getRaftLog();
    if (!isLoadingSnapshot(division)) {
      // Ratis never ends the pause for an installation that its leader has abandoned.
      ((RatisStateMachine) division.getStateMachine()).endPause();
    }
    TermIndex last = TermIndex.valueOf(entries.getLast());
    if (division.getRaftConf().getLogEntryIndex() > last.getIndex() && log.contains(last)) {
      // Ratis would forget the later list of voters, although the log keeps its entry.
      return submitAppend(request.toBuilder().clearEntries().setPreviousLog(last.toProto()).build())
          .thenApply(
              reply ->
                  reply.toBuilder().setIsHearbeat(false).setMatchIndex(last.getIndex()).build());
    }
    for (int index = 0; index < entries.size(); index++) {
      if (contradictsLog(log, TermIndex.valueOf(entries.get(index)))) {
        // A truncation also forgets the request's own lists of voters, so it gets its own request.
        AppendEntriesRequestProto truncation =
            request.toBuilder()
                .clearEntries()
                .addAllEntries(entries.subList(0, index + 1))
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build();
        return submitAppend(truncation).thenCompose(_ -> submitAppend(request));
      }
    }
    return submitAppend(request);
  }

  InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    RaftServer.Division division = RpcGuard.getDivision(server, request.getServerRequest());
    if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
      // Ratis adopts the voters of a request even if it refuses the request.
      return server.installSnapshot(removeVoters(request));
    }
    if (isLoadingSnapshot(division)) {
      // The end of that load would cancel the load of this snapshot.
      throw new IOException(server.getId() + " is loading an earlier snapshot");
    }
    TermIndex last = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
    if (request.getSnapshotChunk().getDone() && contradictsLog(division.getRaftLog(), last)) {
      // Ratis discards the log only if it ends within the snapshot.
      IOUtils.getFromFuture(division.getRaftLog().truncate(last.getIndex()), () -> "truncate");
    }
    return server.installSnapshot(
        hasLaterVoters(division, request) ? removeVoters(request) : request);
  }

  /** Returns whether the follower's voters are in the leader's log, after those of the request. */
  private static boolean hasLaterVoters(
      RaftServer.Division division, InstallSnapshotRequestProto request) {
    RaftLog log = division.getRaftLog();
    long index = division.getRaftConf().getLogEntryIndex();
    return index > request.getLastRaftConfigurationLogEntryProto().getIndex()
        && (index <= Math.max(log.getLastCommittedIndex(), log.getSnapshotIndex())
            || log.contains(TermIndex.valueOf(request.getLeaderTerm(), index)));
  }

  private static InstallSnapshotRequestProto removeVoters(InstallSnapshotRequestProto request) {
    return request.toBuilder().clearLastRaftConfigurationLogEntryProto().build();
  }

  private static boolean isLoadingSnapshot(RaftServer.Division division) {
    return division.getRaftLog().getSnapshotIndex() > division.getInfo().getLastAppliedIndex();
  }

  /** Without a previous entry, Ratis commits one entry more than it has compared. */
  private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
    return request.hasPreviousLog()
        ? request
        : request.toBuilder()
            .setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1))
            .build();
  }

  private static boolean contradictsLog(RaftLog log, TermIndex entry) {
    TermIndex stored = log.getTermIndex(entry.getIndex());
    return stored != null && !stored.equals(entry);
  }

  private CompletableFuture<AppendEntriesReplyProto> submitAppend(
      AppendEntriesRequestProto request) {
    try {
      return server.appendEntriesAsync(request);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
