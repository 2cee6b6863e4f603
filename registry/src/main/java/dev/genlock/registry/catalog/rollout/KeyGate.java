package dev.genlock.registry.catalog.rollout;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.rollout.ComparisonPlanner.Pairing;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.ComparisonEvidence;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Judges rule 4 of the gate: a source generation misses no key of a generation that does not feed
 * it. For a command, it needs what the others had when the command began. A status judges only the
 * compared generations, which may be behind by the time for which a command waits by default.
 */
public final class KeyGate {
  private static final long DEFAULT_WAIT_MICROS =
      TimeUnit.MICROSECONDS.convert(AdminOptions.DEFAULT_TIMEOUT);

  private final ComparisonPlanner comparisons;
  private final CatalogEditor editor;
  private final Evidence evidence;
  private final ComparisonEvidence.@Nullable Start start;
  private final Map<Integer, NodeStatus.Source> reports = new HashMap<>();
  private final Map<Integer, List<Refusal>> refusalsBySourceId = new HashMap<>();

  KeyGate(CatalogEditor editor, Evidence evidence) {
    this.editor = editor;
    this.evidence = evidence;
    comparisons = new ComparisonPlanner(editor);
    start = evidence.comparisons().start();
    evidence.sources().forEach(report -> reports.put(report.sourceId(), report));
  }

  /** Returns whether {@code refusal} may end while a command waits. */
  public static boolean isBehind(Refusal refusal) {
    return refusal.reason() == RefusalReason.KEYS_MISSED
        || refusal.reason() == RefusalReason.COMPARISON_PENDING
        || refusal.reason() == RefusalReason.HANDOVER_PENDING
        || refusal.reason() == RefusalReason.INPUT_NOT_STARTED;
  }

  /** Returns the refusals of a rollout to a view of {@code target} with that staleness bound. */
  List<Refusal> listRefusals(SourceGeneration target, long maxStalenessMicros) {
    boolean isCompared = start != null || evidence.comparisons().targetIds().contains(target.id());
    List<Pairing> pairings = isCompared ? comparisons.listPairings(target) : List.of();
    List<Refusal> refusals =
        new ArrayList<>(
            pairings.isEmpty()
                ? List.of()
                : refusalsBySourceId.computeIfAbsent(
                    target.id(), _ -> compareKeys(pairings, comparisons::getMaxStalenessMicros)));
    for (Pairing pairing : pairings) {
      for (SourceGeneration other : pairing.others()) {
        long expiredMicros = findExpiredMicros(pairing.target(), other);
        if (expiredMicros > subtractFromNow(maxStalenessMicros)) {
          String problem =
              "cannot be compared with %s (rule 1), whose retention has removed the rows up to %s"
                  .formatted(getName(other), Timestamps.format(expiredMicros));
          refusals.add(createRefusal(RefusalReason.DATA_LOST, target, problem));
        }
      }
    }
    return refusals;
  }

  /** Returns up to when {@code target} may miss rows that have expired in {@code other}. */
  long findExpiredMicros(SourceGeneration target, SourceGeneration other) {
    long expiredMicros =
        Math.min(
            other.computeExpiredBeforeMicros(evidence.gatheredMicros()),
            comparisons.getLastChangeMicros(target, other));
    long completeMicros =
        other.id() < target.id()
            ? Math.max(getStatedMicros(target), getContinuity(target).getBaselineMicros())
            : getStatedMicros(target);
    return expiredMicros > completeMicros ? expiredMicros : NONE;
  }

  /** Returns the time up to which a snapshot or a declaration makes {@code target} complete. */
  long getStatedMicros(SourceGeneration target) {
    Continuity continuity = getContinuity(target);
    return Math.max(
        continuity.progress().snapshotMicros(), continuity.getDeclaredCompleteUntilMicros());
  }

