package dev.genlock.registry.catalog.rollout;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.Staleness;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.EventCoverage;
import dev.genlock.registry.catalog.continuity.Lookbacks;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.Messages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether view generations may be routed to: readiness, continuity and coverage. The
 * evidence must already be recorded in the editor's progress. Missing evidence is UNAVAILABLE.
 */
public final class Gates {
  private final CatalogEditor editor;
  private final Evidence evidence;
  private final KeyGate keyGate;
  private final Map<Integer, NodeStatus.Source> sourceReports = new HashMap<>();
  private final Map<Integer, NodeStatus.View> viewReports = new HashMap<>();
  private final Map<Map.Entry<Integer, BitSet>, List<Refusal>> refusalsBySelection =
      new HashMap<>();

  public Gates(CatalogEditor editor, Evidence evidence) {
    this.editor = editor;
    this.evidence = evidence;
    keyGate = new KeyGate(editor, evidence);
    evidence.sources().forEach(source -> sourceReports.put(source.sourceId(), source));
    evidence.views().forEach(view -> viewReports.put(view.viewId(), view));
  }

  /** Returns every reason to refuse {@code plan}, with those of coverage last. */
  public List<Refusal> checkPlan(RoutePlan plan) {
    List<Refusal> refusals = new ArrayList<>();
    List<Refusal> coverageRefusals = new ArrayList<>();
    plan.requirements.forEach(
        (viewId, requirement) -> {
          boolean checksSource = requirement.newlyRouted && !plan.acceptsGap(requirement);
          for (Refusal refusal :
              checksSource ? checkView(viewId, requirement.features) : checkState(viewId)) {
            refusals.add(nameDeployments(offerSharedGap(refusal, plan, requirement), requirement));
          }
          if (checksSource && requirement.retiredSourceId != null) {
            checkReappliedSource(viewId, requirement.retiredSourceId)
                .forEach(refusal -> refusals.add(nameDeployments(refusal, requirement)));
          }
          for (int replacedId : requirement.replacedViewIds) {
            Refusal refusal = checkCoverage(viewId, replacedId, plan.minCoverage);
            if (refusal != null) {
              coverageRefusals.add(nameDeployments(refusal, requirement));
            }
          }
        });
    refusals.addAll(coverageRefusals);
    return refusals;
  }

  /** Returns the reasons why a view generation is not READY or its source is not continuous. */
  public List<Refusal> checkView(int viewId) {
    return checkView(viewId, new BitSet());
  }

  /** Checks only the windows of an aggregate's {@code features}, or all if that is empty. */
  private List<Refusal> checkView(int viewId, BitSet features) {
    return refusalsBySelection.computeIfAbsent(
        Map.entry(viewId, features),
        _ -> {
          List<Refusal> refusals = new ArrayList<>(checkState(viewId));
          ViewGeneration view = editor.image.views.find(viewId);
          if (view != null && editor.getProgress(view.sourceId()).complete()) {
            checkContinuity(view, features, refusals);
          }
          return refusals;
        });
  }

  /** Returns why {@code source} is behind another generation, if the two were compared. */
  public List<Refusal> listMissedRows(SourceGeneration source) {
    return keyGate.listRefusals(source, 0).stream()
        .filter(refusal -> refusal.reason() == RefusalReason.KEYS_MISSED)
        .toList();
  }

  private List<Refusal> checkState(int viewId) {
    GenerationState state = editor.getViewState(viewId);
    if (state == GenerationState.READY) {
      return List.of();
    }
    String name = editor.getViewName(viewId);
    if (state == GenerationState.BACKFILLING) {
      String neededLoad = editor.findNeededLoad(editor.views.get(viewId).sourceId());
      String reason =
          neededLoad == null
              ? "its backfill has not finished on every shard"
              : "the initial load of source " + neededLoad + " is not sealed";
      return List.of(
          new Refusal(ErrorCode.GENERATION_NOT_READY, name + " is not ready: " + reason));
    }
    String failure = editor.backfillFailures.get(viewId);
    if (failure != null) {
      return List.of(
          new Refusal(
              ErrorCode.GENERATION_NOT_MAINTAINED,
              "the backfill of " + name + " failed: " + failure));
    }
    String reason =
        state == GenerationState.LAPSED
            ? " was stopped, so its rows were not maintained; it needs a new backfill"
            : " is retired; apply its definition again to backfill a new generation";
    return List.of(new Refusal(ErrorCode.GENERATION_NOT_MAINTAINED, name + reason));
  }

