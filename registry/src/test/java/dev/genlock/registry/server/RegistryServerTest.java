package dev.genlock.registry.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.testing.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegistryServerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final List<Address> addresses =
      Stream.generate(() -> new Address("127.0.0.1", FreePorts.findPort())).limit(3).toList();
  private final List<RegistryServer> servers = new ArrayList<>();

  @TempDir Path root;

  @AfterEach
  void closeServers() {
    servers.forEach(RegistryServer::close);
  }

  @Test
  void threeNodesAgreeOnTheTimeAndElectASuccessor() {
    for (int index = 0; index < 3; index++) {
      servers.add(RegistryServer.start(createSettings(index, FreePorts.findPort(), true)));
    }
    await().atMost(TIMEOUT).until(() -> servers.stream().allMatch(RegistryServer::isReady));
    RegistryServer leader =
        await().atMost(TIMEOUT).until(this::findLeader, Optional::isPresent).get();

    leader.close();

    assertThat(await().atMost(TIMEOUT).until(this::findLeader, Optional::isPresent).get())
        .isNotSameAs(leader);
    assertThat(leader.getTermination()).isCompleted();
  }

  @Test
  void refusesAnEmptyDirectoryWithoutTheFormatSetting() {
    assertThatThrownBy(() -> RegistryServer.start(createSettings(0, FreePorts.findPort(), false)))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining("--format");
  }

  @Test
  void terminatesIfItsConsensusPortIsTaken() throws IOException {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      RegistryNodeSettings alone =
          new RegistryNodeSettings(addresses.getFirst(), addresses.subList(0, 1));
      servers.add(
          RegistryServer.start(
              new RegistrySettings(alone, taken.getLocalPort(), root, true, false)));

      assertThat(servers.getFirst().getTermination()).failsWithin(TIMEOUT);
    }
  }

  private Optional<RegistryServer> findLeader() {
    return servers.stream().filter(RegistryServer::isLeading).findFirst();
  }

  private RegistrySettings createSettings(int index, int consensusPort, boolean format) {
    RegistryNodeSettings node = new RegistryNodeSettings(addresses.get(index), addresses);
    return new RegistrySettings(node, consensusPort, root.resolve("node-" + index), format, false);
  }
}
