package dev.genlock.registry.ratis;

import static dev.genlock.registry.ratis.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.consensus.LogListener;
import dev.genlock.testing.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real Ratis servers of a group of five, for which the test writes each request. */
@Tag("slow")
class GuardedRatisTest {
  /** Newer than every real log, so that the gates permit no election but the test's. */
  private static final LogPosition FLOOR = new LogPosition(0, 9, 9);

  private final List<MemberDirectory> directories = new ArrayList<>();
  private final List<Voter> running = new ArrayList<>();
  private final NettyNetwork network = new NettyNetwork();
  private final CompletableFuture<Void> loopReleased = new CompletableFuture<>();
  private List<Member> members;

  @BeforeEach
  void createDirectories(@TempDir Path root) throws IOException {
    for (int index = 0; index < 5; index++) {
      Address address = new Address("127.0.0.1", FreePorts.findPort());
      directories.add(
          MemberDirectory.open(
              root.resolve("member-" + index), address, FreePorts.findPort(), true));
    }
    members = directories.stream().map(MemberDirectory::getMember).toList();
    for (MemberDirectory directory : directories) {
      directory.joinGroup(members);
    }
  }

  @AfterEach
  void stopVoters() throws IOException {
    loopReleased.complete(null);
    for (Voter voter : List.copyOf(running)) {
      voter.stop();
    }
    network.close();
  }

  @Test
  void appendThatTruncatesTheLogKeepsItsListOfVoters() throws IOException {
    Voter follower = new Voter(0);
    follower.appendEntries(1, null, 0, createVotersEntry(1, 0, 3), createEntry(1, 1));

    follower.appendEntries(2, TermIndex.valueOf(1, 0), 1, createVotersEntry(2, 1, 5));

    assertThat(follower.group.getVoters()).hasSize(5);
    assertThat(follower.division.getRaftLog().getLastCommittedIndex()).isEqualTo(1);
  }

  @Test
  void lateCopyOfAnAppendKeepsALaterListOfVoters() throws IOException {
    Voter follower = new Voter(0);
    follower.appendEntries(
        1, null, 0, createVotersEntry(1, 0, 3), createEntry(1, 1), createVotersEntry(1, 2, 4));

    follower.appendEntries(1, TermIndex.valueOf(1, 0), 0, createEntry(1, 1));

    assertThat(follower.group.getVoters()).hasSize(4);
  }

