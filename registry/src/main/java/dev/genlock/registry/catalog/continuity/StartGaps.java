package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.registry.catalog.continuity.LateStart.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the periods between the date of a generation's loaded rows and the start of a stream. They
 * are derived from both times, so the order of the load and the start does not matter.
 */
final class StartGaps {
  private final SourceProgress progress;
  private final long maxLagMicros;

  StartGaps(SourceProgress progress, long maxLagMicros) {
    this.progress = progress;
    this.maxLagMicros = maxLagMicros;
  }

  /** Returns at most one gap for each writer, that of its input with the latest start. */
  List<Gap> listGaps() {
    Deliveries deliveries = progress.deliveries();
    if (deliveries == null || progress.getExportMicros() == NONE) {
      return List.of();
    }
    List<Gap> gaps = listGaps(deliveries.inputs(), progress.getExportMicros());
    findUnpositionedGap().ifPresent(gaps::add);
    for (InputState input : deliveries.inputs()) {
      input.findCompactionGap(progress.getExportMicros()).ifPresent(gaps::add);
    }
    return gaps;
  }

  private Optional<Gap> findUnpositionedGap() {
    long startMicros = Objects.requireNonNull(progress.deliveries()).unpositionedStartMicros();
    if (startMicros == NONE || progress.getExportMicros() == NONE) {
      return Optional.empty();
    }
    // Position 0 of a session's own partition does not show that it replays that stream.
    List<InputState> replays =
        progress.listInputs().stream()
            .filter(input -> input.id().findTopic() != null || input.lateStart() != null)
            .toList();
    String reason =
        "the first writes had no positions or an evicted writer, and followed the load's as-of time by more than max_lag"
            + describeUndatedLoad();
    return Optional.ofNullable(
            findUncoveredPeriod(progress.getExportMicros(), startMicros, replays))
        .filter(this::isGapWithoutStatedStart)
        .map(period -> new Gap(period.startMicros(), period.endMicros(), reason));
  }

  /**
   * Returns the gaps that must outlast {@code inputs}, and those that an older load brings back.
   */
  List<Gap> listGapsForEviction(List<InputState> inputs) {
    List<Gap> gaps = listGaps(inputs, progress.getExportMicros());
    Deliveries deliveries = Objects.requireNonNull(progress.deliveries());
    if (!progress.hasReplaceLoad()
        && deliveries.oldestLoadMicros() == deliveries.oldestMergeMicros()) {
      return gaps;
    }
    for (Gap gap : listGaps(inputs, deliveries.oldestLoadMicros())) {
      gaps.add(new Gap(gap.startMicros(), gap.endMicros() - maxLagMicros, gap.reason()));
    }
    return gaps;
  }

  /**
   * Returns the periods that {@code evicted} covers for all inputs. They end only the gaps of
   * inputs that have replaced them.
   */
  List<Interval> listIntervalsForEviction(List<InputState> evicted) {
    long sinceMicros = evicted.stream().mapToLong(InputState::sinceMicros).min().orElse(NONE);
    boolean isReplaced = evicted.stream().allMatch(InputState::replaced);
    Set<InputId> evictedIds = evicted.stream().map(InputState::id).collect(Collectors.toSet());
    List<InputState> unrelatedInputs =
        progress.listInputs().stream()
            .filter(input -> !isReplaced || input.sinceMicros() <= sinceMicros)
            .filter(input -> !evictedIds.contains(input.id()))
            .toList();
    long minMicros =
        Stream.concat(listGapsForEviction(unrelatedInputs).stream(), findUnpositionedGap().stream())
            .mapToLong(gap -> gap.endMicros() + maxLagMicros)
            .max()
            .orElse(NONE);
    return evicted.stream()
        .map(InputState::toDeliveredInterval)
        .filter(interval -> interval.endMicros() >= minMicros)
        .map(
            interval ->
                new Interval(Math.max(minMicros, interval.startMicros()), interval.endMicros()))
        .toList();
  }

