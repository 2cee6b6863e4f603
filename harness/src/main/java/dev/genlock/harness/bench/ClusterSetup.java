package dev.genlock.harness.bench;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.breakdown.Phase;
import dev.genlock.harness.workload.EventWorkload;
import dev.genlock.harness.workload.Oracle;
import dev.genlock.harness.workload.RowEncoder;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.KeyspacesReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Brings a cluster to a workload's initial state: generation 1 of every view is loaded, sealed and
 * READY, and every deployment is promoted to a manifest of those. It can be run again.
 */
public final class ClusterSetup {
  private static final int VIEWS_PER_APPLY = 100;
  private static final int MAX_LOAD_THREAD_COUNT = 16;

  /** Of each thread. A write to a delayed keyspace takes 0.6 s, whatever its size. */
  private static final int MAX_PENDING_BLOCK_COUNT = 6;

  private static final Duration LAYOUT_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration LAYOUT_TIMEOUT = Duration.ofMinutes(3);

  private ClusterSetup() {}

  /** Prepares a running cluster with its own layout, and returns the phases of that. */
  public static List<Phase> run(
      Workload workload,
      List<Address> addresses,
      ClientOptions baseOptions,
      Consumer<String> progress) {
    return run(workload, addresses, baseOptions, 0, Keyspace.Pin.NONE, progress);
  }

  /**
   * Prepares a cluster that may still be starting.
   *
   * @param storeCount the store nodes to wait for, or 0
   * @param pin the layout of every keyspace, which is applied before the load, when it copies no
   *     row
   */
  public static List<Phase> run(
      Workload workload,
      List<Address> addresses,
      ClientOptions baseOptions,
      int storeCount,
      Keyspace.Pin pin,
      Consumer<String> progress) {
    long startNanos = System.nanoTime();
    List<Phase> phases = new ArrayList<>();
    ClientOptions options =
        baseOptions
            .withRequestTimeout(Duration.ofMinutes(2))
            .withWriteTimeout(Duration.ofMinutes(2));
    try (GenlockClient client = GenlockClient.connect(addresses, options)) {
      AdminCalls admin = new AdminCalls(client);
      StoreWatcher watcher = new StoreWatcher(admin);
      if (storeCount > 0) {
        phases.add(watcher.waitForStores(storeCount, startNanos));
      }
      List<WorkloadView> views = workload.getViews();
      progress.accept("Registering %d sources and views".formatted(views.size()));
      for (int from = 0; from < views.size(); from += VIEWS_PER_APPLY) {
        int to = Math.min(views.size(), from + VIEWS_PER_APPLY);
        admin.applyGenerations(mapToGeneration(views.subList(from, to), 1));
      }
      List<SourceGeneration> sources = admin.getSources(views);

      if (!pin.equals(Keyspace.Pin.NONE)) {
        pinKeyspaces(admin, sources, pin, progress);
      }
      Supplier<InitialRows.Sink> openSink =
          () ->
              new LoadSink(GenlockClient.connect(addresses, options), sources, new ArrayDeque<>());
      phases.add(
          watcher.watchLoad(
              CompletableFuture.runAsync(
                  () -> loadViews(views, client, openSink, progress),
                  task -> Thread.ofPlatform().name("bench-load").daemon().start(task))));
      EventWorkload events = workload.findEvents();
      if (events != null) {
        EventSetup.prepareViews(events, client, progress);
      }

      List<WorkloadDeployment> deployments = workload.getDeployments();
      progress.accept("Promoting %d deployments".formatted(deployments.size()));
      admin.promote(deployments, admin.createManifests(deployments, (deployment, view) -> 1));

      List<WorkloadView> streaming = views.stream().filter(WorkloadView::isStreaming).toList();
      for (int number = 2; number <= workload.getSpec().writes().generationCount(); number++) {
        admin.applyGenerations(mapToGeneration(streaming, number));
        admin.waitUntilReady(mapToGeneration(streaming, number));
      }
    }
    return phases;
  }

