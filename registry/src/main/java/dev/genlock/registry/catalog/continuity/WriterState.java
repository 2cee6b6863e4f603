package dev.genlock.registry.catalog.continuity;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A named writer of one source generation, over all its sessions.
 *
 * @param input what its last session has read
 * @param openedMicros when its last session was opened
 * @param interval what its last checkpoint has stated about {@code input}
 * @param loss the last records that it has reported as lost, which no later statement includes
 * @param omittedPartitions those of earlier sessions that its last session has not named yet
 * @param omittedSinceMicros when the first session opened that has not named them
 */
@Copyable
public record WriterState(
    String name,
    String input,
    long token,
    Status status,
    long openedMicros,
    InputInterval interval,
    @Nullable Gap loss,
    @Nullable Checkpoint checkpoint,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> omittedPartitions,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long omittedSinceMicros)
    implements WriterStateBuilder.With {

  /** Releases before 0.4.1 stored no {@code omittedPartitions}. */
  public WriterState {
    omittedPartitions = omittedPartitions == null ? List.of() : omittedPartitions;
  }

  public enum Status {
    /** The session has not yet reported one of the saved positions. */
    OPENED,
    /** Its session has named positions, and continues from them. */
    READING,
    /** Its session has closed itself. The input is still required. */
    CLOSED,
    /** It was closed by force, and delivers its input no more. */
    ENDED
  }

  /**
   * The writer's last checkpoint.
   *
   * @param resumeState in Base64, bytes that only the writer interprets
   * @param earlierRejectedCount the rejected records of the sessions before {@code token}
   */
  public record Checkpoint(
      long token,
      @Nullable Long sequence,
      long timeMicros,
      @Nullable Instant watermark,
      SortedMap<String, Long> positions,
      @Nullable String resumeState,
      long earlierRejectedCount,
      long rejectedRecordCount,
      @Nullable String lastRejection) {}

  public static WriterState create(String name) {
    return new WriterState(
        name, name, 0, Status.CLOSED, 0, InputInterval.UNSTARTED, null, null, List.of(), 0);
  }

  public boolean isOpen() {
    return status == Status.OPENED || status == Status.READING;
  }

  public SortedMap<String, Long> getPositions() {
    return checkpoint == null ? new TreeMap<>() : checkpoint.positions();
  }

  /** Returns whether its last session has named {@code partition}. */
  public boolean readsPartition(String partition) {
    return getPositions().containsKey(partition) && !omittedPartitions.contains(partition);
  }

  public byte @Nullable [] decodeResumeState() {
    return checkpoint == null || checkpoint.resumeState() == null
        ? null
        : Base64.getDecoder().decode(checkpoint.resumeState());
  }

  public long getRejectedRecordCount() {
    return checkpoint == null
        ? 0
        : checkpoint.earlierRejectedCount() + checkpoint.rejectedRecordCount();
  }

  /** Returns the sequence of the present session's last checkpoint, or null if it has none. */
  public @Nullable Long findSequence() {
    return checkpoint != null && checkpoint.token() == token ? checkpoint.sequence() : null;
  }

  public WriterState withOpenedSession(String newInput, long newToken, long nowMicros) {
    InputInterval kept = newInput.equals(input) ? interval : InputInterval.UNSTARTED;
    // A writer with a resume state, such as an ingest node, accounts for its partitions itself.
    boolean resumesPartitions =
        newInput.equals(input) && status != Status.ENDED && decodeResumeState() == null;
    return new WriterState(
        name,
        newInput,
        newToken,
        Status.OPENED,
        nowMicros,
        kept,
        loss,
        checkpoint,
        resumesPartitions ? List.copyOf(getPositions().keySet()) : List.of(),
        omittedPartitions.isEmpty() ? nowMicros : omittedSinceMicros);
  }

  public WriterState withToken(long newToken, Status newStatus) {
    return with().token(newToken).status(newStatus).build();
  }

  /**
   * Returns the writer after {@code request}, whose {@code interval} is what the request states.
   */
  public WriterState withCheckpoint(CheckpointWriter request, long maxLagMicros, long nowMicros) {
    Set<String> savedPartitions = getPositions().keySet();
    Set<String> namedPartitions = request.positions().keySet();
    Checkpoint next = mergeCheckpoint(request, nowMicros);
    Status newStatus = namedPartitions.isEmpty() ? status : Status.READING;
    if (newStatus == Status.OPENED && !savedPartitions.isEmpty() && request.skipped().isEmpty()) {
      // Nothing shows yet that the session resumes from the saved positions.
      return withCheckpoint(next);
    }
    long untilMicros = clampTime(request.watermark(), nowMicros);
    long lastMicros = Math.max(interval.sinceMicros(), interval.untilMicros());
    boolean isContinued =
        interval.isStarted()
            && (savedPartitions.isEmpty()
                ? untilMicros - lastMicros <= maxLagMicros
                : status == Status.READING
                    || !Collections.disjoint(savedPartitions, namedPartitions));
    Gap newLoss = loss;
    if (!request.skipped().isEmpty()) {
      // The loss may retract what a checkpoint of the same microsecond has stated.
      newLoss = new Gap(nowMicros, nowMicros + 1, describeSkips(request.skipped()));
    } else if (interval.isStarted() && !isContinued && namedPartitions.isEmpty()) {
      newLoss =
          new Gap(
              lastMicros, nowMicros, "writer " + name + " stopped and resumed without positions");
    }
    long sinceMicros = clampTime(request.completeSince(), nowMicros);
    String cause =
        Objects.requireNonNullElse(
            request.startCause(),
            "writer %s states no earlier start in complete_since".formatted(name));
    if (request.completeSince() == null && isContinued) {
      sinceMicros = interval.sinceMicros();
      cause = interval.cause();
    }
    InputInterval stated =
        newLoss != null && newLoss.endMicros() >= sinceMicros
            ? new InputInterval(newLoss.endMicros(), untilMicros, newLoss.reason())
            : new InputInterval(sinceMicros, untilMicros, cause);
    return new WriterState(
        name,
        input,
        token,
        newStatus,
        openedMicros,
        stated,
        newLoss,
        next,
        omittedPartitions.stream()
            .filter(partition -> !namedPartitions.contains(partition))
            .toList(),
        omittedSinceMicros);
  }

  private static long clampTime(@Nullable Instant time, long nowMicros) {
    return time == null ? nowMicros : Math.min(Timestamps.toMicros(time), nowMicros);
  }

  private String describeSkips(List<SkippedPositions> skipped) {
    SkippedPositions first = skipped.getFirst();
    return "writer %s skipped positions %d to %d of partition %s%s"
        .formatted(
            name,
            first.from(),
            first.to(),
            GenlockException.formatValue(first.partition()),
            skipped.size() == 1 ? "" : " and " + (skipped.size() - 1) + " more ranges");
  }

  private Checkpoint mergeCheckpoint(CheckpointWriter request, long nowMicros) {
    Checkpoint last =
        Objects.requireNonNullElse(
            checkpoint, new Checkpoint(0, null, 0, null, new TreeMap<>(), null, 0, 0, null));
    boolean isSameSession = last.token() == token;
    // A checkpoint without a sequence may be delayed, so it moves no position of its session back.
    boolean mayBeDelayed = isSameSession && request.sequence() == null;
    SortedMap<String, Long> positions = new TreeMap<>(last.positions());
    request
        .positions()
        .forEach(
            (partition, position) ->
                positions.merge(
                    partition, position, mayBeDelayed ? Math::max : (_, named) -> named));
    return new Checkpoint(
        token,
        mayBeDelayed ? last.sequence() : request.sequence(),
        nowMicros,
        request.watermark(),
        positions,
        request.resumeState() != null
            ? Base64.getEncoder().encodeToString(request.resumeState())
            : last.resumeState(),
        isSameSession ? last.earlierRejectedCount() : getRejectedRecordCount(),
        Math.max(request.rejectedRecordCount(), isSameSession ? last.rejectedRecordCount() : 0),
        request.lastRejection() != null ? request.lastRejection() : last.lastRejection());
  }
}
