package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.ReplaceLoad;
import dev.genlock.client.SourceWriter;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployment has moved from stats@1 to stats@2, which does not feed it, and rolls back. */
class GenerationComparisonTest extends SourceClusterFixture {
  private static final String DEFINITIONS =
      """
      entities: [{name: customer, key: id, type: int64}]
      sources:
        - {name: stats, entities: [customer], timestamp_field: time, initial_load: none,
           max_lag: never, columns: [{name: count, type: TYPE}]}
      views:
        - {name: counts, source: stats, max_staleness: never, features: [{name: count, type: TYPE}]}
      """;
  private static final AdminRequest.Rollback ROLLBACK =
      new AdminRequest.Rollback(List.of("eta"), null, null, false);

  private SourceWriter oldWriter;
  private SourceWriter newWriter;
  private Instant startTime;

  @BeforeEach
  void applyGenerations() {
    startCluster(3);
    startTime = getNow().minusSeconds(3600);
    oldWriter = applyGeneration(1, "int64");
    newWriter = applyGeneration(2, "float64");
  }

  private SourceWriter applyGeneration(int number, String type) {
    callAdmin(
        new AdminRequest.Apply(
            List.of(new AdminRequest.DefinitionFile("b.yaml", DEFINITIONS.replace("TYPE", type)))));
    runForMillis(3000);
    return awaitResult(client.openWriterAsync("stats", number, null));
  }

  private void promoteBothGenerations() {
    for (String feature : List.of("counts@1:count", "counts@2:count")) {
      String id = callAdmin(new AdminRequest.CreateManifest(List.of(feature), true)).id();
      callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", id), 0.0));
    }
  }

  private static List<Map<String, Object>> createCounts(int firstKey, int keyCount, Instant time) {
    return IntStream.range(firstKey, firstKey + keyCount)
        .mapToObj(key -> Map.<String, Object>of("id", key, "time", time, "count", 1))
        .toList();
  }

  private void writeBothGenerations(List<Map<String, Object>> rows) {
    awaitResult(newWriter.writeAsync(rows));
    awaitResult(oldWriter.writeAsync(rows));
  }

  private void loadSnapshot(int number, int keyCount, Instant asOf) {
    loadSnapshot(number, keyCount, startTime, asOf);
  }

  private void loadSnapshot(int number, int keyCount, Instant eventTime, Instant asOf) {
    ReplaceLoad load =
        awaitResult(
            client
                .getDataVersionClient()
                .beginReplaceAsync(
                    number == 1 ? oldWriter : newWriter,
                    new AdminRequest.BeginReplace(
                        "stats", number, asOf, eventTime, keyCount, 0, null, List.of()),
                    AdminOptions.DEFAULT));
    awaitResult(load.writeAsync(createCounts(0, keyCount, eventTime)));
    awaitResult(load.sealAsync());
  }

  private void assertRollbackIsRefused() {
    assertThatThrownBy(() -> callAdmin(ROLLBACK)).hasMessageContaining("rows that it missed");
  }

  @Test
  void rollbackIsRefusedUntilTheTargetHasTheDeletesOfAReplaceLoad() {
    loadSnapshot(1, 100, startTime);
    loadSnapshot(2, 100, startTime);
    promoteBothGenerations();

    Instant asOf = getNow();
    loadSnapshot(2, 60, asOf);
    assertRollbackIsRefused();

    loadSnapshot(1, 60, asOf);
    callAdmin(ROLLBACK);
  }

  @Test
  void laterSnapshotWithTheSameKeysAsTheTargetDoesNotCloseItsGate() {
    loadSnapshot(1, 100, startTime);
    loadSnapshot(2, 100, startTime);
    promoteBothGenerations();

    loadSnapshot(1, 60, getNow().minusSeconds(600));
    loadSnapshot(2, 60, getNow());

    callAdmin(ROLLBACK);
  }

  @Test
  void oneMissedRowOfALargeSourceRefusesTheRollbackAcrossAReshardUntilItArrives() {
    writeBothGenerations(createCounts(0, 30_000, startTime));
    promoteBothGenerations();
    List<Map<String, Object>> missedRows = createCounts(17, 1, getNow().minusSeconds(1));
    awaitResult(newWriter.writeAsync(missedRows));
    writeBothGenerations(createCounts(100, 50, getNow()));
    assertRollbackIsRefused();

    callAdmin(new AdminRequest.ReshardKeyspace(1, 2));
    runUntil(() -> cluster.getImage().keyspaces().get(1).reshard() == null);
    assertRollbackIsRefused();

    awaitResult(oldWriter.writeAsync(missedRows));
    callAdmin(ROLLBACK);
  }

