package dev.genlock.training.monitor;

import static dev.genlock.core.error.GenlockException.formatValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.Tables;
import dev.genlock.history.log.Baseline;
import dev.genlock.history.log.DriftReport;
import dev.genlock.history.log.FeatureLog;
import dev.genlock.history.log.ServedRead;
import dev.genlock.history.node.HistoryNode;
import dev.genlock.protocol.admin.LogQuery;
import dev.genlock.training.join.SkewCheck;
import dev.genlock.training.join.SkewReport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the queries of one history node, one at a time, because each may fill a share of the heap.
 * Thread-safe.
 */
public final class LogMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(LogMonitor.class);

  /** The writer's buffers and the recorded rows of a skew check take up to a quarter each. */
  private static final long MAX_SAMPLE_BYTES =
      Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 8);

  private static final Duration SKEW_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REFERENCE_PERIOD = Duration.ofDays(7);
  private static final Duration GAUGE_PERIOD = Duration.ofHours(1);
  private static final Duration MIN_GAUGE_INTERVAL = Duration.ofSeconds(5);

  /** The gauges take at most a fifth of one processor. */
  private static final int IDLE_RATIO = 4;

  private final HistoryNode node;
  private final ReentrantLock lock = new ReentrantLock(true);

  /** The reply of {@code log get}. */
  public record RequestReads(
      String deployment, String requestId, List<ServedRead.Description> reads) {}

  public LogMonitor(HistoryNode node) {
    this.node = node;
  }

  /** Returns the reply, which the caller must have authorized. */
  public Object runQuery(LogQuery query) throws IOException, InterruptedException {
    Names.checkName("deployment", query.deployment());
    Baseline baseline = null;
    if (query instanceof LogQuery.MeasureDrift drift) {
      String json =
          drift.savesBaseline()
              ? Objects.requireNonNullElse(drift.baseline(), "{}")
              : drift.baseline();
      baseline = json == null ? null : Baseline.fromJson(json);
      if (json != null && drift.savesBaseline()) {
        node.saveBaseline(drift.deployment(), json);
      }
    }
    HistoryIndex index = node.publishRecentReads();
    return switch (query) {
      case LogQuery.FindRequest find -> findRequest(index, find);
      case LogQuery.CheckSkew skew -> checkSkew(index, skew.deployment(), skew.period());
      case LogQuery.MeasureDrift drift
          when drift.savesBaseline()
              && index.listFiles(Tables.getLogTable(drift.deployment())).isEmpty() ->
          DriftReport.compare(drift.deployment(), List.of(), List.of(), baseline);
      case LogQuery.MeasureDrift drift ->
          measureDrift(index, drift.deployment(), drift.period(), baseline);
    };
  }

  private RequestReads findRequest(HistoryIndex index, LogQuery.FindRequest query)
      throws IOException {
    List<ServedRead> reads =
        new FeatureLog(node.getDirectory(), index, query.deployment())
            .findRequest(query.requestId());
    if (reads.isEmpty()) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "deployment %s has no record of request %s: it was not sampled, or was dropped or erased"
              .formatted(query.deployment(), formatValue(query.requestId())));
    }
    return new RequestReads(
        query.deployment(), query.requestId(), reads.stream().map(ServedRead::describe).toList());
  }

  private SkewReport checkSkew(HistoryIndex index, String deployment, Duration period)
      throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      FeatureLog.Sample sample =
          new FeatureLog(node.getDirectory(), index, deployment)
              .readSample(computeStartMicros(period), Long.MAX_VALUE, MAX_SAMPLE_BYTES);
      return new SkewCheck(node.getDirectory(), index, node.listErasures(), SKEW_TIMEOUT)
          .checkReads(deployment, sample);
    } finally {
      lock.unlock();
    }
  }

  private DriftReport measureDrift(
      HistoryIndex index, String deployment, Duration period, @Nullable Baseline baseline)
      throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      FeatureLog log = new FeatureLog(node.getDirectory(), index, deployment);
      long startMicros = computeStartMicros(period);
      return DriftReport.compare(
          deployment,
          log.readSample(startMicros, Long.MAX_VALUE, MAX_SAMPLE_BYTES / 2).reads(),
          log.readSample(
                  computeStartMicros(period.plus(REFERENCE_PERIOD)),
                  startMicros - 1,
                  MAX_SAMPLE_BYTES / 2)
              .reads(),
          baseline == null ? findSavedBaseline(index, deployment) : baseline);
    } finally {
      lock.unlock();
    }
  }

  private @Nullable Baseline findSavedBaseline(HistoryIndex index, String deployment)
      throws IOException {
    AtomicReference<@Nullable Block> last = new AtomicReference<>();
    String table = Tables.getBaselineTable(deployment);
    if (!index.listFiles(table).isEmpty()) {
      node.getDirectory().readBlocks(table, index.listFiles(table).getLast(), last::set);
    }
    Block block = last.get();
    return block == null ? null : Baseline.fromJson(new String(block.bytes(), UTF_8));
  }

  private long computeStartMicros(Duration period) {
    return node.getClusterTimeMicros() - TimeUnit.MICROSECONDS.convert(period);
  }

  /** Keeps the gauges of every logged deployment current, for as long as the process runs. */
  public void startGauges(MeterRegistry meters) {
    MultiGauge mismatches = MultiGauge.builder("genlock.skew.mismatched.vectors").register(meters);
    MultiGauge checked = MultiGauge.builder("genlock.skew.checked.vectors").register(meters);
    MultiGauge drift = MultiGauge.builder("genlock.drift.psi").register(meters);
    Thread.ofPlatform()
        .daemon()
        .name("genlock-log-monitor")
        .start(
            () -> {
              try {
                for (Duration pause = MIN_GAUGE_INTERVAL; true; ) {
                  Thread.sleep(pause);
                  long startNanos = System.nanoTime();
                  updateGauges(mismatches, checked, drift);
                  pause =
                      Collections.max(
                          List.of(
                              MIN_GAUGE_INTERVAL,
                              Duration.ofNanos(IDLE_RATIO * (System.nanoTime() - startNanos))));
                }
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              }
            });
  }

  private void updateGauges(MultiGauge mismatches, MultiGauge checked, MultiGauge drift)
      throws InterruptedException {
    List<SkewReport> skews = new ArrayList<>();
    List<MultiGauge.Row<?>> indexes = new ArrayList<>();
    for (String deployment : node.listLoggedDeployments()) {
      try {
        HistoryIndex index = node.getDirectory().readNewestIndex();
        if (!index.listFiles(Tables.getLogTable(deployment)).isEmpty()) {
          for (DriftReport.Feature feature :
              measureDrift(index, deployment, GAUGE_PERIOD, null).features()) {
            Optional.ofNullable(feature.psi())
                .ifPresent(
                    psi ->
                        indexes.add(
                            MultiGauge.Row.of(
                                Tags.of(
                                    "deployment",
                                    deployment,
                                    "feature",
                                    feature.name(),
                                    "generation",
                                    Integer.toString(feature.generation())),
                                psi)));
          }
          skews.add(checkSkew(index, deployment, GAUGE_PERIOD));
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("Cannot check the log of deployment {}", deployment, e);
      }
    }
    drift.register(indexes, true);
    mismatches.register(listRows(skews, SkewReport::mismatchCount), true);
    checked.register(listRows(skews, SkewReport::checkedVectorCount), true);
  }

  private static List<MultiGauge.Row<?>> listRows(
      List<SkewReport> reports, ToLongFunction<SkewReport> getValue) {
    return reports.stream()
        .<MultiGauge.Row<?>>map(
            report ->
                MultiGauge.Row.of(
                    Tags.of("deployment", report.deployment()), getValue.applyAsLong(report)))
        .toList();
  }
}
