package dev.genlock.history.node;

import dev.genlock.core.image.Keyspace;
import dev.genlock.history.file.HistoryIndex.KeyRange;
import dev.genlock.history.file.HistoryIndex.ShardStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps one task for each shard's log, and one for each store node's logged reads. */
final class PollingTasks {
  private final TaskRunner runner;
  private final ClusterFeed feed;
  private final SourceCatalog catalog;
  private final HistoryWriter writer;
  private final HistoryMetrics metrics;
  private final LogCollector logCollector;
  private final Map<Integer, RunningFollower> followers = new ConcurrentHashMap<>();
  private final Map<String, Thread> collectors = new ConcurrentHashMap<>();

  private record RunningFollower(ShardFollower follower, Thread thread) {}

  PollingTasks(
      TaskRunner runner,
      ClusterFeed feed,
      SourceCatalog catalog,
      HistoryWriter writer,
      HistoryMetrics metrics) {
    this.runner = runner;
    this.feed = feed;
    this.catalog = catalog;
    this.writer = writer;
    this.metrics = metrics;
    logCollector = new LogCollector(feed, writer, metrics);
  }

  /** Returns once every read that a collector has confirmed to its store node is in the writer. */
  void stopTasks() throws InterruptedException {
    followers.values().forEach(running -> running.thread.interrupt());
    for (Thread collector : collectors.values()) {
      TaskRunner.stopTask(collector);
    }
  }

  void updateCollectors(List<String> nodeIds) throws InterruptedException {
    for (String nodeId : List.copyOf(collectors.keySet())) {
      if (!nodeIds.contains(nodeId)) {
        TaskRunner.stopTask(Objects.requireNonNull(collectors.remove(nodeId)));
      }
    }
    for (String nodeId : nodeIds) {
      collectors.computeIfAbsent(
          nodeId,
          _ ->
              runner.startTask(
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
    Thread.sleep(Math.max(TaskRunner.POLL_INTERVAL.toMillis(), taskCount / 2));
  }

  void updateFollowers(List<Keyspace> keyspaces, List<ShardStream> savedStreams)
      throws InterruptedException {
    Map<Integer, KeyRange> ranges = computeKeyRanges(keyspaces);
    for (int shardId : List.copyOf(followers.keySet())) {
      if (!ranges.containsKey(shardId)) {
        RunningFollower running = Objects.requireNonNull(followers.remove(shardId));
        TaskRunner.stopTask(running.thread);
        running.follower.endStream();
      }
    }
    Map<Integer, ShardStream> openStreams = new HashMap<>();
    for (ShardStream stream : savedStreams) {
      if (stream.openSegments() != null && ranges.containsKey(stream.keys().shardId())) {
        openStreams.put(stream.keys().shardId(), stream);
      } else {
        writer.append(Map.of(), List.of(stream.withOpenSegments(null)));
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
        runner.startTask(
            "following shard " + keys.shardId(),
            Duration.ZERO,
            () -> {
              if (!follower.advance(TaskRunner.POLL_INTERVAL)) {
                pausePolling(followers.size());
              }
            }));
  }

  private static Map<Integer, KeyRange> computeKeyRanges(List<Keyspace> keyspaces) {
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
    return ranges;
  }
}
