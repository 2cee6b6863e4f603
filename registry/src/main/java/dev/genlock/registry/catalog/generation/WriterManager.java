package dev.genlock.registry.catalog.generation;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static dev.genlock.core.error.GenlockException.limitExceeded;

import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.LogTruncation;
import dev.genlock.protocol.admin.WriterReply;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.Gap;
import dev.genlock.registry.catalog.continuity.InputInterval;
import dev.genlock.registry.catalog.continuity.KnownPartitions;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.continuity.WriterState.Status;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Owns writer sessions and their inputs. A token is the epoch that issued it, and the image carries
 * the newest one to the shards, which refuse writes with an older one.
 */
public final class WriterManager {
  private static final int MAX_WRITER_COUNT = 256;
  private static final int MAX_PARTITION_COUNT = 4096;
  private static final int MAX_PARTITION_NAME_LENGTH = 512;
  private static final int MAX_RESUME_STATE_BYTES = 512 << 10;

  private WriterManager() {}

  public static WriterReply openWriter(CatalogEditor editor, AdminRequest.OpenWriter request) {
    Names.checkName("writer", request.writer());
    String input = Objects.requireNonNullElse(request.input(), request.writer());
    Names.checkInputName(input);
    SourceGeneration source = editor.getSource(request.source(), request.generation());
    WriterState previous = editor.findWriter(source.id(), request.writer());
    if (previous == null) {
      evictClosedWriter(editor, source.id());
    }
    WriterState writer =
        Objects.requireNonNullElse(previous, WriterState.create(request.writer()))
            .withOpenedSession(input, editor.image.getNextEpoch(), editor.nowMicros);
    saveSession(editor, source.id(), writer, "open writer");
    KnownPartitions partitions = KnownPartitions.EMPTY;
    for (int fedId : editor.listFedIds(source)) {
      if (previous != null
          && InputInterval.UNSTARTED.equals(
              editor.getProgress(fedId).inputs().get(previous.input()))) {
        removeUndeliveredInput(editor, fedId, previous.input());
      }
      addInput(editor, fedId, input);
      partitions = partitions.merge(getPartitions(editor, fedId));
    }
    WriterState.Checkpoint checkpoint = writer.checkpoint();
    return new WriterReply(
        editor.getEpoch(),
        writer.token(),
        writer.getPositions(),
        checkpoint == null ? null : checkpoint.watermark(),
        writer.decodeResumeState(),
        writer.interval().isStarted()
            ? Timestamps.toInstant(writer.interval().sinceMicros())
            : null,
        checkpoint == null ? null : Timestamps.toInstant(checkpoint.timeMicros()),
        partitions.migratedPositions(),
        partitions.names(),
        partitions.offsetOrderedNames(),
        partitions.truncations());
  }

  static KnownPartitions getPartitions(CatalogEditor editor, int sourceId) {
    return editor.partitions.getOrDefault(sourceId, KnownPartitions.EMPTY);
  }

  /**
   * Records the partitions of {@code request}, and returns {@code writer} with the loss of their
   * latest truncation. A writer that has not noticed it lacks the truncated records too.
   */
  private static WriterState recordPartitions(
      CatalogEditor editor,
      SourceGeneration source,
      WriterState writer,
      AdminRequest.CheckpointWriter request) {
    Set<String> names = request.positions().keySet();
    Gap loss = writer.loss();
    for (int fedId : editor.listFedIds(source)) {
      KnownPartitions partitions =
          getPartitions(editor, fedId)
              .addCheckpoint(
                  names,
                  source.definition().resolveTieOrder() == TieOrder.OFFSET,
                  Objects.requireNonNullElse(request.truncations(), Map.of()));
      editor.partitions = editor.partitions.plus(fedId, partitions);
      for (Map.Entry<String, LogTruncation> entry : partitions.truncations().entrySet()) {
        long timeMicros = entry.getValue().timeMicros();
        if (names.contains(entry.getKey()) && (loss == null || loss.endMicros() <= timeMicros)) {
          loss =
              new Gap(
                  timeMicros,
                  timeMicros + 1,
                  "records of partition %s are lost, because the broker truncated its log"
                      .formatted(formatValue(entry.getKey())));
        }
      }
    }
    return writer.withLoss(loss);
  }

