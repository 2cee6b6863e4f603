package dev.genlock.registry.state;

import static dev.genlock.core.image.ClusterVersion.RELEASE_0_3;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.machine.Command.Execute;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.membership.ProcessRef;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Replays the logs of earlier releases. A failure means that a rule or a format of the state
 * machine changed without a branch on the cluster version. Never record a log again to pass.
 */
class LogReplayTest {
  private static final CBORMapper MAPPER = new CBORMapper();

  static List<RecordedLog> readLogsOfRelease2() throws IOException {
    return RecordedLog.readLogs("0.2.0", "0.2.0-rules");
  }

  @Test
  void logsOfRelease1HaveTheirRecordedOutcomes() throws IOException {
    for (RecordedLog log : RecordedLog.readLogs("0.1.0", "0.1.0-rules")) {
      ReplayingNode node = new ReplayingNode();
      log.steps().forEach(step -> replayStep(log, node, step));

      ReplayingNode expected = new ReplayingNode();
      expected.restoreSnapshot(log.lastSnapshot());
      assertThat(node.getImage()).as(log.name()).isEqualTo(expected.getImage());
      CatalogState state = node.getCatalogState();
      CatalogState expectedState = expected.getCatalogState();
      assertThat(state.progress()).as(log.name()).isEqualTo(expectedState.progress());
      assertThat(state.manifests()).usingRecursiveComparison().isEqualTo(expectedState.manifests());
      assertThat(state.routeHistories()).as(log.name()).isEqualTo(expectedState.routeHistories());

      node.applyEntry(new LogEntry(0, 0, 0, new Command.Initialize("", 3, RELEASE_0_3)));
      assertThat(node.getImage().clusterVersion()).isEqualTo(RELEASE_0_3);
      assertThat(node.getImage().deployments())
          .usingRecursiveComparison()
          .ignoringFieldsMatchingRegexes(".*featureMasks")
          .isEqualTo(expected.getImage().deployments());
      assertThat(node.getImage().deployments().values())
          .flatMap(Deployment::routes)
          .allMatch(route -> route.featureMasks() != null);
      for (ViewGeneration view : node.getImage().views().values()) {
        assertThat(view.definition().source())
            .isEqualTo(node.getImage().sources().get(view.sourceId()).definition());
      }
      assertThat(node.getCatalogState().progress().values())
          .allMatch(progress -> progress.deliveries() != null);
    }
  }

  /** Release 0.2.0 has served these generations with the step limit. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void viewsOfRelease1HaveUnlimitedStepsUnlessRelease2UpgradedThem(int version) throws IOException {
    ReplayingNode node = new ReplayingNode();
    node.restoreSnapshot(RecordedLog.readLogs("0.1.0").getFirst().lastSnapshot());

    node.applyEntry(new LogEntry(0, 0, 0, new Command.Initialize("", 3, version)));
    node.applyEntry(new LogEntry(0, 0, 0, new Command.Initialize("", 3, RELEASE_0_3)));
    ReplayingNode restarted = new ReplayingNode();
    restarted.restoreSnapshot(node.takeSnapshot());

    assertThat(restarted.getImage().views().values())
        .extracting(ViewGeneration::hasRelease1Limits)
        .containsOnly(version == RELEASE_0_3);
  }

  /** A node that loaded a snapshot of release 0.1.0 has no epoch for the same recovery. */
  @Test
  void recoveryByRelease1HasNoForcedRecoveryEpoch() throws IOException {
    ReplayingNode node = new ReplayingNode();
    node.restoreSnapshot(RecordedLog.readLogs("0.1.0").getFirst().lastSnapshot());
    Roster roster = node.getImage().rosters().values().iterator().next();
    NodeInfo replaced = node.getImage().nodes().get(roster.target().voters().getFirst());
    List<ProcessRef> processes =
        node.getImage().nodes().values().stream()
            .map(info -> new ProcessRef(info.id(), info.incarnation()))
            .toList();
    var registration =
        new NodeMessage.Register(
            replaced.id(),
            Long.MAX_VALUE,
            null,
            "new disk",
            replaced.zone(),
            replaced.clientAddress(),
            replaced.peerAddress(),
            1,
            null);
    var recovery =
        new dev.genlock.registry.catalog.machine.Command(
            1,
            AdminOptions.DEFAULT,
            "",
            0,
            Evidence.createEmpty(Long.MAX_VALUE),
            new Execute(new AdminRequest.RecoverShard(roster.shardId())),
            0);

    for (Command command :
        List.of(
            new Command.SetLiveness(processes, List.of()),
            new Command.RegisterNodes(List.of(registration)),
            new Command.CatalogCommand(recovery.encode()))) {
      assertThat(node.applyEntry(new LogEntry(0, 0, 0, command)).failure()).isNull();
    }

    Roster recovered = node.getImage().rosters().get(roster.shardId());
    assertThat(recovered.durable()).containsExactly(replaced.id());
    assertThat(recovered.forcedRecoveryEpoch()).isZero();
  }

