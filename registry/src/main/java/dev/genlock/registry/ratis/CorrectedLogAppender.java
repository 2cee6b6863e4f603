package dev.genlock.registry.ratis;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.DataQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a leader's log to one follower, with workarounds for the defects of Ratis's appender. */
final class CorrectedLogAppender extends GrpcLogAppender {
  private static final Logger LOGGER = LoggerFactory.getLogger(CorrectedLogAppender.class);
  private static final long APPENDER_RESTART_DELAY_NANOS = 100_000_000L;
  private static final long SNAPSHOT_CHUNK_TIMEOUT_NANOS =
      GrpcConfigKeys.Server.INSTALL_SNAPSHOT_REQUEST_TIMEOUT_DEFAULT.toLong(TimeUnit.NANOSECONDS);

  private final GrpcServicesImpl services;
  private long nextSnapshotNanos = System.nanoTime();
  private boolean needsSnapshot;

  CorrectedLogAppender(
      RaftServer.Division division,
      LeaderState state,
      FollowerInfo follower,
      GrpcServicesImpl services) {
    // The superclass's constructor calls getServerRpc.
    this.services = services;
    super(division, state, follower);
  }

  // Ratis 3.2.2 repeats a refused snapshot at once, but retains the chunks of each
  // attempt until their timeout. That would exhaust the heap.
  @Override
  public @Nullable SnapshotInfo shouldInstallSnapshot() {
    SnapshotInfo snapshot = findNeededSnapshot();
    needsSnapshot = snapshot != null;
    if (snapshot == null) {
      return null;
    }
    if (System.nanoTime() - nextSnapshotNanos < 0) {
      LockSupport.parkNanos(APPENDER_RESTART_DELAY_NANOS);
      return null;
    }
    nextSnapshotNanos = System.nanoTime() + SNAPSHOT_CHUNK_TIMEOUT_NANOS;
    return snapshot;
  }

  @Override
  public AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    if (!heartbeat && !needsSnapshot) {
      repeatUnacknowledgedEntry();
    }
    return super.newAppendEntriesRequest(callId, heartbeat || needsSnapshot);
  }

  // In Ratis 3.2.2 only a later entry replaces a lost reply, but a new leader appends
  // none until its first has committed.
  private void repeatUnacknowledgedEntry() {
    long lastIndex = getRaftLog().getNextIndex() - 1;
    if (!getServer().getInfo().isLeaderReady()
        && !hasPendingDataRequests()
        && getFollower().getNextIndex() > lastIndex
        && getFollower().getMatchIndex() < lastIndex) {
      getFollower().setNextIndex(lastIndex);
    }
  }

  // The superclass casts the server's transport to this class, which the guard's proxy is not.
  @Override
  public GrpcServicesImpl getServerRpc() {
    return services;
  }

  // Ratis 3.2.2 tries to append the first entry of a purged log, although the request
  // must name the term of the entry before it.
  private @Nullable SnapshotInfo findNeededSnapshot() {
    SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
    long nextIndex = getFollower().getNextIndex();
    boolean isPreviousPurged = nextIndex > 0 && nextIndex == getRaftLog().getStartIndex();
    return isPreviousPurged && snapshot != null && snapshot.getIndex() >= nextIndex
        ? snapshot
        : super.shouldInstallSnapshot();
  }

  // Ratis 3.2.2 fails if a reply changes the follower's next index, or a purge removes an
  // entry, while a request is being built. It never restarts a failed appender.
  @Override
  public void run() throws IOException {
    do {
      try {
        super.run();
      } catch (RuntimeException | RaftLogIOException e) {
        LOGGER.warn("Restarting the log appender of {}", getFollower().getName(), e);
        clearEntryBuffer();
        LockSupport.parkNanos(APPENDER_RESTART_DELAY_NANOS);
      }
    } while (isRunning());
  }

  /** Ratis keeps the entries of a request that it failed to build, and then builds no other. */
  private void clearEntryBuffer() {
    try {
      Field buffer = LogAppenderBase.class.getDeclaredField("buffer");
      buffer.setAccessible(true);
      ((DataQueue<?>) buffer.get(this)).clear();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("LogAppenderBase.buffer is not accessible", e);
    }
  }
}
