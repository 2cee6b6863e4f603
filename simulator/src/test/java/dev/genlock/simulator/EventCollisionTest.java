package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.genlock.client.DataVersionClient;
import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.EventFanOut;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two customers have an event with one time and id in the same shop. */
class EventCollisionTest extends EventClusterFixture {
  private FeatureReader byShop;
  private Sale first;
  private Sale second;

  @BeforeEach
  void startCluster() {
    startEventCluster(
        3,
        """
          - {name: by_shop, source: sales, group_by: [shop], max_staleness: never,
             features: [{name: sum, type: float64, function: sum, expression: amount, window: 30m}]}
        """);
    byShop = openReadyView("by_shop", 1);
    long timeMicros = client.getClusterTimeMicros();
    first = new Sale(1, "north", timeMicros, 7, 10.0);
    second = new Sale(2, "north", timeMicros, 7, 25.0);
  }

  @Test
  void eventThatWouldReplaceAnotherIsRefused() {
    writeRows(List.of(first.toRow()));

    assertThatThrownBy(() -> awaitResult(sales.writeAsync(List.of(second.toRow()))))
        .hasMessageContainingAll("sale_id", "another customer", "unique in the source");

    assertThat(readSum()).isEqualTo(10.0);
  }

  @Test
  @ExpectedToFail(
      value = "collision-remedy-drops-other-event",
      withExceptions = AssertionError.class)
  void retractionOfARefusedEventKeepsTheOtherOne() {
    writeRows(List.of(first.toRow()));
    var _ = catchThrowable(() -> awaitResult(sales.writeAsync(List.of(second.toRow()))));

    writeRows(List.of(second.toRetraction()));

    assertThat(readSum()).isEqualTo(10.0);
  }

  @Test
  @ExpectedToFail(value = "rollback-merges-colliding-events", withExceptions = AssertionError.class)
  void dataRollbackCountsEveryAcknowledgedEvent() {
    writeRows(List.of(first.toRow()));
    runForMillis(2000);
    AdminRequest.BeginReplace begin =
        new AdminRequest.BeginReplace("sales", 1, getNow(), null, 0, 0, 1.0, List.of())
            .withCompleteSince(Watermark.BEGINNING);
    DataVersionClient versions = client.getDataVersionClient();
    awaitResult(
        awaitResult(versions.beginReplaceAsync(sales, begin, AdminOptions.DEFAULT)).sealAsync());
    Throwable refusal =
        catchThrowable(() -> awaitResult(sales.writeAsync(List.of(second.toRow()))));

    awaitResult(
        versions.rollBackAsync(
            new AdminRequest.RollBackSource("sales", 1, null), AdminOptions.DEFAULT));

    assertThat(readSum()).isEqualTo(refusal == null ? 35.0 : 10.0);
  }

  @Test
  void writeWithBothEventsIsRefusedWhole() {
    assertThatThrownBy(() -> awaitResult(sales.writeAsync(List.of(first.toRow(), second.toRow()))))
        .hasMessageContaining("unique in the source");

    assertThat(readSum()).isEqualTo(0.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventMovesAfterItsRetractionAndAReplayOfTheOldOneIsAccepted(boolean isOneWrite) {
    Map<String, Object> oldRow = first.toRow();
    oldRow.put("_created_time", Timestamps.toInstant(first.timeMicros() - 1_000_000));
    writeRows(List.of(oldRow));

    if (isOneWrite) {
      writeRows(List.of(first.toRetraction(), second.toRow()));
    } else {
      writeRows(List.of(first.toRetraction()));
      writeRows(List.of(second.toRow()));
    }
    writeRows(List.of(oldRow));

    assertThat(readSum()).isEqualTo(25.0);
  }

  @Test
  void eventWithAnEarlierCreatedTimeIsRefusedAlsoIfItIsRepeated() {
    writeRows(List.of(first.toRow()));
    Map<String, Object> row = second.toRow();
    row.put("_created_time", Timestamps.toInstant(first.timeMicros() - 1_000_000));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> awaitResult(sales.writeAsync(List.of(row))))
          .hasMessageContaining("unique in the source");
    }

    assertThat(readSum()).isEqualTo(10.0);
  }

  @Test
  void oldClientGetsARefusalOfAnEventWithALaterCreatedTime() {
    writeRows(List.of(first.toRow()));

    assertThatThrownBy(() -> writeWithoutContestedCheck(second, first.timeMicros() + 1_000_000))
        .hasMessageContaining("unique in the source");
  }

