package dev.genlock.registry.ratis;

import static dev.genlock.registry.ratis.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.genlock.registry.consensus.ConsensusLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog.EntryWithData;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.raftlog.RaftLogIndex;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.util.DataQueue;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.util.ExceptionUtils;

@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class RatisLogTest {
  private static final int NO_SNAPSHOTS = RatisLog.DEFAULT_SNAPSHOT_INTERVAL;

  /** Several election timeouts, in which an election that is possible would succeed. */
  private static final Duration ELECTION_WINDOW = Duration.ofSeconds(4);

  @TempDir Path root;

  @Test
  void keepsEntriesThroughLeaderLossAndARestartOfAllMembers() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      group.commit("first");
      int leader = group.waitForLeader();
      group.stop(leader);
      group.commit("second");
      group.stop((leader + 1) % 3);
      group.stop((leader + 2) % 3);

      for (int index = 0; index < 3; index++) {
        group.start(index, false);
      }
      group.commit("third");
      group.waitUntilAllApplied("third");

      assertThat(group.getNode(leader).values).containsSubsequence("first", "second", "third");
    }
  }

  @Test
  void restartedVotersOfFiveRejoinInTurnWhileTheLeaderStaysDown() throws IOException {
    try (TestGroup group = new TestGroup(root, 5, NO_SNAPSHOTS)) {
      group.commit("first");
      int leader = group.waitForLeader();
      group.stop(leader);

      for (int offset = 1; offset < 5; offset++) {
        group.stop((leader + offset) % 5);
        group.start((leader + offset) % 5, false);
        group.waitUntilAllVote();
      }
      group.commit("second");

      group.waitUntilAllApplied("second");
      assertThat(group.getNode((leader + 1) % 5).values).containsSubsequence("first", "second");
    }
  }

  /** That leader would still count the acknowledgements of the voter's previous process. */
  @Test
  void restartedVoterOfFiveEndsTheTermOfALiveLeaderThatItCannotReach() throws Exception {
    try (TestGroup group = new TestGroup(root, 5, NO_SNAPSHOTS)) {
      int follower = (group.waitForLeader() + 1) % 5;
      group.stop(follower);
      group.commit("first");
      TestGroup.Node leader = group.getNode(group.waitForLeader());
      long oldTerm = getDivision(leader.log).getInfo().getCurrentTerm();
      leader.ignoresNewProbes = true;

      TestGroup.Node restarted = group.start(follower, false);
      group.waitUntilAllApplied("first");

      assertThat(getDivision(restarted.log).getInfo().getCurrentTerm()).isGreaterThan(oldTerm);
      group.commit("second");
      group.waitUntilAllApplied("second");
    }
  }

  @Test
  void fourRestartedVotersOfFiveResumeOnceAMajorityIsVouchedFor() throws IOException {
    try (TestGroup group = new TestGroup(root, 5, NO_SNAPSHOTS)) {
      group.commit("first");
      for (int index = 0; index < 5; index++) {
        group.stop(index);
      }

      for (int index = 0; index < 4; index++) {
        group.start(index, index < 3);
      }

      group.waitUntilAllVote();
      group.waitUntilAllApplied("first");
    }
  }

  /** After a cut, a connection can stay in TCP's retransmission backoff for many seconds. */
  @Test
  void candidateReplacesAConnectionThatAnswersNoVoteRequest() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      int leader = group.waitForLeader();
      int silent = (leader + 1) % 3;
      group.stop(silent);
      group.stop(leader);

      try (ServerSocket listener =
          new ServerSocket(group.getConsensusPort(silent), 16, InetAddress.getLoopbackAddress())) {
        listener.setSoTimeout(30_000);
        try (Socket first = listener.accept();
            Socket second = listener.accept()) {
          assertThat(second.getPort()).isNotEqualTo(first.getPort());
        }
      }
    }
  }

  @Test
  void leaderReplacesStalledConnectionsToAFollowerThatItCanReach() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      int follower = (group.waitForLeader() + 1) % 3;
      group.stop(follower);
      ServerSocket listener =
          new ServerSocket(group.getConsensusPort(follower), 16, InetAddress.getLoopbackAddress());
      listener.setSoTimeout(30_000);

      // The connections for entries and for heartbeats stay open and unanswered, as after a cut.
      try (Socket _ = listener.accept();
          Socket _ = listener.accept()) {
        listener.close();
        TestGroup.waitUntil(group.start(follower, false)::isVoter);
        group.commit("after the cut");

        group.waitUntilAllApplied("after the cut");
      }
    }
  }

  /** Its restart gate refuses its vote requests, because its log is behind. */
  @Test
  void leaderReplacesStalledConnectionsToARestartedFollowerThatLacksEntries() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      int follower = (group.waitForLeader() + 1) % 3;
      group.stop(follower);
      ServerSocket listener =
          new ServerSocket(group.getConsensusPort(follower), 16, InetAddress.getLoopbackAddress());
      listener.setSoTimeout(30_000);

      try (Socket _ = listener.accept();
          Socket _ = listener.accept()) {
        listener.close();
        group.commit("during the cut");

        TestGroup.waitUntil(group.start(follower, false)::isVoter);
        group.waitUntilAllApplied("during the cut");
      }
    }
  }

  /** Ratis retains each attempt's chunks for 3 s, so frequent attempts exhaust the heap. */
  @Test
  void leaderDoesNotRepeatARefusedSnapshotWithEveryHeartbeat() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, 16)) {
      int followerIndex = (group.waitForLeader() + 1) % 3;
      group.stop(followerIndex);
      IntStream.range(0, 100).forEach(number -> group.commit("entry " + number));

      try (var follower = new SnapshotRefusingFollower(group.getConsensusPort(followerIndex))) {
        TestGroup.waitUntil(() -> follower.snapshotCount.get() > 0);
        int heartbeatCount = follower.heartbeatCount.get();
        TestGroup.waitUntil(() -> follower.heartbeatCount.get() >= heartbeatCount + 10);

        assertThat(follower.snapshotCount.get()).isLessThan(5);
      }
      group.start(followerIndex, false);
      group.waitUntilAllApplied("entry 99");
    }
  }

  @Test
  void followerTakesOverFromALeaderThatSendsHeartbeats() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      group.commit("first");
      group.waitUntilAllApplied("first");
      group.waitUntilAllVote();
      int leader = group.waitForLeader();

      TestGroup.waitUntil(
          () -> {
            group.getNode((leader + 1) % 3).log.startElection();
            return group.waitForLeader() != leader;
          });

      group.commit("second");
      group.waitUntilAllApplied("second");
    }
  }

  @Test
  void reportsTheLossOfLeadershipWhenItStops() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
      TestGroup.Node leader = group.getNode(group.waitForLeader());

      leader.log.close();

      waitUntil(() -> !leader.isLeading());
    }
  }

  @Test
  void requestedSnapshotIsTakenBeforeTheInterval() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
      group.commit("first");
      group.getNode(0).log.requestSnapshot();
      group.commit("second");
      group.stop(0);

      TestGroup.Node restarted = group.start(0, false);
      group.commit("third");

      assertThat(restarted.snapshotRestored).isTrue();
      assertThat(restarted.values).containsExactly("first", "second", "third");
    }
  }

  @Test
  void entryThatFailsIsFollowedByNoEntryAndNoSnapshot() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
      group.commit("first");
      TestGroup.Node node = group.getNode(0);
      node.append(TestGroup.UNREADABLE_VALUE);
      waitUntil(node.fatalError::isDone);

      node.log.requestSnapshot();
      node.append("later");
      waitUntil(() -> node.fatalErrorCount.get() > 1 || node.values.contains("later"));

      assertThat(node.values).containsExactly("first");
    }
    assertThat(CommittedLog.readFirstInput(root.resolve("member-0"))).asString().isEqualTo("first");
  }

  @Test
  void failsWhenItCannotWriteASnapshot() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, 16);
        Stream<Path> paths = Files.walk(group.getDirectory(0))) {
      Path snapshotDirectory = paths.filter(path -> path.endsWith("sm")).findFirst().orElseThrow();
      Files.delete(snapshotDirectory);
      Files.createFile(snapshotDirectory);

      for (int index = 0; index < 20; index++) {
        group.commit("entry-" + index);
      }

      waitUntil(group.getNode(0).fatalError::isDone);
    }
  }

  @Test
  void neverAppliesAnEntryOfALeaderWithoutAMajority() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      group.commit("first");
      int leader = group.waitForLeader();
      group.stop((leader + 1) % 3);
      group.stop((leader + 2) % 3);

      AtomicBoolean failed = group.getNode(leader).append("barrier");

      waitUntil(() -> failed.get() && !group.getNode(leader).isLeading());
      assertThat(group.getNode(leader).values).doesNotContain("barrier");
    }
  }

  @Test
  void oldDiskCannotElectALeaderThatLacksACommittedEntry() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      group.commit("first");
      group.waitUntilAllApplied("first");
      int holder = group.waitForLeader();
      int restored = (holder + 1) % 3;
      int lagging = (holder + 2) % 3;
      group.stop(lagging);
      copyDirectory(group.getDirectory(restored), root.resolve("copy"));
      group.commit("acknowledged");
      group.stop(restored);
      group.stop(holder);
      FileUtils.deleteFully(group.getDirectory(restored));
      Files.move(root.resolve("copy"), group.getDirectory(restored));

      // The two form a majority, and neither has the entry. The lagging disk really is current.
      group.start(lagging, true);
      group.start(restored, false);
      await().during(ELECTION_WINDOW).until(() -> group.findLeaderIndex() < 0);

      group.start(holder, false);
      group.commit("later");
      group.waitUntilAllApplied("later");
      assertThat(group.getNode(restored).values)
          .containsSubsequence("first", "acknowledged", "later");
    }
  }

  @Test
  void oldDiskCatchesUpUnderALeaderThatRemembersItsNewerLog() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      group.commit("first");
      int follower = (group.waitForLeader() + 1) % 3;
      copyDirectory(group.getDirectory(follower), root.resolve("copy"));
      IntStream.range(0, 20).forEach(number -> group.commit("entry " + number));
      group.waitUntilAllApplied("entry 19");
      group.stop(follower);
      FileUtils.deleteFully(group.getDirectory(follower));
      Files.move(root.resolve("copy"), group.getDirectory(follower));

      group.start(follower, false);
      group.commit("last");

      group.waitUntilAllApplied("last");
      assertThat(group.getNode(follower).values).contains("first", "entry 0", "entry 19");
    }
  }

  @Test
  void followerCatchesUpAfterItsNextIndexChangedWhileARequestWasBuilt() throws Exception {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      // The assertion skips the entry that follows the snapshot.
      IntStream.range(0, 3).forEach(number -> group.commit("entry " + number));
      group.waitUntilAllApplied("entry 2");
      LogAppender appender = findAppender(group.getNode(group.waitForLeader()).log);
      FollowerInfo follower = appender.getFollower();
      AtomicBoolean changed = new AtomicBoolean();
      // Ratis reads the snapshot index between its two reads of the next index.
      Field field = follower.getClass().getDeclaredField("snapshotIndex");
      field.setAccessible(true);
      field.set(
          follower,
          new RaftLogIndex("snapshotIndex", follower.getSnapshotIndex()) {
            @Override
            public long get() {
              if (Stream.of(new Throwable().getStackTrace())
                      .anyMatch(frame -> frame.getMethodName().equals("newAppendEntriesRequest"))
                  && !changed.getAndSet(true)) {
                follower.setNextIndex(follower.getNextIndex() - 1);
              }
              return super.get();
            }
          });

      group.commit("next");
      waitUntil(changed::get);
      group.commit("last");

      group.waitUntilAllApplied("last");
    }
  }

  @Test
  void followerCatchesUpWhoseLastEntryIsTheLastThatTheLeaderPurged() throws Exception {
    try (TestGroup group = new TestGroup(root, 3, 32)) {
      IntStream.range(0, 24).forEach(number -> group.commit("old " + number));
      group.waitUntilAllApplied("old 23");
      int stopped = group.waitForLeader();
      group.stop(stopped);
      // A new term starts a new segment, and the snapshot purges all earlier ones.
      IntStream.range(0, 10).forEach(number -> group.commit("new " + number));
      LogAppender appender = findAppender(group.getNode(group.waitForLeader()).log);
      waitUntil(() -> appender.getRaftLog().getStartIndex() > 0);

      group.start(stopped, false);

      group.waitUntilAllApplied("new 9");
    }
  }

  /** A purge can remove the first entry of a request, or a later one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void followerCatchesUpAfterAnEntryWasMissingWhileARequestWasBuilt(int bufferedEntryCount)
      throws Exception {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      group.commit("first");
      group.waitUntilAllApplied("first");
      LogAppender appender = findAppender(group.getNode(group.waitForLeader()).log);
      AtomicBoolean failed = new AtomicBoolean();
      Field field = LogAppenderBase.class.getDeclaredField("buffer");
      field.setAccessible(true);
      field.set(
          appender,
          new DataQueue<EntryWithData>(
              "buffer", SizeInBytes.ONE_MB, 0, EntryWithData::getSerializedSize) {
            @Override
            public boolean offer(EntryWithData entry) {
              if (failed.getAndSet(true)) {
                return super.offer(entry);
              }
              if (bufferedEntryCount > 0) {
                super.offer(entry);
              }
              throw ExceptionUtils.throwAsUncheckedException(
                  new RaftLogIOException("Log entry not found"));
            }
          });

      group.commit("next");
      waitUntil(failed::get);
      group.commit("last");

      group.waitUntilAllApplied("last");
    }
  }

  @Test
  void operatorCanVouchForDisksWhenAVoterIsGone() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      group.commit("first");
      group.waitUntilAllApplied("first");
      for (int index = 0; index < 3; index++) {
        group.stop(index);
      }

      group.start(0, true);
      group.start(1, true);
      group.commit("second");

      group.waitUntilAllApplied("second");
      assertThat(group.getNode(0).values).containsSubsequence("first", "second");
    }
  }

  @Test
  void lostDiskRejoinsUnderANewIdFromASnapshotAndCountsInTheMajority() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, 16)) {
      IntStream.range(0, 60).forEach(number -> group.commit("entry " + number));
      int leader = group.waitForLeader();
      int replaced = (leader + 1) % 3;
      byte[] oldIdentity = Files.readAllBytes(group.getDirectory(replaced).resolve("identity"));
      group.stop(replaced);
      FileUtils.deleteFully(group.getDirectory(replaced));

      TestGroup.Node replacement = group.start(replaced, false);
      group.waitUntilAllVote();
      group.commit("after the replacement");
      group.stop(leader);
      group.commit("with the new voter");

      group.waitUntilAllApplied("with the new voter");
      assertThat(replacement.values).contains("entry 0", "entry 59");
      assertThat(replacement.snapshotRestored).isTrue();
      assertThat(Files.readAllBytes(group.getDirectory(replaced).resolve("identity")))
          .isNotEqualTo(oldIdentity);
    }
  }

  /** A node that lags cannot witness, so it must not tell an operator that it is ready. */
  @Test
  void restartedMemberIsAVoterOnlyOnceItHasAppliedTheLog() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      int follower = (group.waitForLeader() + 1) % 3;
      group.stop(follower);
      IntStream.range(0, 8).forEach(number -> group.commit(number + "x".repeat(4 << 20)));
      group.commit("last");

      TestGroup.Node restarted = group.start(follower, false);
      TestGroup.waitUntil(restarted::isVoter);

      restarted.isVoter(); // Passes the loop tasks that were queued before.
      assertThat(restarted.values.contains("last")).isTrue();
    }
  }

  @Test
  void restartsAfterOneDiskWasLostWhileAllMembersWereDown() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      group.commit("first");
      int leader = group.waitForLeader();
      for (int index = 0; index < 3; index++) {
        group.stop(index);
      }
      FileUtils.deleteFully(group.getDirectory(leader));

      for (int index = 0; index < 3; index++) {
        group.start(index, false);
      }

      group.waitUntilAllVote();
      group.waitUntilAllApplied("first");
      assertThat(group.getNode(leader).values).startsWith("first");
    }
  }

  @Test
  void purgesTheLogWhileAFollowerIsDownAndSendsItASnapshot() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, 16)) {
      int follower = (group.waitForLeader() + 1) % 3;
      group.stop(follower);
      IntStream.range(0, 120).forEach(number -> group.commit("entry " + number));
      Path leaderDirectory = group.getDirectory(group.waitForLeader());
      waitUntil(() -> findFiles(leaderDirectory, "log_(inprogress_0|0-.*)").isEmpty());
      waitUntil(() -> findFiles(leaderDirectory, "snapshot\\.[0-9_]+").size() <= 2);

      TestGroup.Node restarted = group.start(follower, false);

      group.waitUntilAllApplied("entry 119");
      assertThat(restarted.snapshotRestored).isTrue();
      assertThat(restarted.values).contains("entry 0");

      group.stop(follower);
      group.start(follower, false);
      group.commit("last");
      group.waitUntilAllApplied("last");
      assertThat(group.getNode(follower).values).contains("entry 0", "entry 119");
    }
  }

  @Test
  void growsFromOneMemberToThree() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
      group.commit("first");
      int second = group.addAddress();
      int third = group.addAddress();

      group.start(second, false);
      group.start(third, false);
      group.waitUntilAllVote();
      group.commit("second");
      group.waitUntilAllApplied("second");
      assertThat(group.getNode(0).log.getVoterAddresses()).hasSize(3);
      group.stop(0);
      group.commit("third");

      group.waitUntilAllApplied("third");
      assertThat(group.getNode(third).values).containsSubsequence("first", "second", "third");
    }
  }

  @Test
  void copyOfTheFounderFromBeforeTheGrowthNeverLeads() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
      group.commit("first");
      Path copy = root.resolve("copy");
      copyDirectory(group.getDirectory(0), copy);
      int second = group.addAddress();
      int third = group.addAddress();
      group.start(second, false);
      group.start(third, false);
      group.waitUntilAllVote();
      group.commit("second");
      for (int index = 0; index < 3; index++) {
        group.stop(index);
      }
      Files.move(group.getDirectory(0), root.resolve("lost"));
      Files.move(copy, group.getDirectory(0));

      TestGroup.Node restored = group.start(0, false);
      TestGroup.waitUntil(() -> restored.values.contains("first"));
      group.start(second, false);
      group.start(third, false);
      TestGroup.waitUntil(() -> restored.isLeading() || restored.fatalError.isDone());

      assertThat(restored.isLeading()).isFalse();
      assertThat(restored.fatalError.join()).hasMessageContaining("is an old copy");
      group.stop(0);
      MemberDirectory.quarantine(group.getDirectory(0));
      group.start(0, false);
      group.waitUntilAllApplied("second");
    }
  }

  @Test
  void copyOfTheFounderOfTwoVotersStopsAndNamesTheRemedy() throws IOException {
    assertThatCopyOfTheFounderStops(2);
  }

  @Test
  void copyOfTheFounderThatListsOnlyItselfIsStoppedByTheSecondVoter() throws IOException {
    assertThatCopyOfTheFounderStops(1);
  }

  private void assertThatCopyOfTheFounderStops(int addressCount) throws IOException {
    try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
      group.commit("first");
      copyDirectory(group.getDirectory(0), root.resolve("copy"));
      group.start(group.addAddress(), false);
      group.waitUntilAllVote();
      // The final list of voters follows the commit of the joint one.
      group.commit("second");
      group.commit("third");
      group.stop(0);
      FileUtils.deleteFully(group.getDirectory(0));
      Files.move(root.resolve("copy"), group.getDirectory(0));

      TestGroup.Node restored = group.start(0, false, addressCount);

      waitUntil(restored.fatalError::isDone);
      assertThat(restored.fatalError.join()).hasMessageContainingAll("is an old copy", "salvage");
      assertThat(DiskFailures.isDamage(restored.fatalError.join())).isFalse();
    }
  }

  @Test
  void twoOldDisksOfFiveDoNotConfirmEachOther() throws IOException {
    try (TestGroup group = new TestGroup(root, 5, NO_SNAPSHOTS)) {
      group.commit("first");
      group.waitUntilAllApplied("first");
      group.stop(3);
      group.stop(4);
      for (int index : List.of(1, 2)) {
        copyDirectory(group.getDirectory(index), root.resolve("copy-" + index));
      }
      group.commit("acknowledged");
      group.stop(0);
      for (int index : List.of(1, 2)) {
        group.stop(index);
        FileUtils.deleteFully(group.getDirectory(index));
        Files.move(root.resolve("copy-" + index), group.getDirectory(index));
      }

      // The lagging disks really are current.
      for (int index = 1; index < 5; index++) {
        group.start(index, index >= 3);
      }
      await()
          .during(ELECTION_WINDOW.plusNanos(RestartGate.SETTLING_NANOS))
          .atMost(Duration.ofSeconds(20))
          .until(() -> group.findLeaderIndex() < 0);

      group.start(0, false);
      group.waitUntilAllApplied("acknowledged");
    }
  }

  @Test
  void growsAfterTheFounderCrashedBeforeItSavedTheSecondVoter() throws Exception {
    try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
      group.commit("first");
      CompletableFuture<Void> released = new CompletableFuture<>();
      stallLogWrites(group.getNode(0).log, released);
      int second = group.addAddress();
      try {

        TestGroup.Node added = group.start(second, false);
        waitUntil(() -> added.log.getVoterAddresses().size() == 2);
        group.stop(second);
        copyDirectory(group.getDirectory(0), root.resolve("crashed"));
      } finally {
        released.complete(null);
      }
      group.stop(0);
      FileUtils.deleteFully(group.getDirectory(0));
      Files.move(root.resolve("crashed"), group.getDirectory(0));

      group.start(second, false);
      group.start(0, false);
      group.commit("second");

      group.waitUntilAllVote();
      group.waitUntilAllApplied("second");
      assertThat(group.getNode(second).values).containsSubsequence("first", "second");
    }
  }

  @Test
  void growsIfTheFounderIsRestartedWithTheLongerListFirst() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
      group.commit("first");
      group.stop(0);
      group.addAddress();
      group.addAddress();

      for (int index = 0; index < 3; index++) {
        group.start(index, false);
      }

      group.waitUntilAllVote();
      group.waitUntilAllApplied("first");
      assertThat(group.getNode(0).log.getVoterAddresses()).hasSize(3);
    }
  }

  @Test
  void stopsOnACorruptSnapshot() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, 16)) {
      IntStream.range(0, 20).forEach(number -> group.commit("entry " + number));
      group.stop(0);
      for (Path file : findFiles(group.getDirectory(0), "snapshot\\.[0-9_]+")) {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
      }

      TestGroup.Node restarted = group.start(0, false);

      waitUntil(restarted.fatalError::isDone);
      assertThat(restarted.fatalError.join()).hasStackTraceContaining("is corrupt");
    }
  }

  @Test
  void restoresASnapshotWhoseDigestFileIsDamaged() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, 16)) {
      IntStream.range(0, 20).forEach(number -> group.commit("entry " + number));
      group.stop(0);
      List<Path> digestFiles = findFiles(group.getDirectory(0), "snapshot.*md5");
      assertThat(digestFiles).isNotEmpty();
      for (Path file : digestFiles) {
        byte[] content = Files.readAllBytes(file);
        content[content.length - 3] ^= 2;
        Files.write(file, content);
      }

      TestGroup.Node restarted = group.start(0, false);
      group.commit("last");

      assertThat(restarted.snapshotRestored).isTrue();
      assertThat(restarted.values).contains("entry 0", "entry 19");
    }
  }

  @Test
  void commitsAnEntryOfTheMaximumLength() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      String large = "x".repeat(ConsensusLog.MAX_ENTRY_BYTES);

      group.commit(large);
      group.commit("next");

      group.waitUntilAllApplied("next");
      assertThat(group.getNode(0).values.getFirst().length()).isEqualTo(large.length());
    }
  }

  private static RaftServer.Division getDivision(RatisLog log) throws ReflectiveOperationException {
    return (RaftServer.Division) readField(readField(log, "group"), "division");
  }

  private static LogAppender findAppender(RatisLog log) throws ReflectiveOperationException {
    Object role = readField(getDivision(log), "role");
    Object leaderState = ((AtomicReference<?>) readField(role, "leaderState")).get();
    return (LogAppender) ((Iterable<?>) readField(leaderState, "senders")).iterator().next();
  }

  /** Ratis asks the state machine to flush before it writes its buffer to the file. */
  private static void stallLogWrites(RatisLog log, CompletableFuture<Void> released)
      throws ReflectiveOperationException {
    RaftServer.Division division = getDivision(log);
    Object worker = readField(division.getRaftLog(), "fileLogWorker");
    Field field = worker.getClass().getDeclaredField("stateMachine");
    field.setAccessible(true);
    field.set(
        worker,
        Reflection.newProxy(
            StateMachine.class,
            (_, method, arguments) -> {
              released.join();
              return method.invoke(division.getStateMachine(), arguments);
            }));
  }

  private static Object readField(Object target, String name) throws ReflectiveOperationException {
    Field field = target.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(target);
  }

  private static List<Path> findFiles(Path directory, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.getFileName().toString().matches(namePattern)).toList();
    } catch (UncheckedIOException deletedMeanwhile) {
      return findFiles(directory, namePattern);
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    // The member is running, so its bounds must be copied before its log, which only grows.
    // A .tmp file can be renamed between the listing and its copy.
    for (Path path : findFiles(source, "(?!in_use.lock|.*[.]tmp).*").stream().sorted().toList()) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }
}
