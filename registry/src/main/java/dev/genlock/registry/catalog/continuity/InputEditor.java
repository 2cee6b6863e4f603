package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.admin.CreatedTimeBase;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Owns the rules by which writer sessions change the inputs of one source generation. */
public final class InputEditor {
  private static final int MAX_EVICTED_WRITER_COUNT = 4096;
  private static final int MAX_REPLAYABLE_INPUT_COUNT = 256;

  private final ProgressEditor progress;
  private final SourceProgress before;
  private final int generation;
  private final long nowMicros;
  private final Predicate<WriterId> isOpen;
  private final Map<InputId, InputState> inputs = new LinkedHashMap<>();
  private List<EvictedWriter> evictedWriters;

  InputEditor(ProgressEditor progress, int generation, long nowMicros, Predicate<WriterId> isOpen) {
    this.progress = progress;
    this.generation = generation;
    this.nowMicros = nowMicros;
    this.isOpen = isOpen;
    before = progress.toProgress();
    before.listInputs().forEach(this::putInput);
    evictedWriters = Objects.requireNonNull(before.deliveries()).evictedWriters();
  }

  List<InputState> toInputs() {
    return List.copyOf(inputs.values());
  }

  List<EvictedWriter> getEvictedWriters() {
    return evictedWriters;
  }

  /** The inputs of a writer that opens again lag from their last proof on. */
  public void openWriter(WriterId writer) {
    listInputs(writer).forEach(input -> putInput(input.withWriters(input.writers(), false)));
  }

  /** Makes the lag of a session without a checkpoint outlast its close. */
  public void keepUnstartedLag(WriterId writerId, WriterState writer) {
    boolean isFeeder = writerId.generation() != generation;
    if (progress.isLate(before.findUnstartedLagMicros(writer, isFeeder), nowMicros)) {
      InputState placeholder = InputState.createPlaceholder(writerId, writer.openedMicros());
      InputState input = inputs.getOrDefault(placeholder.id(), placeholder);
      List<WriterId> writers = listOtherWriters(input, writerId);
      writers.add(writerId);
      putInput(input.withWriters(writers, false));
    }
  }

  /** Ends the inputs that no open session reads any more; a lagging one only if {@code forced}. */
  public void closeWriter(String name, boolean forced) {
    for (InputState input : toInputs()) {
      if (input.hasWriterNamed(name)
          && input.writers().stream().noneMatch(isOpen)
          && (forced || !progress.isLate(before.getLagStartMicros(input), nowMicros))) {
        putInput(input.withWriters(input.writers(), true));
      }
    }
    inputs.values().removeIf(input -> input.ended() && input.isPlaceholder());
    if (forced) {
      markReplacedInputs(name);
    }
  }

  /** A close with token 0 states that the late inputs which began since continue the writer's. */
  private void markReplacedInputs(String name) {
    long lastSinceMicros =
        inputs.values().stream()
            .filter(input -> input.hasLateStart(LateStart.Kind.STATED))
            .mapToLong(InputState::sinceMicros)
            .max()
            .orElse(NONE);
    for (InputState input : toInputs()) {
      WriterId first = input.firstWriter();
      if (input.ended()
          && input.sinceMicros() < lastSinceMicros
          && (input.hasWriterNamed(name) || (first != null && first.name().equals(name)))) {
        putInput(input.markReplaced());
      }
    }
  }

  /** Assigns the inputs of a retired feeder to the same writer names on this generation. */
  public void retireFeeder(int feederGeneration) {
    for (InputState input : toInputs()) {
      List<WriterId> others =
          input.writers().stream()
              .filter(writer -> writer.generation() != feederGeneration)
              .toList();
      List<WriterId> renumbered =
          input.writers().stream().map(writer -> new WriterId(generation, writer.name())).toList();
      putInput(input.withWriters(others.isEmpty() ? renumbered : others, input.ended()));
    }
  }

