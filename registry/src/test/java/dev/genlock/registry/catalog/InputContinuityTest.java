package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.CONFLICT;
import static dev.genlock.core.error.ErrorCode.INVALID_ARGUMENT;
import static dev.genlock.core.error.ErrorCode.NOT_FOUND;
import static dev.genlock.core.error.ErrorCode.WRITER_FENCED;
import static dev.genlock.core.error.RefusalReason.DATA_LOST;
import static dev.genlock.core.error.RefusalReason.INPUT_GAP;
import static dev.genlock.core.error.RefusalReason.INPUT_LAGGING;
import static dev.genlock.core.error.RefusalReason.INPUT_NOT_STARTED;
import static dev.genlock.core.error.RefusalReason.SNAPSHOT_OUTDATED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.DefinitionChange;
import dev.genlock.core.definition.TieOrder;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.StatusReply;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No writer proves the delivery of another input's records, and only a close removes an input. */
@Tag("slow")
class InputContinuityTest extends ContinuityFixture {
  @BeforeEach
  void deploySource() {
    deploy("10m", "2h");
  }

  @Test
  void feederPushesDoNotHideADeadSession() {
    deliver(1, "job", "america", null);
    addColumns("added");
    repeatEveryMinute(11, () -> push(2));
    assertNotMaintained(INPUT_LAGGING, "input america");

    closeInput(1, "america");
    assertCanRollBack();
  }

  @Test
  void feederOfOneTopicDoesNotHideAnotherTopic() {
    deliver(1, "kafka", "refunds", BEGINNING);
    addColumns("added");
    repeatEveryMinute(11, () -> deliver(2, "kafka", "orders", BEGINNING));
    assertNotMaintained(INPUT_LAGGING, "input refunds");

    deliver(2, "second", "refunds", BEGINNING);
    assertCanRollBack();
  }

  @Test
  void writerThatChangesItsTopicLeavesTheFormerOneRequired() {
    deliver(1, "kafka", "refunds", BEGINNING);
    repeatEveryMinute(11, () -> deliver(1, "kafka", "orders", BEGINNING));
    assertNotMaintained(INPUT_LAGGING, "genlock writer close stats@1 refunds");

    closeInput(1, "refunds");
    assertCanRollBack();
  }

  @Test
  void writerThatCorrectsItsTopicBeforeItsFirstCheckpointLeavesNoInput() {
    call(new OpenWriter("stats", 1, "kafka", "odrers"));

    deliver(1, "kafka", "orders", BEGINNING);

    assertThat(listInputNames()).containsExactly("orders");
  }

  @Test
  void positionsOfOneWriterDoNotEndTheGapOfAnother() {
    checkpoint("positioned", openWriter(1, "positioned"), 1L);
    checkpoint("plain", openWriter(1, "plain"), null);
    advanceTime(HOUR);

    checkpoint("plain", openWriter(1, "plain"), null);
    checkpoint("positioned", openWriter(1, "positioned"), 2L);

    assertNotMaintained(INPUT_GAP, "writer plain");
  }

