package dev.genlock.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.testing.ManualLoop;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessTest {
  private static final Address ADDRESS = new Address("registry", 1);
  private static final Roster.Reader PROCESS = new Roster.Reader("a", 1);

  private final ManualLoop loop = new ManualLoop();
  private final Witness witness =
      new Witness(loop, new RegistryNodeSettings(ADDRESS, List.of(ADDRESS)));
  private ClusterImage image = ClusterImage.EMPTY;

  @Test
  void restartedWitnessGrantsNothingForOneFenceTime() {
    setLive(true);
    loop.runForMillis(3000);
    assertThat(isGranted(1)).isFalse();
    loop.runForMillis(200);
    assertThat(isGranted(1)).isTrue();
  }

  @Test
  void processThatReturnedMustHaveSeenItsFailure() {
    setLive(true);
    loop.runForMillis(4000);
    setLive(false);
    assertThat(isGranted(2)).isFalse();
    setLive(true);
    assertThat(isGranted(1)).isFalse();
    assertThat(isGranted(3)).isTrue();
  }

  @Test
  void processIsFencedOnlyAfterTheFailureIsAppliedAndItsLastGrantHasEnded() {
    setLive(true);
    loop.runForMillis(6000);
    assertThat(isFenced(2)).isFalse();
    assertThat(isGranted(1)).isTrue();
    setLive(false);
    loop.runForMillis(1200);
    assertThat(isFenced(2)).isFalse();
    loop.runForMillis(50);
    assertThat(isFenced(2)).isTrue();
  }

  private void setLive(boolean live) {
    ImageEditor editor = new ImageEditor(image);
    editor.nodes.put(new NodeInfo("a", 1, "disk", "zone", ADDRESS, ADDRESS, 0, live, false));
    image = image.apply(editor.toDelta());
    witness.recordDelta(editor.toDelta());
  }

  private boolean isGranted(long knownEpoch) {
    return witness.tryGrant(new NodeMessage.WitnessRequest(0, "a", 1, knownEpoch), image) != null;
  }

  private boolean isFenced(long epoch) {
    return witness
        .report(new NodeMessage.WitnessQuery(epoch, List.of(PROCESS)), image)
        .fenced()
        .contains(PROCESS);
  }
}
