package dev.genlock.registry.catalog.continuity;

import static dev.genlock.core.definition.SourceDefinition.PUSH_INPUT;
import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Judges one source generation at one time, by the first three rules of the gate. A view needs the
 * updates after its horizon, which is the latest of the baseline, the declared time and the view's
 * staleness bound.
 *
 * <ol>
 *   <li>No acknowledged row was lost after the horizon.
 *   <li>Every input's interval starts at or before the horizon.
 *   <li>Every input's interval, or the snapshot, reaches to within {@code max_lag} of the present.
 * </ol>
 *
 * @param writers the generation's own
 */
public record Continuity(
    SourceGeneration source,
    SourceProgress progress,
    Collection<WriterState> writers,
    long nowMicros) {
  /** A source may have thousands of inputs, which usually fail together. */
  private static final int MAX_DESCRIBED_INPUT_COUNT = 8;

  /** An input that the rules apply to. */
  public record Input(String name, InputInterval interval, boolean isPush) {}

  private record Violation(RefusalReason reason, Gap gap) {}

  /** Returns the declared inputs, and those that have been added by writing. */
  public List<Input> listInputs() {
    List<String> declared = source.definition().inputs();
    SortedMap<String, InputInterval> intervals = new TreeMap<>(progress.inputs());
    if (declared != null) {
      declared.stream()
          .filter(name -> !name.equals(PUSH_INPUT))
          .forEach(name -> intervals.putIfAbsent(name, InputInterval.UNSTARTED));
    }
    List<Input> inputs = new ArrayList<>();
    intervals.forEach((name, interval) -> inputs.add(new Input(name, interval, false)));
    if (hasPushInput()) {
      inputs.add(
          new Input(
              PUSH_INPUT, progress.pushes().toInterval(source.getMaxPushPauseMicros()), true));
    }
    return inputs;
  }

  public boolean hasInput(String name) {
    return listInputs().stream().anyMatch(input -> input.name().equals(name));
  }

  /** Returns whether pushes and merge loads are one of its inputs. */
  public boolean hasPushInput() {
    if (source.definition().inputs() != null) {
      return isDeclared(PUSH_INPUT);
    }
    Pushes pushes = progress.pushes();
    return pushes.added()
        || (progress.inputs().isEmpty() && pushes.getLastMicros() > progress.snapshotMicros());
  }

  public boolean isDeclared(String input) {
    return source.definition().inputs() != null && source.definition().inputs().contains(input);
  }

  public long getBaselineMicros() {
    return progress.getBaselineMicros();
  }

  /** Returns the time of the last loss of acknowledged rows, or {@code NONE}. */
  public long getLostUntilMicros() {
    return progress.loss() == null ? NONE : progress.loss().endMicros();
  }

  /** Windows select by event time, and a lost event may have been dated ahead of its loss. */
  private long getLostEventMicros() {
    return getLostUntilMicros()
        + (source.definition().isEventSource() ? TimeLimits.MAX_FUTURE_MICROS : 0);
  }

  public long getDeclaredCompleteUntilMicros() {
    return progress.declaredCompleteUntilMicros();
  }

  /** Returns the time that every input, or else the baseline, has reached, or {@code NONE}. */
  public long getReachedMicros() {
    return listInputs().stream()
        .mapToLong(this::getReachedMicros)
        .min()
        .orElse(getBaselineMicros());
  }

  long getReachedMicros(Input input) {
    return Math.max(input.interval().untilMicros(), progress.snapshotMicros());
  }

  /**
   * Returns the refusals by all three rules for a view with {@code maxStaleness}; null is never.
   */
  public List<Refusal> listRefusals(@Nullable Duration maxStaleness) {
    List<Refusal> refusals = listLags();
    List<Violation> violations = listViolations(maxStaleness);
    for (Violation violation : violations) {
      refusals.add(describeViolation(violation, violations.getLast().gap().endMicros()));
    }
    return refusals;
  }

  /**
   * Returns the periods that fail rule 1 or 2 for a view without a bound, ordered by their ends.
   */
  public List<Gap> getGaps() {
    return listViolations(null).stream()
        .filter(violation -> violation.reason() != RefusalReason.ROWS_EXPIRED)
        .map(Violation::gap)
        .toList();
  }

  /**
   * Returns whether a view with {@code maxStaleness} is known to lack no row from before the first
   * write: a snapshot or a declaration covers that time, or such rows are stale.
   */
  public boolean hasEarlierRows(@Nullable Duration maxStaleness) {
    long declaredMicros = getDeclaredCompleteUntilMicros();
    return progress.snapshotMicros() != NONE
        || (progress.isWritten()
            ? Math.max(declaredMicros, getStaleMicros(maxStaleness)) >= progress.firstWriteMicros()
            : declaredMicros != NONE);
  }

  private long getStaleMicros(@Nullable Duration maxStaleness) {
    return maxStaleness == null ? NONE : nowMicros - TimeUnit.MICROSECONDS.convert(maxStaleness);
  }

  /** Returns the refusals by rule 3. A generation that has no write and no session has none. */
  public List<Refusal> listLags() {
    List<Refusal> lags = new ArrayList<>();
    if (!progress.isWritten() && progress.inputs().isEmpty()) {
      if (progress.firstRowMicros() != null && isLate(progress.directWriteMicros())) {
        lags.add(
            createRefusal(
                RefusalReason.INPUT_LAGGING,
                "source %s is lagging (rule 3): it was last written at %s, more than max_lag %s ago; start its producer, or %s with a current snapshot"
                    .formatted(
                        getName(),
                        Timestamps.format(progress.directWriteMicros()),
                        formatMaxLag(),
                        formatLoad())));
      }
      return lags;
    }
    List<Input> inputs = listInputs();
    if (inputs.isEmpty() && isLate(getBaselineMicros())) {
      lags.add(
          createRefusal(
              RefusalReason.SNAPSHOT_OUTDATED,
              "source %s is lagging (rule 3): it has no input, and its rows are as of %s, more than max_lag %s ago; start its producer%s, or %s with a current snapshot"
                  .formatted(
                      getName(),
                      Timestamps.format(getBaselineMicros()),
                      formatMaxLag(),
                      progress.pushRun() == null || progress.pushRun().isStream()
                          ? ""
                          : " (pushes count as repairs for their first max_idle, unless the source declares \"inputs: [push]\")",
                      formatLoad())));
    }
    inputs.stream()
        .filter(this::isLate)
        .limit(MAX_DESCRIBED_INPUT_COUNT)
        .forEach(input -> lags.add(describeLag(input, inputs.size() == 1)));
    return lags;
  }

  /** Returns the failures of rules 1 and 2, ordered by their ends. */
  private List<Violation> listViolations(@Nullable Duration maxStaleness) {
    long staleMicros = getStaleMicros(maxStaleness);
    long statedMicros = Math.max(progress.snapshotMicros(), getDeclaredCompleteUntilMicros());
    List<Violation> violations = new ArrayList<>();
    // A first write brings no lost row back, so it is no baseline for rule 1.
    if (progress.loss() != null
        && getLostUntilMicros() > statedMicros
        && getLostEventMicros() > staleMicros) {
      violations.add(new Violation(RefusalReason.DATA_LOST, progress.loss()));
    }
    Long floorMicros = source.expiredBeforeMicros();
    long changeMicros = progress.retentionChangeMicros();
    if (floorMicros != null && floorMicros > staleMicros && changeMicros > statedMicros) {
      String cause =
          "an earlier retention has removed the rows before %s, which would not be stale"
              .formatted(Timestamps.format(floorMicros));
      violations.add(
          new Violation(RefusalReason.ROWS_EXPIRED, new Gap(floorMicros, changeMicros, cause)));
    }
    long completeMicros = Math.max(getBaselineMicros(), statedMicros);
    long horizonMicros = Math.max(completeMicros, staleMicros);
    listInputs().stream()
        .filter(
            input ->
                input.interval().sinceMicros() > completeMicros
                    && getGapEndMicros(input) > staleMicros)
        .sorted(Comparator.comparingLong(this::getGapEndMicros).reversed())
        .limit(MAX_DESCRIBED_INPUT_COUNT)
        .forEach(
            input ->
                violations.add(
                    new Violation(
                        findCompleteWriterMicros(input, horizonMicros) != NONE
                            ? RefusalReason.HANDOVER_PENDING
                            : RefusalReason.INPUT_GAP,
                        new Gap(
                            completeMicros,
                            getGapEndMicros(input),
                            "input " + input.name() + ": " + input.interval().cause()))));
    if (progress.streamStart() != null) {
      addStreamStartViolation(violations, progress.streamStart(), completeMicros, staleMicros);
    }
    violations.sort(Comparator.comparingLong(violation -> violation.gap().endMicros()));
    return violations;
  }

  /** Adds the time between the loaded events and the first record of an input without a start. */
  private void addStreamStartViolation(
      List<Violation> violations, StreamStart start, long completeMicros, long staleMicros) {
    long startMicros = start.resolveMicros(getMaxIdleMicros());
    long neededMicros =
        Math.max(
            completeMicros,
            Objects.requireNonNullElse(progress.baseline().completeSinceMicros(), NONE));
    if (startMicros <= Math.max(neededMicros + getMaxIdleMicros(), staleMicros)) {
      return;
    }
    listInputs().stream()
        .filter(input -> input.interval().isStarted() && input.interval().sinceMicros() <= 0)
        .findFirst()
        .ifPresent(
            input -> {
              String cause =
                  "input %s: its first known record is over max_idle newer than the loaded events%s"
                      .formatted(
                          input.name(),
                          input.isPush()
                              ? ""
                              : " (if it has every event since TIME, restart its writer with"
                                  + " --complete-since TIME or complete_since)");
              violations.add(
                  new Violation(
                      RefusalReason.INPUT_GAP, new Gap(completeMicros, startMicros, cause)));
            });
  }

  /** Returns the {@code max_idle} of an event source. */
  long getMaxIdleMicros() {
    return TimeUnit.MICROSECONDS.convert(source.definition().requireEvents().maxIdle());
  }

  /** Returns when the writes of {@code input} began again. No earlier update is fresher. */
  long getGapEndMicros(Input input) {
    return input.isPush()
        ? progress.pushes().getResumedMicros(source.getMaxPushPauseMicros())
        : input.interval().sinceMicros();
  }

  /**
   * Returns the time that a running session of {@code input} has reached without a gap since {@code
   * horizonMicros}, or {@code NONE}. The gap of another writer ends once that session has passed
   * it.
   */
  private long findCompleteWriterMicros(Input input, long horizonMicros) {
    return writers.stream()
        .filter(writer -> writer.isOpen() && writer.input().equals(input.name()))
        .map(WriterState::interval)
        .filter(interval -> interval.isStarted() && interval.sinceMicros() <= horizonMicros)
        .mapToLong(InputInterval::untilMicros)
        .filter(untilMicros -> !isLate(untilMicros))
        .max()
        .orElse(NONE);
  }

  /** Like {@link #getReachedMicros(Input)}, but a pending handover counts only its old writer. */
  long getDeliveredMicros(Input input) {
    long completeMicros = Math.max(getBaselineMicros(), getDeclaredCompleteUntilMicros());
    long writerMicros =
        input.interval().sinceMicros() > completeMicros
            ? findCompleteWriterMicros(input, completeMicros)
            : NONE;
    return writerMicros == NONE
        ? getReachedMicros(input)
        : Math.max(writerMicros, progress.snapshotMicros());
  }

  /** Returns the event time up to which a loss, or a gap that no session is filling, reaches. */
  long getMissingUntilMicros() {
    return listViolations(null).stream()
        .mapToLong(
            violation ->
                switch (violation.reason()) {
                  case DATA_LOST -> getLostEventMicros();
                  case INPUT_GAP -> violation.gap().endMicros();
                  default -> NONE;
                })
        .reduce(NONE, Math::max);
  }

  /** {@code lastMicros} is the end of the last violation, so that one command ends them all. */
  private Refusal describeViolation(Violation violation, long lastMicros) {
    Gap gap = violation.gap();
    RefusalReason reason = violation.reason();
    String problem =
        reason == RefusalReason.ROWS_EXPIRED
            ? "lacks rows (rule 1)"
            : "has a gap from %s to %s (rule %d)"
                .formatted(
                    Timestamps.format(gap.startMicros()),
                    Timestamps.format(gap.endMicros()),
                    reason == RefusalReason.DATA_LOST ? 1 : 2);
    return createRefusal(
        reason,
        "source %s %s: %s; %s with a snapshot taken at %s or later, or, %s"
            .formatted(
                getName(),
                problem,
                gap.reason(),
                (reason == RefusalReason.HANDOVER_PENDING
                        ? "let the input's other writer catch up, or "
                        : "")
                    + formatLoad(),
                Timestamps.format(lastMicros),
                formatDeclaration(lastMicros)));
  }

  /**
   * Returns the advice to declare it complete up to {@code untilMicros}, which must have passed.
   */
  public String formatDeclaration(long untilMicros) {
    return "if nothing is missing, 'genlock source declare-complete %s --until %s --reason TEXT'%s"
        .formatted(
            getName(),
            Timestamps.format(untilMicros),
            untilMicros > nowMicros ? " once that time has come" : "");
  }

  private Refusal describeLag(Input input, boolean isOnlyInput) {
    boolean isStarted = input.interval().isStarted();
    String state =
        isStarted && getReachedMicros(input) > 0
            ? "has proved no progress since %s, more than max_lag %s ago"
                .formatted(Timestamps.format(getReachedMicros(input)), formatMaxLag())
            : "has proved no progress yet";
    String removal = "run 'genlock writer close %s %s'".formatted(getName(), input.name());
    if (isDeclared(input.name())) {
      removal =
          "remove it from inputs in the definition of %s and apply that%s"
              .formatted(getName(), input.isPush() ? "" : ", then " + removal);
    }
    return createRefusal(
        isStarted ? RefusalReason.INPUT_LAGGING : RefusalReason.INPUT_NOT_STARTED,
        "source %s is lagging (rule 3): input %s %s; let its %s catch up, or %s with a current snapshot%s"
            .formatted(
                getName(),
                input.name(),
                state,
                input.isPush() ? "producer" : "writer session",
                formatLoad(),
                isOnlyInput ? "" : "; if the input has ended, " + removal));
  }

  /** Returns the advice to load a snapshot. */
  public String formatLoad() {
    return "run 'genlock load %s FILES --mode replace --as-of TIME%s'"
        .formatted(getName(), source.definition().isEventSource() ? " --complete-since TIME" : "");
  }

  private static Refusal createRefusal(RefusalReason reason, String message) {
    return new Refusal(ErrorCode.GENERATION_NOT_MAINTAINED, message, reason);
  }

  private boolean isLate(Input input) {
    long reachedMicros = getReachedMicros(input);
    return isLate(reachedMicros)
        && (!input.isPush() || reachedMicros < nowMicros - source.getMaxPushPauseMicros());
  }

  /** Returns whether {@code reachedMicros} is more than {@code max_lag} ago. */
  public boolean isLate(long reachedMicros) {
    return source.definition().maxLag() != null
        && reachedMicros < nowMicros - source.getMaxLagMicros();
  }

  private String formatMaxLag() {
    return Durations.format(source.definition().maxLag());
  }

  /** Returns the name that commands accept. */
  GenerationName getName() {
    return new GenerationName(
        Names.removeGroupingSuffix(source.definition().name()), source.number());
  }
}
