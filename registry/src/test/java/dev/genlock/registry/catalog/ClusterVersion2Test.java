package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CreatedTimeBase;
import dev.genlock.registry.catalog.machine.Command;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Until the upgrade, nodes of release 0.2.0 must decode every command and format, and reach the
 * same state. These are the branches that the recorded logs do not distinguish.
 */
class ClusterVersion2Test extends DataVersionFixture {
  private static final String SETTINGS = "initial_load: none, max_lag: never";

  @BeforeEach
  void createSource() {
    host.resetImage(ClusterVersion.INITIAL);
    apply(formatSource(SETTINGS));
  }

  @Test
  void backupIsRestoredAtVersion2WithoutFeatureMasks() {
    applyAndBackfill(formatView("prep", 1, "never"));
    promote("eta", createManifest("prep@1:time"));
    CatalogFixture target = new CatalogFixture() {};
    target.host.resetImage(ClusterVersion.INITIAL);

    target.call(
        new AdminRequest.BeginRestore("id", call(new AdminRequest.ExportCatalog()).catalog(), 0));

    assertThat(target.host.getImage().deployments().get("eta").routes().getFirst().featureMasks())
        .isNull();
  }

  @Test
  void layoutHasNoLoadedSourceIds() {
    applyAndBackfill(formatView("prep", 1, "never"));

    assertThat(ClusterLayout.fromImage(host.getImage()).loadedSourceIds()).isEmpty();
  }

  @Test
  void recoveryAsksNoStoreNodeForItsLog() {
    host.silentNodeIds.add("store-1");
    long epoch = host.getImage().epoch();

    assertThat(call(new AdminRequest.RecoverShard(1)).epoch()).isGreaterThan(epoch);
  }

  @Test
  void reshardsAndReservationsAreNotLogged() {
    call(new AdminRequest.ReshardKeyspace(1, 64), AdminOptions.DEFAULT.withIdempotencyKey("key"));
    call(new AdminRequest.BeginLoad("stats", 1, 1000, 100_000));

    assertThat(host.log)
        .map(bytes -> Command.decode(bytes).operation())
        .doesNotHaveAnyElementsOfTypes(Command.RecordReshard.class, Command.ReserveMemory.class);
  }

  @Test
  void historyHasSubjectKindsOnlyAfterTheUpgrade() {
    assertThat(host.catalog.getStateMachine().getAllHistory())
        .allMatch(entry -> entry.subjectKinds() == null);

    call(new AdminRequest.UpgradeCluster());
    apply(formatView("prep", 1, "never"));

    assertThat(host.catalog.getStateMachine().getAllHistory().getLast().subjectKinds())
        .containsExactly("view");
  }

  @Test
  void writerGetsTheMarkersOfOthersOnlyBeforeTheUpgrade() {
    var markers = List.of(new CreatedTimeBase("p", 1, -CreatedTimeBase.REJECTION_MARKER_NUMBER));
    long token = call(new AdminRequest.OpenWriter("stats", 1, "first")).token();
    call(
        new AdminRequest.CheckpointWriter(
            "stats",
            1,
            "first",
            token,
            Map.of("p", 1L),
            null,
            List.of(),
            0,
            null,
            markers,
            null,
            null));
    var open = new AdminRequest.OpenWriter("stats", 1, "second");
    assertThat(call(open).createdTimeBases()).isEqualTo(markers);

    call(new AdminRequest.UpgradeCluster());

    assertThat(call(open).createdTimeBases()).isNull();
  }

  @Test
  void writeIsNotRecorded() {
    assertRefused(
            ErrorCode.CONFLICT,
            new AdminRequest.RecordWrite("stats", 1, 42, 7, host.getClusterTimeMicros(), 0))
        .contains("cluster upgrade");
  }

  @Test
  void garbageCollectionKeepsRetiredDefinitions() {
    apply(formatSource(SETTINGS, "added"));
    int sourceId = findSource(2).id();
    call(new AdminRequest.RetireSource("stats", 2, true));
    host.registryHeapBytes = 1;

    call(new AdminRequest.CollectGarbage());

    assertThat(host.catalog.getStateMachine().getState().sources().get(sourceId).hasDefinition())
        .isTrue();
  }

  @Test
  void viewBecomesReadyInASealedReshard() {
    Keyspace keyspace = host.getImage().keyspaces().get(findSource(1).keyspaceId());
    host.editImage(
        image ->
            image.keyspaces.put(
                keyspace.withShards(
                    keyspace.shardIds(),
                    new Reshard(
                        host.createShards(image, keyspace.id()), Reshard.Phase.SEALED, 1))));

    applyAndBackfill(formatView("prep", 1, "never"));

    assertThat(host.getImage().views().values())
        .singleElement()
        .matches(view -> view.state() == GenerationState.READY);
  }

  @Test
  void refusalOfAManifestIsNotLogged() {
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    var request = new AdminRequest.CreateManifest(List.of("prep@1:time"), false);
    assertRefused(ErrorCode.NOT_FOUND, () -> call(request, options));
    apply(formatView("prep", 1, "never"));

    assertThat(call(request, options).features()).hasSize(1);
  }

  @Test
  void initialLoadThatWasOnceRequiredCannotBeRolledBack() {
    apply(formatSource("initial_load: required, max_lag: never, revision: second"));
    replace(2, getNow());
    apply(formatSource(SETTINGS + ", revision: second"));

    assertRefused(ErrorCode.GENERATION_NOT_READY, () -> rollBackSource(2, null));
  }

  @Test
  void longerRetentionDoesNotWaitForStoreNodes() {
    apply(formatSource(SETTINGS + ", retention: 1h"));
    host.reportedEpochs.put("store-1", host.getImage().epoch());
    long startNanos = host.loop.getNanoTime();

    apply(formatSource(SETTINGS));

    assertThat(host.loop.getNanoTime() - startNanos).isLessThan(SECOND.toNanos());
  }
}
