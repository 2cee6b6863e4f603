package dev.genlock.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.gateway.GatewayServer;
import dev.genlock.gateway.GatewaySettings;
import dev.genlock.gateway.feast.proto.GetFeastServingInfoRequest;
import dev.genlock.gateway.feast.proto.GetOnlineFeaturesRequest;
import dev.genlock.gateway.v1.CancelReshardRequest;
import dev.genlock.gateway.v1.DescribeReaderRequest;
import dev.genlock.gateway.v1.EraseKeysRequest;
import dev.genlock.gateway.v1.GetVectorsRequest;
import dev.genlock.gateway.v1.ListDataVersionsRequest;
import dev.genlock.gateway.v1.ReaderId;
import dev.genlock.gateway.v1.RollBackSourceRequest;
import dev.genlock.gateway.v1.WriteRowsRequest;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryNodeReply;
import dev.genlock.protocol.security.ClientCredentials;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.serving.RouteKey;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Sends every kind of request of every protocol with a token of every role and scope. The expected
 * roles are those of docs/security.md. A kind that the tables lack fails the test.
 *
 * <p>Requests name the source and view {@code orders@1} and the deployment {@code eta}. Any answer
 * but a denial counts as permitted.
 */
@Timeout(300)
class RoleMatrixTest {
  private static final String DEFINITIONS =
      """
      entities: [{name: item, key: id, type: int64}]
      sources:
        - {name: orders, entities: [item], timestamp_field: time, initial_load: none, max_lag: never, columns: [{name: x, type: int64}]}
      views:
        - {name: orders, source: orders, max_staleness: never, features: [{name: x, type: int64}]}
      """;

  private static final List<String> ROLES =
      splitWords(
          """
          admin monitor planner owner:orders owner:ord* owner:* owner:other
          deployer:eta deployer:et* deployer:* deployer:other
          reader:eta reader:eta/ID reader:eta/0 reader:* reader:other
          writer:orders writer:orders@1 writer:orders@2 writer:* writer:other
          """);

  /** The roles that a request needs one of. Each pattern is a regular expression. */
  private enum Access {
    ANY(".*"),
    ADMIN("admin"),
    MONITOR("admin|monitor|planner|owner:.*|deployer:.*"),
    PLAN("admin|planner|owner:.*|deployer:.*"),
    APPLY("admin|owner:.*"),
    OWN("admin|owner:(orders|ord\\*|\\*)"),
    REGISTER("admin|owner:.*|deployer:.*"),
    DEPLOY("admin|deployer:(eta|et\\*|\\*)"),
    DEPLOY_ALL("admin|deployer:\\*"),
    READ("admin|reader:(eta|eta/ID|\\*)"),
    READ_ALL("admin|reader:(eta|\\*)"),
    WRITE("admin|writer:(orders|orders@1|\\*)"),
    DESCRIBE_SOURCE(MONITOR.pattern + "|" + WRITE.pattern),
    DESCRIBE_MANIFEST(MONITOR.pattern + "|reader:(eta|eta/ID|\\*|other)"),
    /** The token itself names the manifest or generation. */
    BOUND_READ("reader:eta/.*"),
    BOUND_WRITE("writer:orders@.*");

    private final String pattern;

    Access(String pattern) {
      this.pattern = pattern;
    }
  }

  /**
   * A kind of {@link AdminRequest}. {@code +force} sets that field, and {@code +all} names no
   * deployment.
   */
  private static final String ADMIN_TABLE =
      """
      ANY GetNodes
      MONITOR GetStatus GetHistory GetKeyspaces GetErasure GetErasures GetView Diff ListFeatures
      PLAN Plan
      APPLY Apply
      OWN StopView BackfillView RetireView RetireSource
      ADMIN StopView+force BackfillView+force RetireView+force RetireSource+force
      REGISTER CreateManifest ImportManifest
      DEPLOY Admit PromoteDeployments PromoteView Rollback RevokeManifest DeleteDeployment
      DEPLOY PreviewRollout SetLogFraction
      DEPLOY_ALL PromoteView+all Rollback+all RevokeManifest+all
      DESCRIBE_SOURCE GetSource GetDataVersions
      DESCRIBE_MANIFEST GetManifest
      WRITE BeginLoad SealLoad BeginReplace SealReplace AbandonDataChange RollBackSource GetDataChange
      WRITE RecordLoadedColumns
      WRITE GetRecordedWrite RecordWrite RecordCorrection AuditCorrection OpenWriter CheckpointWriter CloseWriter
      ADMIN DeclareComplete CollectGarbage Erase ExportErasures ImportErasures DropErasures
      ADMIN ExportCatalog GetCatalogPart UploadCatalogPart BeginRestore FinishRestore
      ADMIN DrainNode RemoveNode RecoverShard UpgradeCluster ReshardKeyspace CancelReshard PinKeyspace
      ADMIN ConfirmNodeStopped ReportHistoryNode
      MONITOR GetHistoryNode
      """;

