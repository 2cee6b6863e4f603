package dev.genlock.harness.verify;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.launcher.cluster.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs rounds of faults: first each fault and each cluster change alone, then random overlapping
 * faults, most in the middle of a change, until the duration has passed. After each round the
 * cluster must regain all its replicas with no operator.
 */
final class FaultSchedule {
  private static final int MAX_OVERLAP_COUNT = 3;
  private static final double CHANGE_PROBABILITY = 0.75;
  private static final long MIN_FAULT_MILLIS = 300;

  /** Makes a fault that is injected alone outlast an epoch lease. */
  private static final long MIN_SINGLE_FAULT_MILLIS = 3500;

  private static final long MAX_OVERLAP_DELAY_MILLIS = 2500;
  private static final Duration ROUND_GAP = Duration.ofSeconds(1);

  /** Outlasts the clients' back-off, and the registry's wait before it moves replicas back. */
  private static final Duration REBALANCE_DELAY = Duration.ofSeconds(8);

  /** A registry node notices a full disk only at the end of its preallocated log segment. */
  private static final Duration FULL_DISK_TIMEOUT = Duration.ofMinutes(10);

  private final TestBed testBed;
  private final FaultInjector injector;
  private final ClusterChanger changer;
  private final RandomGenerator random;
  private final LongSupplier clock;
  private final Duration maxFaultDuration;
  private final Consumer<String> progress;
  private final List<Round> rounds = new ArrayList<>();

  /**
   * One round, until the cluster had recovered. It includes the gap before its first fault, because
   * that fault can fail the calls in flight.
   *
   * @param mustServeReads whether reads are promised to continue
   * @param loggedErrors why targets said that they stopped serving
   */
  record Round(
      List<String> faults,
      long startNanos,
      long endNanos,
      boolean mustServeReads,
      List<String> loggedErrors) {}

  FaultSchedule(
      TestBed testBed,
      FaultInjector injector,
      ClusterChanger changer,
      RandomGenerator random,
      LongSupplier clock,
      Duration maxFaultDuration,
      Consumer<String> progress) {
    this.testBed = testBed;
    this.injector = injector;
    this.changer = changer;
    this.random = random;
    this.clock = clock;
    this.maxFaultDuration = maxFaultDuration;
    this.progress = progress;
  }

  List<Round> getRounds() {
    return rounds;
  }

  void run(List<Fault> faults, List<ClusterChange> changes, Duration duration) {
    long endNanos = clock.getAsLong() + duration.toNanos();
    List<Fault> shuffled = new ArrayList<>(faults);
    Collections.shuffle(shuffled, random);
    shuffled.forEach(fault -> runRound(List.of(fault), null, true));
    changes.forEach(change -> runRound(List.of(), change, true));
    while (!faults.isEmpty() && clock.getAsLong() < endNanos) {
      List<Fault> overlapping = new ArrayList<>();
      for (int i = 0; i < MAX_OVERLAP_COUNT; i++) {
        Fault fault = injector.pickElement(faults);
        if (overlapping.stream().allMatch(fault::mayOverlap)) {
          overlapping.add(fault);
        }
      }
      ClusterChange change =
          changes.isEmpty() || random.nextDouble() >= CHANGE_PROBABILITY
              ? null
              : injector.pickElement(changes);
      runRound(
          overlapping,
          change != null && overlapping.stream().allMatch(change::mayOverlap) ? change : null,
          false);
    }
  }