  /**
   * Forgets the ended inputs that no writer but {@code evicted} reads, and keeps their gaps. Any
   * writer may continue a Kafka partition, so the {@code maxPartitionCount} last read ones stay. So
   * do the last inputs of writers that can end a gap by a replay.
   */
  public void evictWriter(WriterId evicted, int maxPartitionCount) {
    int keptPartitionCount = 0;
    List<InputState> removed = new ArrayList<>();
    Map<String, List<InputState>> ownInputsByName = new LinkedHashMap<>();
    for (InputState input :
        inputs.values().stream()
            .sorted(Comparator.comparingLong(InputState::checkpointMicros).reversed())
            .toList()) {
      List<WriterId> others = listOtherWriters(input, evicted);
      String name = input.id().writer();
      if (!others.isEmpty()) {
        putInput(input.withWriters(others, input.ended()));
      } else if (input.ended()) {
        putInput(input.withWriters(others, true));
        if (name != null) {
          ownInputsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(input);
        } else if (keptPartitionCount++ >= maxPartitionCount) {
          removed.add(input);
        }
      }
    }
    int keptInputCount = 0;
    for (Map.Entry<String, List<InputState>> entry : ownInputsByName.entrySet()) {
      List<InputState> ownInputs = entry.getValue();
      if (keptInputCount + ownInputs.size() <= MAX_REPLAYABLE_INPUT_COUNT
          && ownInputs.stream().anyMatch(InputEditor::hasMissingPositions)) {
        keptInputCount += ownInputs.size();
      } else {
        removed.addAll(ownInputs);
        addEvictedWriter(entry.getKey(), ownInputs);
      }
    }
    removed.forEach(this::removeInput);
    inputs.replaceAll((_, input) -> input.detachFirstWriter(evicted));
    StartGaps startGaps = new StartGaps(before, progress.getMaxLagMicros());
    startGaps.listGapsForEviction(removed).forEach(this::addGapWithoutInput);
    progress.coverWithoutInputs(startGaps.listIntervalsForEviction(removed));
    if (before.getLoadMicros() == NONE) {
      removed.stream()
          .filter(
              input -> input.lateStart() != null && !input.hasLateStart(LateStart.Kind.CONTINUED))
          .mapToLong(InputState::getStartMicros)
          .max()
          .ifPresent(progress::recordEvictedStart);
    }
  }

  private static boolean hasMissingPositions(InputState input) {
    DeliveredPositions positions = input.positions();
    return positions != null && !positions.missingRanges().isEmpty();
  }

  private void addEvictedWriter(String name, List<InputState> ownInputs) {
    if (!ownInputs.isEmpty()) {
      int droppedCount = evictedWriters.size() < MAX_EVICTED_WRITER_COUNT ? 0 : 1;
      evictedWriters =
          Stream.concat(
                  evictedWriters.stream().skip(droppedCount),
                  Stream.of(EvictedWriter.fromInputs(name, ownInputs)))
              .toList();
    }
  }

  /** Recreates the inputs {@code ids} of a writer's first checkpoint, if it was evicted before. */
  private void restoreEvictedInputs(WriterCheckpoint checkpoint, Set<InputId> ids) {
    long nameHash = EvictedWriter.hashName(checkpoint.writerId().name());
    for (EvictedWriter evicted : evictedWriters) {
      if (evicted.nameHash() == nameHash) {
        ids.stream()
            .filter(id -> id.writer() != null)
            .forEach(id -> inputs.putIfAbsent(id, evicted.toInput(id, checkpoint)));
        evictedWriters = evictedWriters.stream().filter(other -> !other.equals(evicted)).toList();
      }
    }
  }

  /** Positions show what the writer has missed, whereas without them the lag becomes a gap. */
  private void removePlaceholder(WriterCheckpoint checkpoint) {
    InputState input = inputs.get(InputId.ofWriter(checkpoint.writerId().name()));
    if (input != null && input.isPlaceholder()) {
      removeInput(
          checkpoint.partitions().isEmpty() ? input.withSilenceUntil(nowMicros, before) : input);
    }
  }

