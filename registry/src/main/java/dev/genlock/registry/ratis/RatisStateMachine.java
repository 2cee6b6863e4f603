package dev.genlock.registry.ratis;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.consensus.LogListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands committed entries from the Ratis updater thread to a {@link LogListener} on its event loop,
 * and keeps the snapshot files. The loop runs tasks in order, so a snapshot reflects exactly the
 * entries that were handed over before it.
 */
final class RatisStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisStateMachine.class);
  private static final long LOOP_TIMEOUT_SECONDS = 120;
  private static final long WARNING_INTERVAL_NANOS = 30_000_000_000L;

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Map<RaftPeerId, Long> warnedNanos = new ConcurrentHashMap<>();
  private final EventLoop loop;
  private final LogListener listener;
  private final GroupStorage groupStorage;
  private final Consumer<Throwable> onFatalError;

  RatisStateMachine(
      EventLoop loop,
      LogListener listener,
      GroupStorage groupStorage,
      Consumer<Throwable> onFatalError) {
    this.loop = loop;
    this.listener = listener;
    this.groupStorage = groupStorage;
    this.onFatalError = onFatalError;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    rewriteDigests();
    storage.init(raftStorage);
    DirectorySync.force(raftStorage.getStorageDir().getRoot().toPath());
    reinitialize();
  }

  /** Ratis ignores a snapshot whose digest file is damaged. A snapshot has its own checksum. */
  private void rewriteDigests() throws IOException {
    Files.createDirectories(groupStorage.getFiles().getSnapshotDirectory());
    for (GroupFiles.Snapshot snapshot : groupStorage.getFiles().listSnapshots()) {
      MD5FileUtil.computeAndSaveMd5ForFile(snapshot.path().toFile());
    }
  }

  /** Ratis calls this before each chunk of a snapshot that it installs. */
  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot != null) {
      Path file = snapshot.getFile().getPath();
      groupStorage.syncGroupDirectory();
      byte[] state = Checksums.removeChecksum(Files.readAllBytes(file), file);
      runOnLoop(Executors.callable(() -> listener.restoreSnapshot(state)));
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  /** Replaces the appender's own warning, which repeats for every entry. */
  @Override
  public void notifyFollowerSlowness(RoleInfoProto leaderInfo, RaftPeer follower) {
    Long previousNanos = warnedNanos.get(follower.getId());
    if (previousNanos == null || loop.getNanoTime() - previousNanos > WARNING_INTERVAL_NANOS) {
      warnedNanos.put(follower.getId(), loop.getNanoTime());
      LOGGER.warn("The registry voter at {} does not answer", follower.getAddress());
    }
  }

  /** Ratis would otherwise keep running, and leading, with a log that it cannot write. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    onFatalError.accept(cause);
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
    groupStorage.checkVotersSaved(index);
  }

  /** Ratis calls this before it removes the entries from {@code index} on from the files. */
  @Override
  public CompletableFuture<Void> truncate(long index) {
    groupStorage.recordTruncation(index);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
    // The leader counts its own copy, which may be the first entry of a new segment file.
    groupStorage.syncLogDirectory();
    if (transaction.getServerRole() == RaftPeerRole.LEADER) {
      groupStorage.recordAcknowledged(entry.getIndex());
    }
    groupStorage.recordCommitted(entry.getIndex());
    loop.execute(
        () -> {
          try {
            listener.apply(bytes);
          } catch (RuntimeException e) {
            onFatalError.accept(
                new IllegalStateException("cannot apply entry " + entry.getIndex(), e));
          }
        });
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex applied = getLastAppliedTermIndex();
    byte[] state = runOnLoop(listener::takeSnapshot);
    Path file = storage.getSnapshotFile(applied.getTerm(), applied.getIndex()).toPath();
    MD5Hash digest;
    try {
      DirectorySync.writeFile(file, Checksums.addChecksum(state));
      // Ratis deletes only those old snapshots that have a digest file.
      digest = MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
    } catch (IOException e) {
      // Ratis would serialize the state again, on the loop, after every further entry.
      onFatalError.accept(e);
      throw e;
    }
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, digest), applied));
    groupStorage.syncLogDirectory();
    return applied.getIndex();
  }

  private <T> T runOnLoop(Callable<T> task) throws IOException {
    FutureTask<T> future = new FutureTask<>(task);
    loop.execute(future);
    try {
      return future.get(LOOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for the registry's event loop", e);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("cannot take or restore a snapshot", e);
    }
  }
}
