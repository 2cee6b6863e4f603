package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.catchThrowable;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.membership.ProcessRef;
import dev.genlock.registry.state.Command;
import dev.genlock.registry.state.EntryCapture;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compiled into release 0.2.0 by {@code record-logs}: requests that later rules decide otherwise. */
class Release2RulesTest extends DataVersionFixture {
  private static final String SETTINGS = "initial_load: none, max_lag: never";

  @BeforeEach
  void skipReplica() {
    host.checkReplica = false;
  }

  @Test
  void cancelTheLoadOfAnotherGeneration() {
    createView(SETTINGS);
    apply(formatSource(SETTINGS + ", revision: other"));
    call(createReplace(1, getNow()));
    call(createReplace(2, getNow()), new AdminOptions(null, "writer", false, null, List.of()));
  }

  @Test
  void requireAnInitialLoadLater() {
    createView(SETTINGS);
    apply(formatSource("initial_load: required, max_lag: never"));
  }

  @Test
  void promoteAnEmptyGenerationBesideOneWithoutProgress() {
    createView(SETTINGS);
    saveRow(1, getNow());
    advanceTime(MINUTE);
    createView(SETTINGS + ", revision: other");
    promote("eta", createManifest("prep@2:*"));
  }

  @Test
  void promoteAfterARetentionWasRemoved() {
    apply(formatSource(SETTINGS + ", retention: 1h"));
    advanceTime(DAY);
    createView(SETTINGS);
    promote("eta", createManifest("prep@1:*"));
  }

  @Test
  void rollBackAnEpochThatOneDeploymentHasForgotten() {
    createView(SETTINGS);
    applyAndBackfill(formatView("prep", 2, "never"));
    List<String> manifests = List.of(createManifest("prep@1:*"), createManifest("prep@2:*"));
    promote("eta", manifests.get(0));
    long epoch = promote("eta", manifests.get(1));
    for (int count = 0; count < 36; count++) {
      promote("ranker", manifests.get(count % 2));
    }
    // The recorded log has one more epoch than this host, for its nodes.
    var _ = catchThrowable(() -> call(new AdminRequest.Rollback(null, epoch + 1, null, false)));
    call(new AdminRequest.Rollback(null, epoch, null, false));
  }

  @Test
  void rollBackFedGenerations() {
    apply(formatSource(SETTINGS));
    apply(formatSource(SETTINGS, "a"));
    apply(formatSource(SETTINGS, "a", "b"));
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 1; step <= 40; step++) {
      int generation = 1 + random.nextInt(3);
      Integer target = random.nextBoolean() ? null : random.nextInt(1 + step / 2);
      advanceTime(SECOND);
      if (random.nextBoolean()) {
        replace(generation, getNow());
      } else {
        var _ = catchThrowable(() -> rollBackSource(generation, target));
      }
    }
  }

  @Test
  void restartARemovedNode() {
    captureEntry(EntryCapture.createRegistration(4, 1));
    captureEntry(new Command.SetLiveness(List.of(new ProcessRef("store-3", 2)), List.of()));
    call(new AdminRequest.RemoveNode("store-3"));
    captureEntry(EntryCapture.createRegistration(4, 2));
  }

  @Test
  void restoreTwiceWithAFailedBackfill() {
    createView(SETTINGS);
    promote("eta", createManifest("prep@1:*"));
    long token = call(new AdminRequest.OpenWriter("stats", 1, "kafka")).token();
    call(
        new AdminRequest.CheckpointWriter(
            "stats", 1, "kafka", token, Map.of("topic-0", 1L), null, List.of(), 0, null));
    CatalogFixture cluster = this;
    for (int hours = 1; hours <= 2; hours++) {
      byte[] catalog = cluster.call(new AdminRequest.ExportCatalog()).catalog();
      var begin = new AdminRequest.BeginRestore("backup-" + hours, catalog, 100);
      var finish = new AdminRequest.FinishRestore(begin.backupId(), true);
      cluster = new CatalogFixture() {};
      cluster.advanceTime(HOUR.multipliedBy(hours));
      cluster.call(begin);
      if (hours == 1) {
        cluster.completeBackfills();
      } else {
        ViewGeneration view = cluster.findView("prep", 1);
        cluster.host.catalog.onWorkFailed(
            new NodeMessage.WorkFailed(
                NodeMessage.WorkKind.BACKFILL,
                view.id(),
                view.backfillEpoch(),
                ErrorCode.INSUFFICIENT_MEMORY,
                "store-1 is full"));
        cluster.advanceTime(SECOND);
        cluster.call(begin);
      }
      cluster.call(finish);
    }
  }

  private void createView(String settings) {
    applyAndBackfill(formatSource(settings) + formatView("prep", 1, "never"));
  }

  private void captureEntry(Command command) {
    EntryCapture.captureCommand(host, host.getClusterTimeMicros(), command);
  }
}
