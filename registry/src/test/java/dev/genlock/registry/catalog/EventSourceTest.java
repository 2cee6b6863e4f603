package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_READY;
import static dev.genlock.core.error.ErrorCode.INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.SealLoadReply;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.continuity.Baseline;
import dev.genlock.registry.catalog.generation.AsOfTimes;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class EventSourceTest extends DataVersionFixture {
  private static final String DEFINITIONS =
      """
      entities:
        - {name: restaurant, key: restaurant_id, type: int64}
        - {name: zone, key: zone_id, type: int64}
      sources:
        - name: stats
          timestamp_field: event_time
          event_id: id
          groupings: [{entities: [restaurant], retention: 92d}, {entities: [zone], retention: 8d}]
          max_lag: 1m
          max_idle: 10m
          columns: [{name: id, type: int64}]
      views:
        - name: busy
          source: stats
          group_by: [zone]
          max_staleness: 2m
          features: [{name: orders, type: int64, function: count, window: 1h}]
      """;

  @BeforeEach
  void applyDefinitions() {
    applyAndBackfill(DEFINITIONS);
  }

  @Test
  void registersEachGroupingUnderOneNumber() {
    apply(
        DEFINITIONS.replace(
            "type: int64}]\nviews", "type: int64}, {name: tip, type: float64}]\nviews"));

    assertThat(listSourceNames())
        .containsExactly("stats@1", "stats.zone@1", "stats@2", "stats.zone@2");
    assertThat(getZoneGrouping(2).projectionIds()).containsExactly(getZoneGrouping(1).id());
    assertThat(findView("busy", 2).keyspaceId()).isNotEqualTo(findSource(2).keyspaceId());
    assertRefused(INVALID_ARGUMENT, new AdminRequest.RetireSource("stats.zone", 1, true))
        .contains("names one grouping");

    call(new AdminRequest.RetireSource("stats", 1, true));
    assertThat(listSourceNames()).containsExactly("stats@2", "stats.zone@2");
  }

  @Test
  void collectsTheGroupingsOfAGenerationTogether() {
    String withoutZone =
        DEFINITIONS
            .replace(", {entities: [zone], retention: 8d}", "")
            .replace("[zone]", "[restaurant]");
    apply(withoutZone.substring(0, withoutZone.indexOf("views:")));
    call(new AdminRequest.CollectGarbage());
    assertThat(listSourceNames()).containsExactly("stats@1", "stats.zone@1", "stats@2");

    applyAndBackfill(withoutZone);
    call(new AdminRequest.CollectGarbage());
    assertThat(listSourceNames()).containsExactly("stats@2");
  }

  @Test
  void estimatesTheCostOfSharedAccumulatorsOnce() {
    String feature = "{name: recent, type: int64, function: count, window: 30m}";

    assertThat(
            apply(DEFINITIONS.replace("window: 1h}", "window: 1h}, " + feature))
                .views()
                .getFirst()
                .aggregateCost())
        .isEqualTo(new DefinitionsReply.AggregateCost(38, 61 * 76, 0.05));
  }

  @Test
  void refusesAWindowBeyondTheRetention() {
    assertRefused(INVALID_ARGUMENT, createApply(DEFINITIONS.replace("window: 1h", "window: 8d")))
        .contains("feature orders", "beyond the retention 8d");
    assertRefused(
            INVALID_ARGUMENT,
            createApply(DEFINITIONS.replace("8d", "1h").replace("window: 1h", "window: 5m")))
        .contains("beyond the retention 1h", "retire busy@1");
  }

  @Test
  void startsAtTheFirstPushAndRefusesAnUnfilledWindow() {
    assertThat(getWatermark().completeSinceMicros()).isEqualTo(Long.MAX_VALUE);
    Instant firstPush = getNow();
    pushFor(Duration.ofMinutes(55));
    String manifest = createManifest("busy@1:orders");

    assertCompleteSince(firstPush);
    assertRefused(GENERATION_NOT_READY, createPromotion("eta", manifest))
        .contains("feature orders is INCOMPLETE", "declare-complete stats@1 --since");
    pushFor(Duration.ofMinutes(10));
    promote("eta", manifest);
  }

  @Test
  void gatesOnlyTheWindowsThatAManifestReads() {
    String weekly = "{name: weekly, type: int64, function: count, window: 7d}";
    applyAndBackfill(DEFINITIONS.replace("window: 1h}", "window: 1h}, " + weekly));
    loadEvents(getNow().minus(DAY), getNow());
    String complete = createManifest("busy@2:orders");
    String incomplete = createManifest("busy@2:*");

    promote("eta", complete);
    for (String deployment : List.of("eta", "fraud")) {
      assertRefused(GENERATION_NOT_READY, createPromotion(deployment, incomplete))
          .contains("feature weekly is INCOMPLETE");
    }

    loadEvents(Watermark.BEGINNING, getNow());
    promote("eta", incomplete);
    advanceTime(HOUR);
    // The source lags, but the deployment already reads these windows.
    promote("eta", complete);
  }

  @Test
  void stopsTheWatermarkOfIdlePushesAndTreatsALongerPauseAsAGap() {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    advanceTime(MINUTE.multipliedBy(2));
    assertWatermark(since.plus(DAY));
    Instant lastPush = getNow();
    pushFor(MINUTE.multipliedBy(5));
    assertWatermark(getNow());
    advanceTime(HOUR);
    assertWatermark(lastPush.plus(MINUTE.multipliedBy(10)));
    assertCompleteSince(since);

    Instant resumed = getNow();
    pushFor(MINUTE.multipliedBy(5));
    assertCompleteSince(resumed);
    assertRefused(
            GENERATION_NOT_MAINTAINED, createPromotion("eta", createManifest("busy@1:orders")))
        .contains("source stats@1 has a gap");

    call(new AdminRequest.DeclareComplete(List.of("stats@1"), null, "nothing was ordered"));
    assertCompleteSince(since);
  }

  @Test
  void followsTheSlowestInputUntilTheEventsStop() {
    Instant start = getNow();
    long fastToken = openWriter("fast");
    long slowToken = openWriter("slow");
    assertThat(getZoneGrouping(1).writerTokens()).containsEntry("slow", slowToken);
    saveRow(1, start);
    checkpoint("fast", fastToken, start.minus(DAY), start);
    assertThat(getWatermark().watermarkMicros()).isZero();

    checkpoint("slow", slowToken, start.minus(HOUR), start.minus(MINUTE));
    assertWatermark(start.minus(MINUTE));
    assertCompleteSince(start.minus(HOUR));

    advanceTime(HOUR);
    checkpoint("fast", fastToken, start.minus(DAY), getNow());
    checkpoint("slow", slowToken, start.minus(HOUR), getNow());
    assertWatermark(start.plus(MINUTE.multipliedBy(10)));
  }

  @Test
  void inputThatHasAllItsRecordsDoesNotDateTheHistory() {
    Instant start = getNow();
    checkpoint("kafka", openWriter("kafka"), Instant.EPOCH, start);

    assertCompleteSince(start);
  }

  @Test
  void joinsOnlyTheLoadsThatTouch() {
    Instant now = getNow();
    loadEvents(now.minus(DAY), now);
    loadEvents(Watermark.BEGINNING, now.minus(DAY.multipliedBy(2)));
    assertCompleteSince(now.minus(DAY));

    loadEvents(Watermark.BEGINNING, now.minus(DAY));
    assertThat(getWatermark().completeSinceMicros()).isEqualTo(Long.MIN_VALUE);

    advanceTime(DAY);
    Instant since = getNow().minus(HOUR);
    loadEvents(since, getNow());
    assertCompleteSince(since);
  }

  @Test
  void mergeLoadCompletesNothingThatAReplaceLoadIgnores() {
    Instant since = getNow().minus(HOUR);
    int changeId = call(createReplace(1, getNow()).withCompleteSince(since)).changeId();
    finishChange(call(new AdminRequest.SealReplace("stats", 1, changeId, 10)));

    loadEvents(Watermark.BEGINNING, since);
    assertCompleteSince(since);
    advanceTime(HOUR);
    loadEvents(Watermark.BEGINNING, getNow());
    assertCompleteSince(since);
  }

  @Test
  void keepsItsStartWhenAnInputIsClosed() {
    Instant start = getNow();
    checkpoint("old", openWriter("old"), start.minus(DAY), start);
    checkpoint("new", openWriter("new"), start.minus(HOUR), start);
    call(new AdminRequest.CloseWriter("stats", 1, "new", 0));

    assertCompleteSince(start.minus(HOUR));
  }

  @Test
  void returnsToItsStartWhenAGapIsWaived() {
    Instant start = getNow();
    long token = openWriter("kafka");
    checkpoint("kafka", token, start.minus(DAY), start);
    advanceTime(HOUR);
    checkpoint("kafka", token, getNow(), getNow());
    assertCompleteSince(getNow());

    call(new AdminRequest.DeclareComplete(List.of("stats@1"), null, "nothing was ordered"));
    assertCompleteSince(start.minus(DAY));
  }

  @Test
  void admitsALoadByTheEventsThatEachGroupingRetains() {
    assertThat(estimateLoadBytes(getNow().minus(DAY.multipliedBy(30))))
        .isPositive()
        .isCloseTo(estimateLoadBytes(getNow()) / 2, withinPercentage(1));
  }

  private long estimateLoadBytes(Instant eventTime) {
    RowBlockWriter sample = new RowBlockWriter();
    new SourceRowEncoder(findSource(1).definition())
        .appendTo(
            sample,
            findSource(1).id(),
            Map.of("restaurant_id", 1, "zone_id", 1, "id", 1, "event_time", eventTime),
            0);
    return call(new AdminRequest.BeginLoad("stats", 1, 1000, 0, sample.toByteArray()))
        .requiredBytes();
  }

  @Test
  void keepsTheFloorOfAShorterRetention() {
    loadEvents(Watermark.BEGINNING, getNow());
    Instant floor = getNow().minus(DAY.multipliedBy(8));
    applyAndBackfill(DEFINITIONS.replace("8d", "40d").replace("window: 1h", "window: 30d"));

    assertThat(getWatermark().completeSinceMicros())
        .isGreaterThanOrEqualTo(Timestamps.toMicros(floor));
    assertRefused(GENERATION_NOT_READY, createPromotion("eta", createManifest("busy@2:orders")))
        .contains("an earlier retention has removed");
  }

  @Test
  void replacesAndRollsBackAllGroupingsWithTheirOwnWatermarks() {
    Instant since = getNow().minus(DAY);
    long token = openWriter("kafka");
    checkpoint("kafka", token, since, getNow());
    Instant loadedSince = getNow().minus(HOUR);
    int changeId = call(createReplace(1, getNow()).withCompleteSince(loadedSince)).changeId();
    DataChangeReply change = call(new AdminRequest.SealReplace("stats", 1, changeId, 10));

    assertThat(getZoneGrouping(1).findStagedVersion().tableId()).isEqualTo(changeId + 1);
    assertThat(findWatermark(changeId + 1).completeSinceMicros())
        .isEqualTo(Timestamps.toMicros(loadedSince));
    assertCompleteSince(since);
    List<NodeMessage.DataVersionReady> reports = createReports(0);
    sendReports(reports.subList(0, reports.size() - 1));
    assertThat(findSource(1).findStagedVersion().state()).isEqualTo(DataVersion.State.MERGING);

    finishChange(change);
    assertCompleteSince(loadedSince);
    rollBackSource(1, null);
    assertThat(getZoneGrouping(1).getServedVersion().number()).isZero();
    assertCompleteSince(since);
  }

  private void pushFor(Duration duration) {
    for (long minutes = 0; minutes < duration.toMinutes(); minutes += 5) {
      push(1);
      advanceTime(MINUTE.multipliedBy(5));
    }
  }

  private SealLoadReply loadEvents(Instant since, Instant asOf) {
    return call(new AdminRequest.SealLoad("stats", 1, 1, 1, asOf, asOf, false, since));
  }

  private long openWriter(String name) {
    return call(new AdminRequest.OpenWriter("stats", 1, name, name)).token();
  }

  private void checkpoint(String writer, long token, Instant since, Instant until) {
    call(
        new AdminRequest.CheckpointWriter(
            "stats",
            1,
            writer,
            token,
            Map.of("0", 1L),
            until,
            List.of(),
            0,
            null,
            null,
            since,
            null,
            null));
  }

  private List<String> listSourceNames() {
    return host.getImage().sources().values().stream()
        .map(source -> source.definition().name() + "@" + source.number())
        .toList();
  }

  private SourceGeneration getZoneGrouping(int number) {
    return host.getImage().sources().get(findSource(number).listGroupingIds().get(1));
  }

  private Watermark findWatermark(int tableId) {
    return host.catalog.listWatermarks().stream()
        .filter(watermark -> watermark.tableId() == tableId)
        .findFirst()
        .orElseThrow();
  }

  private Watermark getWatermark() {
    return findWatermark(getZoneGrouping(1).getServedVersion().tableId());
  }

  private void assertCompleteSince(Instant expected) {
    assertThat(Timestamps.toInstant(getWatermark().completeSinceMicros())).isEqualTo(expected);
  }

  private void assertWatermark(Instant expected) {
    assertThat(Timestamps.toInstant(getWatermark().watermarkMicros())).isEqualTo(expected);
  }

  private void applyWithoutLagLimit() {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: never"));
  }

  private void loadUnstatedEvent(Instant time, Instant asOf) {
    call(new AdminRequest.SealLoad("stats", 1, 1, 1, asOf, time, false, null));
  }

  @ParameterizedTest
  @CsvSource({"none, false", "none, true", "required, false", "required, true"})
  void loadThatStatesNoPeriodDatesTheHistoryByItsSeal(String initialLoad, boolean hasAsOf) {
    call(new AdminRequest.RetireSource("stats", 1, true));
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: never\n    initial_load: " + initialLoad));
    Instant old = getNow().minus(DAY);
    call(new AdminRequest.SealLoad("stats", 2, 1, 1, hasAsOf ? old : null, old, false, null));

    assertThat(findWatermark(getZoneGrouping(2).id()).completeSinceMicros())
        .isEqualTo(host.getClusterTimeMicros());
  }

  @Test
  void loadThatStatesNoPeriodNeitherMovesTheStartNorFillsAPause() {
    Instant start = getNow();
    pushFor(MINUTE.multipliedBy(5));
    loadUnstatedEvent(start.minus(DAY), start.minus(MINUTE));
    assertCompleteSince(start);

    advanceTime(MINUTE.multipliedBy(10));
    Instant resumed = getNow();
    pushFor(MINUTE.multipliedBy(5));
    loadUnstatedEvent(start, resumed.minus(MINUTE.multipliedBy(7)));
    assertCompleteSince(resumed);
  }

  @Test
  void skippedLoadLeavesWindowsIncompleteUntilItRunsWhateverIsPushed() {
    applyWithoutLagLimit();
    Instant now = getNow();
    Instant skippedSince = now.minus(HOUR.multipliedBy(36));
    Instant skippedUntil = now.minus(HOUR.multipliedBy(12));
    loadEvents(now.minus(DAY.multipliedBy(7)), skippedSince);
    push(1, now.minus(DAY.multipliedBy(3)));

    assertThat(loadEvents(skippedUntil, now).warnings())
        .anyMatch(warning -> warning.contains("--complete-since " + skippedSince));
    assertCompleteSince(skippedUntil);

    loadEvents(skippedSince, skippedUntil);
    assertCompleteSince(now.minus(DAY.multipliedBy(7)));
  }

  @Test
  void periodFromBeforeALossIsNotJoinedAgain() {
    Instant now = getNow();
    loadEvents(now.minus(DAY), now.minus(HOUR));
    loadEvents(now.minus(MINUTE), now);
    int keyspaceId = getZoneGrouping(1).keyspaceId();
    call(
        new AdminRequest.RecoverShard(
            host.getImage().keyspaces().get(keyspaceId).shardIds().getFirst()));
    advanceTime(MINUTE);

    loadEvents(now.minus(HOUR), getNow());
    assertCompleteSince(now.minus(HOUR));
  }

  @Test
  void loadWithoutAsOfTimeMustContinueTheHistory() {
    Instant since = getNow().minus(DAY);
    Instant newest = getNow().minus(HOUR);
    call(new AdminRequest.SealLoad("stats", 1, 1, 1, null, newest, false, since));

    assertRefused(
            ErrorCode.CONFLICT,
            new AdminRequest.SealLoad("stats", 1, 1, 1, null, getNow(), false, newest.plus(MINUTE)))
        .contains("--complete-since " + newest, "--as-of");
    assertCompleteSince(since);

    call(new AdminRequest.SealLoad("stats", 1, 1, 1, null, getNow(), false, newest));
    assertCompleteSince(since);
  }

  @Test
  void declaredStartMakesNoDeadInputCurrent() {
    Instant start = getNow();
    saveRow(1, start);
    checkpoint("kafka", openWriter("kafka"), start.minus(MINUTE), start);
    advanceTime(MINUTE.multipliedBy(5));
    call(new AdminRequest.DeclareComplete(List.of("stats@1"), null, "new", start.minus(DAY)));

    assertCompleteSince(start.minus(DAY));
    assertWatermark(start);
    assertRefused(
            GENERATION_NOT_MAINTAINED, createPromotion("eta", createManifest("busy@1:orders")))
        .contains("rule 3");
  }

  @Test
  void secondWriterOfAnInputLeavesTheHistoryToTheFirstUntilThatStops() {
    Instant start = getNow();
    saveRow(1, start);
    checkpoint("kafka", openWriter("kafka"), start.minus(DAY), start);
    advanceTime(SECOND.multipliedBy(3));
    Instant secondStart = getNow();
    long token = call(new AdminRequest.OpenWriter("stats", 1, "second", "kafka")).token();
    checkpoint("second", token, secondStart, secondStart);

    assertCompleteSince(start.minus(DAY));
    assertWatermark(start);
    advanceTime(MINUTE);
    assertCompleteSince(secondStart);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longerWindowNamesTheReplaceLoadThatCompletesIt(boolean needsLongerRetention) {
    replaceEvents(getNow().minus(DAY));
    advanceTime(SECOND);
    applyAndBackfill(
        needsLongerRetention
            ? DEFINITIONS.replace("8d", "40d").replace("window: 1h", "window: 30d")
            : DEFINITIONS.replace("window: 1h", "window: 7d"));
    String manifest = createManifest("busy@2:orders");
    assertRefused(
            needsLongerRetention ? GENERATION_NOT_MAINTAINED : GENERATION_NOT_READY,
            createPromotion("eta", manifest))
        .contains("FILES --mode replace --complete-since");

    Instant since = getNow().minus(DAY.multipliedBy(35));
    replaceEvents(since);
    assertCompleteSince(since);
    promote("eta", manifest);
  }

  private void replaceEvents(Instant since) {
    int changeId = call(createReplace(1, getNow()).withCompleteSince(since)).changeId();
    finishChange(call(new AdminRequest.SealReplace("stats", 1, changeId, 10)));
  }

  @Test
  void lossReachesTheEventsThatMayBeDatedAhead() {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    advanceTime(SECOND);
    int keyspaceId = getZoneGrouping(1).keyspaceId();
    call(
        new AdminRequest.RecoverShard(
            host.getImage().keyspaces().get(keyspaceId).shardIds().getFirst()));

    assertCompleteSince(getNow().plus(MINUTE.multipliedBy(5)));
    call(new AdminRequest.DeclareComplete(List.of("stats@1"), null, "replayed"));
    assertCompleteSince(since);
  }

  @Test
  void snapshotEndsALossOnlyFromTheTimeOfItsNewestEvent() {
    assertSnapshotMustReachALostEvent(/* isReported= */ true);
  }

  @Test
  @ExpectedToFail(value = "snapshot-hides-lost-future-event", withExceptions = AssertionError.class)
  void snapshotMustReachALostEventThatNoShardHasReported() {
    assertSnapshotMustReachALostEvent(/* isReported= */ false);
  }

  private void assertSnapshotMustReachALostEvent(boolean isReported) {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    Instant eventTime = getNow().plus(MINUTE.multipliedBy(4));
    if (isReported) {
      push(1, eventTime);
      advanceTime(SECOND.multipliedBy(3));
    }
    int keyspaceId = getZoneGrouping(1).keyspaceId();
    call(
        new AdminRequest.RecoverShard(
            host.getImage().keyspaces().get(keyspaceId).shardIds().getFirst()));
    advanceTime(SECOND);

    replaceEvents(since);
    assertThat(getWatermark().completeSinceMicros()).isGreaterThan(Timestamps.toMicros(eventTime));

    advanceTime(MINUTE.multipliedBy(4));
    replaceEvents(since);
    assertCompleteSince(since);
  }

  @Test
  void topicThatBeganLongAfterALoadLeavesTheTimeInBetweenIncomplete() {
    Instant start = getNow();
    loadEvents(start.minus(DAY.multipliedBy(7)), start.minus(DAY));
    saveRow(1, start);
    checkpoint("kafka", openWriter("kafka"), Instant.EPOCH, start);
    assertCompleteSince(start);
  }

  @Test
  void statedStartOfARestartedWriterClosesTheTimeAfterALoad() {
    Instant start = getNow();
    Instant since = start.minus(DAY.multipliedBy(7));
    loadEvents(since, start.minus(DAY));
    checkpoint("kafka", openWriter("kafka"), Instant.EPOCH, start);
    String manifest = createManifest("busy@1:orders");
    assertRefused(GENERATION_NOT_MAINTAINED, createPromotion("eta", manifest))
        .contains("restart its writer with --complete-since TIME");

    checkpoint("kafka", openWriter("kafka"), start.minus(DAY), start);
    assertCompleteSince(since);
    promote("eta", manifest);
  }

  @Test
  void watermarkOfABacklogShowsThatItsInputReachesALoad() {
    Instant asOf = getNow().minus(DAY);
    loadEvents(asOf.minus(DAY), asOf);
    long token = openWriter("job");
    checkpoint("job", token, Instant.EPOCH, asOf.plus(MINUTE));
    checkpoint("job", token, Instant.EPOCH, getNow());
    assertCompleteSince(asOf.minus(DAY));
  }

  @ParameterizedTest
  @CsvSource({"5, true", "60, false"})
  void newTopicContinuesAClosedOneOnlyWithinMaxIdle(int pauseMinutes, boolean isContinued) {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    long token = openWriter("old");
    checkpoint("old", token, Instant.EPOCH, getNow());
    advanceTime(DAY);
    checkpoint("old", token, Instant.EPOCH, getNow());
    call(new AdminRequest.CloseWriter("stats", 1, "old", 0));
    advanceTime(MINUTE.multipliedBy(pauseMinutes));

    checkpoint("new", openWriter("new"), Instant.EPOCH, getNow());
    assertCompleteSince(isContinued ? since : getNow());
  }

  @ParameterizedTest
  @CsvSource({"0, true", "5, true", "60, false"})
  void topicThatStartsBeforeTheOldOneIsClosedMustContinueIt(int pauseMinutes, boolean isContinued) {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    long oldToken = openWriter("old");
    checkpoint("old", oldToken, Instant.EPOCH, getNow());
    advanceTime(DAY);
    checkpoint("old", oldToken, Instant.EPOCH, getNow());
    advanceTime(MINUTE.multipliedBy(pauseMinutes));
    Instant newStart = getNow();
    long newToken = openWriter("new");
    checkpoint("new", newToken, Instant.EPOCH, newStart);
    advanceTime(HOUR);
    checkpoint("new", newToken, Instant.EPOCH, getNow());

    call(new AdminRequest.CloseWriter("stats", 1, "old", 0));

    assertCompleteSince(isContinued ? since : newStart);
  }

  @ParameterizedTest
  @CsvSource({
    "1m, push close:push pause new",
    "1m, push pause close:push new",
    "never, push pause close:push new",
    "1m, old pause interim new close:interim close:old new",
    "1m, old pause interim new close:old close:interim new",
    "never, old pause push close:old",
    "never, old pause push close:old push",
    "never, old pause close:old push",
    "never, old repair old pause push close:old push",
    "1m, old repair old pause close:old new",
    "never, old repair old pause close:old new",
    "1m, old merge old pause close:old new",
    "1m, merge pause new",
    "1d, merge open:trial close:trial merge pause new",
    "never, merge open:trial close:trial merge pause new",
    "1m, merge open:trial close:trial merge pause merge new",
    "1m, old repair old pause merge close:old new",
    "never, merge pause new",
    "1d, merge merge pause new",
    "never, old repair old pause push close:old new",
  })
  void successorHidesNoPauseInAnyOrderOfCloses(String maxLag, String steps) {
    Instant resumed = runInputSteps(maxLag, steps);

    assertThat(Timestamps.toInstant(getWatermark().completeSinceMicros()))
        .isBetween(resumed, resumed.plus(MINUTE.multipliedBy(15)));
  }

  @ParameterizedTest
  @CsvSource({
    "1m, push close:push new",
    "never, push close:push new",
    "never, push close:push",
    "never, push close:push push",
    "1m, old interim new close:interim close:old new",
    "never, old push close:old",
    "never, old push close:old push",
    "never, old push close:old new",
    "never, old repair old close:old",
    "1m, old repair old close:old new",
    "1m, old merge old close:old new",
    "1m, merge new",
    "1d, merge open:trial close:trial merge merge merge merge new",
    "never, merge open:trial close:trial merge merge merge merge new",
    "never, merge merge merge merge new",
    "1d, merge merge merge merge new",
  })
  void successorWithoutAPauseLeavesNoGap(String maxLag, String steps) {
    Instant since = getNow().minus(DAY);
    runInputSteps(maxLag, steps);

    assertCompleteSince(since);
  }

  @Test
  @ExpectedToFail(value = "switch-to-pushes-makes-false-gap", withExceptions = AssertionError.class)
  void pushesThatContinueASessionLeaveNoGapUnderAFiniteMaxLag() {
    successorWithoutAPauseLeavesNoGap("1m", "old push close:old push");
  }

  /** Returns the end of the pause. Each producer runs for over {@code max_idle}. */
  private Instant runInputSteps(String maxLag, String steps) {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: " + maxLag));
    loadEvents(getNow().minus(DAY), getNow());
    Instant resumed = getNow();
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "pause" -> {
          advanceTime(HOUR);
          resumed = getNow();
        }
        case "merge" -> {
          advanceTime(MINUTE.multipliedBy(4));
          loadUnstatedEvent(getNow(), getNow());
        }
        case "repair" -> {
          push(1);
          advanceTime(SECOND.multipliedBy(3));
        }
        case "open:trial" -> openWriter("trial");
        case String close when close.startsWith("close:") ->
            call(new AdminRequest.CloseWriter("stats", 1, close.replace("close:", ""), 0));
        default -> produceEvents(step);
      }
    }
    return resumed;
  }

  private void produceEvents(String input) {
    long token = input.equals("push") ? 0 : openWriter(input);
    for (int step = 0; step < 6; step++) {
      if (input.equals("push")) {
        push(1);
      } else {
        saveRow(1, getNow());
        checkpoint(input, token, Instant.EPOCH, getNow());
      }
      advanceTime(MINUTE.multipliedBy(4));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadAfterALossJoinsTheEarlierPeriodOnlyAfterADeclaration(boolean isDeclared) {
    Instant since = getNow().minus(DAY);
    Instant asOf = getNow();
    loadEvents(since, asOf);
    advanceTime(HOUR);
    call(
        new AdminRequest.RecoverShard(
            host.getImage()
                .keyspaces()
                .get(getZoneGrouping(1).keyspaceId())
                .shardIds()
                .getFirst()));
    advanceTime(HOUR);
    loadEvents(asOf, getNow());

    if (isDeclared) {
      call(new AdminRequest.DeclareComplete(List.of("stats@1"), null, "replayed"));
    }

    assertCompleteSince(isDeclared ? since : asOf);
  }

  @Test
  void closingALaterTopicKeepsTheStartOfTheFirst() {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    long token = openWriter("first");
    checkpoint("first", token, Instant.EPOCH, getNow());
    advanceTime(DAY);
    checkpoint("second", openWriter("second"), Instant.EPOCH, getNow());
    advanceTime(DAY);
    checkpoint("first", token, Instant.EPOCH, getNow());

    call(new AdminRequest.CloseWriter("stats", 1, "second", 0));

    assertCompleteSince(since);
  }

  @Test
  void mergeLoadOfOneEventDoesNotAdvanceTheWatermarkOfALoadedSource() {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: 2d"));
    Instant asOf = getNow().minus(DAY);
    loadEvents(asOf.minus(DAY), asOf);
    loadUnstatedEvent(getNow(), getNow());
    advanceTime(MINUTE);
    assertWatermark(asOf);
  }

  @Test
  void filesThatStateNoPeriodAreProgressUntilOneIsSkipped() {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: 3d"));
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    for (int dayIndex = 0; dayIndex < 3; dayIndex++) {
      advanceTime(DAY);
      assertThat(loadLastDay().warnings()).isEmpty();
      assertWatermark(getNow());
    }
    Instant reached = getNow();
    advanceTime(DAY.multipliedBy(2));

    SealLoadReply reply = loadLastDay();
    assertThat(reply.progress()).isFalse();
    assertThat(reply.warnings()).anyMatch(text -> text.contains("--complete-since " + reached));
    assertWatermark(reached.plus(MINUTE.multipliedBy(10)));

    loadEvents(reached, getNow());
    assertWatermark(getNow());
    assertCompleteSince(since);
  }

  @Test
  void replaceLoadIsNotContinuedByTheFilesOfALaterHistory() {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: 3d"));
    Instant asOf = getNow().minus(DAY);
    loadEvents(getNow().minus(HOUR), getNow());
    advanceTime(DAY);
    loadLastDay();

    int changeId = call(createReplace(1, asOf).withCompleteSince(asOf.minus(DAY))).changeId();
    finishChange(call(new AdminRequest.SealReplace("stats", 1, changeId, 10)));
    assertWatermark(asOf);
  }

  private SealLoadReply loadLastDay() {
    Instant firstEventTime = getNow().minus(DAY).plus(MINUTE);
    return call(
        new AdminRequest.SealLoad("stats", 1, 1, 1, null, getNow(), false, null, firstEventTime));
  }

  @Test
  void asOfTimeDoesNotMakeARepairLoadProgress() {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: 2d"));
    Instant asOf = getNow().minus(DAY);
    loadEvents(asOf.minus(DAY), asOf);
    Instant eventTime = asOf.minus(HOUR);
    call(new AdminRequest.SealLoad("stats", 1, 1, 1, getNow(), eventTime, false, null, eventTime));
    loadUnstatedEvent(getNow(), null);
    assertWatermark(asOf);
  }

  @Test
  void secondTopicNeedNotReachTheLoad() {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    checkpoint("first", openWriter("first"), Instant.EPOCH, getNow());
    advanceTime(DAY);
    checkpoint("second", openWriter("second"), Instant.EPOCH, getNow());
    assertCompleteSince(since);
  }

  @Test
  void stalledInputDoesNotDateTheHistoryOfALaterLoad() {
    Instant start = getNow();
    checkpoint("job", openWriter("job"), start.minus(DAY), start);
    advanceTime(DAY);
    loadEvents(getNow().minus(HOUR), getNow());
    assertCompleteSince(getNow().minus(HOUR));
  }

  @Test
  void repairsOfSuccessiveDaysAreNoStream() {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: 2d"));
    Instant since = getNow().minus(DAY);
    for (int dayIndex = 0; dayIndex < 3; dayIndex++) {
      Instant asOf = getNow().minus(HOUR);
      loadEvents(since, asOf);
      push(1);
      advanceTime(DAY);
      assertWatermark(asOf);
      since = asOf;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"max_lag: 1m\n    max_idle: 10m", "max_lag: 2d\n    max_idle: 1d"})
  void repairIsNoProgressAfterALoadWithAnEventAfterItsAsOfTime(String limits) {
    apply(DEFINITIONS.replace("max_lag: 1m\n    max_idle: 10m", limits));
    Instant asOf = getNow().minus(HOUR.multipliedBy(5));
    Instant since = asOf.minus(DAY);
    call(new AdminRequest.SealLoad("stats", 1, 1, 1, asOf, asOf.plus(SECOND), false, since));
    push(1, asOf.minus(HOUR));
    advanceTime(MINUTE);

    assertWatermark(asOf);
    assertCompleteSince(since);
  }

  @Test
  void repairOfALoadedEventIsNoProgressEvenRightAfterTheLoad() {
    Instant asOf = getNow();
    loadEvents(asOf.minus(DAY), asOf);
    advanceTime(MINUTE);
    push(1, asOf.minus(HOUR));
    advanceTime(MINUTE);
    assertWatermark(asOf);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamThatBeginsLateWithinMaxLagCountsOnceDeclaredOrAfterMaxIdle(boolean isDeclared) {
    apply(
        DEFINITIONS.replace(
            "max_lag: 1m", "max_lag: 2d" + (isDeclared ? "\n    inputs: [push]" : "")));
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow().minus(HOUR));
    pushFor(MINUTE.multipliedBy(isDeclared ? 5 : 20));

    assertWatermark(getNow());
    assertCompleteSince(since);
  }

  @Test
  void streamWhoseFirstReportComesLateContinuesItsLoad() {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    long startMicros = host.getClusterTimeMicros();
    advanceTime(HOUR);
    saveRow(1, getNow())
        .getLast()
        .activity
        .add(new NodeStatus.Interval(startMicros, host.getClusterTimeMicros()));
    advanceTime(MINUTE);

    assertCompleteSince(since);
    assertWatermark(getNow());
  }

  @Test
  void lateStreamWhoseFirstReportComesLateCountsFromItsFirstPush() {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: 70m"));
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow().minus(HOUR));
    long startMicros = host.getClusterTimeMicros();
    advanceTime(HOUR);
    saveRow(1, getNow())
        .getLast()
        .activity
        .add(new NodeStatus.Interval(startMicros, host.getClusterTimeMicros()));
    advanceTime(MINUTE);

    assertCompleteSince(since);
    assertWatermark(getNow());
    assertThat(findSource(1).computeMaxActivityPauseMicros(host.getImage().sources()))
        .as("shards must not join repairs that are over max_idle apart")
        .isEqualTo(MINUTE.multipliedBy(10).toNanos() / 1000);
  }

  @Test
  void repairPushDoesNotAdvanceTheWatermarkOfALoadedSource() {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: 2d"));
    Instant asOf = getNow().minus(DAY);
    loadEvents(asOf.minus(DAY), asOf);
    push(1);
    advanceTime(MINUTE);
    assertWatermark(asOf);
  }

  @Test
  void pushDoesNotAdvanceTheWatermarkOfASourceThatDeclaresNoInput() {
    apply(DEFINITIONS.replace("max_lag: 1m", "max_lag: 2d\n    inputs: []"));
    Instant asOf = getNow().minus(DAY);
    loadEvents(asOf.minus(DAY), asOf);
    push(1);
    advanceTime(MINUTE);
    assertWatermark(asOf);
  }

  @Test
  void streamOfUndeclaredPushesJoinsTwoLoadedPeriods() {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow());
    pushFor(HOUR);

    assertThat(loadEvents(getNow().minus(MINUTE.multipliedBy(20)), getNow()).warnings()).isEmpty();
    assertCompleteSince(since);
  }

  @Test
  void singlePushJoinsNoPeriodsEvenWithinMaxIdle() {
    Instant since = getNow().minus(MINUTE);
    loadEvents(since.minus(DAY), since.minus(MINUTE));
    push(1);
    loadEvents(since, getNow());
    assertCompleteSince(since);
  }

  @Test
  void loadIntoAFeederNeverEndsTheHistoryOfTheFedGeneration() {
    Instant since = getNow().minus(DAY);
    loadEvents(since, getNow().minus(HOUR));
    apply(
        DEFINITIONS.replace(
            "type: int64}]\nviews", "type: int64}, {name: tip, type: float64}]\nviews"));

    SealLoadReply reply =
        call(
            new AdminRequest.SealLoad(
                "stats", 2, 1, 1, getNow(), getNow(), false, getNow().minus(MINUTE)));
    assertThat(reply.warnings())
        .anyMatch(text -> text.startsWith("stats@1 is complete only until"));
    assertCompleteSince(since);
    assertWatermark(getNow().minus(HOUR));
  }

  @Test
  void oldPeriodJoinsAnInputWithoutAStartOnlyOnceTheTimeInBetweenIsLoaded() {
    Instant start = getNow();
    checkpoint("kafka", openWriter("kafka"), Instant.EPOCH, start);
    Instant since = start.minus(DAY.multipliedBy(2));

    assertThat(loadEvents(since, start.minus(DAY)).warnings())
        .anyMatch(text -> text.contains("gap from " + start.minus(DAY) + " to " + start));
    assertCompleteSince(start);
    loadEvents(start.minus(DAY), start.minus(MINUTE));
    assertCompleteSince(since);
  }

  @Test
  void oldReplaceLoadDoesNotJoinAnInputWithoutAStart() {
    Instant start = getNow();
    checkpoint("kafka", openWriter("kafka"), Instant.EPOCH, start);
    Instant asOf = start.minus(DAY);

    int changeId = call(createReplace(1, asOf).withCompleteSince(asOf.minus(DAY))).changeId();
    finishChange(call(new AdminRequest.SealReplace("stats", 1, changeId, 10)));
    assertCompleteSince(start);
  }

  @Test
  void lateLoadIntoAFeederAdvancesTheFedGenerationThroughLaterPeriods() {
    loadFeederOutOfOrder();
    assertWatermark(getNow());
    assertThat(getWatermark().completeSinceMicros()).isEqualTo(Long.MIN_VALUE);
  }

  /** Loads the last three days into generation 2, the second one before the first. */
  private void loadFeederOutOfOrder() {
    Instant start = getNow().minus(DAY.multipliedBy(3));
    loadEvents(Watermark.BEGINNING, start);
    apply(
        DEFINITIONS.replace(
            "type: int64}]\nviews", "type: int64}, {name: tip, type: float64}]\nviews"));
    loadFeeder(Watermark.BEGINNING, start);
    for (int dayIndex : List.of(1, 0, 2)) {
      Instant since = start.plus(DAY.multipliedBy(dayIndex));
      loadFeeder(since, since.plus(DAY));
    }
  }

  private void loadFeeder(Instant since, Instant asOf) {
    call(new AdminRequest.SealLoad("stats", 2, 1, 1, asOf, asOf, false, since));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradeRoundsTheDateOfASnapshotWithItsVersion(boolean isArchived) {
    Instant asOf = getNow().minus(DAY).truncatedTo(ChronoUnit.SECONDS);
    replace(1, asOf);
    if (isArchived) {
      replace(1, asOf.plus(HOUR));
    }
    CatalogEditor editor =
        new CatalogEditor(
            host.getCatalogTables().state(),
            new ImageEditor(host.getImage()),
            host.getClusterTimeMicros(),
            0,
            false);

    AsOfTimes.roundEarlierVersions(editor);

    int id = findSource(1).id();
    Baseline baseline =
        isArchived
            ? editor.getDataHistory("stats").getVersion(id, 1).archive().baseline()
            : editor.getProgress(id).baseline();
    assertThat(baseline.snapshotMicros()).isEqualTo(Timestamps.toMicros(asOf) + 999);
  }
}
