package dev.genlock.registry.catalog.generation;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.admin.SealLoadReply;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.DeclaredOffsets;
import dev.genlock.registry.catalog.continuity.EventCoverage;
import dev.genlock.registry.catalog.continuity.Gap;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.rollout.ComparisonPlanner;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.Messages;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Owns the progress of source generations: the reports of shards, and loads. */
public final class SourceManager {
  /** The action of a correction's entry in the history. */
  public static final String CORRECTION_ACTION = "overwrite";

  private static final long MAX_LOAD_SIZE = 1L << 50;

  private SourceManager() {}

  /** Records what the shards reported. It raises no epoch. */
  public static void recordObservations(CatalogEditor editor, List<NodeStatus.Source> reports) {
    for (NodeStatus.Source report : reports) {
      if (!editor.progress.containsKey(report.sourceId())) {
        continue;
      }
      List<NodeStatus.Interval> pushes = new ArrayList<>();
      editor.editProgress(
          report.sourceId(),
          progress -> {
            progress.observeEventTime(report.newestEventTimeMicros());
            pushes.addAll(progress.takeNewPushes(report.activity()));
          });
      SourceGeneration source = editor.getSource(report.sourceId());
      // Only the first grouping receives every event. A fed generation reports its own pushes.
      if (source.id() == source.getFirstGroupingId()) {
        for (int groupingId : source.listGroupingIds()) {
          editor.editProgress(
              groupingId,
              progress -> {
                progress.observeEventTime(report.newestEventTimeMicros());
                if (!pushes.isEmpty()) {
                  progress.addPushes(pushes);
                }
              });
        }
      }
      Long writeMicros = report.directWriteMicros();
      if (writeMicros != null) {
        editor.editProgress(source.id(), progress -> progress.recordReportedWrite(writeMicros));
      }
    }
  }

  /** Marks the sources of an earlier release that still need their initial load as not readable. */
  public static void upgradeSources(CatalogEditor editor) {
    editor
        .image
        .sources
        .getAll()
        .values()
        .forEach(source -> GenerationManager.updateReadableTime(editor, source));
  }

  public static SealLoadReply sealLoad(
      CatalogEditor editor, AdminRequest.SealLoad request, Evidence evidence) {
    SourceGeneration source = editor.getSource(request.source(), request.generation());
    String name = editor.getSourceName(source.id());
    checkSize("row_count", request.rowCount());
    if (request.rowCount() != request.expectedRowCount()) {
      throw invalidArgument(
          "the load of %s saved %d rows, but %d were expected; nothing is sealed"
              .formatted(name, request.rowCount(), request.expectedRowCount()));
    }
    checkTime(editor, "as_of", request.asOf());
    checkTime(editor, "newest_event_time", request.newestEventTime());
    Watermark.checkCompleteSince(
        source.definition(),
        "complete_since",
        request.completeSince(),
        request.asOf() != null ? request.asOf() : request.newestEventTime());
    requireObserved(editor, evidence, request.source());
    publishWatermarks(editor, source);
    List<String> warnings = new ArrayList<>(checkStatedPeriod(editor, source, request));
    List<Boolean> results = new ArrayList<>();
    for (int fedId : editor.listFedIds(source)) {
      SourceGeneration fed = editor.getSource(fedId);
      if (fed.number() == source.number()) {
        editor.editProgress(fedId, progress -> results.add(progress.addLoad(request)));
        continue;
      }
      editor.editProgress(fedId, progress -> progress.addFeederLoad(request));
      List<NodeStatus.Interval> laterPeriods = editor.getProgress(fedId).baseline().laterPeriods();
      if (fedId == fed.getFirstGroupingId() && !laterPeriods.isEmpty()) {
        long sinceMicros = laterPeriods.getFirst().startMicros();
        long untilMicros = createCoverage(editor, fed).getStatedUntilMicros(sinceMicros);
        warnings.add(
            "%1$s is complete only until %2$s, so the later loads are no progress of that generation until the events in between are loaded with --complete-since %2$s --as-of %3$s"
                .formatted(
                    editor.getSourceName(fedId),
                    Timestamps.format(untilMicros),
                    Timestamps.format(sinceMicros)));
      }
    }
    editor.editProgress(source.id(), progress -> progress.recordDirectWrite(editor.nowMicros));
    editor.recordChange(
        "load",
        "%s, %d rows, %s".formatted(name, request.rowCount(), request.full() ? "replace" : "merge"),
        List.of(name));
    GenerationManager.markWaitingViewsReady(editor);

    warnings.addAll(listContinuityWarnings(editor, source.id()));
    return new SealLoadReply(editor.getEpoch(), results.getFirst(), warnings);
  }

