package dev.genlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpRequestWriter;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.KeyBatch;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.gateway.http.ErrorReplies;
import dev.genlock.gateway.http.MemoryBudget;
import dev.genlock.gateway.http.Router;
import dev.genlock.gateway.http.TransferLimit;
import dev.genlock.gateway.read.Explainer;
import dev.genlock.gateway.read.FeatureSelection;
import dev.genlock.gateway.read.SelectionCache;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What requests retain and reserve. */
@Tag("slow")
class RequestMemoryTest {
  private static final int ROW_BYTES = 500_000;

  private static GatewayFixture gateway;
  private static GenlockClient client;
  private static FeatureReader reader;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    gateway = new GatewayFixture(directory);
    client = gateway.connectClient();
    String definitions =
        GatewayFixture.DEFINITIONS
            .replace("NAME", "wide")
            .replace("columns: [", "columns: [{name: text, type: string}, ")
            .replace("expression: seconds", "expression: seconds + 1.0");
    gateway.post("/v1/definitions", definitions).expectSuccess();
    gateway.waitUntilReady("wide", 1);
    gateway
        .post(
            "/v1/sources/wide/generations/1/rows",
            "{'rows':[{'shop_id':7,'at':'2020-01-07','seconds':null,'text':'%s'}]}"
                .formatted("x".repeat(ROW_BYTES)))
        .expectSuccess();
    String features =
        IntStream.range(0, 64)
            .mapToObj("'a%d(shop_id)=wide@1:time'"::formatted)
            .collect(Collectors.joining(","));
    Manifest manifest =
        Manifest.fromJson(gateway.post("/v1/manifests", "{'features':[" + features + "]}").body());
    gateway
        .post("/v1/promotions", "{'deployments':{'wide':'" + manifest.id() + "'}}")
        .expectSuccess();
    reader = client.openReader("wide", manifest);
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    gateway.close();
  }

  @Test
  void explanationReservesOneSourceRowAtATime() {
    KeyBatch keys = reader.convertKeys(List.of(Map.of("shop_id", 7)));
    AtomicLong reservedBytes = new AtomicLong();

    var explanations =
        new Explainer(client, reader, keys, reservedBytes::addAndGet)
            .explainBatch(reader.getVectors(keys));

    assertThat(explanations.getFirst())
        .hasSize(64)
        .allMatch(value -> value.message().endsWith("seconds = null"));
    assertThat(reservedBytes.get()).isBetween((long) ROW_BYTES, 32L * ROW_BYTES);
  }

  @Test
  void selectionsAreBoundedByTheirSize() {
    SelectionCache cache = new SelectionCache(1 << 20);
    List<FeatureSelection> selections =
        IntStream.range(0, 8)
            .mapToObj(
                index ->
                    new FeatureSelection(
                        Collections.nCopies(400, "a" + index + "=wide:time"), Map.of()))
            .toList();

    selections.forEach(
        selection ->
            assertThat(cache.findResult(reader, selection, true).getFeatures()).hasSize(400));

    assertThat(selections)
        .filteredOn(selection -> cache.findResult(reader, selection, false) != null)
        .hasSize(2);
  }

  @Test
  void replyThatDoesNotFitIsRefusedUnlessItReportsAChange() {
    byte[] largeReply = new byte[600 << 10];
    ServerBuilder builder =
        Server.builder()
            .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .errorHandler(new ErrorReplies())
            .decorator(new TransferLimit(1 << 20));
    Router router =
        new Router(builder, new SimpleMeterRegistry(), new MemoryBudget(1 << 30, 1 << 30))
            .allowAnyRole();
    router.addPost("/read", List.of(), _ -> largeReply);
    router.addChange("/change", _ -> largeReply);
    try (Server server = builder.build()) {
      server.start().join();
      WebClient http = WebClient.of("http://127.0.0.1:" + server.activeLocalPort());
      HttpRequestWriter upload =
          HttpRequest.streaming(
              RequestHeaders.builder(HttpMethod.POST, "/read").contentLength(600 << 10).build());
      var _ = http.execute(upload).aggregate();

      AggregatedHttpResponse refusal =
          Awaitility.await()
              .until(
                  () -> http.blocking().post("/read", ""), reply -> reply.status().code() != 200);

      assertThat(refusal.contentUtf8()).contains("OVERLOADED");
      assertThat(http.blocking().post("/change", "").content().length())
          .isEqualTo(largeReply.length);
      upload.abort();
    }
  }
}
