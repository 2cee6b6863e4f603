package dev.genlock.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;

/**
 * Ignores {@code Upgrade: h2c} on a request that expects 100 Continue or has a chunked body, as RFC
 * 9110 allows. Armeria would switch protocols first, and then fail to read the body.
 */
public final class UpgradeFilter extends ChannelInboundHandlerAdapter {
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request
        && (HttpUtil.is100ContinueExpected(request)
            || HttpUtil.isTransferEncodingChunked(request))) {
      request.headers().remove(HttpHeaderNames.UPGRADE);
    }
    context.fireChannelRead(message);
  }
}
