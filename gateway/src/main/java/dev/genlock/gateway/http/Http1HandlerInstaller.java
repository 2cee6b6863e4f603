package dev.genlock.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import java.util.List;

/**
 * Adds handlers behind Armeria's HTTP/1 codec. Armeria adds that only after a connection's first
 * bytes or its TLS handshake, so the first bytes are passed alone.
 */
public final class Http1HandlerInstaller extends ChannelInboundHandlerAdapter {
  /** Enough for Armeria to detect the protocol, and less than any request line. */
  private static final int DETECTION_BYTES = 8;

  private final List<ChannelHandler> handlers;
  private int remainingBytes = DETECTION_BYTES;

  public Http1HandlerInstaller(List<ChannelHandler> handlers) {
    this.handlers = handlers;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (remainingBytes > 0) {
      int length = Math.min(remainingBytes, bytes.readableBytes());
      remainingBytes -= length;
      context.fireChannelRead(bytes.readRetainedSlice(length));
    }
    ChannelPipeline pipeline = context.pipeline();
    ChannelHandlerContext codec = pipeline.context(CombinedChannelDuplexHandler.class);
    if (codec != null) {
      handlers.reversed().forEach(handler -> pipeline.addAfter(codec.name(), null, handler));
    }
    context.fireChannelRead(bytes);
    if (codec != null || pipeline.get(Http2ConnectionHandler.class) != null) {
      pipeline.remove(this);
    }
  }
}
