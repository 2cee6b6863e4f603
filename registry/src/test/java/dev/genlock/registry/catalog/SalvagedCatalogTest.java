package dev.genlock.registry.catalog;

import static dev.genlock.core.error.RefusalReason.DATA_LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.registry.catalog.machine.SalvagedCatalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restores an old catalog with the newest layout, as a salvage does. */
class SalvagedCatalogTest extends RestoreFixture {
  private static final String REQUIRED_SETTINGS = "initial_load: required, max_lag: never";

  @Test
  void removedKeyspaceStaysRemoved() {
    byte[] catalog = exportCatalog(this);
    retireViews();
    call(new AdminRequest.RetireSource("stats", 1, true));
    call(new AdminRequest.CollectGarbage());
    apply(formatSource(SETTINGS));

    restoreWithCurrentLayout(catalog);

    assertThat(target.host.getImage().keyspaces().keySet()).containsExactly(2);
  }

  @Test
  void viewsThatOutliveTheRetentionStayRetired() {
    byte[] catalog = exportCatalog(this);
    retireViews();
    apply(formatSource(SETTINGS + ", retention: 1h"));

    restoreWithCurrentLayout(catalog);

    assertThat(target.getState("prep", 3)).isEqualTo(GenerationState.RETIRED);
  }

  @Test
  void onlyViewsWhoseFreshRowsAnEarlierRetentionRemovedStayRetired() {
    retireViews();
    applyAndBackfill(formatSource(SETTINGS) + formatView("long_lived", 1, "10d"));
    applyAndBackfill(formatSource(SETTINGS) + formatView("short_lived", 1, "1h"));
    byte[] catalog = exportCatalog(this);
    call(new AdminRequest.RetireView("long_lived", 1, true));
    apply(formatSource(SETTINGS + ", retention: 1h"));
    advanceTime(MINUTE);
    apply(formatSource(SETTINGS + ", retention: 30d"));
    advanceTime(MINUTE.multipliedBy(10));

    restoreWithCurrentLayout(catalog);

    assertThat(target.getState("long_lived", 1)).isEqualTo(GenerationState.RETIRED);
    assertThat(target.getState("short_lived", 1)).isEqualTo(GenerationState.READY);
  }

  /** Primaries refuse a correction of loaded rows if its epoch precedes that of their version. */
  @Test
  void restoredVersionIsNewerThanTheOldClustersCorrections() {
    long correctionEpoch = call(new AdminRequest.RecordCorrection("stats", 1, 1)).epoch();
    var versions = Map.of("stats@1", new AdminRequest.CopiedVersion(1, getNow()));

    target.call(new AdminRequest.BeginRestore("backup", exportCatalog(this), 0, 0, versions));

    assertThat(target.host.getImage().sources().values())
        .singleElement()
        .matches(source -> source.getServedVersion().stateEpoch() > correctionEpoch);
  }

  @Test
  void loadOfAnOlderGenerationDuringABackupIsRestored() {
    apply(formatSource(SETTINGS, "added"));
    apply(formatSource(SETTINGS + ", revision: other"));
    var copied = new AdminRequest.CopiedVersion(1, getNow());
    var versions = Map.of("stats@1", copied, "stats@2", copied);

    target.call(new AdminRequest.BeginRestore("backup", exportCatalog(this), 0, 0, versions));
    target.completeBackfills();
    target.call(new AdminRequest.FinishRestore("backup", true));

    assertThat(target.host.getImage().sources().values())
        .extracting(source -> source.getServedVersion().number())
        .containsExactly(1, 1, 0);
  }

  @Test
  void rowsOfAGenerationThatWasRetiredAfterTheCatalogCountAsLost() {
    checkpointWriter(this, openWriter(this), "a", 1);
    apply(formatSource(SETTINGS + ", revision: other"));
    byte[] catalog = exportCatalog(this);
    call(new AdminRequest.RetireSource("stats", 2, true));

    restoreCatalog(target, salvageCatalog(this, catalog), false);

    target
        .assertRefused(ErrorCode.GENERATION_NOT_MAINTAINED, createRollback("eta"))
        .contains("rule 1", "stats@2 was retired");
  }

