package dev.genlock.harness.verify;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.fault.Commands;
import dev.genlock.harness.history.Operation;
import dev.genlock.launcher.cluster.Directories;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.launcher.cluster.Polling;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Applies faults to the processes of a {@link TestBed}, from outside them. */
final class FaultInjector {
  private static final Duration PROMOTION_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final long MAX_PROMOTION_DELAY_NANOS = 10_000_000;
  private static final long[] CLOCK_STEP_SECONDS = {-86_400, -3600, -60, -2, 2, 60, 3600, 86_400};

  private final TestBed testBed;
  private final LocalCluster cluster;
  private final RandomGenerator random;
  private final DiskFaultInjector disks;
  private volatile CompletableFuture<Boolean> nextPromotion = new CompletableFuture<>();

  /**
   * A fault in force.
   *
   * @param description names the processes that it affects
   * @param undo ends it, and starts the processes that it killed
   */
  record Injection(String description, Runnable undo) {}

  FaultInjector(TestBed testBed, RandomGenerator random) {
    this.testBed = testBed;
    this.cluster = testBed.getCluster();
    this.random = random;
    disks = new DiskFaultInjector(testBed, random);
  }

  /** The operator promotes each manifest as soon as it has created it. */
  void observeOperatorCall(Operation operation) {
    if (operation.succeeded()
        && operation.call() instanceof Operation.Admin admin
        && admin.request() instanceof AdminRequest.CreateManifest) {
      nextPromotion.complete(true);
    }
  }