  private void checkContinuity(ViewGeneration view, BitSet features, List<Refusal> refusals) {
    SourceGeneration target = editor.getSource(view.sourceId());
    if (!sourceReports.containsKey(target.id())) {
      refusals.add(createUnavailable(editor.getSourceName(target.id())));
      return;
    }
    if (ComparisonPlanner.isSwitching(target)) {
      // Some shards may serve a version that the recorded progress does not describe yet.
      String reason =
          " is switching to data version " + target.getSealedVersion().number() + "; retry";
      refusals.add(
          new Refusal(ErrorCode.UNAVAILABLE, editor.getSourceName(view.sourceId()) + reason));
      return;
    }
    checkFirstRows(view, target, refusals);
    Continuity continuity = editor.getContinuity(view.sourceId(), evidence.gatheredMicros());
    List<Refusal> failures =
        new ArrayList<>(
            view.definition().isAggregate()
                ? new EventCoverage(continuity)
                    .listRefusals(RouteFeatures.limitView(view.definition(), features))
                : continuity.listRefusals(view.definition().maxStaleness()));
    failures.addAll(OmittedPartitions.listRefusals(editor, continuity));
    failures.addAll(keyGate.listRefusals(target, Lookbacks.computeMicros(view.definition())));
    for (Refusal refusal : failures) {
      String state =
          refusal.code() == ErrorCode.GENERATION_NOT_MAINTAINED
              ? " is not maintained: "
              : " is not ready: ";
      refusals.add(refusal.withMessage(editor.getViewName(view.id()) + state + refusal.message()));
    }
  }

  /**
   * A first write dates a new generation, but shows nothing of the rows that the retired one held.
   * An aggregate needs no such check, because its windows must be complete.
   */
  private List<Refusal> checkReappliedSource(int viewId, int retiredSourceId) {
    ViewGeneration view = editor.image.views.find(viewId);
    if (view == null || view.definition().isAggregate()) {
      return List.of();
    }
    Continuity continuity = editor.getContinuity(view.sourceId(), evidence.gatheredMicros());
    if (continuity.hasEarlierRows(view.definition().maxStaleness())) {
      return List.of();
    }
    return List.of(
        new Refusal(
            ErrorCode.GENERATION_NOT_MAINTAINED,
            "%s is not maintained: source %s stands in for the retired %s, and may lack its rows (rule 1); %s with a current snapshot, or, %s"
                .formatted(
                    editor.getViewName(viewId),
                    editor.getSourceName(view.sourceId()),
                    editor.getSourceName(retiredSourceId),
                    continuity.formatLoad(),
                    continuity.formatDeclaration(evidence.gatheredMicros())),
            RefusalReason.DATA_LOST));
  }

  /** Without an initial load, a source's new generation is READY before its producer has moved. */
  private void checkFirstRows(
      ViewGeneration view, SourceGeneration source, List<Refusal> refusals) {
    SourceProgress progress = editor.getProgress(source.id());
    if (progress.newestEventMicros() != SourceProgress.NONE
        || progress.snapshotMicros() != SourceProgress.NONE) {
      return;
    }
    for (int olderId : editor.sources.getUnretiredIds(source.definition().name())) {
      if (olderId < source.id() && editor.getProgress(olderId).mayHaveRows()) {
        refusals.add(
            new Refusal(
                ErrorCode.GENERATION_NOT_READY,
                "%s is empty: source %s has received no rows, unlike %s; write to it or load it"
                    .formatted(
                        editor.getViewName(view.id()),
                        editor.getSourceName(source.id()),
                        editor.getSourceName(olderId))));
        return;
      }
    }
  }

