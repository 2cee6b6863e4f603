package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An export that was loaded before brings no missing record, so it opens no closed gate. */
@Tag("slow")
class OldSnapshotContinuityTest extends DataVersionFixture {
  private final List<AdminRequest.BeginReplace> exports = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("genlock.snapshot.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reloadingAnExportOpensNoGateThatWasClosedUnderTheNewest(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: 1h") + formatView("prep", 1, "never"));
    int streamKind = random.nextInt(3);
    int delayMinutes = random.nextInt(3) * 100;
    Instant eventTime = getNow().minus(DAY);
    for (int step = 0; step < 12; step++) {
      advanceTime(MINUTE.multipliedBy(1 + random.nextInt(90)));
      Instant delayedTime = getNow().minus(MINUTE.multipliedBy(random.nextInt(delayMinutes + 1)));
      eventTime = delayedTime.isAfter(eventTime) ? delayedTime : eventTime.plus(MINUTE);
      if (exports.isEmpty() || random.nextInt(3) == 0) {
        exports.add(createExport(eventTime, random.nextBoolean()));
        loadExport(exports.getLast());
        saveRow(1, eventTime);
      } else if (random.nextInt(4) > 0) {
        writeRow(streamKind, eventTime);
      }
      if (!isGateOpen()) {
        steps.add("closed: " + getStatus().views().getFirst().refusals());
        for (int reload = 0; reload < 3; reload++) {
          loadExport(reload == 2 ? exports.getLast() : exports.get(random.nextInt(exports.size())));
          assertThat(isGateOpen()).as(String.join("\n", steps)).isFalse();
        }
      }
    }
  }

  @Test
  void reloadingAnExportDoesNotShortenASilence() {
    reloadingAnExportOpensNoGateThatWasClosedUnderTheNewest(1297);
  }

  @Test
  void reloadingAnExportDoesNotShortenASilenceThatContainsALoad() {
    reloadingAnExportOpensNoGateThatWasClosedUnderTheNewest(1391);
  }

  @Test
  void reloadingTheExportThatEndedASilenceKeepsTheGateOpen() {
    loadExportAfterSilence();
    assertThat(isGateOpen()).isTrue();

    advanceTime(MINUTE);
    loadExport(exports.getLast());

    assertThat(isGateOpen()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollingBackTheExportThatEndedASilenceClosesTheGate(boolean namesPositions) {
    loadExportAfterSilence();
    if (namesPositions) {
      long token = call(new AdminRequest.OpenWriter("stats", 1, "task")).token();
      call(ContinuityFixture.createCheckpoint(1, "task", token, 1L, null));
    }
    assertThat(isGateOpen()).isTrue();

    rollBackSource(1, null);

    assertThat(getStatus().views().getFirst().refusals())
        .asString()
        .contains("writer task stopped");
  }

  /** Merge loads keep the source current, so only the input of the session shows its silence. */
  private void loadExportAfterSilence() {
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: 1h") + formatView("prep", 1, "never"));
    loadExport(createExport(getNow(), true));
    writeRow(2, getNow());
    for (int step = 0; step < 4; step++) {
      advanceTime(MINUTE.multipliedBy(30));
      writeRow(1, getNow());
    }
    writeRow(2, getNow());
    exports.add(createExport(getNow(), true));
    loadExport(exports.getLast());
  }

  private void writeRow(int streamKind, Instant eventTime) {
    steps.add("%s write of kind %d dated %s".formatted(getNow(), streamKind, eventTime));
    switch (streamKind) {
      case 0 -> push(1, eventTime);
      case 1 -> load(1, eventTime, null, false);
      default -> {
        long token = call(new AdminRequest.OpenWriter("stats", 1, "task")).token();
        saveRow(1, eventTime);
        call(
            new AdminRequest.CheckpointWriter(
                "stats", 1, "task", token, Map.of(), null, List.of(), 0, null));
      }
    }
  }

  private void loadExport(AdminRequest.BeginReplace export) {
    steps.add(
        "%s replace dated %s as of %s"
            .formatted(getNow(), export.newestEventTime(), export.asOf()));
    int changeId = call(export, LOADER).changeId();
    finishChange(call(new AdminRequest.SealReplace("stats", 1, changeId, 10)));
  }

  private boolean isGateOpen() {
    return getStatus().views().getFirst().refusals().isEmpty();
  }

  @Test
  void olderExportDoesNotMakeTheServedOneNewAgain() {
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: 1h") + formatView("prep", 1, "never"));
    Instant exportTime = getNow();
    loadExport(createExport(exportTime, false));
    advanceTime(DAY);
    push(1, exportTime.plus(MINUTE));
    advanceTime(MINUTE.multipliedBy(10));
    push(1, exportTime.plus(MINUTE.multipliedBy(2)));

    loadExport(createExport(exportTime.minus(DAY), false));
    loadExport(createExport(exportTime, false));

    assertThat(isGateOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newestExportEndsTheLagThatAnOlderOneCaused(boolean statesAsOf) {
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: 56h") + formatView("prep", 1, "never"));
    for (int day = 0; day < 6; day++) {
      advanceTime(DAY);
      exports.add(createExport(getNow().minus(HOUR.multipliedBy(30)), statesAsOf));
      loadExport(exports.getLast());
      assertThat(isGateOpen()).isTrue();
      if (day >= 3) {
        loadExport(exports.getFirst());
        assertThat(isGateOpen()).isFalse();
      }
      if (day == 3) {
        loadExport(exports.getLast());
        assertThat(isGateOpen()).isTrue();
      }
    }
  }

  private static AdminRequest.BeginReplace createExport(Instant eventTime, boolean statesAsOf) {
    return new AdminRequest.BeginReplace(
        "stats", 1, statesAsOf ? eventTime : null, eventTime, 10, 0, null, List.of());
  }

  @Test
  void correctedExportThatIsDatedJustBeforeTheUndoneOneEndsTheLag() {
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: 1h") + formatView("prep", 1, "never"));
    Instant firstTime = getNow();
    loadExport(createExport(firstTime, false));
    advanceTime(DAY);
    loadExport(createExport(getNow(), false));
    loadExport(createExport(firstTime, false));

    loadExport(createExport(getNow().minusMillis(1), false));

    assertThat(isGateOpen()).isTrue();
  }
}
