package dev.genlock.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.gateway.GatewayFixture.Reply;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks on raw sockets that a connection's later reads behave like its first. */
@Tag("slow")
class RepeatedReadTest {
  private static final int SHOP_COUNT = 50;
  private static final String READ_HEAD = "POST /v1/vectors HTTP/1.1\r\nHost: localhost\r\n";
  private static final String HEALTH_REQUEST = "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n";

  private static GatewayFixture gateway;
  private static String manifestId;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    gateway = new GatewayFixture(directory);
    gateway.applyDefinitions("stats");
    String rows =
        IntStream.range(0, SHOP_COUNT)
            .mapToObj(id -> "{'shop_id':%d,'at':'2020-01-01','seconds':%d}".formatted(id, id))
            .collect(Collectors.joining(","));
    gateway.post("/v1/sources/stats/generations/1/rows", "{'rows':[" + rows + "]}").expectSuccess();
    manifestId =
        gateway
            .post("/v1/manifests", "{'features':['stats@1:time']}")
            .expectSuccess()
            .path("id")
            .asString();
    promoteManifest("eta");
  }

  @AfterAll
  static void stopCluster() {
    gateway.close();
  }

  private static void promoteManifest(String deployment) {
    gateway
        .post("/v1/promotions", "{'deployments':{'%s':'%s'}}".formatted(deployment, manifestId))
        .expectSuccess();
  }

  private static String createRead(String head, String deployment, int shopId) {
    String body =
        "{'deployment':'%s','manifest':'%s','entities':[{'shop_id':%d}]}"
            .formatted(deployment, manifestId, shopId)
            .replace('\'', '"');
    return head + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }

  private static String createRead(int shopId) {
    return createRead(READ_HEAD, "eta", shopId);
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    try (Client client = new Client()) {
      StringBuilder requests = new StringBuilder();
      for (int id = 0; id < SHOP_COUNT; id++) {
        requests.append(createRead(id)).append(id == 20 || id == 21 ? HEALTH_REQUEST : "");
      }
      client.sendText(requests.toString());

      for (int id = 0; id < SHOP_COUNT; id++) {
        client.expectValue(id);
        if (id == 20 || id == 21) {
          assertThat(client.readReply().body()).contains("ready");
        }
      }
      client.sendText(createRead(7));
      client.expectValue(7);
    }
  }

  @Test
  void requestMayArriveByteByByte() throws IOException {
    try (Client client = new Client()) {
      for (char character : createRead(3).toCharArray()) {
        client.sendText(String.valueOf(character));
      }
      client.expectValue(3);
    }
  }

  /** The last size is above the handler's limit. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 900_000, 1_100_000})
  void largeRequestsAreAnsweredInOrder(int paddingSize) throws IOException {
    String body = createRead(8).split("\r\n\r\n", -1)[1] + " ".repeat(paddingSize);
    String read = READ_HEAD + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    try (Client client = new Client()) {
      client.sendText(read + createRead(9) + read);
      client.expectValue(8);
      client.expectValue(9);
      client.expectValue(8);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/vectors, Host: localhost|Origin: http://other.test, 403, PERMISSION_DENIED, other.test",
    "/v1/vectors, Host: other.test, 403, PERMISSION_DENIED, other.test",
    "/v1/vectors?dryrun=true, Host: localhost, 400, INVALID_ARGUMENT, dryrun",
    "/v1/vector, Host: localhost, 404, NOT_FOUND, no route"
  })
  void changedHeadIsCheckedEachTime(
      String path, String headers, int status, String code, String message) throws IOException {
    String head = "POST %s HTTP/1.1\r\n%s\r\n".formatted(path, headers.replace("|", "\r\n"));
    try (Client client = new Client()) {
      for (int attempt = 0; attempt < 2; attempt++) {
        client.sendText(createRead(head, "eta", 1));
        client.readReply().expectError(status, code, message);
      }
    }
  }

  @Test
  void failedReadKeepsTheConnection() throws IOException {
    try (Client client = new Client()) {
      client.sendText(READ_HEAD + "Content-Length: 1\r\n\r\n{");
      client.readReply().expectError(400, "INVALID_ARGUMENT", "invalid JSON");
      client.sendText(createRead(4));
      client.expectValue(4);
    }
  }

  @Test
  void everyEventLoopSeesAChangeAtOnceAndTheGatewayIsOneProcess() throws IOException {
    promoteManifest("ranker");
    List<Client> clients = new ArrayList<>();
    try {
      for (int index = 0; index < 16; index++) {
        clients.add(new Client());
        clients.getLast().sendText(createRead(READ_HEAD, "ranker", index));
        clients.getLast().expectValue(index);
      }
      assertThat(
              gateway
                  .get("/v1/status?deployment=ranker")
                  .expectSuccess()
                  .findValues("process_count"))
          .singleElement()
          .hasToString("1");

      gateway.post("/v1/deployments/ranker/delete", "{'force':true}").expectSuccess();

      for (Client client : clients) {
        client.sendText(createRead(READ_HEAD, "ranker", 1));
        client.readReply().expectError(409, "MANIFEST_NOT_ADMITTED", "ranker");
      }
    } finally {
      for (Client client : clients) {
        client.close();
      }
    }
  }

  @Test
  void stoppingGatewayFinishesAReadInProgress() throws IOException {
    try (Client client = new Client()) {
      String read = createRead(5);
      // The reply to the first read shows that the gateway has the start of the second.
      client.sendText(createRead(6) + read.substring(0, read.length() - 1));
      client.expectValue(6);
      gateway.get("/health").expectSuccess();

      CompletableFuture<Void> restart = CompletableFuture.runAsync(gateway::restartGateway);
      try {
        await().until(() -> gateway.get("/health").status() == 503);
        client.sendText(read.substring(read.length() - 1));
        client.expectValue(5);
      } finally {
        restart.join();
      }
    }
  }

  /** A connection that has made one read. */
  private static final class Client implements AutoCloseable {
    private final Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort());
    private final BufferedReader lines =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));

    Client() throws IOException {
      socket.setSoTimeout(60_000);
      socket.setTcpNoDelay(true);
      sendText(createRead(0));
      expectValue(0);
    }

    void sendText(String text) throws IOException {
      socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    void expectValue(int expected) throws IOException {
      assertThat(readReply().expectSuccess().at("/vectors/0/values/0").asDouble())
          .isEqualTo(expected);
    }

    Reply readReply() throws IOException {
      int status = Integer.parseInt(lines.readLine().split(" ", -1)[1]);
      int length = 0;
      for (String line = lines.readLine(); !line.isEmpty(); line = lines.readLine()) {
        if (line.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
          length = Integer.parseInt(line.substring(line.indexOf(':') + 1).strip());
        }
      }
      StringBuilder body = new StringBuilder();
      while (body.length() < length) {
        body.append((char) lines.read());
      }
      return new Reply(status, body.toString());
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