  /** Release 0.2.0 gave some entries other outcomes, and its own entries depend on those. */
  @Test
  void logsOfRelease1ThatRelease2HasContinuedHaveTheStateOfRelease2() throws IOException {
    for (RecordedLog log : RecordedLog.readLogs("0.1.0-continued-by-0.2.0")) {
      ReplayingNode node = new ReplayingNode();
      log.steps().forEach(step -> node.applyEntry(LogEntry.decode(step.entry())));

      assertThat(formatSnapshot(node.takeSnapshot()))
          .as(log.name())
          .isEqualTo(formatSnapshot(log.lastSnapshot()));
    }
  }

  /** Voters of both releases apply one log and exchange snapshots until the version is raised. */
  @ParameterizedTest
  @MethodSource("readLogsOfRelease2")
  void logOfRelease2HasItsRecordedOutcomesAndSnapshots(RecordedLog log) {
    ReplayingNode node = new ReplayingNode();
    String firstDifference = null;
    for (RecordedLog.Step step : log.steps()) {
      replayStep(log, node, step);
      CRC32 checksum = new CRC32();
      checksum.update(node.takeSnapshot());
      if (firstDifference == null && (int) checksum.getValue() != step.snapshotChecksum()) {
        firstDifference = describeStep(log, step);
      }
    }

    assertThat(formatSnapshot(node.takeSnapshot()))
        .as("the last snapshot; the first that differs follows %s", firstDifference)
        .isEqualTo(formatSnapshot(log.lastSnapshot()));
    assertThat(firstDifference).as("the entry before the first snapshot that differs").isNull();
  }

  @ParameterizedTest
  @MethodSource("readLogsOfRelease2")
  void entriesAndSnapshotsOfRelease2AreEncodedToTheSameBytes(RecordedLog log) {
    for (RecordedLog.Step step : log.steps()) {
      LogEntry entry = LogEntry.decode(step.entry());
      assertSameEncoding(entry.encode(), step.entry());
      if (entry.command() instanceof Command.CatalogCommand(byte[] command)) {
        assertSameEncoding(
            dev.genlock.registry.catalog.machine.Command.decode(command).encode(), command);
      }
    }
    ReplayingNode node = new ReplayingNode();
    node.restoreSnapshot(log.lastSnapshot());
    assertThat(formatSnapshot(node.takeSnapshot())).isEqualTo(formatSnapshot(log.lastSnapshot()));
  }

  private static void replayStep(RecordedLog log, ReplayingNode node, RecordedLog.Step step) {
    RegistryState.Outcome outcome = node.applyEntry(LogEntry.decode(step.entry()));
    assertThat(outcome.failure() == null ? null : outcome.failure().getCode().name())
        .as(() -> "the refusal (%s) of %s".formatted(outcome.failure(), describeStep(log, step)))
        .isEqualTo(step.refusalCode());
    assertThat(node.getImage().epoch())
        .as(() -> "the epoch after " + describeStep(log, step))
        .isEqualTo(step.epoch());
  }

  private static void assertSameEncoding(byte[] actual, byte[] expected) {
    assertThat(actual)
        .withFailMessage(() -> decodeTree(expected) + " is encoded as " + decodeTree(actual))
        .isEqualTo(expected);
  }

  private static String describeStep(RecordedLog log, RecordedLog.Step step) {
    byte[] bytes =
        LogEntry.decode(step.entry()).command() instanceof Command.CatalogCommand(byte[] command)
            ? command
            : step.entry();
    return "entry %d of %s: %s".formatted(log.steps().indexOf(step), log, decodeTree(bytes));
  }

  private static String formatSnapshot(byte[] snapshot) {
    ObjectNode tree = decodeTree(snapshot);
    tree.set("catalog", decodeTree(tree.get("catalog").binaryValue()));
    return tree.toString();
  }

  private static ObjectNode decodeTree(byte[] versioned) {
    return (ObjectNode) MAPPER.readTree(versioned, 1, versioned.length - 1);
  }
}