  @Test
  void snapshotOfADeposedLeaderKeepsALaterListOfVoters() throws IOException {
    Voter follower = new Voter(0);
    follower.appendEntries(2, null, 1, createVotersEntry(1, 0, 3), createVotersEntry(2, 1, 5));

    var _ = catchThrowable(() -> follower.installSnapshot(1, 0, createVotersEntry(1, 0, 3), true));

    assertThat(follower.group.getVoters()).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void lateSnapshotChunkKeepsALaterListOfVoters(long commitIndex) throws Exception {
    Voter follower = new Voter(0);
    LogEntryProto voters = createVotersEntry(1, 0, 3);
    follower.appendEntries(
        1, null, commitIndex, voters, createEntry(1, 1), createVotersEntry(1, 2, 4));

    follower.installSnapshot(1, 1, voters, false);

    assertThat(follower.group.getVoters()).hasSize(4);
  }

  @Test
  void snapshotReplacesTheLaterListOfVotersOfADeposedLeader() throws Exception {
    Voter follower = new Voter(0);
    follower.appendEntries(
        1, null, 0, createVotersEntry(1, 0, 3), createEntry(1, 1), createVotersEntry(1, 2, 4));

    follower.installSnapshot(2, 2, createVotersEntry(2, 1, 3), true);

    assertThat(follower.group.getVoters()).hasSize(3);
  }

  /** As a leader it would send them to a follower, which would apply them. */
  @Test
  void snapshotRemovesTheUncommittedEntriesThatItReplaces() throws Exception {
    Voter follower = new Voter(0);
    LogEntryProto voters = createVotersEntry(1, 0, 5);
    follower.appendEntries(
        1, null, 0, voters, createEntry(1, 1), createEntry(1, 2), createEntry(1, 3));

    assertThat(follower.installSnapshot(2, 2, createVotersEntry(2, 1, 5), true))
        .isEqualTo(InstallSnapshotResult.SUCCESS);
    follower.appendEntries(2, TermIndex.valueOf(2, 2), 3, createEntry(2, 3));

    assertThat(follower.division.getRaftLog().contains(TermIndex.valueOf(1, 1))).isFalse();
    follower.stop();
    assertThat(new Voter(0).group.getPosition()).isEqualTo(new LogPosition(2, 2, 3));
  }

  /** It would otherwise vote for a candidate that lacks entries which it has acknowledged. */
  @Test
  void logEndsAtAnInstalledSnapshotBeforeThatIsLoaded() throws Exception {
    Voter follower = new Voter(0);
    LogEntryProto voters = createVotersEntry(1, 0, 5);
    follower.installSnapshot(1, 1, voters, true);
    waitUntil(() -> follower.group.getAppliedIndex() == 1);
    follower.loop.execute(loopReleased::join);
    // The updater of Ratis blocks at the second entry, which exceeds the loop's queue.
    for (long index = 2; index <= 3; index++) {
      LogEntryProto.Builder entry = createEntry(1, index).toBuilder();
      entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFrom(new byte[9 << 20]));
      follower.appendEntries(1, TermIndex.valueOf(1, index - 1), index, entry.build());
    }
    waitUntil(() -> follower.group.getAppliedIndex() == 2);

    follower.installSnapshot(1, 8, voters, true);

    assertThat(follower.group.getPosition()).isEqualTo(new LogPosition(1, 1, 8));
  }

  /** Ratis would never load the second, and so apply no more entries. */
  @Test
  void secondSnapshotIsRefusedUntilTheFirstIsLoaded() throws Exception {
    Voter follower = new Voter(0);
    LogEntryProto voters = createVotersEntry(1, 0, 5);
    follower.loop.execute(loopReleased::join);
    follower.installSnapshot(1, 1, voters, true);

    assertThatThrownBy(() -> follower.installSnapshot(1, 8, voters, false))
        .hasMessageContaining("is loading");

    loopReleased.complete(null);
    waitUntil(() -> follower.group.getAppliedIndex() == 1);
    follower.installSnapshot(1, 8, voters, true);
    waitUntil(() -> follower.group.getAppliedIndex() == 8);
  }

  @Test
  void followerThatCommitsEntriesWithoutApplyingThemLags() throws Exception {
    Voter follower = new Voter(0);
    follower.loop.execute(loopReleased::join);
    follower.installSnapshot(1, 1, createVotersEntry(1, 0, 5), true);
    follower.appendEntries(1, TermIndex.valueOf(1, 1), 2, createEntry(1, 2));
    LagMonitor monitor = new LagMonitor();

    follower.group.recordCommitIndexes(monitor, 0);
    assertThat(monitor.listLaggingVoters(Long.MAX_VALUE))
        .containsExactly(members.getFirst().address());

    loopReleased.complete(null);
    waitUntil(() -> follower.group.getAppliedIndex() == 2);
    follower.group.recordCommitIndexes(monitor, 1);
    assertThat(monitor.listLaggingVoters(Long.MAX_VALUE)).isEmpty();
  }

  /** A paused state machine takes no snapshot, so the log would grow until the next restart. */
  @Test
  void followerThatCatchesUpFromTheLogEndsThePauseOfAnAbandonedSnapshot() throws Exception {
    Voter follower = new Voter(0);
    LogEntryProto voters = createVotersEntry(1, 0, 5);
    follower.installSnapshot(1, 2, voters, false);

    follower.appendEntries(2, null, 1, voters, createEntry(1, 1));

    assertThat(follower.division.getStateMachine().getLifeCycleState())
        .isEqualTo(LifeCycle.State.RUNNING);
  }

