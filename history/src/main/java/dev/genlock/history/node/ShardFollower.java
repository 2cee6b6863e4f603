package dev.genlock.history.node;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryIndex.KeyRange;
import dev.genlock.history.file.HistoryIndex.ShardStream;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.history.file.Segment;
import dev.genlock.history.file.Tables;
import dev.genlock.history.file.UndatedCommit;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the changes to one shard's served rows. Where the log does not give a table's rows, it
 * starts a {@link Segment} and scans the table: at the start of a stream, after the switch of a
 * data version, after the loss of a file, and after a segment without removals. A scan counts once
 * the log has been read beyond its end, and shows no other switch. Not thread-safe.
 */
final class ShardFollower {
  private static final Logger LOG = LoggerFactory.getLogger(ShardFollower.class);

  private final ClusterFeed feed;
  private final SourceCatalog catalog;
  private final HistoryWriter writer;
  private final HistoryMetrics metrics;
  private KeyRange keys;

  /** Null until the first reply. */
  private @Nullable ShardStream stream;

  private Map<Integer, Segment> segments = new TreeMap<>();
  private final Map<String, List<Block>> blocks = new HashMap<>();

  /** By segment id, the scans that have begun. Those that have ended have no cursor. */
  private final Map<Integer, ClientRequest.@Nullable ScanCursor> scans = new HashMap<>();

  /** {@code stream} is the shard's open stream, if the history has one. */
  ShardFollower(
      ClusterFeed feed,
      SourceCatalog catalog,
      HistoryWriter writer,
      HistoryMetrics metrics,
      KeyRange keys,
      @Nullable ShardStream stream) {
    this.feed = feed;
    this.catalog = catalog;
    this.writer = writer;
    this.metrics = metrics;
    this.keys = keys;
    this.stream = stream;
    if (stream != null) {
      segments.putAll(Objects.requireNonNull(stream.openSegments()));
    }
  }

  /**
   * Reads one reply of changes, and scans for up to {@code interval}. Returns whether work remains.
   */
  boolean advance(Duration interval) throws InterruptedException {
    writer.awaitSpace();
    long afterIndex =
        stream != null ? stream.lastIndex() : catalog.isInitialShard(keys.shardId()) ? 0 : -1;
    ClientReply.Changes changes =
        feed.readChanges(
            keys.keyspaceId(),
            new ClientRequest.ReadChanges(
                keys.shardId(),
                afterIndex,
                stream == null ? 0 : stream.logEpoch(),
                !scans.isEmpty()));
    recordChanges(changes, catalog.awaitSources(changes.epoch()));
    if (!changes.isLast()) {
      return true;
    }
    long endNanos = System.nanoTime() + interval.toNanos();
    boolean hasScanned = false;
    while (System.nanoTime() - endNanos < 0 && scanPage()) {
      hasScanned = true;
    }
    return hasScanned;
  }

  /** Ends the stream, because the shard serves no keys any more. */
  void endStream() {
    if (stream != null) {
      writer.append(Map.of(), List.of(stream.withOpenSegments(null)));
    }
  }

  /** Records one reply. {@code sources} are by id, and at least as new as its epoch. */
  void recordChanges(ClientReply.Changes changes, Map<Integer, Source> sources) {
    List<ShardStream> changedStreams = new ArrayList<>();
    ShardStream current = stream;
    if (current == null || !changes.isContinuous()) {
      if (current != null) {
        LOG.warn(
            "The log of shard {} no longer has the entries after {}; scanning its tables",
            keys.shardId(),
            Timestamps.format(current.endMicros()));
        metrics.gaps.increment();
        changedStreams.add(current.withOpenSegments(null));
      }
      current = startStream(changes);
    }
    long timeMicros = current.endMicros();
    for (ClientReply.Commit commit : changes.commits()) {
      // The clock of a new primary may be behind that of its predecessor.
      timeMicros = Math.max(timeMicros + 1, commit.timeMicros());
      recordCommit(current, commit, timeMicros, sources);
    }
    timeMicros = Math.max(timeMicros, changes.timeMicros());
    long endMicros = timeMicros;
    segments
        .keySet()
        .removeIf(id -> !sources.containsKey(id) || sources.get(id).endMicros() < endMicros);
    if (changes.isLast()) {
      for (Source source : sources.values()) {
        if (source.keyspaceId() == keys.keyspaceId() && source.endMicros() == Long.MAX_VALUE) {
          Segment segment = getOrStartSegment(current, source, timeMicros);
          long lostUntilMicros = writer.getLostUntilMicros(source.id());
          if ((segment.startMicros() <= lostUntilMicros && lostUntilMicros < timeMicros)
              || lacksRemovals(segment, source)) {
            startUnscannedSegment(current, source.id(), timeMicros);
          } else {
            finishScan(source.id(), segment, changes, timeMicros);
          }
        }
      }
    }
    scans
        .keySet()
        .retainAll(
            segments.values().stream()
                .filter(segment -> !segment.isScanned())
                .map(Segment::id)
                .toList());
    stream =
        new ShardStream(
            current.id(),
            current.keys(),
            current.startMicros(),
            timeMicros,
            changes.lastIndex(),
            changes.forcedRecoveryEpoch(),
            new TreeMap<>(segments));
    changedStreams.add(stream);
    writer.append(blocks, changedStreams);
    blocks.clear();
  }

  /** The rows of such a segment include those that expired unrecorded, which only a scan shows. */
  private static boolean lacksRemovals(Segment segment, Source source) {
    return !segment.hasRemovals()
        && !source.definition().isEventSource()
        && source.computeExpiredBeforeMicros(segment.startMicros()) != Long.MIN_VALUE;
  }

