package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.transport.Connection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RefusedTokenTest extends ClientFixture {
  private void createClient() {
    List<Address> addresses = cluster.nodes.values().stream().map(FakeNode::getAddress).toList();
    client = GenlockClient.create(addresses, ClientOptions.DEFAULT, cluster, loop);
  }

  @Test
  void connectsAlthoughOneNodeRefusesTheToken() {
    getNode("b").refusesToken = true;
    for (int index = 0; index < 20; index++) {
      createClient();
      awaitResult(client.whenConnected());
      client.close();
    }
  }

  @Test
  void refusalBetweenTheSubscriptionAndItsFirstPongFailsNoCall() {
    FeatureReader reader = openReader();
    for (int index = 0; index < 100; index++) {
      readVector(reader);
    }
    FakeNode previous = findMetadataNode();
    cluster.nodes.values().forEach(node -> node.pongDelayMillis = 500);
    previous.kill();
    loop.runForMillis(100);
    previous.dead = false;
    FakeNode refusing =
        Stream.of("a", "b", "c")
            .map(this::getNode)
            .filter(node -> node != previous && !node.isMetadataNode())
            .findFirst()
            .orElseThrow();
    refusing.refusesToken = true;
    List.copyOf(refusing.connections).forEach(Connection::close);
    loop.runForMillis(2000);

    assertThat(awaitResult(client.openWriterAsync("orders", 1, null)).getSource().number()).isOne();
  }

  @Test
  void failsEarlyIfEveryReachableNodeRefusesTheToken() {
    cluster.nodes.values().forEach(node -> node.refusesToken = true);
    getNode("a").refusesToken = false;
    getNode("a").dead = true;
    createClient();

    awaitFailure(client.whenConnected(), ErrorCode.UNAUTHENTICATED);
    assertThat(loop.getTrueTimeMicros() - VirtualLoop.START_MICROS).isLessThan(1_000_000);
  }
}
