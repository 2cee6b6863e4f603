package dev.genlock.training.join;

import static dev.genlock.core.error.GenlockException.limitExceeded;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.EventCollisions;
import dev.genlock.core.row.GroupingKeys;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.RowWriter;
import dev.genlock.ingest.file.Field;
import dev.genlock.ingest.file.FileRows;
import dev.genlock.ingest.file.RowConsumer;
import dev.genlock.ingest.load.EventRuns;
import dev.genlock.ingest.load.SourceFields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects, in one unordered pass over the history of an event source, the events of one grouping
 * that (key, time) lookups can include, and the watermark at each of their times.
 */
final class EventIndex {
  /** What a {@link Version} takes beside its row and a string id. */
  private static final int HEAP_BYTES_PER_VERSION = 88;

  /**
   * One version of an event, with either kind of id.
   *
   * @param firstKeyHash the hash of a file row's key in the first grouping, if this is a later one
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Version(
      byte[] row,
      long numericId,
      byte @Nullable [] textId,
      long fileIndex,
      long visibleMicros,
      long firstKeyHash) {
    static final Comparator<Version> ORDER =
        Comparator.comparingLong(Version::getEventMicros)
            .thenComparingLong(Version::numericId)
            .thenComparing(Version::textId, Arrays::compareUnsigned)
            .thenComparing(
                version -> RowPosition.read(version.row, 0, version.row.length),
                RowPosition::compareIgnoringContent)
            .thenComparingLong(Version::fileIndex);

    long getEventMicros() {
      return RowHeader.getEventTimeMicros(row, 0);
    }

    /** {@code id} is a Long or a String. */
    static Version create(
        byte[] row, Object id, long fileIndex, long visibleMicros, long firstKeyHash) {
      return id instanceof Long number
          ? new Version(row, number, null, fileIndex, visibleMicros, firstKeyHash)
          : new Version(
              row, 0, ((String) id).getBytes(UTF_8), fileIndex, visibleMicros, firstKeyHash);
    }

    private Object getId() {
      return textId == null ? numericId : new String(textId, UTF_8);
    }