  /** Records a checkpoint of a writer of this generation, or of one that feeds it. */
  public void addCheckpoint(WriterCheckpoint checkpoint) {
    removePlaceholder(checkpoint);
    Set<InputId> provenIds = findProvenInputs(checkpoint);
    if (checkpoint.previous().checkpoint() == null) {
      restoreEvictedInputs(checkpoint, provenIds);
    }
    if (checkpoint.partitions().isEmpty()) {
      progress.recordUnpositionedStart(checkpoint.saved().provenMicros());
    }
    Set<InputId> withdrawnIds = new HashSet<>();
    boolean followsOwnWriters = provenIds.stream().allMatch(this::hasOwnOpenWriter);
    for (InputState input : listInputs(checkpoint.writerId())) {
      if (provenIds.contains(input.id())) {
        continue;
      }
      if (followsOwnWriters && isEmptyInputOfFeeder(input, checkpoint.writerId())) {
        withdrawnIds.add(input.id());
        removeInput(input);
      } else {
        releaseInput(input, checkpoint);
      }
    }
    Set<String> knownTopics = new HashSet<>();
    inputs.keySet().stream()
        .map(InputId::findTopic)
        .filter(Objects::nonNull)
        .forEach(knownTopics::add);
    long sinceMicros = computeSinceMicros(checkpoint);
    OptionalLong statedStartMicros = checkpoint.findStatedStartMicros();
    CreatedTimeBase deletesMarker = checkpoint.findDeletesMarker();
    List<Interval> intervals = new ArrayList<>();
    for (InputId id : provenIds) {
      InputState known = inputs.get(id);
      InputState input =
          known == null
              ? createInput(id, checkpoint, sinceMicros, knownTopics.contains(id.findTopic()))
              : recordSilence(known, checkpoint);
      input = advanceInput(input, checkpoint);
      String partition = id.partition();
      input =
          input.withLateStart(
              known == null && partition != null && input.firstWriter() != null
                  ? checkpoint.createLateStart(
                      partition, before.streamMicros() == NONE, statedStartMicros)
                  : checkpoint.updateLateStart(input, statedStartMicros));
      if (deletesMarker != null
          && deletesMarker.partition().equals(partition)
          && checkpoint.writerId().equals(input.firstWriter())) {
        input = input.withDeletesSince(deletesMarker.decodeMarkerValue());
      } else if (deletesMarker != null
          && known != null
          && input.getStartMicros() < known.getStartMicros()) {
        // An earlier start does not deliver the compacted deletes of the gap that it ends.
        long gapEndMicros = known.getStartMicros() - progress.getMaxLagMicros();
        input = input.withDeletesSince(Math.min(deletesMarker.decodeMarkerValue(), gapEndMicros));
      }
      putInput(input);
      if (input.sinceMicros() <= input.provenMicros()) {
        intervals.add(new Interval(input.sinceMicros(), input.provenMicros()));
      }
    }
    progress.addStreamProgress(intervals);
    List<SkippedPositions> losses = new ArrayList<>();
    for (SkippedPositions loss : checkpoint.listUnknownLosses()) {
      if (!withdrawnIds.contains(
              InputId.ofPartition(checkpoint.writerId().name(), loss.partition()))
          && !tryDeferLoss(checkpoint, loss)) {
        losses.add(loss);
      }
    }
    if (!losses.isEmpty()) {
      progress.addGap(createLossGap(checkpoint, losses));
    }
  }

  private boolean hasOwnOpenWriter(InputId id) {
    InputState input = inputs.get(id);
    return input != null
        && input.writers().stream()
            .anyMatch(writer -> writer.generation() == generation && isOpen.test(writer));
  }

