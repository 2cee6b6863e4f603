package dev.genlock.registry.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.image.Address;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcGuardTest {
  private static final RaftPeerId OWN_ID = RaftPeerId.valueOf("own");

  private final RestartGate gate = new RestartGate();
  private final List<Long> syncCountsAtCalls = new ArrayList<>();
  private GroupStorage storage;
  private RpcGuard guard;

  /** A server that records its calls, and agrees to everything. */
  private final RaftServer server =
      (RaftServer)
          Proxy.newProxyInstance(
              RaftServer.class.getClassLoader(),
              new Class<?>[] {RaftServer.class},
              (_, method, _) -> {
                syncCountsAtCalls.add(storage.getDirectorySyncCount());
                return method.getName().equals("requestVote")
                    ? RequestVoteReplyProto.getDefaultInstance()
                    : CompletableFuture.completedFuture(
                        AppendEntriesReplyProto.getDefaultInstance());
              });

  @BeforeEach
  void createGuard(@TempDir Path directory) throws IOException {
    GroupFiles files = new GroupFiles(directory);
    Files.createDirectory(files.getLogDirectory());
    storage = GroupStorage.open(files, _ -> {});
    guard = new RpcGuard(OWN_ID, gate, storage);
  }

  @Test
  void interruptOfARatisThreadIsNoDiskFailure() {
    Thread.currentThread().interrupt();
    storage.syncLogDirectory();
    storage.recordAcknowledged(5);

    assertThat(Thread.interrupted()).isTrue();
    storage.recordTruncation(3);
    assertThat(storage.getDirectorySyncCount()).isOne();
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @Test
  void syncsTheDirectoryBetweenRatisAndEachReply() throws IOException {
    gate.openUnconditionally();

    guard.receiveVoteRequest(server, createVoteRequest());
    guard.receiveAppend(server, createAppend(OWN_ID, 1)).join();

    assertThat(syncCountsAtCalls).containsExactly(0L, 1L);
    assertThat(storage.getDirectorySyncCount()).isEqualTo(2);
  }

  @Test
  void closedGatePassesNothingToRatis() throws IOException {
    assertThat(guard.receiveVoteRequest(server, createVoteRequest()).getServerReply().getSuccess())
        .isFalse();
    assertThat(guard.sendVoteRequest(null, createVoteRequest()).getServerReply().getSuccess())
        .isFalse();
    assertThatThrownBy(() -> guard.receiveAppend(server, createAppend(OWN_ID, 1)))
        .hasMessageContaining("has not heard");

    assertThat(syncCountsAtCalls).isEmpty();
  }

  @Test
  void deposesALeaderFromBeforeTheHighestReportedTerm() throws IOException {
    Member peer = new Member(new Address("peer", 1), 2, "disk");
    gate.tryOpen(
        Set.of(peer.address()),
        List.of(
            new MemberReport(
                peer, List.of(), List.of(), List.of(), new LogPosition(5, 0, 0), false)),
        0);

    AppendEntriesReplyProto reply = guard.receiveAppend(server, createAppend(OWN_ID, 4)).join();

    assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.NOT_LEADER);
    assertThat(reply.getTerm()).isEqualTo(5);
  }

  @Test
  void refusesAnAppendForTheVoterThatThisDiskReplaced() {
    gate.openUnconditionally();

    assertThatThrownBy(
            () -> guard.receiveAppend(server, createAppend(RaftPeerId.valueOf("old"), 1)))
        .hasMessageContaining("has replaced the recipient old");
  }

  private static RequestVoteRequestProto createVoteRequest() {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(RaftRpcRequestProto.newBuilder().setReplyId(OWN_ID.toByteString()))
        .setCandidateTerm(1)
        .build();
  }

  private static AppendEntriesRequestProto createAppend(RaftPeerId recipient, long term) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(RaftRpcRequestProto.newBuilder().setReplyId(recipient.toByteString()))
        .setLeaderTerm(term)
        .addEntries(LogEntryProto.getDefaultInstance())
        .build();
  }

  @Test
  void deposesALeaderThatARestartedVoterHasFenced() throws IOException {
    gate.openUnconditionally();
    gate.fenceLeadersBefore(5);

    assertThat(guard.receiveAppend(server, createAppend(OWN_ID, 4)).join().getResult())
        .isEqualTo(AppendEntriesReplyProto.AppendResult.NOT_LEADER);
  }
}
