package dev.genlock.registry.catalog.coordinator;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.RequestInput;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.GarbageReply;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.admin.WatchStatus;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.EventCoverage;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.generation.DefinitionManager;
import dev.genlock.registry.catalog.generation.ReshardManager;
import dev.genlock.registry.catalog.generation.RestoreManager;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.rollout.ComparisonPlanner;
import dev.genlock.registry.catalog.rollout.Gates;
import dev.genlock.registry.catalog.rollout.OmittedPartitions;
import dev.genlock.registry.catalog.rollout.PinReasons;
import dev.genlock.registry.catalog.rollout.Pins;
import dev.genlock.registry.catalog.rollout.RoutePlan;
import dev.genlock.registry.catalog.rollout.RoutePlanner;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.GenerationIndex;
import dev.genlock.registry.catalog.state.GenerationRecord;
import dev.genlock.registry.catalog.state.StoredManifest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines a private copy of the state with a survey of the shards. It may run on any thread. */
final class StatusReporter {
  private final CatalogEditor editor;
  private final Evidence evidence;
  private final RouteUsage usage;
  private final Gates gates;
  private final Map<Integer, String> namesById = new HashMap<>();
  private final Map<List<Integer>, List<String>> viewNames = new HashMap<>();
  private final Map<Integer, NodeStatus.Source> sourceReports = new HashMap<>();
  private final Map<Integer, NodeStatus.View> viewReports = new HashMap<>();

  StatusReporter(CatalogEditor editor, Evidence evidence) {
    this.editor = editor;
    this.evidence = evidence;
    SourceManager.recordObservations(editor, evidence.sources());
    usage = new RouteUsage(evidence);
    gates = new Gates(editor, evidence);
    evidence.sources().forEach(report -> sourceReports.put(report.sourceId(), report));
    evidence.views().forEach(report -> viewReports.put(report.viewId(), report));
  }

  /** Returns the survey that {@code request} needs. Its cost is multiplied by the node count. */
  static ShardStatusQuery.Scope createScope(
      CatalogEditor editor, AdminRequest.GetStatus request, Set<Integer> watchedIds) {
    ComparisonPlanner comparisons = new ComparisonPlanner(editor);
    List<String> deployments = request.deployments();
    if (deployments == null) {
      return new ShardStatusQuery.Scope(null, null, false, true, null, null)
          .withComparisons(comparisons.planComparisons(comparisons.listWatchedIds()));
    }
    Set<Integer> sourceIds = new TreeSet<>(selectIds(editor.sources, request.sources()));
    Set<Integer> viewIds = new TreeSet<>();
    selectIds(editor.views, request.views())
        .forEach(id -> viewIds.addAll(editor.listStoredViewIds(id)));
    viewIds.forEach(viewId -> sourceIds.add(editor.views.get(viewId).sourceId()));
    Set<Integer> targetIds = new TreeSet<>(sourceIds);
    targetIds.forEach(id -> sourceIds.add(editor.getSource(id).getFirstGroupingId()));
    targetIds.retainAll(watchedIds);
    targetIds.forEach(id -> sourceIds.addAll(comparisons.listNeededIds(id)));
    for (String name : deployments) {
      try {
        RoutePlan plan = RoutePlanner.planRollback(editor, name);
        targetIds.addAll(plan.getTargetSourceIds());
        sourceIds.addAll(plan.getNeededSourceIds());
        viewIds.addAll(plan.getNeededViewIds());
      } catch (GenlockException e) {
        // describeDeployment reports this refusal, which needs no evidence.
      }
    }
    return new ShardStatusQuery.Scope(
            List.copyOf(sourceIds),
            List.copyOf(viewIds),
            false,
            !deployments.isEmpty(),
            deployments,
            List.of())
        .withComparisons(comparisons.planComparisons(targetIds));
  }

