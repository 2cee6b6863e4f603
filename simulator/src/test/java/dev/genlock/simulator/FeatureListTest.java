package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.FeaturesReply;
import dev.genlock.registry.catalog.generation.OfflineCatalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The deployment eta reads one feature of sums, and another through a request view. */
class FeatureListTest extends SourceClusterFixture {
  private static final List<AdminRequest.DefinitionFile> FILES =
      List.of(
          new AdminRequest.DefinitionFile(
              "b.yaml",
              """
              entities: [{name: customer, key: id, type: int64}]
              sources:
                - {name: stats, entities: [customer], timestamp_field: time, initial_load: none,
                   max_lag: never, columns: [{name: total, type: int64}]}
              views:
                - name: sums
                  source: stats
                  owner: Growth
                  max_staleness: never
                  features:
                    - {name: total, type: int64}
                    - {name: twice, type: int64, expression: "total * 2"}
                    - {name: thrice, type: int64, expression: "total * 3", description: For coupons}
              request_views:
                - name: shares
                  request: [{name: divisor, type: int64}]
                  inputs: {row: sums}
                  features: [{name: share, type: int64, expression: "row.twice / request.divisor"}]
              """));
  private static final AdminRequest.CreateManifest MANIFEST =
      new AdminRequest.CreateManifest(List.of("sums@1:total", "shares@1:share"), false);

  private Manifest manifest;

  @BeforeEach
  void readOneVector() {
    startCluster(3);
    callAdmin(new AdminRequest.Apply(FILES));
    runForMillis(3000);
    manifest = callAdmin(MANIFEST);
    callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), 0.0));
    awaitResult(
        awaitResult(client.openReaderAsync("eta", manifest))
            .getVectorAsync(Map.of("id", 1, "divisor", 2)));
  }

  @Test
  void listHasReadersAndSizesAndCanBeSearched() {
    assertThat(listFeatures(null, null))
        .extracting(
            feature ->
                feature.formatReference() + feature.readers() + (feature.sourceByteCount() > 0))
        .containsExactly(
            "orders_view@1:text[]true",
            "shares@1:share[eta]false",
            "sums@1:total[eta]false",
            "sums@1:twice[eta]false",
            "sums@1:thrice[]false");
    assertThat(listNames("COUPON", null)).containsExactly("thrice");
    assertThat(listNames("growth", null)).containsExactly("total", "twice", "thrice");
    assertThat(listNames("sums:tw", null)).containsExactly("twice");
  }

  @Test
  void lastReadOutlastsARevocationAndARestartOfAllNodes() {
    assertThat(listNames(null, Duration.ofSeconds(30))).containsExactly("text", "thrice");

    callAdmin(new AdminRequest.RevokeManifest(manifest.id(), null, true));
    runForMillis(60_000);
    cluster.listServers().forEach(server -> server.crash(false, 0));
    runForMillis(15_000);

    assertThat(listNames(null, Duration.ofMinutes(5))).containsExactly("text", "thrice");
    assertThat(listNames(null, Duration.ofSeconds(30))).hasSize(5);
  }

  @Test
  void manifestWithoutAClusterEqualsThatOfTheClusterExceptForSourceNumbers() {
    OfflineCatalog catalog = new OfflineCatalog(FILES);

    Manifest offline = catalog.createManifest(MANIFEST);

    assertThat(offline)
        .usingRecursiveComparison()
        .ignoringFields("views.generations.sourceNumber")
        .isEqualTo(manifest);
    assertThat(Manifest.fromJson(offline.toJson()).views())
        .allMatch(
            binding -> Integer.valueOf(0).equals(binding.getTrainedGeneration().sourceNumber()));
    assertThatThrownBy(
            () ->
                catalog.createManifest(new AdminRequest.CreateManifest(List.of("sums@2:*"), false)))
        .hasMessageContaining("numbered 1");
  }

  private List<FeaturesReply.Feature> listFeatures(
      @Nullable String search, @Nullable Duration unused) {
    return callAdmin(new AdminRequest.ListFeatures(search, unused)).features();
  }

  private List<String> listNames(@Nullable String search, @Nullable Duration unused) {
    return listFeatures(search, unused).stream().map(FeaturesReply.Feature::name).toList();
  }
}
