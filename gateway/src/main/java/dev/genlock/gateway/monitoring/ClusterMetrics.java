package dev.genlock.gateway.monitoring;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.StatusReply;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports the registry's status as gauges. A status asks every store node, so it is fetched only
 * for a scrape, and at most once per {@link #MIN_REFRESH_INTERVAL}. While it cannot be fetched the
 * gauges are absent rather than old.
 */
final class ClusterMetrics {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMetrics.class);
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final long TIMEOUT_SECONDS = 5;

  private final GenlockClient client;
  private final Map<MultiGauge, Function<StatusReply, List<MultiGauge.Row<Number>>>> gauges =
      new LinkedHashMap<>();
  private final MeterRegistry meters;
  private volatile boolean available;
  private long nextRefreshNanos = System.nanoTime();

  ClusterMetrics(GenlockClient client, MeterRegistry meters) {
    this.client = client;
    this.meters = meters;
    Gauge.builder("genlock.status.available", () -> available ? 1 : 0).register(meters);
    addSourceGauge("lag.seconds", StatusReply.Source::lagSeconds);
    addSourceGauge("lagging", source -> source.lagging() ? 1 : 0);
    addSourceGauge("gaps", source -> source.gaps().size());
    addSourceGauge(
        "rejected.records",
        source ->
            source.writers().stream().mapToLong(StatusReply.Writer::rejectedRecordCount).sum());
    addGauge(
        "genlock.view.backfill.progress",
        status ->
            status.views().stream()
                .filter(view -> view.state() == GenerationState.BACKFILLING)
                .toList(),
        view -> Tags.of("view", view.name() + "@" + view.generation()),
        StatusReply.View::backfillProgress);
    addGauge(
        "genlock.deployment.can.roll.back",
        status ->
            status.deployments().stream()
                .filter(deployment -> deployment.rollbackManifest() != null)
                .toList(),
        deployment -> Tags.of("deployment", deployment.name()),
        deployment -> deployment.canRollBack() ? 1 : 0);
    gauges.put(
        MultiGauge.builder("genlock.deployment.rollback.refused").register(meters),
        ClusterMetrics::listRollbackRefusals);
    addGauge(
        "genlock.deployment.watch",
        status ->
            status.deployments().stream().filter(deployment -> deployment.watch() != null).toList(),
        deployment ->
            Tags.of(
                "deployment",
                deployment.name(),
                "state",
                Objects.requireNonNull(deployment.watch()).resolveState().name()),
        _ -> 1);
    addReadGauge("calls", StatusReply.Reads::callCount);
    addReadGauge("failures", StatusReply.Reads::failureCount);
    addReadGauge("p50.seconds", reads -> reads.p50Millis() / 1000);
    addReadGauge("p99.seconds", reads -> reads.p99Millis() / 1000);
    gauges.put(
        MultiGauge.builder("genlock.deployment.value.status.ratio").register(meters),
        ClusterMetrics::listStatusRatios);
  }

  /** Returns a 1 for each distinct reason for which a deployment's rollback would be refused. */
  private static List<MultiGauge.Row<Number>> listRollbackRefusals(StatusReply status) {
    return status.deployments().stream()
        .filter(deployment -> deployment.rollbackManifest() != null)
        .flatMap(
            deployment ->
                deployment.rollbackRefusals().stream()
                    .map(
                        refusal ->
                            Tags.of(
                                "deployment", deployment.name(), "reason", refusal.formatCause())))
        .distinct()
        .map(tags -> MultiGauge.Row.of(tags, 1))
        .toList();
  }

  /** Omits the statuses that did not occur, which would be most of the series. */
  private static List<MultiGauge.Row<Number>> listStatusRatios(StatusReply status) {
    List<MultiGauge.Row<Number>> rows = new ArrayList<>();
    for (ManifestReads manifest : listManifestReads(status)) {
      for (StatusReply.ViewReads view : manifest.reads.views()) {
        Tags tags = manifest.tags.and("view", view.view());
        view.rates()
            .forEach(
                (valueStatus, rate) -> {
                  if (rate > 0 || valueStatus == FeatureStatus.PRESENT) {
                    rows.add(MultiGauge.Row.of(tags.and("status", valueStatus.name()), rate));
                  }
                });
      }
    }
    return rows;
  }

  private void addReadGauge(String name, ToDoubleFunction<StatusReply.Reads> getValue) {
    addGauge(
        "genlock.deployment.recent.read." + name,
        ClusterMetrics::listManifestReads,
        ManifestReads::tags,
        manifest -> getValue.applyAsDouble(manifest.reads));
  }

  private record ManifestReads(Tags tags, StatusReply.Reads reads) {}

  private static List<ManifestReads> listManifestReads(StatusReply status) {
    List<ManifestReads> manifests = new ArrayList<>();
    for (StatusReply.Deployment deployment : status.deployments()) {
      deployment
          .readsByManifest()
          .forEach(
              (id, reads) ->
                  manifests.add(
                      new ManifestReads(
                          Tags.of("deployment", deployment.name(), "manifest", id), reads)));
    }
    return manifests;
  }

  /** Blocks for up to {@link #TIMEOUT_SECONDS}. */
  synchronized void refresh() {
    if (System.nanoTime() - nextRefreshNanos < 0) {
      return;
    }
    Optional<StatusReply> status =
        client
            .callAdminAsync(AdminRequest.GetStatus.ALL)
            .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .handle(
                (reply, failure) -> {
                  if (failure != null) {
                    LOG.warn(
                        "The status gauges are absent, because the status failed: {}",
                        failure.toString());
                  }
                  return Optional.ofNullable(reply);
                })
            .join();
    nextRefreshNanos = System.nanoTime() + MIN_REFRESH_INTERVAL.toNanos();
    available = status.isPresent();
    gauges.forEach(
        (gauge, createRows) -> gauge.register(status.map(createRows).orElse(List.of()), true));
  }

  private void addSourceGauge(String name, ToDoubleFunction<StatusReply.Source> getValue) {
    addGauge(
        "genlock.source." + name,
        StatusReply::sources,
        source -> Tags.of("source", source.name() + "@" + source.generation()),
        getValue);
  }

  private <T> void addGauge(
      String name,
      Function<StatusReply, List<T>> listItems,
      Function<T, Tags> getTags,
      ToDoubleFunction<T> getValue) {
    gauges.put(
        MultiGauge.builder(name).register(meters),
        status ->
            listItems.apply(status).stream()
                .map(item -> MultiGauge.Row.of(getTags.apply(item), getValue.applyAsDouble(item)))
                .toList());
  }
}
