package dev.genlock.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Roster;
import dev.genlock.registry.membership.DelegateTerms;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EpochFenceTest {
  private TestRegistry registry = new TestRegistry(3);

  @BeforeEach
  void createKeyspace() {
    registry.createKeyspace(1);
    registry.loop.runForMillis(5000);
  }

  @Test
  void delegatesAreFiveLiveNodesInAllZones() {
    registry = new TestRegistry(12);
    registry.stores.get("n0").kill();
    registry.loop.runForMillis(6000);

    List<DelegateTerm.Member> members = registry.getImage().getDelegateTerm().members();
    assertThat(members).hasSize(5).allMatch(member -> registry.isLive(member.nodeId()));
    assertThat(
            members.stream()
                .map(m -> registry.getImage().nodes().get(m.nodeId()).zone())
                .distinct())
        .hasSize(3);
  }

  @Test
  void oneUnpledgedDelegateConfirmsAnEpoch() {
    silence("n0", "n1");

    assertThat(isChangeConfirmed()).isTrue();
  }

  @Test
  void pledgedDelegateConfirmsOnlyWithAMajority() {
    pledgeAndSilenceOthers();
    assertThat(isChangeConfirmed()).isFalse();
    assertThat(registry.getHost().describeFenceProblem()).contains("[n0, n1]");

    registry.stores.get("n1").silent = false;

    assertThat(isChangeConfirmed()).isTrue();
  }

  @Test
  void fenceTimeCountsFromTheConfirmation() {
    pledgeAndSilenceOthers();
    registry.runCommand(ImageEditor::requireNewEpoch);
    long epoch = registry.getImage().epoch();
    registry.loop.runForMillis(10_000);

    registry.stores.get("n1").silent = false;

    assertThat(registry.loop.runUntil(4000, () -> registry.getHost().getFencedEpoch() >= epoch))
        .isGreaterThanOrEqualTo(3100);
  }

  @Test
  void onlyASuccessorWithTheSameDiskProvesTheEndOfADelegate() {
    pledgeAndSilenceOthers();
    registry.restartStore("n0", "other-disk");
    registry.loop.runForMillis(5000);
    assertThat(isChangeConfirmed()).isFalse();

    registry.restartStore("n1", "disk-n1");
    registry.loop.runForMillis(1000);

    assertThat(isChangeConfirmed()).isTrue();
  }

  @Test
  void operatorCannotConfirmTheEndOfALiveNode() {
    assertThatThrownBy(
            () -> registry.runCommand(editor -> DelegateTerms.confirmStopped(editor, "n0")))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining("is live");
  }

  @Test
  void pledgeEndsWithANewTerm() {
    registry.stores.get("n2").pledgedEpoch = registry.getImage().epoch();
    registry.loop.runForMillis(1000);

    silence("n0", "n1");

    assertThat(isChangeConfirmed()).isTrue();
  }

  @Test
  void failedReaderThatTheDelegatesHaveGrantedDepartsForTheWholeFenceTime() {
    FakeStoreNode failed = registry.stores.get("n0");
    registry.stores.get("n1").grantees = List.of(new Roster.Reader("n0", failed.getIncarnation()));
    failed.kill();
    registry.loop.runUntil(1000, this::hasDeparting);

    assertThat(registry.loop.runUntil(3300, () -> !hasDeparting())).isGreaterThanOrEqualTo(3090);
  }

  @Test
  void readerThatFailsAfterItsRemovalIsClearedOnlyOnReportsOfItsFailure() {
    int shardId = registry.getRosters().iterator().next().shardId();
    FakeStoreNode removed = registry.stores.get("n0");
    Roster.Reader process = new Roster.Reader("n0", removed.getIncarnation());
    registry.runCommand(
        editor ->
            registry
                .getRosters()
                .forEach(
                    roster ->
                        editor.rosters.put(removeReader(roster, process, editor.getNextEpoch()))));
    long removalEpoch = registry.getImage().epoch();
    registry.loop.runForMillis(10);
    registry.stores.get("n1").maxReportedEpoch = removalEpoch;
    removed.maxReportedEpoch = removalEpoch;
    removed.kill();
    registry.loop.runUntil(1000, () -> !registry.isLive("n0"));
    assertThat(registry.getRoster(shardId).departing()).allMatch(d -> d.epoch() == removalEpoch);

    assertThat(registry.loop.runUntil(3300, () -> !hasDeparting())).isGreaterThanOrEqualTo(2000);
  }

  @Test
  void restartOfAllDelegatesDelaysWritesForTheReaderFenceTimeOnly() {
    List.of("n0", "n1", "n2").forEach(id -> registry.restartStore(id, "disk-" + id));
    registry.loop.runUntil(5000, this::hasDeparting);

    assertThat(registry.loop.runUntil(2000, () -> !hasDeparting())).isGreaterThanOrEqualTo(1240);
  }

  @Test
  void leaderThatHearsNoStoreNodeMarksNoneFailed() {
    long epoch = registry.getImage().epoch();
    silence("n0", "n1", "n2");
    registry.loop.runForMillis(60_000);
    registry.stores.values().forEach(store -> store.silent = false);
    registry.loop.runForMillis(5000);

    assertThat(registry.getImage().epoch()).isEqualTo(epoch);
  }

  private static Roster removeReader(Roster roster, Roster.Reader process, long epoch) {
    return new Roster(
        roster.shardId(),
        roster.keyspaceId(),
        roster.version() + 1,
        roster.term() + 1,
        "n1",
        false,
        roster.voters(),
        List.of("n1", "n2"),
        roster.readers().stream().filter(reader -> !reader.equals(process)).toList(),
        List.of(new Roster.Departing(process.nodeId(), process.incarnation(), epoch)),
        roster.target());
  }

  private void pledgeAndSilenceOthers() {
    registry.stores.get("n2").pledgedEpoch = registry.getImage().epoch();
    silence("n0", "n1");
    registry.loop.runForMillis(300);
  }

  private void silence(String... nodeIds) {
    for (String nodeId : nodeIds) {
      registry.stores.get(nodeId).silent = true;
    }
  }

  private boolean hasDeparting() {
    return registry.getRosters().stream().anyMatch(roster -> !roster.departing().isEmpty());
  }

  private boolean isChangeConfirmed() {
    registry.runCommand(ImageEditor::requireNewEpoch);
    CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    registry
        .getHost()
        .runWhenConfirmed(() -> confirmed.complete(true), _ -> confirmed.complete(false));
    registry.loop.runUntil(6000, confirmed::isDone);
    return confirmed.join();
  }
}
