package dev.genlock.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.registry.catalog.ReplicatedCatalog;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.PackedValue;
import dev.genlock.registry.catalog.state.StoredManifest;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.host.CatalogCommand;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.state.LogEntry;
import dev.genlock.registry.testing.ManualLoop;
import dev.genlock.registry.testing.StoreClock;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** Two nodes that both believe that they lead, on a log whose order each test chooses. */
class TransactionQueueTest {
  private static final Address ADDRESS = new Address("registry", 1);
  private static final int THREE_PARTS_BYTES = 9 << 20;

  private final ManualLoop loop = new ManualLoop();
  private final CatalogCommand slowCommand =
      (_, _, _) -> {
        loop.pauseForMillis(20);
        return new byte[0];
      };
  private final Member first = new Member();
  private final Member second = new Member();
  private final List<Member> members = new ArrayList<>(List.of(first, second));

  TransactionQueueTest() {
    members.forEach(member -> StoreClock.sendReading(member.node, loop));
    members.forEach(member -> member.node.onLeaderChanged(ADDRESS));
    members.forEach(this::commitAll);
  }

  @Test
  void commandsThatWaitShareTheNextTransactionAndSeeEachOther() {
    var replies = new ArrayList<>(List.of(first.allocateId(0)));
    replies.add(first.allocateId(0));
    replies.add(first.allocateId(0));
    assertThat(first.appended).hasSize(1);
    assertThat(first.getLastId()).as("the state before the commit").isZero();
    long epoch = first.node.getImage().epoch();

    assertThat(commitAll(first)).isEqualTo(2);

    assertThat(replies).map(reply -> reply.getNow(null)).containsExactly(1, 2, 3);
    assertThat(second.node.getImage().epoch()).isEqualTo(epoch + 3);
    assertEqualStates(3);
  }

  @Test
  void transactionThatIsCommittedTwiceIsAppliedOnce() {
    first.allocateId(0);
    byte[] entry = first.appended.getFirst();
    commitAll(first);
    first.allocateId(0);
    commitAll(first);

    commit(entry);

    assertEqualStates(2);
  }

  @Test
  void commandIsExecutedAgainIfAnotherTransactionCommitsFirst() {
    var overtaken = first.allocateId(0);
    var overtaking = second.allocateId(0);

    commitAll(second);
    commitAll(first);

    assertThat(overtaking).isCompletedWithValue(1);
    assertThat(overtaken).isCompletedWithValue(2);
    assertEqualStates(2);
  }

  @Test
  void refusalOnAnOutdatedStateIsNotReported() {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    first.host.submit(
        (host, _, _) -> {
          if (host.getCatalogTables().state().lastTableId() == 0) {
            throw new GenlockException(ErrorCode.NOT_FOUND, "no id was allocated");
          }
          return new byte[0];
        },
        reply::complete,
        reply::completeExceptionally);
    second.allocateId(0);

    commitAll(second);
    commitAll(first);

    assertThat(reply).isCompleted();
  }

  @Test
  void lostEntryIsAppendedAgainUntilTheTimeout() {
    var reply = first.allocateId(0);
    first.appended.clear();
    loop.runForMillis(1000);
    commitAll(first);
    assertThat(reply).isCompletedWithValue(1);

    var unconfirmed = first.allocateId(0);
    loop.runForMillis(5000);
    assertOutcomeUnknown(unconfirmed);
    var next = first.allocateId(0);
    commitAll(first);

    assertThat(next).isCompletedWithValue(3);
    assertEqualStates(3);
  }

  @Test
  void transactionInsideAnInstalledSnapshotIsNotExecutedAgain() {
    var reply = first.allocateId(0);
    byte[] entry = first.appended.removeFirst();
    second.node.apply(entry);

    first.node.decodeSnapshot(second.node.captureSnapshot().get()).run();
    commit(entry);
    commitAll(first);

    assertOutcomeUnknown(reply);
    assertEqualStates(1);
  }

  @Test
  void largeTransactionCommitsWithItsLastPartAndDelaysNoBarrier() {
    var reply = first.allocateId(THREE_PARTS_BYTES);
    byte[] firstPart = first.appended.removeFirst();
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    first.host.runAfterBarrier(() -> passed.complete(true), passed::completeExceptionally);
    loop.runForMillis(1);
    commit(firstPart);
    commit(first.appended.removeFirst());
    assertThat(passed).isCompleted();
    byte[] secondPart = first.appended.removeFirst();
    commit(secondPart);
    commit(firstPart);
    commit(secondPart);
    assertEqualStates(0);
    Member restarted = new Member();
    restarted.node.decodeSnapshot(second.node.captureSnapshot().get()).run();
    members.add(restarted);

    assertThat(commitAll(first)).isEqualTo(1);

    assertThat(reply).isCompletedWithValue(1);
    assertEqualStates(1);
  }

  @Test
  void partsOfTwoTransactionsAreNeverJoined() {
    var replaced = first.allocateId(THREE_PARTS_BYTES);
    var replacing = second.allocateId(THREE_PARTS_BYTES + 1);
    commit(first.appended.removeFirst());
    commit(second.appended.removeFirst());

    commitAll(first);
    commitAll(second);

    assertOutcomeUnknown(replaced);
    assertThat(replacing).isCompletedWithValue(1);
    assertEqualStates(1);
  }

  @Test
  void lossOfLeadershipFailsTheWaitingCommands() {
    var replies = List.of(first.allocateId(0), first.allocateId(0));

    first.node.onLeaderChanged(null);
    commitAll(first);

    replies.forEach(TransactionQueueTest::assertOutcomeUnknown);
    assertEqualStates(1);
  }

