package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.LinkHealth;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.protocol.control.MissingValueCounts;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.transport.Batches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the missing values of the routes whose promotion is watched, and sends the counts to the
 * metadata node. That node may fail before the registry has collected them, so each new
 * subscription gets the last reports again. Loop only.
 */
final class WatchReporter {
  /** Covers a poll of the registry's leader, and the time until a node's failure is noticed. */
  private static final long REPEAT_WINDOW_NANOS = 6_000_000_000L;

  private record SentReport(RouteKey key, MissingValueCounts counts, long sentNanos) {}

  /** The counters of one reader during one watch, whose end may move. */
  private record Counters(
      RouteKey key,
      long watchEpoch,
      MissingValueCounter storedViews,
      MissingValueCounter requestViews) {}

  private final ClientContext context;
  private final Supplier<@Nullable NodeLink> linkFinder;
  private final Map<RoutePlan, Counters> countersByPlan = new LinkedHashMap<>();

  /** What was taken from the counters, and has not found a metadata node yet. */
  private final Map<RouteKey, MissingValueCounts> unsentCounts = new LinkedHashMap<>();

  private final ArrayDeque<SentReport> sentReports = new ArrayDeque<>();

  /** Identifies the reports of the present subscription; 0 before the first of them. */
  private long streamId;

  private long sequence;
  private boolean isScheduled;

  WatchReporter(ClientContext context, Supplier<@Nullable NodeLink> linkFinder) {
    this.context = context;
    this.linkFinder = linkFinder;
  }

  /**
   * Counts the stored values of a successful call, if its route is watched. The call's epoch may
   * precede the promotion's, because a node answers an unchanged route without waiting for the
   * newer epoch.
   */
  void recordSuccess(ReadCall call, RoutePlan plan, byte[] rowStatuses, long nowNanos) {
    RouteState route = call.binding.route.state;
    RouteState.Watch watch = route.watch();
    if (watch == null
        || plan.routeId != route.routeId()
        || nowNanos / 1000 + call.clusterTimeOffsetMicros >= watch.endMicros()) {
      return;
    }
    Counters counters = countersByPlan.get(plan);
    if (counters == null || counters.watchEpoch != watch.epoch()) {
      int groupCount = plan.readPlan.groups.length;
      counters =
          new Counters(
              route.key(),
              watch.epoch(),
              new MissingValueCounter(plan, watch.epoch(), group -> group < groupCount),
              new MissingValueCounter(plan, watch.epoch(), group -> group >= groupCount));
      countersByPlan.put(plan, counters);
      scheduleReport();
    }
    counters.storedViews.countVectors(
        call.vectorCount, call.lookupsByVector, call.rowOffsets, rowStatuses);
    call.requestValueCounter = counters.requestViews;
  }

  /** Repeats the recent reports at a new subscription, and starts another stream. */
  void repeatReports() {
    streamId = 0;
    sendReports();
  }

  /** Sends the counts since the last report, and forgets the readers that have none. */
  void sendReports() {
    countersByPlan.values().removeIf(counters -> !collectCounts(counters));
    NodeLink link = linkFinder.get();
    if (link == null || link.getHealth(context.loop.getNanoTime()) == LinkHealth.UNUSABLE) {
      return;
    }
    long nowNanos = context.loop.getNanoTime();
    List<SentReport> due = new ArrayList<>();
    if (streamId == 0 && !(sentReports.isEmpty() && unsentCounts.isEmpty())) {
      streamId = context.loop.getRandom().nextLong(1, Long.MAX_VALUE);
      sentReports.forEach(
          sent -> due.add(new SentReport(sent.key, sent.counts.toRepeat(), nowNanos)));
      sentReports.clear();
    }
    sentReports.removeIf(sent -> nowNanos - sent.sentNanos > REPEAT_WINDOW_NANOS);
    sequence = Math.max(sequence + 1, context.clock.getClusterTimeMicros());
    unsentCounts.forEach(
        (key, counts) ->
            due.add(new SentReport(key, counts.toReport(streamId, sequence), nowNanos)));
    unsentCounts.clear();
    sentReports.addAll(due);
    Queue<ClientRequest.RouteMissingValues> reports = new ArrayDeque<>();
    due.forEach(sent -> reports.add(new ClientRequest.RouteMissingValues(sent.key, sent.counts)));
    while (!reports.isEmpty()) {
      link.sendNotification(
          new ClientRequest.ReportMissingValues(
              Batches.takeBatch(reports, report -> 1, ClientRequest.ReportMissingValues.MAX_COUNT)),
          ReadReporter.INTERVAL_NANOS);
    }
  }

  /** Returns whether {@code counters} had any counts. */
  private boolean collectCounts(Counters counters) {
    List<MissingValueCounts> parts =
        Stream.of(counters.storedViews, counters.requestViews)
            .flatMap(counter -> Stream.ofNullable(counter.takeCounts()))
            .toList();
    parts.forEach(counts -> unsentCounts.merge(counters.key, counts, MissingValueCounts::add));
    return !parts.isEmpty();
  }

  private void scheduleReport() {
    if (!isScheduled && !context.isClosed()) {
      isScheduled = true;
      context.loop.schedule(
          MissingValueCounts.REPORT_INTERVAL_NANOS,
          () -> {
            isScheduled = false;
            sendReports();
            if (!countersByPlan.isEmpty() || !unsentCounts.isEmpty() || !sentReports.isEmpty()) {
              scheduleReport();
            }
          });
    }
  }
}