  @Test
  void sessionThatClosesItselfStaysRequired() {
    deliver(1, "other", "other", BEGINNING);
    deliver(1, "task", "task", BEGINNING);
    call(new CloseWriter("stats", 1, "task", openWriter(1, "task")));
    repeatEveryMinute(11, () -> deliver(1, "other", "other", null));
    assertNotMaintained(INPUT_LAGGING, "input task");

    evictClosedWriters();
    assertNotMaintained(INPUT_LAGGING, "input task");

    closeInput(1, "task");
    assertCanRollBack();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskThatRestartsBeforeEachCheckpointIsRefusedUntilItCheckpoints(boolean closesSession) {
    for (int i = 0; i < 8; i++) {
      long token = openWriter(1, "task");
      repeatEveryMinute(3, () -> push(1));
      if (closesSession) {
        call(new CloseWriter("stats", 1, "task", token));
      }
    }
    assertNotMaintained(INPUT_NOT_STARTED, "input task");

    deliver(1, "task", "task", BEGINNING);
    assertCanRollBack();
  }

  @Test
  void closedWriterThatResumesWithoutPositionsLeavesAGap() {
    checkpoint("task", openWriter(1, "task"), null);
    repeatEveryMinute(12, () -> push(1));
    closeInput(1, "task");

    checkpoint("task", openWriter(1, "task"), null);

    assertNotMaintained(INPUT_GAP, "writer task stopped");
  }

  @Test
  void evictedWriterThatReturnsMustStateItsStart() {
    deliver(1, "kafka", "orders", BEGINNING);
    closeInput(1, "orders");
    evictClosedWriters();
    advanceTime(HOUR);

    deliver(1, "kafka", "orders", null);
    assertNotMaintained(INPUT_GAP);

    deliver(1, "kafka", "orders", BEGINNING);
    assertCanRollBack();
  }

  @Test
  void closingAnInputKeepsItsGap() {
    deliver(1, "intact", "intact", BEGINNING);
    deliver(1, "task", "task", BEGINNING, new SkippedPositions("task/0", 3, 5));

    closeInput(1, "task");

    assertNotMaintained(DATA_LOST, "input task was closed with a gap", "positions 3 to 5");
  }

  @Test
  void gapOfClosedPushesIsStaleNoEarlierThanBefore() {
    push(1);
    advanceTime(HOUR);
    push(1);
    advanceTime(MINUTE);
    deliver(1, "kafka", "orders", BEGINNING);
    closeInput(1, "push");

    repeatEveryMinute(115, () -> deliver(1, "kafka", "orders", null));
    assertNotMaintained(DATA_LOST, "input push was closed with a gap");

    repeatEveryMinute(6, () -> deliver(1, "kafka", "orders", null));
    assertCanRollBack();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removingPushesFromTheInputsKeepsTheirGap(boolean hasGap) {
    declareInputs("orders, push");
    push(1);
    advanceTime(hasGap ? HOUR : MINUTE);
    push(1);
    deliver(1, "kafka", "orders", BEGINNING);
    advanceTime(MINUTE);

    declareInputs("orders");

    if (hasGap) {
      assertNotMaintained(DATA_LOST, "input push was closed with a gap");
    } else {
      assertCanRollBack();
    }
  }

  @Test
  void closingAnInputKeepsTheOtherInputOfAWriterWithItsName() {
    deliver(1, "task", "task", BEGINNING);
    repeatEveryMinute(11, () -> deliver(1, "task", "orders", BEGINNING));
    assertNotMaintained(INPUT_LAGGING, "genlock writer close stats@1 task");

    closeInput(1, "task");

    assertThat(listInputNames()).containsExactly("orders");
    assertCanRollBack();
  }

  @Test
  void rowsOfASessionThatFailedBeforeItsFirstCheckpointAreTheFirstWrite() {
    openWriter(1, "task");
    saveRow(1, getNow());
    advanceTime(HOUR);

    deliver(1, "task", "task", getNow());
    assertNotMaintained(INPUT_GAP);

    deliver(1, "task", "task", BEGINNING);
    assertCanRollBack();
  }

  @ParameterizedTest
  @ValueSource(strings = {"task", "successor"})
  void rowsReportedAfterTheirSessionWasReplacedAreTheFirstWrite(String successor) {
    openWriter(1, "task");
    Instant eventTime = getNow();
    long token = call(new OpenWriter("stats", 1, successor, "task")).token();
    saveRow(1, eventTime);
    advanceTime(HOUR);

    checkpoint(successor, token, 60L);
    assertNotMaintained(INPUT_GAP);

    deliver(1, successor, "task", BEGINNING);
    assertCanRollBack();
  }

  @Test
  void rowsReportedAfterTheSuccessorsCheckpointAreTheFirstWrite() {
    openWriter(1, "task");
    Instant eventTime = getNow();
    advanceTime(HOUR);
    deliver(1, "task", "task", getNow());

    saveRow(1, eventTime);

    assertNotMaintained(INPUT_GAP);
  }

  @Test
  void rowsReportedAfterTheirInputWasClosedAreTheFirstWrite() {
    openWriter(1, "task");
    closeInput(1, "task");
    saveRow(1, getNow());
    advanceTime(HOUR);

    assertNotMaintained(SNAPSHOT_OUTDATED);
  }

  @Test
  void pushDoesNotHideTheEarlierRowsOfASessionWithoutACheckpoint() {
    openWriter(1, "task");
    saveRow(1, getNow());
    advanceTime(HOUR);
    push(1);

    deliver(1, "task", "task", getNow().minusSeconds(60));

    assertNotMaintained(INPUT_GAP);
  }

  @Test
  void closedSessionWithoutRowsIsNoFirstWrite() {
    openWriter(1, "task");
    closeInput(1, "task");
    advanceTime(HOUR);

    assertCanRollBack();
  }

  @Test
  void sessionsOfTwoInputsThatStartTogetherLeaveNoGap() {
    long ordersToken = openWriter(1, "orders");
    advanceTime(MINUTE);
    Instant since = getNow();
    saveRow(1, since);
    deliver(1, "refunds", "refunds", since);
    call(createCheckpoint(1, "orders", ordersToken, Map.of(), since, null, List.of(), null));

    assertCanRollBack();
  }

  @Test
  void closingASessionThatSavedRowsWithoutACheckpointDoesNotEndItsLag() {
    openWriter(1, "task");
    saveRow(1, getNow());
    advanceTime(HOUR);

    closeInput(1, "task");

    assertNotMaintained(SNAPSHOT_OUTDATED);
  }

  @Test
  void closingTheOnlyInputDoesNotEndItsLag() {
    deliver(1, "task", "task", BEGINNING);
    advanceTime(HOUR);

    closeInput(1, "task");

    assertNotMaintained(SNAPSHOT_OUTDATED);
  }

  @Test
  void sessionDoesNotHideThatEarlierPushesHaveStopped() {
    push(1);
    advanceTime(HOUR);

    deliver(1, "kafka", "orders", BEGINNING);
    assertNotMaintained(INPUT_LAGGING, "genlock writer close stats@1 push");

    closeInput(1, "push");
    assertCanRollBack();
  }

  @Test
  void pushesBesideASessionAreAnInputOnlyIfDeclared() {
    deliver(1, "kafka", "orders", BEGINNING);
    push(1);
    repeatEveryMinute(11, () -> deliver(1, "kafka", "orders", null));
    assertCanRollBack();

    declareInputs("orders, push");
    assertNotMaintained(INPUT_LAGGING, "input push", "remove it from inputs");
    assertRefused(CONFLICT, new CloseWriter("stats", 1, "push", 0)).contains("declares the input");
  }

  @Test
  void declaredInputThatNeverStartedIsRefusedOnceTheSnapshotIsLate() {
    declareInputs("orders, refunds");
    assertCanRollBack();
    replace(1, getNow());
    deliver(1, "kafka", "orders", BEGINNING);
    assertCanRollBack();

    repeatEveryMinute(11, () -> deliver(1, "kafka", "orders", null));
    assertNotMaintained(INPUT_NOT_STARTED, "input refunds");

    declareInputs("orders");
    assertCanRollBack();
  }

  @Test
  void declaringTheDefaultTieOrderIsAChange() {
    DefinitionsReply reply =
        apply(formatSource("initial_load: none, max_lag: 10m, tie_order: offset"));

    assertThat(reply.sources().getFirst().changes())
        .extracting(DefinitionChange::field)
        .contains("tie_order");
    assertThat(findSource(1).definition().tieOrder()).isEqualTo(TieOrder.OFFSET);
  }

  @Test
  void inputsAndTieOrderChangeNeitherGenerationsNorManifestIds() {
    DefinitionsReply reply =
        apply(
            formatSource(
                "initial_load: none, max_lag: 10m, inputs: [refunds.v2, orders], tie_order: Timestamp"));

    assertThat(reply.sources().getFirst().changes())
        .extracting(DefinitionChange::field)
        .containsExactly("inputs", "tie_order");
    assertThat(findSource(1).definition().inputs()).containsExactly("orders", "refunds.v2");
    assertThat(findSource(1).definition().tieOrder()).isEqualTo(TieOrder.TIMESTAMP);
    assertThat(createManifest("prep@1:time")).isEqualTo(oldManifest);
    assertRefused(INVALID_ARGUMENT, createApply(formatSource("max_lag: 10m, inputs: [a/b]")))
        .contains("input \"a/b\" is invalid");
    assertRefused(INVALID_ARGUMENT, createApply(formatSource("max_lag: 10m, tie_order: time")))
        .contains("expected offset, timestamp or created_time");
  }

  @Test
  void pushesDoNotKeepASourceWithoutInputsCurrent() {
    declareInputs("");
    replace(1, getNow());

    repeatEveryMinute(11, () -> push(1));

    assertNotMaintained(SNAPSHOT_OUTDATED);
  }

  @Test
  void inputOfAFeederIsClosedThereUntilTheFeederIsRetired() {
    deliver(1, "kafka", "orders", BEGINNING);
    addColumns("added");
    deliver(2, "kafka", "refunds", BEGINNING);
    repeatEveryMinute(11, () -> deliver(1, "kafka", "orders", null));
    assertRefused(CONFLICT, new CloseWriter("stats", 1, "refunds", 0))
        .contains("genlock writer close stats@2 refunds");

    call(new AdminRequest.RetireSource("stats", 2, true));
    assertNotMaintained(INPUT_LAGGING, "input refunds");

    closeInput(1, "refunds");
    assertCanRollBack();
    assertRefused(NOT_FOUND, new CloseWriter("stats", 1, "refunds", 0));
  }

  @Test
  void closeThatChangesNothingIsRefusedWhileTheInputIsDeclared() {
    declareInputs("orders");
    deliver(1, "kafka", "orders", BEGINNING);
    closeInput(1, "orders");

    assertRefused(CONFLICT, new CloseWriter("stats", 1, "orders", 0))
        .contains("declares the input");
  }

  @Test
  void closingAnInputFencesEachOfItsWriters() {
    long first = call(new OpenWriter("stats", 1, "first", "orders")).token();
    long second = call(new OpenWriter("stats", 1, "second", "orders")).token();

    closeInput(1, "orders");

    assertRefused(WRITER_FENCED, createCheckpoint(1, "first", first, 5L, null));
    assertRefused(WRITER_FENCED, createCheckpoint(1, "second", second, 5L, null));
    assertThat(listInputNames()).isEmpty();
  }

  private void declareInputs(String inputs) {
    apply(formatSource("initial_load: none, max_lag: 10m, inputs: [" + inputs + "]"));
  }

  private List<String> listInputNames() {
    return getStatus().sources().getFirst().inputs().stream().map(StatusReply.Input::name).toList();
  }
}
