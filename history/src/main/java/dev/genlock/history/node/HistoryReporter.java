package dev.genlock.history.node;

import dev.genlock.client.GenlockClient;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.ShardStream;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryNodeReply;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Tells the registry where the history is, which erasures it has purged, and its problems. */
final class HistoryReporter {
  private static final Duration MAX_SILENT_LAG = Duration.ofMinutes(1);

  private final GenlockClient client;
  private final ClusterFeed feed;
  private final HistoryWriter writer;
  private final TaskRunner runner;
  private final FileMaintainer maintainer;
  private final String location;
  private final URI url;

  HistoryReporter(
      GenlockClient client,
      ClusterFeed feed,
      HistoryWriter writer,
      TaskRunner runner,
      FileMaintainer maintainer,
      String location,
      URI url) {
    this.client = client;
    this.feed = feed;
    this.writer = writer;
    this.runner = runner;
    this.maintainer = maintainer;
    this.location = location;
    this.url = url;
  }

  void sendReport() throws InterruptedException {
    List<String> problems = new ArrayList<>();
    Duration lag = computeLag();
    if (lag.compareTo(MAX_SILENT_LAG) > 0) {
      problems.add("the history is %d s behind the cluster".formatted(lag.toSeconds()));
    }
    runner.getFailures().entrySet().stream()
        .limit(3)
        .forEach(
            failure ->
                problems.add(
                    "the history node fails in " + failure.getKey() + ": " + failure.getValue()));
    maintainer.listProblems().stream().limit(3).forEach(problems::add);
    var _ =
        feed.callAdmin(
            new AdminRequest.ReportHistoryNode(
                new HistoryNodeReply(
                    location, url.toString(), writer.getPublishedIndex().purgedErasureEpoch()),
                problems));
  }

  Duration computeLag() {
    HistoryIndex index = writer.getPublishedIndex();
    long recordedMicros =
        index.streams().stream()
            .filter(stream -> stream.openSegments() != null)
            .mapToLong(ShardStream::endMicros)
            .reduce(index.timeMicros(), Math::min);
    return Duration.of(
        Math.max(0, client.getClusterTimeMicros() - recordedMicros), ChronoUnit.MICROS);
  }
}
