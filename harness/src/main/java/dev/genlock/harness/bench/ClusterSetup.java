package dev.genlock.harness.bench;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.workload.EventWorkload;
import dev.genlock.harness.workload.Oracle;
import dev.genlock.harness.workload.RowEncoder;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Brings a cluster to a workload's initial state: generation 1 of every view is loaded, sealed and
 * READY, and every deployment is promoted to a manifest of those. It can be run again.
 */
public final class ClusterSetup {
  private static final int VIEWS_PER_APPLY = 100;
  private static final int MAX_LOAD_THREAD_COUNT = 16;

  private ClusterSetup() {}

  public static void run(
      Workload workload,
      List<Address> addresses,
      ClientOptions baseOptions,
      Consumer<String> progress) {
    ClientOptions options =
        baseOptions
            .withRequestTimeout(Duration.ofMinutes(2))
            .withWriteTimeout(Duration.ofMinutes(2));
    try (GenlockClient client = GenlockClient.connect(addresses, options)) {
      AdminCalls admin = new AdminCalls(client);
      List<WorkloadView> views = workload.getViews();
      progress.accept("Registering %d sources and views".formatted(views.size()));
      for (int from = 0; from < views.size(); from += VIEWS_PER_APPLY) {
        int to = Math.min(views.size(), from + VIEWS_PER_APPLY);
        admin.applyGenerations(mapToGeneration(views.subList(from, to), 1));
      }
      List<SourceGeneration> sources = admin.getSources(views);

      progress.accept("Loading");
      long eventTimeMicros = client.getClusterTimeMicros();
      long[] rowCounts =
          InitialRows.writeAll(
              workload.getViews(),
              eventTimeMicros,
              Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_LOAD_THREAD_COUNT),
              () -> new LoadSink(GenlockClient.connect(addresses, options), sources),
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
  }

  private static Map<WorkloadView, Integer> mapToGeneration(List<WorkloadView> views, int number) {
    Map<WorkloadView, Integer> generations = new LinkedHashMap<>();
    views.forEach(view -> generations.put(view, number));
    return generations;
  }

  private record LoadSink(GenlockClient client, List<SourceGeneration> sources)
      implements InitialRows.Sink {
    @Override
    public RowEncoder createEncoder(WorkloadView view) {
      return new RowEncoder(view, Oracle.SOURCE, sources.get(view.getIndex()).id());
    }

    @Override
    public void writeBlock(WorkloadView view, RowBlockWriter block) {
      int keyspaceId = sources.get(view.getIndex()).keyspaceId();
      client.writeBlock(keyspaceId, block.toByteArray(), ClientRequest.WriteKind.LOAD, null);
    }

    @Override
    public void close() {
      client.close();
    }
  }
}