  @Test
  void loadAfterTheCatalogBecomesTheBaseline() {
    checkpointWriter(this, openWriter(this), "a", 1);
    byte[] catalog = exportCatalog(this);
    replace(1, getNow().minus(HOUR));

    restoreCatalog(target, salvageCatalog(this, catalog), false);

    target
        .assertRefused(ErrorCode.GENERATION_NOT_MAINTAINED, createRollback("eta"))
        .contains("rule 2", "input stream");
  }

  @Test
  void undoneLoadLeavesAGapThatNoWriterEnds() {
    checkpointWriter(this, openWriter(this), "a", 1);
    call(new AdminRequest.RecoverShard(1));
    advanceTime(MINUTE);
    replace(1, getNow());
    byte[] catalog = exportCatalog(this);
    rollBackSource(1, null);

    restoreCatalog(target, salvageCatalog(this, catalog), false);

    checkpointWriter(target, openWriter(target), "a", 2);
    assertThat(target.getStatus().deployments().getFirst().rollbackRefusals())
        .extracting(Refusal::reason)
        .contains(DATA_LOST);
  }

  @Test
  void recoveryBeforeAReshardLeavesAGapThatNoWriterEnds() {
    checkpointWriter(this, openWriter(this), "a", 1);
    byte[] catalog = exportCatalog(this);
    call(new AdminRequest.RecoverShard(1));
    call(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(3, null)));
    host.editImage(
        editor -> {
          Keyspace keyspace = editor.keyspaces.find(1);
          editor.keyspaces.put(keyspace.withShards(host.createShards(editor, 1), null));
          keyspace.shardIds().forEach(editor.rosters::remove);
        });

    restoreCatalog(target, salvageCatalog(this, catalog), false);