  Injection inject(Fault fault, String target) {
    return switch (fault) {
      case KILL_STORE, KILL_REGISTRY_LEADER, KILL_GATEWAY -> killNode(target);
      case LOSE_STORE -> {
        Injection injection = killNode(target);
        testBed.waitUntilHealthy(target);
        yield injection;
      }
      case KILL_LEADER_IN_PROMOTION -> killInPromotion(target);
      case KILL_ALL -> killAllNodes("all nodes");
      case KILL_ALL_WIPE_DISK -> {
        Injection injection = killAllNodes(target);
        Directories.deleteContents(getDataDirectory(target));
        yield injection;
      }
      case KILL_ALL_OLD_DISKS -> {
        String registry = pickElement(testBed.listNodeIds(NodeRole.REGISTRY));
        List<Runnable> restores = List.of(copyDisk(target), copyDisk(registry));
        Polling.waitFor(Duration.ofMillis(random.nextLong(2000, 6000)));
        Injection injection = killAllNodes(target + " and " + registry);
        restores.forEach(Runnable::run);
        yield injection;
      }
      case PAUSE_STORE, PAUSE_REGISTRY_LEADER, PAUSE_CLIENT, PAUSE_GATEWAY -> pauseProcess(target);
      case ISOLATE_STORE, ISOLATE_REGISTRY_LEADER ->
          partition(List.of(target), listOthers(List.of(target)), true);
      case PARTITION -> {
        List<String> side = pickSubset(testBed.listProcessIds());
        yield partition(side, listOthers(side), true);
      }
      case ONE_WAY_PARTITION -> {
        List<String> side = pickSubset(testBed.listProcessIds());
        yield partition(side, pickSubset(listOthers(side)), false);
      }
      case WIPE_STORE_DISK, WIPE_REGISTRY_DISK -> {
        Injection injection = killNode(target);
        Directories.deleteContents(getDataDirectory(target));
        yield injection;
      }
      case OLD_STORE_DISK, OLD_REGISTRY_DISK -> {
        Runnable restore = copyDisk(target);
        yield new Injection(
            target,
            () -> {
              cluster.killNode(target);
              restore.run();
              cluster.launchNode(target);
            });
      }
      case CORRUPT_STORE_FILE, CORRUPT_REGISTRY_FILE -> {
        Injection injection = killNode(target);
        yield new Injection(corruptFile(getDataDirectory(target)), injection.undo());
      }
      case FULL_STORE_DISK, FULL_REGISTRY_DISK ->
          new Injection(target, testBed.getNamespaces().fillDisk(getDataDirectory(target)));
      case TEAR_STORE_WRITES, TEAR_REGISTRY_WRITES ->
          disks.tearWrites(List.of(cluster.getNode(target)));
      case TEAR_ALL_WRITES -> disks.tearWrites(listNodesWithDisks());
      case FAIL_STORE_SYNC, FAIL_REGISTRY_SYNC -> disks.failSyncs(List.of(cluster.getNode(target)));
      case FAIL_ALL_SYNCS -> disks.failSyncs(listNodesWithDisks());
      case CLOCK_STEP -> {
        long offsetSeconds = CLOCK_STEP_SECONDS[random.nextInt(CLOCK_STEP_SECONDS.length)];
        testBed.getClocks().setOffset(target, offsetSeconds);
        yield new Injection(
            "%s by %+d s".formatted(target, offsetSeconds),
            () -> testBed.getClocks().setOffset(target, 0));
      }
      case KILL_ZONE -> killNodes(listZone(target));
      case KILL_REGISTRY -> killNodes(testBed.listNodeIds(NodeRole.REGISTRY));
      case PAUSE_REGISTRY -> {
        List<String> nodeIds = testBed.listNodeIds(NodeRole.REGISTRY);
        List<Injection> pauses = nodeIds.stream().map(this::pauseProcess).toList();
        yield new Injection(nodeIds.toString(), () -> pauses.forEach(pause -> pause.undo().run()));
      }
      case ISOLATE_REGISTRY -> {
        List<String> nodeIds = testBed.listNodeIds(NodeRole.REGISTRY);
        yield partition(nodeIds, listOthers(nodeIds), true);
      }
      case ISOLATE_ZONE -> partition(listZone(target), listOthers(listZone(target)), true);
      case ROLLING_RESTART -> restartInTurn();
    };
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private Injection killNode(String nodeId) {
    cluster.killNode(nodeId);
    return new Injection(nodeId, () -> cluster.launchNode(nodeId));
  }

  private Injection killNodes(List<String> nodeIds) {
    nodeIds.forEach(nodeId -> getProcess(nodeId).destroyForcibly());
    nodeIds.forEach(cluster::killNode);
    return new Injection(nodeIds.toString(), () -> nodeIds.forEach(cluster::launchNode));
  }

  private Injection killAllNodes(String description) {
    cluster.killAllNodes();
    return new Injection(
        description, () -> testBed.listMembers().forEach(node -> cluster.launchNode(node.getId())));
  }

  private Injection restartInTurn() {
    List<String> nodeIds = new ArrayList<>(testBed.listNodeIds(NodeRole.STORE));
    nodeIds.addAll(testBed.listNodeIds(NodeRole.REGISTRY));
    Collections.shuffle(nodeIds, random);
    for (String nodeId : nodeIds) {
      ProcessHandle process = getProcess(nodeId);
      process.destroy();
      if (!Polling.waitUntil(STOP_TIMEOUT, () -> !process.isAlive())) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "%s did not exit within %d s of SIGTERM".formatted(nodeId, STOP_TIMEOUT.toSeconds()));
      }
      cluster.launchNode(nodeId);
      testBed.waitUntilHealthy(null);
    }
    return new Injection(nodeIds.toString(), () -> {});
  }

  private List<LocalNode> listNodesWithDisks() {
    return testBed.listMembers().stream().filter(node -> node.role() != NodeRole.GATEWAY).toList();
  }

  private List<String> listZone(String nodeId) {
    String zone = cluster.getNode(nodeId).getZone();
    return listNodesWithDisks().stream()
        .filter(node -> node.getZone().equals(zone))
        .map(LocalNode::getId)
        .toList();
  }

  private Injection killInPromotion(String leaderId) {
    ProcessHandle leader = getProcess(leaderId);
    long delayNanos = random.nextLong(MAX_PROMOTION_DELAY_NANOS);
    CompletableFuture<Boolean> promotion = new CompletableFuture<>();
    nextPromotion = promotion;
    if (!promotion
        .completeOnTimeout(false, PROMOTION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join()) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the operator began no promotion within " + PROMOTION_TIMEOUT.toSeconds() + " s");
    }
    LockSupport.parkNanos(delayNanos);
    leader.destroyForcibly();
    return killNode(leaderId);
  }

  private Injection pauseProcess(String processId) {
    return new Injection(processId, Commands.pauseProcess(getProcess(processId)));
  }

  private Injection partition(List<String> senders, List<String> receivers, boolean twoWay) {
    List<Runnable> repairActions =
        new ArrayList<>(List.of(testBed.getNamespaces().dropPackets(senders, receivers)));
    if (twoWay) {
      repairActions.add(testBed.getNamespaces().dropPackets(receivers, senders));
    }
    return new Injection(
        senders + (twoWay ? " and " : " to ") + receivers,
        () -> repairActions.forEach(Runnable::run));
  }

  /** Copies a node's disk at one instant. The result puts the copy back once the node is dead. */
  private Runnable copyDisk(String nodeId) {
    Path directory = getDataDirectory(nodeId);
    Path copy = directory.resolveSibling(nodeId + ".old");
    Injection pause = pauseProcess(nodeId);
    Directories.copyContents(directory, copy);
    pause.undo().run();
    return () -> {
      Directories.deleteContents(directory);
      Directories.copyContents(copy, directory);
      Directories.deleteTree(copy);
    };
  }

  /** Flips one bit of a random file in use, in a byte that is not preallocated space. */
  private String corruptFile(Path directory) {
    List<Path> files = new ArrayList<>(Directories.listTree(directory));
    files.removeIf(
        file -> !Files.isRegularFile(file) || file.getFileName().toString().endsWith("lock"));
    files.removeIf(file -> directory.relativize(file).toString().startsWith("quarantine-"));
    Collections.shuffle(files, random);
    try {
      for (Path file : files) {
        byte[] contents = Files.readAllBytes(file);
        int length = contents.length;
        while (length > 0 && contents[length - 1] == 0) {
          length--;
        }
        if (length > 0) {
          int offset = random.nextInt(length);
          contents[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
          Files.write(file, contents);
          return "%s at byte %d of %d"
              .formatted(cluster.getDirectory().relativize(file), offset, length);
        }
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    throw new IllegalStateException(directory + " holds no data");
  }

  /** Returns at least one of {@code processIds}, and at most half of them if there are several. */
  private List<String> pickSubset(List<String> processIds) {
    List<String> shuffled = new ArrayList<>(processIds);
    Collections.shuffle(shuffled, random);
    return shuffled.stream()
        .limit(1 + random.nextInt(Math.max(1, shuffled.size() / 2)))
        .sorted()
        .toList();
  }

  private List<String> listOthers(List<String> processIds) {
    return testBed.listProcessIds().stream().filter(id -> !processIds.contains(id)).toList();
  }

  private Path getDataDirectory(String nodeId) {
    return cluster.getNode(nodeId).getDataDirectory();
  }

  private ProcessHandle getProcess(String processId) {
    return testBed
        .findProcess(processId)
        .orElseThrow(
            () ->
                new GenlockException(
                    ErrorCode.UNAVAILABLE,
                    processId + " exited; see " + testBed.getLogFile(processId)));
  }
}
