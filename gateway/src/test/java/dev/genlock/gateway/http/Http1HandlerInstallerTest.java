package dev.genlock.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.server.Server;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Http1HandlerInstallerTest {
  private static final String REQUESTS =
      """
      GET /first HTTP/1.1\r
      Host: localhost\r
      \r
      GET /second HTTP/1.1\r
      Host: localhost\r
      Connection: close\r
      \r
      """;

  private final List<String> seenPaths = new CopyOnWriteArrayList<>();

  /** A missed request would let {@link RepeatedReadHandler} answer a later one before it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handlersSeeRequestsThatArriveWithTheEndOfTheHandshake(boolean usesTls)
      throws IOException, GeneralSecurityException {
    try (Server server = startServer();
        Socket socket = openSocket(server.activeLocalPort(), usesTls)) {
      socket.getOutputStream().write(REQUESTS.getBytes(ISO_8859_1));

      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .containsSubsequence("/first", "/second");
      assertThat(seenPaths).containsExactly("/first", "/second");
    }
  }

  private Server startServer() {
    Server server =
        Server.builder()
            .port(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                SessionProtocol.HTTP,
                SessionProtocol.HTTPS)
            .tlsSelfSigned()
            .childChannelPipelineCustomizer(
                pipeline ->
                    pipeline.addFirst(new Http1HandlerInstaller(List.of(new PathRecorder()))))
            .serviceUnder("/", (context, _) -> HttpResponse.of(context.path()))
            .build();
    server.start().join();
    return server;
  }

  private static Socket openSocket(int port, boolean usesTls)
      throws IOException, GeneralSecurityException {
    Socket socket = new CoalescingSocket(port);
    socket.setSoTimeout(60_000);
    if (!usesTls) {
      return socket;
    }
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    return tls.getSocketFactory().createSocket(socket, "localhost", port, true);
  }

  private final class PathRecorder extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request) {
        seenPaths.add(request.uri());
      }
      context.fireChannelRead(message);
    }
  }

  /** Sends everything that was written since the last read in one segment, at the next read. */
  private static final class CoalescingSocket extends Socket {
    private final ByteArrayOutputStream unsentBytes = new ByteArrayOutputStream();

    CoalescingSocket(int port) throws IOException {
      super(InetAddress.getLoopbackAddress(), port);
    }

    @Override
    public OutputStream getOutputStream() {
      return unsentBytes;
    }

    @Override
    public InputStream getInputStream() throws IOException {
      OutputStream output = super.getOutputStream();
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          unsentBytes.writeTo(output);
          unsentBytes.reset();
          return super.read(buffer, offset, length);
        }
      };
    }
  }
}
