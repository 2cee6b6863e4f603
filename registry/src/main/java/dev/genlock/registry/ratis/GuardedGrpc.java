package dev.genlock.registry.ratis;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.DataQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gRPC transport of Ratis with an {@link RpcGuard} in both directions. Ratis instantiates it by
 * class name. Dynamic proxies forward the many methods that need no guard.
 */
public final class GuardedGrpc implements RpcType {
  private static final String GUARD_KEY = "genlock.guard";
  private static final Logger LOGGER = LoggerFactory.getLogger(GuardedGrpc.class);
  private static final long APPENDER_RESTART_DELAY_NANOS = 100_000_000L;
  private static final long SNAPSHOT_CHUNK_TIMEOUT_NANOS =
      GrpcConfigKeys.Server.INSTALL_SNAPSHOT_REQUEST_TIMEOUT_DEFAULT.toLong(TimeUnit.NANOSECONDS);

  /** Selects this transport in {@code properties}, and returns the parameters that it needs. */
  static Parameters configure(RaftProperties properties, RpcGuard guard) {
    RaftConfigKeys.Rpc.setType(properties, new GuardedGrpc());
    Parameters parameters = new Parameters();
    parameters.put(GUARD_KEY, guard, RpcGuard.class);
    return parameters;
  }

  @Override
  public String name() {
    return GuardedGrpc.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new Factory(parameters);
  }

  /** Returns {@code server} as the other voters reach it. */
  static RaftServer guardServer(RaftServer server, RpcGuard guard) {
    FollowerCorrections corrections = new FollowerCorrections(server);
    RaftServer corrected =
        createProxy(
            RaftServer.class,
            (_, method, arguments) ->
                switch (getRequest(arguments)) {
                  case AppendEntriesRequestProto append -> corrections.appendEntries(append);
                  case InstallSnapshotRequestProto chunk -> corrections.installSnapshot(chunk);
                  case null, default -> forward(server, method, arguments);
                });
    return createProxy(
        RaftServer.class,
        (_, method, arguments) ->
            switch (getRequest(arguments)) {
              case RequestVoteRequestProto vote -> guard.receiveVoteRequest(server, vote);
              case AppendEntriesRequestProto append -> guard.receiveAppend(corrected, append);
              case InstallSnapshotRequestProto chunk -> guard.receiveSnapshot(corrected, chunk);
              case null, default -> forward(server, method, arguments);
            });
  }

  private static @Nullable Object forward(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object getRequest(Object @Nullable [] arguments) {
    return arguments == null ? null : arguments[0];
  }

  /** Ratis keeps the entries of a request that it failed to build, and then builds no other. */
  private static void clearEntryBuffer(LogAppenderBase appender) {
    try {
      Field buffer = LogAppenderBase.class.getDeclaredField("buffer");
      buffer.setAccessible(true);
      ((DataQueue<?>) buffer.get(appender)).clear();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("LogAppenderBase.buffer is not accessible", e);
    }
  }

  private static final class Factory implements ServerFactory {
    private final GrpcFactory grpc;
    private final RpcGuard guard;
    private volatile @Nullable GrpcServicesImpl services;

    Factory(Parameters parameters) {
      grpc = new GrpcFactory(parameters);
      guard = parameters.getNonNull(GUARD_KEY, RpcGuard.class);
    }

    @Override
    public RpcType getRpcType() {
      return grpc.getRpcType();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      GrpcServicesImpl created =
          (GrpcServicesImpl) grpc.newRaftServerRpc(guardServer(server, guard));
      services = created;
      return createProxy(
          RaftServerRpc.class,
          (_, method, arguments) ->
              getRequest(arguments) instanceof RequestVoteRequestProto vote
                  ? guard.collectVote(server, created, vote)
                  : forward(created, method, arguments));
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState state, FollowerInfo follower) {
      GrpcServicesImpl unguarded = Objects.requireNonNull(services);
      // The appender casts the server's transport to its own class, which the proxy is not.
      LogAppender appender =
          new GrpcLogAppender(division, state, follower) {
            private long nextSnapshotNanos = System.nanoTime();
            private boolean needsSnapshot;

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
              if (!division.getInfo().isLeaderReady()
                  && !hasPendingDataRequests()
                  && follower.getNextIndex() > lastIndex
                  && follower.getMatchIndex() < lastIndex) {
                follower.setNextIndex(lastIndex);
              }
            }

            @Override
            public GrpcServicesImpl getServerRpc() {
              return unguarded;
            }

            // Ratis 3.2.2 tries to append the first entry of a purged log, although the request
            // must
            // name the term of the entry before it.
            private @Nullable SnapshotInfo findNeededSnapshot() {
              SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
              long nextIndex = follower.getNextIndex();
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
                  LOGGER.warn("Restarting the log appender of {}", follower.getName(), e);
                  clearEntryBuffer(this);
                  LockSupport.parkNanos(APPENDER_RESTART_DELAY_NANOS);
                }
              } while (isRunning());
            }
          };
      guard
          .followerChannels()
          .put(
              follower.getId().toByteString(),
              new FollowerChannel(appender, unguarded.getProxies()));
      return appender;
    }
  }
}
