package dev.genlock.history.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.Keyspace;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.KeyRange;
import dev.genlock.history.file.HistoryIndex.ShardStream;
import dev.genlock.history.file.Tables;
import dev.genlock.history.log.FeatureLog;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryNodeReply;
import dev.genlock.protocol.serving.ClientReply;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a cluster's history. Each task has a thread, and repeats after a failure: one follows the
 * sources, one each shard and store node, and the others flush, maintain the files and report to
 * the registry.
 */
public final class HistoryNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryNode.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);
  private static final long MAX_LOG_WAIT_MICROS = 3_000_000;
  private static final Duration MAX_SILENT_LAG = Duration.ofMinutes(1);

  private final GenlockClient client;
  private final ClusterFeed feed;
  private final HistoryWriter writer;
  private final SourceCatalog catalog;
  private final HistoryMetrics metrics;
  private final String location;
  private final URI url;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Map<Integer, RunningFollower> followers = new ConcurrentHashMap<>();

  private final Map<String, Thread> collectors = new ConcurrentHashMap<>();
  private final LogCollector logCollector;

  /** By task, the failure of its last step. */
  private final Map<String, String> failures = new ConcurrentSkipListMap<>();

  /** Those that the writer filters. */
  private volatile List<Erasure> erasures = List.of();

  private record RunningFollower(ShardFollower follower, Thread thread) {}

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private HistoryNode(GenlockClient client, DataLocation output, URI url, MeterRegistry meters)
      throws IOException, InterruptedException {
    this.client = client;
    this.url = url;
    location = output.toString();
    feed = new ClusterFeed(client);
    metrics = new HistoryMetrics(meters);
    ClientReply.Sources sources = feed.describeSources(Long.MAX_VALUE);
    writer =
        HistoryWriter.open(new HistoryDirectory(output), sources.clusterId(), sources.timeMicros());
    catalog = new SourceCatalog(writer);
    logCollector = new LogCollector(feed, writer, metrics);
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
      node.sendReport();
      node.followErasures();
      node.followSources();
      node.startTasks();
      Gauge.builder("genlock.history.lag.seconds", () -> node.computeLag().toMillis() / 1000.0)
          .register(meters);
      return node;
    } catch (IOException | InterruptedException e) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE, "cannot write the history to " + output + ": " + e, e);
    }
  }

  /** Completes exceptionally if another node takes over. */
  public CompletableFuture<Void> getTermination() {
    return termination;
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
    long startMicros = client.getClusterTimeMicros();
    while (writer.getLogMicros() < startMicros + FeatureLog.DELIVERY_MICROS
        && client.getClusterTimeMicros() - startMicros < MAX_LOG_WAIT_MICROS) {
      Thread.sleep(20);
    }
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
    FileMaintainer maintainer = new FileMaintainer(writer);
    threads.add(startTask("following the sources", POLL_INTERVAL, this::followSources));
    threads.add(startTask("following the erasures", POLL_INTERVAL, this::followErasures));
    threads.add(startTask("reporting to the registry", REPORT_INTERVAL, this::sendReport));
    threads.add(
        startTask(
            "writing to " + location,
            Duration.ZERO,
            () -> {
              writer.awaitFlushTime(FLUSH_INTERVAL);
              writer.flush();
            }));
    threads.add(
        startTask(
            "maintaining the files",
            POLL_INTERVAL,
            () -> {
              maintainer.purgeErasures(erasures);
              maintainer.mergeSmallFiles();
              maintainer.deleteUnusedFiles();
            }));
  }

  private Thread startTask(String name, Duration pause, Step step) {
    return Thread.ofVirtual().name(name).start(() -> repeatStep(name, pause, step));
  }

  private void repeatStep(String name, Duration pause, Step step) {
    try {
      while (!termination.isDone()) {
        Thread.sleep(tryStep(name, step) ? pause : POLL_INTERVAL);
      }
    } catch (InterruptedException e) {
      LOG.debug("Stopped {}", name);
    } catch (HistoryWriter.FencedException e) {
      termination.completeExceptionally(
          new GenlockException(ErrorCode.CONFLICT, String.valueOf(e.getMessage())));
    } catch (RuntimeException | Error e) {
      termination.completeExceptionally(e);
    } finally {
      failures.remove(name);
    }
  }

  private boolean tryStep(String name, Step step) throws InterruptedException {
    try {
      step.run();
      failures.remove(name);
      return true;
    } catch (IOException | UncheckedIOException | GenlockException e) {
      metrics.failures.increment();
      if (failures.put(name, String.valueOf(e.getMessage())) == null) {
        LOG.warn("Failed in {}: {}", name, e.toString());
      }
      return false;
    }
  }

  private void followSources() throws InterruptedException {
    ClientReply.Sources reply = feed.describeSources(catalog.getEpoch());
    boolean isFirst = catalog.getEpoch() < 0;
    catalog.applyReply(reply);
    if (reply.layout() != null) {
      updateFollowers(
          catalog.getLayout().keyspaces(),
          isFirst ? writer.getPublishedIndex().streams() : List.of());
      updateCollectors(catalog.getLayout().nodeIds());
    }
  }

  private void updateCollectors(List<String> nodeIds) throws InterruptedException {
    for (String nodeId : List.copyOf(collectors.keySet())) {
      if (!nodeIds.contains(nodeId)) {
        stopTask(Objects.requireNonNull(collectors.remove(nodeId)));
      }
    }
    for (String nodeId : nodeIds) {
      collectors.computeIfAbsent(
          nodeId,
          _ ->
              startTask(
                  "collecting the logged reads of " + nodeId,
                  Duration.ZERO,
                  () -> {
                    if (!logCollector.collectReads(nodeId)) {
                      pausePolling(collectors.size());
                    }
                  }));
    }
  }

  /** All tasks of one kind together poll at most about 2,000 times a second. */
  private static void pausePolling(int taskCount) throws InterruptedException {
    Thread.sleep(Math.max(POLL_INTERVAL.toMillis(), taskCount / 2));
  }

  private static void stopTask(Thread thread) throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private void updateFollowers(List<Keyspace> keyspaces, List<ShardStream> savedStreams)
      throws InterruptedException {
    Map<Integer, KeyRange> ranges = new TreeMap<>();
    for (Keyspace keyspace : keyspaces) {
      List<Integer> shardIds = keyspace.shardIds();
      IntStream.range(0, shardIds.size())
          .boxed()
          .collect(Collectors.groupingBy(shardIds::get))
          .forEach(
              (shardId, slots) ->
                  ranges.put(
                      shardId, new KeyRange(keyspace.id(), shardId, shardIds.size(), slots, 0)));
    }
    for (int shardId : List.copyOf(followers.keySet())) {
      if (!ranges.containsKey(shardId)) {
        RunningFollower running = Objects.requireNonNull(followers.remove(shardId));
        stopTask(running.thread);
        running.follower.endStream();
      }
    }
    Map<Integer, ShardStream> openStreams = new HashMap<>();
    for (ShardStream stream : savedStreams) {
      if (stream.openSegments() != null && ranges.containsKey(stream.keys().shardId())) {
        openStreams.put(stream.keys().shardId(), stream);
      } else {
        writer.append(Map.of(), List.of(stream.withoutOpenSegments()));
      }
    }
    ranges.forEach(
        (shardId, keys) ->
            followers.computeIfAbsent(shardId, _ -> startFollower(keys, openStreams.get(shardId))));
  }

  private RunningFollower startFollower(KeyRange keys, @Nullable ShardStream stream) {
    ShardFollower follower = new ShardFollower(feed, catalog, writer, metrics, keys, stream);
    return new RunningFollower(
        follower,
        startTask(
            "following shard " + keys.shardId(),
            Duration.ZERO,
            () -> {
              if (!follower.advance(POLL_INTERVAL)) {
                pausePolling(followers.size());
              }
            }));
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

  private void sendReport() throws InterruptedException {
    List<String> problems = new ArrayList<>();
    Duration lag = computeLag();
    if (lag.compareTo(MAX_SILENT_LAG) > 0) {
      problems.add("the history is %d s behind the cluster".formatted(lag.toSeconds()));
    }
    failures.entrySet().stream()
        .limit(3)
        .forEach(
            failure ->
                problems.add(
                    "the history node fails in " + failure.getKey() + ": " + failure.getValue()));
    var _ =
        feed.callAdmin(
            new AdminRequest.ReportHistoryNode(
                new HistoryNodeReply(
                    location, url.toString(), writer.getPublishedIndex().purgedErasureEpoch()),
                problems));
  }

  private Duration computeLag() {
    HistoryIndex index = writer.getPublishedIndex();
    long recordedMicros =
        index.streams().stream()
            .filter(stream -> stream.openSegments() != null)
            .mapToLong(ShardStream::endMicros)
            .reduce(index.timeMicros(), Math::min);
    return Duration.of(
        Math.max(0, client.getClusterTimeMicros() - recordedMicros), ChronoUnit.MICROS);
  }

  /** Stops recording, and publishes what the node has read. */
  @Override
  public void close() {
    boolean isWriter = termination.complete(null);
    followers.values().forEach(running -> running.thread.interrupt());
    collectors.values().forEach(Thread::interrupt);
    try {
      if (isWriter) {
        writer.flush();
      }
    } catch (IOException | HistoryWriter.FencedException e) {
      LOG.warn("The last changes were not published: {}", e.toString());
    }
    threads.forEach(Thread::interrupt);
  }
}
