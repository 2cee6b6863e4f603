package dev.genlock.harness.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.FeatureVector;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.Operation.Admin;
import dev.genlock.harness.history.Operation.Call;
import dev.genlock.harness.history.Operation.Generation;
import dev.genlock.harness.history.Operation.QuietPeriod;
import dev.genlock.harness.history.Operation.Read;
import dev.genlock.harness.history.Operation.RowRead;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.history.Operation.SessionCall.Kind;
import dev.genlock.harness.history.Operation.Write;
import dev.genlock.harness.history.Violation.Promise;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test extends a correct history in which manifest "old" is active. Times are in seconds. */
class HistoryCheckerTest {
  private static final String VIEW = "orders";
  private static final List<String> DEPLOYMENTS = List.of("eta");
  private static final long MAX_STALENESS_SECONDS = 100;
  private static final ValueOracle ORACLE =
      new ValueOracle() {
        @Override
        public GenerationName getSource(String view, int generation) {
          return new GenerationName("stats", generation == 3 ? 2 : 1);
        }

        @Override
        public long getMaxStalenessMicros(String view, int generation) {
          return MAX_STALENESS_SECONDS * 1_000_000;
        }

        @Override
        public long computeDigest(String view, int generation, RowWrite row) {
          return row.eventTimeMicros() + row.createdTimeMicros() * 10 + generation;
        }
      };

  private final List<Operation> operations = new ArrayList<>();
  private long clockUncertaintyNanos;

