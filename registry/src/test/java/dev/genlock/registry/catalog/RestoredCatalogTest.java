package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.LIMIT_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.generation.ErasureManager;
import dev.genlock.registry.catalog.generation.RestoreManager;
import dev.genlock.registry.catalog.machine.CatalogExport;
import dev.genlock.registry.catalog.machine.SalvagedCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void oneDeclarationEndsTheGapsOfTwoRestores() {
    CatalogFixture firstTarget = createCluster();
    restoreCatalog(firstTarget, exportCatalog(this));
    target.advanceTime(HOUR);
    restoreCatalog(target, exportCatalog(firstTarget));
    assertThat(listGaps(target).toString()).containsPattern("(were not restored.*){2}");

    target.call(new AdminRequest.DeclareComplete(List.of("stats@1"), null, "replayed"));

    assertThat(listGaps(target)).isEmpty();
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
  void laterRestoreIssuesNoNumberOfABurstOfApplies() {
    byte[] catalog = exportCatalog(this);
    restoreCatalog(target, catalog);
    List<Integer> numbers = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      numbers.add(applyWithRetries(target, formatSource(SETTINGS, "c" + index)));
    }
    CatalogFixture later = createCluster();
    later.advanceTime(Duration.between(later.getNow(), target.getNow()).plus(SECOND));
    restoreCatalog(later, catalog);

    assertThat(applyWithRetries(later, formatSource(SETTINGS, "other"))).isNotIn(numbers);
  }

  /** Returns the number of the source, which a second of waiting must make available. */
  private static int applyWithRetries(CatalogFixture cluster, String definitions) {
    try {
      return cluster.apply(definitions).sources().getFirst().generation();
    } catch (GenlockException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      cluster.advanceTime(SECOND);
      return cluster.apply(definitions).sources().getFirst().generation();
    }
  }

  @Test
  void restoredRowsWaitForTheApplyOfALongerRetention() {
    apply(formatSource(SETTINGS + ", retention: 1h, revision: second"));
    long backupMicros = host.getClusterTimeMicros();
    restoreCatalog(target, exportCatalog(this));
    target.advanceTime(HOUR.multipliedBy(2));

    int number =
        target
            .apply(formatSource(SETTINGS + ", retention: 30d, revision: second"))
            .sources()
            .getFirst()
            .generation();

    assertThat(
            target.findSource(number).getRetentionFloorMicros(target.host.getClusterTimeMicros()))
        .isLessThan(backupMicros);
    assertThat(target.findSource(number).expiredBeforeMicros())
        .as("only what the old cluster had expired")
        .isEqualTo(backupMicros - HOUR.toNanos() / 1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"apply", "declare", "replace", "state", "no gap", "nothing"})
  void expiryResumesOnceTheRetentionIsConfirmed(String confirmation) {
    String definition = formatSource(SETTINGS + ", retention: 1h, revision: second");
    int number = apply(definition).sources().getFirst().generation();
    String name = "stats@" + number;
    long backupMicros = host.getClusterTimeMicros();
    target.call(
        new AdminRequest.BeginRestore(
            "backup",
            exportCatalog(this),
            0,
            100,
            Map.of(),
            confirmation.equals("state")
                ? Map.of(name, new AdminRequest.RetentionChange(HOUR, backupMicros))
                : Map.of()));
    target.completeBackfills();
    target.call(new AdminRequest.FinishRestore("backup", !confirmation.equals("no gap")));
    target.advanceTime(HOUR.multipliedBy(2));

    if (confirmation.equals("apply")) {
      target.apply(definition);
    } else if (confirmation.equals("declare")) {
      declareComplete(number);
    } else if (confirmation.equals("replace")) {
      target.replace(number, target.getNow());
    }

    boolean isPaused = List.of("apply", "nothing").contains(confirmation);
    long nowMicros = target.host.getClusterTimeMicros();
    assertThat(target.findSource(number).getRetentionFloorMicros(nowMicros))
        .isEqualTo((isPaused ? backupMicros : nowMicros) - HOUR.toNanos() / 1000);
    assertThat(target.getStatus().warnings())
        .filteredOn(warning -> warning.startsWith("no row of " + name + " has expired"))
        .hasSize(isPaused ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"30d, 720", "1h, 1", "10m, 1"})
  void olderGenerationResumesItsExpiryUnderTheLongerRetention(String retention, int expectedHours) {
    String settings = SETTINGS + ", revision: second, retention: ";
    int number = apply(formatSource(settings + "1h")).sources().getFirst().generation();
    restoreCatalog(target, exportCatalog(this));

    declareComplete(
        target
            .apply(formatSource(settings + retention, "added"))
            .sources()
            .getFirst()
            .generation());

    assertThat(target.findSource(number).expiryPausedAtMicros()).isNull();
    assertThat(target.findSource(number).definition().retention()).hasHours(expectedHours);
  }

  private void declareComplete(int number) {
    target.call(new AdminRequest.DeclareComplete(List.of("stats@" + number), null, "replayed"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedApplyOfAnOutdatedRetentionExpiresNoRow(boolean isStated) {
    String settings = SETTINGS + ", revision: second, retention: ";
    int number = apply(formatSource(settings + "1h")).sources().getFirst().generation();
    long backupMicros = host.getClusterTimeMicros();
    var change = new AdminRequest.RetentionChange(DAY, backupMicros);
    target.call(
        new AdminRequest.BeginRestore(
            "backup",
            exportCatalog(this),
            0,
            100,
            Map.of(),
            isStated ? Map.of("stats@" + number, change) : Map.of()));
    target.completeBackfills();
    target.call(new AdminRequest.FinishRestore("backup", true));
    target.advanceTime(HOUR.multipliedBy(2));

    for (String retention : List.of("1h", "1d")) {
      target.apply(formatSource(settings + retention));
      assertThat(
              target
                  .findSource(number)
                  .computeExpiredBeforeMicros(target.host.getClusterTimeMicros()))
          .isEqualTo(backupMicros - HOUR.toNanos() / 1000);
    }
    declareComplete(number);
    target.apply(formatSource(settings + "2h"));

    assertThat(target.findSource(number).expiryPausedAtMicros()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"stats, ', retention: 1m'", "stats, ''", "other, ', retention: 1m'", "other, ''"})
  void repeatedAppliesExpireNoRowOfANewGeneration(String name, String firstRetention) {
    long backupMicros = host.getClusterTimeMicros();
    restoreCatalog(target, exportCatalog(this));
    target.advanceTime(HOUR);

    applyNewGeneration(name, firstRetention);
    applyNewGeneration(name, ", retention: 1m");
    SourceGeneration source = applyNewGeneration(name, ", retention: 1d");
    assertThat(source.computeExpiredBeforeMicros(target.host.getClusterTimeMicros()))
        .isEqualTo(backupMicros - MINUTE.toNanos() / 1000);

    target.call(
        new AdminRequest.DeclareComplete(List.of(name + "@" + source.number()), null, "replayed"));
    assertThat(target.host.getImage().sources().get(source.id()).expiryPausedAtMicros()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"stats", "other"})
  void generationFromAfterTheDeclarationExpiresItsRows(String name) {
    restoreCatalog(target, exportCatalog(this));
    declareComplete(
        target.apply(formatSource(SETTINGS, "other")).sources().getFirst().generation());
    target.advanceTime(MINUTE);

    assertThat(applyNewGeneration(name, ", retention: 1m").expiryPausedAtMicros()).isNull();
  }

  private SourceGeneration applyNewGeneration(String name, String settings) {
    target.apply(formatSource(SETTINGS + settings, "added").replace("stats", name));
    return target.host.getImage().sources().lastEntry().getValue();
  }

  @Test
  void generationsOfTheBackupKeepTheirDifferentRetentions() {
    String settings = SETTINGS + ", revision: second, retention: ";
    int number = apply(formatSource(settings + "1h")).sources().getFirst().generation();
    apply(formatSource(settings + "30d", "added"));
    restoreCatalog(target, exportCatalog(this));

    declareComplete(
        target.apply(formatSource(settings + "30d", "added")).sources().getFirst().generation());

    assertThat(target.findSource(number).expiryPausedAtMicros()).isNull();
    assertThat(target.findSource(number).definition().retention()).isEqualTo(HOUR);
  }

  @Test
  void longerRetentionLacksTheRowsThatExpiredDuringTheBackup() {
    String settings = SETTINGS + ", revision: second, retention: ";
    int number = apply(formatSource(settings + "1h")).sources().getFirst().generation();
    long endMicros = Timestamps.toMicros(getNow().plus(MINUTE));
    target.call(
        new AdminRequest.BeginRestore(
            "backup",
            exportCatalog(this),
            0,
            100,
            Map.of(),
            Map.of(),
            Map.of("stats@" + number, endMicros)));
    target.completeBackfills();
    target.call(new AdminRequest.FinishRestore("backup", true));

    target.apply(formatSource(settings + "30d"));

    assertThat(target.findSource(number).expiredBeforeMicros())
        .isEqualTo(endMicros - HOUR.toNanos() / 1000);
  }

  @Test
  void retriedRollbackActsOnce() {
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    call(createRollback("eta"), options);
    restoreCatalog(target, exportCatalog(this));
    target.load(1, target.getNow(), target.getNow(), true);

    target.call(createRollback("eta"), options);

    assertThat(target.getActiveManifest("eta")).isEqualTo(getActiveManifest("eta"));
  }

  @Test
  void modelVersionsAndARunningWatchAreRestored() {
    Map<String, String> manifestIds = Map.of("eta", getActiveManifest("eta"));
    call(new AdminRequest.PromoteDeployments(manifestIds, 0.0, "v1", null, null));
    call(new AdminRequest.PromoteDeployments(manifestIds, 0.0, "v2", Duration.ofMinutes(5), 0.1));
    restoreCatalog(target, exportCatalog(this));
    assertThat(target.host.getImage().deployments().get("eta").findActiveWatch()).isNotNull();

    // The restored watch has no counts, so its 5 minutes begin with the leader's first poll.
    target.advanceTime(Duration.ofMinutes(6));
    assertThat(target.host.getImage().deployments().get("eta").findActiveWatch()).isNotNull();
    target.advanceTime(Duration.ofMinutes(6));

    assertThat(target.host.getImage().deployments().get("eta").watch().state())
        .isEqualTo(PromotionWatch.State.INCONCLUSIVE);
    assertThat(target.call(createRollback("eta")).deployments().getFirst().activeModel())
        .isEqualTo("v1");
  }

  @Test
  void drainUnderItsOldKeyActsOnTheNewCluster() {
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    call(new AdminRequest.DrainNode("store-1", false), options);
    restoreCatalog(target, exportCatalog(this));

    target.call(new AdminRequest.DrainNode("store-1", false), options);

    assertThat(target.host.getImage().nodes().get("store-1").draining()).isTrue();
  }

  @Test
  void reshardThatTheOldLeaderRefusedActsOnTheNewClusterUnderItsKey() {
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    var reshard = new AdminRequest.ReshardKeyspace(findSource(1).keyspaceId(), 64);
    replace(1, getNow());
    replace(1, getNow());
    host.storeHeapBytes = 2000;
    assertRefused(LIMIT_EXCEEDED, () -> call(reshard, options));
    restoreCatalog(target, exportCatalog(this));

    target.call(reshard, options);

    assertThat(target.host.requestedShardCount).isEqualTo(64);
  }

  @Test
  void reshardRunsOnceForItsKeyInEachCluster() {
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    var reshard = new AdminRequest.ReshardKeyspace(1, 64);
    var firstReply = call(reshard, options.withExpectedEpoch(host.getImage().epoch()));
    host.requestedShardCount = 0;
    replace(1, getNow());

    assertThat(call(reshard, options)).isEqualTo(firstReply);
    assertThatThrownBy(() -> call(new AdminRequest.ReshardKeyspace(1, 32), options))
        .hasMessageContaining("idempotency key");
    assertThat(host.requestedShardCount).isZero();

    restoreCatalog(target, exportCatalog(this));
    target.call(reshard, options);
    assertThat(target.host.requestedShardCount).isEqualTo(64);
  }

  @Test
  void refusedReshardStaysRefusedUnderItsKey() {
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    var reshard = new AdminRequest.ReshardKeyspace(1, 64);
    assertRefused(ErrorCode.CONFLICT, () -> call(reshard, options.withExpectedEpoch(0L)));

    assertRefused(ErrorCode.CONFLICT, () -> call(reshard, options));
  }

  @Test
  void unfinishedRollbackOfDataUnderItsOldKeyIsNeverReportedAsServed() {
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    var rollback = new AdminRequest.RollBackSource("stats", 1, null);
    replace(1, getNow());
    call(rollback, options);
    restoreCatalog(target, exportCatalog(this));

    DataChangeReply repeated = target.call(rollback, options);

    assertThat(repeated.state()).isEqualTo(DataChangeReply.State.MERGING);
    target
        .assertRefused(
            ErrorCode.NOT_FOUND, new AdminRequest.GetDataChange("stats", 1, repeated.changeId()))
        .contains("`source versions` shows what is served");
  }

  @Test
  void numberFloorCoversGenerationsThatGcRemoved() {
    for (int number = 1; number <= 5; number++) {
      apply(formatView("old", number, "never"));
      call(new AdminRequest.RetireView("old", number, true));
    }
    host.registryHeapBytes = 1;
    call(new AdminRequest.CollectGarbage());
    assertRefused(ErrorCode.GENERATION_NOT_MAINTAINED, new AdminRequest.GetView("old", 5))
        .contains("gc has removed");
    // The backup's age would add to the floor.
    advanceTime(DAY);

    restoreCatalog(target, exportCatalog(this));

    assertThat(target.apply(formatView("old", 1, "never")).views().getFirst().generation())
        .isEqualTo(106);
  }

  @Test
  void salvageFromABackupKeepsWhichErasuresPrecedeVersion3() {
    CatalogFixture cluster = new CatalogFixture() {};

    cluster.apply(formatSource(SETTINGS));
    cluster.call(new AdminRequest.Erase(Map.of("restaurant", List.of("1"))));
    convertErasuresToRelease2(cluster);
    cluster.call(new AdminRequest.Erase(Map.of("restaurant", List.of("2"))));
    List<Erasure> records = cluster.call(new AdminRequest.ExportErasures()).records();

    assertThat(salvageBackup(exportCatalog(cluster), cluster).completeErasures(records))
        .map(Erasure::coversStoredRows)
        .containsExactly(false, true);
  }

  private static void convertErasuresToRelease2(CatalogFixture cluster) {
    cluster.host.editImage(
        image ->
            image
                .erasures
                .getAll()
                .values()
                .forEach(record -> image.erasures.put(record.withCoversStoredRows(false))));
  }

  private static RestoreManager.BackupCatalog salvageBackup(
      byte[] catalog, CatalogFixture cluster) {
    ClusterLayout layout = ClusterLayout.fromImage(cluster.host.getImage());
    return CatalogExport.decodeCatalog(
        SalvagedCatalog.fromBackup("cluster", catalog)
            .exportCatalog(layout, Map.of(), List.of(), cluster.getNow())
            .reply()
            .catalog());
  }

  @Test
  void catalogCompletesTheErasuresThatTheCommandOfRelease2Saved() {
    CatalogFixture cluster = new CatalogFixture() {};

    cluster.apply(formatSource(SETTINGS));
    cluster.call(new AdminRequest.Erase(Map.of("restaurant", List.of("1"))));
    convertErasuresToRelease2(cluster);
    cluster.call(new AdminRequest.Erase(Map.of("restaurant", List.of("2"))));
    byte[] catalog = exportCatalog(cluster);
    cluster.call(new AdminRequest.Erase(Map.of("restaurant", List.of("3"))));
    List<Erasure> saved =
        cluster.call(new AdminRequest.ExportErasures()).records().stream()
            .map(record -> record.withCoversStoredRows(false))
            .toList();

    RestoreManager.BackupCatalog current = CatalogExport.decodeCatalog(catalog);
    var ofRelease3 =
        new RestoreManager.BackupCatalog(
            current.timeMicros(),
            current.image(),
            current.state(),
            current.history(),
            current.retryRecords(),
            List.of(saved.getFirst().id()));

    assertThat(ofRelease3.completeErasures(saved))
        .map(Erasure::coversStoredRows)
        .containsExactly(false, true, true);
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
  void restoredSourceCountsAsWrittenAtTheRestore() {
    apply(formatSource(SETTINGS + ", revision: second"));
    apply(formatSource(SETTINGS + ", revision: third"));
    target.advanceTime(DAY.multipliedBy(30));
    restoreCatalog(target, exportCatalog(this));

    target.call(new AdminRequest.CollectGarbage());

    assertThat(target.host.getImage().sources()).hasSize(3);
  }

  @Test
  void erasuresThatWereDroppedSinceTheBackupMakeRoom() {
    Erasure dropped = createErasure(1, 10 << 20);
    Erasure unpurged = createErasure(2, 16);
    Erasure later = createErasure(3, 10 << 20);
    Erasure small = createErasure(4, 16);
    List<Erasure> saved = List.of(dropped, unpurged);

    assertThat(selectErasures(saved, List.of(List.of(later)), 1))
        .extracting(Erasure::epoch)
        .containsExactly(2L, 3L);
    assertThat(selectErasures(saved, List.of(List.of(small), saved), 1))
        .extracting(Erasure::epoch)
        .containsExactly(1L, 2L, 4L);
    assertThatThrownBy(() -> selectErasures(saved, List.of(List.of(later)), 0))
        .hasMessageContaining("exceeds the limit");
  }

  @Test
  void exportThatPrecedesTheBackupLosesItsDroppedErasuresAndNoOthers() {
    Erasure kept = createErasure(2, 16);
    List<Erasure> saved = List.of(kept, createErasure(3, 16));
    List<List<Erasure>> exports = List.of(List.of(createErasure(1, 16), kept));

    assertThat(
            ErasureManager.selectRestoredErasures(saved, exports, 3, records -> records.size() < 3))
        .extracting(Erasure::epoch)
        .containsExactly(2L, 3L);
  }

  private static List<Erasure> selectErasures(
      List<Erasure> saved, List<List<Erasure>> exports, long purgedEpoch) {
    return ErasureManager.selectRestoredErasures(saved, exports, purgedEpoch, _ -> true);
  }

  private static Erasure createErasure(long epoch, int digestByteCount) {
    return new Erasure(epoch, epoch, epoch, "customer", new byte[16], new byte[digestByteCount]);
  }
}
