package dev.genlock.history.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.Tables;
import dev.genlock.history.log.FeatureLog;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientReply;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a cluster's history. Each task has a thread, and repeats after a failure: one follows the
 * sources, one each shard and store node, and the others flush, maintain the files and report to
 * the registry.
 */
public final class HistoryNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryNode.class);
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_AUDIT_ENTRY_COUNT = 10_000;
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(3);

  private final GenlockClient client;
  private final ClusterFeed feed;
  private final HistoryWriter writer;
  private final SourceCatalog catalog;
  private final TaskRunner runner;
  private final PollingTasks pollingTasks;
  private final FileMaintainer maintainer;
  private final HistoryReporter reporter;
  private final List<Thread> threads = new ArrayList<>();

  /** Those that the writer filters. */
  private volatile List<Erasure> erasures = List.of();

  private HistoryNode(GenlockClient client, DataLocation output, URI url, MeterRegistry meters)
      throws IOException, InterruptedException {
    this.client = client;
    feed = new ClusterFeed(client);
    HistoryMetrics metrics = new HistoryMetrics(meters);
    ClientReply.Sources sources = feed.describeSources(Long.MAX_VALUE);
    // Opening the writer fences the running node, so whatever the registry may refuse comes first.
    checkLocation(output);
    var _ = feed.callAdmin(new AdminRequest.ExportErasures());
    writer =
        HistoryWriter.open(new HistoryDirectory(output), sources.clusterId(), sources.timeMicros());
    catalog = new SourceCatalog(writer);
    runner = new TaskRunner(metrics);
    pollingTasks = new PollingTasks(runner, feed, catalog, writer, metrics);
    maintainer = new FileMaintainer(writer);
    reporter =
        new HistoryReporter(client, feed, writer, runner, maintainer, output.toString(), url);
  }

  /**
   * Takes over the history in {@code output}, registers with the cluster, and starts to record.
   *
   * @param url the root of this process's HTTP API
   */
  public static HistoryNode start(
      GenlockClient client, DataLocation output, URI url, MeterRegistry meters) {
    try {
      HistoryNode node = new HistoryNode(client, output, url, meters);
      repeatUntilAvailable(node.reporter::sendReport);
      repeatUntilAvailable(node::followErasures);
      repeatUntilAvailable(node::fetchEarlierRetentions);
      repeatUntilAvailable(node::followSources);
      node.startTasks();
      Gauge.builder(
              "genlock.history.lag.seconds", () -> node.reporter.computeLag().toMillis() / 1000.0)
          .register(meters);
      return node;
    } catch (IOException | InterruptedException e) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE, "cannot write the history to " + output + ": " + e, e);
    }
  }

  private void checkLocation(DataLocation output) throws InterruptedException {
    try {
      feed.callAdmin(new AdminRequest.GetHistoryNode()).checkSuccessor(output.toString());
    } catch (GenlockException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
  }

  private void fetchEarlierRetentions() throws InterruptedException {
    for (HistoryIndex.Source source : catalog.listSourcesWithoutRetentions()) {
      AdminRequest.GetHistory request =
          new AdminRequest.GetHistory(source.getName().toString(), MAX_AUDIT_ENTRY_COUNT);
      catalog.addEarlierRetentions(source, feed.callAdmin(request).entries());
    }
  }

  /** A node that has fenced its predecessor waits for the cluster, or nothing would record. */
  private static void repeatUntilAvailable(TaskRunner.Step step)
      throws IOException, InterruptedException {
    while (true) {
      try {
        step.run();
        return;
      } catch (GenlockException e) {
        if (!e.getCode().isRetryable()) {
          throw e;
        }
        LOG.warn("Cannot start yet: {}", e.getMessage());
        Thread.sleep(REPORT_INTERVAL);
      }
    }
  }

  /** Completes exceptionally if another node takes over. */
  public CompletableFuture<Void> getTermination() {
    return runner.termination;
  }

  public HistoryDirectory getDirectory() {
    return writer.directory;
  }

  public long getClusterTimeMicros() {
    return client.getClusterTimeMicros();
  }

  public List<String> listLoggedDeployments() {
    return catalog.getLayout().loggedDeployments();
  }

  public List<Erasure> listErasures() {
    return erasures;
  }

  /** Returns an index with the reads that had ended before this call, unless a node is late. */
  public HistoryIndex publishRecentReads() throws IOException, InterruptedException {
    writer.awaitLoggedReads(
        client.getClusterTimeMicros() + FeatureLog.DELIVERY_MICROS, LOG_TIMEOUT);
    writer.flush();
    return writer.getPublishedIndex();
  }

  public void saveBaseline(String deployment, String json) throws IOException {
    writer.append(
        Map.of(
            Tables.getBaselineTable(deployment),
            List.of(new Block(0, client.getClusterTimeMicros(), json.getBytes(UTF_8)))),
        List.of());
    writer.flush();
  }

  private void startTasks() {
    threads.add(
        runner.startTask("following the sources", TaskRunner.POLL_INTERVAL, this::followSources));
    threads.add(
        runner.startTask("following the erasures", TaskRunner.POLL_INTERVAL, this::followErasures));
    threads.add(
        runner.startTask("reporting to the registry", REPORT_INTERVAL, reporter::sendReport));
    threads.add(
        runner.startTask(
            "writing to " + writer.directory,
            Duration.ZERO,
            () -> {
              writer.awaitFlushTime(FLUSH_INTERVAL);
              writer.flush();
            }));
    threads.add(
        runner.startTask(
            "maintaining the files",
            TaskRunner.POLL_INTERVAL,
            () -> maintainer.maintainFiles(erasures)));
  }

  private void followSources() throws InterruptedException {
    ClientReply.Sources reply = feed.describeSources(catalog.getEpoch());
    boolean isFirst = catalog.getEpoch() < 0;
    catalog.applyReply(reply);
    if (reply.layout() != null) {
      pollingTasks.updateFollowers(
          catalog.getLayout().keyspaces(),
          isFirst ? writer.getPublishedIndex().streams() : List.of());
      pollingTasks.updateCollectors(catalog.getLayout().nodeIds());
    }
  }

  private void followErasures() throws InterruptedException {
    ClientReply.SourceLayout layout = catalog.getLayout();
    long epoch = erasures.isEmpty() ? 0 : erasures.getLast().epoch();
    if (catalog.getEpoch() < 0
        || layout.erasureEpoch() != epoch
        || layout.erasureRecordCount() != erasures.size()) {
      List<Erasure> records = feed.callAdmin(new AdminRequest.ExportErasures()).records();
      writer.setFilter(new ErasureFilter(records));
      erasures = records;
    }
  }

  /** Stops recording, and publishes what the node has read. */
  @Override
  public void close() {
    boolean isWriter = runner.termination.complete(null);
    try {
      // A store node that stops relies on this flush for every read that a collector has confirmed.
      pollingTasks.stopTasks();
      if (isWriter) {
        writer.flush();
      }
    } catch (IOException | InterruptedException | HistoryWriter.FencedException e) {
      LOG.warn("The last changes were not published: {}", e.toString());
    }
    threads.forEach(Thread::interrupt);
  }
}
