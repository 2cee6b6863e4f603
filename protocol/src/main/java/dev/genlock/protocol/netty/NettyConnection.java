package dev.genlock.protocol.netty;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.VersionRange;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.FrameHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection. Each direction is a {@link Preamble} followed by frames, each prefixed by its
 * i32 length. Numbers are little-endian.
 *
 * <p>An idle connection holds no buffer. An accepted connection stops reading while its peer does
 * not consume the replies. An outbound one never does, so two peers cannot deadlock.
 */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  static final int MAX_READ_BYTES = 128 << 10;
  static final int WRITABLE_LIMIT_BYTES = 1 << 20;
  static final long MAX_UNSENT_BYTES = 2L * MAX_FRAME_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);
  private static final int MIN_CHUNK_BYTES = 2 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** Budgets count whole units, so that small frames touch no shared counter. */
  private static final long BUDGET_UNIT_BYTES = 16 << 10;

  /** The usual gap between the acknowledgements of a connection with little traffic. */
  private static final long ACK_GRACE_MILLIS = 100;

  private static final IntegerUnixChannelOption SO_MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", 1, 47);

  private static final byte[] NO_BYTES = new byte[0];

  private final NettyEventLoop loop;
  private final String peer;
  private final VersionRange wireVersions;

  /** Null for an outbound connection. */
  private final @Nullable Function<Connection, FrameHandler> createHandler;

  private @Nullable FrameHandler handler;
  private @Nullable Channel channel;
  private @Nullable PortBudget budget;
  private long budgetedBytes;
  private @Nullable Principal principal;
  private volatile boolean unauthenticated;
  private int sendBytesPerSecond;
  private boolean established;
  private volatile @Nullable String closeReason;

  private @Nullable ByteBuf sendChunk;
  private int nextChunkBytes = MIN_CHUNK_BYTES;
  private boolean flushScheduled;

  private boolean preambleReceived;
  private int wireVersion;
  private byte[] incompleteInput = NO_BYTES;
  private int incompleteLength;

  private NettyConnection(
      NettyEventLoop loop,
      String peer,
      VersionRange wireVersions,
      @Nullable FrameHandler handler,
      @Nullable Function<Connection, FrameHandler> createHandler) {
    this.loop = loop;
    this.peer = peer;
    this.wireVersions = wireVersions;
    wireVersion = wireVersions.min();
    this.handler = handler;
    this.createHandler = createHandler;
  }

  static NettyConnection createOutbound(
      NettyEventLoop loop,
      String peer,
      VersionRange wireVersions,
      @Nullable PortBudget budget,
      FrameHandler handler) {
    NettyConnection connection = new NettyConnection(loop, peer, wireVersions, handler, null);
    connection.budget = budget != null && budget.tryAddConnection() ? budget : null;
    return connection;
  }

  static NettyConnection createAccepted(
      NettyEventLoop loop,
      String peer,
      VersionRange wireVersions,
      PortBudget budget,
      Function<Connection, FrameHandler> createHandler) {
    NettyConnection connection = new NettyConnection(loop, peer, wireVersions, null, createHandler);
    connection.budget = budget;
    return connection;
  }

  void setPrincipal(Principal peerPrincipal) {
    principal = peerPrincipal;
  }

  @Override
  public Principal getPrincipal() {
    return Objects.requireNonNull(principal, "the peer has not been authenticated");
  }

  @Override
  public NettyEventLoop getLoop() {
    return loop;
  }

  @Override
  public void send(byte[] frame, int offset, int length) {
    buffer(frame, offset, length);
    flush();
  }

  @Override
  public void buffer(byte[] frame, int offset, int length) {
    if (!loop.isCurrentThread()) {
      throw new IllegalStateException("send must be called on the connection's loop");
    }
    if (closeReason != null) {
      return;
    }
    if (!checkFrameLength(length)) {
      return;
    }
    int byteCount = Integer.BYTES + length;
    ByteBuf chunk = sendChunk;
    if (chunk == null || chunk.writableBytes() < byteCount) {
      if (getUnsentBytes() + byteCount > MAX_UNSENT_BYTES) {
        closeWithWarning("the peer has not consumed " + getUnsentBytes() + " bytes");
        return;
      }
      if (!updateBudget(byteCount)) {
        return;
      }
      chunk = reserveChunk(byteCount);
    }
    chunk.writeIntLE(length).writeBytes(frame, offset, length);
  }

  @Override
  public void flush() {
    if (!flushScheduled && established && closeReason == null) {
      flushScheduled = true;
      loop.scheduleFlush(this);
    }
  }

  /** Returns a chunk with space for {@code byteCount}. Full chunks join one gathering write. */
  private ByteBuf reserveChunk(int byteCount) {
    if (sendChunk != null) {
      if (!established) {
        return sendChunk.ensureWritable(byteCount);
      }
      writeChunk();
      nextChunkBytes = Math.min(MAX_CHUNK_BYTES, 4 * nextChunkBytes);
    }
    sendChunk = PooledByteBufAllocator.DEFAULT.directBuffer(Math.max(nextChunkBytes, byteCount));
    return sendChunk;
  }

  private void writeChunk() {
    ByteBuf chunk = sendChunk;
    if (chunk != null && channel != null) {
      sendChunk = null;
      ChannelFuture unused = channel.write(chunk, channel.voidPromise());
    }
  }

  void writeToSocket() {
    flushScheduled = false;
    if (channel == null || !established) {
      return;
    }
    if (sendChunk != null && sendChunk.readableBytes() < nextChunkBytes / 8) {
      nextChunkBytes = Math.max(MIN_CHUNK_BYTES, nextChunkBytes / 2);
    }
    writeChunk();
    channel.flush();
    updateBudget(0);
  }

  /** Reports the buffered bytes to the port's budget. Returns false after closing for it. */
  private boolean updateBudget(int addedBytes) {
    if (budget == null) {
      return true;
    }
    long bytes = closeReason != null ? 0 : incompleteInput.length + getUnsentBytes() + addedBytes;
    long previousBytes = budgetedBytes;
    budgetedBytes = bytes / BUDGET_UNIT_BYTES * BUDGET_UNIT_BYTES;
    if (budgetedBytes == previousBytes || budget.updateUse(previousBytes, budgetedBytes)) {
      return true;
    }
    closeWithWarning(
        "it needs %d bytes of buffers, and the port's limit of %d bytes is reached"
            .formatted(bytes, budget.getMaxBytes()));
    return false;
  }

  private long getUnsentBytes() {
    long byteCount = sendChunk == null ? 0 : sendChunk.readableBytes();
    if (channel == null || !established) {
      return byteCount;
    }
    return byteCount
        + (channel.isWritable()
            ? WRITABLE_LIMIT_BYTES - channel.bytesBeforeUnwritable()
            : WRITABLE_LIMIT_BYTES / 2 + channel.bytesBeforeWritable());
  }

  @Override
  public int getWireVersion() {
    return wireVersion;
  }

  @Override
  public boolean isWritable() {
    return closeReason == null && getUnsentBytes() < WRITABLE_LIMIT_BYTES;
  }

  @Override
  public long getNetworkDelayNanos() {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return Long.MAX_VALUE;
    }
    EpollTcpInfo info = socket.tcpInfo();
    if (info.lost() > 0) {
      return Long.MAX_VALUE;
    }
    // After an idle time, the last acknowledgement is old although the data has only just left.
    long overdueMillis =
        info.unacked() > 0
            ? Math.min(info.lastDataSent(), info.lastAckRecv() - ACK_GRACE_MILLIS)
            : 0;
    return Math.max(info.rtt() * 1000, overdueMillis * 1_000_000);
  }

  @Override
  public void limitSendRate(int bytesPerSecond) {
    if (bytesPerSecond != sendBytesPerSecond
        && channel instanceof EpollSocketChannel socket
        && socket.isActive()) {
      sendBytesPerSecond = bytesPerSecond;
      socket.config().setOption(SO_MAX_PACING_RATE, bytesPerSecond);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (closeReason != null) {
      ChannelFuture unused = context.close();
      return;
    }
    established = true;
    ByteBuf preamble = Preamble.write(context.alloc().directBuffer(Preamble.LENGTH), wireVersions);
    ChannelFuture unused = context.write(preamble, context.voidPromise());
    if (createHandler != null) {
      handler = createHandler.apply(this);
    }
    writeToSocket();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (createHandler != null) {
      context.channel().config().setAutoRead(context.channel().isWritable());
      updateBudget(0);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (closeReason == null && handler != null) {
        receive(input, handler);
        updateBudget(0);
      }
    } finally {
      input.release();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void receive(ByteBuf input, FrameHandler receiver) {
    int end = incompleteLength + input.readableBytes();
    byte[] buffer = loop.getReceiveBuffer();
    if (end <= buffer.length) {
      System.arraycopy(incompleteInput, 0, buffer, 0, incompleteLength);
    } else {
      // The buffer grows with the bytes received, never with the length that the peer announces.
      if (end > incompleteInput.length) {
        incompleteInput = Arrays.copyOf(incompleteInput, end + end / 2);
      }
      buffer = incompleteInput;
    }
    input.readBytes(buffer, incompleteLength, input.readableBytes());

    int consumedBytes = deliverFrames(buffer, end, receiver);

    incompleteLength = end - consumedBytes;
    if (incompleteLength == 0) {
      incompleteInput = NO_BYTES;
    } else if (incompleteLength > incompleteInput.length) {
      incompleteInput = Arrays.copyOfRange(buffer, consumedBytes, end);
    } else if (consumedBytes > 0 || buffer != incompleteInput) {
      System.arraycopy(buffer, consumedBytes, incompleteInput, 0, incompleteLength);
    }
  }

  /** Delivers the complete frames before {@code end} and returns the offset after them. */
  private int deliverFrames(byte[] buffer, int end, FrameHandler receiver) {
    int offset = 0;
    if (!preambleReceived) {
      if (!tryReadPreamble(buffer, end)) {
        return 0;
      }
      offset = Preamble.LENGTH;
    }
    int firstOffset = offset;
    while (end - offset >= Integer.BYTES && closeReason == null) {
      int length = LittleEndian.getInt(buffer, offset);
      if (!checkFrameLength(length) || length > end - offset - Integer.BYTES) {
        break;
      }
      try {
        receiver.onFrame(buffer, offset + Integer.BYTES, length);
      } catch (RuntimeException error) {
        closeAfterError(error);
      }
      offset += Integer.BYTES + length;
    }
    // Also after a failure, because the handler may hold offsets into the shared buffer.
    if (offset > firstOffset) {
      receiver.onBatchEnd();
    }
    return offset;
  }

  /** Returns false after closing the connection for a {@code length} that is out of range. */
  private boolean checkFrameLength(int length) {
    if (length <= 0 || length > MAX_FRAME_BYTES) {
      closeWithWarning("frame length must be from 1 to " + MAX_FRAME_BYTES + ", but is " + length);
      return false;
    }
    return true;
  }

  private boolean tryReadPreamble(byte[] buffer, int end) {
    try {
      Integer version = Preamble.negotiateVersion(buffer, end, wireVersions);
      if (version != null) {
        wireVersion = version;
        preambleReceived = true;
      }
    } catch (GenlockException e) {
      closeWithWarning(e.getMessage());
    }
    return preambleReceived;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    closeAfterError(error);
  }

  private void closeAfterError(Throwable error) {
    if (error instanceof DecoderException && error.getCause() instanceof SSLException) {
      // The message may quote the bytes received.
      closeWithReason("the peer sent an invalid TLS record, or refused this process's certificate");
      return;
    }
    closeWithReason(
        error instanceof IOException ? String.valueOf(error.getMessage()) : error.toString());
    if (error instanceof Error) {
      loop.reportUncaught(error);
    } else if (error instanceof IOException) {
      LOG.debug("closing the connection with {}", peer, error);
    } else {
      LOG.warn("closing the connection with {}", peer, error);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeWithReason(
        preambleReceived
            ? "closed by the peer"
            : "closed by the peer before its preamble; it may require TLS credentials (GENLOCK_CA_FILE) or be at its connection limit");
  }

  @Override
  public void close() {
    closeWithReason("closed locally");
  }

  @Override
  public @Nullable String getCloseReason() {
    return closeReason;
  }

  @Override
  public boolean isUnauthenticated() {
    return unauthenticated;
  }

  synchronized void closeAsUnauthenticated(String reason) {
    if (closeReason == null) {
      unauthenticated = true;
      closeWithReason(reason);
    }
  }

  private void closeWithWarning(String reason) {
    LOG.warn("closing the connection with {}: {}", peer, reason);
    closeWithReason(reason);
  }

  /** Closes the connection unless it is closed already. Thread-safe. */
  synchronized void closeWithReason(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      loop.execute(this::finishClose);
    }
  }

  private void finishClose() {
    if (channel != null) {
      if (channel.isActive()) {
        writeToSocket();
      }
      ChannelFuture unused = channel.close();
    }
    if (sendChunk != null) {
      sendChunk.release();
      sendChunk = null;
    }
    incompleteInput = NO_BYTES;
    updateBudget(0);
    if (budget != null && createHandler == null) {
      budget.removeConnection();
    }
    if (handler != null) {
      handler.onClosed();
    }
  }
}
