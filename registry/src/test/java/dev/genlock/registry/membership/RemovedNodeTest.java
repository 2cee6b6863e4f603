package dev.genlock.registry.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovedNodeTest {
  private NodeDirectory directory = NodeDirectory.EMPTY;
  private final ImageEditor editor =
      new ImageEditor(ClusterImage.createEmpty(ClusterVersion.RELEASE_0_4_1));

  @Test
  void removedNodeReturnsAsDrainingUnlessItsDiskIsNew() {
    registerNode(1, null);
    directory.remove(editor, "n");
    assertThat(registerNode(2, "cluster").draining()).isTrue();

    directory.remove(editor, "n");
    assertThat(registerNode(3, null).draining()).isFalse();
  }

  private NodeInfo registerNode(long processId, String clusterId) {
    Address address = new Address("n", 1);
    directory =
        directory.register(
            editor,
            List.of(
                new NodeMessage.Register(
                    "n",
                    processId,
                    clusterId,
                    "disk",
                    "zone",
                    address,
                    address,
                    1,
                    NodeCapabilities.OF_THIS_PROCESS)));
    return editor.nodes.find("n");
  }
}
