package dev.genlock.training.join;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.EventKey;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.history.timeline.EqualSources;
import dev.genlock.history.timeline.HeapBudget;
import dev.genlock.history.timeline.KeyTimeline;
import dev.genlock.history.timeline.RowVersion;
import dev.genlock.history.timeline.SourceTimeline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Joins lookups to what one source served at their times, according to a history node's files. */
final class RecordedJoin {
  private final SourceDefinition source;
  private final IdentityHashMap<Source, SourceTimeline> timelinesBySource = new IdentityHashMap<>();
  private final SourceTimeline[] timelines;
  private final KeyTimeline[] keys;
  private final IntToLongFunction getTimeMicros;

  /** {@code lookbackMicros} is an age at which no event has an effect. */
  RecordedJoin(
      HistoryDirectory directory,
      SourceUse use,
      long lookbackMicros,
      int lookupCount,
      IntFunction<byte[]> getKey,
      IntToLongFunction getTimeMicros)
      throws IOException {
    source = use.definition();
    this.getTimeMicros = getTimeMicros;
    long lastMicros =
        IntStream.range(0, lookupCount).mapToLong(getTimeMicros).max().orElse(Long.MIN_VALUE);
    Function<HistoryIndex, EqualSources> findSources =
        next -> new EqualSources(next.sources(), source, use.name().number());
    HistoryIndex index =
        directory.awaitIndex(
            lastMicros,
            next -> {
              Source recorded = findSources.apply(next).findSource(lastMicros);
              return recorded == null ? next.timeMicros() : next.computeRecordedMicros(recorded);
            });
    EqualSources sources = findSources.apply(index);
    if (sources.findSource(lastMicros) == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "the history in %s has no source with the definition of %s; give its files as --source"
              .formatted(directory, use.name()));
    }
    HeapBudget heapBudget = new HeapBudget(Runtime.getRuntime().maxMemory() / 2);
    timelines = new SourceTimeline[lookupCount];
    keys = new KeyTimeline[lookupCount];
    for (int lookup = 0; lookup < lookupCount; lookup++) {
      long timeMicros = getTimeMicros.applyAsLong(lookup);
      Source recorded = Objects.requireNonNull(sources.findSource(timeMicros));
      SourceTimeline timeline = timelinesBySource.get(recorded);
      if (timeline == null) {
        timeline =
            new SourceTimeline(
                directory,
                index,
                new SourceTimeline.Query(recorded, lookbackMicros, 0, heapBudget));
        timelinesBySource.put(recorded, timeline);
      }
      timelines[lookup] = timeline;
      keys[lookup] = timeline.addLookup(getKey.apply(lookup), timeMicros);
    }
    for (SourceTimeline timeline : timelinesBySource.values()) {
      timeline.readRows();
    }
  }

  static GenlockException createReadError(Object location, IOException cause) {
    return new GenlockException(
        ErrorCode.UNAVAILABLE, "cannot read the history in " + location + ": " + cause, cause);
  }

  long getRowCount() {
    return timelinesBySource.values().stream().mapToLong(SourceTimeline::getRowCount).sum();
  }

  List<String> listLostFiles() {
    return timelinesBySource.values().stream()
        .flatMap(timeline -> timeline.listLostFiles().stream())
        .sorted()
        .toList();
  }

  List<byte @Nullable []> findRows(int firstLookup, int rowCount) {
    byte[] @Nullable [] rows = new byte[rowCount][];
    Arrays.setAll(
        rows, row -> keys[firstLookup + row].findRow(getTimeMicros.applyAsLong(firstLookup + row)));
    return Arrays.asList(rows);
  }

  /** Like {@link AggregateJoin#computeRows}, with {@link KeyTimeline#UNKNOWN_ROW} in gaps. */
  List<byte @Nullable []> computeRows(
      AggregateJoin join, long maxStalenessMicros, int firstLookup, int rowCount) {
    byte[] @Nullable [] rows = new byte[rowCount][];
    Arrays.fill(rows, KeyTimeline.UNKNOWN_ROW);
    Map<KeyTimeline, List<Integer>> lookupsByKey =
        IntStream.range(firstLookup, firstLookup + rowCount)
            .boxed()
            .collect(Collectors.groupingBy(lookup -> keys[lookup]));
    Queue<AggregateJoin.Sweeper> idleSweepers = new ConcurrentLinkedQueue<>();
    lookupsByKey.entrySet().parallelStream()
        .forEach(
            entry -> {
              AggregateJoin.Sweeper sweeper =
                  Objects.requireNonNullElseGet(idleSweepers.poll(), join::createSweeper);
              List<Integer> lookups = entry.getValue();
              lookups.sort(Comparator.comparingLong(getTimeMicros::applyAsLong));
              int segmentId = 0;
              for (int lookup : lookups) {
                long timeMicros = getTimeMicros.applyAsLong(lookup);
                KeyTimeline.Events events = entry.getKey().findEvents(timeMicros);
                Watermark watermark =
                    events == null
                        ? null
                        : timelines[lookup].findWatermark(
                            events.segment().versionId(), timeMicros, maxStalenessMicros);
                if (events == null || watermark == null) {
                  continue;
                }
                if (events.segment().id() != segmentId) {
                  segmentId = events.segment().id();
                  sweeper.startKey(convertEvents(source, events.versions()), lookups.size());
                }
                rows[lookup - firstLookup] =
                    sweeper.computeRow(
                        timeMicros, watermark.completeSinceMicros(), watermark.watermarkMicros());
              }
              idleSweepers.add(sweeper);
            });
    return Arrays.asList(rows);
  }

  static List<EventIndex.Version> convertEvents(
      SourceDefinition source, List<RowVersion> versions) {
    ValueType idType =
        source.columns().get(source.findColumnIndex(source.requireEvents().idField())).type();
    List<EventIndex.Version> converted = new ArrayList<>(versions.size());
    for (RowVersion version : versions) {
      converted.add(
          EventIndex.Version.create(
              version.row(),
              EventKey.decodeId(idType, version.key(), 0, version.key().length),
              converted.size(),
              version.timeMicros(),
              /* firstKeyHash= */ 0));
    }
    return converted;
  }
}