  /** Returns the refusals for the keys that the targets of {@code pairings} miss. */
  List<Refusal> compareKeys(
      List<Pairing> pairings, ToLongFunction<SourceGeneration> getLookbackMicros) {
    return pairings.stream()
        .flatMap(pairing -> compareKeys(pairing, getLookbackMicros).stream())
        .toList();
  }

  private List<Refusal> compareKeys(
      Pairing pairing, ToLongFunction<SourceGeneration> getLookbackMicros) {
    SourceGeneration target = pairing.target();
    List<Refusal> refusals = new ArrayList<>();
    for (SourceGeneration other : pairing.others()) {
      if (!reports.containsKey(other.id()) || !reports.containsKey(target.id())) {
        return createUnavailable(evidence.describeMissing(getName(other)));
      }
      if (ComparisonPlanner.isSwitching(other) || ComparisonPlanner.isSwitching(target)) {
        return createUnavailable(
            "source %s is switching its data version; retry"
                .formatted(getName(ComparisonPlanner.isSwitching(other) ? other : target)));
      }
      if (other.keyspaceId() != target.keyspaceId()) {
        refusals.addAll(
            compareNewestRows(
                target, other, comparisons.createRequest(target, other, getLookbackMicros)));
      }
    }
    List<GenerationComparison> requests = comparisons.listRequests(pairing, getLookbackMicros);
    if (!evidence.comparisons().requests().containsAll(requests)) {
      refusals.add(
          new Refusal(
              ErrorCode.UNAVAILABLE,
              "source %s changed while its generations were compared (rule 4); retry"
                  .formatted(target.definition().name()),
              RefusalReason.COMPARISON_PENDING));
    } else if (!requests.isEmpty()) {
      refusals.addAll(evaluateResult(target));
    }
    return refusals;
  }

  private static List<Refusal> createUnavailable(String message) {
    return List.of(new Refusal(ErrorCode.UNAVAILABLE, message));
  }

  private List<Refusal> evaluateResult(SourceGeneration target) {
    GenerationComparison.Result result =
        Objects.requireNonNull(reports.get(target.id())).comparison();
    GenerationComparison.MissedRow missed = result.missedRow();
    if (result.isScanning()) {
      return List.of(
          new Refusal(
              ErrorCode.GENERATION_NOT_READY,
              ("source %s is still being compared with its other generations (rule 4);"
                      + " repeat the command, or let it wait with '--timeout 10m'")
                  .formatted(getName(target)),
              RefusalReason.COMPARISON_PENDING));
    }
    if (missed == null
        || (start == null
            ? !missed.isOverdue()
            : result.matchedUntilMicros() >= start.timeMicros())) {
      return List.of();
    }
    return List.of(describeMissedRows(target, missed.otherId(), missed.timeMicros()));
  }

  /** Judges generations with different entities, which have no key in common. */
  private List<Refusal> compareNewestRows(
      SourceGeneration target, SourceGeneration other, GenerationComparison request) {
    long floorMicros =
        Math.max(
            Math.max(request.declaredUntilMicros(), request.exemptUntilMicros()),
            subtractFromNow(request.maxStalenessMicros()));
    long targetAsOfMicros = request.target().asOfMicros();
    long otherAsOfMicros = request.other().asOfMicros();
    boolean hasLaterSnapshot =
        ComparisonPlanner.isLater(otherAsOfMicros, targetAsOfMicros)
            ? request.historyUntilMicros() == null
            : other.getServedVersion().number() > target.getServedVersion().number()
                && ComparisonPlanner.countReloads(other) > ComparisonPlanner.countReloads(target);
    if (hasLaterSnapshot && otherAsOfMicros > floorMicros) {
      String problem =
          "cannot be compared with %s (rule 4), which has other entities and a later snapshot"
              .formatted(getName(other));
      return List.of(createRefusal(RefusalReason.KEYS_NOT_COMPARABLE, target, problem));
    }
    long newestMicros = editor.getProgress(other.id()).newestEventMicros();
    newestMicros =
        start == null
            ? Math.min(newestMicros, subtractFromNow(DEFAULT_WAIT_MICROS))
            : start.newestEventMicros().getOrDefault(other.id(), newestMicros);
    // A late event or a retraction advances no newest row, so any write of events needs a
    // statement.
    boolean isEventSource = target.definition().isEventSource();
    long changeMicros =
        isEventSource ? comparisons.getLastChangeMicros(target, other) : newestMicros;
    if (changeMicros <= Math.max(floorMicros, targetAsOfMicros)) {
      return List.of();
    }
    // Pushes count here even beside a session, which proves nothing about their producer.
    Continuity continuity = getContinuity(target);
    if ((isEventSource
            || continuity.hasPushInput()
            || continuity.progress().pushes().getLastMicros() > getStatedMicros(target))
        && continuity.progress().promisedUntilMicros() < evidence.gatheredMicros()) {
      return List.of(describeUncomparedWrites(target, other));
    }
    return editor.getProgress(target.id()).newestEventMicros() < newestMicros
        ? List.of(describeMissedRows(target, other.id(), newestMicros))
        : List.of();
  }