  @Test
  void requestWithoutAPreviousEntryCommitsOnlyItsOwnEntries() throws IOException {
    Voter follower = new Voter(0);
    follower.appendEntries(1, null, -1, createVotersEntry(1, 0, 5), createEntry(1, 1));

    follower.appendEntries(2, null, 5);
    assertThat(follower.division.getRaftLog().getLastCommittedIndex()).isNegative();
    follower.appendEntries(2, null, 5, createVotersEntry(1, 0, 5));
    assertThat(follower.division.getRaftLog().getLastCommittedIndex()).isZero();
  }

  @Test
  @Timeout(120)
  void voteThatWasForgottenBeforeAMajorityHadSavedTheTermDoesNotCount() throws Exception {
    Voter candidate = new Voter(0);
    Voter restored = new Voter(1);
    new Voter(2);
    Path termFile = directories.get(1).getGroupFiles().getTermFile();
    byte[] oldTerm = Files.readAllBytes(termFile);

    FutureTask<Boolean> firstVote = candidate.requestVote(1);
    waitUntil(() -> Files.readString(termFile).contains(members.getFirst().diskId()));
    // The voter saves its vote before it replies, and a stop would drop that reply.
    candidate.guard.grantedVotes().awaitVotes(10, 1);
    restored.stop();
    Files.write(termFile, oldTerm);
    Voter restarted = new Voter(1);
    var otherVote = restarted.guard.receiveVoteRequest(restarted.server, createVoteRequest(4, 1));
    assertThat(otherVote.getServerReply().getSuccess()).isTrue();

    assertThat(candidate.requestVote(2).get()).isTrue();
    assertThat(firstVote.get()).isFalse();
  }

