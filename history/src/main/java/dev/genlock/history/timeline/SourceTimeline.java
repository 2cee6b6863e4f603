package dev.genlock.history.timeline;

import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.Staleness;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.ShardStream;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.history.file.HistoryIndex.TableFile;
import dev.genlock.history.file.Segment;
import dev.genlock.history.file.Tables;
import dev.genlock.history.file.UndatedCommit;
import dev.genlock.history.file.WatermarkSample;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads what one source generation served for a set of (key, time) lookups, in one pass over its
 * files. The heap holds only the rows that the lookups need.
 */
public final class SourceTimeline {
  /** A {@link KeyTimeline} with one span and no rows, and its entry in {@link #keys}. */
  private static final int HEAP_BYTES_PER_KEY = 400;

  private static final int HEAP_BYTES_PER_LOOKUP = 24;

  private final HistoryDirectory directory;
  private final HistoryIndex index;
  private final Query query;
  private final Map<Integer, List<Span>> spansByStreamId = new HashMap<>();
  private final List<ShardStream> streams;
  private final Map<List<Integer>, List<Span>> spansByStreamIds = new HashMap<>();
  private final Map<ByteBuffer, KeyTimeline> keys = new HashMap<>();
  private final Map<Integer, List<WatermarkSample>> samplesByVersionId = new HashMap<>();
  private final Map<Integer, List<Long>> erasedRemovalTimes = new HashMap<>();
  private final List<LostPeriod> lostPeriods = new ArrayList<>();
  private final List<String> lostFileNames = new ArrayList<>();
  private List<TableFile> lostWatermarkFiles = List.of();
  private long minMicros = Long.MAX_VALUE;
  private long maxMicros = Long.MIN_VALUE;
  private long rowCount;

  /**
   * @param lookbackMicros an age at which no event has an effect, or {@code Long.MAX_VALUE}
   * @param marginMicros how far from the time of a lookup its key is asked too
   * @param heapBudget for the lookups and their rows together
   */
  public record Query(
      Source source, long lookbackMicros, long marginMicros, HeapBudget heapBudget) {
    boolean hasEvents() {
      return source.definition().isEventSource();
    }
  }

  public SourceTimeline(HistoryDirectory directory, HistoryIndex index, Query query)
      throws IOException {
    this.directory = directory;
    this.index = index;
    this.query = query;
    Map<Integer, Segment> segments = new TreeMap<>();
    List<UndatedCommit> undatedCommits = new ArrayList<>();
    readTable(
            Tables.getSegmentTable(query.source.id()),
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            block -> {
              if (block.tag() < 0) {
                undatedCommits.add(UndatedCommit.fromBlock(block));
              } else {
                segments.put(block.tag(), Segment.fromBlock(block));
              }
            })
        .forEach(file -> lostPeriods.add(new LostPeriod(file.minMicros(), file.maxMicros(), true)));
    Map<Integer, List<Segment>> byStreamId =
        segments.values().stream().collect(Collectors.groupingBy(Segment::streamId));
    Map<Integer, List<UndatedCommit>> commitsBySegmentId =
        undatedCommits.stream().collect(Collectors.groupingBy(UndatedCommit::segmentId));
    streams =
        index.streams().stream().filter(stream -> byStreamId.containsKey(stream.id())).toList();
    for (ShardStream stream : streams) {
      List<Span> spans = new ArrayList<>();
      long endMicros = Math.min(stream.endMicros(), query.source.endMicros());
      for (Segment segment : Objects.requireNonNull(byStreamId.get(stream.id())).reversed()) {
        spans.addFirst(
            new Span(
                segment,
                endMicros,
                stream.keys().recoveryEpoch(),
                commitsBySegmentId.getOrDefault(segment.id(), List.of())));
        endMicros = Math.min(endMicros, segment.startMicros() - 1);
      }
      spansByStreamId.put(stream.id(), spans);
    }
  }

  /** Adds a lookup. The result answers after {@link #readRows}. */
  public KeyTimeline addLookup(byte[] key, long timeMicros) {
    addHeapBytes(HEAP_BYTES_PER_LOOKUP);
    KeyTimeline timeline =
        keys.computeIfAbsent(
            ByteBuffer.wrap(key),
            _ -> {
              addHeapBytes(HEAP_BYTES_PER_KEY + key.length);
              return new KeyTimeline(query, listSpans(key));
            });
    timeline.addTime(timeMicros);
    minMicros = Math.min(minMicros, timeMicros - query.marginMicros);
    maxMicros = Math.max(maxMicros, timeMicros + query.marginMicros);
    return timeline;
  }

  private List<Span> listSpans(byte[] key) {
    long hash = KeyHash.compute(key, 0, key.length);
    return spansByStreamIds.computeIfAbsent(
        streams.stream()
            .filter(stream -> stream.keys().containsKey(hash))
            .map(ShardStream::id)
            .toList(),
        ids -> ids.stream().map(spansByStreamId::get).flatMap(List::stream).toList());
  }

