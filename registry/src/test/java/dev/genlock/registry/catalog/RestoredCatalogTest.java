package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeMessage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the old cluster issued or lost must not be mistaken in the restored one. */
class RestoredCatalogTest extends RestoreFixture {
  @Test
  void viewNumbersAreNotReused() {
    byte[] catalog = exportCatalog(this);
    int lostNumber =
        apply(formatSource(SETTINGS) + formatView("prep", 4, "never"))
            .views()
            .getFirst()
            .generation();
    restoreCatalog(target, catalog);

    assertThat(
            target
                .apply(formatSource(SETTINGS) + formatView("prep", 5, "never"))
                .views()
                .getFirst()
                .generation())
        .isGreaterThan(lostNumber);
  }

  @Test
  void loadOfTheOldClusterCannotSealANewOne() {
    byte[] catalog = exportCatalog(this);
    int oldChangeId = call(createReplace(1, getNow())).changeId();
    restoreCatalog(target, catalog);
    target.call(createReplace(1, getNow()));

    target.assertRefused(
        ErrorCode.NOT_FOUND, new AdminRequest.SealReplace("stats", 1, oldChangeId, 10));
  }

  @Test
  @ExpectedToFail("known-two-restores-issue-same-source-number")
  void laterRestoreOfOneBackupIssuesOtherSourceNumbers() {
    byte[] catalog = exportCatalog(this);
    restoreCatalog(target, catalog);
    int firstNumber = target.apply(formatSource(SETTINGS, "a")).sources().getFirst().generation();
    CatalogFixture later = createCluster();
    later.advanceTime(DAY);
    restoreCatalog(later, catalog);

    assertThat(later.apply(formatSource(SETTINGS, "b")).sources().getFirst().generation())
        .isNotEqualTo(firstNumber);
  }

  @Test
  @ExpectedToFail("rollback-retry-acts-twice-after-restore")
  void retriedRollbackActsOnce() {
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    call(createRollback("eta"), options);
    restoreCatalog(target, exportCatalog(this));
    target.load(1, target.getNow(), target.getNow(), true);

    target.call(createRollback("eta"), options);

    assertThat(target.getActiveManifest("eta")).isEqualTo(getActiveManifest("eta"));
  }

  @Test
  @ExpectedToFail("restore-gap-ends-without-resumption")
  void checkpointsOfAnotherPartitionKeepTheGap() {
    checkpointWriter(this, openWriter(this), "a", 1);
    restoreCatalog(target, exportCatalog(this));

    long token = openWriter(target);
    checkpointWriter(target, token, "b", 1);
    checkpointWriter(target, token, "b", 2);

    assertThat(listGaps(target)).isNotEmpty();
  }

  @Test
  @ExpectedToFail("second-restore-keeps-first-gap")
  void resumedWriterEndsTheGapsOfTwoRestores() {
    checkpointWriter(this, openWriter(this), "a", 1);
    restoreCatalog(target, exportCatalog(this));
    CatalogFixture second = createCluster();
    second.advanceTime(HOUR);
    restoreCatalog(second, exportCatalog(target));

    checkpointWriter(second, openWriter(second), "a", 2);

    assertThat(listGaps(second)).isEmpty();
  }

  @Test
  void failedBackfillFailsTheRestoreUntilItIsRepeated() {
    AdminRequest.BeginRestore begin =
        new AdminRequest.BeginRestore("backup", exportCatalog(this), 100);
    AdminRequest.FinishRestore finish = new AdminRequest.FinishRestore("backup", true);
    target.call(begin);
    ViewGeneration view = target.findView("prep", 3);
    target.host.catalog.onWorkFailed(
        new NodeMessage.WorkFailed(
            NodeMessage.WorkKind.BACKFILL,
            view.id(),
            view.backfillEpoch(),
            ErrorCode.INSUFFICIENT_MEMORY,
            "node store-0 is full"));
    target.host.loop.runForMillis(0);
    target.completeBackfills();

    target
        .assertRefused(ErrorCode.INSUFFICIENT_MEMORY, finish)
        .contains("prep@3", "store-0 is full");

    target.call(begin);
    target.completeBackfills();
    target.call(finish);
    assertThat(target.getState("prep", 3)).isEqualTo(GenerationState.READY);
  }

  @Test
  @ExpectedToFail("restore-exceeds-erasure-limit")
  void erasuresCanBeDroppedDuringARestore() {
    target.call(new AdminRequest.BeginRestore("backup", exportCatalog(this), 100));

    // The refusal of an import that exceeds the limit advises this request.
    assertThatCode(() -> target.call(new AdminRequest.DropErasures(getNow().minus(DAY))))
        .doesNotThrowAnyException();
  }
}
