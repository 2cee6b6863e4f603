package dev.genlock.protocol.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.security.Authenticator;
import dev.genlock.protocol.security.ClientCredentials;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.security.Token;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Authenticates a TLS connection before its {@link NettyConnection} becomes active, and then leaves
 * the pipeline. Each side sends one text, prefixed by its u16 length: the client its token, and the
 * server the reason for a refusal, which is empty on success. The client sends frames without
 * waiting for that answer.
 */
abstract class Handshake extends ByteToMessageDecoder {
  private static final long TIMEOUT_SECONDS = 10;
  private static final long REVALIDATION_INTERVAL_SECONDS = 2;

  final NettyConnection connection;
  private boolean received;

  private Handshake(NettyConnection connection) {
    this.connection = connection;
  }

  abstract void onEncrypted(ChannelHandlerContext context);

  /** Returns whether the connection may continue. */
  abstract boolean acceptText(ChannelHandlerContext context, String text);

  /** Withholds the event from the connection. */
  @Override
  public void channelActive(ChannelHandlerContext context) {
    cancelOnClose(
        context,
        context
            .executor()
            .schedule(
                () -> {
                  if (!received) {
                    connection.closeWithReason(
                        "the TLS handshake did not end within " + TIMEOUT_SECONDS + " s");
                  }
                },
                TIMEOUT_SECONDS,
                TimeUnit.SECONDS));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (!(event instanceof SslHandshakeCompletionEvent completion)) {
      super.userEventTriggered(context, event);
    } else if (completion.isSuccess()) {
      onEncrypted(context);
    } else {
      closeAfterFailure(completion.cause());
    }
  }

  private void closeAfterFailure(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        connection.closeAsUnauthenticated("its certificate is not trusted: " + cause.getMessage());
        return;
      }
    }
    // The messages of some exceptions quote the bytes received.
    connection.closeWithReason(
        "the TLS handshake failed (%s); both ends must have credentials of one cluster"
            .formatted(failure.getClass().getSimpleName()));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (received) {
      input.skipBytes(input.readableBytes());
    } else if (input.readableBytes() >= Short.BYTES) {
      int length = input.getUnsignedShortLE(input.readerIndex());
      if (length > Token.MAX_LENGTH) {
        received = true;
        connection.closeWithReason("the handshake text exceeds " + Token.MAX_LENGTH + " bytes");
      } else if (input.readableBytes() >= Short.BYTES + length) {
        received = true;
        String text = input.skipBytes(Short.BYTES).readCharSequence(length, UTF_8).toString();
        if (acceptText(context, text)) {
          context.pipeline().remove(this);
        }
      }
    }
  }

  private static ByteBuf encodeText(ChannelHandlerContext context, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return context.alloc().buffer().writeShortLE(bytes.length).writeBytes(bytes);
  }

  private static void cancelOnClose(ChannelHandlerContext context, Future<?> timer) {
    context.channel().closeFuture().addListener(closed -> timer.cancel(false));
  }

  /** The side that connects. */
  static final class Client extends Handshake {
    private final ClientCredentials credentials;

    Client(NettyConnection connection, ClientCredentials credentials) {
      super(connection);
      this.credentials = credentials;
    }

    @Override
    void onEncrypted(ChannelHandlerContext context) {
      String token;
      try {
        token = credentials.getToken();
      } catch (GenlockException e) {
        connection.closeAsUnauthenticated(e.getMessage());
        return;
      }
      context.write(encodeText(context, token));
      context.fireChannelActive();
    }

    @Override
    boolean acceptText(ChannelHandlerContext context, String refusal) {
      if (!refusal.isEmpty()) {
        connection.closeAsUnauthenticated(refusal);
      }
      return refusal.isEmpty();
    }
  }

  /** The side that accepts. It closes the connection when the token expires or is revoked. */
  static final class Server extends Handshake {
    private final Authenticator authenticator;

    Server(NettyConnection connection, Authenticator authenticator) {
      super(connection);
      this.authenticator = authenticator;
    }

    @Override
    void onEncrypted(ChannelHandlerContext context) {}

    @Override
    boolean acceptText(ChannelHandlerContext context, String token) {
      if (hasNodeCertificate(context)) {
        connection.setPrincipal(Principal.TRUSTED);
      } else {
        try {
          connection.setPrincipal(authenticator.authenticate(token));
        } catch (GenlockException e) {
          context
              .writeAndFlush(encodeText(context, e.getMessage()))
              .addListener(ChannelFutureListener.CLOSE);
          return false;
        }
        cancelOnClose(
            context,
            context
                .executor()
                .scheduleWithFixedDelay(
                    () -> revalidateToken(token),
                    REVALIDATION_INTERVAL_SECONDS,
                    REVALIDATION_INTERVAL_SECONDS,
                    TimeUnit.SECONDS));
      }
      context.write(encodeText(context, ""));
      context.fireChannelActive();
      return true;
    }

    private void revalidateToken(String token) {
      try {
        authenticator.authenticate(token);
      } catch (GenlockException e) {
        connection.closeAsUnauthenticated(e.getMessage());
      }
    }

    private static boolean hasNodeCertificate(ChannelHandlerContext context) {
      try {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        return tls.engine().getSession().getPeerCertificates().length > 0;
      } catch (SSLPeerUnverifiedException e) {
        return false;
      }
    }
  }
}
