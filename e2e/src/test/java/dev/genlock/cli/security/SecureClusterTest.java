package dev.genlock.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.grpc.GrpcClients;
import dev.genlock.cli.CommandResult;
import dev.genlock.client.ClientOptions;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriterSession;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.gateway.v1.DescribeReaderRequest;
import dev.genlock.gateway.v1.FeatureServiceGrpc;
import dev.genlock.gateway.v1.ReaderId;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.HttpCaller;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.credentials.Authority;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.security.ClientCredentials;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.FrameType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Roles and limits on a cluster of real processes with TLS and the smallest heap. */
@Timeout(120)
class SecureClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Map<String, Long> KEY = Map.of("id", 7L);
  private static final String DEFINITIONS =
      """
      entities:
        - {name: item, key: id, type: int64}
      sources:
        - {name: own, entities: [item], timestamp_field: time, initial_load: none, max_lag: never, columns: [{name: text, type: string}]}
        - {name: other, entities: [item], timestamp_field: time, initial_load: none, max_lag: never, columns: [{name: text, type: string}]}
        - {name: spare, entities: [item], timestamp_field: time, initial_load: none, max_lag: 1h, columns: [{name: text, type: string}]}
      views:
        - {name: spare, source: spare, max_staleness: never, features: [{name: text, type: string}]}
        - {name: labels, source: own, max_staleness: never, features: [{name: text, type: string}]}
      """;

  private static LocalCluster cluster;
  private static GenlockClient admin;
  private static Manifest manifest;
  private static ViewGeneration view;

  @BeforeAll
  @Timeout(300)
  static void startCluster() {
    cluster =
        LocalCluster.startTemporary(
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withStoreNodeCount(1)
                .withSecure(true)
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-Xmx128m", "-XX:-UseZGC")));
    admin = connectClient(cluster.getAuthority().getAdminCredentials());
    admin.callAdmin(
        new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("test", DEFINITIONS))));
    await()
        .atMost(TIMEOUT)
        .until(() -> admin.getAdminClient().getView("labels", 1).state() == GenerationState.READY);
    view = admin.getAdminClient().getView("labels", 1);
    admin.openWriter("own", 1, null).write(List.of(createRow(7, "seven")));
    manifest = admin.callAdmin(new AdminRequest.CreateManifest(List.of("labels@1:*"), false));
    admin.callAdmin(
        new AdminRequest.PromoteDeployments(
            Map.of("eta", manifest.id(), "fraud", manifest.id()), null));
  }

  @Test
  void writerOfAnEventSourceWritesAllItsGroupings() {
    String definitions =
        """
        entities: [{name: shelf, key: shelf_id, type: int64}]
        sources:
          - {name: scans, timestamp_field: time, event_id: text, max_lag: never, max_idle: 1h, columns: [{name: text, type: string}],
             groupings: [{entities: [item], retention: 1d}, {entities: [shelf], retention: 1d}]}
        """;
    admin.callAdmin(
        new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("events", definitions))));
    List<Map<String, Object>> rows =
        List.of(Map.of("id", 7, "shelf_id", 1, "time", Instant.now(), "text", "a"));

    try (GenlockClient writer = connectClient(issueCredentials("writer:scans@1"));
        GenlockClient other = connectClient(issueCredentials("writer:own"))) {
      assertThat(writer.openWriter("scans", 1, null).write(rows).rowCount()).isOne();
      assertFails(ErrorCode.PERMISSION_DENIED, () -> writer.openWriter("scans.shelf", 1, null));
      assertFails(ErrorCode.PERMISSION_DENIED, () -> other.openWriter("scans", 1, null));
    }
  }

  @AfterEach
  void assertClusterServes() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      assertThat(node.findProcess()).as(Files.readString(node.getLogFile())).isPresent();
    }
    await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> assertReadable(admin, "eta"));
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  private static Map<String, Object> createRow(long id, String text) {
    return Map.of("id", id, "time", Instant.now(), "text", text);
  }

  private static ClientCredentials withToken(String token) {
    return ClientCredentials.of(cluster.getAuthority().getCaFile(), () -> token);
  }

  private static ClientCredentials issueCredentials(String... roles) {
    return withToken(
        cluster.getAuthority().issueToken("ana", List.of(roles), Duration.ofHours(1)).text());
  }

  private static GenlockClient connectClient(ClientCredentials credentials) {
    return GenlockClient.connect(
        cluster.getStoreAddresses(), ClientOptions.DEFAULT.withCredentials(credentials));
  }

  private static void assertReadable(GenlockClient client, String deployment) {
    try (FeatureReader reader = client.openReader(deployment, manifest)) {
      assertThat(reader.getVector(KEY).getString(0)).isEqualTo("seven");
    }
  }

  private static void assertFails(ErrorCode expected, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            GenlockException.class,
            e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo(expected));
  }

  private static int getStatus(
      @Nullable ClientCredentials credentials, URI url, @Nullable String body) {
    HttpRequest.Builder request = HttpRequest.newBuilder(url);
    try (HttpCaller http = new HttpCaller(credentials)) {
      return http.sendAsync(
              body == null
                  ? request
                  : request.POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))),
              HttpResponse.BodyHandlers.discarding())
          .join()
          .statusCode();
    }
  }

  private static RawConnection connectToStore(ClientCredentials credentials) throws IOException {
    return new RawConnection(cluster.getStoreAddresses().getFirst(), credentials);
  }

  /** Returns a request for {@code keyCount} copies of one key. */
  static byte[] createRead(long routeId, long key, int keyCount) {
    ByteBuffer frame =
        ByteBuffer.allocate(ReadFrames.REQUEST_HEADER_BYTES + 6 + 10 * keyCount)
            .order(ByteOrder.LITTLE_ENDIAN);
    frame
        .put(FrameType.READ_REQUEST)
        .putInt(1)
        .putLong(routeId)
        .position(ReadFrames.REQUEST_HEADER_BYTES);
    frame.putShort((short) 1).putShort((short) keyCount).putShort((short) 0);
    while (frame.hasRemaining()) {
      frame.putShort((short) 8).put(KeyCodec.encodeInt64(key));
    }
    return frame.array();
  }

  private static boolean trySend(RawConnection connection, byte[] frame) {
    try {
      connection.sendBytes(frame.length, frame);
      return true;
    } catch (IOException closedByNode) {
      return false;
    }
  }

  private static long getRouteId(String deployment) {
    return Route.create(deployment, manifest.id(), List.of(view.id())).id();
  }

  @Test
  void clientWithoutAValidTokenOrAuthorityIsRefused() {
    assertFails(ErrorCode.UNAUTHENTICATED, () -> connectClient(withToken("")));
    assertFails(ErrorCode.UNAUTHENTICATED, () -> connectClient(withToken("a.b.c")));
    Authority other = Authority.create(cluster.getDirectory().resolve("other"), List.of());
    assertFails(ErrorCode.UNAUTHENTICATED, () -> connectClient(other.getAdminCredentials()));
  }

  @Test
  void readerReadsOnlyItsDeployment() throws IOException {
    ClientCredentials credentials = issueCredentials("reader:eta");
    try (GenlockClient client = connectClient(credentials);
        RawConnection raw = connectToStore(credentials)) {
      assertFails(ErrorCode.PERMISSION_DENIED, () -> assertReadable(client, "fraud"));
      assertReadable(client, "eta");
      assertFails(ErrorCode.PERMISSION_DENIED, () -> client.openViewReader("labels", 1));
      assertFails(
          ErrorCode.PERMISSION_DENIED, () -> client.scan(view.keyspaceId(), view.id(), _ -> {}));
      assertFails(ErrorCode.PERMISSION_DENIED, () -> client.openWriter("own", 1, null));
      assertFails(
          ErrorCode.PERMISSION_DENIED,
          () -> client.callAdmin(new AdminRequest.DeleteDeployment("eta", true)));
      assertThat(raw.call(createRead(getRouteId("eta"), 7, 1))[ReadFrames.REPLY_STATUS_OFFSET])
          .isEqualTo(ReadFrames.STATUS_OK);
      for (long routeId : new long[] {getRouteId("fraud"), view.id()}) {
        assertThat(
                ErrorCode.fromWireNumber(
                    raw.call(createRead(routeId, 7, 1))[ReadFrames.REPLY_STATUS_OFFSET]))
            .isEqualTo(ErrorCode.PERMISSION_DENIED);
      }
    }
  }

  @Test
  void writerWritesOnlyItsSource() {
    SourceWriter other = admin.openWriter("other", 1, null);
    byte[] otherRows = other.encodeRows(List.of(createRow(8, "eight")), 0);
    try (GenlockClient client = connectClient(issueCredentials("writer:own"))) {
      try (WriterSession session = client.openSession(client.openWriter("own", 1, null), "job")) {
        session.write(List.of(createRow(8, "eight")));
      }
      assertFails(
          ErrorCode.PERMISSION_DENIED,
          () ->
              client.writeBlock(view.keyspaceId(), otherRows, ClientRequest.WriteKind.PUSH, null));
      assertFails(ErrorCode.PERMISSION_DENIED, () -> client.openSession(other, "job"));
      client.openWriter("own", 1, null).overwrite(List.of(createRow(8, "eight")));
      for (AdminRequest<?> request :
          List.of(
              new AdminRequest.RecordCorrection("other", 1, 1),
              new AdminRequest.RollBackSource("other", 1, null),
              new AdminRequest.BeginReplace("other", 1, Instant.EPOCH, null, 0, 0, null, List.of()),
              new AdminRequest.AbandonDataChange("other", 1, 1))) {
        assertFails(ErrorCode.PERMISSION_DENIED, () -> client.callAdmin(request));
      }
      assertFails(
          ErrorCode.PERMISSION_DENIED,
          () -> client.scan(view.keyspaceId(), other.getSource().id(), _ -> {}));
      assertFails(ErrorCode.PERMISSION_DENIED, () -> assertReadable(client, "eta"));
    }
  }

  @Test
  void historyNamesTheAuthenticatedCaller() {
    ClientCredentials credentials = issueCredentials("admin");
    try (GenlockClient client = connectClient(credentials)) {
      client.callAdmin(
          new AdminRequest.PromoteDeployments(Map.of("direct", manifest.id()), null),
          AdminOptions.DEFAULT.withCaller("someone-else"));
    }
    assertThat(
            getStatus(
                credentials,
                cluster.getUrl().resolve("/v1/promotions"),
                "{'deployments': {'relayed': '" + manifest.id() + "'}}"))
        .isEqualTo(200);
    for (String subject : List.of("direct", "relayed")) {
      assertThat(admin.callAdmin(new AdminRequest.GetHistory(subject, 0)).entries())
          .singleElement()
          .extracting(HistoryReply.Entry::caller)
          .isEqualTo("ana");
    }
  }

  @Test
  void gatewayAppliesTheCallersRoles() {
    String source = "/v1/sources/own/generations/1";
    String entities = "'entities': [{'id': 7}]}";
    record Call(String role, String path, @Nullable String body) {}
    List<Call> calls =
        List.of(
            new Call(
                "reader:eta",
                "/v1/vectors",
                "{'deployment': 'eta', 'manifest': '" + manifest.id() + "', " + entities),
            new Call("admin", "/v1/views/labels/generations/1/vectors", "{" + entities),
            new Call("writer:own", source + "/rows", "{'rows': []}"),
            new Call("writer:own", source + "/writers/http/open", "{}"),
            new Call("writer:own", source + "/load/begin", "{'row_count': 1}"),
            new Call(
                "writer:own",
                source + "/replace?dry_run=true",
                "{'row_count': 1, 'as_of': '2026-01-01'}"),
            new Call("writer:own", source + "/versions", null),
            new Call("monitor", source + "/versions", null),
            new Call("admin", "/v1/gc?dry_run=true", "{}"),
            new Call(
                "admin",
                "/v1/erasures/drop?dry_run=true",
                "{\"before\": \"2020-01-01T00:00:00Z\"}"),
            new Call("monitor", "/v1/erasures", null),
            new Call("monitor", "/v1/status", null),
            new Call("planner", "/v1/status", null),
            new Call("planner", "/v1/plans", DEFINITIONS),
            new Call("monitor", "/metrics", null));
    ClientCredentials unrelated = issueCredentials("reader:fraud", "writer:other");
    for (Call call : calls) {
      URI url = cluster.getUrl().resolve(call.path);
      assertThat(getStatus(withToken("a.b.c"), url, call.body)).as(call.path).isEqualTo(401);
      assertThat(getStatus(unrelated, url, call.body)).as(call.path).isEqualTo(403);
      assertThat(getStatus(issueCredentials(call.role), url, call.body))
          .as(call.path)
          .isEqualTo(200);
    }
  }

  @Test
  void ownerChangesOnlyItsOwnNamesOnEveryPort() {
    String view =
        "  - {name: %s, source: own, max_staleness: 1d, features: [{name: text, type: string}]}\n";
    String ownChange = DEFINITIONS + view.formatted("team_a");
    ClientCredentials owner = issueCredentials("owner:team_*");
    URI url = cluster.getUrl().resolve("/v1/definitions");
    assertThat(getStatus(owner, url, ownChange)).isEqualTo(200);
    assertThat(getStatus(issueCredentials("planner", "deployer:*"), url, ownChange)).isEqualTo(403);

    try (GenlockClient client = connectClient(owner)) {
      for (String foreignChange :
          List.of(
              DEFINITIONS + view.formatted("teams"),
              DEFINITIONS.replace("max_lag: 1h", "max_lag: 2h"),
              DEFINITIONS.replace("name: labels,", "name: labels, owner: team,"),
              "entities: [{name: item, key: other_id, type: int64}]")) {
        assertThat(getStatus(owner, url, foreignChange)).as(foreignChange).isEqualTo(403);
        var files = List.of(new AdminRequest.DefinitionFile("test", foreignChange));
        client.callAdmin(new AdminRequest.Plan(files));
        AdminOptions claimed = new AdminOptions(null, "admin", false, null, List.of("*"), null);
        assertThatThrownBy(() -> client.callAdmin(new AdminRequest.Apply(files), claimed))
            .hasMessageContaining("owner only of [team_*]");
      }
      assertThatThrownBy(() -> client.callAdmin(new AdminRequest.RetireView("spare", 1, false)))
          .hasMessageContaining("owner:spare");
      assertThatThrownBy(() -> client.callAdmin(new AdminRequest.RetireView("team_a", 1, true)))
          .hasMessageContaining("admin");
      client.callAdmin(new AdminRequest.RetireView("team_a", 1, false));
    }
  }

  @Test
  void deployerChangesOnlyTheDeploymentsThatItNames() {
    try (GenlockClient client = connectClient(issueCredentials("deployer:search_*"))) {
      String id =
          client.callAdmin(new AdminRequest.CreateManifest(List.of("labels@1:*"), false)).id();
      long epoch =
          client
              .callAdmin(new AdminRequest.PromoteDeployments(Map.of("search_a", id), null))
              .epoch();

      for (AdminRequest<?> request :
          List.<AdminRequest<?>>of(
              new AdminRequest.PromoteDeployments(Map.of("search_a", id, "eta", id), null),
              new AdminRequest.Admit(Map.of("eta", id), null),
              new AdminRequest.PromoteView("labels", 1, null, null),
              new AdminRequest.Rollback(null, epoch, null, false),
              new AdminRequest.RevokeManifest(id, null, true),
              new AdminRequest.DeleteDeployment("eta", true))) {
        assertThatThrownBy(() -> client.callAdmin(request))
            .hasMessageContaining("needs the role \"deployer:");
      }
      client.callAdmin(new AdminRequest.DeleteDeployment("search_a", true));
    }
  }

  @Test
  void grpcAppliesTheCallersRoles() {
    DescribeReaderRequest request =
        DescribeReaderRequest.newBuilder()
            .setReader(ReaderId.newBuilder().setDeployment("eta").setManifestId(manifest.id()))
            .build();
    try (ClientFactory factory =
        ClientFactory.builder()
            .tlsCustomizer(tls -> tls.trustManager(cluster.getAuthority().getCaFile().toFile()))
            .build()) {
      Function<ClientCredentials, FeatureServiceGrpc.FeatureServiceBlockingStub> createStub =
          credentials ->
              GrpcClients.builder(cluster.getUrl())
                  .factory(factory)
                  .responseTimeout(TIMEOUT)
                  .setHeader("authorization", credentials.getAuthorizationHeader())
                  .build(FeatureServiceGrpc.FeatureServiceBlockingStub.class);
      assertThatThrownBy(() -> createStub.apply(withToken("a.b.c")).describeReader(request))
          .hasMessageStartingWith("UNAUTHENTICATED: the token");
      assertThatThrownBy(
              () -> createStub.apply(issueCredentials("reader:fraud")).describeReader(request))
          .hasMessageStartingWith("PERMISSION_DENIED");
      assertThat(
              createStub.apply(issueCredentials("reader:eta")).describeReader(request).toString())
          .contains("labels");
    }
  }

  @Test
  void bodyThatWouldExceedTheGatewaysHeapIsRefused() {
    byte[] body =
        ("{\"entities\": [" + "{},".repeat(5_000_000) + "{}]}").getBytes(StandardCharsets.UTF_8);
    // Without a Content-Length, the size is known only after the body has arrived.
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.getUrl().resolve("/v1/vectors"))
            .POST(HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)));
    try (HttpCaller http = new HttpCaller(issueCredentials("reader:eta"))) {
      assertThat(http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body())
          .contains("LIMIT_EXCEEDED");
    }
  }

  @Test
  void metricsNeedTheMonitorRoleAndHealthNeedsNone() {
    for (String nodeId : List.of("registry-1", "store-1", "gateway-1")) {
      URI root = cluster.getNode(nodeId).getMetricsUrl();
      assertThat(getStatus(withToken(""), root.resolve("/health"), null)).isEqualTo(200);
      assertThat(getStatus(withToken(""), root.resolve("/metrics"), null)).isEqualTo(401);
      assertThat(getStatus(issueCredentials("reader:*"), root.resolve("/metrics"), null))
          .isEqualTo(403);
      assertThat(getStatus(issueCredentials("monitor"), root.resolve("/metrics"), null))
          .isEqualTo(200);
    }
  }

  @Test
  void tokenSentWithoutTlsIsRefusedAndNotLogged() throws IOException {
    ClientCredentials credentials = issueCredentials("admin");
    URI url = URI.create(cluster.getUrl().toString().replace("https:", "http:") + "/v1/status");
    assertThat(getStatus(credentials, url, null)).isEqualTo(400);
    byte[] token = credentials.getToken().getBytes(StandardCharsets.UTF_8);
    assertThat(Files.readString(cluster.getNode("gateway-1").getLogFile()))
        .doesNotContain(credentials.getToken(), HexFormat.of().formatHex(token));
  }

  @Test
  void portsBetweenNodesRequireANodeCertificate() throws IOException {
    int registryPort = cluster.getNode("registry-1").getAddress().port();
    int storePeerPort = cluster.getNode("store-1").getAddress().port() + 1;
    for (int port : new int[] {registryPort, registryPort + 1, storePeerPort}) {
      try (SSLSocket socket =
          (SSLSocket)
              withToken("")
                  .createHttpsContext()
                  .getSocketFactory()
                  .createSocket("127.0.0.1", port)) {
        socket.setSoTimeout(30_000);
        assertThatThrownBy(() -> socket.getInputStream().read())
            .as("port " + port)
            .hasMessageContaining("certificate_required");
      }
    }
  }

  @Test
  void revocationEndsAnOpenClientUntilItsTokenFileIsReplaced() {
    Path file = cluster.getDirectory().resolve("reader.token");
    String credentials = "--credentials=" + cluster.getAuthority().directory();
    Object[] issue = {
      "token", "issue", credentials, "--name=eta", "--role=reader:eta", "-o", file, "--json"
    };
    String id = CommandResult.runCommand(issue).assertSuccess().parseJson().path("id").asString();
    try (GenlockClient client =
            connectClient(ClientCredentials.fromFiles(cluster.getAuthority().getCaFile(), file));
        FeatureReader reader = client.openReader("eta", manifest)) {
      CommandResult.runCommand("token", "revoke", credentials, UUID.fromString(id)).assertSuccess();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertFails(ErrorCode.UNAUTHENTICATED, () -> reader.getVector(KEY)));
      CommandResult.runCommand(issue).assertSuccess();
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> reader.getVector(KEY).getString(0).equals("seven"));
    }
  }

  @Test
  void scanWithAnInvalidCursorIsRefused() throws IOException {
    try (RawConnection raw = connectToStore(issueCredentials("admin"))) {
      List<ErrorCode> codes = new ArrayList<>();
      for (int shardId = 0; shardId < 8; shardId++) {
        for (long term = 0; term < 4; term++) {
          ClientRequest.Scan scan =
              new ClientRequest.Scan(
                  shardId, view.sourceId(), new ClientRequest.ScanCursor(term, Long.MAX_VALUE));
          byte[] reply = raw.call(MessageCodec.encodeFrame(new ClientRequest(1, scan)));
          codes.add(
              ((ClientReply.Failure) ClientFrames.decodeReply(reply, 0, reply.length).body())
                  .code());
        }
      }
      assertThat(codes).contains(ErrorCode.INVALID_ARGUMENT);
    }
  }

  @Test
  void administrativeRequestsWithBoundaryValuesCauseNoInternalError() {
    BoundaryRequests requests = new BoundaryRequests(new Random(1), "spare");
    Map<String, String> failures = new TreeMap<>();
    // Any other order would retire the generations before the other requests use them.
    for (Class<?> kind :
        BoundaryRequests.listKinds(AdminRequest.class)
            .sorted(
                Comparator.comparing(
                    type -> type.getSimpleName().matches("Retire.*|Stop.*|Collect.*")))
            .toList()) {
      for (int i = 0; i < 40; i++) {
        if (requests.createRecord(kind) instanceof AdminRequest<?> request) {
          try {
            admin.callAdmin(request);
          } catch (GenlockException e) {
            if (e.getCode() == ErrorCode.INTERNAL || e.getCode().isRetryable()) {
              failures.put(
                  kind.getSimpleName() + ": " + GenlockException.formatValue(e.getMessage()),
                  request.toString().replaceAll("9{100,}", "9..."));
            }
          }
        }
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void everyMutatedReadIsAnswered() throws IOException {
    Random random = new Random(1);
    try (RawConnection raw = connectToStore(issueCredentials("reader:eta"))) {
      for (int i = 0; i < 3000; i++) {
        byte[] frame = createRead(getRouteId("eta"), 7, 3);
        int header = ReadFrames.REQUEST_HEADER_BYTES;
        frame[header + random.nextInt(frame.length - header)] = (byte) random.nextInt();
        frame = i % 2 == 0 ? frame : Arrays.copyOf(frame, header + random.nextInt(frame.length));
        assertThat(raw.call(frame)[0]).isEqualTo(FrameType.READ_REPLY);
      }
    }
  }

  @Test
  void incompleteFramesCannotFillTheHeap() throws IOException {
    List<RawConnection> connections = new ArrayList<>();
    ClientCredentials credentials = issueCredentials("reader:eta");
    int closedCount = 0;
    try {
      for (int i = 0; i < 8; i++) {
        connections.add(connectToStore(credentials));
        try {
          connections.getLast().sendBytes(Connection.MAX_FRAME_BYTES, new byte[40 << 20]);
        } catch (IOException closedByNode) {
          closedCount++;
        }
      }
    } finally {
      connections.forEach(RawConnection::close);
    }
    assertThat(closedCount).isEqualTo(8);
  }

  @Test
  void unreadRepliesCannotFillTheMemory() throws IOException {
    admin.openWriter("own", 1, null).write(List.of(createRow(9, "x".repeat(900_000))));
    try (RawConnection raw = connectToStore(issueCredentials("reader:eta"))) {
      assertThat(
              ErrorCode.fromWireNumber(
                  raw.call(createRead(getRouteId("eta"), 9, 200))[ReadFrames.REPLY_STATUS_OFFSET]))
          .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }
    List<RawConnection> connections = new ArrayList<>();
    byte[] read = createRead(getRouteId("eta"), 9, 1);
    Path logFile = cluster.getNode("store-1").getLogFile();
    int logOffset = Files.readString(logFile).length();
    try {
      for (int i = 0; i < 150; i++) {
        connections.add(connectToStore(issueCredentials("reader:eta")));
      }
      // The kernel buffers the first replies, so reads are sent until the node closes a connection.
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .until(() -> !connections.stream().allMatch(connection -> trySend(connection, read)));
      // Another test logs the same reason, and an exhausted heap would also close a connection.
      assertThat(Files.readString(logFile).substring(logOffset))
          .contains("the port's limit")
          .doesNotContain("OutOfMemoryError");
    } finally {
      connections.forEach(RawConnection::close);
    }
  }

  @Test
  void readerCannotReadAFeatureOutsideItsManifest() {
    String text =
        "views: [{name: profile, source: own, max_staleness: never, features: [{name: text, type: string},"
            + " {name: secret, type: string, expression: text}]}]";
    admin.callAdmin(new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("test", text))));
    await()
        .atMost(TIMEOUT)
        .until(() -> admin.getAdminClient().getView("profile", 1).state() == GenerationState.READY);
    Manifest narrow =
        admin.callAdmin(new AdminRequest.CreateManifest(List.of("profile@1:text"), false));
    admin.callAdmin(new AdminRequest.PromoteDeployments(Map.of("narrow", narrow.id()), null));
    ManifestFeature secret = new ManifestFeature(null, "profile", "secret");

    try (GenlockClient client = connectClient(issueCredentials("reader:narrow"))) {
      assertThat(client.openReader("narrow", narrow).getVector(KEY).getString(0))
          .isEqualTo("seven");
    }
    for (List<ManifestFeature> features :
        List.of(List.of(secret), List.of(narrow.features().getFirst(), secret))) {
      try (GenlockClient client = connectClient(issueCredentials("reader:narrow"))) {
        FeatureReader reader =
            client.openReader("narrow", new Manifest(narrow.id(), features, narrow.views()));
        assertFails(ErrorCode.PERMISSION_DENIED, () -> reader.getVector(KEY));
      }
    }
  }
}
