package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.CheckpointMarker.Kind;
import dev.genlock.protocol.admin.CreatedTimeBase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The records of one partition that were rejected as too far ahead, so that a replay rejects them
 * after their time has come. One range of offsets and times holds any number of them, and no
 * accepted record.
 */
final class FutureTimestamps {
  private static final int MAX_RANGE_COUNT = 100;

  private record Range(long lastOffset, long minMillis, long maxMillis) {
    Range mergeRange(Range other) {
      return new Range(
          Math.max(lastOffset, other.lastOffset),
          Math.min(minMillis, other.minMillis),
          Math.max(maxMillis, other.maxMillis));
    }
  }

  private final NavigableMap<Long, Range> rangesByFirstOffset = new TreeMap<>();

  /** The lowest bit of the values of this field's markers. */
  private final int fieldBit;

  /** Each of a record's times has its own ranges. */
  enum Field {
    RECORD_TIMESTAMP,
    CREATED_TIME
  }

  FutureTimestamps(Field field, List<CreatedTimeBase> savedBases) {
    fieldBit = field == Field.CREATED_TIME ? 1 : 0;
    for (CheckpointMarker time : decodeMarkers(savedBases, Kind.FUTURE_TIMESTAMP)) {
      rangesByFirstOffset.merge(
          time.offset(), new Range(time.offset(), time.value(), time.value()), Range::mergeRange);
    }
    for (CheckpointMarker end : decodeMarkers(savedBases, Kind.LAST_FUTURE_OFFSET)) {
      rangesByFirstOffset.computeIfPresent(
          end.offset(),
          (_, range) ->
              range.mergeRange(new Range(end.value(), range.minMillis(), range.maxMillis())));
    }
  }

  boolean containsRecord(long offset, long timeMillis) {
    if (rangesByFirstOffset.isEmpty()) {
      return false;
    }
    // The ranges of two writers can overlap.
    for (Range range : rangesByFirstOffset.headMap(offset, true).values()) {
      if (offset <= range.lastOffset()
          && timeMillis >= range.minMillis()
          && timeMillis <= range.maxMillis()) {
        return true;
      }
    }
    return false;
  }

  /** No accepted record before {@code offset} has a time after {@code maxAcceptedMillis}. */
  void addRecord(long offset, long timeMillis, long maxAcceptedMillis) {
    Map.Entry<Long, Range> last = rangesByFirstOffset.floorEntry(offset);
    long firstOffset =
        last != null && Math.min(last.getValue().minMillis(), timeMillis) > maxAcceptedMillis
            ? last.getKey()
            : offset;
    rangesByFirstOffset.merge(
        firstOffset, new Range(offset, timeMillis, timeMillis), Range::mergeRange);
    while (rangesByFirstOffset.size() > MAX_RANGE_COUNT) {
      rangesByFirstOffset.pollFirstEntry();
    }
  }

  /** Any subset of the markers describes a subset of the records. */
  List<CheckpointMarker> getMarkers(String partition) {
    List<CheckpointMarker> markers = new ArrayList<>();
    rangesByFirstOffset.forEach(
        (offset, range) -> {
          markers.add(createMarker(Kind.FUTURE_TIMESTAMP, partition, offset, range.minMillis()));
          if (range.lastOffset() > offset || range.maxMillis() > range.minMillis()) {
            markers.add(createMarker(Kind.FUTURE_TIMESTAMP, partition, offset, range.maxMillis()));
            markers.add(
                createMarker(Kind.LAST_FUTURE_OFFSET, partition, offset, range.lastOffset()));
          }
        });
    return markers;
  }

  private CheckpointMarker createMarker(Kind kind, String partition, long offset, long value) {
    return new CheckpointMarker(kind, partition, offset, 2 * value + fieldBit);
  }

  private List<CheckpointMarker> decodeMarkers(List<CreatedTimeBase> savedBases, Kind kind) {
    return CheckpointMarker.decodeMarkers(savedBases, kind).stream()
        .filter(saved -> saved.value() % 2 == fieldBit)
        .map(
            saved ->
                new CheckpointMarker(kind, saved.partition(), saved.offset(), saved.value() / 2))
        .toList();
  }
}
