package dev.genlock.registry.migration;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.registry.catalog.continuity.Gap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Finds the gaps that release 0.3.0 derived from the stored progress of one source generation. */
final class Release3Gaps {
  /** A start that no writer had stated was a gap only if it was this long after the load. */
  private static final long MIN_UNSTATED_GAP_MICROS = 30_000_000;

  private final JsonNode progress;
  private final JsonNode deliveries;
  private final List<JsonNode> inputs;
  private final long maxLagMicros;
  private final long snapshotMicros;
  private final boolean hasReplaceLoad;
  private final long exportMicros;
  private final List<Gap> gaps = new ArrayList<>();

  private Release3Gaps(JsonNode progress, long maxLagMicros) {
    this.progress = progress;
    this.maxLagMicros = maxLagMicros;
    deliveries = progress.get("deliveries");
    inputs = deliveries.get("inputs").valueStream().toList();
    snapshotMicros = getLong(progress, "snapshotMicros");
    long replacedMicros = getLong(progress, "replacedMicros");
    hasReplaceLoad = replacedMicros != NONE && replacedMicros != 0;
    exportMicros =
        hasReplaceLoad
            ? replacedMicros
            : Math.max(
                getLong(deliveries, "oldestMergeMicros"),
                getLong(deliveries, "initialMergeMicros"));
  }

  /**
   * Returns the gap that ends last, or null. It ends after the served snapshot exactly if that
   * release refused the generation for missing data. Otherwise a rollback of data brings it back.
   *
   * @param comparedNumbers the generations whose keys the shards can still compare with this one's
   */
  static @Nullable Gap findLastGap(
      JsonNode progress, long maxLagMicros, Set<Integer> comparedNumbers) {
    Release3Gaps finder = new Release3Gaps(progress, maxLagMicros);
    finder.addRecordedGaps();
    finder.inputs.forEach(finder::addInputGaps);
    finder.addStartGaps();
    finder.addMissedRows(comparedNumbers);
    return finder.gaps.stream().max(Comparator.comparingLong(Gap::endMicros)).orElse(null);
  }

  private void addRecordedGaps() {
    progress.get("reportedGaps").forEach(gap -> gaps.add(MessageCodec.decodeTree(gap, Gap.class)));
    List<Interval> covered = getIntervals(progress, "covered");
    for (int i = 1; i < covered.size(); i++) {
      gaps.add(
          new Gap(
              /* startMicros= */ covered.get(i - 1).endMicros(),
              /* endMicros= */ covered.get(i).startMicros(),
              "writes stopped for longer than max_lag"));
    }
  }

  private void addInputGaps(JsonNode input) {
    String reason = "input " + ContinuityStep.getInputName(input) + " lacks records";
    for (JsonNode silence : input.get("silences")) {
      long startMicros = getLong(silence, "startMicros");
      long endMicros = getLong(silence, "endMicros");
      long missingMicros =
          Math.max(startMicros, Math.min(getLong(silence, "snapshotMicros"), snapshotMicros));
      if (endMicros - startMicros > maxLagMicros) {
        gaps.add(
            new Gap(
                startMicros,
                endMicros - missingMicros > maxLagMicros ? endMicros : endMicros - maxLagMicros,
                reason));
      }
    }
    JsonNode positions = input.get("positions");
    for (JsonNode range : positions.path("missingRanges")) {
      gaps.add(new Gap(getLong(range, "startMicros"), getLong(range, "endMicros"), reason));
    }
    if (positions.hasNonNull("unconfirmedLoss")) {
      gaps.add(MessageCodec.decodeTree(positions.get("unconfirmedLoss").get("gap"), Gap.class));
    }
  }

  private void addStartGaps() {
    if (exportMicros == NONE) {
      return;
    }
    for (JsonNode input : inputs) {
      String reason =
          "input "
              + ContinuityStep.getInputName(input)
              + " may lack records that are newer than the loaded rows";
      String kind = input.path("lateStart").path("kind").asString("");
      if (kind.equals("STATED")) {
        addStartGap(getStartMicros(input), 0, other -> isPredecessor(other, input), reason);
      } else if (kind.equals("UNSTATED")) {
        addStartGap(getStartMicros(input), getMinUnstatedGapMicros(), _ -> false, reason);
      }
      long deletesMicros = getLong(input, "deletesSinceMicros");
      if (deletesMicros > exportMicros) {
        addOpenGap(exportMicros, deletesMicros, reason);
      }
    }
    addStartGap(
        getLong(deliveries, "unpositionedStartMicros"),
        getMinUnstatedGapMicros(),
        other -> !other.get("id").hasNonNull("writer") || other.hasNonNull("lateStart"),
        "the first writes followed the load's as-of time by more than max_lag");
  }

