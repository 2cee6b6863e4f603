package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ZoneCutTest extends ClientFixture {
  private static final int CLIENT_COUNT = 100;

  @Test
  void everyClientHasAReachableMetadataNodeWithinFiveSeconds() {
    List<FakeNode> cutNodes =
        Stream.of("e", "f", "g", "h").map(id -> new FakeNode(id, cluster)).toList();
    for (FakeNode node : cutNodes) {
      node.zone = "cut";
      cluster.nodes.put(node.id, node);
    }
    List<GenlockClient> clients = new ArrayList<>();
    while (clients.size() < CLIENT_COUNT) {
      clients.add(connect());
      readVector(openReader());
    }

    cutNodes.forEach(node -> node.silent = true);
    loop.runForMillis(5000);

    assertThat(clients)
        .map(GenlockClient::findHomeAddress)
        .doesNotContainNull()
        .doesNotContainAnyElementsOf(cutNodes.stream().map(FakeNode::getAddress).toList());
  }
}
