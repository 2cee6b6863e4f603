package dev.genlock.history.node;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.history.file.Tables;
import dev.genlock.history.file.WatermarkSample;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.serving.ClientReply;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The node's copy of the cluster's sources and keyspaces. It records the sources and their
 * watermarks. Thread-safe.
 */
final class SourceCatalog {
  /** The summary that release 0.4.0 wrote, with the generation and its former retention. */
  private static final Pattern RETENTION_CHANGE =
      Pattern.compile("retention of (\\S+) from (\\S+) to \\S+");

  private final HistoryWriter writer;
  private final Map<Integer, WatermarkSample> lastSamples = new HashMap<>();
  private Map<Integer, Source> sources = new TreeMap<>();
  private ClientReply.SourceLayout layout =
      new ClientReply.SourceLayout(List.of(), List.of(), 0, 0, List.of(), List.of());
  private final Set<Integer> initialShardIds = new HashSet<>();
  private long epoch = -1;
  private long timeMicros;
  private int lastShardId;
  private int lastKeyspaceId;

  SourceCatalog(HistoryWriter writer) {
    this.writer = writer;
    HistoryIndex index = writer.getPublishedIndex();
    index.sources().forEach(source -> sources.put(source.id(), source));
    timeMicros = index.timeMicros();
    lastShardId = index.lastShardId();
    // An index of release 0.4.0 names its keyspaces only in its streams.
    lastKeyspaceId =
        index.streams().stream()
            .mapToInt(stream -> stream.keys().keyspaceId())
            .reduce(index.lastKeyspaceId(), Math::max);
  }

  synchronized long getEpoch() {
    return epoch;
  }

  synchronized ClientReply.SourceLayout getLayout() {
    return layout;
  }

  /** Returns all sources that the node has seen by id, once it has seen {@code minEpoch}. */
  synchronized Map<Integer, Source> awaitSources(long minEpoch) throws InterruptedException {
    while (epoch < minEpoch) {
      wait();
    }
    return sources;
  }

  /**
   * Returns whether the shard is known to be as old as its keyspace, so that its log has every
   * write.
   */
  synchronized boolean isInitialShard(int shardId) {
    return initialShardIds.contains(shardId);
  }

  /** Returns the keyspace's newest forced recovery epoch. */
  synchronized long getRecoveryEpoch(int keyspaceId) {
    return layout.keyspaces().stream()
        .filter(keyspace -> keyspace.id() == keyspaceId)
        .mapToLong(Keyspace::forcedRecoveryEpoch)
        .max()
        .orElse(0);
  }

  /** Returns the sources that can expire rows, and whose earlier retentions are not recorded. */
  synchronized List<Source> listSourcesWithoutRetentions() {
    return sources.values().stream()
        .filter(source -> source.maxRetentionMicros() == 0)
        .filter(source -> source.definition().retention() != null)
        .filter(source -> !source.definition().isEventSource())
        .toList();
  }

  /**
   * Records the retentions that {@code source} had since its history began. An index of release
   * 0.4.0 has only the newest, but {@code changes} from the registry's audit log name the others.
   */
  synchronized void addEarlierRetentions(Source source, List<HistoryReply.Entry> changes) {
    Source updated = source;
    for (HistoryReply.Entry change : changes) {
      Matcher matcher = RETENTION_CHANGE.matcher(change.summary());
      if (matcher.matches()
          && matcher.group(1).equals(source.getName().toString())
          && Timestamps.toMicros(change.time()) >= source.startMicros()) {
        Duration retention = Durations.parse(matcher.group(2));
        long micros = retention == null ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.convert(retention);
        updated = updated.withMaxRetentionMicros(Math.max(micros, updated.maxRetentionMicros()));
      }
    }
    sources = new TreeMap<>(sources);
    sources.put(source.id(), updated);
  }

  synchronized void applyReply(ClientReply.Sources reply) {
    if (reply.epoch() < epoch) {
      return;
    }
    if (reply.layout() != null) {
      layout = reply.layout();
      updateSources();
      updateShards();
    }
    epoch = reply.epoch();
    timeMicros = Math.max(timeMicros, reply.timeMicros());
    writer.updateSources(
        List.copyOf(sources.values()), timeMicros, lastShardId, lastKeyspaceId, layout.nodeIds());
    if (writer.hasSpace()) {
      recordWatermarks(reply.watermarks());
    }
    notifyAll();
  }

  private void updateSources() {
    Map<Integer, Source> updated = new TreeMap<>();
    sources.forEach(
        (id, known) ->
            updated.put(
                id,
                known.with().id(id).endMicros(Math.min(known.endMicros(), timeMicros)).build()));
    for (SourceGeneration source : layout.sources()) {
      Source known = sources.get(source.id());
      updated.put(
          source.id(),
          new Source(
              source.id(),
              source.number(),
              source.keyspaceId(),
              source.definition(),
              known == null ? timeMicros : known.startMicros(),
              Long.MAX_VALUE,
              source.readableSinceMicros(),
              source.expiredBeforeMicros(),
              known == null ? 0 : known.computeMaxRetentionMicros()));
    }
    sources = updated;
  }

  /** Shard ids are consecutive, so a reshard that has ended unseen leaves a hole in them. */
  private void updateShards() {
    Set<Integer> shardIds = new HashSet<>();
    for (Keyspace keyspace : layout.keyspaces()) {
      shardIds.addAll(keyspace.shardIds());
      shardIds.addAll(keyspace.reshard() == null ? List.of() : keyspace.reshard().idleShardIds());
    }
    int firstMissingId = lastShardId + 1;
    while (shardIds.contains(firstMissingId)) {
      firstMissingId++;
    }
    for (Keyspace keyspace : layout.keyspaces()) {
      boolean isSwitched =
          keyspace.reshard() != null && keyspace.reshard().phase() == Reshard.Phase.SWITCHED;
      if (keyspace.id() > lastKeyspaceId
          && !isSwitched
          && Collections.max(keyspace.shardIds()) < firstMissingId
          && Collections.min(keyspace.shardIds()) > lastShardId) {
        initialShardIds.addAll(keyspace.shardIds());
      }
    }
    lastKeyspaceId =
        layout.keyspaces().stream().mapToInt(Keyspace::id).reduce(lastKeyspaceId, Math::max);
    lastShardId = shardIds.stream().reduce(lastShardId, Math::max);
  }

  private void recordWatermarks(List<Watermark> watermarks) {
    Map<Integer, Watermark> byVersionId = new HashMap<>();
    watermarks.forEach(watermark -> byVersionId.put(watermark.tableId(), watermark));
    for (SourceGeneration source : layout.sources()) {
      for (DataVersion version : source.dataVersions()) {
        Watermark watermark = byVersionId.get(version.tableId());
        WatermarkSample last = lastSamples.get(version.tableId());
        if (watermark != null
            && (last == null
                || !last.watermark().equals(watermark)
                || timeMicros - last.timeMicros() > WatermarkSample.INTERVAL_MICROS)) {
          WatermarkSample sample =
              new WatermarkSample(
                  timeMicros, watermark, source.getRetentionFloorMicros(timeMicros));
          lastSamples.put(version.tableId(), sample);
          writer.append(
              Map.of(Tables.getWatermarkTable(source.id()), List.of(sample.toBlock())), List.of());
        }
      }
    }
    lastSamples.keySet().retainAll(byVersionId.keySet());
  }
}
