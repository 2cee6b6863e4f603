package dev.genlock.registry.ratis;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.ProtoUtils;

/**
 * The checks around each vote and append that this node takes part in: the request must name this
 * node's disk, the {@link RestartGate} must permit it, and the Raft metadata and the log's bounds
 * must be written before any message reveals them.
 *
 * @param leaderCommitIndex from the last append or heartbeat, even one that Ratis refused
 */
record RpcGuard(
    RaftPeerId ownId,
    RestartGate gate,
    GroupStorage storage,
    AppendQueue appends,
    AtomicLong leaderCommitIndex,
    VoteFailures voteFailures,
    GrantedVotes grantedVotes,
    Map<ByteString, FollowerChannel> followerChannels) {
  RpcGuard(RaftPeerId ownId, RestartGate gate, GroupStorage storage) {
    this(
        ownId,
        gate,
        storage,
        new AppendQueue(),
        new AtomicLong(),
        new VoteFailures(),
        new GrantedVotes(),
        new ConcurrentHashMap<>());
  }

  /** See {@link FollowerChannel#replaceIfStalled}. */
  void replaceStalledChannel(ByteString followerId) {
    FollowerChannel channel = followerChannels.get(followerId);
    if (channel != null) {
      channel.replaceIfStalled();
    }
  }

  RequestVoteReplyProto receiveVoteRequest(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    checkRecipient(request.getServerRequest());
    replaceStalledChannel(request.getServerRequest().getRequestorId());
    if (!permitsVote(request)) {
      return createVoteRefusal(request);
    }
    RequestVoteReplyProto reply = server.requestVote(request);
    storage.syncLogDirectory();
    return reply;
  }

  /**
   * Returns a vote only if it was granted while a majority had saved its term. If the voter then
   * returns with an old disk, its {@link RestartGate} learns the term from that majority.
   */
  RequestVoteReplyProto collectVote(
      RaftServer server, GrpcServicesImpl services, RequestVoteRequestProto request)
      throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    int peerCount = getDivision(server, header).getRaftConf().getCurrentPeers().size() / 2;
    RequestVoteReplyProto reply = sendVoteRequest(services, request);
    if (request.getPreVote() || !reply.getServerReply().getSuccess() || peerCount <= 1) {
      return reply;
    }
    grantedVotes.recordVote(RaftPeerId.valueOf(header.getReplyId()), request.getCandidateTerm());
    grantedVotes.awaitVotes(request.getCandidateTerm(), peerCount);
    return callVoter(services, request);
  }

  /**
   * Sends {@code request} to a voter, if this node's {@link RestartGate} permits the vote. The gate
   * applies to a candidate's own requests, because a candidate votes for itself.
   */
  RequestVoteReplyProto sendVoteRequest(GrpcServicesImpl services, RequestVoteRequestProto request)
      throws IOException {
    if (!permitsVote(request)) {
      return createVoteRefusal(request);
    }
    storage.syncLogDirectory();
    return callVoter(services, request);
  }

  private RequestVoteReplyProto callVoter(
      GrpcServicesImpl services, RequestVoteRequestProto request) throws IOException {
    RaftPeerId peer = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
    long sentNanos = System.nanoTime();
    RequestVoteReplyProto reply;
    try {
      reply = services.requestVote(request);
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() != Status.Code.UNAVAILABLE) {
        if (voteFailures.recordFailure(peer, sentNanos, System.nanoTime())) {
          services.getProxies().resetProxy(peer);
        }
        throw e;
      }
      // A channel that failed in an earlier election backs off for up to two minutes.
      services.getProxies().resetProxy(peer);
      reply = services.requestVote(request);
    }
    voteFailures.recordReply(peer);
    return reply;
  }

  CompletableFuture<AppendEntriesReplyProto> receiveAppend(
      RaftServer server, AppendEntriesRequestProto request) throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    checkOpen(header);
    long floorTerm = gate.getFloor().currentTerm();
    if (request.getLeaderTerm() < floorTerm) {
      return CompletableFuture.completedFuture(
          AppendEntriesReplyProto.newBuilder()
              .setServerReply(createRefusalHeader(header))
              .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
              .setTerm(floorTerm)
              .setIsHearbeat(request.getEntriesCount() == 0)
              .build());
    }
    leaderCommitIndex.set(request.getLeaderCommit());
    if (request.getEntriesCount() > 0) {
      return appends.submitRequest(
          () ->
              server
                  .appendEntriesAsync(request)
                  .thenApply(reply -> recordAppend(server, request, reply)));
    }
    // The reply to a heartbeat acknowledges no entry. It must not wait for a slow disk, so one that
    // overtakes an append states nothing about the log.
    return appends.isEmpty()
        ? appends.submitRequest(() -> server.appendEntriesAsync(request))
        : server.appendEntriesAsync(
            request.toBuilder()
                .clearPreviousLog()
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build());
  }

  /** Passes a success on only if the entries are flushed and the leader's term still lasts. */
  private AppendEntriesReplyProto recordAppend(
      RaftServer server, AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    storage.syncLogDirectory();
    if (!reply.getServerReply().getSuccess()) {
      return reply;
    }
    try {
      RaftServer.Division division = getDivision(server, request.getServerRequest());
      TermIndex lastEntry = TermIndex.valueOf(request.getEntriesList().getLast());
      if (!storage.recordAppended(division.getRaftLog(), lastEntry)) {
        throw new IOException(ownId + " has not flushed entry " + lastEntry);
      }
      // Ratis votes under this monitor. A vote before the write did not consider these entries.
      synchronized (division) {
        if (division.getInfo().getCurrentTerm() != request.getLeaderTerm()
            || gate.getFloor().currentTerm() > request.getLeaderTerm()) {
          throw new IOException("term " + request.getLeaderTerm() + " ended during the append");
        }
      }
      return reply;
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  InstallSnapshotReplyProto receiveSnapshot(RaftServer server, InstallSnapshotRequestProto request)
      throws IOException {
    checkOpen(request.getServerRequest());
    if (request.getLeaderTerm() < gate.getFloor().currentTerm()) {
      throw new IOException("snapshot from term " + request.getLeaderTerm() + ", which has ended");
    }
    // An installation discards the log's pending writes, whose appends would never complete.
    CompletableFuture<InstallSnapshotReplyProto> installation =
        appends.submitRequest(
            () ->
                CompletableFuture.completedFuture(
                    request.getSnapshotChunk().getDone()
                        ? installLastChunk(server, request)
                        : server.installSnapshot(request)));
    InstallSnapshotReplyProto reply = IOUtils.getFromFuture(installation, () -> "installSnapshot");
    storage.syncLogDirectory();
    return reply;
  }

  /**
   * With the last chunk Ratis deletes the old snapshot and the log, and does not sync the new
   * snapshot first. So it gets the data and the end mark as two requests, with a sync between them.
   */
  private InstallSnapshotReplyProto installLastChunk(
      RaftServer server, InstallSnapshotRequestProto request) throws IOException {
    InstallSnapshotRequestProto.SnapshotChunkProto chunk = request.getSnapshotChunk();
    InstallSnapshotReplyProto reply =
        server.installSnapshot(
            request.toBuilder().setSnapshotChunk(chunk.toBuilder().setDone(false)).build());
    if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
      return reply;
    }
    storage.syncReceivedSnapshot();
    InstallSnapshotRequestProto end =
        request.toBuilder()
            .setSnapshotChunk(
                chunk.toBuilder().clearFileChunks().setRequestIndex(chunk.getRequestIndex() + 1))
            .build();
    return server.installSnapshot(end).toBuilder().setRequestIndex(chunk.getRequestIndex()).build();
  }

  static RaftServer.Division getDivision(RaftServer server, RaftRpcRequestProto header)
      throws IOException {
    return server.getDivision(ProtoUtils.toRaftGroupId(header.getRaftGroupId()));
  }

  private boolean permitsVote(RequestVoteRequestProto request) {
    TermIndexProto lastEntry = request.getCandidateLastEntry();
    return gate.permitsVote(
        new LogPosition(request.getCandidateTerm(), lastEntry.getTerm(), lastEntry.getIndex()),
        request.getPreVote());
  }

  /** The refusal carries the floor's term, which a candidate from an older term then adopts. */
  private RequestVoteReplyProto createVoteRefusal(RequestVoteRequestProto request) {
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(createRefusalHeader(request.getServerRequest()))
        .setTerm(gate.getFloor().currentTerm())
        .build();
  }

  private static RaftRpcReplyProto createRefusalHeader(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .setCallId(request.getCallId())
        .setSuccess(false)
        .build();
  }

  private void checkOpen(RaftRpcRequestProto header) throws IOException {
    checkRecipient(header);
    if (!gate.isOpen()) {
      throw new ServerNotReadyException(ownId + " has not heard from the other voters yet");
    }
  }

  /** Ratis does not check this, and would count a replacement's reply for the voter it replaces. */
  private void checkRecipient(RaftRpcRequestProto header) throws IOException {
    RaftPeerId recipient = RaftPeerId.valueOf(header.getReplyId());
    if (!recipient.equals(ownId)) {
      throw new ServerNotReadyException(ownId + " has replaced the recipient " + recipient);
    }
  }
}