  StatusReply createStatus(AdminRequest.GetStatus request, NodesReply nodes, long confirmedEpoch) {
    Set<Integer> viewIds = new LinkedHashSet<>(selectIds(editor.views, request.views()));
    Map<Integer, PinReasons> pins = viewIds.isEmpty() ? Map.of() : Pins.compute(editor, viewIds);
    Collection<Deployment> deployments =
        request.deployments() == null
            ? editor.image.deployments.getAll().values()
            : request.deployments().stream().distinct().map(editor::getDeployment).toList();
    return new StatusReply(
        editor.getEpoch(),
        Timestamps.toInstant(editor.nowMicros),
        selectIds(editor.sources, request.sources()).stream().map(this::describeSource).toList(),
        viewIds.stream()
            .map(id -> describeView(id, pins.getOrDefault(id, new PinReasons())))
            .toList(),
        deployments.stream()
            .map(deployment -> describeDeployment(deployment, confirmedEpoch))
            .toList(),
        nodes,
        listWarnings(nodes),
        usage.sumReads());
  }

  private List<String> listWarnings(NodesReply nodes) {
    List<String> warnings = new ArrayList<>();
    for (NodesReply.StoreNode node : nodes.storeNodes()) {
      if (node.problem() != null) {
        warnings.add(
            "store node %s %s; %s"
                .formatted(
                    node.id(), node.live() ? "may delay writes" : "is excluded", node.problem()));
      }
    }
    if (editor.isRestoring()) {
      warnings.add(RestoreManager.describeUnfinishedRestore(editor));
    }
    warnings.addAll(RestoreManager.describePausedExpiries(editor));
    warnings.addAll(evidence.listWarnings());
    editor
        .backfillFailures
        .keySet()
        .forEach(id -> warnings.add(gates.checkView(id).getFirst().message()));
    warnings.addAll(ReshardManager.describeCancellations(editor));
    warnings.addAll(DefinitionManager.describeOutdatedDialects(editor));
    return warnings;
  }

  /** Fills in the byte counts and read times of a collection that ran on this state. */
  GarbageReply addSizes(GarbageReply reply) {
    Map<Integer, Instant> lastReads = new HashMap<>();
    for (Deployment deployment : editor.image.deployments.getAll().values()) {
      for (Route route : deployment.routes()) {
        Instant lastRead = usage.findLastRead(deployment.name(), route.manifestId());
        if (lastRead != null) {
          listViewIds(route)
              .forEach(id -> lastReads.merge(id, lastRead, (a, b) -> a.isAfter(b) ? a : b));
        }
      }
    }
    List<GarbageReply.Generation> generations = new ArrayList<>();
    long freedBytes = 0;
    for (GarbageReply.Generation generation : reply.generations()) {
      boolean isView = generation.kind().equals(editor.views.kind());
      int id =
          (isView ? editor.views : editor.sources)
              .allIds()
              .getOrDefault(new GenerationName(generation.name(), generation.generation()), 0);
      long byteCount = isView ? getViewReport(id).byteCount() : getSourceReport(id).byteCount();
      freedBytes += generation.retired() ? byteCount : 0;
      generations.add(generation.with().byteCount(byteCount).lastRead(lastReads.get(id)).build());
    }
    return new GarbageReply(
        reply.epoch(),
        freedBytes,
        generations,
        reply.removedManifestCount(),
        reply.removedKeyspaceIds());
  }