  private ShardStream startStream(ClientReply.Changes changes) {
    long startMicros = changes.isContinuous() ? Timestamps.MIN_MICROS : changes.timeMicros();
    keys =
        new KeyRange(
            keys.keyspaceId(),
            keys.shardId(),
            keys.slotCount(),
            keys.slots(),
            catalog.getRecoveryEpoch(keys.keyspaceId()));
    ShardStream started =
        new ShardStream(writer.allocateId(), keys, startMicros, startMicros, 0, 0, null);
    segments = new TreeMap<>();
    if (!changes.isContinuous()) {
      changes
          .versionIds()
          .keySet()
          .forEach(sourceId -> startUnscannedSegment(started, sourceId, startMicros));
    }
    return started;
  }

  private void recordCommit(
      ShardStream current,
      ClientReply.Commit commit,
      long timeMicros,
      Map<Integer, Source> sources) {
    Map<Integer, RowBlockWriter> rowsBySource = new HashMap<>();
    RowBlockWriter rows = null;
    int tableId = 0;
    for (byte[] block : List.of(commit.removedKeys(), commit.rows())) {
      for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
        if (rows == null || tableId != row.getTableId()) {
          tableId = row.getTableId();
          rows = rowsBySource.computeIfAbsent(tableId, _ -> new RowBlockWriter());
        }
        rows.append(tableId, row);
      }
    }
    // A source that was created and retired while no node ran has no known definition.
    rowsBySource.keySet().removeIf(sourceId -> !sources.containsKey(sourceId));
    rowsBySource.forEach(
        (sourceId, sourceRows) -> {
          Source source = Objects.requireNonNull(sources.get(sourceId));
          if (timeMicros <= source.endMicros()) {
            addBlock(
                Tables.getRowTable(sourceId),
                new Block(
                    getOrStartSegment(current, source, timeMicros).id(),
                    timeMicros,
                    sourceRows.toByteArray()));
            markIfUndated(sourceId, commit, timeMicros);
            metrics.rows.increment(sourceRows.getRowCount());
          }
        });
    for (int sourceId : commit.switchedSourceIds()) {
      startUnscannedSegment(current, sourceId, timeMicros);
      markIfUndated(sourceId, commit, timeMicros);
    }
  }

  /** {@code commit} has been recorded at {@code timeMicros} in the source's open segment. */
  private void markIfUndated(int sourceId, ClientReply.Commit commit, long timeMicros) {
    if (commit.latestMicros() > timeMicros) {
      int segmentId = Objects.requireNonNull(segments.get(sourceId)).id();
      addBlock(
          Tables.getSegmentTable(sourceId),
          new UndatedCommit(segmentId, timeMicros, commit.latestMicros()).toBlock());
    }
  }

  /**
   * A table that the shard lacked at the start of the stream has been empty up to {@code
   * timeMicros}.
   */
  private Segment getOrStartSegment(ShardStream current, Source source, long timeMicros) {
    Segment segment = segments.get(source.id());
    if (segment == null) {
      long startMicros =
          Math.max(current.startMicros(), Math.min(timeMicros, source.startMicros()));
      segment =
          new Segment(writer.allocateId(), current.id(), startMicros, source.id(), startMicros);
      putSegment(source.id(), segment);
    }
    return segment;
  }

  private void startUnscannedSegment(ShardStream current, int sourceId, long timeMicros) {
    putSegment(
        sourceId, new Segment(writer.allocateId(), current.id(), timeMicros, 0, Segment.UNSCANNED));
  }

  private void finishScan(
      int sourceId, Segment segment, ClientReply.Changes changes, long timeMicros) {
    if (hasScanEnded(segment) && !segment.isScanned()) {
      putSegment(
          sourceId,
          new Segment(
              segment.id(),
              segment.streamId(),
              segment.startMicros(),
              changes.versionIds().getOrDefault(sourceId, sourceId),
              timeMicros,
              segment.hasRemovals()));
    }
  }

  private boolean hasScanEnded(Segment segment) {
    return scans.containsKey(segment.id()) && scans.get(segment.id()) == null;
  }

  private void putSegment(int sourceId, Segment segment) {
    segments.put(sourceId, segment);
    addBlock(Tables.getSegmentTable(sourceId), segment.toBlock());
  }

  private void addBlock(String table, Block block) {
    blocks.computeIfAbsent(table, _ -> new ArrayList<>()).add(block);
  }

  /** Returns false if no table needs a scan. */
  private boolean scanPage() throws InterruptedException {
    Map.Entry<Integer, Segment> next =
        segments.entrySet().stream()
            .filter(entry -> !entry.getValue().isScanned() && !hasScanEnded(entry.getValue()))
            .findFirst()
            .orElse(null);
    if (next == null) {
      return false;
    }
    Segment segment = next.getValue();
    writer.awaitSpace();
    ClientReply.ScanPage page;
    try {
      page =
          feed.readPage(
              keys.keyspaceId(),
              new ClientRequest.Scan(keys.shardId(), next.getKey(), scans.get(segment.id())));
    } catch (GenlockException e) {
      if (e.getCode() == ErrorCode.CONFLICT) {
        scans.remove(segment.id());
      }
      throw e;
    }
    scans.put(segment.id(), page.next());
    if (page.rows().length > 0) {
      writer.append(
          Map.of(
              Tables.getRowTable(next.getKey()),
              List.of(new Block(-segment.id(), segment.startMicros(), page.rows()))),
          List.of());
      metrics.scannedBytes.increment(page.rows().length);
    }
    return true;
  }
}