  /**
   * Returns a warning if {@code load} does not continue the history. With a stated period and no
   * as-of time that is refused: such loads end at their newest events, and so never touch.
   */
  private static List<String> checkStatedPeriod(
      CatalogEditor editor, SourceGeneration source, AdminRequest.SealLoad load) {
    if (!source.definition().isEventSource()) {
      return List.of();
    }
    String name = editor.getSourceName(source.id());
    EventCoverage coverage = createCoverage(editor, source);
    if (load.completeSince() == null) {
      Continuity continuity = coverage.continuity();
      // Beside a session, merge loads are no input.
      return (continuity.hasPushInput() || continuity.listInputs().isEmpty())
              && coverage.hidesPause(load)
          ? List.of(
              "the load is no progress of %1$s, because its events do not follow %2$s without a pause of over max_idle; unless it is a repair, load every event since then with --complete-since %2$s --as-of TIME"
                  .formatted(name, Timestamps.format(coverage.getCoveredUntilMicros())))
          : List.of();
    }
    long sinceMicros = Watermark.toCompleteSinceMicros(load.completeSince());
    long knownMicros = coverage.getStatedSinceMicros();
    long untilMicros = coverage.getStatedUntilMicros(sinceMicros);
    long asOfMicros = source.getServedVersion().asOfMicros();
    if (sinceMicros < Math.min(knownMicros, asOfMicros)) {
      return List.of(
          "%s ignores merged events up to %s, the as-of time of its replace load; to start its history earlier, use --mode replace"
              .formatted(name, Timestamps.format(asOfMicros)));
    }
    if (!coverage.endsBefore(sinceMicros)) {
      return List.of();
    }
    String problem =
        "%s is complete only until %s, and the load only since %s"
            .formatted(name, Timestamps.format(untilMicros), Timestamps.format(sinceMicros));
    if (load.asOf() == null) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "%s, so its windows would become INCOMPLETE; nothing is sealed. Load the events in between too, if any, with --complete-since %s, and give each load the end of its period as --as-of"
              .formatted(problem, Timestamps.format(untilMicros)));
    }
    return List.of(
        "%s; windows are INCOMPLETE until they have passed that time, or until the events in between are loaded with --complete-since %s --as-of %s"
            .formatted(problem, Timestamps.format(untilMicros), Timestamps.format(sinceMicros)));
  }

  private static EventCoverage createCoverage(CatalogEditor editor, SourceGeneration source) {
    return new EventCoverage(editor.getContinuity(source.id(), editor.nowMicros));
  }

  public static void declareComplete(CatalogEditor editor, AdminRequest.DeclareComplete request) {
    if (request.sources().isEmpty()) {
      throw invalidArgument("sources is empty; expected at least one SOURCE@N");
    }
    if (request.reason().isBlank()) {
      throw invalidArgument("reason is empty; state how it is known that no update is missing");
    }
    Names.checkText("reason", request.reason());
    long untilMicros =
        request.until() == null ? editor.nowMicros : Timestamps.toMicros(request.until());
    List<String> names = new ArrayList<>();
    for (GenerationName name :
        request.sources().stream().map(GenerationName::parse).distinct().toList()) {
      SourceGeneration source = editor.getSource(name.name(), name.number());
      checkDeclaredTime(editor, source, untilMicros);
      Instant since = request.since();
      Watermark.checkCompleteSince(
          source.definition(), "since", since, Timestamps.toInstant(untilMicros));
      List<DeclaredOffsets> offsets = collectOffsets(editor, source);
      for (int groupingId : source.listGroupingIds()) {
        editor.editProgress(
            groupingId,
            progress -> {
              progress.declareComplete(untilMicros, offsets);
              if (since != null) {
                progress.declareHistory(
                    Watermark.toCompleteSinceMicros(since),
                    Math.min(untilMicros, editor.nowMicros));
              }
            });
      }
      publishWatermarks(editor, source);
      names.add(name.toString());
    }
    editor.recordChange(
        "declare complete",
        "%s%s until %s: %s"
            .formatted(
                Messages.formatList(names),
                request.since() == null
                    ? ""
                    : " since "
                        + Watermark.formatCompleteSince(
                            Watermark.toCompleteSinceMicros(request.since())),
                Timestamps.format(untilMicros),
                request.reason()),
        names);
    if (request.since() != null) {
      GenerationManager.markWaitingViewsReady(editor);
    }
  }

  /** Only a generation that cannot be compared with another needs a statement about the future. */
  private static void checkDeclaredTime(
      CatalogEditor editor, SourceGeneration source, long untilMicros) {
    boolean hasOtherEntities =
        editor.getGenerations(source).stream()
            .anyMatch(other -> other.keyspaceId() != source.keyspaceId());
    Duration maxLead = hasOtherEntities ? SourceProgress.MAX_PROMISE : Duration.ZERO;
    if (untilMicros > editor.nowMicros + TimeUnit.MICROSECONDS.convert(maxLead)) {
      throw invalidArgument(
          "until is %s, which is %sin the future; the cluster time is %s"
              .formatted(
                  Timestamps.format(untilMicros),
                  hasOtherEntities ? "over " + Durations.format(maxLead) + " " : "",
                  Timestamps.format(editor.nowMicros)));
    }
  }

  /** Returns how far the generations have read that an event source is compared with. */
  private static List<DeclaredOffsets> collectOffsets(
      CatalogEditor editor, SourceGeneration source) {
    if (!source.definition().isEventSource()) {
      return List.of();
    }
    List<SourceGeneration> others =
        editor.getGenerations(source).stream()
            .filter(other -> ComparisonPlanner.isSeparate(source, other))
            .toList();
    List<DeclaredOffsets> offsets = new ArrayList<>();
    for (SourceGeneration other : others) {
      List<WriterState> writers =
          others.stream()
              .filter(feeder -> editor.listFedIds(feeder).contains(other.id()))
              .flatMap(feeder -> editor.getWriters(feeder.id()).stream())
              .toList();
      offsets.add(DeclaredOffsets.collect(other.id(), writers));
    }
    return offsets;
  }

  /** Starts an epoch for an event source, so that the caller's next read has its new watermarks. */
  private static void publishWatermarks(CatalogEditor editor, SourceGeneration source) {
    if (source.definition().isEventSource()) {
      editor.image.requireNewEpoch();
    }
  }

  /** Returns why the gate refuses a view of a source generation that has no staleness bound. */
  static List<String> listContinuityWarnings(CatalogEditor editor, int sourceId) {
    return editor.getContinuity(sourceId, editor.nowMicros).listRefusals(null).stream()
        .map(Refusal::message)
        .toList();
  }

  /** Returns {@link SourceProgress#historyUntilMicros} for a generation that is being created. */
  static long findHistoryMicros(CatalogEditor editor, String sourceName) {
    long newestMicros =
        editor.sources.getUnretiredIds(sourceName).stream()
            .mapToLong(olderId -> editor.getProgress(olderId).newestEventMicros())
            .reduce(SourceProgress.NONE, Math::max);
    return Math.min(newestMicros, editor.nowMicros);
  }

  /** Gives each source generation on a shard a gap, because acknowledged rows may be lost. */
  static void recordDataLoss(CatalogEditor editor, int shardId) {
    int keyspaceId = Objects.requireNonNull(editor.image.rosters.find(shardId)).keyspaceId();
    Gap gap =
        new Gap(
            editor.nowMicros,
            editor.nowMicros,
            "shard " + shardId + " was recovered without all its acknowledged writes");
    for (SourceGeneration source : editor.image.sources.getAll().values()) {
      if (source.keyspaceId() == keyspaceId) {
        editor.editProgress(source.id(), progress -> progress.recordNewLoss(gap));
        DataChangeManager.failPendingChange(editor, source, gap.reason());
      }
    }
  }

  /** Refuses as UNAVAILABLE unless {@code evidence} covers every generation of a source. */
  static void requireObserved(CatalogEditor editor, Evidence evidence, String sourceName) {
    for (int id : editor.listGroupingIds(sourceName)) {
      if (evidence.sources().stream().noneMatch(report -> report.sourceId() == id)) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE, evidence.describeMissing(editor.getSourceName(id)));
      }
    }
  }

  static void checkTime(CatalogEditor editor, String field, @Nullable Instant time) {
    if (time != null
        && Timestamps.toMicros(time) > editor.nowMicros + TimeLimits.MAX_FUTURE_MICROS) {
      throw invalidArgument(
          "%s is %s, which is in the future; the cluster time is %s"
              .formatted(field, time, Timestamps.format(editor.nowMicros)));
    }
  }

  /** Adds a correction to the history, at a new epoch that orders it after all earlier ones. */
  public static void recordCorrection(CatalogEditor editor, AdminRequest.RecordCorrection request) {
    String name =
        editor.getSourceName(editor.getSource(request.source(), request.generation()).id());
    checkSize("row_count", request.rowCount());
    editor.image.requireNewEpoch();
    editor.recordChange(
        CORRECTION_ACTION, "%s, %d rows".formatted(name, request.rowCount()), List.of(name));
  }

  public static void checkSize(String field, long value) {
    if (value < 0 || value > MAX_LOAD_SIZE) {
      throw invalidArgument(field + " is " + value + "; expected 0 to " + MAX_LOAD_SIZE);
    }
  }
}
