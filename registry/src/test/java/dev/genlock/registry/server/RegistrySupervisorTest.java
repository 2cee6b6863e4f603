package dev.genlock.registry.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.genlock.core.image.Address;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.testing.FreePorts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RegistrySupervisorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path root;
  private final List<RegistrySettings> settings = new ArrayList<>();
  private final List<RegistrySupervisor> nodes = new ArrayList<>();

  /** A negative offset counts from the end of the file. */
  private record Damage(String namePattern, int offset) {}

  @AfterEach
  void stopNodes() {
    nodes.forEach(RegistrySupervisor::close);
  }

  @Test
  void nodeWithADamagedFileRejoinsFromItsPeers() throws IOException {
    startGroup(3);
    int quarantineCount = 0;
    // The first two are in a voter's disk id and in its port.
    for (Damage damage :
        List.of(
            new Damage("raft-meta.conf", 14),
            new Damage("raft-meta.conf", 30),
            new Damage("log_inprogress_.*", 26),
            new Damage("identity", 26),
            new Damage("raft-meta", -2))) {
      nodes.getFirst().close();
      damageFile(damage);

      nodes.set(0, RegistrySupervisor.start(settings.getFirst(), new SimpleMeterRegistry()));

      waitUntilReady();
      assertThat(settings.getFirst().dataDirectory().resolve("quarantine-" + ++quarantineCount))
          .isNotEmptyDirectory();
    }
  }

  @Test
  void onlyNodeKeepsItsDamagedDataInPlace() throws IOException {
    startGroup(1);
    nodes.getFirst().close();
    damageFile(new Damage("identity", 26));

    RegistrySupervisor restarted =
        RegistrySupervisor.start(settings.getFirst(), new SimpleMeterRegistry());

    assertThatThrownBy(restarted.getTermination()::join)
        .hasMessageContaining("identity is corrupt");
    assertThat(settings.getFirst().dataDirectory().resolve("quarantine-1")).doesNotExist();
  }

  private void startGroup(int nodeCount) {
    List<Address> addresses =
        Stream.generate(() -> new Address("127.0.0.1", FreePorts.findPort()))
            .limit(nodeCount)
            .toList();
    for (Address address : addresses) {
      settings.add(
          new RegistrySettings(
              new RegistryNodeSettings(address, addresses, 1, TIMEOUT),
              FreePorts.findPort(),
              root.resolve("node-" + address.port()),
              true,
              false));
      nodes.add(RegistrySupervisor.start(settings.getLast(), new SimpleMeterRegistry()));
    }
    waitUntilReady();
  }

  private void waitUntilReady() {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              nodes.forEach(node -> node.getTermination().getNow(null));
              return nodes.stream().allMatch(RegistrySupervisor::isReady);
            });
  }

  private void damageFile(Damage damage) throws IOException {
    try (Stream<Path> paths = Files.walk(settings.getFirst().dataDirectory())) {
      Path file =
          paths
              .filter(
                  path ->
                      !path.toString().contains("quarantine")
                          && path.getFileName().toString().matches(damage.namePattern()))
              .findFirst()
              .orElseThrow();
      byte[] contents = Files.readAllBytes(file);
      contents[Math.floorMod(damage.offset(), contents.length)] ^= 0x40;
      Files.write(file, contents);
    }
  }
}