  /** Returns whether only {@code writer} of a feeder has read {@code input}, without any record. */
  private boolean isEmptyInputOfFeeder(InputState input, WriterId writer) {
    return writer.generation() != generation
        && writer.equals(input.firstWriter())
        && input.writers().equals(List.of(writer))
        && input.positions() != null
        && input.positions().nextPosition() == 0;
  }

  private Gap createLossGap(WriterCheckpoint checkpoint, List<SkippedPositions> losses) {
    WriterState.Checkpoint last =
        Objects.requireNonNullElse(checkpoint.previous().checkpoint(), checkpoint.saved());
    String reason = WriterCheckpoint.describeSkip(checkpoint.writerId().name(), losses);
    return new Gap(last.provenMicros(), nowMicros, reason);
  }

  /**
   * Leaves the decision on a loss to the other open writers that were reading the partition from
   * before it. Returns false if there is none.
   */
  private boolean tryDeferLoss(WriterCheckpoint checkpoint, SkippedPositions loss) {
    InputState input =
        inputs.get(InputId.ofPartition(checkpoint.writerId().name(), loss.partition()));
    DeliveredPositions positions = input == null ? null : input.positions();
    if (input == null || positions == null || !checkpoint.partitions().contains(loss.partition())) {
      return false;
    }
    long position = checkpoint.getPosition(loss.partition());
    long from = Math.min(position, loss.from());
    List<WriterId> witnesses =
        positions.writerRanges().stream()
            .filter(range -> range.from() <= from)
            .map(WriterRange::writer)
            .filter(writer -> !writer.equals(checkpoint.writerId()) && isOpen.test(writer))
            .toList();
    UnconfirmedLoss added =
        new UnconfirmedLoss(witnesses, from, position, createLossGap(checkpoint, List.of(loss)));
    UnconfirmedLoss earlier = positions.unconfirmedLoss();
    UnconfirmedLoss merged = earlier == null ? added : earlier.mergeLoss(added);
    if (merged.witnesses().isEmpty()) {
      return false;
    }
    putInput(input.withPositions(positions.withUnconfirmedLoss(merged)));
    return true;
  }

  /**
   * Returns the inputs for which the checkpoint's watermark holds. A writer may omit a partition of
   * its own that has not advanced, unless it returns from a lag with none of its partitions.
   */
  private Set<InputId> findProvenInputs(WriterCheckpoint checkpoint) {
    String name = checkpoint.writerId().name();
    Set<InputId> ids = new LinkedHashSet<>();
    checkpoint.partitions().forEach(partition -> ids.add(InputId.ofPartition(name, partition)));
    List<InputState> previousInputs = listInputs(checkpoint.writerId());
    boolean isResumed = previousInputs.stream().anyMatch(input -> ids.contains(input.id()));
    for (InputState input : previousInputs) {
      boolean isHeartbeat =
          checkpoint.partitions().isEmpty()
              && !checkpoint.isFirstOfSession()
              && !progress.isLate(input.checkpointMicros(), nowMicros);
      if (input.positions() != null
          && input.id().writer() != null
          && (isResumed || isHeartbeat || !isLate(input))) {
        ids.add(input.id());
      }
    }
    if (ids.isEmpty()) {
      ids.add(InputId.ofWriter(name));
    }
    return ids;
  }

  /** Removes the checkpoint's writer from an input that it no longer reads. */
  private void releaseInput(InputState input, WriterCheckpoint checkpoint) {
    List<WriterId> others = listOtherWriters(input, checkpoint.writerId());
    if (others.stream().anyMatch(isOpen)) {
      putInput(input.withWriters(others, false));
    } else if (input.positions() == null) {
      removeInput(recordSilence(input, checkpoint));
    } else {
      putInput(
          (isLate(input) ? input.withSilenceUntil(nowMicros, before) : input)
              .withWriters(others, true));
    }
  }

