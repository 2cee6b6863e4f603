package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.ReplaceLoad;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.codec.MessageCodec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Replace loads that do not come from the file loader. */
class ReplaceValueCheckTest extends SourceClusterFixture {
  @BeforeEach
  void writeServedRows() {
    startCluster(3);
  }

  @Test
  void snapshotWithOnlyNullsIsRefused() {
    ReplaceLoad load = stageRows(null, key -> null);

    assertThatThrownBy(() -> awaitResult(load.sealAsync()))
        .hasMessageContaining("only nulls in column text");
    assertThat(callAdmin(new AdminRequest.GetDataVersions("orders", 1)).versions()).hasSize(1);
  }

  @Test
  void rowsThatAreWrittenDuringTheLoadDoNotCountAsLoaded() {
    ReplaceLoad load = stageRows(null, key -> null);
    runForMillis(1000);
    awaitResult(writer.writeAsync(createRows(0, 10, "value")));

    assertThatThrownBy(() -> awaitResult(load.sealAsync())).hasMessageContaining("only nulls");
  }

  @Test
  void columnIsNotEmptiedIfAllItsKeysAreWrittenDuringTheLoad() {
    IntFunction<@Nullable String> getText = key -> key < 10 ? "value" : null;
    sealRows(null, getText);
    ReplaceLoad load = stageRows(null, getText);
    runForMillis(1000);
    awaitResult(writer.writeAsync(createRows(0, 10, "newer")));

    DataChangeReply reply = awaitResult(load.sealAsync());

    assertThat(reply.state()).isEqualTo(DataChangeReply.State.SERVED);
    assertThat(reply.warnings()).isEmpty();
  }

  @Test
  void loadedValuesOfKeysThatAreWrittenDuringTheLoadSuffice() {
    ReplaceLoad load = stageRows(null, key -> key < 10 ? "value" : null);
    runForMillis(1000);
    awaitResult(writer.writeAsync(createRows(0, 10, "newer")));

    assertThat(awaitResult(load.sealAsync()).state()).isEqualTo(DataChangeReply.State.SERVED);
  }

  @Test
  void requestOfThePreviousReleaseIsNotCheckedAgain() {
    AdminRequest.BeginReplace request =
        new AdminRequest.BeginReplace("orders", 1, getNow(), getNow(), 0, 0, 1.0, List.of());
    ObjectNode previous = MessageCodec.encodeTree(request).asObject();
    assertThat(previous.remove("needsValueChecks").asBoolean()).isTrue();

    assertThat(
            MessageCodec.decodeTree(previous, AdminRequest.BeginReplace.class).needsValueChecks())
        .isFalse();
  }

  @Test
  void writesDuringTheLoadDoNotChangeTheNullFraction() {
    assertThatThrownBy(() -> sealAfterWrites(0.09))
        .hasMessageContaining("column text is null in 10 of 100 rows");
    assertThat(sealAfterWrites(0.1).state()).isEqualTo(DataChangeReply.State.SERVED);
  }

  /** Loads 10 nulls. Before the seal it writes 50 of the other keys, and 50 new keys. */
  private DataChangeReply sealAfterWrites(double maxNullFraction) {
    ReplaceLoad load = stageRows(maxNullFraction, key -> key < 10 ? null : "value");
    runForMillis(1000);
    awaitResult(writer.writeAsync(createRows(50, 100, "newer")));
    return awaitResult(load.sealAsync());
  }

  @Test
  void oneValueInAnyShardSufficesAndAnEmptyColumnMayStayEmpty() {
    assertThat(sealRows(null, key -> key == 7 ? "value" : null).warnings())
        .anyMatch(warning -> warning.startsWith("column text has more nulls"));
    assertThatThrownBy(() -> sealRows(null, key -> null)).hasMessageContaining("only nulls");

    assertThat(sealRows(1.0, key -> null).state()).isEqualTo(DataChangeReply.State.SERVED);
    assertThat(sealRows(null, key -> null).warnings()).isEmpty();
  }

  @Test
  void maxNullFractionIsExact() {
    assertThatThrownBy(() -> sealRows(0.09, key -> key < 10 ? null : "value"))
        .hasMessageContaining("column text is null in 10 of 100 rows");
    assertThat(sealRows(0.1, key -> key < 10 ? null : "value").warnings()).isEmpty();
    assertThatThrownBy(() -> sealRows(1.5, key -> "value"))
        .hasMessageContaining("max_null_fraction is 1.5");
  }

  @Test
  void changeOfScaleIsAWarning() {
    assertThat(sealRows(null, key -> "value".repeat(20)).warnings())
        .singleElement()
        .asString()
        .startsWith("column text is 20 times larger");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusalSurvivesTheLossOfAPrimaryAndOfTheLeader(int storeNumber) {
    CompletableFuture<DataChangeReply> seal = stageRows(null, key -> null).sealAsync();
    runForMillis(5);
    getStore(storeNumber).crash(false, CUT_NANOS);
    cluster.consensus.findLeaderHost().findProcess().pause(CUT_NANOS);

    assertThatThrownBy(() -> awaitResult(seal)).hasMessageContaining("only nulls");
  }

  private DataChangeReply sealRows(
      @Nullable Double maxNullFraction, IntFunction<@Nullable String> getText) {
    return awaitResult(stageRows(maxNullFraction, getText).sealAsync());
  }

  private ReplaceLoad stageRows(
      @Nullable Double maxNullFraction, IntFunction<@Nullable String> getText) {
    runForMillis(1000);
    Instant asOf = getNow();
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      rows.add(new HashMap<>(Map.of("id", key, "time", asOf)));
      rows.getLast().put("text", getText.apply(key));
    }
    ReplaceLoad load =
        awaitResult(
            client
                .getDataVersionClient()
                .beginReplaceAsync(
                    writer,
                    new AdminRequest.BeginReplace(
                            "orders", 1, asOf, asOf, KEY_COUNT, 0, 1.0, List.of())
                        .withMaxNullFraction(maxNullFraction),
                    AdminOptions.DEFAULT));
    awaitResult(load.writeAsync(rows));
    return load;
  }
}
