package dev.genlock.registry.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.genlock.protocol.process.LogBounds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Delays single steps of an election, as a lack of CPU does. */
@Isolated("Injected code runs in every Ratis server of the process")
@Tag("slow")
class StarvedElectionTest {
  private static final String BEFORE_APPEND = "RaftServerImpl.appendEntries";
  private static final String AFTER_APPEND = BEFORE_APPEND + ".logComplete";

  @TempDir Path root;

  @Test
  void leaderBecomesReadyAfterTheRepliesToItsFirstEntryWereLost() throws IOException {
    Set<Object> failedIds = ConcurrentHashMap.newKeySet();
    Set<Thread> failingThreads = ConcurrentHashMap.newKeySet();
    CodeInjectionForTesting.put(
        BEFORE_APPEND,
        (id, _, arguments) ->
            ((AppendEntriesRequestProto) arguments[arguments.length - 1]).getEntriesCount() > 0
                && failedIds.add(id)
                && failingThreads.add(Thread.currentThread()));
    CodeInjectionForTesting.put(
        AFTER_APPEND,
        (_, _, _) -> {
          if (failingThreads.remove(Thread.currentThread())) {
            long timeoutMillis =
                RaftServerConfigKeys.Rpc.REQUEST_TIMEOUT_DEFAULT.toLong(TimeUnit.MILLISECONDS);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(timeoutMillis + 1000));
            throw new IllegalStateException("the reply is lost");
          }
          return true;
        });
    try (TestGroup group = new TestGroup(root, 3, RatisLog.DEFAULT_SNAPSHOT_INTERVAL)) {
      group.commit("first");

      assertThat(failedIds).hasSizeGreaterThanOrEqualTo(2);
    } finally {
      CodeInjectionForTesting.remove(BEFORE_APPEND);
      CodeInjectionForTesting.remove(AFTER_APPEND);
    }
  }

  @Test
  void termThatIsAboutToBeSavedIsNoDiskFailure() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, RatisLog.DEFAULT_SNAPSHOT_INTERVAL)) {
      TestGroup.Node node = group.getNode(0);
      FieldSupport fields = FieldSupport.extraction();
      Object division = fields.fieldValue("group.division", Object.class, node.log);
      AtomicLong term = fields.fieldValue("state.currentTerm", AtomicLong.class, division);

      synchronized (division) {
        term.incrementAndGet();
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(4 * LogBounds.SYNC_INTERVAL_MILLIS));
        term.decrementAndGet();
      }

      assertThat(node.fatalError).isNotDone();
    }
  }

  /** A candidate saves its term without the lock under which it votes for another candidate. */
  @Test
  void delayedSaveOfACandidateDoesNotEraseALaterVote() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, RatisLog.DEFAULT_SNAPSHOT_INTERVAL)) {
      RaftLog log =
          FieldSupport.extraction()
              .fieldValue("group.division", RaftServer.Division.class, group.getNode(0).log)
              .getRaftLog();
      RaftStorageMetadata ownVote = log.loadMetadata();
      RaftStorageMetadata laterVote =
          RaftStorageMetadata.valueOf(ownVote.getTerm() + 1, RaftPeerId.valueOf("other"));
      log.persistMetadata(laterVote);

      log.persistMetadata(ownVote);
      assertThat(log.loadMetadata()).isEqualTo(laterVote);
      log.persistMetadata(RaftStorageMetadata.valueOf(laterVote.getTerm(), null));
      assertThat(log.loadMetadata()).isEqualTo(laterVote);
    }
  }
}