  private List<Gap> listGaps(List<InputState> inputs, long loadMicros) {
    Map<WriterId, InputState> latestInputs = new LinkedHashMap<>();
    for (InputState input : inputs) {
      if (loadMicros != NONE
          && input.lateStart() != null
          && !input.hasLateStart(Kind.CONTINUED)
          && input.getStartMicros() > loadMicros) {
        latestInputs.merge(
            Objects.requireNonNull(input.firstWriter()),
            input,
            (first, second) -> first.getStartMicros() >= second.getStartMicros() ? first : second);
      }
    }
    List<Gap> gaps = new ArrayList<>();
    latestInputs.forEach(
        (writer, input) -> {
          boolean isStated = input.hasLateStart(Kind.STATED);
          List<InputState> predecessors =
              !isStated
                  ? List.of()
                  : progress.listInputs().stream()
                      .filter(other -> isPredecessor(other, writer, input.sinceMicros()))
                      .toList();
          Interval period = findUncoveredPeriod(loadMicros, input.getStartMicros(), predecessors);
          if (period != null && (isStated || isGapWithoutStatedStart(period))) {
            gaps.add(new Gap(period.startMicros(), period.endMicros(), describeLateStart(input)));
          }
        });
    return gaps;
  }

  /**
   * Nothing shows that updates precede such a start, so only a replace or initial load implies
   * them.
   */
  private boolean isGapWithoutStatedStart(Interval period) {
    return (progress.hasReplaceLoad()
            || Objects.requireNonNull(progress.deliveries()).initialMergeMicros() != NONE)
        && period.endMicros() - period.startMicros() > ProgressEditor.MIN_LOAD_TOLERANCE_MICROS;
  }

  private String describeLateStart(InputState input) {
    String format =
        input.hasLateStart(Kind.STATED)
            ? "%s was first read at position %d, and its earlier records may be newer than the loaded rows;"
                + " a writer that starts earlier ends the gap, as does closing a session that this input replaces with token 0"
            : "%s has no stated start, and may lack records before position %d that are newer than the loaded rows";
    return format.formatted(
            input.id().formatName(), Objects.requireNonNull(input.lateStart()).position())
        + (input.id().findTopic() == null
            ? "; if it lacks none, checkpoint with complete_since"
            : "; if none that %s is newer, restart its ingest node with --complete-since"
                .formatted(
                    input.hasLateStart(Kind.STATED)
                        ? "the broker has deleted"
                        : "was deleted, passed over or skipped by --start-from"))
        + describeUndatedLoad();
  }

  private String describeUndatedLoad() {
    return Objects.requireNonNull(progress.deliveries()).statesAsOf()
        ? ""
        : "; the load is dated by its newest event, so repeat it with --as-of if its export is later";
  }

  /**
   * An input that {@code writer} began at {@code sinceMicros} continues an earlier one that it has
   * replaced, or one that an older generation's writer began. Any other has records of its own.
   */
  private static boolean isPredecessor(InputState input, WriterId writer, long sinceMicros) {
    WriterId first = input.firstWriter();
    return first != null
        && !first.equals(writer)
        && ((input.replaced() && input.sinceMicros() < sinceMicros)
            || first.generation() < writer.generation());
  }

  /** Returns the last period before {@code startMicros} that exceeds max_lag without a delivery. */
  private @Nullable Interval findUncoveredPeriod(
      long loadMicros, long startMicros, List<InputState> predecessors) {
    List<Interval> intervals =
        new ArrayList<>(Objects.requireNonNull(progress.deliveries()).coveredWithoutInputs());
    intervals.add(new Interval(0, Math.max(0, loadMicros)));
    predecessors.forEach(input -> intervals.add(input.toDeliveredInterval()));
    intervals.removeIf(interval -> interval.startMicros() > startMicros);
    intervals.add(new Interval(startMicros, startMicros));
    List<Interval> merged = Interval.merge(intervals, maxLagMicros);
    return merged.size() == 1
        ? null
        : new Interval(
            /* startMicros= */ merged.get(merged.size() - 2).endMicros(),
            /* endMicros= */ merged.getLast().startMicros());
  }
}
