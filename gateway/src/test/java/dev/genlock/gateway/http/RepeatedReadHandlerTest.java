package dev.genlock.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.Server;
import dev.genlock.protocol.security.NodeCredentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepeatedReadHandlerTest {
  /** The transfer limit has room for one body of this size, and not for two. */
  private static final int BODY_SIZE = 600 << 10;

  private final TransferLimit transferLimit = new TransferLimit(1 << 20);
  private final Draining draining = new Draining();
  private final Authentication authentication =
      new Authentication(NodeCredentials.getAuthenticator(null), false, _ -> false);
  private final Server server =
      Server.builder()
          .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .childChannelPipelineCustomizer(
              pipeline ->
                  pipeline.addFirst(
                      new Http1HandlerInstaller(
                          List.of(
                              new RepeatedReadHandler(authentication, transferLimit, draining)))))
          .errorHandler(new ErrorReplies())
          .decorator(transferLimit)
          .service(
              "/",
              (context, _) -> {
                RepeatedReadHandler.recordRead(context, (_, _, _) -> new CompletableFuture<>());
                return HttpResponse.of(204);
              })
          .build();

  @BeforeEach
  void startServer() {
    server.start().join();
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void unfinishedBodyCountsUntilItsConnectionCloses() throws IOException {
    try (Socket first = openConnection();
        Socket second = openConnection()) {
      sendHead(first, BODY_SIZE);
      sendHead(second, BODY_SIZE);

      await().until(() -> hasReply(first) || hasReply(second));
      assertThat(readStatusLine(hasReply(first) ? first : second)).contains("503");
    }

    assertThat(draining.start()).succeedsWithin(Duration.ofSeconds(60));
    assertThatCode(() -> transferLimit.createReservation().growTo(BODY_SIZE))
        .doesNotThrowAnyException();
  }

  /** Returns a connection whose next request is a repeated read. */
  private Socket openConnection() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.activeLocalPort());
    socket.setSoTimeout(60_000);
    sendHead(socket, 0);
    assertThat(readStatusLine(socket)).contains("204");
    return socket;
  }

  private static void sendHead(Socket socket, int bodySize) throws IOException {
    String head = "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + bodySize + "\r\n\r\n";
    socket.getOutputStream().write(head.getBytes(US_ASCII));
  }

  private static boolean hasReply(Socket socket) throws IOException {
    return socket.getInputStream().available() > 0;
  }

  /** Also consumes the headers. */
  private static String readStatusLine(Socket socket) throws IOException {
    BufferedReader reader =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    return reader.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst();
  }
}
