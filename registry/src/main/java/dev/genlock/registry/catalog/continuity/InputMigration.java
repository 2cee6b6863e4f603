package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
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
  private final long startMicros;
  private final Map<InputId, InputState> inputs = new LinkedHashMap<>();

  private InputMigration(SourceProgress progress, long startMicros) {
    this.progress = progress;
    this.startMicros = startMicros;
  }

  /** {@code written} holds {@code progress} and that of its feeders, by generation number. */
  public static Deliveries createDeliveries(
      SourceGeneration source,
      SourceProgress progress,
      SortedMap<Integer, SourceProgress> written) {
    long startMicros = estimateStartMicros(source, progress);
    InputMigration migration = new InputMigration(progress, startMicros);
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
        estimateOldestLoadMicros(progress),
        progress.lastAsOf() != null,
        startMicros == 0
                || migration.inputs.values().stream().anyMatch(input -> input.positions() != null)
            ? NONE
            : startMicros,
        List.of(new Interval(startMicros, Math.max(startMicros, estimateCoveredMicros(progress)))),
        List.of());
  }

  /**
   * Returns the time from which the streams count as complete. Earlier versions did not record
   * their starts, so that is the first progress, or the date of an earlier load that they were
   * accepted to continue.
   */
  private static long estimateStartMicros(SourceGeneration source, SourceProgress progress) {
    boolean servesInitialLoad =
        source.getServedVersion().number() == 0 && progress.snapshotMicros() != NONE;
    if (progress.streamMicros() == NONE || progress.covered().isEmpty() || servesInitialLoad) {
      return 0;
    }
    return Math.max(
        0,
        LongStream.concat(
                LongStream.of(
                    progress.covered().getFirst().startMicros(), progress.snapshotMicros()),
                source.dataVersions().stream().mapToLong(DataVersion::asOfMicros))
            .filter(micros -> micros != NONE)
            .min()
            .orElseThrow());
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
                  id,
                  List.of(),
                  true,
                  writerId,
                  sinceMicros,
                  NONE,
                  NONE,
                  null,
                  List.of(),
                  null,
                  false,
                  NONE));
      if (id.partition() != null) {
        DeliveredPositions positions = mergePositions(input, writerId, writer, id.partition());
        long position = positions.nextPosition();
        input =
            input
                .withPositions(positions)
                .withLateStart(
                    startMicros == 0 || position <= 0
                        ? null
                        : new LateStart(position, startMicros, LateStart.Kind.UNSTATED));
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
      // A range from position 0 would prove a replay, but 0 also stands for an unknown start.
      long statedStart = writer.getStartPositions().getOrDefault(partition, 0L);
      long start = Math.min(position, Math.max(1, statedStart));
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
