package dev.genlock.history.file;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.record.Copyable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The content of a history at one time. The files that it lists and its log positions agree, so a
 * restarted node continues from it.
 *
 * @param writerId random for each process
 * @param timeMicros the cluster time at which the node last saw the sources
 * @param lastShardId the highest shard id that the node has seen
 * @param lastKeyspaceId the highest keyspace id that the node has seen; 0 in release 0.4.0
 * @param lastId the highest id of a stream or segment
 * @param purgedErasureEpoch the newest erasure of which no file holds a row
 * @param logPositions by store node, the position up to which its logged reads are saved
 * @param logMicros the lowest of those positions among the live nodes
 */
@Copyable
public record HistoryIndex(
    String clusterId,
    String writerId,
    long timeMicros,
    int lastShardId,
    int lastKeyspaceId,
    int lastId,
    long purgedErasureEpoch,
    List<Source> sources,
    List<ShardStream> streams,
    Map<String, Long> logPositions,
    long logMicros,
    Map<String, List<TableFile>> tables)
    implements HistoryIndexBuilder.With {
  /**
   * A source generation, or one grouping of an event source.
   *
   * @param startMicros a time shortly before its creation, or that at which the history began
   * @param endMicros a time shortly before its retirement, or {@code Long.MAX_VALUE}
   * @param readableSinceMicros as in {@code SourceGeneration}; 0 in release 0.4.0
   * @param expiredBeforeMicros rows dated before this may have expired under an earlier retention;
   *     null if the retention was never lengthened
   * @param maxRetentionMicros the longest earlier retention that the node has seen, or {@code
   *     Long.MAX_VALUE} for none; 0 in release 0.4.0
   */
  @Copyable
  public record Source(
      int id,
      int number,
      int keyspaceId,
      SourceDefinition definition,
      long startMicros,
      long endMicros,
      long readableSinceMicros,
      @Nullable Long expiredBeforeMicros,
      long maxRetentionMicros)
      implements HistoryIndexSourceBuilder.With {
    /** Returns the longest of the present and earlier retentions, or {@code Long.MAX_VALUE}. */
    public long computeMaxRetentionMicros() {
      Duration retention = definition.retention();
      return retention == null
          ? Long.MAX_VALUE
          : Math.max(maxRetentionMicros, TimeUnit.MICROSECONDS.convert(retention));
    }

    /** Returns the event time before which rows may have expired, or {@code Long.MIN_VALUE}. */
    public long computeExpiredBeforeMicros(long timeMicros) {
      long floorMicros = definition.computeRetentionFloorMicros(timeMicros);
      return expiredBeforeMicros == null
          ? floorMicros
          : Math.max(floorMicros, Math.min(expiredBeforeMicros, timeMicros));
    }

    /** Before that, its table may be empty or partly loaded, and reads of it are refused. */
    public boolean wasReadable(long timeMicros) {
      return timeMicros >= readableSinceMicros && timeMicros <= endMicros;
    }

    public GenerationName getName() {
      return new GenerationName(definition.name(), number);
    }
  }

  /**
   * An unbroken part of one shard's log.
   *
   * @param endMicros the history has the shard's commits up to this time, which are those up to
   *     {@code lastIndex}
   * @param logEpoch the shard's forced recovery epoch, within which its log indexes are valid
   * @param openSegments by source id; null once the stream has ended
   */
  @Copyable
  public record ShardStream(
      int id,
      KeyRange keys,
      long startMicros,
      long endMicros,
      long lastIndex,
      long logEpoch,
      @Nullable Map<Integer, Segment> openSegments)
      implements HistoryIndexShardStreamBuilder.With {}

  /**
   * The keys of one shard.
   *
   * @param recoveryEpoch the keyspace's newest forced recovery, which may have undone writes
   */
  public record KeyRange(
      int keyspaceId, int shardId, int slotCount, List<Integer> slots, long recoveryEpoch) {
    public boolean containsKey(long keyHash) {
      return slots.contains(Keyspace.getSlotIndex(keyHash, slotCount));
    }
  }

  /**
   * A file of {@link Block}s.
   *
   * @param id the name of the file from which erasures have derived this one, or else {@code name}
   * @param level how often its blocks were merged into a larger file
   */
  public record TableFile(
      String id,
      String name,
      int byteCount,
      int checksum,
      long minMicros,
      long maxMicros,
      int level) {
    public static final int SMALL_BYTES = 4 << 20;

    /** Returns what stands for this file once its content is given up. No file has its name. */
    public TableFile toDropped() {
      return new TableFile(id, name + ".dropped", 0, 0, minMicros, maxMicros, level);
    }

    public boolean isDropped() {
      return byteCount == 0;
    }

    /** Returns whether a merge may replace the file, if no larger one follows it. */
    public boolean isSmall() {
      return byteCount < SMALL_BYTES;
    }
  }

  public List<TableFile> listFiles(String table) {
    return tables.getOrDefault(table, List.of());
  }

  /**
   * Returns a time by which a segment of {@code source} had ended, or {@code Long.MAX_VALUE} while
   * it is open. A segment ends with its source, with its stream, or when the next one starts.
   */
  public long computeSegmentEndBound(Source source, int segmentId) {
    long boundMicros = Long.MIN_VALUE;
    for (ShardStream stream : streams) {
      if (stream.keys.keyspaceId != source.keyspaceId) {
        continue;
      }
      Segment segment = stream.openSegments == null ? null : stream.openSegments.get(source.id);
      if (segment != null && segment.id() == segmentId) {
        return source.endMicros;
      }
      boundMicros =
          Math.max(boundMicros, segment == null ? stream.endMicros : segment.startMicros());
    }
    return Math.min(boundMicros, source.endMicros);
  }

  /**
   * Returns the time up to which the node has recorded the current shards of a keyspace, scans
   * included.
   */
  public long computeRecordedMicros(Source source) {
    long recordedMicros = timeMicros;
    int slotCount = 0;
    int expectedSlotCount = 1;
    for (ShardStream stream : streams) {
      Map<Integer, Segment> segments = stream.openSegments;
      if (segments != null && stream.keys.keyspaceId == source.keyspaceId) {
        Segment segment = segments.get(source.id);
        recordedMicros =
            Math.min(
                recordedMicros,
                segment == null
                    ? source.startMicros
                    : segment.isScanned() ? stream.endMicros : segment.startMicros());
        slotCount += stream.keys.slots.size();
        expectedSlotCount = stream.keys.slotCount;
      }
    }
    return source.endMicros != Long.MAX_VALUE
        ? timeMicros
        : slotCount < expectedSlotCount ? source.startMicros : recordedMicros;
  }
}