  @Test
  void everyFlippedBitInTheFileOfVotersIsReported() throws IOException {
    Voter follower = new Voter(0);
    follower.appendEntries(1, null, 1, createEntry(1, 0), createVotersEntry(1, 1, 3));
    waitUntil(() -> follower.group.getAppliedIndex() == 1);
    follower.stop();
    Path file = directories.getFirst().getGroupFiles().getVotersFile();
    byte[] intact = Files.readAllBytes(file);
    reopenDirectory();

    for (int bit = 0; bit < intact.length * Byte.SIZE; bit++) {
      byte[] damaged = intact.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);

      assertThatThrownBy(this::reopenDirectory, "bit %d", bit)
          .isInstanceOf(DamagedDataException.class);
    }
  }

  private void reopenDirectory() throws IOException {
    Member member = members.getFirst();
    Path directory = directories.getFirst().getStorageDirectory().getParent();
    MemberDirectory.open(directory, member.address(), member.consensusPort(), false);
  }

  private static LogEntryProto createEntry(long term, long index) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder().setClientId(ClientId.randomId().toByteString()))
        .build();
  }

  private LogEntryProto createVotersEntry(long term, long index, int voterCount) {
    RaftConfigurationProto.Builder voters = RaftConfigurationProto.newBuilder();
    members.subList(0, voterCount).forEach(m -> voters.addPeers(m.toPeer().getRaftPeerProto()));
    return createEntry(term, index).toBuilder().setConfigurationEntry(voters).build();
  }

  private RequestVoteRequestProto createVoteRequest(int senderIndex, int recipientIndex) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(createHeader(senderIndex, recipientIndex))
        .setCandidateTerm(10)
        .setCandidateLastEntry(
            TermIndex.valueOf(FLOOR.lastEntryTerm(), FLOOR.lastEntryIndex()).toProto())
        .build();
  }

  private RaftRpcRequestProto createHeader(int senderIndex, int recipientIndex) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(members.get(senderIndex).getPeerId().toByteString())
        .setReplyId(members.get(recipientIndex).getPeerId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(directories.getFirst().getGroupId()))
        .build();
  }

  private final class Voter implements LogListener {
    private static final int LEADER_INDEX = 1;

    private final int index;
    private final EventLoop loop = network.createLoop("voter");
    private final RpcGuard guard;
    private final RatisGroup group;
    private final RaftServer server;
    private final RaftServer.Division division;

    Voter(int index) throws IOException {
      this.index = index;
      MemberDirectory directory = directories.get(index);
      RestartGate gate = new RestartGate();
      var report = new MemberReport(members.getLast(), List.of(), members, members, FLOOR, false);
      gate.tryOpen(Set.of(), List.of(report), 0);
      GroupStorage storage = GroupStorage.open(directory.getGroupFiles(), _ -> {});
      guard = new RpcGuard(directory.getMember().getPeerId(), gate, storage);
      var machine = new RatisStateMachine(loop, this, storage, new AtomicBoolean(), _ -> {});
      group = RatisGroup.start(directory, guard, machine, RatisLog.DEFAULT_SNAPSHOT_INTERVAL, null);
      server = machine.getServer().join();
      division = server.getDivision(directory.getGroupId());
      running.add(this);
    }

    void appendEntries(long term, TermIndex previous, long commitIndex, LogEntryProto... entries)
        throws IOException {
      AppendEntriesRequestProto.Builder request =
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(createHeader(LEADER_INDEX, index))
              .setLeaderTerm(term)
              .setLeaderCommit(commitIndex)
              .addAllEntries(List.of(entries));
      if (previous != null) {
        request.setPreviousLog(previous.toProto());
      }
      var reply = GuardedGrpc.guardServer(server, guard).appendEntriesAsync(request.build()).join();
      assertThat(reply.getServerReply().getSuccess()).isTrue();
      assertThat(reply.getIsHearbeat()).isEqualTo(entries.length == 0);
      assertThat(reply.getMatchIndex())
          .isEqualTo(entries.length == 0 ? -1 : entries[entries.length - 1].getIndex());
    }

    InstallSnapshotResult installSnapshot(
        long term, long lastIndex, LogEntryProto voters, boolean isLastChunk) throws Exception {
      byte[] content = Checksums.addChecksum(new byte[0]);
      FileChunkProto.Builder file =
          FileChunkProto.newBuilder()
              .setFilename("sm/snapshot.%d_%d".formatted(term, lastIndex))
              .setData(ByteString.copyFrom(content))
              .setFileDigest(ByteString.copyFrom(MessageDigest.getInstance("MD5").digest(content)))
              .setDone(true);
      InstallSnapshotRequestProto request =
          InstallSnapshotRequestProto.newBuilder()
              .setServerRequest(createHeader(LEADER_INDEX, index))
              .setLeaderTerm(term)
              .setLastRaftConfigurationLogEntryProto(voters)
              .setSnapshotChunk(
                  InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                      .setRequestId("request")
                      .setTermIndex(TermIndex.valueOf(term, lastIndex).toProto())
                      .addFileChunks(file)
                      .setDone(isLastChunk))
              .build();
      return GuardedGrpc.guardServer(server, guard).installSnapshot(request).getResult();
    }

    /** Asks as an election of Ratis does. The result is whether that would count the vote. */
    FutureTask<Boolean> requestVote(int voterIndex) {
      RequestVoteRequestProto request = createVoteRequest(index, voterIndex);
      FutureTask<Boolean> vote =
          new FutureTask<>(
              () -> server.getServerRpc().requestVote(request).getServerReply().getSuccess());
      Thread.ofPlatform().daemon().start(vote);
      return vote;
    }

    void stop() throws IOException {
      running.remove(this);
      group.close();
      guard.storage().close();
    }

    @Override
    public void apply(byte[] entry) {}

    @Override
    public Supplier<byte[]> captureSnapshot() {
      return () -> new byte[0];
    }

    @Override
    public Runnable decodeSnapshot(byte[] snapshot) {
      return () -> {};
    }

    @Override
    public void onLeaderChanged(Address leader) {}
  }
}