  private long getMinUnstatedGapMicros() {
    return hasReplaceLoad || getLong(deliveries, "initialMergeMicros") != NONE
        ? MIN_UNSTATED_GAP_MICROS
        : Long.MAX_VALUE;
  }

  private static boolean isPredecessor(JsonNode other, JsonNode input) {
    JsonNode first = other.get("firstWriter");
    JsonNode writer = input.get("firstWriter");
    return !first.isNull()
        && !first.equals(writer)
        && ((other.get("replaced").asBoolean()
                && getLong(other, "sinceMicros") < getLong(input, "sinceMicros"))
            || getLong(first, "generation") < getLong(writer, "generation"));
  }

  /** Adds the last period between the load and {@code startMicros} that nothing has delivered. */
  private void addStartGap(
      long startMicros, long minGapMicros, Predicate<JsonNode> isCovering, String reason) {
    List<Interval> intervals = new ArrayList<>(getIntervals(deliveries, "coveredWithoutInputs"));
    intervals.add(new Interval(0, Math.max(0, exportMicros)));
    inputs.stream()
        .filter(isCovering)
        .forEach(
            input ->
                intervals.add(
                    new Interval(
                        getStartMicros(input),
                        Math.max(getStartMicros(input), getLong(input, "provenMicros")))));
    intervals.removeIf(interval -> interval.startMicros() > startMicros);
    intervals.add(new Interval(startMicros, startMicros));
    List<Interval> merged = Interval.merge(intervals, maxLagMicros);
    if (merged.size() > 1
        && merged.getLast().startMicros() - merged.get(merged.size() - 2).endMicros()
            > minGapMicros) {
      addOpenGap(
          /* startMicros= */ merged.get(merged.size() - 2).endMicros(),
          /* endMicros= */ merged.getLast().startMicros(),
          reason);
    } else if (startMicros > maxLagMicros && snapshotMicros != NONE) {
      addEndedGap(startMicros - maxLagMicros, reason);
    }
  }

  private void addMissedRows(Set<Integer> comparedNumbers) {
    JsonNode comparison = deliveries.get("comparison");
    String reason = "it missed rows of another generation";
    for (JsonNode missed : comparison.get("missedRows")) {
      if (missed.get("resumed").asBoolean()
          || !comparedNumbers.contains(missed.get("generation").asInt())) {
        addOpenGap(getLong(missed, "sinceMicros"), getLong(missed, "newestEventMicros"), reason);
      }
    }
    comparison
        .get("replacedRows")
        .forEach(missed -> addEndedGap(getLong(missed, "newestEventMicros"), reason));
    long round = getLong(comparison.get("restatements"), "round");
    if (comparison
        .get("requiredRounds")
        .valueStream()
        .anyMatch(required -> required.asLong() > round)) {
      addOpenGap(Math.max(0, snapshotMicros), 0, reason);
    }
  }

  /** Adds a gap that the served snapshot has not ended, whatever its date. */
  private void addOpenGap(long startMicros, long endMicros, String reason) {
    gaps.add(
        new Gap(Math.min(startMicros, endMicros), Math.max(endMicros, snapshotMicros + 1), reason));
  }

  /** Adds a gap that only an older snapshot has. */
  private void addEndedGap(long endMicros, String reason) {
    long cappedMicros = Math.min(endMicros, snapshotMicros);
    if (cappedMicros != NONE) {
      gaps.add(new Gap(cappedMicros, cappedMicros, reason));
    }
  }

  /** Returns the time from which no record is known to precede the start of {@code input}. */
  static long getStartMicros(JsonNode input) {
    if (input.hasNonNull("lateStart")) {
      return getLong(input.get("lateStart"), "timeMicros");
    }
    return input.hasNonNull("positions") ? 0 : getLong(input, "sinceMicros");
  }

  static long getLong(JsonNode parent, String field) {
    return parent.get(field).asLong();
  }

  static List<Interval> getIntervals(JsonNode parent, String field) {
    return List.of(MessageCodec.decodeTree(parent.get(field), Interval[].class));
  }
}
