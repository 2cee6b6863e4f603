package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.protocol.admin.CreatedTimeBase;
import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.registry.catalog.continuity.DeliveredPositions.MissingRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Derives a generation's inputs from the last checkpoints that were saved below version 3. */
public final class InputMigration {
  private final SourceProgress progress;
  private final Map<InputId, InputState> inputs = new LinkedHashMap<>();

  private InputMigration(SourceProgress progress) {
    this.progress = progress;
  }

  /** {@code written} holds {@code progress} and that of its feeders, by generation number. */
  public static Deliveries createDeliveries(
      SourceProgress progress, SortedMap<Integer, SourceProgress> written) {
    InputMigration migration = new InputMigration(progress);
    written.forEach(
        (number, generation) ->
            generation.writers().values().forEach(writer -> migration.addWriter(number, writer)));
    // The origin of earlier progress is unknown, so it counts as pushed if no
    // checkpoint explains it.
    boolean wasPushed =
        migration.inputs.values().stream()
            .allMatch(input -> input.provenMicros() < progress.streamMicros());
    return new Deliveries(
        List.copyOf(migration.inputs.values()),
        wasPushed ? progress.streamMicros() : NONE,
        NONE,
        ComparisonState.EMPTY,
        NONE,
        estimateOldestLoadMicros(progress),
        estimateOldestLoadMicros(progress),
        progress.lastAsOf() != null,
        NONE,
        List.of(new Interval(0, Math.max(0, estimateCoveredMicros(progress)))),
        List.of());
  }

  /** Earlier versions have judged the starts of their streams, and a load covers up to its date. */
  private static long estimateCoveredMicros(SourceProgress progress) {
    SourceProgress.Arrival asOf = progress.lastAsOf();
    return progress.streamMicros() != NONE
        ? progress.streamMicros()
        : Math.max(progress.newestEventMicros(), asOf == null ? NONE : asOf.dataMicros());
  }

  /** The first progress was a load if no stream has written. Its as-of time precedes its seal. */
  private static long estimateOldestLoadMicros(SourceProgress progress) {
    return progress.streamMicros() != NONE || progress.covered().isEmpty()
        ? progress.snapshotMicros()
        : LongStream.of(
                progress.covered().getFirst().startMicros(),
                progress.snapshotMicros(),
                progress.lastAsOf() == null ? NONE : progress.lastAsOf().dataMicros())
            .filter(micros -> micros != NONE)
            .min()
            .orElseThrow();
  }

  private void addWriter(int generation, WriterState writer) {
    WriterState.Checkpoint checkpoint = writer.checkpoint();
    if (checkpoint == null) {
      return;
    }
    WriterId writerId = new WriterId(generation, writer.name());
    Set<String> partitions = new TreeSet<>(checkpoint.positions().keySet());
    if (!writer.getCreatedTimeBases().isEmpty()) {
      // Positions outlast a change of topic, but created time bases do not.
      partitions.retainAll(
          writer.getCreatedTimeBases().stream()
              .map(CreatedTimeBase::partition)
              .collect(Collectors.toSet()));
    }
    List<InputId> ids =
        partitions.isEmpty()
            ? List.of(InputId.ofWriter(writer.name()))
            : partitions.stream().map(name -> InputId.ofPartition(writer.name(), name)).toList();
    for (InputId id : ids) {
      long sinceMicros =
          progress.covered().isEmpty()
              ? checkpoint.provenMicros()
              : progress.covered().getLast().startMicros();
      InputState input =
          inputs.getOrDefault(
              id,
              new InputState(
                  id, List.of(), true, writerId, sinceMicros, NONE, NONE, null, List.of(), null));
      if (id.partition() != null) {
        input = input.withPositions(mergePositions(input, writerId, writer, id.partition()));
      }
      List<WriterId> writers = new ArrayList<>(input.writers());
      writers.add(writerId);
      inputs.put(
          id,
          input.withCheckpoint(checkpoint).withWriters(writers, input.ended() && !writer.open()));
    }
  }

  private static DeliveredPositions mergePositions(
      InputState input, WriterId writerId, WriterState writer, String partition) {
    long position = Objects.requireNonNull(writer.getPositions().get(partition));
    DeliveredPositions positions = input.positions();
    if (positions == null) {
      long start = Math.min(position, writer.getStartPositions().getOrDefault(partition, 0L));
      return DeliveredPositions.startAt(position)
          .addWriterRange(new WriterRange(writerId, start, position), false, input.writers());
    }
    long next = positions.nextPosition();
    long from = Math.min(position, writer.getStartPositions().getOrDefault(partition, next));
    long endMicros = writer.openedMicros();
    return positions
        .addMissing(
            new MissingRange(
                next, from, Math.min(input.provenMicros(), endMicros), endMicros, writer.name()))
        .addDelivered(from, position)
        .addWriterRange(new WriterRange(writerId, from, position), false, input.writers());
  }
}