  private @Nullable Refusal checkCoverage(int viewId, int replacedId, double minCoverage) {
    if (editor.getViewState(viewId) != GenerationState.READY
        || editor.getViewState(replacedId) != GenerationState.READY) {
      return null;
    }
    ViewGeneration view = Objects.requireNonNull(editor.image.views.find(viewId));
    ViewGeneration replaced = Objects.requireNonNull(editor.image.views.find(replacedId));
    if (view.definition().isAggregate() || replaced.definition().isAggregate()) {
      return minCoverage > 0 && isStale(view) && !isStale(replaced)
          ? new Refusal(
              ErrorCode.INSUFFICIENT_COVERAGE,
              "%s is STALE, unlike %s, which it replaces; min_coverage is %s"
                  .formatted(
                      editor.getViewName(viewId), editor.getViewName(replacedId), minCoverage))
          : null;
    }
    NodeStatus.View report = viewReports.get(viewId);
    NodeStatus.View replacedReport = viewReports.get(replacedId);
    if (report == null || report.freshRowCount() < 0) {
      return createUnavailable(editor.getViewName(viewId));
    }
    if (replacedReport == null || replacedReport.freshRowCount() < 0) {
      return createUnavailable(editor.getViewName(replacedId));
    }
    boolean readsSameRows =
        view.sourceId() == replaced.sourceId()
            && Staleness.getMaxStalenessMicros(view.definition())
                >= Staleness.getMaxStalenessMicros(replaced.definition());
    String violation =
        new CoverageCheck(
                editor.getViewName(viewId),
                editor.getViewName(replacedId),
                readsSameRows,
                minCoverage)
            .findViolation(report, replacedReport);
    return violation == null ? null : new Refusal(ErrorCode.INSUFFICIENT_COVERAGE, violation);
  }

  /**
   * Returns whether {@code view} is an aggregate, which is fresh for all keys or none, and stale.
   */
  private boolean isStale(ViewGeneration view) {
    long nowMicros = evidence.gatheredMicros();
    return view.definition().isAggregate()
        && Staleness.isStale(
            new EventCoverage(editor.getContinuity(view.sourceId(), nowMicros))
                .getWatermarkMicros(),
            Staleness.getMaxStalenessMicros(view.definition()),
            nowMicros);
  }

  private Refusal createUnavailable(String generationName) {
    return new Refusal(ErrorCode.UNAVAILABLE, evidence.describeMissing(generationName));
  }

  private static Refusal offerSharedGap(
      Refusal refusal, RoutePlan plan, RoutePlan.Requirement requirement) {
    AdminRequest.Rollback rollback = plan.rollback;
    if (rollback == null || refusal.reason() == null) {
      return refusal;
    }
    if (!requirement.sharesSource) {
      return !rollback.acceptSharedGap()
          ? refusal
          : refusal.withMessage(
              refusal.message()
                  + ". --accept-shared-gap does not apply, because an active route does not read this source generation, or reads another generation of the source too");
    }
    List<String> names = Objects.requireNonNullElse(rollback.deployments(), List.of());
    StringJoiner command = new StringJoiner(" ").add("genlock rollback");
    (names.size() > Messages.MAX_ITEM_COUNT ? List.of("DEPLOYMENT...") : names)
        .forEach(command::add);
    if (rollback.epoch() != null) {
      command.add("--epoch " + rollback.epoch());
    }
    if (rollback.to() != null) {
      command.add("--to " + rollback.to());
    }
    if (rollback.revoke()) {
      command.add("--revoke");
    }
    return refusal.withMessage(
        "%s. The active route reads this source generation too, so '%s --accept-shared-gap --reason TEXT' accepts it"
            .formatted(refusal.message(), command));
  }

  private static Refusal nameDeployments(Refusal refusal, RoutePlan.Requirement requirement) {
    if (requirement.deployments.isEmpty()) {
      return refusal;
    }
    String noun = requirement.deployments.size() == 1 ? "deployment " : "deployments ";
    return refusal.withMessage(
        noun + Messages.formatList(requirement.deployments) + ": " + refusal.message());
  }
}
