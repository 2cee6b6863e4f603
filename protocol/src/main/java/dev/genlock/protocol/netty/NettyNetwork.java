package dev.genlock.protocol.netty;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.VersionRange;
import dev.genlock.protocol.security.ClientCredentials;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns event loop threads and the TCP connections on them. It uses epoll where the native library
 * loads, and NIO elsewhere. The threads are daemons. Thread-safe.
 */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 3_000;
  private static final int KEEPALIVE_IDLE_SECONDS = 30;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 1;
  private static final int MIN_READ_BYTES = 8 << 10;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(
          NettyConnection.WRITABLE_LIMIT_BYTES / 2, NettyConnection.WRITABLE_LIMIT_BYTES);

  private final boolean useEpoll = Epoll.isAvailable();
  private final List<NettyEventLoop> createdLoops = new CopyOnWriteArrayList<>();
  private final ExecutorService resolver =
      Executors.newCachedThreadPool(new DefaultThreadFactory("genlock-resolver", true));
  private volatile Thread.UncaughtExceptionHandler uncaughtExceptionHandler =
      (thread, error) -> LOG.error("uncaught exception on {}", thread.getName(), error);

  private final VersionRange wireVersions;
  private final long heapBytes;
  private final @Nullable NodeCredentials nodeCredentials;
  private final @Nullable ClientCredentials outboundCredentials;

  /** Null in a client, which has no port for nodes and bounds its requests itself. */
  private volatile @Nullable PortBudget outboundBudget;

  public NettyNetwork() {
    this(null);
  }

  /** Creates a node's network. With {@code credentials}, every connection uses TLS. */
  public NettyNetwork(@Nullable NodeCredentials credentials) {
    this(credentials, Connection.WIRE_VERSIONS);
  }

  NettyNetwork(@Nullable NodeCredentials credentials, VersionRange wireVersions) {
    this(credentials, wireVersions, Runtime.getRuntime().maxMemory());
  }

  NettyNetwork(@Nullable NodeCredentials credentials, VersionRange wireVersions, long heapBytes) {
    this.heapBytes = heapBytes;
    this.wireVersions = wireVersions;
    nodeCredentials = credentials;
    outboundCredentials = credentials == null ? null : credentials.createClientCredentials();
  }

  /** Starts a loop on a new thread, which runs until this network is closed. */
  public EventLoop createLoop(String threadName) {
    NettyEventLoop loop =
        new NettyEventLoop(
            threadName,
            useEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
            (thread, error) -> uncaughtExceptionHandler.uncaughtException(thread, error));
    createdLoops.add(loop);
    return loop;
  }

  /**
   * Replaces the default handler, which logs. It receives whatever a task, a timer or {@link
   * FrameHandler#onClosed} throws, and an {@link Error} from a frame handler. The loop continues.
   */
  public void setUncaughtExceptionHandler(Thread.UncaughtExceptionHandler handler) {
    uncaughtExceptionHandler = handler;
  }

  @Override
  public Network withCredentials(ClientCredentials credentials) {
    // An unreadable file fails here, on the caller's thread.
    credentials.getNettyContext();
    return new Network() {
      @Override
      public Connection connect(Address address, EventLoop loop, FrameHandler handler) {
        return openConnection(address, loop, handler, credentials);
      }

      @Override
      public Listener listen(
          Address address,
          List<EventLoop> loops,
          Function<Connection, FrameHandler> createHandler) {
        return NettyNetwork.this.listen(address, loops, createHandler);
      }
    };
  }

  @Override
  public Connection connect(Address address, EventLoop loop, FrameHandler handler) {
    return openConnection(address, loop, handler, outboundCredentials);
  }

  private Connection openConnection(
      Address address,
      EventLoop loop,
      FrameHandler handler,
      @Nullable ClientCredentials credentials) {
    NettyConnection connection =
        NettyConnection.createOutbound(
            (NettyEventLoop) loop, address.toString(), wireVersions, outboundBudget, handler);
    if (NetUtil.createByteArrayFromIpAddressString(address.host()) != null) {
      openChannel(connection, new InetSocketAddress(address.host(), address.port()), credentials);
    } else {
      // A name lookup blocks, so it must not run on the loop.
      resolver.execute(
          () -> {
            InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
            loop.execute(() -> openChannel(connection, resolved, credentials));
          });
    }
    return connection;
  }

  /** Returns a bootstrap of sockets on {@code loop}, for any protocol. */
  public Bootstrap createBootstrap(EventLoop loop) {
    ChannelFactory<Channel> factory =
        () -> configureChannel(useEpoll ? new EpollSocketChannel() : new NioSocketChannel());
    return new Bootstrap().group(((NettyEventLoop) loop).getExecutor()).channelFactory(factory);
  }

  /** Returns {@code loops} as the group of another Netty server, which must not shut it down. */
  public static EventLoopGroup createGroup(List<EventLoop> loops) {
    Iterator<EventLoop> remainingLoops = loops.iterator();
    return new MultiThreadIoEventLoopGroup(loops.size(), NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory ioHandlerFactory, Object... arguments) {
        return ((NettyEventLoop) remainingLoops.next()).getExecutor();
      }
    };
  }

  private void openChannel(
      NettyConnection connection,
      InetSocketAddress address,
      @Nullable ClientCredentials credentials) {
    if (address.isUnresolved()) {
      connection.closeWithReason("cannot resolve host name " + address.getHostString());
      return;
    }

    ChannelFuture unused =
        createBootstrap(connection.getLoop())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (credentials != null) {
                      channel
                          .pipeline()
                          .addLast(
                              credentials.getNettyContext().newHandler(channel.alloc()),
                              new Handshake.Client(connection, credentials));
                    }
                    channel.pipeline().addLast(connection);
                  }
                })
            .connect(address)
            .addListener(
                result -> {
                  if (!result.isSuccess()) {
                    connection.closeWithReason(String.valueOf(result.cause().getMessage()));
                  }
                });
  }

  /** Applies the settings of connected and accepted sockets. */
  static Channel configureChannel(Channel channel) {
    ChannelConfig config = channel.config();
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    config.setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    if (channel instanceof EpollSocketChannel epollChannel) {
      // A partitioned connection closes and is reopened, instead of waiting out TCP's backoff.
      epollChannel
          .config()
          .setTcpUserTimeout(UNACKNOWLEDGED_TIMEOUT_MILLIS)
          .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
          .setTcpKeepIntvl(KEEPALIVE_INTERVAL_SECONDS);
    }
    config.setAllocator(PooledByteBufAllocator.DEFAULT);
    config.setWriteBufferWaterMark(WATER_MARK);
    // One read per pass, so that a busy connection cannot delay the others on its loop.
    config.setRecvByteBufAllocator(
        new AdaptiveRecvByteBufAllocator(
                MIN_READ_BYTES, MIN_READ_BYTES, NettyConnection.MAX_READ_BYTES)
            .maxMessagesPerRead(1));
    return channel;
  }

  /** With credentials, the port accepts only nodes. */
  @Override
  public Listener listen(
      Address address, List<EventLoop> loops, Function<Connection, FrameHandler> createHandler) {
    if (outboundBudget == null) {
      outboundBudget = PortBudget.createForOutbound(heapBytes);
    }
    return bindPort(address, true, PortBudget.createForNodes(heapBytes), loops, createHandler);
  }

  /** As {@link #listen}, but also accepts tokens, and bounds the memory of the connections. */
  public Listener listenForClients(
      Address address, List<EventLoop> loops, Function<Connection, FrameHandler> createHandler) {
    return bindPort(address, false, PortBudget.createForClients(heapBytes), loops, createHandler);
  }

  /** As {@link #listen}, on a free loopback port until this network closes. Returns its address. */
  public Address listenOnLoopback(
      EventLoop loop, Function<Connection, FrameHandler> createHandler) {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    Listener listener = listen(new Address(host, 0), List.of(loop), createHandler);
    return new Address(host, ((NettyListener) listener).getPort());
  }

  Listener bindPort(
      Address address,
      boolean nodesOnly,
      PortBudget budget,
      List<EventLoop> loops,
      Function<Connection, FrameHandler> createHandler) {
    return NettyListener.bind(
        useEpoll ? new EpollServerSocketChannel() : new NioServerSocketChannel(),
        address,
        new NettyListener.Policy(
            nodeCredentials == null ? null : nodeCredentials.createServerContext(nodesOnly),
            NodeCredentials.getAuthenticator(nodeCredentials),
            budget,
            nodesOnly ? wireVersions : Connection.CLIENT_WIRE_VERSIONS),
        loops.stream().map(NettyEventLoop.class::cast).toList(),
        createHandler);
  }

  /** Closes all connections and stops the loops, after the tasks that are already queued. */
  @Override
  public void close() {
    createdLoops.forEach(NettyEventLoop::startShutdown);
    createdLoops.forEach(NettyEventLoop::awaitTermination);
    resolver.shutdownNow();
  }
}