  /** Returns when no keyspace is being resharded, and their reader counts have stopped changing. */
  private static void pinKeyspaces(
      AdminCalls admin,
      List<SourceGeneration> sources,
      Keyspace.Pin pin,
      Consumer<String> progress) {
    progress.accept("Pinning every keyspace to " + pin.describe());
    Set<Integer> ids =
        sources.stream().map(SourceGeneration::keyspaceId).collect(Collectors.toSet());
    ids.forEach(id -> admin.call(new AdminRequest.PinKeyspace(id, pin)));
    List<KeyspacesReply.Entry> previous = List.of();
    long deadlineNanos = System.nanoTime() + LAYOUT_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(LAYOUT_POLL_INTERVAL.toNanos());
      List<KeyspacesReply.Entry> keyspaces =
          admin.call(new AdminRequest.GetKeyspaces()).keyspaces().stream()
              .filter(keyspace -> ids.contains(keyspace.id()))
              .toList();
      progress.accept(
          "  readers: " + keyspaces.stream().map(KeyspacesReply.Entry::readerCount).toList());
      if (keyspaces.equals(previous) && keyspaces.stream().allMatch(k -> hasLayout(k, pin))) {
        return;
      }
      previous = keyspaces;
    }
    throw new GenlockException(
        ErrorCode.TIMEOUT,
        "the keyspaces did not settle within %d s: %s"
            .formatted(LAYOUT_TIMEOUT.toSeconds(), previous));
  }

  private static boolean hasLayout(KeyspacesReply.Entry keyspace, Keyspace.Pin pin) {
    return keyspace.reshardPhase() == null
        && (pin.shardCount() == null || pin.shardCount() == keyspace.shardCount())
        && (pin.cacheMode() != CacheMode.DELAYED || keyspace.delayed());
  }

  private static void loadViews(
      List<WorkloadView> views,
      GenlockClient client,
      Supplier<InitialRows.Sink> openSink,
      Consumer<String> progress) {
    AdminCalls admin = new AdminCalls(client);
    progress.accept("Loading");
    long eventTimeMicros = client.getClusterTimeMicros();
    long[] rowCounts =
        InitialRows.writeAll(
            views,
            eventTimeMicros,
            Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_LOAD_THREAD_COUNT),
            openSink,
            progress);
    Instant eventTime = Timestamps.toInstant(eventTimeMicros);
    Instant asOf = Timestamps.toInstant(client.getClusterTimeMicros());
    List<AdminRequest.SealLoad> seals = new ArrayList<>();
    for (WorkloadView view : views) {
      long rowCount = rowCounts[view.getIndex()];
      seals.add(
          new AdminRequest.SealLoad(
              view.getSourceName(), 1, rowCount, rowCount, asOf, eventTime, false));
    }
    admin.callAll(seals);
    admin.waitUntilReady(mapToGeneration(views, 1));
  }

  private static Map<WorkloadView, Integer> mapToGeneration(List<WorkloadView> views, int number) {
    Map<WorkloadView, Integer> generations = new LinkedHashMap<>();
    views.forEach(view -> generations.put(view, number));
    return generations;
  }

  private record LoadSink(
      GenlockClient client,
      List<SourceGeneration> sources,
      Queue<CompletableFuture<Void>> pendingWrites)
      implements InitialRows.Sink {
    @Override
    public RowEncoder createEncoder(WorkloadView view) {
      return new RowEncoder(view, Oracle.SOURCE, sources.get(view.getIndex()).id());
    }

    @Override
    public void writeBlock(WorkloadView view, RowBlockWriter block) {
      int keyspaceId = sources.get(view.getIndex()).keyspaceId();
      if (pendingWrites.size() == MAX_PENDING_BLOCK_COUNT) {
        pendingWrites.remove().join();
      }
      pendingWrites.add(
          client.writeBlockAsync(
              keyspaceId, block.toByteArray(), ClientRequest.WriteKind.LOAD, null));
    }

    @Override
    public void close() {
      try (client) {
        pendingWrites.forEach(CompletableFuture::join);
      }
    }
  }
}
