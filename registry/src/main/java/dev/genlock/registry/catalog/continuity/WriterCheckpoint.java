package dev.genlock.registry.catalog.continuity;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.admin.CreatedTimeBase;
import dev.genlock.registry.catalog.continuity.DeliveredPositions.MissingRange;
import dev.genlock.registry.catalog.continuity.LateStart.Kind;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint, as it applies to the written generation and to each generation that it feeds.
 *
 * @param previous the writer before the checkpoint
 * @param partitions the partitions that the request named
 * @param skippedByPartition in the order of the request
 */
public record WriterCheckpoint(
    WriterId writerId,
    WriterState previous,
    WriterState.Checkpoint saved,
    SortedSet<String> partitions,
    Map<String, List<SkippedPositions>> skippedByPartition,
    @Nullable Instant completeSince) {

  public WriterCheckpoint(
      WriterId writerId,
      WriterState previous,
      WriterState.Checkpoint saved,
      SortedSet<String> partitions,
      List<SkippedPositions> skipped,
      @Nullable Instant completeSince) {
    this(writerId, previous, saved, partitions, groupByPartition(skipped), completeSince);
  }

  private static Map<String, List<SkippedPositions>> groupByPartition(
      List<SkippedPositions> skipped) {
    return skipped.stream()
        .collect(
            Collectors.groupingBy(
                SkippedPositions::partition, LinkedHashMap::new, Collectors.toList()));
  }

  boolean isFirstOfSession() {
    return previous.checkpoint() == null || previous.checkpoint().token() != saved.token();
  }

  long getPosition(String partition) {
    return Objects.requireNonNull(saved.positions().get(partition));
  }

  @Nullable Long findStartPosition(String partition) {
    return saved.startPositions() == null ? null : saved.startPositions().get(partition);
  }

  /** Returns whether the writer states that it did not read some partition from position 0. */
  boolean hasLateStart() {
    return saved.startPositions() != null
        && saved.startPositions().values().stream().anyMatch(start -> start > 0);
  }

  /** Returns the writer's upper bound on the times of the records before its start. */
  OptionalLong findStatedStartMicros() {
    if (completeSince != null) {
      return OptionalLong.of(Math.max(0, Timestamps.toMicros(completeSince)));
    }
    return Objects.requireNonNullElse(saved.createdTimeBases(), List.<CreatedTimeBase>of()).stream()
        .filter(CreatedTimeBase::datesWriterStart)
        .mapToLong(CreatedTimeBase::decodeMarkerValue)
        .max();
  }

  /** Returns the marker of compacted deletes. It holds for its partition's whole topic. */
  @Nullable CreatedTimeBase findDeletesMarker() {
    return Objects.requireNonNullElse(saved.createdTimeBases(), List.<CreatedTimeBase>of()).stream()
        .filter(base -> base.hasMarkerNumber(CreatedTimeBase.DELETES_SINCE_MARKER_NUMBER))
        .findAny()
        .orElse(null);
  }

  /**
   * Returns the late start of a partition that this checkpoint is the first to name.
   *
   * @param statedMicros if empty, the watermark dates the start
   */
  @Nullable LateStart createLateStart(
      String partition, boolean isFirstStream, OptionalLong statedMicros) {
    Long start = findStartPosition(partition);
    long position = start != null ? start : getFirstPosition(partition);
    long micros = Math.min(statedMicros.orElse(saved.provenMicros()), saved.timeMicros());
    Kind unstatedKind = isFirstStream ? Kind.UNSTATED : Kind.CONTINUED;
    Kind kind = start != null || statedMicros.isPresent() ? Kind.STATED : unstatedKind;
    return position <= 0 && completeSince == null ? null : new LateStart(position, micros, kind);
  }

  /**
   * Returns the late start of {@code input}, which includes this checkpoint. Its first writer may
   * state an earlier time, and a writer that reads up to it from an earlier position lowers it.
   */
  @Nullable LateStart updateLateStart(InputState input, OptionalLong statedMicros) {
    LateStart known = input.lateStart();
    String partition = input.id().partition();
    if (known == null || partition == null) {
      return known;
    }
    boolean isFirstWriter = writerId.equals(input.firstWriter());

    long earliestMicros = Math.min(known.timeMicros(), statedMicros.orElse(Long.MAX_VALUE));
    // A marker dates the start of a Kafka node from an earlier release, but not what it skipped.
    boolean isStillUnstated = known.kind() == Kind.UNSTATED && completeSince == null;
    Kind kind = statedMicros.isEmpty() || isStillUnstated ? known.kind() : Kind.STATED;
    LateStart dated =
        statedMicros.isPresent() && (isFirstWriter || completeSince != null)
            ? new LateStart(known.position(), earliestMicros, kind)
            : known;
    if (!partitions.contains(partition)) {
      return dated;
    }
    long start = Objects.requireNonNullElse(findStartPosition(partition), 0L);
    Long previousPosition = previous.getPositions().get(partition);
    if (previousPosition != null && isMovingInputStart(input, partition, previousPosition)) {
      long micros = Math.min(statedMicros.orElse(known.timeMicros()), saved.timeMicros());
      return start <= 0 ? null : new LateStart(start, micros, Kind.STATED);
    }
    if (start > known.position()
        || Objects.requireNonNull(input.positions()).writerRanges().stream()
            .noneMatch(
                range ->
                    range.writer().equals(writerId)
                        && range.from() <= start
                        && range.to() >= known.position())) {
      return dated;
    }

    return start <= 0 ? null : new LateStart(start, earliestMicros, kind);
  }

  /** Returns the lowest position of {@code partition} that the checkpoint accounts for. */
  long getFirstPosition(String partition) {
    long position = getPosition(partition);
    long start = Objects.requireNonNullElse(findStartPosition(partition), position);
    return listSkippedRanges(partition).stream()
        .mapToLong(SkippedPositions::from)
        .reduce(Math.min(start, position), Math::min);
  }

  /** Returns the losses that are no range below a position, so that no delivery can end them. */
  List<SkippedPositions> listUnknownLosses() {
    return skippedByPartition.values().stream()
        .flatMap(List::stream)
        .filter(skip -> !isKnownRange(skip))
        .toList();
  }

  /**
   * Returns the positions of {@code input} after this checkpoint, which delivers those from the
   * writer's previous or start position, whichever is greater, except for the skipped ranges.
   *
   * @param isInputLate whether a new writer that states no start may have missed records
   */
  DeliveredPositions deliverPositions(InputState input, boolean isInputLate) {
    String partition = Objects.requireNonNull(input.id().partition());
    DeliveredPositions positions = Objects.requireNonNull(input.positions());
    long position = getPosition(partition);
    Long previousPosition = previous.getPositions().get(partition);
    Long start = findStartPosition(partition);
    long from;
    if (previousPosition == null) {
      from = getFirstPosition(partition);
      if (start == null && !isInputLate) {
        from = Math.min(from, positions.nextPosition());
      }
    } else if (start == null || isMovingInputStart(input, partition, previousPosition)) {
      from = previousPosition;
    } else {
      from = Math.max(previousPosition, start);
    }
    from = Math.min(from, position);
    boolean hasUnknownLoss = !getSkipped(partition).stream().allMatch(this::isKnownRange);
    if (previousPosition != null && position < previousPosition && hasUnknownLoss) {
      positions = positions.truncateAt(position);
    }
    positions = positions.addMissing(createRange(input, positions.nextPosition(), from));
    for (SkippedPositions skip : listSkippedRanges(partition)) {
      positions = positions.addDelivered(from, skip.from());
      positions = positions.addMissing(createRange(input, positions.nextPosition(), skip.to()));
      if (previousPosition != null) {
        // The writer retracts what its earlier checkpoints have delivered.
        long retractedTo = Math.min(skip.to(), previousPosition);
        positions = positions.retractRange(createRange(input, skip.from(), retractedTo), writerId);
      }
      from = Math.max(from, skip.to());
    }
    return positions
        .addDelivered(from, position)
        .addWriterRange(
            new WriterRange(writerId, hasUnknownLoss ? position : from, position),
            hasUnknownLoss || !listSkippedRanges(partition).isEmpty(),
            input.writers());
  }

  /** Describes {@code skipped}, which must not be empty. */
  public static String describeSkip(String writerName, List<SkippedPositions> skipped) {
    SkippedPositions first = skipped.getFirst();
    return "writer %s skipped positions %d to %d of partition %s%s"
        .formatted(
            writerName,
            first.from(),
            first.to(),
            GenlockException.formatValue(first.partition()),
            skipped.size() == 1 ? "" : " and " + (skipped.size() - 1) + " more ranges");
  }

  /** The records that the input's first writer passes over before its first row are not missing. */
  private boolean isMovingInputStart(InputState input, String partition, long previousPosition) {
    return writerId.equals(input.firstWriter())
        && previous.getStartPositions().getOrDefault(partition, Long.MIN_VALUE) >= previousPosition;
  }

  private List<SkippedPositions> getSkipped(String partition) {
    return skippedByPartition.getOrDefault(partition, List.of());
  }

  private List<SkippedPositions> listSkippedRanges(String partition) {
    return getSkipped(partition).stream()
        .filter(this::isKnownRange)
        .sorted(Comparator.comparingLong(SkippedPositions::from))
        .toList();
  }

  private boolean isKnownRange(SkippedPositions skip) {
    return partitions.contains(skip.partition())
        && skip.from() < skip.to()
        && skip.to() <= getPosition(skip.partition());
  }

  private MissingRange createRange(InputState input, long from, long to) {
    long endMicros = saved.timeMicros();
    return new MissingRange(
        from, to, Math.min(input.provenMicros(), endMicros), endMicros, writerId.name());
  }
}
