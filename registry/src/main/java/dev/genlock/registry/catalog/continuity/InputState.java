package dev.genlock.registry.catalog.continuity;

import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one source generation has received of one input, from any writer.
 *
 * @param writers the open and closed writers whose last checkpoint covered the input
 * @param ended whether its last writer has left it, so that it does not lag
 * @param firstWriter the writer whose start position is the start of the input, if any
 * @param sinceMicros the time from which the input counts as progress of the generation
 * @param provenMicros every older record is delivered or recorded as missing
 * @param checkpointMicros the time of the last checkpoint, or {@code NONE} for a placeholder
 * @param positions null for an input without positions
 * @param silences the lags that ended without positions
 * @param lateStart null if the input was read from position 0, or has no positions
 * @param replaced whether it was closed with token 0 after another input had started late
 * @param deletesSinceMicros compaction may have removed older deletes before {@code firstWriter}
 *     read them; {@code NONE} if it removed none
 */
public record InputState(
    InputId id,
    List<WriterId> writers,
    boolean ended,
    @Nullable WriterId firstWriter,
    long sinceMicros,
    long provenMicros,
    long checkpointMicros,
    @Nullable DeliveredPositions positions,
    List<Silence> silences,
    @Nullable LateStart lateStart,
    boolean replaced,
    long deletesSinceMicros) {
  private static final int MAX_SILENCE_COUNT = 8;

  /** Stands for the unknown inputs of a session that was closed before its first checkpoint. */
  static InputState createPlaceholder(WriterId writer, long openedMicros) {
    return new InputState(
        InputId.ofWriter(writer.name()),
        List.of(writer),
        false,
        null,
        openedMicros,
        openedMicros,
        SourceProgress.NONE,
        null,
        List.of(),
        null,
        false,
        SourceProgress.NONE);
  }

  boolean isPlaceholder() {
    return checkpointMicros == SourceProgress.NONE;
  }

  boolean hasLateStart(LateStart.Kind kind) {
    return lateStart != null && lateStart.kind() == kind;
  }

  /** Returns the time from which no record is known to precede the input's start. */
  long getStartMicros() {
    return lateStart != null ? lateStart.timeMicros() : positions == null ? sinceMicros : 0;
  }

  Interval toDeliveredInterval() {
    return new Interval(getStartMicros(), Math.max(getStartMicros(), provenMicros));
  }

  /** A later writer with the name of {@code evicted} must not move the start of the input. */
  InputState detachFirstWriter(WriterId evicted) {
    return !evicted.equals(firstWriter)
        ? this
        : new InputState(
            id,
            writers,
            ended,
            new WriterId(evicted.generation(), evicted.name() + " (evicted)"),
            sinceMicros,
            provenMicros,
            checkpointMicros,
            positions,
            silences,
            lateStart,
            replaced,
            deletesSinceMicros);
  }

  InputState withLateStart(@Nullable LateStart newLateStart) {
    return new InputState(
        id,
        writers,
        ended,
        firstWriter,
        sinceMicros,
        provenMicros,
        checkpointMicros,
        positions,
        silences,
        newLateStart,
        replaced,
        deletesSinceMicros);
  }

  InputState withWriters(List<WriterId> newWriters, boolean newEnded) {
    return new InputState(
        id,
        List.copyOf(newWriters),
        newEnded,
        firstWriter,
        sinceMicros,
        provenMicros,
        checkpointMicros,
        positions,
        silences,
        lateStart,
        replaced && newEnded,
        deletesSinceMicros);
  }

  InputState markReplaced() {
    return new InputState(
        id,
        writers,
        ended,
        firstWriter,
        sinceMicros,
        provenMicros,
        checkpointMicros,
        positions,
        silences,
        lateStart,
        true,
        deletesSinceMicros);
  }

  InputState withDeletesSince(long timeMicros) {
    return new InputState(
        id,
        writers,
        ended,
        firstWriter,
        sinceMicros,
        provenMicros,
        checkpointMicros,
        positions,
        silences,
        lateStart,
        replaced,
        Math.max(deletesSinceMicros, timeMicros));
  }

  InputState withCheckpoint(WriterState.Checkpoint checkpoint) {
    return new InputState(
        id,
        writers,
        ended,
        firstWriter,
        sinceMicros,
        Math.max(provenMicros, checkpoint.provenMicros()),
        Math.max(checkpointMicros, checkpoint.timeMicros()),
        positions,
        silences,
        lateStart,
        replaced,
        deletesSinceMicros);
  }

  /** Positions show exactly which records are missing, so they replace the silences. */
  InputState withPositions(DeliveredPositions newPositions) {
    return new InputState(
        id,
        writers,
        ended,
        firstWriter,
        sinceMicros,
        provenMicros,
        checkpointMicros,
        newPositions,
        List.of(),
        lateStart,
        replaced,
        deletesSinceMicros);
  }

  InputState withSilenceUntil(long endMicros, SourceProgress progress) {
    List<Silence> all = new ArrayList<>(silences);
    long snapshotMicros = Math.min(progress.snapshotMicros(), progress.fullLoadMicros());
    all.add(new Silence(provenMicros, endMicros, snapshotMicros));
    if (all.size() > MAX_SILENCE_COUNT) {
      Silence first = all.removeFirst();
      Silence second = all.getFirst();
      all.set(0, new Silence(first.startMicros(), second.endMicros(), second.snapshotMicros()));
    }
    return new InputState(
        id,
        writers,
        ended,
        firstWriter,
        sinceMicros,
        provenMicros,
        checkpointMicros,
        positions,
        List.copyOf(all),
        lateStart,
        replaced,
        deletesSinceMicros);
  }

  boolean hasWriterNamed(String name) {
    return writers.stream().anyMatch(writer -> writer.name().equals(name));
  }

  /** Returns the missing ranges, and the silences that exceed {@code maxLagMicros}. */
  List<Gap> listGaps(SourceProgress progress, long maxLagMicros) {
    List<Gap> gaps = listGapsSince(progress, maxLagMicros, Long.MIN_VALUE);
    findCompactionGap(progress.getExportMicros()).ifPresent(gaps::add);
    return gaps;
  }

  Optional<Gap> findCompactionGap(long exportMicros) {
    if (exportMicros == SourceProgress.NONE || exportMicros >= deletesSinceMicros) {
      return Optional.empty();
    }
    String reason =
        "before topic %s was first read, compaction may have removed deletes of loaded rows"
            .formatted(id.findTopic());
    return Optional.of(new Gap(exportMicros, deletesSinceMicros, reason));
  }

  /** May omit the gaps that ended before {@code minEndMicros}, whose descriptions are costly. */
  List<Gap> listGapsSince(SourceProgress progress, long maxLagMicros, long minEndMicros) {
    List<Gap> gaps = new ArrayList<>();
    for (Silence silence : silences) {
      if (silence.endMicros() >= minEndMicros
          && silence.endMicros() - silence.startMicros() > maxLagMicros) {
        String reason =
            positions == null
                ? "writer " + id.writer() + " stopped and resumed without positions"
                : id.formatName() + " was not resumed; a checkpoint of its position ends the gap";
        gaps.add(silence.toGap(progress.snapshotMicros(), maxLagMicros, reason));
      }
    }
    if (positions != null) {
      for (DeliveredPositions.MissingRange range : positions.missingRanges()) {
        if (range.endMicros() < minEndMicros) {
          continue;
        }
        String reason =
            "writer %s skipped positions %d to %d of %s; a writer that delivers them ends the gap"
                .formatted(range.writer(), range.from(), range.to(), id.formatName());
        gaps.add(new Gap(range.startMicros(), range.endMicros(), reason));
      }
      if (positions.unconfirmedLoss() != null) {
        gaps.add(positions.unconfirmedLoss().toGap());
      }
    }
    return gaps;
  }
}
