package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.KeyColumn;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source with {@link #KEY_COUNT} rows switches to an empty snapshot. */
class VersionSwitchTest extends SourceClusterFixture {
  private static final List<Map<String, Integer>> KEYS =
      IntStream.range(0, KEY_COUNT).mapToObj(key -> Map.of("id", key)).toList();

  private static final String WIDER_SOURCE =
      """
      sources:
        - {name: orders, entities: [customer], timestamp_field: time, initial_load: none,
           max_lag: never, columns: [{name: text, type: string}, {name: note, type: string}]}
      views:
        - {name: wide_view, source: orders, max_staleness: never, features: [{name: text, type: string}]}
      """;

  private FeatureReader reader;

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void oneReadHasRowsOfOneDataVersion(int storeCount) {
    CompletableFuture<?> seal = sealEmptyLoad(storeCount);

    assertUnmixedReadsUntil(seal);
  }

  @Test
  void aliasesOfOneVectorHaveOneDataVersion() {
    startCluster(6);
    Manifest manifest =
        callAdmin(
            new AdminRequest.CreateManifest(
                List.of("pickup=orders_view@1:text", "dropoff=orders_view@1:text"), false));
    callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), 0.0));
    reader = awaitResult(client.openReaderAsync("eta", manifest));

    assertUnmixedAliasesUntil(sealEmptyLoad());
  }

  private void assertUnmixedAliasesUntil(CompletableFuture<?> seal) {
    List<String> keyNames = reader.getKeyColumns().stream().map(KeyColumn::name).toList();
    while (!seal.isDone()) {
      List<CompletableFuture<FeatureVector>> reads =
          IntStream.range(1, KEY_COUNT)
              .mapToObj(
                  key ->
                      reader.getVectorAsync(Map.of(keyNames.get(0), key - 1, keyNames.get(1), key)))
              .toList();
      assertThat(reads)
          .map(this::awaitResult)
          .allMatch(vector -> vector.isPresent(0) == vector.isPresent(1));
    }
    awaitResult(seal);
  }

  @Test
  void generationsOfOneSourceHaveOneDataVersion() {
    openReaderOfTwoGenerations("old=orders_view@1:text", "new=wide_view@1:text");

    assertUnmixedAliasesUntil(sealEmptyLoad());
  }

  @Test
  void batchOfTwoGenerationsHasOneDataVersion() {
    openReaderOfTwoGenerations("orders_view@1:text", "wide_view@1:text");

    CompletableFuture<?> seal = sealEmptyLoad();
    while (!seal.isDone()) {
      FeatureBatch batch = awaitResult(reader.getVectorsAsync(KEYS));
      assertThat(IntStream.range(0, KEY_COUNT).mapToObj(batch::getVector))
          .allMatch(vector -> vector.isPresent(0) == batch.getVector(0).isPresent(1))
          .allMatch(vector -> vector.isPresent(1) == batch.getVector(0).isPresent(1));
    }
    awaitResult(seal);
  }

  @Test
  void loadOfOnlyOneGenerationBlocksNoLaterRead() {
    openReaderOfTwoGenerations("orders_view@1:text", "wide_view@1:text");
    writer = awaitResult(client.openWriterAsync("orders", 1, null));

    awaitResult(sealEmptyLoad());

    FeatureBatch batch = awaitResult(reader.getVectorsAsync(KEYS));
    assertThat(IntStream.range(0, KEY_COUNT).mapToObj(batch::getVector))
        .allMatch(vector -> !vector.isPresent(0) && vector.isPresent(1));
  }

  private void openReaderOfTwoGenerations(String... features) {
    startCluster(6);
    callAdmin(
        new AdminRequest.Apply(
            List.of(new AdminRequest.DefinitionFile("wide.yaml", WIDER_SOURCE))));
    runForMillis(3000);
    writer = awaitResult(client.openWriterAsync("orders", 2, null));
    awaitResult(
        writer.writeAsync(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(key -> Map.of("id", key, "time", getNow(), "text", "a", "note", "b"))
                .toList()));
    runForMillis(3000);
    Manifest manifest = callAdmin(new AdminRequest.CreateManifest(List.of(features), false));
    callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), 0.0));
    reader = awaitResult(client.openReaderAsync("eta", manifest));
  }

  @Test
  void readWaitsForAShardWhosePrimaryFailsAtTheSeal() {
    readTimeout = ClientOptions.DEFAULT.readTimeout();
    CompletableFuture<?> seal = sealEmptyLoad(6);
    runUntil(this::isSwitching);
    getStore(1).getHost().stopProcess(false);

    assertUnmixedReadsUntil(seal);
  }

  @Test
  void onlyReadsOfSeveralKeysFailWhileAShardCannotSwitch() {
    sealEmptyLoad(6);
    runUntil(this::isSwitching);
    List.of(1, 2).forEach(number -> getStore(number).getHost().stopProcess(false));
    runForMillis(200);

    assertThatThrownBy(() -> awaitResult(reader.getVectorsAsync(KEYS)))
        .hasMessageContaining("has not switched to the data version");
    KEYS.forEach(key -> awaitResult(reader.getVectorAsync(key)));
  }

  @Test
  void discardedRepliesDoNotCountAsMemoryOfTheRead() {
    sealEmptyLoad(6);
    LongAdder completeBytes = new LongAdder();
    awaitResult(reader.getVectorsAsync(reader.convertKeys(KEYS), completeBytes::add));
    runUntil(this::isSwitching);
    List.of(1, 2).forEach(number -> getStore(number).getHost().stopProcess(false));
    runForMillis(200);

    LongAdder waitingBytes = new LongAdder();
    var read = reader.getVectorsAsync(reader.convertKeys(KEYS), waitingBytes::add);

    assertThatThrownBy(() -> awaitResult(read)).hasMessageContaining("has not switched");
    assertThat(waitingBytes.sum()).isBetween(1L, completeBytes.sum());
  }

  private CompletableFuture<?> sealEmptyLoad(int storeCount) {
    startCluster(storeCount);
    reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    return sealEmptyLoad();
  }

  private CompletableFuture<?> sealEmptyLoad() {
    Instant asOf = getNow();
    ReplaceLoad emptyLoad =
        awaitResult(
            client
                .getDataVersionClient()
                .beginReplaceAsync(
                    writer,
                    new AdminRequest.BeginReplace(
                        "orders", writer.getSource().number(), asOf, asOf, 0, 0, 1.0, List.of()),
                    AdminOptions.DEFAULT));
    return emptyLoad.sealAsync();
  }

  private boolean isSwitching() {
    return cluster.getImage().sources().get(1).getSealedVersion().state()
        == DataVersion.State.SWITCHING;
  }

  private void assertUnmixedReadsUntil(CompletableFuture<?> seal) {
    while (!seal.isDone()) {
      FeatureBatch batch = awaitResult(reader.getVectorsAsync(KEYS));
      assertThat(
              IntStream.range(0, KEY_COUNT)
                  .filter(index -> batch.getVector(index).isPresent(0))
                  .count())
          .as("rows of the replaced version")
          .isIn(0L, (long) KEY_COUNT);
    }
    awaitResult(seal);
  }
}
