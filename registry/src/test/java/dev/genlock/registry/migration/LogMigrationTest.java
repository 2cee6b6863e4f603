package dev.genlock.registry.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.catalog.ReplicatedCatalog;
import dev.genlock.registry.catalog.state.PackedValue;
import dev.genlock.registry.consensus.ConsensusLog;
import dev.genlock.registry.node.RegistryNode;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.registry.state.LogEntry;
import dev.genlock.registry.testing.ManualLoop;
import dev.genlock.registry.testing.StoreClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** Passes the recorded logs of earlier releases through the old jars and every conversion step. */
@Tag("slow")
class LogMigrationTest {
  private static final Address ADDRESS = new Address("registry", 1);
  private static final byte[] MARKER = new LogEntry(0, 0, 0, null).encode();

  static List<RecordedLog> readLogs() throws IOException {
    return RecordedLog.readLogs("0.1.0", "0.1.0-rules", "0.2.0", "0.2.0-rules");
  }

  @ParameterizedTest
  @MethodSource("readLogs")
  void everyVoterConvertsTheSameState(RecordedLog log) {
    int middle = log.steps().size() / 2;
    RegistryNode voter = createNode();
    applySteps(voter, log.steps().subList(0, middle));
    byte[] oldSnapshot = voter.captureSnapshot().get();
    applySteps(voter, log.steps().subList(middle, log.steps().size()));
    assertThat(voter.getImage().epoch()).as("the epoch before the marker").isZero();
    voter.apply(MARKER);
    byte[] newSnapshot = voter.captureSnapshot().get();

    RegistryNode restarted = createNode();
    restarted.decodeSnapshot(oldSnapshot).run();
    applySteps(restarted, log.steps().subList(middle, log.steps().size()));
    restarted.apply(MARKER);
    RegistryNode lagging = createNode();
    applySteps(lagging, log.steps().subList(0, middle));
    lagging.decodeSnapshot(newSnapshot).run();
    lagging.apply(MARKER);

    assertThat(voter.getImage().epoch()).isEqualTo(log.steps().getLast().epoch());
    assertThat(voter.getImage().deployments().values())
        .flatMap(Deployment::routes)
        .allMatch(route -> route.featureMasks() != null);
    assertThat(LogMigration.hasOldFormat(newSnapshot)).isFalse();
    assertThat(restarted.captureSnapshot().get()).isEqualTo(newSnapshot);
    assertThat(lagging.captureSnapshot().get()).isEqualTo(newSnapshot);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0-continued-by-0.2.0", "0.2.0-rules"})
  void logHasTheStateOfTheSnapshotThatItsReleaseTook(String recording) throws IOException {
    for (RecordedLog log : RecordedLog.readLogs(recording)) {
      RegistryNode replayed = createNode();
      applySteps(replayed, log.steps());
      replayed.apply(MARKER);

      assertThat(replayed.captureSnapshot().get())
          .as(log.name())
          .isEqualTo(convertSnapshot(log).captureSnapshot().get());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0"})
  void onlyViewsOfRelease1KeepItsLimits(String recording) throws IOException {
    assertThat(RecordedLog.readLogs(recording).subList(0, 10))
        .flatMap(log -> convertSnapshot(log).getImage().views().values())
        .extracting(ViewGeneration::hasRelease1Limits)
        .containsOnly(recording.equals("0.1.0"));
  }

  @Test
  void oldEntriesAfterTheMarkerAreIgnored() throws IOException {
    RecordedLog log = RecordedLog.readLogs("0.2.0-rules").getFirst();
    RegistryNode node = createNode();
    applySteps(node, log.steps().subList(0, 2));
    node.apply(MARKER);
    byte[] snapshot = node.captureSnapshot().get();

    applySteps(node, log.steps().subList(2, log.steps().size()));
    node.apply(MARKER);

    assertThat(node.captureSnapshot().get()).isEqualTo(snapshot);
  }

  /**
   * A leader that has not applied the old entries yet computes the first transaction of a new log.
   */
  @Test
  void transactionOnAnEmptyStateIsExecutedAgainOnTheConvertedOne() throws IOException {
    RecordedLog log = RecordedLog.readLogs("0.2.0-rules").getFirst();
    ManualLoop loop = new ManualLoop();
    RegistryNode[] leader = new RegistryNode[1];
    leader[0] =
        createNode(loop, (entry, _) -> loop.schedule(10_000_000, () -> leader[0].apply(entry)));
    StoreClock.sendReading(leader[0], loop);
    leader[0].onLeaderChanged(ADDRESS);
    loop.runForMillis(1);
    applySteps(leader[0], log.steps());

    loop.runUntil(1000, leader[0]::isLeading);

    RegistryNode expected = convertSnapshot(log);
    assertThat(leader[0].getState().getClusterId()).isEqualTo(expected.getState().getClusterId());
    assertThat(leader[0].getImage().clusterVersion()).isEqualTo(ClusterVersion.RELEASE_0_4_1);
    assertThat(leader[0].getImage().epoch()).isEqualTo(expected.getImage().epoch() + 1);
    assertThat(leader[0].getImage().sources())
        .isNotEmpty()
        .usingRecursiveComparison()
        .withEqualsForFieldsMatchingRegexes(
            (Long upgraded, Long stored) ->
                upgraded.equals(stored) || (stored % 1000 == 0 && upgraded == stored + 999),
            ".*asOfMicros")
        .isEqualTo(expected.getImage().sources());
  }

  @Test
  void leaderAppendsNothingIfItCannotConvertTheState() throws IOException {
    byte[] recorded = RecordedLog.readLogs("0.2.0-rules").getFirst().lastSnapshot();
    ObjectNode snapshot = MessageCodec.decodeVersioned(recorded[0], recorded, ObjectNode.class);
    byte[] catalogBytes = snapshot.get("catalog").binaryValue();
    ObjectNode catalog =
        MessageCodec.decodeVersioned(catalogBytes[0], catalogBytes, ObjectNode.class);
    // Only the conversion unpacks this value.
    catalog.at("/sources/records/0").asObject().put("definition", PackedValue.pack(7).bytes());
    snapshot.put("catalog", MessageCodec.encodeVersioned(catalogBytes[0], catalog));
    ManualLoop loop = new ManualLoop();
    List<byte[]> appended = new ArrayList<>();
    RegistryNode node = createNode(loop, (entry, _) -> appended.add(entry));
    StoreClock.sendReading(node, loop);
    node.decodeSnapshot(MessageCodec.encodeVersioned(recorded[0], snapshot)).run();

    assertThatThrownBy(() -> node.onLeaderChanged(ADDRESS)).isInstanceOf(JacksonException.class);

    loop.runForMillis(100);
    assertThat(appended).isEmpty();
  }

  @Test
  void jarsAreThoseOfTheArchiveOrOfTheOption(@TempDir Path directory) throws IOException {
    Path jar = directory.resolve("genlock/lib/genlock-registry.jar");
    assertThatThrownBy(() -> PreviousRelease.findDirectory(null, jar))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining("--previous-release DIRECTORY");

    for (String name : List.of("genlock/previous-release", "unpacked")) {
      Files.createFile(
          Files.createDirectories(directory.resolve(name + "/lib"))
              .resolve("genlock-registry-0.3.0.jar"));
    }

    assertThat(PreviousRelease.findDirectory(null, jar))
        .isEqualTo(directory.resolve("genlock/previous-release"));
    assertThat(PreviousRelease.findDirectory(directory + "/unpacked", jar))
        .isEqualTo(directory.resolve("unpacked"));
    assertThatThrownBy(() -> PreviousRelease.findDirectory(directory + "/absent", jar))
        .hasMessageContaining("absent");
  }

  private static RegistryNode convertSnapshot(RecordedLog log) {
    RegistryNode node = createNode();
    node.decodeSnapshot(log.lastSnapshot()).run();
    node.apply(MARKER);
    return node;
  }

  private static void applySteps(RegistryNode node, List<RecordedLog.Step> steps) {
    steps.forEach(step -> node.apply(step.entry()));
  }

  private static RegistryNode createNode() {
    return createNode(new ManualLoop(), (_, _) -> {});
  }

  private static RegistryNode createNode(ManualLoop loop, ConsensusLog log) {
    return new RegistryNode(
        new RegistryNodeSettings(ADDRESS, List.of(ADDRESS)),
        loop,
        null, // A single registry node opens no connections.
        log,
        ReplicatedCatalog::new);
  }
}
