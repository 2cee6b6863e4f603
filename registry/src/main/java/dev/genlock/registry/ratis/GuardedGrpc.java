package dev.genlock.registry.ratis;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Objects;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcFactory;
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
import org.jspecify.annotations.Nullable;

/**
 * The gRPC transport of Ratis with an {@link RpcGuard} in both directions. Ratis instantiates it by
 * class name. Dynamic proxies forward the many methods that need no guard.
 */
public final class GuardedGrpc implements RpcType {
  private static final String GUARD_KEY = "genlock.guard";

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

  static @Nullable Object forward(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object getRequest(Object @Nullable [] arguments) {
    return arguments == null ? null : arguments[0];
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
      LogAppender appender = new CorrectedLogAppender(division, state, follower, unguarded);
      guard
          .followerChannels()
          .put(
              follower.getId().toByteString(),
              new FollowerChannel(appender, unguarded.getProxies()));
      return appender;
    }
  }
}
