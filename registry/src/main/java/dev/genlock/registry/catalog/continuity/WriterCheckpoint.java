package dev.genlock.registry.catalog.continuity;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.admin.CreatedTimeBase;
import dev.genlock.registry.catalog.continuity.DeliveredPositions.MissingRange;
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
    Map<String, List<SkippedPositions>> skippedByPartition) {

  public WriterCheckpoint(
      WriterId writerId,
      WriterState previous,
      WriterState.Checkpoint saved,
      SortedSet<String> partitions,
      List<SkippedPositions> skipped) {
    this(writerId, previous, saved, partitions, groupByPartition(skipped));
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

  /** Returns the writer's upper bound on the times of the records before its start positions. */
  OptionalLong findStatedStartMicros() {
    return Objects.requireNonNullElse(saved.createdTimeBases(), List.<CreatedTimeBase>of()).stream()
        .filter(base -> base.hasMarkerNumber(CreatedTimeBase.COMPLETE_SINCE_MARKER_NUMBER))
        .mapToLong(CreatedTimeBase::decodeMarkerValue)
        .max();
  }

  /**
   * Returns the late start of {@code input}, which includes this checkpoint. Its first writer sets
   * it, and a writer that reads up to it from an earlier position lowers it.
   *
   * @param statedMicros if empty, a writer's first watermark dates its start
   */
  @Nullable LateStart updateLateStart(
      InputState input, boolean isNewInput, OptionalLong statedMicros) {
    LateStart known = input.lateStart();
    String partition = input.id().partition();
    Long start =
        partition == null || !partitions.contains(partition) ? null : findStartPosition(partition);
    if (partition == null || start == null) {
      return known;
    }
    Long previousPosition = previous.getPositions().get(partition);
    if (writerId.equals(input.firstWriter())
        && (isNewInput
            || (known != null
                && previousPosition != null
                && isMovingInputStart(input, partition, previousPosition)))) {
      long micros =
          known == null
              ? statedMicros.orElse(saved.provenMicros())
              : Math.max(known.timeMicros(), statedMicros.orElse(0));
      return start <= 0 ? null : new LateStart(start, Math.min(micros, saved.timeMicros()));
    }
    if (known == null
        || start > known.position()
        || Objects.requireNonNull(input.positions()).writerRanges().stream()
            .noneMatch(
                range ->
                    range.writer().equals(writerId)
                        && range.from() <= start
                        && range.to() >= known.position())) {
      return known;
    }
    return start <= 0
        ? null
        : new LateStart(start, Math.min(known.timeMicros(), statedMicros.orElse(Long.MAX_VALUE)));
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
