package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.MetadataSubscription;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the statistics of recent reads to the metadata node, from which {@code status} collects
 * them. A report that fails is dropped. Loop only.
 */
public final class ReadReporter {
  static final long INTERVAL_NANOS = 5_000_000_000L;

  /** Many readers' reports are spread out, so that they do not delay reads. */
  private static final long MESSAGE_GAP_NANOS = 10_000_000L;

  private static final int MAX_UNOPENED_ROUTE_COUNT = 4096;

  /** {@code detach} makes later reads start a new report. {@code key} is null for a single view. */
  private record Report(@Nullable RouteKey key, ReadRecorder recorder, Runnable detach) {}

  private final ClientContext context;
  private final ArrayDeque<Report> reports = new ArrayDeque<>();
  private final Map<RouteKey, ReadRecorder> unopenedRoutes = new HashMap<>();
  private final MetadataSubscription subscription;
  private boolean scheduled;
  final ReadLogger logger;
  final WatchReporter watches;

  ReadReporter(ClientContext context, MetadataSubscription subscription) {
    this.subscription = subscription;
    this.context = context;
    logger = new ReadLogger(context, subscription);
    watches = new WatchReporter(context, subscription::findLink);
  }

  ReadRecorder getRecorder(RouteBinding binding) {
    ReadRecorder recorder = binding.recorder;
    if (recorder == null) {
      recorder = binding.recorder = new ReadRecorder();
      reports.add(
          new Report(
              binding.route.fixed ? null : binding.route.state.key(),
              recorder,
              () -> binding.recorder = null));
      scheduleReport();
    }
    return recorder;
  }

  /** Counts a read that failed because no reader of {@code key} could be opened. */
  public void recordUnopenedRead(RouteKey key) {
    ReadRecorder recorder = unopenedRoutes.get(key);
    if (recorder == null) {
      if (unopenedRoutes.size() >= MAX_UNOPENED_ROUTE_COUNT) {
        return;
      }
      recorder = new ReadRecorder();
      unopenedRoutes.put(key, recorder);
      reports.add(new Report(key, recorder, () -> unopenedRoutes.remove(key)));
      scheduleReport();
    }
    recorder.recordFailure();
  }

  /** Repeats what the previous metadata node may have lost. */
  public void handleSubscription() {
    watches.repeatReports();
  }

  /** Sends what is left. Completes when the store nodes have answered for the logged reads. */
  public CompletableFuture<Void> flushReports() {
    watches.sendReports();
    while (!reports.isEmpty()) {
      sendMessage(reports.size());
    }
    return logger.flushReads();
  }

  private void scheduleReport() {
    if (!scheduled && !reports.isEmpty() && !context.isClosed()) {
      scheduled = true;
      context.loop.schedule(INTERVAL_NANOS, () -> sendReports(reports.size()));
    }
  }

  private void sendReports(int reportCount) {
    int remainingCount = reportCount - sendMessage(reportCount);
    if (remainingCount > 0 && !context.isClosed()) {
      context.loop.schedule(MESSAGE_GAP_NANOS, () -> sendReports(remainingCount));
    } else {
      scheduled = false;
      scheduleReport();
    }
  }

  /** Returns how many of the first {@code maxCount} reports it has sent. */
  private int sendMessage(int maxCount) {
    int count = Math.min(Math.min(maxCount, reports.size()), ClientRequest.ReportReads.MAX_COUNT);
    List<ClientRequest.RouteReads> routes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Report report = reports.removeFirst();
      report.detach().run();
      if (report.key() != null) {
        routes.add(new ClientRequest.RouteReads(report.key(), report.recorder().toStatistics()));
      }
    }
    NodeLink link = subscription.findLink();
    if (link != null && !routes.isEmpty()) {
      link.sendNotification(new ClientRequest.ReportReads(routes), INTERVAL_NANOS);
    }
    return count;
  }
}
