package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static dev.genlock.core.error.ErrorCode.INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.Rollback;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The source stats@1, which both routes of {@code eta} read, has lost its producer. */
class SharedGapTest extends ContinuityFixture {
  @BeforeEach
  void stopProducer() {
    deploy("10m", "never");
    promote("other", oldManifest);
    push(1);
    advanceTime(HOUR);
  }

  private static Rollback createAcceptingRollback(String... deployments) {
    return new Rollback(List.of(deployments), null, null, false, true, "bad model");
  }

  @Test
  void refusalPrintsTheCommandThatPassesAndTheHistoryRecordsItsReason() {
    assertRefused(GENERATION_NOT_MAINTAINED, new Rollback(List.of("eta"), null, null, true))
        .contains("'genlock rollback eta --revoke --accept-shared-gap --reason TEXT'");

    call(createAcceptingRollback("eta"));

    assertThat(getActiveManifest("eta")).isEqualTo(oldManifest);
    assertThat(call(new AdminRequest.GetHistory("stats@1", 1)).entries().getFirst().summary())
        .endsWith("accepted shared gaps of stats@1: bad model");
  }

  @Test
  void deploymentWhoseActiveRouteReadsAnotherGenerationRefusesTheWholeCommand() {
    apply(formatSource("initial_load: none, max_lag: 10m, revision: v2"));
    applyAndBackfill(formatView("prep", 2, "never"));
    push(2);
    promote("other", createManifest("prep@3:time"));

    assertRefused(GENERATION_NOT_MAINTAINED, createRollback("other"))
        .doesNotContain("--accept-shared-gap");
    assertRefused(GENERATION_NOT_MAINTAINED, createAcceptingRollback("eta", "other"))
        .contains("--accept-shared-gap does not apply");
  }

  @Test
  void stoppedGenerationStaysRefused() {
    call(new AdminRequest.StopView("prep", 1, true));

    assertRefused(GENERATION_NOT_MAINTAINED, createAcceptingRollback("eta")).contains("stopped");
  }

  @Test
  void optionAndReasonNeedEachOther() {
    assertRefused(INVALID_ARGUMENT, new Rollback(List.of("eta"), null, null, false, true, null));
    assertRefused(INVALID_ARGUMENT, new Rollback(List.of("eta"), null, null, false, true, " "));
    assertRefused(INVALID_ARGUMENT, new Rollback(List.of("eta"), null, null, false, false, "why"));
  }

  @Test
  void generationIsNotSharedIfTheActiveRouteAlsoReadsAnotherOneOfItsSource() {
    applyAndBackfill(formatView("rating", 1, "never"));
    replace(1, getNow());
    apply(formatSource("initial_load: none, max_lag: 10m, revision: v2"));
    applyAndBackfill(formatView("prep", 2, "never"));
    push(2);
    promote("other", createManifest("prep@3:time", "rating@1:time"));
    advanceTime(HOUR);

    assertRefused(GENERATION_NOT_MAINTAINED, createAcceptingRollback("other"))
        .contains("--accept-shared-gap does not apply");
  }
}
