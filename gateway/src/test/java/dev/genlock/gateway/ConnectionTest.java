package dev.genlock.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks on raw sockets how the gateway opens, keeps and ends connections. */
@Tag("slow")
class ConnectionTest {
  private static final String ROWS =
      "{\"rows\": [{\"shop_id\": 1, \"at\": \"2020-01-01\", \"seconds\": 1}]}";
  private static final String WRITE_HEAD =
      "POST /v1/sources/stats/generations/1/rows HTTP/1.1\r\nHost: localhost\r\n";
  private static final String WAITING_HEADERS =
      "Expect: 100-continue\r\nContent-Length: " + ROWS.length() + "\r\n\r\n";
  private static final String UPGRADE_HEADERS =
      "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n";

  private static final int HEADERS = 1;
  private static final int RST_STREAM = 3;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int GOAWAY = 7;
  private static final int END_HEADERS = 4;

  private static GatewayFixture gateway;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    gateway = new GatewayFixture(directory);
    gateway.applyDefinitions("stats");
  }

  @AfterAll
  static void stopCluster() {
    gateway.close();
  }

  @Test
  void stoppingGatewayFinishesARequestInProgressAndRefusesNewOnes() throws IOException {
    try (Client client = new Client()) {
      client.sendText(WRITE_HEAD + WAITING_HEADERS);
      assertThat(client.readStatusLine()).contains(" 100 ");

      CompletableFuture<Void> restart = CompletableFuture.runAsync(gateway::restartGateway);
      try {
        await().until(() -> gateway.get("/health").status() == 503);
        gateway.get("/v1/status").expectError(503, "UNAVAILABLE", "is stopping");
        client.sendText(ROWS);
        assertThat(client.readStatusLine()).contains(" 200 ");
      } finally {
        restart.join();
      }
    }
  }

  @Test
  void requestThatExpectsContinueIsNotUpgraded() throws IOException {
    try (Client client = new Client()) {
      client.sendText(WRITE_HEAD + UPGRADE_HEADERS + WAITING_HEADERS);
      assertThat(client.readStatusLine()).contains(" 100 ");
      client.sendText(ROWS);
      assertThat(client.readStatusLine()).contains(" 200 ");
    }
  }

  @Test
  void chunkedRequestIsNotUpgraded() throws IOException {
    try (Client client = new Client()) {
      client.sendText(
          WRITE_HEAD
              + UPGRADE_HEADERS
              + "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
                  .formatted(ROWS.length(), ROWS));
      assertThat(client.readStatusLine()).contains(" 200 ");
    }
  }

  @Test
  void otherRequestIsUpgraded() throws IOException {
    try (Client client = new Client()) {
      client.sendText("GET /health HTTP/1.1\r\nHost: localhost\r\n" + UPGRADE_HEADERS + "\r\n");
      assertThat(client.readStatusLine()).contains(" 101 ");
    }
  }

  @Test
  void connectionSurvivesTheCancellationOfAllItsStreams() throws IOException {
    // In HPACK: POST, http, and the literal path and authority.
    byte[] headers = "\203\206\4\13/v1/vectors\1\11localhost".getBytes(ISO_8859_1);
    byte[] cancelCode = {0, 0, 0, 8};
    try (Client client = new Client()) {
      client.sendText("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
      client.sendFrame(SETTINGS, 0, 0, new byte[0]);
      for (int index = 0; index < 3 * 1024; index++) {
        client.sendFrame(HEADERS, END_HEADERS, 2 * index + 1, headers);
        client.sendFrame(RST_STREAM, 0, 2 * index + 1, cancelCode);
      }
      client.sendFrame(PING, 0, 0, new byte[8]);

      int type;
      do {
        type = client.readFrameType();
      } while (type != PING && type != GOAWAY);
      assertThat(type).isEqualTo(PING);
    }
  }

  private static final class Client implements AutoCloseable {
    private final Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort());
    private final BufferedReader lines =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));

    Client() throws IOException {
      socket.setSoTimeout(60_000);
    }

    void sendText(String text) throws IOException {
      socket.getOutputStream().write(text.getBytes(UTF_8));
    }

    String readStatusLine() throws IOException {
      return lines.lines().filter(line -> line.startsWith("HTTP/")).findFirst().orElse("closed");
    }

    void sendFrame(int type, int flags, int streamId, byte[] payload) throws IOException {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(payload.length << 8 | type);
      output.writeByte(flags);
      output.writeInt(streamId);
      output.write(payload);
    }

    int readFrameType() throws IOException {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      int lengthAndType = input.readInt();
      input.skipNBytes(5 + (lengthAndType >>> 8));
      return lengthAndType & 0xff;
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