  /** Access, method, route and body. {@code ?} stands for {@code ?dry_run=true}. */
  private static final String HTTP_TABLE =
      """
      ANY GET /health
      ANY HEAD /health
      ANY GET /v1/cluster
      MONITOR GET /metrics
      MONITOR GET /v1/latency
      MONITOR GET /v1/status
      MONITOR GET /v1/history
      MONITOR GET /v1/features
      MONITOR GET /v1/keyspaces
      MONITOR GET /v1/diff?left=orders@1&right=orders@1
      MONITOR GET /v1/erasures
      MONITOR GET /v1/erasures/:epoch
      MONITOR GET VIEW
      DESCRIBE_SOURCE GET SOURCE
      DESCRIBE_SOURCE GET SOURCE/versions
      DESCRIBE_MANIFEST GET /v1/manifests/:id
      PLAN POST /v1/plans {}
      APPLY POST /v1/definitions? {}
      OWN POST VIEW/stop? {}
      OWN POST VIEW/backfill? {}
      OWN POST VIEW/retire? {}
      OWN POST SOURCE/retire? {}
      ADMIN POST VIEW/stop? {'force':true}
      ADMIN POST VIEW/backfill? {'force':true}
      ADMIN POST VIEW/retire? {'force':true}
      ADMIN POST SOURCE/retire? {'force':true}
      REGISTER POST /v1/manifests? {'features':['orders@1:x']}
      DEPLOY POST /v1/admissions? {'deployments':{'eta':'ID'}}
      DEPLOY POST /v1/promotions? {'deployments':{'eta':'ID'}}
      DEPLOY POST /v1/promotions? {'view':'orders','generation':1,'deployments':['eta']}
      DEPLOY POST /v1/rollbacks? {'deployments':['eta']}
      DEPLOY POST /v1/manifests/:id/revoke? {'deployments':['eta']}
      DEPLOY POST /v1/deployments/:name/delete? {}
      DEPLOY POST /v1/deployments/:name/log? {'sample':0}
      READ_ALL GET /v1/deployments/:name/log?request_id=a
      READ_ALL POST /v1/deployments/:name/log/search {'request_id':'a'}
      MONITOR GET /v1/deployments/:name/skew
      MONITOR POST /v1/deployments/:name/drift {}
      DEPLOY POST /v1/deployments/:name/drift {'save_baseline':true}
      MONITOR GET /v1/history-node
      DEPLOY_ALL POST /v1/promotions? {'view':'orders','generation':1}
      DEPLOY_ALL POST /v1/rollbacks? {'epoch':1}
      DEPLOY_ALL POST /v1/manifests/:id/revoke? {}
      READ POST /v1/vectors {'deployment':'eta','manifest':'ID','entities':[{'id':7}]}
      READ POST /feast/:deployment/:manifest/get-online-features {'entities':{'id':[7]}}
      BOUND_READ POST /feast/get-online-features {'entities':{'id':[7]}}
      ADMIN POST VIEW/vectors {'entities':[{'id':7}]}
      WRITE POST SOURCE/rows {'rows':[]}
      WRITE POST SOURCE/writers/:writer/open? {}
      WRITE POST SOURCE/writers/:writer/rows {'token':1,'rows':[]}
      WRITE POST SOURCE/writers/:writer/checkpoint? {'token':1}
      WRITE POST SOURCE/writers/:writer/close? {'token':1}
      WRITE POST SOURCE/load/begin? {'row_count':1}
      WRITE POST SOURCE/load/rows {'rows':[]}
      WRITE POST SOURCE/load/seal? {'row_count':0,'expected_row_count':0}
      WRITE POST SOURCE/replace? {'row_count':1,'as_of':'2020-01-01'}
      WRITE POST SOURCE/rollback? {}
      WRITE GET SOURCE/data-changes/:id
      WRITE POST SOURCE/data-changes/:id/rows {'rows':[]}
      WRITE POST SOURCE/data-changes/:id/seal? {'row_count':0}
      WRITE POST SOURCE/data-changes/:id/abandon? {}
      WRITE POST /feast/:name/:generation/push {}
      WRITE POST /feast/:name/:generation/write-to-online-store {}
      WRITE POST /feast/:name/:generation/:revision/push {}
      WRITE POST /feast/:name/:generation/:revision/write-to-online-store {}
      BOUND_WRITE POST /feast/push {}
      BOUND_WRITE POST /feast/write-to-online-store {}
      ADMIN POST /v1/erasures? {'keys':{'item':[1]}}
      ADMIN POST /v1/erasures/drop? {'before':'2020-01-01'}
      ADMIN POST /v1/sources/declare-complete? {'sources':['orders@1'],'until':'now','reason':'idle'}
      ADMIN POST /v1/gc? {}
      ADMIN POST /v1/cluster/upgrade? {}
      ADMIN POST /v1/nodes/:id/drain? {}
      ADMIN POST /v1/nodes/:id/remove? {}
      ADMIN POST /v1/nodes/:id/confirm-stopped? {}
      ADMIN POST /v1/keyspaces/:id/reshard? {'cancel':true}
      ADMIN POST /v1/keyspaces/:id/pin? {}
      ADMIN POST /v1/shards/:id/recover? {}
      """
          .replace("VIEW", "/v1/views/:name/generations/:generation")
          .replace(" SOURCE", " /v1/sources/:name/generations/:generation");