  /** Without positions, nothing proves that a writer has replayed an outage or a lost backlog. */
  private InputState recordSilence(InputState input, WriterCheckpoint checkpoint) {
    long lastMicros =
        checkpoint.isFirstOfSession() ? input.provenMicros() : input.checkpointMicros();
    return input.positions() == null && progress.isLate(lastMicros, nowMicros)
        ? input.withSilenceUntil(nowMicros, before)
        : input;
  }

  private InputState advanceInput(InputState input, WriterCheckpoint checkpoint) {
    String partition = input.id().partition();
    InputState advanced =
        partition != null && checkpoint.partitions().contains(partition)
            ? input.withPositions(checkpoint.deliverPositions(input, isLate(input)))
            : input;
    List<WriterId> writers = listOtherWriters(input, checkpoint.writerId());
    writers.add(checkpoint.writerId());
    return advanced.withCheckpoint(checkpoint.saved()).withWriters(writers, false);
  }

  /** A partition that was added to a topic which the generation reads starts at position 0. */
  private InputState createInput(
      InputId id, WriterCheckpoint checkpoint, long sinceMicros, boolean isTopicKnown) {
    String partition = id.partition();
    return new InputState(
        id,
        List.of(),
        false,
        isTopicKnown ? null : checkpoint.writerId(),
        sinceMicros,
        checkpoint.saved().provenMicros(),
        nowMicros,
        partition == null
            ? null
            : DeliveredPositions.startAt(isTopicKnown ? 0 : checkpoint.getFirstPosition(partition)),
        List.of(),
        null,
        false,
        NONE);
  }

  /**
   * Returns the time from which a new input counts as progress. Its backlog does not replace the
   * records of another stream, so only the first stream continues the loads before it. {@link
   * StartGaps} judges a late start after a load that has a date.
   */
  private long computeSinceMicros(WriterCheckpoint checkpoint) {
    long provenMicros = checkpoint.saved().provenMicros();
    if (before.covered().isEmpty()) {
      return provenMicros;
    }
    boolean isFeeder = checkpoint.writerId().generation() != generation;
    long sinceMicros;
    if (before.streamMicros() != NONE || (isFeeder && checkpoint.hasLateStart())) {
      sinceMicros = progress.isLate(provenMicros, nowMicros) ? nowMicros : provenMicros;
    } else if (checkpoint.partitions().isEmpty()
        || (checkpoint.hasLateStart() && before.getLoadMicros() == NONE)) {
      sinceMicros = provenMicros;
    } else if (Objects.requireNonNull(before.deliveries()).oldestMergeMicros() == NONE) {
      // A data rollback may undo the last snapshots. The stream then continues an earlier one.
      return Math.clamp(
          provenMicros,
          before.covered().getFirst().startMicros(),
          before.covered().getLast().startMicros());
    } else {
      sinceMicros = NONE;
    }
    return Math.max(sinceMicros, before.covered().getLast().startMicros());
  }

  private List<InputState> listInputs(WriterId writer) {
    return inputs.values().stream().filter(input -> input.writers().contains(writer)).toList();
  }

  private static List<WriterId> listOtherWriters(InputState input, WriterId writer) {
    List<WriterId> others = new ArrayList<>(input.writers());
    others.remove(writer);
    return others;
  }

  private boolean isLate(InputState input) {
    return progress.isLate(input.provenMicros(), nowMicros);
  }

  private void putInput(InputState input) {
    inputs.put(input.id(), input);
  }

  private void removeInput(InputState input) {
    input.listGaps(before, progress.getMaxLagMicros()).forEach(this::addGapWithoutInput);
    inputs.remove(input.id());
  }

  /** Omits the remedies, which follow the cause and need the input. */
  private void addGapWithoutInput(Gap gap) {
    progress.addGap(new Gap(gap.startMicros(), gap.endMicros(), gap.reason().split("; ", 2)[0]));
  }
}