  private StatusReply.Source describeSource(int sourceId) {
    GenerationName name = editor.sources.get(sourceId).name();
    Continuity continuity = editor.getContinuity(sourceId, evidence.gatheredMicros());
    SourceProgress progress = continuity.progress();
    List<String> problems =
        new ArrayList<>(continuity.listLags().stream().map(Refusal::message).toList());
    OmittedPartitions.listRefusals(editor, continuity).forEach(lag -> problems.add(lag.message()));
    gates.listMissedRows(continuity.source()).forEach(missed -> problems.add(missed.message()));
    boolean lagging = !problems.isEmpty();
    if (!progress.complete()) {
      problems.addFirst("the initial load of source " + name + " is not sealed");
    }
    long lastMicros = continuity.getReachedMicros();
    DataVersion staged = continuity.source().findStagedVersion();
    return new StatusReply.Source(
        name.name(),
        name.number(),
        progress.complete(),
        lagging,
        convertTime(lastMicros),
        lastMicros == NONE ? 0 : Math.max(0, editor.nowMicros - lastMicros) / 1e6,
        convertTime(progress.newestEventMicros()),
        getSourceReport(sourceId).rowCount(),
        getSourceReport(sourceId).byteCount(),
        continuity.source().getServedVersion().number(),
        staged == null ? null : new StatusReply.StagedDataVersion(staged.number(), staged.state()),
        continuity.getGaps().stream()
            .map(
                gap ->
                    new StatusReply.Gap(
                        Timestamps.toInstant(gap.startMicros()),
                        Timestamps.toInstant(gap.endMicros()),
                        gap.reason()))
            .toList(),
        convertTime(continuity.getDeclaredCompleteUntilMicros()),
        continuity.listInputs().stream()
            .map(
                input ->
                    new StatusReply.Input(
                        input.name(),
                        continuity.isDeclared(input.name()),
                        convertTime(input.interval().sinceMicros()),
                        convertTime(input.interval().untilMicros())))
            .toList(),
        continuity.writers().stream().map(StatusReporter::describeWriter).toList(),
        problems,
        continuity.source().definition().isEventSource()
            ? describeEvents(new EventCoverage(continuity))
            : null);
  }

  private static StatusReply.Events describeEvents(EventCoverage coverage) {
    long sinceMicros = coverage.getCompleteSinceMicros();
    return new StatusReply.Events(
        sinceMicros == Long.MAX_VALUE ? null : Watermark.formatCompleteSince(sinceMicros),
        coverage.getWatermarkMicros() == 0
            ? null
            : Timestamps.toInstant(coverage.getWatermarkMicros()));
  }

  private static StatusReply.Writer describeWriter(WriterState writer) {
    WriterState.Checkpoint checkpoint = writer.checkpoint();
    return new StatusReply.Writer(
        writer.name(),
        writer.input(),
        writer.isOpen(),
        checkpoint == null ? null : Timestamps.toInstant(checkpoint.timeMicros()),
        checkpoint == null ? null : checkpoint.watermark(),
        writer.getPositions(),
        writer.getRejectedRecordCount(),
        checkpoint == null ? null : checkpoint.lastRejection());
  }

  private StatusReply.View describeView(int viewId, PinReasons pins) {
    GenerationRecord view = editor.views.get(viewId);
    GenerationState state = editor.getViewState(viewId);
    NodeStatus.View report = getViewReport(viewId);
    double backfillProgress = 0;
    if (state == GenerationState.READY || editor.backfilledEpochs.containsKey(viewId)) {
      backfillProgress = 1;
    } else if (state == GenerationState.BACKFILLING) {
      long sourceRowCount = Math.max(1, getSourceReport(view.sourceId()).rowCount());
      backfillProgress = Math.min(0.99, (double) report.rowCount() / sourceRowCount);
    }
    return new StatusReply.View(
        view.name().name(),
        view.name().number(),
        state,
        view.fingerprint(),
        editor.formatOrigin(viewId),
        backfillProgress,
        report.rowCount(),
        report.byteCount(),
        editor.findNeededLoadOfView(viewId),
        listRefusals(viewId),
        pins.toList());
  }

  /** Returns why a view, or an input of a request view, cannot be promoted. */
  private List<Refusal> listRefusals(int viewId) {
    List<Refusal> refusals = new ArrayList<>();
    editor.listStoredViewIds(viewId).forEach(id -> refusals.addAll(gates.checkView(id)));
    if (editor.views.isRequestView(viewId)) {
      for (RequestInput input : editor.getRequestView(viewId).inputs()) {
        if (!editor.views.unretiredIdsByFingerprint().containsKey(input.fingerprint())) {
          refusals.add(
              new Refusal(
                  ErrorCode.GENERATION_NOT_MAINTAINED,
                  "the input %s of %s is retired; apply its definition again"
                      .formatted(editor.getInputName(input), editor.getViewName(viewId))));
        }
      }
    }
    return refusals;
  }