    checkpointWriter(target, openWriter(target), "a", 2);
    assertThat(target.getStatus().deployments().getFirst().rollbackRefusals())
        .extracting(Refusal::reason)
        .contains(DATA_LOST);
  }

  @Test
  void recoveryThatALoadRepairedBeforeTheCatalogLeavesNoGap() {
    checkpointWriter(this, openWriter(this), "a", 1);
    call(new AdminRequest.RecoverShard(1));
    advanceTime(MINUTE);
    replace(1, getNow());

    restoreCatalog(target, salvageCatalog(this, exportCatalog(this)), false);

    assertThat(listGaps(target)).isEmpty();
  }

  @Test
  void emptyGenerationBesideASalvagedOneIsRefused() {
    byte[] catalog = exportCatalog(createCluster());
    restoreWithCurrentLayout(catalog);
    target.saveRow(1, getNow());
    target.advanceTime(MINUTE);
    int number =
        target
            .applyAndBackfill(
                formatSource(SETTINGS + ", revision: other") + formatView("prep", 1, "never"))
            .views()
            .getFirst()
            .generation();

    target
        .assertRefused(
            ErrorCode.GENERATION_NOT_READY,
            createPromotion("new", target.createManifest("prep@" + number + ":*")))
        .contains("is empty");
  }

  @Test
  void initialLoadAfterTheCatalogMakesItsViewReady() {
    applyAndBackfill(
        formatSource("initial_load: required, max_lag: never, revision: other")
            + formatView("loaded", 1, "never"));
    byte[] catalog = exportCatalog(this);
    replace(2, getNow());

    restoreWithCurrentLayout(catalog);

    assertThat(List.of(getState("loaded", 1), target.getState("loaded", 1)))
        .containsOnly(GenerationState.READY);
  }

  @Test
  void longerRetentionIsAcknowledgedOnceTheStoreNodesHaveSavedIt() {
    retireViews();
    apply(formatSource(SETTINGS + ", retention: 1h"));
    host.reportedEpochs.put("store-1", host.getImage().epoch());
    long savedNanos = host.loop.getNanoTime() + 1_000_000_000L;
    host.loop.schedule(1_000_000_000L, host.reportedEpochs::clear);

    apply(formatSource(SETTINGS));

    assertThat(host.loop.getNanoTime() - savedNanos).isBetween(0L, 500_000_000L);
  }

  @Test
  void longerRetentionThatNoStoreNodeHasSavedIsNotAcknowledged() {
    retireViews();
    apply(formatSource(SETTINGS + ", retention: 1h"));
    host.silentNodeIds.addAll(FakeHost.NODE_IDS);

    assertThatThrownBy(() -> apply(formatSource(SETTINGS)))
        .hasMessageContaining("no store node has saved");

    host.silentNodeIds.remove("store-1");
    apply(formatSource(SETTINGS));
  }

  @Test
  void rowsThatARetentionRemovedAfterTheCatalogCloseTheGate() {
    assertRemovedRowsCloseGate(exportCatalog(this));
  }

  @Test
  void rowsThatARetentionRemovedFromAnAddedSourceCloseTheGate() {
    assertRemovedRowsCloseGate(exportCatalog(createCluster()));
  }

  @Test
  void viewWaitsForALoadThatBecameRequiredAfterTheCatalog() {
    retireViews();
    byte[] catalog = exportCatalog(this);
    String definitions = formatSource(REQUIRED_SETTINGS) + formatView("loaded", 1, "never");
    applyAndBackfill(definitions);

    restoreWithCurrentLayout(catalog);
    int number = target.applyAndBackfill(definitions).views().getFirst().generation();

    assertThat(target.getState("loaded", number)).isEqualTo(GenerationState.BACKFILLING);
    target.load(1, target.getNow(), target.getNow(), true);
    assertThat(target.getState("loaded", number)).isEqualTo(GenerationState.READY);
  }

  @Test
  void viewStaysReadyIfItsLoadPrecededTheRequirement() {
    byte[] catalog = exportCatalog(this);
    replace(1, getNow());
    apply(formatSource(REQUIRED_SETTINGS));

    restoreWithCurrentLayout(catalog);

    assertThat(target.getState("prep", 3)).isEqualTo(GenerationState.READY);
  }

  private void assertRemovedRowsCloseGate(byte[] catalog) {
    retireViews();
    apply(formatSource(SETTINGS + ", retention: 1h"));
    push(1);
    advanceTime(MINUTE);
    String definitions =
        formatSource(SETTINGS + ", retention: 30d") + formatView("long_lived", 1, "10d");
    applyAndBackfill(definitions);

    // Without a gap, which would close the gate too.
    target.call(new AdminRequest.BeginRestore("backup", salvageCatalog(this, catalog), 100));
    target.completeBackfills();
    target.call(new AdminRequest.FinishRestore("backup", false));
    target.push(1);
    int number = target.applyAndBackfill(definitions).views().getFirst().generation();
    String manifestId = target.createManifest("long_lived@" + number + ":*");

    assertThatThrownBy(() -> target.promote("new", manifestId))
        .hasMessageContaining("an earlier retention");
  }

  private void retireViews() {
    for (int number = 1; number <= 3; number++) {
      call(new AdminRequest.RetireView("prep", number, true));
    }
  }

  private void restoreWithCurrentLayout(byte[] catalog) {
    restoreCatalog(target, salvageCatalog(this, catalog));
  }

  private static byte[] salvageCatalog(CatalogFixture cluster, byte[] catalog) {
    return SalvagedCatalog.fromBackup("cluster", catalog)
        .exportCatalog(
            ClusterLayout.fromImage(cluster.host.getImage()), Map.of(), List.of(), cluster.getNow())
        .reply()
        .catalog();
  }
}