  /**
   * Makes the rows of the last session of {@code writer} the first write of {@code fedId}, if it
   * has no checkpoint. Otherwise its successor would be the first, and need not have the updates in
   * between.
   */
  private static void recordIfAbandoned(CatalogEditor editor, int fedId, WriterState writer) {
    if (writer.checkpoint() == null) {
      editor.editProgress(
          fedId, progress -> progress.recordAbandonedSession(writer.openedMicros()));
    }
  }

  private static void addInput(CatalogEditor editor, int sourceId, String input) {
    editor.editProgress(sourceId, progress -> progress.addInput(input));
    if (editor.getProgress(sourceId).inputs().size() > SourceDefinition.MAX_INPUT_COUNT) {
      throw limitExceeded(
          "source %1$s has %2$d inputs, which is the limit; run 'genlock writer close %1$s INPUT' for those that have ended"
              .formatted(editor.getSourceName(sourceId), SourceDefinition.MAX_INPUT_COUNT));
    }
  }

  public static void checkpointWriter(CatalogEditor editor, AdminRequest.CheckpointWriter request) {
    SourceGeneration source = editor.getSource(request.source(), request.generation());
    WriterState previous = getWriter(editor, source.id(), request.writer());
    checkToken(editor, source.id(), previous, request.token());
    checkFields(editor, previous, request);
    Long savedSequence = previous.findSequence();
    if (savedSequence != null
        && request.sequence() != null
        && request.sequence() <= savedSequence) {
      if (!request.skipped().isEmpty() && request.sequence() < savedSequence) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "writer %s has a checkpoint after sequence %d; repeat skipped with a greater sequence"
                .formatted(previous.name(), request.sequence()));
      }
      return;
    }
    long maxLagMicros = source.computeFedMaxLagMicros(editor.image.sources.getAll());
    WriterState writer =
        recordPartitions(editor, source, previous, request)
            .withCheckpoint(request, maxLagMicros, editor.nowMicros);
    editor.putWriter(source.id(), writer);
    editor.editProgress(source.id(), progress -> progress.recordDirectWrite(editor.nowMicros));
    for (int fedId : editor.listFedIds(source)) {
      if (previous.checkpoint() == null) {
        listWriters(editor, fedId, writer.input())
            .forEach(other -> recordIfAbandoned(editor, fedId, other));
      }
      if (writer.interval().isStarted()) {
        editor.editProgress(
            fedId,
            progress ->
                progress.observeInputStart(
                    writer.input(), writer.interval(), request.firstRecordTime()));
        addInterval(editor, fedId, writer);
      }
    }
    InputInterval before = previous.interval();
    if (!Objects.equals(writer.loss(), previous.loss())
        || (before.isStarted()
            && writer.interval().sinceMicros()
                > Math.max(before.sinceMicros(), before.untilMicros()))) {
      String name = editor.getSourceName(source.id());
      editor.recordChange("gap", name + ": " + writer.interval().cause(), List.of(name));
    }
  }

  /**
   * Merges the interval of {@code writer} into its input of generation {@code fedId}. If that moves
   * the input's start back, it may reach the intervals of other writers, which a later one
   * replaced.
   */
  private static void addInterval(CatalogEditor editor, int fedId, WriterState writer) {
    String input = writer.input();
    InputInterval stored = editor.getProgress(fedId).inputs().get(input);
    List<InputInterval> intervals = new ArrayList<>(List.of(writer.interval()));
    if (stored != null
        && writer.interval().sinceMicros() < stored.sinceMicros()
        && writer.interval().untilMicros() >= stored.sinceMicros()) {
      listWriters(editor, fedId, input).stream()
          .map(WriterState::interval)
          .filter(InputInterval::isStarted)
          .sorted(Comparator.comparingLong(InputInterval::untilMicros).reversed())
          .forEach(intervals::add);
    }
    editor.editProgress(
        fedId, progress -> intervals.forEach(interval -> progress.addCheckpoint(input, interval)));
  }

  /** Returns the writers of {@code input} whose rows reach {@code fedId}. */
  private static List<WriterState> listWriters(CatalogEditor editor, int fedId, String input) {
    return listFeederIds(editor, fedId).stream()
        .flatMap(id -> editor.getWriters(id).stream())
        .filter(writer -> writer.input().equals(input))
        .toList();
  }

  /** Returns the generations whose writes reach {@code fedId}, which is one of them. */
  private static List<Integer> listFeederIds(CatalogEditor editor, int fedId) {
    return editor
        .getGenerations(editor.getSource(editor.getSource(fedId).getFirstGroupingId()))
        .stream()
        .filter(source -> editor.listFedIds(source).contains(fedId))
        .map(SourceGeneration::id)
        .toList();
  }

  /** With its own token, a session only ends. Token 0 also removes its input. */
  public static void closeWriter(CatalogEditor editor, AdminRequest.CloseWriter request) {
    SourceGeneration source = editor.getSource(request.source(), request.generation());
    if (request.token() == 0) {
      closeInput(editor, source, request.writer());
      return;
    }
    WriterState writer = getWriter(editor, source.id(), request.writer());
    if (writer.isOpen()) {
      checkToken(editor, source.id(), writer, request.token());
      saveSession(
          editor,
          source.id(),
          writer.withToken(editor.image.getNextEpoch(), Status.CLOSED),
          "close writer");
    }
  }

  /** Ends the writers of the input {@code name}, or else that writer, and removes their input. */
  private static void closeInput(CatalogEditor editor, SourceGeneration source, String name) {
    boolean isInput = editor.getContinuity(source.id(), editor.nowMicros).hasInput(name);
    List<WriterState> writers =
        editor.getWriters(source.id()).stream()
            .filter(
                writer ->
                    isInput
                        ? writer.input().equals(name) && writer.status() != Status.ENDED
                        : writer.name().equals(name) || writer.input().equals(name))
            .toList();
    Set<String> inputs = new TreeSet<>(Set.of(name));
    for (WriterState writer : writers) {
      inputs.add(writer.input());
      if (writer.status() != Status.ENDED) {
        saveSession(
            editor,
            source.id(),
            writer.withToken(editor.image.getNextEpoch(), Status.ENDED),
            "close writer");
      }
    }
    boolean isRemoved = false;
    for (int fedId : editor.listFedIds(source)) {
      for (String input : inputs) {
        isRemoved |= removeUndeliveredInput(editor, fedId, input);
      }
    }
    if (writers.isEmpty() && !isRemoved) {
      throw explainUnremovableInput(editor, source, name);
    }
  }

  private static GenlockException explainUnremovableInput(
      CatalogEditor editor, SourceGeneration source, String input) {
    String name = editor.getSourceName(source.id());
    Integer feederId = findDeliveringId(editor, source.id(), input);
    if (feederId != null) {
      return new GenlockException(
          ErrorCode.CONFLICT,
          "input %1$s reaches %2$s through %3$s; run 'genlock writer close %3$s %1$s'"
              .formatted(input, name, editor.getSourceName(feederId)));
    }
    return editor.getContinuity(source.id(), editor.nowMicros).isDeclared(input)
        ? new GenlockException(
            ErrorCode.CONFLICT,
            "source %s declares the input %s; remove it from inputs, and apply that"
                .formatted(name, input))
        : new GenlockException(
            ErrorCode.NOT_FOUND,
            "source %s has no writer or input %s".formatted(name, formatValue(input)));
  }

  /** Removes an input unless it is declared or a writer delivers it, and returns whether it did. */
  private static boolean removeUndeliveredInput(CatalogEditor editor, int sourceId, String input) {
    Continuity continuity = editor.getContinuity(sourceId, editor.nowMicros);
    if (continuity.isDeclared(input)
        || !continuity.hasInput(input)
        || findDeliveringId(editor, sourceId, input) != null) {
      return false;
    }
    editor.editProgress(sourceId, progress -> progress.removeInput(input));
    if (sourceId == continuity.source().getFirstGroupingId()) {
      String name = editor.getSourceName(sourceId);
      editor.recordChange("close input", input + " of " + name, List.of(name));
    }
    return true;
  }

  /** Returns a generation whose writer delivers {@code input} to {@code fedId}, or null. */
  private static @Nullable Integer findDeliveringId(CatalogEditor editor, int fedId, String input) {
    return listFeederIds(editor, fedId).stream()
        .filter(
            id ->
                editor.getWriters(id).stream()
                    .anyMatch(
                        writer -> writer.status() != Status.ENDED && writer.input().equals(input)))
        .findFirst()
        .orElse(null);
  }

  /** Makes every session of a restored generation open again, as it is ahead of its positions. */
  static void fenceWriters(CatalogEditor editor, int sourceId) {
    long token = editor.image.getNextEpoch();
    editor
        .getWriters(sourceId)
        .forEach(writer -> editor.putWriter(sourceId, writer.withToken(token, writer.status())));
    publishTokens(editor, sourceId);
  }

  /** Saves {@code writer} with a new token, which ends its previous session. */
  private static void saveSession(
      CatalogEditor editor, int sourceId, WriterState writer, String action) {
    WriterState previous = editor.findWriter(sourceId, writer.name());
    if (previous != null) {
      editor
          .listFedIds(editor.getSource(sourceId))
          .forEach(fedId -> recordIfAbandoned(editor, fedId, previous));
    }
    editor.putWriter(sourceId, writer);
    publishTokens(editor, sourceId);
    String name = editor.getSourceName(sourceId);
    editor.recordChange(action, writer.name() + " on " + name, List.of(name));
  }

  private static void publishTokens(CatalogEditor editor, int sourceId) {
    Map<String, Long> tokens = new TreeMap<>();
    SourceGeneration source = editor.getSource(sourceId);
    editor
        .getWriters(source.getFirstGroupingId())
        .forEach(writer -> tokens.put(writer.name(), writer.token()));
    source
        .listGroupingIds()
        .forEach(id -> editor.image.sources.put(editor.getSource(id).withWriterTokens(tokens)));
  }

  /**
   * Forgets the longest closed writer, but not its input, if the source has no room for another.
   */
  private static void evictClosedWriter(CatalogEditor editor, int sourceId) {
    Collection<WriterState> writers = editor.getWriters(sourceId);
    if (writers.size() < MAX_WRITER_COUNT) {
      return;
    }
    WriterState oldest =
        writers.stream()
            .filter(writer -> !writer.isOpen())
            .min(Comparator.comparingLong(WriterState::token))
            .orElseThrow(
                () ->
                    limitExceeded(
                        "source %s has %d open writer sessions, which is the limit"
                            .formatted(editor.getSourceName(sourceId), MAX_WRITER_COUNT)));
    editor.removeWriter(sourceId, oldest.name());
  }

  private static WriterState getWriter(CatalogEditor editor, int sourceId, String name) {
    WriterState writer = editor.findWriter(sourceId, name);
    if (writer == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "source %s has no writer %s"
              .formatted(editor.getSourceName(sourceId), formatValue(name)));
    }
    return writer;
  }

  private static void checkToken(
      CatalogEditor editor, int sourceId, WriterState writer, long token) {
    if (!writer.isOpen() || writer.token() != token) {
      throw new GenlockException(
          ErrorCode.WRITER_FENCED,
          "token %d of writer %s on %s is fenced: %s"
              .formatted(
                  token,
                  writer.name(),
                  editor.getSourceName(sourceId),
                  writer.isOpen()
                      ? "the open session has token " + writer.token()
                      : "the session is closed"));
    }
  }

  private static void checkFields(
      CatalogEditor editor, WriterState writer, AdminRequest.CheckpointWriter request) {
    SourceManager.checkTime(editor, "watermark", request.watermark());
    SourceManager.checkTime(editor, "complete_since", request.completeSince());
    if (request.truncations() != null) {
      for (LogTruncation truncation : request.truncations().values()) {
        SourceManager.checkTime(
            editor, "truncations", Timestamps.toInstant(truncation.timeMicros()));
      }
    }
    Set<String> partitions = new HashSet<>(writer.getPositions().keySet());
    request
        .positions()
        .forEach(
            (partition, position) -> {
              if (position == null || partition.length() > MAX_PARTITION_NAME_LENGTH) {
                throw invalidArgument(
                    "positions has %s: %s; expected a name of at most %d characters and an integer"
                        .formatted(formatValue(partition), position, MAX_PARTITION_NAME_LENGTH));
              }
              partitions.add(partition);
            });
    if (partitions.size() > MAX_PARTITION_COUNT) {
      throw limitExceeded(
          "writer %s has %d partitions; the limit is %d"
              .formatted(writer.name(), partitions.size(), MAX_PARTITION_COUNT));
    }
    byte[] resumeState = request.resumeState();
    if (resumeState != null && resumeState.length > MAX_RESUME_STATE_BYTES) {
      throw limitExceeded(
          "resume_state has %d bytes; the limit is %d"
              .formatted(resumeState.length, MAX_RESUME_STATE_BYTES));
    }
    if (request.rejectedRecordCount() < 0) {
      throw invalidArgument(
          "rejected_record_count is " + request.rejectedRecordCount() + "; expected 0 or more");
    }
    Names.checkText("last_rejection", request.lastRejection());
    Names.checkText("start_cause", request.startCause());
  }
}