  /** One request. {@code kind} is shared by the variants of a kind. */
  private record Row(String kind, String description, Access access, Sender sender) {}

  private interface Sender {
    /** Returns whether the request was denied. */
    boolean send(ClientCredentials credentials, RawConnection connection) throws Exception;
  }

  private static LocalCluster cluster;
  private static GenlockClient admin;
  private static ClientFactory httpFactory;
  private static BlockingWebClient http;
  private static Manifest manifest;

  @BeforeAll
  @Timeout(300)
  static void startCluster() {
    cluster =
        LocalCluster.startTemporary(
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withStoreNodeCount(1)
                .withSecure(true)
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-Xmx256m")));
    admin =
        GenlockClient.connect(
            cluster.getStoreAddresses(),
            ClientOptions.DEFAULT.withCredentials(cluster.getAuthority().getAdminCredentials()));
    admin.callAdmin(
        new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("test", DEFINITIONS))));
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> admin.getAdminClient().getView("orders", 1).state() == GenerationState.READY);
    manifest = admin.callAdmin(new AdminRequest.CreateManifest(List.of("orders@1:x"), false));
    admin.callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), null));
    httpFactory =
        ClientFactory.builder()
            .tlsCustomizer(tls -> tls.trustManager(cluster.getAuthority().getCaFile().toFile()))
            .build();
    http =
        WebClient.builder(cluster.getUrl())
            .factory(httpFactory)
            .responseTimeoutMillis(60_000)
            .build()
            .blocking();
  }

  @AfterAll
  static void stopCluster() {
    httpFactory.close();
    admin.close();
    cluster.close();
  }

  @Test
  void everyAdministrativeRequestNeedsItsRole() throws Exception {
    Map<String, Class<?>> kinds =
        BoundaryRequests.listKinds(AdminRequest.class)
            .collect(Collectors.toMap(Class::getSimpleName, type -> type));
    List<Row> rows = new ArrayList<>();
    for (String line : ADMIN_TABLE.lines().toList()) {
      List<String> words = splitWords(line);
      for (String word : words.subList(1, words.size())) {
        String kind = word.replaceFirst("\\+.*", "");
        byte[] request =
            AdminCodec.encodeRequest(
                createAdminRequest(kinds.get(kind), word), AdminOptions.DEFAULT.withDryRun(true));
        rows.add(
            new Row(
                kind,
                word,
                Access.valueOf(words.getFirst()),
                (_, connection) -> isDenied(connection, new ClientRequest.Admin(request))));
      }
    }

    checkRows(rows, kinds.keySet());
  }

  @Test
  void everyRequestOfTheClientPortNeedsItsRole() throws Exception {
    ViewGeneration view = admin.getAdminClient().getView("orders", 1);
    List<RouteKey> routes = List.of(new RouteKey("eta", manifest.id()));
    byte[] key = KeyCodec.encodeInt64(7);
    byte[] block =
        admin
            .openWriter("orders", 1, null)
            .encodeRows(List.of(Map.of("id", 7, "time", Instant.EPOCH, "x", 1)), 0);
    List<Row> rows = new ArrayList<>();
    BiConsumer<Access, ClientRequest.Body> addRow =
        (access, body) ->
            rows.add(
                new Row(
                    body.getClass().getSimpleName(),
                    body.toString(),
                    access,
                    (_, connection) -> isDenied(connection, body)));
    addRow.accept(Access.ANY, new ClientRequest.Ping());
    addRow.accept(Access.ANY, new ClientRequest.RenewLease());
    addRow.accept(Access.ANY, new ClientRequest.ReportReads(List.of()));
    addRow.accept(Access.ANY, new ClientRequest.ReportMissingValues(List.of()));
    addRow.accept(Access.READ, new ClientRequest.ResolveRoutes(routes, 0));
    addRow.accept(Access.ANY, new ClientRequest.ReleaseRoutes(routes));
    addRow.accept(Access.DESCRIBE_SOURCE, new ClientRequest.ResolveSource("orders", 1));
    addRow.accept(Access.MONITOR, new ClientRequest.ResolveView("orders", 1));
    addRow.accept(Access.WRITE, new ClientRequest.Scan(1, view.sourceId(), null));
    addRow.accept(Access.ADMIN, new ClientRequest.Scan(1, view.id(), null));
    addRow.accept(
        Access.WRITE, new ClientRequest.ReadPositions(view.sourceId(), 0, true, List.of(key)));

    addRow.accept(Access.ADMIN, new ClientRequest.ReadInputs(1, view.id(), key));
    addRow.accept(Access.ADMIN, new ClientRequest.ReadChanges(1, -1, 0, false));
    addRow.accept(Access.ADMIN, new ClientRequest.DescribeSources(0));
    addRow.accept(Access.ADMIN, new ClientRequest.GetReadLog(0, 0));
    addRow.accept(
        Access.READ,
        new ClientRequest.LogReads(
            List.of(new ClientRequest.RouteLog(routes.getFirst(), new byte[0], 0)), 0));
    addRow.accept(
        Access.MONITOR,
        new ClientRequest.Admin(
            AdminCodec.encodeRequest(AdminRequest.GetStatus.ALL, AdminOptions.DEFAULT)));
    for (ClientRequest.WriteKind kind : ClientRequest.WriteKind.values()) {
      Access access =
          switch (kind) {
            case PUSH, LOAD, SESSION, OVERWRITE, REPLACE -> Access.WRITE;
            case RESTORE -> Access.ADMIN;
          };
      ClientRequest.Write write = new ClientRequest.Write(1, 0, 0, kind, null, false, block);
      addRow.accept(access, write);
      addRow.accept(access, ClientRequest.Proxy.wrapRequest("store-1", write));
    }
    addRow.accept(
        Access.WRITE,
        ClientRequest.Proxy.wrapRequest(
            "store-1", new ClientRequest.Scan(1, view.sourceId(), null)));
    addRow.accept(
        Access.ADMIN,
        ClientRequest.Proxy.wrapRequest(
            "store-1", new ClientRequest.ReadInputs(1, view.id(), key)));
    long routeId = Route.create("eta", manifest.id(), List.of(view.id())).id();
    rows.add(
        new Row(
            "read",
            "read of a route",
            Access.READ,
            (_, connection) -> isReadDenied(connection, routeId)));
    rows.add(
        new Row(
            "read",
            "read of a view",
            Access.ADMIN,
            (_, connection) -> isReadDenied(connection, view.id())));
    // Updates follow a subscription, and an expectation has no reply, so they get a connection of
    // their own.
    Sender subscriber =
        (credentials, _) -> {
          try (RawConnection connection = connectToStore(credentials)) {
            byte[] frame = encodeRequest(new ClientRequest.ExpectCluster("other"));
            connection.sendBytes(frame.length, frame);
            return isDenied(connection, new ClientRequest.Subscribe(true));
          }
        };
    rows.add(new Row("Subscribe", "Subscribe", Access.ANY, subscriber));
    rows.add(new Row("ExpectCluster", "ExpectCluster", Access.ANY, subscriber));

    checkRows(
        rows,
        Stream.concat(
                Stream.of("read"),
                Stream.of(ClientRequest.Body.class.getPermittedSubclasses())
                    .map(Class::getSimpleName))
            .toList());
  }

  @Test
  void everyRouteAndMethodOfTheGatewayNeedsItsRole() throws Exception {
    List<Row> rows = new ArrayList<>(HTTP_TABLE.lines().map(RoleMatrixTest::parseHttpRow).toList());
    ReaderId reader =
        ReaderId.newBuilder().setDeployment("eta").setManifestId(manifest.id()).build();
    GetVectorsRequest read = GetVectorsRequest.newBuilder().setReader(reader).build();
    DescribeReaderRequest.Builder description =
        DescribeReaderRequest.newBuilder().setReader(reader);
    String service = "/genlock.v1.FeatureService/";
    String feastService = "/feast.serving.ServingService/";
    rows.add(
        createHttpRow(
            Access.READ,
            HttpMethod.POST,
            "/v1/packed-vectors",
            "application/protobuf",
            read.toByteArray()));
    rows.add(createGrpcRow(Access.READ, service + "GetVectors", read));
    rows.add(createGrpcRow(Access.READ, service + "DescribeReader", description.build()));
    rows.add(
        createGrpcRow(
            Access.READ,
            service + "DescribeReader",
            description.setActiveManifestOnly(true).build()));
    for (String method : List.of("WriteRows", "WriteKeyedRows")) {
      rows.add(
          createGrpcRow(
              Access.WRITE,
              service + method,
              WriteRowsRequest.newBuilder().setSource("orders").setGeneration(1).build()));
    }
    rows.add(
        createGrpcRow(
            Access.DESCRIBE_SOURCE,
            service + "ListDataVersions",
            ListDataVersionsRequest.newBuilder().setSource("orders").setGeneration(1).build()));
    rows.add(
        createGrpcRow(
            Access.WRITE,
            service + "RollBackSource",
            RollBackSourceRequest.newBuilder()
                .setSource("orders")
                .setGeneration(1)
                .setDryRun(true)
                .build()));
    rows.add(
        createGrpcRow(
            Access.ADMIN,
            service + "EraseKeys",
            EraseKeysRequest.newBuilder().setDryRun(true).build()));
    rows.add(
        createGrpcRow(
            Access.ADMIN, service + "CancelReshard", CancelReshardRequest.getDefaultInstance()));
    rows.add(
        createGrpcRow(
            Access.ANY,
            feastService + "GetFeastServingInfo",
            GetFeastServingInfoRequest.getDefaultInstance()));
    rows.add(
        createGrpcRow(
            Access.READ,
            feastService + "GetOnlineFeatures",
            GetOnlineFeaturesRequest.getDefaultInstance()));

    try (GatewayServer gateway =
        GatewayServer.start(
            new GatewaySettings(new Address("127.0.0.1", 0), cluster.getStoreAddresses()))) {
      checkRows(rows, gateway.listApiRoutes());
    }
  }

  private static void checkRows(List<Row> rows, Collection<String> expectedKinds) throws Exception {
    assertThat(rows.stream().map(Row::kind).distinct())
        .containsExactlyInAnyOrderElementsOf(expectedKinds);
    List<String> violations = new ArrayList<>();
    for (String role : ROLES) {
      String token =
          cluster
              .getAuthority()
              .issueToken("ana", List.of(role.replace("ID", manifest.id())), Duration.ofHours(1))
              .text();
      ClientCredentials credentials =
          ClientCredentials.of(cluster.getAuthority().getCaFile(), () -> token);
      try (RawConnection connection = connectToStore(credentials)) {
        for (Row row : rows) {
          boolean isDenied = row.sender().send(credentials, connection);
          if (isDenied == role.matches(row.access().pattern)) {
            violations.add(
                role + (isDenied ? " is denied " : " is permitted ") + row.description());
          }
        }
      }
    }
    assertThat(violations).isEmpty();
  }

  private static AdminRequest<?> createAdminRequest(Class<?> type, String variant)
      throws Exception {
    RecordComponent[] fields = type.getRecordComponents();
    return (AdminRequest<?>)
        type.getConstructor(
                Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new))
            .newInstance(Stream.of(fields).map(field -> createField(field, variant)).toArray());
  }

  private static @Nullable Object createField(RecordComponent field, String variant) {
    if (field.getName().equals("deployments") && variant.endsWith("+all")) {
      return null;
    } else if (field.getName().equals("deployments")) {
      return field.getType() == Map.class ? Map.of("eta", manifest.id()) : List.of("eta");
    }
    return switch (field.getType().getSimpleName()) {
      case "String" ->
          switch (field.getName()) {
            case "deployment" -> "eta";
            case "manifestId" -> manifest.id();
            default -> "orders";
          };
      case "boolean" -> variant.endsWith("+" + field.getName());
      case "int" -> 1;
      case "double" -> 0.0;
      case "long" -> 1L;
      case "byte[]" -> new byte[0];
      case "List" -> List.of();
      case "Map" -> Map.of();
      case "Instant" -> Instant.EPOCH;
      case "Manifest" -> manifest;
      case "Rollout" -> new AdminRequest.Admit(Map.of("eta", manifest.id()), null);
      case "Pin" -> Keyspace.Pin.NONE;
      case "HistoryNodeReply" -> new HistoryNodeReply("history", "https://127.0.0.1:1", 0);
      default -> null;
    };
  }

  private static boolean isDenied(RawConnection connection, ClientRequest.Body body)
      throws IOException {
    byte[] frame = connection.call(encodeRequest(body));
    return switch (ClientFrames.decodeReply(frame, 0, frame.length).body()) {
      case ClientReply.Failure failure -> failure.code() == ErrorCode.PERMISSION_DENIED;
      case ClientReply.Routes routes -> routes.routes().getFirst().refusal() != null;
      default -> false;
    };
  }

  private static boolean isReadDenied(RawConnection connection, long routeId) throws IOException {
    return connection
            .call(SecureClusterTest.createRead(routeId, 7, 1))[ReadFrames.REPLY_STATUS_OFFSET]
        != ReadFrames.STATUS_OK;
  }

  private static Row parseHttpRow(String line) {
    List<String> words = splitWords(line);
    String body =
        words.size() < 4 ? "" : words.get(3).replace('\'', '"').replace("ID", manifest.id());
    return createHttpRow(
        Access.valueOf(words.get(0)),
        HttpMethod.valueOf(words.get(1)),
        words.get(2),
        "application/json",
        body.getBytes(StandardCharsets.UTF_8));
  }

  private static Row createGrpcRow(Access access, String path, MessageLite request) {
    byte[] message = request.toByteArray();
    byte[] body =
        ByteBuffer.allocate(5 + message.length)
            .put((byte) 0)
            .putInt(message.length)
            .put(message)
            .array();
    return createHttpRow(access, HttpMethod.POST, path, "application/grpc+proto", body);
  }

  private static Row createHttpRow(
      Access access, HttpMethod method, String route, String contentType, byte[] body) {
    String path =
        route
            .replaceFirst("\\?$", "?dry_run=true")
            .replace("deployments/:name", "deployments/eta")
            .replace(":deployment", "eta")
            .replaceFirst("(?<=manifests/):id|:manifest", manifest.id())
            .replace(":name", "orders")
            .replaceAll(":\\w+", "1");
    return new Row(
        method + " " + route.replaceFirst("\\?.*", ""),
        method + " " + path + " " + new String(body, StandardCharsets.UTF_8),
        access,
        (credentials, _) -> {
          AggregatedHttpResponse reply =
              http.execute(
                  RequestHeaders.builder(method, path)
                      .add("authorization", credentials.getAuthorizationHeader())
                      .add("content-type", contentType)
                      .add("genlock-route", "eta/" + manifest.id())
                      .build(),
                  body);
          return reply.status().code() == 403
              || reply.headers().contains("genlock-error-code", "PERMISSION_DENIED")
              || reply.contentUtf8().contains("the request is not bound");
        });
  }

  private static RawConnection connectToStore(ClientCredentials credentials) throws IOException {
    return new RawConnection(cluster.getStoreAddresses().getFirst(), credentials);
  }

  private static byte[] encodeRequest(ClientRequest.Body body) {
    return ClientFrames.encodeRequest(new ClientRequest(1, body));
  }

  private static List<String> splitWords(String text) {
    return List.of(text.strip().split("\\s+"));
  }
}
