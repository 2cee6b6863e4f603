package dev.genlock.harness.verify;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.verify.DiskFaults.State;
import dev.genlock.harness.verify.FaultInjector.Injection;
import dev.genlock.launcher.cluster.Directories;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.launcher.cluster.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Tears the writes and fails the syncs of store and registry nodes. */
final class DiskFaultInjector {
  /** A node without shards, or one that another fault has cut off, may write nothing. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  private static final double LOG_TEAR_PROBABILITY = 0.75;
  private static final int MAX_TORN_FILE_BYTES = 8192;

  private final TestBed testBed;
  private final LocalCluster cluster;
  private final RandomGenerator random;

  DiskFaultInjector(TestBed testBed, RandomGenerator random) {
    this.testBed = testBed;
    this.cluster = testBed.getCluster();
    this.random = random;
  }

  /**
   * Kills the nodes inside a write to their log or its bounds, and adds a torn write of each kind
   * of file that is written too rarely to wait for. The first write of their recovery is torn too.
   */
  Injection tearWrites(List<LocalNode> nodes) {
    boolean inLog = random.nextDouble() < LOG_TEAR_PROBABILITY;
    List<String> tornIds =
        killInWrite(
            nodes,
            node -> inLog ? getLogPattern(node) : getPattern(node, "*/bounds"),
            WRITE_TIMEOUT,
            () -> {});
    nodes.forEach(this::addTornFiles);
    Runnable launch = () -> nodes.forEach(node -> cluster.launchNode(node.getId()));
    return new Injection(
        "%s, in the %s of %s".formatted(listIds(nodes), inLog ? "log" : "bounds", tornIds),
        () -> {
          killInWrite(nodes, node -> getPattern(node, "*"), TestBed.RECOVERY_TIMEOUT, launch);
          launch.run();
        });
  }

  /**
   * Fails one sync of each node's log, and in half of the cases then restarts the processes. Each
   * node must write the data of that sync again by itself.
   */
  Injection failSyncs(List<LocalNode> nodes) {
    DiskFaults faults = testBed.getDiskFaults();
    nodes.forEach(node -> faults.armSyncFailure(node.getId(), getLogPattern(node)));
    Polling.waitUntil(WRITE_TIMEOUT, () -> findFailedIds(nodes).size() == nodes.size());
    List<String> failedIds = findFailedIds(nodes);
    listIds(nodes).stream().filter(id -> !failedIds.contains(id)).forEach(faults::disarmFault);
    boolean restarted = random.nextBoolean();
    if (restarted) {
      failedIds.forEach(cluster::killNode);
      failedIds.forEach(cluster::launchNode);
    }
    return new Injection(
        failedIds + (restarted ? ", then killed" : ""),
        () -> failedIds.forEach(this::waitUntilRewritten));
  }

  private List<String> findFailedIds(List<LocalNode> nodes) {
    return findIds(nodes, State.SYNC_FAILED, State.REWRITTEN);
  }

  private void waitUntilRewritten(String nodeId) {
    DiskFaults faults = testBed.getDiskFaults();
    if (!Polling.waitUntil(
        TestBed.RECOVERY_TIMEOUT, () -> faults.getState(nodeId) == State.REWRITTEN)) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "%s did not write the data of its failed sync again; see %s"
              .formatted(nodeId, testBed.getLogFile(nodeId)));
    }
    faults.disarmFault(nodeId);
  }

  /** Returns the nodes that began a matching write within {@code timeout} after {@code start}. */
  private List<String> killInWrite(
      List<LocalNode> nodes,
      Function<LocalNode, String> getPattern,
      Duration timeout,
      Runnable start) {
    DiskFaults faults = testBed.getDiskFaults();
    nodes.forEach(node -> faults.armTear(node.getId(), getPattern.apply(node), random));
    start.run();
    Polling.waitUntil(timeout, () -> findIds(nodes, State.TORN).size() == nodes.size());
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    listIds(nodes).forEach(cluster::killNode);
    List<String> tornIds = findIds(nodes, State.TORN);
    listIds(nodes).forEach(faults::disarmFault);
    return tornIds;
  }

  private void addTornFiles(LocalNode node) {
    List<Path> files = new ArrayList<>();
    Path directory = node.getDataDirectory();
    Path data = directory.resolve("data");
    if (Files.isDirectory(data)) {
      files.add(data.resolve("identity.tmp"));
      files.add(data.resolve("layout.tmp"));
      files.add(directory.resolve("archives/1.rows"));
      files.add(data.resolve("00000000ffffffff.checkpoint"));
      files.add(data.resolve("0000000000000001.rows"));
      files.add(data.resolve("7fffffffffffffff.spare"));
    } else if (node.role() == NodeRole.REGISTRY) {
      files.add(directory.resolve("identity.tmp"));
      for (Path path : Directories.listTree(directory.resolve("raft"))) {
        if (path.endsWith("current")) {
          files.add(path.resolve("raft-meta.tmp"));
          files.add(path.resolve("raft-meta.conf.tmp"));
          files.add(path.resolveSibling("bounds.tmp"));
          files.add(path.resolveSibling("sm/snapshot.1_999999.tmp"));
          files.add(path.resolveSibling("sm/snapshot.1_999999.md5.tmp"));
          files.add(path.resolveSibling("tmp/snapshot-1/snapshot.1_999999"));
        } else if (path.toString().endsWith(".md5")) {
          files.add(path);
        }
      }
    }
    files.forEach(this::writeTornFile);
  }

  /** Writes some bytes, followed by the zeros of blocks that were allocated but not saved. */
  private void writeTornFile(Path file) {
    byte[] prefix = new byte[random.nextInt(MAX_TORN_FILE_BYTES)];
    random.nextBytes(prefix);
    try {
      Files.createDirectories(file.getParent());
      Files.write(file, Arrays.copyOf(prefix, random.nextInt(MAX_TORN_FILE_BYTES)));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private List<String> findIds(List<LocalNode> nodes, State... states) {
    return listIds(nodes).stream()
        .filter(id -> List.of(states).contains(testBed.getDiskFaults().getState(id)))
        .toList();
  }

  private static List<String> listIds(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::getId).toList();
  }

  private static String getLogPattern(LocalNode node) {
    return getPattern(node, node.role() == NodeRole.STORE ? "data/*.log" : "raft/*/log_*");
  }

  /** The kernel reports real paths, so the pattern holds only the end of the data directory. */
  private static String getPattern(LocalNode node, String relativePattern) {
    return "*/" + node.getDataDirectory().getFileName() + "/" + relativePattern;
  }
}