  @BeforeEach
  void addCorrectHistory() {
    addManifest("old", 1);
    addManifest("new", 2);
    addManifest("either", 1, 2);
    addManifest("revised", 3);
    promote(1, 10, "old");
    add(2, 3, new Write(ORACLE.getSource(VIEW, 1), List.of(new RowWrite(9, 0, 0, true))), null);
    read(2, 3, "old", 10, missing());
    add(2, 3, new QuietPeriod(), null);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 4, 7 NULL ab, 17 -1 ab5, ",
    "2, 4, STALE STALE STALE, STALE STALE STALE, ",
    "2, 4, NOT_FOUND NOT_FOUND NOT_FOUND, NOT_FOUND -1 NOT_FOUND, ",
    "2, 4, 7 3 ab, 12 3 ab5, P2",
    "1, 4, 7 3 ab, 12 3 ab5, P2",
    "2, 4, STALE STALE STALE, STALE -1 STALE, P2",
    "2, 4, 7 TRANSFORM_ERROR ab, 17 -1 ab5, P2",
    "2, 9, 7 3 ab, 17 3 ab5, P4"
  })
  void judgesTheRowsOfRequestViews(
      int generation, long timeSeconds, String inputs, String outputs, Promise expected) {
    var row =
        new Operation.Evaluation(
            generation,
            2,
            5,
            timeSeconds * 1_000_000,
            List.of(inputs.split(" ")),
            List.of(outputs.split(" ")));
    add(4, 5, new Operation.Evaluations(List.of(row)), null);

    assertThat(
            HistoryChecker.check(new History(0, operations), ORACLE).stream()
                .map(Violation::promise))
        .isEqualTo(Stream.ofNullable(expected).toList());
  }

  /** Generation 2 reads {@code request.time}, and the quiet period starts at second 2. */
  @ParameterizedTest
  @CsvSource({
    "2, 4, 4250000, 267, ",
    "2, 4, 4250000, 17, P2",
    "2, 4, , NULL, P4",
    "1, 4, 4250000, 12, ",
    "1, 4, 3000000, 12, P4",
    "1, 4, , 12, ",
    "1, 2, , 12, LIVENESS"
  })
  void judgesTheTimeOfRequestViews(
      int generation, long invokeSeconds, Long timeMicros, String sum, Promise expected) {
    var row =
        new Operation.Evaluation(
            generation,
            generation,
            5,
            timeMicros == null ? FeatureVector.NO_EVENT_TIME : timeMicros,
            List.of(sum.equals("NULL") ? sum : "7", "3", "ab"),
            List.of(sum, "3", "ab5"));
    add(invokeSeconds, invokeSeconds + 1, new Operation.Evaluations(List.of(row)), null);

    assertThat(
            HistoryChecker.check(new History(0, operations), ORACLE).stream()
                .map(Violation::promise))
        .isEqualTo(Stream.ofNullable(expected).toList());
  }

  @Test
  void acceptsEitherValueDuringWrite() {
    write(4, 5, row(1));
    write(6, 9, row(2));
    read(7, 8, present(1, row(1)));
    read(7, 8, present(1, row(2)));
    assertThat(check()).isEmpty();
  }

  @Test
  void acceptsEitherResumePositionAfterACheckpointWithUnknownOutcome() {
    callSession(4, Kind.OPEN, 1, 0, null);
    callSession(5, Kind.CHECKPOINT, 1, 1, null);
    callSession(6, Kind.CHECKPOINT, 1, 2, ErrorCode.OUTCOME_UNKNOWN);
    callSession(7, Kind.OPEN, 2, 2, null);
    callSession(8, Kind.CHECKPOINT, 2, 3, ErrorCode.OUTCOME_UNKNOWN);
    callSession(9, Kind.OPEN, 3, 2, null);
    callSession(10, Kind.WRITE, 2, 2, ErrorCode.WRITER_FENCED);
    assertThat(check()).isEmpty();
  }

  @Test
  void reportsLostCheckpoint() {
    callSession(4, Kind.OPEN, 1, 0, null);
    callSession(5, Kind.CHECKPOINT, 1, 1, null);
    callSession(6, Kind.OPEN, 2, 0, null);
    assertThat(check()).containsExactly(Promise.WRITER_SESSION);
  }

  @Test
  void reportsReplacedSessionThatIsNotFenced() {
    callSession(4, Kind.OPEN, 1, 0, null);
    callSession(5, Kind.OPEN, 2, 0, null);
    callSession(6, Kind.WRITE, 1, 0, null);
    assertThat(check()).containsExactly(Promise.WRITER_SESSION);
  }

  @Test
  void reportsCheckpointThatPassedAFailedWrite() {
    callSession(4, Kind.OPEN, 1, 0, null);
    callSession(5, Kind.WRITE, 1, 0, ErrorCode.OUTCOME_UNKNOWN);
    callSession(6, Kind.CHECKPOINT, 1, 1, null);
    assertThat(check()).containsExactly(Promise.WRITER_SESSION);
  }

  @Test
  void reportsLoadThatIsReadyEarlyOrIncomplete() {
    GenerationName source = new GenerationName("exports", 1);
    add(4, 5, new Operation.Load(source, false, 10, 10), null);
    add(6, 7, new Operation.Load(source, true, 10, 10), null);
    add(8, 9, new Operation.Load(source, false, 10, 9), null);
    assertThat(check()).containsExactlyInAnyOrder(Promise.P4, Promise.P3);
  }

  private void callSession(int second, Kind kind, int session, long position, ErrorCode error) {
    add(second, second, new Operation.SessionCall(kind, session, position), error);
  }

  @Test
  void reportsLostAcknowledgedWrite() {
    write(4, 5, row(1));
    write(6, 7, row(2));
    read(8, 9, present(1, row(1)));
    assertThat(check()).containsExactly(Promise.P3);
  }

  @Test
  void reportsReadOlderThanEarlierRead() {
    write(4, 5, row(1));
    add(6, 7, new Write(ORACLE.getSource(VIEW, 1), List.of(row(2))), ErrorCode.TIMEOUT);
    read(8, 9, present(1, row(1)));
    read(10, 11, present(1, row(2)));
    assertThat(check()).isEmpty();
    read(12, 13, present(1, row(1)));
    assertThat(check()).containsExactly(Promise.P3);
  }

  @Test
  void reportsLateRowThatReplacedNewerRow() {
    write(5, 6, row(2));
    write(7, 8, row(1));
    read(4, 9, present(1, row(1)));
    assertThat(check()).containsExactly(Promise.P3);
  }

  @Test
  void ordersEqualEventTimesByCreatedTime() {
    RowWrite corrected = new RowWrite(1, row(1).eventTimeMicros(), 5, false);
    write(4, 5, corrected);
    write(4, 5, row(1));
    read(6, 7, present(1, corrected));
    assertThat(check()).isEmpty();
    read(6, 7, present(1, row(1)));
    assertThat(check()).containsExactly(Promise.P3);
  }

  @Test
  void allowsForClockUncertainty() {
    write(4, 5, row(1));
    read(6, 7, missing());
    assertThat(check()).containsExactly(Promise.P4);
    clockUncertaintyNanos = 600_000_000;
    assertThat(check()).isEmpty();
  }

  @Test
  void reportsRightTagOnAnotherGenerationsValue() {
    write(4, 5, row(1));
    RowRead other = present(2, row(1));
    read(6, 7, new RowRead(VIEW, 1, 1, other.status(), other.eventTimeMicros(), other.digest()));
    assertThat(check()).containsExactly(Promise.P2);
  }

  @Test
  void reportsGenerationOutsideManifest() {
    write(4, 5, row(1));
    read(6, 7, present(2, row(1)));
    assertThat(check()).containsExactly(Promise.P2);
  }

  @Test
  void reportsValueThatWasRefusedOrNotYetSent() {
    add(4, 5, new Write(ORACLE.getSource(VIEW, 1), List.of(row(1))), ErrorCode.INVALID_ARGUMENT);
    read(6, 7, present(1, row(1)));
    read(6, 7, present(1, row(2)));
    write(8, 9, row(2));
    assertThat(check()).containsExactly(Promise.P2, Promise.P2);
  }

  @Test
  void acceptsMissingRowOnlyWhileTombstoneIsNewest() {
    write(4, 5, row(1));
    write(6, 9, new RowWrite(1, row(2).eventTimeMicros(), 0, true));
    read(7, 8, missing());
    assertThat(check()).isEmpty();
    write(10, 11, row(3));
    read(12, 13, missing());
    assertThat(check()).containsExactly(Promise.P4);
  }

  @Test
  void reportsWrongStalenessInBothDirections() {
    RowRead stale = new RowRead(VIEW, 1, 1, FeatureStatus.STALE, row(1).eventTimeMicros(), 0);
    write(4, 5, row(1));
    read(99, 100, present(1, row(1)));
    read(102, 103, stale);
    assertThat(check()).isEmpty();
    read(99, 100, stale);
    read(102, 103, present(1, row(1)));
    assertThat(check()).containsExactly(Promise.P4, Promise.P4);
  }

  @Test
  void reportsSavedRowFromTheFuture() {
    write(4, 5, row(3600));
    assertThat(check()).containsExactly(Promise.P4);
  }

  @Test
  void reportsOldEpochOnlyAfterFence() {
    promote(4, 20, "new");
    read(8, 9, "old", 10, missing());
    read(11, 12, "old", 20, missing());
    assertThat(check()).isEmpty();
    read(11, 12, "old", 19, missing());
    assertThat(check()).containsExactly(Promise.P5);
  }

  @Test
  void reportsOldRouteUnderNewEpoch() {
    promote(4, 20, "either");
    change(6, 30, new AdminRequest.PromoteView(VIEW, 2, null, null));
    read(8, 9, "either", 29, missing());
    read(8, 9, "old", 30, missing());
    assertThat(check()).isEmpty();
    read(8, 9, "either", 30, missing());
    assertThat(check()).containsExactly(Promise.P5);
  }

  @Test
  void expectsRollbackToPassAnAbandonedRouteWithoutRestoringIt() {
    AdminRequest.Rollback rollback = new AdminRequest.Rollback(DEPLOYMENTS, null, null, false);
    promote(4, 20, "either");
    change(6, 21, new AdminRequest.PromoteView(VIEW, 2, null, null));
    change(8, 22, new AdminRequest.PromoteView(VIEW, 1, null, null));
    change(10, 23, rollback);
    change(12, 24, rollback);
    read(14, 15, "either", 24, new RowRead(VIEW, 2, 1, FeatureStatus.NOT_FOUND, Long.MIN_VALUE, 0));
    assertThat(check()).isEmpty();
    read(14, 15, "either", 24, missing());
    assertThat(check()).containsExactly(Promise.P5);
  }

  @Test
  void expectsRollbackToPassAnAbandonedRouteOfAnInactiveManifest() {
    AdminRequest.Rollback rollback = new AdminRequest.Rollback(DEPLOYMENTS, null, null, false);
    promote(4, 19, "new");
    change(5, 20, new AdminRequest.Admit(Map.of("eta", "either"), null));
    change(6, 21, new AdminRequest.PromoteView(VIEW, 2, null, null));
    change(8, 22, new AdminRequest.PromoteView(VIEW, 1, null, null));
    change(10, 23, rollback);
    change(12, 24, rollback);
    read(14, 15, "either", 24, new RowRead(VIEW, 2, 1, FeatureStatus.NOT_FOUND, Long.MIN_VALUE, 0));
    assertThat(check()).isEmpty();
    read(14, 15, "either", 24, missing());
    assertThat(check()).containsExactly(Promise.P5);
  }

  @Test
  void reportsRevokedManifestThatIsServed() {
    promote(4, 20, "either");
    change(6, 30, new AdminRequest.Rollback(DEPLOYMENTS, null, null, true));
    add(8, 9, new Read("eta", "either", 0, List.of()), ErrorCode.MANIFEST_NOT_ADMITTED);
    assertThat(check()).isEmpty();
    read(8, 9, "either", 30, missing());
    assertThat(check()).containsExactly(Promise.P5);
  }

  @Test
  void reportsAutomaticRollbackWithoutReadsOrAfterTheWatchWasEnded() {
    change(
        4,
        20,
        new AdminRequest.PromoteDeployments(
            Map.of("eta", "either"), null, null, Duration.ofSeconds(9), 0.1));
    Admin rollback =
        new Admin(new AdminRequest.Rollback(DEPLOYMENTS, null, null, false), 30, List.of(), null);
    operations.add(
        new Operation(
            HistoryReply.REGISTRY_CALLER, 4_000_000_000L, 12_000_000_000L, rollback, null));
    assertThat(check()).containsExactly(Promise.WATCH);
    read(6, 7, "either", 20, missing());
    assertThat(check()).isEmpty();
    change(
        8,
        25,
        new AdminRequest.PromoteDeployments(Map.of("eta", "either"), null, "v2", null, null));
    assertThat(check()).containsExactly(Promise.WATCH);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 7, 20, true",
    "true, 7, 25, false",
    "false, 7, 20, false",
    "false, 5, 20, true"
  })
  void watchedReadFollowsThePromotionAndHasItsRoute(
      boolean movesRoute, long readSeconds, long readEpoch, boolean isReported) {
    promote(4, 20, "either");
    Duration duration = Duration.ofSeconds(9);
    change(
        6,
        25,
        movesRoute
            ? new AdminRequest.PromoteView(VIEW, 2, DEPLOYMENTS, null, duration, 0.1)
            : new AdminRequest.PromoteDeployments(
                Map.of("eta", "either"), null, "v2", duration, 0.1));
    Admin rollback =
        new Admin(new AdminRequest.Rollback(DEPLOYMENTS, null, null, false), 30, List.of(), null);
    operations.add(
        new Operation(
            HistoryReply.REGISTRY_CALLER, 6_000_000_000L, 12_000_000_000L, rollback, null));
    read(readSeconds, readSeconds, "either", readEpoch, missing());

    assertThat(check().contains(Promise.WATCH)).isEqualTo(isReported);
  }

  @ParameterizedTest
  @CsvSource({"9, old, false", "11, old, true", "11, new, false"})
  void modelPollObeysTheFence(long pollSeconds, String manifestId, boolean isReported) {
    promote(5, 20, "new");
    add(pollSeconds, pollSeconds + 1, new Operation.ModelPoll("eta", manifestId, null), null);

    assertThat(check().contains(Promise.P5)).isEqualTo(isReported);
  }

  @Test
  void watchThatShowsItsRollbackStartsTheFence() {
    change(
        4,
        20,
        new AdminRequest.PromoteDeployments(
            Map.of("eta", "either"), null, null, Duration.ofSeconds(9), 0.1));
    read(6, 7, "either", 20, missing());
    Admin rollback =
        new Admin(new AdminRequest.Rollback(DEPLOYMENTS, null, null, false), 30, List.of(), null);
    operations.add(
        new Operation(
            HistoryReply.REGISTRY_CALLER, 4_000_000_000L, 60_000_000_000L, rollback, null));
    read(20, 21, "either", 20, missing());
    assertThat(check()).isEmpty();

    add(9, 10, new Operation.WatchPoll("eta", 20, PromotionWatch.State.ROLLED_BACK), null);
    assertThat(check()).containsExactly(Promise.P5);
  }

  @Test
  void reportsWatchThatIgnoresAMissingValueWithoutAFault() {
    change(
        4,
        20,
        new AdminRequest.PromoteDeployments(
            Map.of("eta", "either"), null, null, Duration.ofSeconds(30), 0.0));
    read(15, 16, "either", 20, missing());
    add(40, 41, new Operation.WatchPoll("eta", 20, PromotionWatch.State.PASSED), null);
    assertThat(check()).isEmpty();

    add(2, 50, new QuietPeriod(), null);
    assertThat(check()).containsExactly(Promise.WATCH);
  }

  @Test
  void reportsRollbackToStoppedGeneration() {
    promote(4, 20, "new");
    change(6, 30, new AdminRequest.StopView(VIEW, 1, true));
    change(10, 50, new AdminRequest.Rollback(DEPLOYMENTS, null, null, false));
    assertThat(check()).containsExactly(Promise.P6);
    change(8, 40, new AdminRequest.BackfillView(VIEW, 1, false));
    assertThat(check()).isEmpty();
  }

  @Test
  void reportsStoppedGenerationAlthoughTheActiveRouteServesIt() {
    change(4, 20, new AdminRequest.StopView(VIEW, 1, true));
    change(6, 30, new AdminRequest.Admit(Map.of("eta", "either"), null));
    assertThat(check()).containsExactly(Promise.P6);
    promote(8, 40, "either");
    assertThat(check()).containsExactly(Promise.P6, Promise.P6);
  }

  @Test
  void reportsRollbackToGenerationWhoseSourceFellBehind() {
    promote(4, 20, "revised");
    add(20, 21, new Write(ORACLE.getSource(VIEW, 3), List.of(row(20))), null);
    change(22, 30, new AdminRequest.Rollback(DEPLOYMENTS, null, null, false));
    assertThat(check()).containsExactly(Promise.P6);
    write(20, 21, row(16));
    assertThat(check()).isEmpty();
  }

  @Test
  void acceptsRollbackAfterAFailedWriteOnlyIfItsOutcomeIsUnknown() {
    Write write = new Write(ORACLE.getSource(VIEW, 1), List.of(row(20)));
    promote(4, 20, "revised");
    add(18, 19, new Write(ORACLE.getSource(VIEW, 3), write.rows()), null);
    change(22, 30, new AdminRequest.Rollback(DEPLOYMENTS, null, null, false));
    add(20, 21, write, ErrorCode.INVALID_ARGUMENT);
    add(20, 21, write, ErrorCode.INSUFFICIENT_MEMORY);
    add(24, 25, write, ErrorCode.OUTCOME_UNKNOWN);
    assertThat(check()).contains(Promise.P6);

    add(20, 21, write, ErrorCode.OUTCOME_UNKNOWN);

    assertThat(check()).doesNotContain(Promise.P6);
  }

  @Test
  void acceptsAGapOnlyIfTheRollbackAsksAndTheActiveRouteSharesIt() {
    AdminRequest.Rollback accepting =
        new AdminRequest.Rollback(DEPLOYMENTS, null, null, false, true, "an incident");
    promote(4, 20, "new");
    add(20, 21, new Write(ORACLE.getSource(VIEW, 3), List.of(row(20))), null);
    change(22, 30, accepting);
    assertThat(check()).isEmpty();

    promote(24, 40, "revised");
    change(26, 50, accepting);
    assertThat(check()).containsExactly(Promise.P6);
  }

  @Test
  void reportsSharedGapThatARollbackDoesNotAccept() {
    promote(4, 20, "new");
    add(20, 21, new Write(ORACLE.getSource(VIEW, 3), List.of(row(20))), null);
    change(22, 30, new AdminRequest.Rollback(DEPLOYMENTS, null, null, false));
    assertThat(check()).containsExactly(Promise.P6);
  }

  @Test
  void acceptsRollbackOnlyAfterADeclarationThatCoversTheMissedRow() {
    promote(4, 20, "revised");
    add(20, 21, new Write(ORACLE.getSource(VIEW, 3), List.of(row(20))), null);
    change(26, 30, new AdminRequest.Rollback(DEPLOYMENTS, null, null, false));
    declareComplete(22, 1, 19);
    declareComplete(23, 3, 20);
    declareComplete(40, 1, 20);
    assertThat(check()).containsExactly(Promise.P6);

    declareComplete(24, 1, 20);

    assertThat(check()).isEmpty();
  }

  private void declareComplete(int second, int generation, int untilSecond) {
    List<String> sources = List.of(ORACLE.getSource(VIEW, generation).toString());
    Instant until = Timestamps.toInstant(row(untilSecond).eventTimeMicros());
    change(second, 25, new AdminRequest.DeclareComplete(sources, until, "idle"));
  }

  @Test
  void reportsRollbackAlthoughOtherKeysOfTheOldSourceAreRecent() {
    promote(4, 20, "revised");
    add(20, 21, new Write(ORACLE.getSource(VIEW, 3), List.of(row(20))), null);
    write(20, 21, new RowWrite(2, row(20).eventTimeMicros(), 0, true));
    write(20, 21, new RowWrite(3, row(20).eventTimeMicros(), 0, false));
    change(22, 30, new AdminRequest.Rollback(DEPLOYMENTS, null, null, false));
    assertThat(check()).containsExactly(Promise.P6);
  }

  @Test
  void reportsRollbackToGenerationThatMissedADelete() {
    promote(4, 20, "revised");
    write(4, 5, row(4));
    add(
        20,
        21,
        new Write(
            ORACLE.getSource(VIEW, 3),
            List.of(new RowWrite(1, row(20).eventTimeMicros(), 0, true))),
        null);
    change(22, 30, new AdminRequest.Rollback(DEPLOYMENTS, null, null, false));
    assertThat(check()).containsExactly(Promise.P6);
    write(20, 21, new RowWrite(1, row(5).eventTimeMicros(), 0, true));
    assertThat(check()).isEmpty();
  }

  @Test
  void reportsOldModelThatIsRefused() {
    promote(4, 20, "new");
    add(50, 51, new Read("eta", "old", 0, List.of()), ErrorCode.UNAVAILABLE);
    assertThat(check()).isEmpty();
    add(50, 51, new Read("eta", "old", 0, List.of()), ErrorCode.MANIFEST_NOT_ADMITTED);
    assertThat(check()).containsExactly(Promise.P7);
  }

  @Test
  void reportsServedGenerationStoppedWithoutForce() {
    change(4, 20, new AdminRequest.StopView(VIEW, 1, false));
    assertThat(check()).containsExactly(Promise.P7);
  }

  @Test
  void reportsLostChangedAndRenumberedGenerations() {
    AdminRequest.GetView query = new AdminRequest.GetView(VIEW, 1);
    add(4, 5, new Admin(query, 0, List.of(), null), ErrorCode.NOT_FOUND);
    add(4, 5, new Admin(query, 0, List.of(new Generation(VIEW, 1, "other")), null), null);
    add(4, 5, new Admin(query, 0, List.of(new Generation(VIEW, 7, "print-2")), null), null);
    assertThat(check()).containsExactly(Promise.P1, Promise.P1, Promise.P1);
  }

  @Test
  void reportsStoreThatRefusesEverything() {
    add(20, 30, new QuietPeriod(), null);
    add(21, 22, new Write(ORACLE.getSource(VIEW, 1), List.of(row(1))), ErrorCode.UNAVAILABLE);
    add(21, 22, new Read("eta", "old", 0, List.of()), ErrorCode.UNAVAILABLE);
    assertThat(check()).hasSize(4).containsOnly(Promise.LIVENESS);
  }

  @Test
  void reportsHistoryWithoutQuietPeriod() {
    operations.removeLast();
    assertThat(check()).containsExactly(Promise.LIVENESS);
  }

  @Test
  void judgesARefusedLoadByTheQuietPeriodThatEndsLast() {
    Operation period = operations.getLast();
    long start = period.invokeNanos() / 1_000_000_000;
    long end = period.completeNanos() / 1_000_000_000;
    DataCall.Replace load =
        new DataCall.Replace(ORACLE.getSource(VIEW, 1), 0, 0, 0, 0, 0, List.of());
    add(start, start, load, ErrorCode.CONFLICT);
    add(start, end + 5, new Operation.QuietPeriod(), null);
    assertThat(check()).containsExactly(Promise.LIVENESS);

    add(end + 1, end + 2, load, null);
    assertThat(check()).isEmpty();
  }

  @Test
  void countsASuccessfulLoadInEveryQuietPeriodThatContainsIt() {
    Operation period = operations.getLast();
    long start = period.invokeNanos() / 1_000_000_000;
    long end = period.completeNanos() / 1_000_000_000;
    DataCall.Replace load =
        new DataCall.Replace(ORACLE.getSource(VIEW, 1), 0, 0, 0, 0, 0, List.of());
    add(start - 2, end, new QuietPeriod(), null);
    add(start, end + 5, new QuietPeriod(), null);
    add(start - 2, start - 1, load, ErrorCode.CONFLICT);
    assertThat(check()).containsExactly(Promise.LIVENESS);

    add(start, end, load, null);
    assertThat(check()).isEmpty();
  }

  @Test
  void findsViolationAcrossMergedFiles(@TempDir Path directory) throws IOException {
    write(4, 5, row(1));
    read(6, 7, missing());
    Path readerPath = directory.resolve("reader.jsonl");
    Path otherPath = directory.resolve("other.jsonl");
    try (HistoryFile reader = new HistoryFile(readerPath, 5);
        HistoryFile other = new HistoryFile(otherPath, 7)) {
      operations.forEach(each -> (each.call() instanceof Read ? reader : other).accept(each));
    }
    History merged =
        History.merge(List.of(HistoryFile.read(readerPath), HistoryFile.read(otherPath)));
    assertThat(merged.clockUncertaintyNanos()).isEqualTo(7);
    assertThat(merged.operations()).containsExactlyInAnyOrderElementsOf(operations);
    assertThat(HistoryChecker.check(merged, ORACLE))
        .extracting(Violation::promise)
        .containsExactly(Promise.P4);
  }

  @Test
  void refusesTruncatedFile(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("history.jsonl");
    Files.writeString(path, "{\"formatVersion\":1,\"clockUncertaintyNanos\":0}\n");
    assertThatThrownBy(() -> HistoryFile.read(path))
        .hasMessageContaining("history.jsonl:2: the history is truncated");
  }

  private List<Promise> check() {
    return HistoryChecker.check(new History(clockUncertaintyNanos, operations), ORACLE).stream()
        .map(Violation::promise)
        .toList();
  }

  private static RowWrite row(long eventSeconds) {
    return new RowWrite(1, eventSeconds * 1_000_000, 0, false);
  }

  private static RowRead present(int generation, RowWrite row) {
    long digest = ORACLE.computeDigest(VIEW, generation, row);
    return new RowRead(VIEW, generation, 1, FeatureStatus.PRESENT, row.eventTimeMicros(), digest);
  }

  private static RowRead missing() {
    return new RowRead(VIEW, 1, 1, FeatureStatus.NOT_FOUND, Long.MIN_VALUE, 0);
  }

  private void write(long invoke, long complete, RowWrite row) {
    add(invoke, complete, new Write(ORACLE.getSource(VIEW, 1), List.of(row)), null);
  }

  private void read(long invoke, long complete, RowRead row) {
    read(invoke, complete, "old", 10, row);
  }

  private void read(long invoke, long complete, String manifestId, long epoch, RowRead row) {
    add(invoke, complete, new Read("eta", manifestId, epoch, List.of(row)), null);
  }

  private void promote(long invoke, long epoch, String manifestId) {
    change(invoke, epoch, new AdminRequest.PromoteDeployments(Map.of("eta", manifestId), null));
  }

  private void change(long invoke, long epoch, AdminRequest<?> request) {
    add(invoke, invoke + 1, new Admin(request, epoch, List.of(), null), null);
  }

  private void addManifest(String id, int... numbers) {
    List<Generation> generations =
        IntStream.of(numbers).mapToObj(n -> new Generation(VIEW, n, "print-" + n)).toList();
    add(0, 1, new Admin(new AdminRequest.GetManifest(id), 0, generations, id), null);
  }

  private void add(long invoke, long complete, Call call, ErrorCode error) {
    operations.add(
        new Operation("caller", invoke * 1_000_000_000, complete * 1_000_000_000, call, error));
  }
}
