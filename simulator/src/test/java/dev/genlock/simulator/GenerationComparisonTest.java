package dev.genlock.simulator;

import static dev.genlock.core.error.RefusalReason.KEYS_MISSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which differences between the rows of two generations refuse a rollout. */
class GenerationComparisonTest extends TwoGenerationFixture {
  @BeforeEach
  void applyGenerations() {
    applySecondGeneration();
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

    reshardKeyspace();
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

    assertThat(assertRefused(startRollout(createPromotion("counts@2:count"), 1), KEYS_MISSED))
        .contains("the older generation 1 holds rows that it missed");
  }

  @Test
  void newPrimariesFindTheDeleteThatTheTargetHasMissed() {
    writeBothGenerations(createCounts(0, 30_000, startTime));
    promoteBothGenerations();
    runForMillis(3000);
    awaitResult(newWriter.writeAsync(List.of(Map.of("id", 17, "time", getNow(), "_delete", true))));
    reshardKeyspace();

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

  /** The primary saves the write, but its reply is lost, so the writer cannot know of that. */
  @Test
  void rowCountsOnceItIsSavedWhateverItsWriterLearns() {
    writeBothGenerations(createCounts(1, 1, startTime));
    promoteBothGenerations();
    awaitResult(newWriter.writeAsync(createCounts(0, 1, getNow().plusSeconds(8))));
    awaitResult(
        oldWriter.writeAsync(
            List.of(Map.of("id", 24, "time", getNow().plusSeconds(12), "_delete", true))));
    assertRollbackIsRefused();

    GenlockClient producerClient = cluster.startCaller("producer", _ -> {}).client();
    SourceWriter producer = awaitResult(producerClient.openWriterAsync("stats", 1, null));
    awaitResult(producer.writeAsync(createCounts(1, 1, startTime)));
    for (SimulatedStoreServer store : cluster.storeServers) {
      cluster.network.cut(store.getHost(), cluster.clientHosts.getLast(), CUT_NANOS, true);
    }
    CompletableFuture<?> write = producer.writeAsync(createCounts(0, 1, getNow().plusSeconds(9)));

    callAdmin(ROLLBACK);
    assertThat(write).isNotDone();
  }

  @Test
  void rowThatIsOnlyMillisecondsNewerIsMissed() {
    writeBothGenerations(createCounts(0, 10, startTime));
    promoteBothGenerations();

    awaitResult(newWriter.writeAsync(createCounts(3, 1, startTime.plusMillis(2))));

    assertRollbackIsRefused();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void printedDeclarationEndsTheRefusalUntilTheNextRowIsMissed(int leadSeconds) {
    writeBothGenerations(createCounts(0, 10, startTime));
    promoteBothGenerations();
    awaitResult(newWriter.writeAsync(createCounts(3, 1, getNow().plusSeconds(leadSeconds))));
    Matcher command =
        Pattern.compile("declare-complete stats@1 --until (\\S+) --reason TEXT'( once)?")
            .matcher(assertRollbackIsRefused());
    assertThat(command.find()).isTrue();
    assertThat(command.group(2) != null).isEqualTo(leadSeconds > 0);
    runForMillis(leadSeconds * 1000);

    callAdmin(
        new AdminRequest.DeclareComplete(
            List.of("stats@1"), Instant.parse(command.group(1)), "checked"));
    callAdmin(ROLLBACK);

    callAdmin(createPromotion("counts@2:count"));
    awaitResult(newWriter.writeAsync(createCounts(4, 1, getNow())));
    assertRollbackIsRefused();
  }

  @Test
  void erasureOfTheMissedKeyEndsTheRefusal() {
    writeBothGenerations(createCounts(0, 10, startTime));
    promoteBothGenerations();
    awaitResult(newWriter.writeAsync(createCounts(3, 1, getNow())));
    assertRollbackIsRefused();

    callAdmin(new AdminRequest.Erase(Map.of("customer", List.of("3"))));

    callAdmin(ROLLBACK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retirementKeepsTheVerdict(boolean hasMissedRow) {
    writeBothGenerations(createCounts(0, 10, startTime));
    awaitResult(newWriter.writeAsync(createCounts(3, 1, hasMissedRow ? getNow() : startTime)));

    callAdmin(new AdminRequest.RetireSource("stats", 2, true));

    CompletableFuture<?> promotion = startRollout(createPromotion("counts@1:count"), 1);
    if (hasMissedRow) {
      assertThat(assertRefused(promotion, RefusalReason.DATA_LOST)).contains("generation 2");
      loadSnapshot(1, 10, getNow());
      promotion = startRollout(createPromotion("counts@1:count"), 1);
    }
    awaitResult(promotion);
  }

  @Test
  void droppedTombstoneThatBothGenerationsReceivedDeletesNoOtherKey() {
    writeBothGenerations(createCounts(0, 10, startTime));
    promoteBothGenerations();
    writeBothGenerations(List.of(Map.of("id", 9, "time", getNow(), "_delete", true)));

    Instant asOf = getNow();
    loadSnapshot(2, 9, asOf);
    writeBothGenerations(createCounts(0, 1, getNow()));

    callAdmin(ROLLBACK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstSnapshotMayLackKeysOnlyIfItIsTheFirstWrite(boolean followsDelete) {
    awaitResult(oldWriter.writeAsync(createCounts(0, 10, startTime)));
    callAdmin(createPromotion("counts@1:count"));
    if (followsDelete) {
      awaitResult(
          newWriter.writeAsync(List.of(Map.of("id", 9, "time", getNow(), "_delete", true))));
    }
    loadSnapshot(2, 9, getNow());
    writeBothGenerations(createCounts(0, 1, getNow()));
    callAdmin(createPromotion("counts@2:count"));

    if (followsDelete) {
      assertRollbackIsRefused();
    } else {
      callAdmin(ROLLBACK);
    }
  }
}