    private boolean hasTimeAndIdOf(Version other) {
      return getEventMicros() == other.getEventMicros()
          && numericId == other.numericId
          && Arrays.equals(textId, other.textId);
    }
  }

  /** The lookups of one key, and the versions that they may include. */
  static final class Key {
    final List<Integer> lookups = new ArrayList<>();
    final List<Version> versions = new ArrayList<>();
    private long minMicros = Long.MAX_VALUE;
    private long maxMicros = Long.MIN_VALUE;
  }

  private final SourceDefinition grouping;
  private final long lookbackMicros;
  private final Map<ByteBuffer, Key> keys = new HashMap<>();

  /** The distinct times of the lookups, ascending. */
  private final long[] times;

  /** By the index of a time: the newest event that is visible then. */
  private final AtomicLongArray newestMicros;

  private final EventRuns runs;
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder heapBytes = new LongAdder();

  /** {@code lookbackMicros} is an age that no included event reaches. */
  EventIndex(
      SourceDefinition grouping,
      long lookbackMicros,
      int lookupCount,
      IntFunction<byte[]> getKey,
      IntToLongFunction getTimeMicros) {
    this.grouping = grouping;
    runs = new EventRuns(grouping);
    this.lookbackMicros = lookbackMicros;
    for (int lookup = 0; lookup < lookupCount; lookup++) {
      Key key = keys.computeIfAbsent(ByteBuffer.wrap(getKey.apply(lookup)), _ -> new Key());
      key.lookups.add(lookup);
      key.minMicros = Math.min(key.minMicros, getTimeMicros.applyAsLong(lookup));
      key.maxMicros = Math.max(key.maxMicros, getTimeMicros.applyAsLong(lookup));
    }
    times = IntStream.range(0, lookupCount).mapToLong(getTimeMicros).sorted().distinct().toArray();
    long[] none = new long[times.length];
    Arrays.fill(none, Long.MIN_VALUE);
    newestMicros = new AtomicLongArray(none);
  }

  /** A store counts an event from its write on, and accepts none that is dated further ahead. */
  private static long computeVisibleMicros(long eventMicros, long createdMicros) {
    return Math.max(createdMicros, eventMicros - TimeLimits.MAX_FUTURE_MICROS);
  }

  /**
   * Returns the fields that a load reads. Only the id, the keys and {@code usedColumns} of {@code
   * grouping} are required.
   */
  static SourceFields createFileFields(
      SourceDefinition grouping, @Nullable String createdTimeColumn, BitSet usedColumns) {
    Set<String> names = new HashSet<>();
    grouping.entities().forEach(entity -> names.add(entity.key()));
    usedColumns.stream().forEach(column -> names.add(grouping.columns().get(column).name()));
    SourceDefinition first = grouping.getGrouping(0);
    return new SourceFields(
        first, createdTimeColumn, column -> names.contains(first.columns().get(column).name()));
  }

  /** Reads the whole history, which was opened with {@link #createFileFields}. Call it once. */
  void readHistory(FileRows rows, SourceFields fileFields) {
    rows.readInParallel(firstPosition -> new Reader(fileFields, firstPosition));
    for (int index = 1; index < times.length; index++) {
      newestMicros.setPlain(index, Math.max(newestMicros.get(index - 1), newestMicros.get(index)));
    }
    if (grouping.getGroupingIndex() > 0) {
      keys.values().parallelStream().forEach(key -> checkCollisions(key.versions));
    }
  }

  /** Refuses, as a load does, an event that a row of another first key would replace or retract. */
  private void checkCollisions(List<Version> versions) {
    versions.sort(Version.ORDER);
    Set<Long> laterKeyHashes = new HashSet<>();
    Version last = null;
    for (Version version : versions.reversed()) {
      if (last == null || !version.hasTimeAndIdOf(last)) {
        last = version;
        laterKeyHashes.clear();
      } else if (version.firstKeyHash != last.firstKeyHash
          && laterKeyHashes.add(version.firstKeyHash)
          && !RowHeader.isTombstone(version.row, 0)) {
        throw EventCollisions.createFileRefusal(
            grouping, version.getId(), version.getEventMicros());
      }
    }
  }

  Collection<Key> getKeys() {
    return keys.values();
  }

  long getRowCount() {
    return rowCount.sum();
  }

  /** Returns {@link EventRuns#listStarts}, which is empty if the history has no event. */
  NavigableSet<Long> listRunStarts() {
    return runs.listStarts();
  }

  /** Returns the watermark at the time of a lookup, for inputs that have no lag. */
  long getWatermarkMicros(long timeMicros) {
    long eventMicros = newestMicros.get(Arrays.binarySearch(times, timeMicros));
    long maxIdleMicros = TimeUnit.MICROSECONDS.convert(grouping.requireEvents().maxIdle());
    return eventMicros == Long.MIN_VALUE
        ? timeMicros
        : Math.min(timeMicros, eventMicros + maxIdleMicros);
  }

  /** Converts the rows of one part of the files to rows of the grouping. */
  private final class Reader implements RowConsumer {
    private final SourceFields fileFields;
    private final SourceFields fields = new SourceFields(grouping, null, _ -> true);
    private final KeyCodec keyCodec = KeyCodec.of(grouping.entities());
    private final KeyCodec firstKeyCodec = KeyCodec.of(grouping.getGrouping(0).entities());
    private final RowWriter writer = new RowWriter(RowLayout.of(grouping));
    private final int[] fileIndexes;
    private final @Nullable Object[] values;
    private long position;

    Reader(SourceFields fileFields, long firstPosition) {
      this.fileFields = fileFields;
      position = firstPosition;
      List<String> fileNames = fileFields.getFields().stream().map(Field::name).toList();
      fileIndexes =
          fields.getFields().stream().mapToInt(field -> fileNames.indexOf(field.name())).toArray();
      values = new Object[fileIndexes.length];
    }

    @Override
    public void acceptRow(@Nullable Object[] fileValues) {
      long fileIndex = position++;
      rowCount.increment();
      long eventMicros = fileFields.getEventTimeMicros(fileValues);
      long createdMicros = fileFields.getCreatedTimeMicros(fileValues, eventMicros);
      long visibleMicros = computeVisibleMicros(eventMicros, createdMicros);
      Object id = fileFields.getEventId(fileValues);
      if (!fileFields.isDelete(fileValues)) {
        observeEvent(eventMicros, visibleMicros);
      }
      Arrays.setAll(
          values, index -> fileIndexes[index] < 0 ? null : fileValues[fileIndexes[index]]);
      @Nullable Object[] keyParts = Arrays.copyOf(values, fields.getKeyCount());
      if (grouping.getGroupingIndex() > 0 && Arrays.asList(keyParts).contains(null)) {
        if (fileFields.isDelete(fileValues)) {
          List<String> keyFields = keyCodec.getFields();
          GroupingKeys.checkRetraction(keyFields, name -> keyParts[keyFields.indexOf(name)]);
        }
        return;
      }
      Key key = keys.get(ByteBuffer.wrap(keyCodec.encodeParts(keyParts)));
      if (key != null
          && visibleMicros <= key.maxMicros
          && key.minMicros - eventMicros < lookbackMicros) {
        int length = fields.encodeRow(values, eventMicros, createdMicros, writer);
        byte[] row = Arrays.copyOf(writer.getBuffer(), length);
        addVersion(
            key, Version.create(row, id, fileIndex, visibleMicros, hashFirstKey(fileValues)));
      }
    }

    private long hashFirstKey(@Nullable Object[] fileValues) {
      if (grouping.getGroupingIndex() == 0) {
        return 0;
      }
      byte[] key = firstKeyCodec.encodeParts(Arrays.copyOf(fileValues, fileFields.getKeyCount()));
      return KeyHash.compute(key, 0, key.length);
    }
  }

  private void observeEvent(long eventMicros, long visibleMicros) {
    runs.addEvent(eventMicros);
    int found = Arrays.binarySearch(times, visibleMicros);
    int index = found >= 0 ? found : -found - 1;
    if (index < times.length && newestMicros.get(index) < eventMicros) {
      newestMicros.accumulateAndGet(index, eventMicros, Math::max);
    }
  }

  private void addVersion(Key key, Version version) {
    synchronized (key.versions) {
      key.versions.add(version);
    }
    heapBytes.add(
        HEAP_BYTES_PER_VERSION
            + version.row.length
            + (version.textId == null ? 0 : version.textId.length));
    if (version.fileIndex % 1024 == 0 && heapBytes.sum() > Runtime.getRuntime().maxMemory() / 2) {
      throw limitExceeded(
          "the events of %s in the windows of the entity rows exceed %d MiB, which is half the heap; split the entity rows, or set GENLOCK_JAVA_OPTS=-Xmx<size>"
              .formatted(grouping.name(), heapBytes.sum() >> 20));
    }
  }
}
