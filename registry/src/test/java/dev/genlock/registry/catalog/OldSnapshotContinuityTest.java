package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An export that was loaded before brings no missing record, so it opens no closed gate. */
class OldSnapshotContinuityTest extends DataVersionFixture {
  private final List<AdminRequest.BeginReplace> exports = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();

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
  @ExpectedToFail("reloaded-export-ends-later-gap")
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
        formatSource("initial_load: none, max_lag: 26h") + formatView("prep", 1, "never"));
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
}