  private void runRound(List<Fault> faults, @Nullable ClusterChange change, boolean firstPass) {
    long minFaultMillis = firstPass ? MIN_SINGLE_FAULT_MILLIS : MIN_FAULT_MILLIS;
    String leaderId = waitForLeader();
    long startNanos = rounds.isEmpty() ? clock.getAsLong() : rounds.getLast().endNanos();
    Map<String, Long> logSizesByTarget = new LinkedHashMap<>();
    List<String> descriptions = new ArrayList<>();
    List<Runnable> undos = new ArrayList<>();
    try {
      ClusterChanger.Progress started = new ClusterChanger.Progress("", List.of(), () -> {});
      if (change != null) {
        started = changer.startChange(change);
        reportStep(descriptions, change + ": " + started.description());
      }
      for (Fault fault : faults) {
        String target = pickTarget(fault, leaderId, started.nodeIds());
        if (logSizesByTarget.putIfAbsent(target, testBed.getLogFile(target).toFile().length())
            != null) {
          continue;
        }
        waitBetweenSteps(undos.isEmpty());
        FaultInjector.Injection injection = injector.inject(fault, target);
        undos.add(injection.undo());
        reportStep(descriptions, fault + ": " + injection.description());
        if (firstPass && (fault == Fault.FULL_STORE_DISK || fault == Fault.FULL_REGISTRY_DISK)) {
          waitForLoggedError(target, Objects.requireNonNull(logSizesByTarget.get(target)));
        }
      }
      Polling.waitFor(
          Duration.ofMillis(
              random.nextLong(
                  minFaultMillis, Math.max(minFaultMillis, maxFaultDuration.toMillis()) + 1)));
      Collections.shuffle(undos, random);
      for (int i = 0; i < undos.size(); i++) {
        waitBetweenSteps(i == 0);
        undos.get(i).run();
      }
      testBed.waitUntilHealthy(null);
      if (change != null) {
        started.finish().run();
        testBed.waitUntilHealthy(null);
      }
      if (firstPass) {
        Polling.waitFor(REBALANCE_DELAY);
        changer.waitForMoves();
      }
    } finally {
      List<String> loggedErrors = new ArrayList<>();
      logSizesByTarget.forEach(
          (target, size) -> findLoggedError(target, size).ifPresent(loggedErrors::add));
      boolean mustServeReads = firstPass && faults.stream().allMatch(Fault::keepsReadsAvailable);
      rounds.add(
          new Round(descriptions, startNanos, clock.getAsLong(), mustServeReads, loggedErrors));
    }
    Polling.waitFor(ROUND_GAP);
  }

  private void reportStep(List<String> descriptions, String description) {
    descriptions.add(description);
    progress.accept(Instant.EPOCH.plusMillis(clock.getAsLong() / 1_000_000) + " " + description);
  }

  private void waitForLoggedError(String nodeId, long startOffset) {
    if (!Polling.waitUntil(
        FULL_DISK_TIMEOUT, () -> findLoggedError(nodeId, startOffset).isPresent())) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "%s did not report its full disk within %d s"
              .formatted(nodeId, FULL_DISK_TIMEOUT.toSeconds()));
    }
  }

  private void waitBetweenSteps(boolean isFirstStep) {
    if (!isFirstStep) {
      Polling.waitFor(Duration.ofMillis(random.nextLong(MAX_OVERLAP_DELAY_MILLIS)));
    }
  }

  private String waitForLeader() {
    List<String> leaderIds = new ArrayList<>();
    if (!Polling.waitUntil(
        TestBed.RECOVERY_TIMEOUT,
        () -> testBed.getHealth().findRegistryLeader().map(leaderIds::add).isPresent())) {
      throw new GenlockException(ErrorCode.UNAVAILABLE, "the registry has no leader");
    }
    return leaderIds.getFirst();
  }

  private String pickTarget(Fault fault, String leaderId, List<String> changingIds) {
    return injector.pickElement(
        switch (fault.getTarget()) {
          case STORE ->
              !changingIds.isEmpty() && random.nextBoolean()
                  ? changingIds
                  : testBed.listNodeIds(NodeRole.STORE);
          case REGISTRY -> testBed.listNodeIds(NodeRole.REGISTRY);
          case REGISTRY_LEADER -> List.of(leaderId);
          case GATEWAY -> testBed.listNodeIds(NodeRole.GATEWAY);
          case CLIENT -> List.of(TestBed.CLIENT_ID);
          case ANY -> testBed.listProcessIds();
        });
  }

  private Optional<String> findLoggedError(String processId, long startOffset) {
    try (InputStream log = Files.newInputStream(testBed.getLogFile(processId))) {
      log.skipNBytes(startOffset);
      return new String(log.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.contains("stopped serving"))
          .findFirst()
          .map(line -> processId + ": " + line.substring(line.indexOf("stopped serving")));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
