package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The rollback target of {@code eta} read stats@1, which is retired and applied again as stats@3.
 */
class ReappliedSourceTest extends DataVersionFixture {
  private static final String SETTINGS = "initial_load: none, max_lag: never, revision: ";

  private String oldManifest;

  private void reapplySource(String maxStaleness) {
    String view = formatView("prep", 1, maxStaleness);
    applyAndBackfill(formatSource(SETTINGS + "a") + view);
    push(1);
    oldManifest = createManifest("prep@1:time");
    promote("eta", oldManifest);
    applyAndBackfill(formatSource(SETTINGS + "b") + view);
    push(2);
    promote("eta", createManifest("prep@2:time"));
    call(new AdminRequest.RevokeManifest(oldManifest, null, false));
    call(new AdminRequest.RetireSource("stats", 1, true));
    applyAndBackfill(formatSource(SETTINGS + "a") + view);
    push(3);
    advanceTime(MINUTE);

    assertRefused(GENERATION_NOT_MAINTAINED, createRollback("eta"))
        .contains("stats@3 stands in for the retired stats@1", "declare-complete stats@3");
    assertThat(getStatus().deployments().getFirst().canRollBack()).isFalse();
  }

  @Test
  void snapshotEndsTheRefusal() {
    reapplySource("never");
    replace(3, getNow());
    assertThat(rollBack("eta")).isEqualTo(oldManifest);
  }

  @Test
  void onlyADeclarationThatReachesTheFirstWriteEndsTheRefusal() {
    reapplySource("never");
    call(new AdminRequest.DeclareComplete(List.of("stats@3"), getNow().minus(HOUR), "checked"));
    assertRefused(GENERATION_NOT_MAINTAINED, createRollback("eta"));
    call(new AdminRequest.DeclareComplete(List.of("stats@3"), null, "checked"));
    assertThat(rollBack("eta")).isEqualTo(oldManifest);
  }

  @Test
  void refusalEndsOnceTheEarlierRowsAreStale() {
    reapplySource("1h");
    advanceTime(HOUR);
    assertThat(rollBack("eta")).isEqualTo(oldManifest);
  }
}