  @Test
  void slowCommandsDoNotShareATransaction() {
    for (int index = 0; index < 3; index++) {
      first.host.submit(slowCommand, _ -> {}, _ -> {});
    }

    assertThat(commitAll(first)).isEqualTo(3);
  }

  @Test
  void commandThatIsOvertakenDuringItsExecutionIsExecutedAgain() {
    ArrayDeque<Runnable> workerTasks = new ArrayDeque<>();
    first.worker = workerTasks::add;
    var overtaken = first.allocateId(0);
    first.worker = loop::execute;
    second.allocateId(0);
    commitAll(second);

    workerTasks.removeFirst().run();

    assertThat(commitAll(first)).isEqualTo(1);
    assertThat(overtaken).isCompletedWithValue(2);
    assertEqualStates(2);
  }

  @Test
  void executionThatOutlastsTheLeadershipAppendsAndQueuesNothing() {
    ArrayDeque<Runnable> workerTasks = new ArrayDeque<>();
    first.worker = workerTasks::add;
    List<GenlockException> failures = new ArrayList<>();
    first.host.submit(slowCommand, _ -> {}, failures::add);
    var unexecuted = first.allocateId(0);
    first.worker = loop::execute;

    first.node.onLeaderChanged(null);
    workerTasks.removeFirst().run();
    loop.runForMillis(1);
    first.node.onLeaderChanged(ADDRESS);

    assertThat(commitAll(first)).as("only the transaction of the takeover").isEqualTo(1);
    assertThat(failures).hasSize(1);
    assertOutcomeUnknown(unexecuted);
    assertEqualStates(0);
  }

  @Test
  void commandsThatASlowOneDefersKeepTheirOrder() {
    ArrayDeque<Runnable> workerTasks = new ArrayDeque<>();
    first.worker = workerTasks::add;
    first.host.submit(slowCommand, _ -> {}, _ -> {});
    var deferred = first.allocateId(0);
    var later = first.allocateId(0);
    first.worker = loop::execute;

    workerTasks.removeFirst().run();

    assertThat(commitAll(first)).isEqualTo(2);
    assertThat(deferred).isCompletedWithValue(1);
    assertThat(later).isCompletedWithValue(2);
  }

  @Test
  void errorOnTheWorkerIsThrownOnTheLoop() {
    ArrayDeque<Runnable> workerTasks = new ArrayDeque<>();
    first.worker = workerTasks::add;
    Error error = new StackOverflowError();
    first.host.submit(
        (_, _, _) -> {
          throw error;
        },
        _ -> {},
        _ -> {});
    loop.runForMillis(1);

    workerTasks.removeFirst().run();

    assertThatThrownBy(() -> loop.runForMillis(1)).isSameAs(error);
  }

  private void commit(byte[] entry) {
    members.forEach(member -> member.node.apply(entry));
    loop.runForMillis(1);
  }

  /** Returns the number of entries with a part that {@code member} appended until it was idle. */
  private int commitAll(Member member) {
    int partCount = 0;
    loop.runForMillis(100);
    while (!member.appended.isEmpty()) {
      byte[] entry = member.appended.removeFirst();
      partCount += LogEntry.decode(entry).part() == null ? 0 : 1;
      commit(entry);
      loop.runForMillis(100);
    }
    return partCount;
  }

  private void assertEqualStates(int expectedLastId) {
    for (Member member : members) {
      assertThat(member.getLastId()).isEqualTo(expectedLastId);
      assertThat(member.node.captureSnapshot().get()).isEqualTo(first.node.captureSnapshot().get());
    }
  }

  private static void assertOutcomeUnknown(CompletableFuture<Integer> reply) {
    assertThat(reply.exceptionNow()).hasMessageContaining("the outcome is unknown");
  }

  private final class Member {
    final ArrayDeque<byte[]> appended = new ArrayDeque<>();
    Executor worker = loop::execute;
    CatalogHost host;
    final RegistryNode node =
        new RegistryNode(
            new RegistryNodeSettings(ADDRESS, List.of(ADDRESS)),
            loop,
            _ -> task -> worker.execute(task),
            loop::execute,
            null, // A single registry node opens no connections.
            (entry, _) -> appended.add(entry),
            newHost -> {
              host = newHost;
              return new ReplicatedCatalog(newHost);
            });

    int getLastId() {
      return host.getCatalogTables().state().lastTableId();
    }

    /** Submits a command that allocates a table id, raises the epoch, and stores some bytes. */
    CompletableFuture<Integer> allocateId(int storedByteCount) {
      CompletableFuture<byte[]> reply = new CompletableFuture<>();
      host.submit(
          (commandHost, image, timeMicros) -> {
            CatalogTables base = commandHost.getCatalogTables();
            CatalogEditor editor = new CatalogEditor(base.state(), image, timeMicros, 0, false);
            int id = editor.allocateTableId();
            PackedValue bytes = new PackedValue(new byte[storedByteCount]);
            editor.manifests =
                editor.manifests.plus(
                    "m", new StoredManifest("m", bytes, List.of(), 0, false, List.of()));
            image.requireNewEpoch();
            commandHost.setCatalogTables(
                new CatalogTables(
                    editor.toState(),
                    base.replies(),
                    base.writes(),
                    base.auditLog(),
                    base.reservations()));
            return ByteBuffer.allocate(Integer.BYTES).putInt(id).array();
          },
          reply::complete,
          reply::completeExceptionally);
      loop.runForMillis(1);
      return reply.thenApply(bytes -> ByteBuffer.wrap(bytes).getInt());
    }
  }
}