  @Test
  void generationThatItsProducerHasLeftForAnOlderOneIsRefused() {
    writeBothGenerations(createCounts(0, 10, startTime));
    promoteBothGenerations();
    callAdmin(ROLLBACK);

    awaitResult(oldWriter.writeAsync(createCounts(0, 1, getNow())));
    writeBothGenerations(createCounts(1, 1, getNow()));

    String id = callAdmin(new AdminRequest.CreateManifest(List.of("counts@2:count"), true)).id();
    assertThatThrownBy(() -> callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", id), 0.0)))
        .hasMessageContaining("the older generation 1 holds rows that it missed");
  }

  @Test
  void newPrimariesFindTheDeleteThatTheTargetHasMissed() {
    writeBothGenerations(createCounts(0, 30_000, startTime));
    promoteBothGenerations();
    runForMillis(3000);
    awaitResult(newWriter.writeAsync(List.of(Map.of("id", 17, "time", getNow(), "_delete", true))));
    int shardCount = cluster.getImage().keyspaces().get(1).shardIds().size();
    callAdmin(new AdminRequest.ReshardKeyspace(1, shardCount + 1));
    runUntil(() -> cluster.getImage().keyspaces().get(1).reshard() == null);

    assertRollbackIsRefused();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void deletesOfASnapshotWithoutALaterAsOfTimeAreMissed(int leadSeconds) {
    loadSnapshot(1, 100, startTime.plusSeconds(leadSeconds));
    loadSnapshot(2, 100, startTime.plusSeconds(leadSeconds));
    promoteBothGenerations();

    loadSnapshot(2, 60, startTime);
    assertRollbackIsRefused();

    loadSnapshot(1, 60, startTime);
    callAdmin(ROLLBACK);
  }

  @Test
  void rollbackOfOneBadLoadInBothGenerationsLeavesNoGap() {
    loadSnapshot(1, 100, startTime);
    loadSnapshot(2, 100, startTime);
    promoteBothGenerations();
    Instant asOf = getNow();
    loadSnapshot(2, 60, asOf);
    assertRollbackIsRefused();
    loadSnapshot(1, 60, asOf);

    callAdmin(new AdminRequest.RollBackSource("stats", 1, null));
    runForMillis(3000);
    assertRollbackIsRefused();
    callAdmin(new AdminRequest.RollBackSource("stats", 2, null));
    runForMillis(3000);

    callAdmin(ROLLBACK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void backdatedRowsOfALaterLoadAreMissed(int advanceSeconds) {
    Instant asOf = startTime.plusSeconds(1800);
    loadSnapshot(1, 100, asOf);
    loadSnapshot(2, 100, asOf);
    promoteBothGenerations();
    Instant eventTime = startTime.plusSeconds(600);
    loadSnapshot(2, 120, eventTime, asOf.plusSeconds(advanceSeconds));
    assertRollbackIsRefused();

    loadSnapshot(1, 120, eventTime, asOf.plusSeconds(advanceSeconds));
    callAdmin(ROLLBACK);
  }

  @Test
  void backdatedRowsStayMissedAfterAReloadOfTheOldExportUntilTheirLoadIsRolledBack() {
    Instant asOf = startTime.plusSeconds(1800);
    loadSnapshot(1, 100, asOf);
    loadSnapshot(2, 100, asOf);
    promoteBothGenerations();
    loadSnapshot(2, 120, asOf.plusSeconds(60));
    loadSnapshot(1, 100, asOf);
    assertRollbackIsRefused();

    callAdmin(new AdminRequest.RollBackSource("stats", 2, null));
    runForMillis(3000);
    callAdmin(ROLLBACK);
  }

  @Test
  void deleteStaysMissedAfterASnapshotHasDroppedItsTombstone() {
    writeBothGenerations(createCounts(0, 10, startTime));
    promoteBothGenerations();
    List<Map<String, Object>> delete = List.of(Map.of("id", 9, "time", getNow(), "_delete", true));
    awaitResult(newWriter.writeAsync(delete));
    loadSnapshot(2, 9, getNow());
    assertRollbackIsRefused();

    awaitResult(oldWriter.writeAsync(delete));
    callAdmin(ROLLBACK);
  }

  @Test
  void droppedTombstoneThatBothGenerationsReceivedDeletesNoOtherKey() {
    awaitResult(oldWriter.writeAsync(createCounts(100, 5, startTime)));
    writeBothGenerations(createCounts(0, 10, startTime));
    promoteBothGenerations();
    writeBothGenerations(List.of(Map.of("id", 9, "time", getNow(), "_delete", true)));

    loadSnapshot(2, 9, getNow());

    callAdmin(ROLLBACK);
  }
}
