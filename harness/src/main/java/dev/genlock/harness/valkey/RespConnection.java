package dev.genlock.harness.valkey;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pipelined RESP2 connection. The commands of one pass of the event loop share a write, and
 * replies are parsed in place. Used only on its loop.
 */
final class RespConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int INCOMPLETE = -1;

  /** Receives one reply. */
  interface ReplyHandler {
    /**
     * Delivers the elements of an array, or none for a status or an integer. A length of -1 is nil.
     * The arrays are valid only during the call.
     */
    void onReply(byte[] buffer, int[] offsets, int[] lengths);

    void onFailure(GenlockException error);
  }

  private final EventLoop loop;
  private final CompletableFuture<Channel> connected = new CompletableFuture<>();
  private final ArrayDeque<ReplyHandler> handlers = new ArrayDeque<>();
  private final Runnable flush = this::flush;
  private byte[] output = new byte[1024];
  private int outputSize;
  private byte[] input = new byte[4096];
  private int inputSize;
  private int[] offsets = new int[16];
  private int[] lengths = new int[16];
  private int parsedNumber;

  RespConnection(EventLoop loop) {
    this.loop = loop;
  }

  /** Connects, and permits reads from a replica. May be called from any thread. */
  CompletableFuture<Void> open(NettyNetwork network, int port, @Nullable SslContext sslContext) {
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (sslContext != null) {
              channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
            }
            channel.pipeline().addLast(RespConnection.this);
          }
        };
    ChannelFuture future =
        network.createBootstrap(loop).handler(initializer).connect(ValkeyCluster.HOST, port);
    var _ =
        future.addListener(
            result -> {
              if (result.isSuccess()) {
                connected.complete(future.channel());
              } else {
                connected.completeExceptionally(result.cause());
              }
            });
    return connected.thenComposeAsync(
        channel -> {
          ReplyCounter reply = new ReplyCounter(1);
          beginCommand(1, reply);
          writeArgument("READONLY".getBytes(StandardCharsets.US_ASCII));
          return reply;
        },
        loop::execute);
  }

  /** Starts a command. Exactly {@code argumentCount} arguments must follow, its name included. */
  void beginCommand(int argumentCount, ReplyHandler handler) {
    if (outputSize == 0) {
      loop.execute(flush);
    }
    handlers.add(handler);
    writeHeader('*', argumentCount, 0);
  }

  void writeArgument(byte[] value) {
    writeArgument(value, 0, value.length);
  }

  void writeArgument(byte[] value, int offset, int length) {
    writeHeader('$', length, length + 2);
    System.arraycopy(value, offset, output, outputSize, length);
    outputSize += length;
    writeLineEnd();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
    int size = inputSize + data.readableBytes();
    if (size > input.length) {
      input = Arrays.copyOf(input, Math.max(size, 2 * input.length));
    }
    data.readBytes(input, inputSize, size - inputSize);
    inputSize = size;
    int position = 0;
    for (int end; (end = dispatchReply(position)) != INCOMPLETE; ) {
      position = end;
    }
    inputSize -= position;
    System.arraycopy(input, position, input, 0, inputSize);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failPending();
  }

  private void flush() {
    Channel channel = connected.join();
    if (channel.isActive()) {
      ByteBuf data = channel.alloc().directBuffer(outputSize).writeBytes(output, 0, outputSize);
      var _ = channel.writeAndFlush(data, channel.voidPromise());
    } else {
      failPending();
    }
    outputSize = 0;
  }

  private void failPending() {
    for (ReplyHandler handler; (handler = handlers.poll()) != null; ) {
      handler.onFailure(new GenlockException(ErrorCode.UNAVAILABLE, "the connection is closed"));
    }
  }

  private void writeHeader(char type, int number, int followingSize) {
    int digitCount = 1;
    for (int rest = number; rest >= 10; rest /= 10) {
      digitCount++;
    }
    int requiredSize = outputSize + digitCount + 3 + followingSize;
    if (requiredSize > output.length) {
      output = Arrays.copyOf(output, Math.max(requiredSize, 2 * output.length));
    }
    output[outputSize] = (byte) type;
    for (int i = digitCount, rest = number; i > 0; i--, rest /= 10) {
      output[outputSize + i] = (byte) ('0' + rest % 10);
    }
    outputSize += digitCount + 1;
    writeLineEnd();
  }

  private void writeLineEnd() {
    output[outputSize++] = '\r';
    output[outputSize++] = '\n';
  }

  /** Delivers the reply at {@code start} and returns its end, or returns {@link #INCOMPLETE}. */
  private int dispatchReply(int start) {
    int position = parseLine(start);
    if (position == INCOMPLETE) {
      return INCOMPLETE;
    }
    if (input[start] == '-') {
      String message = new String(input, start + 1, position - start - 3, StandardCharsets.UTF_8);
      handlers.remove().onFailure(new GenlockException(ErrorCode.UNAVAILABLE, message));
      return position;
    }
    int elementCount = input[start] == '*' ? parsedNumber : 0;
    if (elementCount > offsets.length) {
      offsets = new int[elementCount];
      lengths = new int[elementCount];
    }
    for (int i = 0; i < elementCount; i++) {
      position = parseLine(position);
      if (position == INCOMPLETE) {
        return INCOMPLETE;
      }
      offsets[i] = position;
      lengths[i] = parsedNumber;
      position += parsedNumber < 0 ? 0 : parsedNumber + 2;
    }
    if (position > inputSize) {
      return INCOMPLETE;
    }
    handlers.remove().onReply(input, offsets, lengths);
    return position;
  }

  /** Returns the end of the line at {@code start}, and parses the number after its type byte. */
  private int parseLine(int start) {
    int number = 0;
    for (int position = start + 1; position + 1 < inputSize; position++) {
      if (input[position] == '\r') {
        parsedNumber = input[start + 1] == '-' ? -1 : number;
        return position + 2;
      }
      number = number * 10 + input[position] - '0';
    }
    return INCOMPLETE;
  }

  /** Completes once a number of commands have succeeded, or one has failed. */
  static final class ReplyCounter extends CompletableFuture<Void> implements ReplyHandler {
    private int remainingCount;

    ReplyCounter(int commandCount) {
      remainingCount = commandCount;
      if (commandCount == 0) {
        complete(null);
      }
    }

    @Override
    public void onReply(byte[] buffer, int[] offsets, int[] lengths) {
      if (--remainingCount == 0) {
        complete(null);
      }
    }

    @Override
    public void onFailure(GenlockException error) {
      completeExceptionally(error);
    }
  }
}