  /** The other generation may be written at any moment, so the remedy must reach ahead. */
  private Refusal describeUncomparedWrites(SourceGeneration target, SourceGeneration other) {
    return new Refusal(
        ErrorCode.GENERATION_NOT_MAINTAINED,
        ("source %1$s cannot be compared with %2$s (rule 4), which has other entities, and %3$s do not show whether it has received every row;"
                + " %4$s with a current snapshot, or, if nothing is missing and every producer writes both until then,"
                + " 'genlock source declare-complete %1$s --until %5$s --reason TEXT'")
            .formatted(
                editor.getWholeSourceName(target.id()),
                getName(other),
                target.definition().isEventSource() ? "the newest events" : "pushes",
                getContinuity(target).formatLoad(),
                Timestamps.toInstant(evidence.gatheredMicros()).plus(SourceProgress.MAX_PROMISE)),
        RefusalReason.KEYS_NOT_COMPARABLE);
  }

  private Refusal describeMissedRows(SourceGeneration target, int otherId, long timeMicros) {
    return createRefusal(
        RefusalReason.KEYS_MISSED,
        target,
        "has missed updates (rule 4): the %s generation %d holds rows that it missed, such as one of %s"
            .formatted(
                otherId < target.id() ? "older" : "newer",
                editor.sources.get(otherId).name().number(),
                Timestamps.format(timeMicros)),
        "write them to it, or let a slower stream catch up with '--timeout 10m', or ",
        Math.max(timeMicros, evidence.gatheredMicros()));
  }

  private Refusal createRefusal(RefusalReason reason, SourceGeneration target, String problem) {
    return createRefusal(reason, target, problem, "", evidence.gatheredMicros());
  }

  /** {@code untilMicros} is the time of the declaration that ends the refusal. */
  private Refusal createRefusal(
      RefusalReason reason,
      SourceGeneration target,
      String problem,
      String firstHint,
      long untilMicros) {
    return new Refusal(
        ErrorCode.GENERATION_NOT_MAINTAINED,
        "source %1$s %2$s; %3$s%4$s with a current snapshot, or, %5$s"
            .formatted(
                editor.getWholeSourceName(target.id()),
                problem,
                firstHint,
                getContinuity(target).formatLoad(),
                getContinuity(target).formatDeclaration(untilMicros)),
        reason);
  }

  private long subtractFromNow(long durationMicros) {
    return durationMicros == Long.MAX_VALUE ? NONE : evidence.gatheredMicros() - durationMicros;
  }

  private Continuity getContinuity(SourceGeneration source) {
    return editor.getContinuity(source.id(), evidence.gatheredMicros());
  }

  private String getName(SourceGeneration source) {
    return editor.getSourceName(source.id());
  }
}