  /** Must be called once, after the last {@link #addLookup}. */
  public void readRows() throws IOException {
    long firstMicros = Long.MAX_VALUE;
    long lastMicros = maxMicros;
    for (KeyTimeline key : keys.values()) {
      for (SpanRows rows : key.prepareSpans()) {
        Segment segment = rows.span.segment();
        firstMicros = Math.min(firstMicros, segment.startMicros());
        lastMicros =
            Math.max(
                lastMicros, segment.isScanned() ? segment.scanEndMicros() : segment.startMicros());
      }
    }
    readTable(Tables.getRowTable(query.source.id()), firstMicros, lastMicros, this::addRows)
        .forEach(
            file -> lostPeriods.add(new LostPeriod(file.minMicros(), file.maxMicros(), false)));
    keys.values().forEach(key -> key.finish(lostPeriods, erasedRemovalTimes));
    if (query.hasEvents() && !keys.isEmpty()) {
      readWatermarks();
    }
  }

  /** Returns the lost files. */
  private List<TableFile> readTable(
      String table, long firstMicros, long lastMicros, Consumer<Block> consumer)
      throws IOException {
    List<TableFile> lostFiles =
        directory.readBlocks(index, table, firstMicros, lastMicros, consumer);
    lostFiles.forEach(file -> lostFileNames.add("tables/" + table + "/" + file.name()));
    return lostFiles;
  }

  private void addRows(Block block) {
    byte[] bytes = block.bytes();
    for (RowBlockReader row = new RowBlockReader(bytes); row.next(); rowCount++) {
      if (row.getTableId() == Tables.ERASED_REMOVAL_TABLE_ID) {
        addErasedRemoval(block);
        continue;
      }
      int length = EventKey.getEntityKeyLength(bytes, row.getKeyOffset(), row.getKeyLength());
      KeyTimeline key = keys.get(ByteBuffer.wrap(bytes, row.getKeyOffset(), length));
      if (key != null) {
        addHeapBytes(
            key.addRow(
                block,
                row,
                Arrays.copyOfRange(bytes, row.getKeyOffset(), row.getKeyOffset() + length)));
      }
    }
  }

  private void addErasedRemoval(Block block) {
    List<Long> times = erasedRemovalTimes.computeIfAbsent(block.tag(), _ -> new ArrayList<>());
    if (times.isEmpty() || times.getLast() != block.timeMicros()) {
      addHeapBytes(HEAP_BYTES_PER_LOOKUP);
      times.add(block.timeMicros());
    }
  }

  private void addHeapBytes(long byteCount) {
    query.heapBudget.addBytes(query.source, byteCount);
  }

  private void readWatermarks() throws IOException {
    String table = Tables.getWatermarkTable(query.source.id());
    List<TableFile> files = index.listFiles(table);
    long firstMicros =
        files.stream()
            .mapToLong(TableFile::maxMicros)
            .filter(micros -> micros <= minMicros)
            .max()
            .orElse(minMicros);
    long lastMicros =
        files.stream()
            .mapToLong(TableFile::minMicros)
            .filter(micros -> micros > maxMicros)
            .min()
            .orElse(maxMicros);
    lostWatermarkFiles =
        readTable(
            table,
            firstMicros,
            lastMicros,
            block ->
                samplesByVersionId
                    .computeIfAbsent(block.tag(), _ -> new ArrayList<>())
                    .add(WatermarkSample.fromBlock(block)));
  }

  /**
   * Returns the watermark that a data version had at a time, whose start excludes the events that
   * may have expired. Where the node took no samples, it returns null unless those on both sides
   * give the same statuses.
   */
  public @Nullable Watermark findWatermark(
      int versionId, long timeMicros, long maxStalenessMicros) {
    List<WatermarkSample> samples = samplesByVersionId.getOrDefault(versionId, List.of());
    int sampleIndex = SortedLists.findLastIndex(samples, WatermarkSample::timeMicros, timeMicros);
    if (sampleIndex < 0) {
      return null;
    }
    WatermarkSample sample = samples.get(sampleIndex);
    for (TableFile lost : lostWatermarkFiles) {
      if (lost.minMicros() <= timeMicros && lost.maxMicros() >= sample.timeMicros()) {
        return null;
      }
    }
    Watermark before = sample.watermark();
    if (timeMicros - sample.timeMicros() > 2 * WatermarkSample.INTERVAL_MICROS) {
      Watermark after =
          sampleIndex + 1 < samples.size() ? samples.get(sampleIndex + 1).watermark() : null;
      if (after == null
          || after.completeSinceMicros() != before.completeSinceMicros()
          || Staleness.isStale(before.watermarkMicros(), maxStalenessMicros, timeMicros)
              != Staleness.isStale(after.watermarkMicros(), maxStalenessMicros, timeMicros)) {
        return null;
      }
    }
    return new Watermark(
        versionId,
        Math.max(before.completeSinceMicros(), sample.expiredBeforeMicros()),
        before.watermarkMicros());
  }

  /** Returns the paths of the lost files that the lookups could have needed. */
  public List<String> listLostFiles() {
    return lostFileNames;
  }

  /** Returns the number of recorded rows that {@link #readRows} has read. */
  public long getRowCount() {
    return rowCount;
  }
}
