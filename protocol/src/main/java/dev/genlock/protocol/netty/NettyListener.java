package dev.genlock.protocol.netty;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.VersionRange;
import dev.genlock.protocol.security.Authenticator;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns a bound port and the connections that it accepted, which it assigns to loops in turn. */
final class NettyListener extends ChannelInboundHandlerAdapter implements Network.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(NettyListener.class);
  private static final int BACKLOG = 4096;
  private static final long ACCEPT_BACKOFF_NANOS = 1_000_000_000L;
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  /**
   * Who may connect to a port.
   *
   * @param tls null for a port without TLS, which trusts every peer
   */
  record Policy(
      @Nullable SslContext tls,
      Authenticator authenticator,
      PortBudget budget,
      VersionRange wireVersions) {}

  private final Channel serverChannel;
  private final Policy policy;
  private final List<NettyEventLoop> loops;
  private final Function<Connection, FrameHandler> createHandler;
  private final ChannelGroup acceptedChannels =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);
  private int nextLoopIndex;
  private boolean atConnectionLimit;

  private NettyListener(
      Channel serverChannel,
      Policy policy,
      List<NettyEventLoop> loops,
      Function<Connection, FrameHandler> createHandler) {
    this.serverChannel = serverChannel;
    this.policy = policy;
    this.loops = loops;
    this.createHandler = createHandler;
  }

  static NettyListener bind(
      Channel serverChannel,
      Address address,
      Policy policy,
      List<NettyEventLoop> loops,
      Function<Connection, FrameHandler> createHandler) {
    NettyListener listener = new NettyListener(serverChannel, policy, loops, createHandler);
    serverChannel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    serverChannel.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    // A busy loop that accepts few connections per pass finds only ones that have timed out.
    // With epoll, the guess whether more data is ready would end the pass after one connection.
    serverChannel
        .config()
        .setRecvByteBufAllocator(
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(BACKLOG));
    serverChannel.pipeline().addLast(listener);
    ChannelFuture result =
        loops.get(0).getExecutor().register(serverChannel).awaitUninterruptibly();
    if (result.isSuccess()) {
      result =
          serverChannel
              .bind(new InetSocketAddress(address.host(), address.port()))
              .awaitUninterruptibly();
    }
    if (!result.isSuccess()) {
      listener.close();
      throw new GenlockException(
          ErrorCode.UNAVAILABLE, "cannot listen on " + address + ": " + result.cause());
    }
    return listener;
  }

  int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = NettyNetwork.configureChannel((Channel) message);
    boolean admitted = policy.budget.tryAddConnection();
    if (!admitted && !atConnectionLimit) {
      LOG.warn(
          "refusing connections to {}: the limit is {}",
          serverChannel.localAddress(),
          policy.budget.getMaxConnectionCount());
    }
    atConnectionLimit = !admitted;
    if (!admitted) {
      channel.unsafe().closeForcibly();
      return;
    }
    channel.closeFuture().addListener(closed -> policy.budget.removeConnection());
    NettyEventLoop loop = loops.get(nextLoopIndex);
    nextLoopIndex = (nextLoopIndex + 1) % loops.size();
    String peer = String.valueOf(channel.remoteAddress());
    NettyConnection connection =
        NettyConnection.createAccepted(
            loop, peer, policy.wireVersions, policy.budget, createHandler);
    if (policy.tls == null) {
      connection.setPrincipal(Principal.TRUSTED);
    } else {
      channel
          .pipeline()
          .addLast(
              policy.tls.newHandler(channel.alloc()),
              new Handshake.Server(connection, policy.authenticator));
    }
    channel.pipeline().addLast(connection);
    if (loop.getExecutor().register(channel).cause() == null) {
      acceptedChannels.add(channel);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    // Without the pause, a process that is out of file descriptors would spin on accept.
    LOG.warn("cannot accept on {}: {}", serverChannel.localAddress(), error.toString());
    serverChannel.config().setAutoRead(false);
    loops.get(0).schedule(ACCEPT_BACKOFF_NANOS, () -> serverChannel.config().setAutoRead(true));
  }

  @Override
  public void close() {
    if (loops.get(0).getExecutor().isShuttingDown()) {
      return;
    }
    ChannelFuture serverClosed = serverChannel.close();
    var acceptedClosed = acceptedChannels.close();
    if (loops.stream().noneMatch(NettyEventLoop::isCurrentThread)) {
      serverClosed.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      acceptedClosed.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }
}
