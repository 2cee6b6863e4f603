package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.catchThrowable;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.membership.ProcessRef;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.state.Command;
import dev.genlock.registry.state.EntryCapture;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Compiled into release 0.1.0 by {@code record-logs}: requests that later rules decide otherwise. */
class Release1RulesTest extends CatalogFixture {
  private static final String SETTINGS = "initial_load: none, max_lag: 2m";

  @Test
  void promoteBesideAStalledFeeder() {
    createView();
    long token = openWriter(1);
    apply(formatSource(SETTINGS, "added"));
    openWriter(2);
    for (int position = 1; position <= 5; position++) {
      advanceTime(MINUTE);
      checkpointWriter(token, position, List.of());
    }

    assertRefused(
        ErrorCode.GENERATION_NOT_MAINTAINED, createPromotion("eta", createManifest("prep@1:*")));
  }

  @Test
  void repeatAGapAfterALoad() {
    createView();
    long token = openWriter(1);
    var skipped = List.of(new AdminRequest.SkippedPositions("topic-0", 1, 5));
    load(1, getNow(), getNow().plus(MINUTE), true);
    checkpointWriter(token, 10, skipped);
    checkpointWriter(token, 20, skipped);
  }

  @Test
  void createAKeyspaceOnManyNodes() {
    captureEntry(EntryCapture.createRegistration(24, 1));
    createView();
  }

  @Test
  void applyViewsAfterANewDescriptionOfTheirSource() {
    createView();
    applyAndBackfill(formatView("other", 1, "never"));
    apply(formatSource(SETTINGS + ", description: changed"));
    apply(formatView("prep", 1, "never"));
  }

  @Test
  void applyAtTheMemoryLimitDuringAReshard() {
    createView();
    push(1);
    host.sourceRows.get(findSource(1).id()).rowCount = 100;
    startReshard();
    for (host.freeBytes = 1000; host.freeBytes < 15_000; host.freeBytes += 500) {
      advanceTime(MINUTE);
      var _ = catchThrowable(() -> apply(formatView("prep", 2, "never")));
    }
  }

  @Test
  void recoverANewShardOfAReshard() {
    createView();
    startReshard();
    List<ProcessRef> processes = FakeHost.NODE_IDS.stream().map(id -> new ProcessRef(id, 1)).toList();
    captureEntry(new Command.SetLiveness(processes, List.of()));
    captureEntry(EntryCapture.createRegistration(3, 2));
    var _ = catchThrowable(() -> call(new AdminRequest.RecoverShard(7)));
  }

  private void createView() {
    host.checkReplica = false;
    applyAndBackfill(formatSource(SETTINGS) + formatView("prep", 1, "never"));
  }

  private void startReshard() {
    int firstShardId = host.getImage().rosters().firstKey();
    captureEntry(new Command.ChangeShards(new ReshardStep.Start(1, firstShardId, 12)));
  }

  private long openWriter(int generation) {
    return call(new AdminRequest.OpenWriter("stats", generation, "kafka")).token();
  }

  private void checkpointWriter(
      long token, long position, List<AdminRequest.SkippedPositions> skipped) {
    call(
        new AdminRequest.CheckpointWriter(
            "stats", 1, "kafka", token, Map.of("topic-0", position), null, skipped, 0, null));
  }

  private void captureEntry(Command command) {
    EntryCapture.captureCommand(host, host.getClusterTimeMicros(), command);
  }
}