  @Test
  @ExpectedToFail(
      value = "old-java-client-ignores-contested-event",
      withExceptions = AssertionError.class)
  void acknowledgedEventOfAnOldClientIsCounted() {
    writeRows(List.of(first.toRow()));

    Throwable refusal =
        catchThrowable(() -> writeWithoutContestedCheck(second, first.timeMicros() - 1_000_000));

    assertThat(readSum()).isEqualTo(refusal == null ? 35.0 : 10.0);
  }

  @Test
  void movedEventMayPrecedeItsOldVersionAndItsRetractionInOneWrite() {
    List<Map<String, Object>> rows = List.of(second.toRow(), first.toRow(), first.toRetraction());
    List<Integer> ageSeconds = List.of(1, 3, 2);
    for (int index = 0; index < rows.size(); index++) {
      long createdMicros = first.timeMicros() - ageSeconds.get(index) * 1_000_000L;
      rows.get(index).put("_created_time", Timestamps.toInstant(createdMicros));
    }

    writeRows(rows);

    assertThat(readSum()).isEqualTo(25.0);
  }

  @Test
  void storedEventMovesAlthoughItReachesThePrimaryBeforeItsRetraction() {
    List<Map<String, Object>> rows = List.of(first.toRow(), second.toRow(), first.toRetraction());
    List<Integer> ageSeconds = List.of(3, 1, 2);
    for (int index = 0; index < rows.size(); index++) {
      long createdMicros = first.timeMicros() - ageSeconds.get(index) * 1_000_000L;
      rows.get(index).put("_created_time", Timestamps.toInstant(createdMicros));
    }
    writeRows(rows.subList(0, 1));

    awaitResult(sales.writeAsync(rows.subList(1, 3)));

    assertThat(readSum()).isEqualTo(25.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void retractionThatFollowsTheMovedEventIsRefusedWhole(int delaySeconds) {
    writeRows(List.of(first.toRow()));
    runForMillis(2000);
    List<Map<String, Object>> rows = List.of(second.toRow(), first.toRetraction());
    rows.get(0).put("_created_time", getNow());
    rows.get(1).put("_created_time", getNow().plusSeconds(delaySeconds));

    assertThatThrownBy(() -> awaitResult(sales.writeAsync(rows)))
        .hasMessageContaining("retract the other event first");

    assertThat(readSum()).isEqualTo(10.0);
  }

  @Test
  void movedEventThatTiesWithItsRetractionIsRefusedButATiedReplayIsAccepted() {
    Map<String, Object> oldRow = first.toRow();
    Map<String, Object> retraction = first.toRetraction();
    Map<String, Object> newRow = second.toRow();
    for (Map<String, Object> row : List.of(oldRow, retraction, newRow)) {
      row.put("_created_time", Timestamps.toInstant(first.timeMicros() - 1000));
    }
    writeRows(List.of(oldRow));
    writeRows(List.of(retraction));
    writeRows(List.of(oldRow));

    assertThatThrownBy(() -> awaitResult(sales.writeAsync(List.of(newRow))))
        .hasMessageContaining("later _created_time");

    newRow.put("_created_time", Timestamps.toInstant(first.timeMicros()));
    writeRows(List.of(newRow));
    assertThat(readSum()).isEqualTo(25.0);
  }

  @Test
  void collisionBesideTheRetractionOfAnotherEventIsRefused() {
    writeRows(List.of(first.toRow()));
    Map<String, Object> retraction =
        new Sale(1, "north", first.timeMicros(), 8, 1.0).toRetraction();

    assertThatThrownBy(() -> awaitResult(sales.writeAsync(List.of(retraction, second.toRow()))))
        .hasMessageContaining("unique in the source");

    assertThat(readSum()).isEqualTo(10.0);
  }

  /** Writes like the Java client of 0.4.0, which reads only the errors of later groupings. */
  private void writeWithoutContestedCheck(Sale sale, long createdMicros) {
    SourceGeneration source = sales.getSource();
    List<RowBlockWriter> copies =
        new EventFanOut(source.definition())
            .splitRows(sales.encodeRows(List.of(sale.toRow()), createdMicros));
    for (int index = 0; index < copies.size(); index++) {
      int keyspaceId = cluster.getImage().sources().get(source.id() + index).keyspaceId();
      awaitResult(
          client.writeBlockAsync(
              keyspaceId, copies.get(index).toByteArray(), ClientRequest.WriteKind.PUSH, null));
    }
  }

  private Object readSum() {
    return readValues(byShop, Map.of("shop_id", "north")).getFirst();
  }
}
