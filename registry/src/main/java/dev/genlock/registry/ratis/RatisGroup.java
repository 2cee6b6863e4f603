package dev.genlock.registry.ratis;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.security.NodeCredentials;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** This process's running member of the Ratis group. Thread-safe. */
final class RatisGroup implements AutoCloseable {
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RpcGuard guard;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();

  private RatisGroup(RaftServer server, RaftServer.Division division, RpcGuard guard) {
    this.guard = guard;
    this.server = server;
    this.division = division;
  }

  /** Loads the log and binds the consensus port. Blocks. */
  static RatisGroup start(
      MemberDirectory directory,
      RpcGuard guard,
      RatisStateMachine stateMachine,
      int snapshotInterval,
      @Nullable NodeCredentials credentials)
      throws IOException {
    // Ratis would otherwise end the JVM when it cannot bind its port.
    ExitUtils.disableSystemExit();
    Member member = directory.getMember();
    // The log overrides the initial voters. A node that is no founder waits to be added.
    List<Member> initialVoters =
        directory.getFounders().contains(member) ? directory.getFounders() : List.of();
    RaftProperties properties =
        RatisProperties.create(member, directory.getStorageDirectory(), snapshotInterval);
    Parameters parameters = GuardedGrpc.configure(properties, guard);
    if (credentials != null) {
      GrpcConfigKeys.TLS.setConf(
          parameters,
          new GrpcTlsConfig(
              credentials.getKeyManagers().getKeyManagers()[0],
              credentials.getTrustManager(),
              /* mTlsEnabled= */ true));
    }
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(member.getPeerId())
            .setGroup(RaftGroup.valueOf(directory.getGroupId(), toPeers(initialVoters)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setParameters(parameters)
            .setProperties(properties)
            .setStateMachine(stateMachine)
            .build();
    try {
      server.start();
      RaftServer.Division division = server.getDivision(directory.getGroupId());
      return new RatisGroup(server, division, guard);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  boolean isAlive() {
    return division.getInfo().isAlive();
  }

  /** Returns true if this member leads and accepts entries. */
  boolean isLeading() {
    return division.getInfo().isLeaderReady();
  }

  /** Returns the service address of the presumed leader. */
  @Nullable Address findLeader() {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    return leaderId == null || (leaderId.equals(server.getId()) && !isLeading())
        ? null
        : Member.fromPeerId(leaderId).address();
  }

  /** Returns the voters of the newest configuration in the log. */
  List<Member> getVoters() {
    return toMembers(division.getRaftConf().getCurrentPeers());
  }

  /**
   * Returns the voters to report to other nodes. A leader sends an entry before it has saved it, so
   * a joint configuration does not show that a sole voter's disk knows of the second.
   */
  List<Member> getReportedVoters() {
    RaftConfiguration configuration = division.getRaftConf();
    Collection<RaftPeer> previous = configuration.getPreviousPeers();
    return toMembers(previous.size() == 1 ? previous : configuration.getCurrentPeers());
  }

  private static List<Member> toMembers(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> Member.fromPeerId(peer.getId())).toList();
  }

  long getAppliedIndex() {
    return division.getInfo().getLastAppliedIndex();
  }

  /** Records this member's applied index and, if it leads, the commit index of the other voters. */
  void recordCommitIndexes(LagMonitor monitor, long nowNanos) {
    boolean leading = isLeading();
    long leaderIndex =
        leading ? division.getRaftLog().getLastCommittedIndex() : guard.leaderCommitIndex().get();
    Map<Address, Long> indexes = new HashMap<>();
    for (CommitInfoProto commit : division.getCommitInfos()) {
      RaftPeerId id = RaftPeerId.valueOf(commit.getServer().getId());
      if (leading) {
        indexes.merge(Member.fromPeerId(id).address(), commit.getCommitIndex(), Math::max);
      }
    }
    indexes.put(Member.fromPeerId(server.getId()).address(), getAppliedIndex());
    monitor.recordCommitIndexes(leaderIndex, indexes, nowNanos);
  }

  LogPosition getPosition() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    if (last == null && snapshot != null) {
      last = snapshot.getTermIndex();
    }
    long currentTerm = division.getInfo().getCurrentTerm();
    return last == null
        ? new LogPosition(currentTerm, 0, 0)
        : new LogPosition(currentTerm, last.getTerm(), last.getIndex());
  }

  /**
   * Submits {@code entry} to the local server, without a Ratis client and therefore without
   * retries.
   */
  CompletableFuture<RaftClientReply> append(byte[] entry) throws IOException {
    return server.submitClientRequestAsync(
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setCallId(nextCallId.getAndIncrement())
            .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build());
  }

  /**
   * Gives this follower the request with which a leader hands over, so it skips the pre-vote that
   * the others would refuse. The votes follow the usual rules. Blocks.
   */
  void startElection() throws IOException {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    LogPosition position = getPosition();
    if (leaderId != null) {
      server.startLeaderElection(
          StartLeaderElectionRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder()
                      .setRequestorId(leaderId.toByteString())
                      .setReplyId(server.getId().toByteString())
                      .setRaftGroupId(
                          ProtoUtils.toRaftGroupIdProtoBuilder(
                              division.getMemberId().getGroupId())))
              .setLeaderLastEntry(
                  TermIndex.valueOf(position.lastEntryTerm(), position.lastEntryIndex()).toProto())
              .build());
    }
  }

  void replaceStalledChannel(Member follower) {
    guard.replaceStalledChannel(follower.getPeerId().toByteString());
  }

  /** Lets {@code member} catch up, then makes it the voter at its address by joint consensus. */
  CompletableFuture<RaftClientReply> addVoter(Member member) throws IOException {
    List<Member> current = getVoters();
    List<Member> next = new ArrayList<>(current);
    next.removeIf(voter -> voter.address().equals(member.address()));
    next.add(member);
    return server.setConfigurationAsync(
        new SetConfigurationRequest(
            clientId,
            server.getId(),
            division.getMemberId().getGroupId(),
            nextCallId.getAndIncrement(),
            SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(toPeers(current))
                .setServersInNewConf(toPeers(next))
                .build()));
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private static List<RaftPeer> toPeers(List<Member> members) {
    return members.stream().map(Member::toPeer).toList();
  }
}
