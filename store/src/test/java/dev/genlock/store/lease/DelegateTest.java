package dev.genlock.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.ImageTransfer;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.store.testing.TestLoop;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DelegateTest {
  private static final Address ADDRESS = new Address("store", 1);
  private static final Roster.Reader SELF = new Roster.Reader("self", 1);
  private static final Roster.Reader REQUESTER = new Roster.Reader("requester", 1);

  private final TestLoop loop = new TestLoop();
  private final ImageReceiver receiver = new ImageReceiver(loop, Runnable::run, () -> {});
  private final Delegate delegate = new Delegate(loop, Runnable::run, receiver);

  @BeforeEach
  void receiveFirstEpochs() {
    setLive(true);
    startTerm();
  }

  @Test
  void requesterThatIsBehindGetsOnlyTheReaderLease() {
    editImage(ImageEditor::requireNewEpoch);

    assertThat(tryGrant(2).coversEpoch()).isFalse();
    assertThat(tryGrant(3).coversEpoch()).isTrue();
    assertThat(tryGrant(4).coversEpoch()).isTrue();
    assertThat(createReport().grantees()).containsExactly(REQUESTER);
  }

  @Test
  void requesterThatReturnedMustHaveSeenItsFailure() {
    setLive(false);
    assertThat(tryGrant(2)).isNull();
    setLive(true);
    assertThat(tryGrant(2)).isNull();
    assertThat(tryGrant(4)).isNotNull();
  }

  @Test
  void pledgesAndTheirQuorumEndWithTheTerm() {
    assertThat(delegate.tryPledge()).isTrue();
    delegate.recordActivation(2);
    editImage(ImageEditor::requireNewEpoch);
    assertThat(delegate.tryPledge()).isFalse();
    assertThat(delegate.isActivated()).isTrue();

    startTerm();

    assertThat(delegate.isActivated()).isFalse();
    assertThat(createReport().pledgedTerms()).containsExactly(2L);
  }

  @Test
  void pledgeIsNotReportedForAnEarlierTerm() {
    startTerm();
    delegate.tryPledge();

    assertThat(createReport().pledgedTerms()).containsExactly(3L);
  }

  private NodeMessage.DelegateReport createReport() {
    return delegate.createReport(SELF, new NodeMessage.ManifestBacklog(0, Set.of()), false);
  }

  private RegistryMessage.DelegateGrant tryGrant(long epoch) {
    return delegate.tryGrant(new NodeMessage.DelegateQuery(1, "cluster", REQUESTER, epoch), SELF);
  }

  private void setLive(boolean live) {
    editImage(
        editor ->
            editor.nodes.put(
                new NodeInfo("requester", 1, "disk", "zone", ADDRESS, ADDRESS, 0, live, false)));
  }

  private void startTerm() {
    editImage(
        editor ->
            editor.delegateTerms.put(
                new DelegateTerm(
                    editor.getNextEpoch(), List.of(new DelegateTerm.Member("self", 1, false)))));
  }

  private void editImage(Consumer<ImageEditor> edit) {
    ImageEditor editor = new ImageEditor(receiver.getImage());
    edit.accept(editor);
    receiver.handleMessage(
        new RegistryMessage.ImageUpdate(new ImageTransfer(List.of(editor.toDelta()), "timeline")),
        true,
        _ -> {});
  }
}