  private StatusReply.Deployment describeDeployment(Deployment deployment, long confirmedEpoch) {
    PromotionWatch watch = deployment.watch();
    String name = deployment.name();
    List<StatusReply.AdmittedManifest> manifests = new ArrayList<>();
    for (Route route : deployment.routes()) {
      manifests.add(
          new StatusReply.AdmittedManifest(
              route.manifestId(),
              route.manifestId().equals(deployment.activeManifestId()),
              listGenerations(route),
              usage.getProcessCount(name, route.manifestId()),
              usage.findLastRead(name, route.manifestId())));
    }
    Route rollbackRoute = null;
    String rollbackModel = null;
    List<Refusal> refusals;
    try {
      RoutePlan plan = RoutePlanner.planRollback(editor, name);
      rollbackRoute = plan.getDeployments().getFirst().findActiveRoute();
      rollbackModel = plan.getDeployments().getFirst().activeModel();
      refusals = gates.checkPlan(plan);
    } catch (GenlockException e) {
      refusals = List.of(Refusal.fromException(e));
    }
    return new StatusReply.Deployment(
        name,
        deployment.activeManifestId(),
        manifests,
        refusals.isEmpty(),
        rollbackRoute == null ? null : rollbackRoute.manifestId(),
        rollbackRoute == null ? List.of() : listGenerations(rollbackRoute),
        refusals,
        usage.findReads(name),
        usage.getReadsByManifest(name),
        deployment.activeModel(),
        rollbackModel,
        WatchStatus.fromWatch(watch == null ? null : watch.withConfirmedState(confirmedEpoch)),
        deployment.logFraction());
  }

  /** Returns the generations that {@code route} serves, followed by its request views. */
  private List<Integer> listViewIds(Route route) {
    return route.requestViewNumbers().isEmpty()
        ? route.viewIds()
        : Stream.concat(route.viewIds().stream(), editor.listRequestViewIds(route).stream())
            .toList();
  }

  private List<String> listGenerations(Route route) {
    List<String> stored =
        viewNames.computeIfAbsent(
            route.viewIds(),
            ids ->
                ids.stream()
                    .distinct()
                    .map(id -> namesById.computeIfAbsent(id, editor::getViewName))
                    .toList());
    if (route.requestViewNumbers().isEmpty()) {
      return stored;
    }
    // A route keeps the number of a retired request view whose definition is applied again.
    List<String> names = new ArrayList<>(stored);
    Iterator<Integer> numbers = route.requestViewNumbers().iterator();
    for (StoredManifest.Binding binding : editor.getManifest(route.manifestId()).requestViews()) {
      names.add(new GenerationName(binding.view(), numbers.next()).toString());
    }
    return names.stream().distinct().toList();
  }

  private NodeStatus.Source getSourceReport(int id) {
    return sourceReports.getOrDefault(id, NodeStatus.Source.createEmpty(id));
  }

  private NodeStatus.View getViewReport(int id) {
    return viewReports.getOrDefault(id, new NodeStatus.View(id, 0, 0, -1));
  }

  /** Resolves {@code name} and {@code name@N} to unretired generations; null selects all. */
  private static Collection<Integer> selectIds(
      GenerationIndex index, @Nullable List<String> selectors) {
    if (selectors == null) {
      return index.unretiredIds().values();
    }
    Set<Integer> ids = new LinkedHashSet<>();
    for (String selector : selectors) {
      if (selector.contains("@")) {
        ids.add(index.getUnretired(GenerationName.parse(selector)).id());
      } else {
        ids.addAll(index.getUnretiredIds(index.get(selector, 0).name().name()));
      }
    }
    return ids;
  }

  private static @Nullable Instant convertTime(long micros) {
    return micros == NONE ? null : Timestamps.toInstant(micros);
  }
}
