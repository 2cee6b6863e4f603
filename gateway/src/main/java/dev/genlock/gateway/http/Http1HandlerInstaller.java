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
 * Adds handlers behind Armeria's HTTP/1 codec, before the codec receives a request. Armeria adds
 * the codec only after a connection's first bytes or its TLS handshake, and a request can arrive in
 * the same read. The bytes are therefore passed in small slices until the protocol is known.
 */
public final class Http1HandlerInstaller extends ChannelInboundHandlerAdapter {
  /** Less than any request line, and than any encrypted TLS record. */
  private static final int SLICE_BYTES = 8;

  private final List<ChannelHandler> handlers;

  public Http1HandlerInstaller(List<ChannelHandler> handlers) {
    this.handlers = handlers;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    while (bytes.isReadable() && context.channel().isActive()) {
      context.fireChannelRead(bytes.readBytes(Math.min(SLICE_BYTES, bytes.readableBytes())));
      if (tryInstallHandlers(context.pipeline())) {
        context.fireChannelRead(bytes);
        context.pipeline().remove(this);
        return;
      }
    }
    bytes.release();
  }

  /** Returns false while the protocol is unknown. HTTP/2 gets no handlers. */
  private boolean tryInstallHandlers(ChannelPipeline pipeline) {
    ChannelHandlerContext codec = pipeline.context(CombinedChannelDuplexHandler.class);
    if (codec == null) {
      return pipeline.get(Http2ConnectionHandler.class) != null;
    }
    handlers.reversed().forEach(handler -> pipeline.addAfter(codec.name(), null, handler));
    return true;
  }
}
