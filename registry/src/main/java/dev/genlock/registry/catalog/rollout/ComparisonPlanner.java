package dev.genlock.registry.catalog.rollout;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.Lookbacks;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.ComparisonEvidence;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Derives from the catalog which source generations the primaries compare, and with which
 * exemptions. Nothing of it is stored.
 */
public final class ComparisonPlanner {
  private final CatalogEditor editor;
  private final Map<Integer, Long> maxStalenessBySourceId = new HashMap<>();

  public ComparisonPlanner(CatalogEditor editor) {
    this.editor = editor;
  }

  /**
   * Returns the ids of the source generations that are compared in the background: each
   * deployment's rollback targets, and the sources of its active routes, which become rollback
   * targets at the next promotion.
   */
  public Set<Integer> listWatchedIds() {
    Set<Integer> ids = new TreeSet<>();
    if (editor.isRestoring()
        || editor.image.sources.getAll().values().stream()
            .allMatch(source -> listOthers(source).isEmpty())) {
      return ids;
    }
    for (Deployment deployment : editor.image.deployments.getAll().values()) {
      ids.addAll(Routes.listActiveSourceIds(editor, deployment));
      try {
        ids.addAll(RoutePlanner.planRollback(editor, deployment.name()).getTargetSourceIds());
      } catch (GenlockException e) {
        // It has no rollback target.
      }
    }
    return ids;
  }

  /** Returns the comparisons that a rollout to the source generations {@code targetIds} needs. */
  public ComparisonEvidence planComparisons(Collection<Integer> targetIds) {
    Set<GenerationComparison> requests = new LinkedHashSet<>();
    for (int id : targetIds) {
      SourceGeneration target = editor.image.sources.find(id);
      List<SourceGeneration> others = target == null ? List.of() : listOthers(target);
      if (target != null && !others.isEmpty()) {
        requests.addAll(listRequests(target, others, getMaxStalenessMicros(target)));
      }
    }
    return new ComparisonEvidence(new TreeSet<>(targetIds), requests, null);
  }

  /** Leaves out a generation with other entities, and one whose shards are changing their rows. */
  List<GenerationComparison> listRequests(
      SourceGeneration target, List<SourceGeneration> others, long maxStalenessMicros) {
    return others.stream()
        .filter(other -> other.keyspaceId() == target.keyspaceId())
        .filter(other -> !isSwitching(target) && !isSwitching(other))
        .map(other -> createRequest(target, other, maxStalenessMicros))
        .toList();
  }

  /** Returns the other generations of the source that do not feed {@code target}. */
  List<SourceGeneration> listOthers(SourceGeneration target) {
    return editor.getGenerations(target).stream().filter(g -> isSeparate(target, g)).toList();
  }

  static boolean isSeparate(SourceGeneration target, SourceGeneration other) {
    return other.id() != target.id() && !other.projectionIds().contains(target.id());
  }

  static boolean isSwitching(SourceGeneration source) {
    DataVersion staged = source.findStagedVersion();
    return staged != null && staged.state() == DataVersion.State.SWITCHING;
  }

  /** Returns the longest {@linkplain Lookbacks lookback} of the views of {@code source}. */
  long getMaxStalenessMicros(SourceGeneration source) {
    if (maxStalenessBySourceId.isEmpty()) {
      for (ViewGeneration view : editor.image.views.getAll().values()) {
        maxStalenessBySourceId.merge(
            view.sourceId(), Lookbacks.computeMicros(view.definition()), Math::max);
      }
    }
    return maxStalenessBySourceId.getOrDefault(source.id(), getRetentionMicros(source));
  }

  /** Returns the longest {@code max_staleness} that a view of {@code source} may have. */
  static long getRetentionMicros(SourceGeneration source) {
    Duration retention = source.definition().retention();
    return retention == null ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.convert(retention);
  }

  /** Returns the exemptions and bounds for a pair, which may also have different entities. */
  GenerationComparison createRequest(
      SourceGeneration target, SourceGeneration other, long maxStalenessMicros) {
    Continuity continuity = editor.getContinuity(target.id(), editor.nowMicros);
    DataVersion targetVersion = target.getServedVersion();
    DataVersion otherVersion = other.getServedVersion();
    boolean isFirstLoad = otherVersion.number() != 0 && getReplacedNumber(other) == 0;
    long otherAsOfMicros = otherVersion.asOfMicros();
    if (!isFirstLoad && otherVersion.number() > targetVersion.number()) {
      // A load without a stated as-of time is dated earlier if it only drops the newest keys.
      otherAsOfMicros = Math.max(otherAsOfMicros, targetVersion.asOfMicros());
    }
    boolean isOtherOlder = other.id() < target.id();
    return new GenerationComparison(
        target.keyspaceId(),
        new GenerationComparison.Generation(
            target.id(), targetVersion.tableId(), targetVersion.asOfMicros()),
        new GenerationComparison.Generation(other.id(), otherVersion.tableId(), otherAsOfMicros),
        maxStalenessMicros,
        continuity.getDeclaredCompleteUntilMicros(),
        isOtherOlder ? continuity.getBaselineMicros() : NONE,
        !isOtherOlder && isFirstLoad && continuity.getReachedMicros() >= otherAsOfMicros
            ? editor.getProgress(other.id()).historyUntilMicros()
            : null);
  }

  /** Returns whether the served load of {@code source} did not advance its as-of time. */
  boolean isReloaded(SourceGeneration source) {
    int replacedNumber = getReplacedNumber(source);
    long asOfMicros = source.getServedVersion().asOfMicros();
    return replacedNumber != 0
        && source.dataVersions().stream()
            .anyMatch(old -> old.number() == replacedNumber && old.asOfMicros() >= asOfMicros);
  }

  private int getReplacedNumber(SourceGeneration source) {
    return editor
        .getDataHistory(source.definition().name())
        .getVersion(source.id(), source.getServedVersion().number())
        .replacedNumber();
  }

  /** Returns the latest time of a change of {@code other} that {@code target} did not feed it. */
  long getLastChangeMicros(SourceGeneration target, SourceGeneration other) {
    long directMicros = editor.getProgress(other.id()).directWriteMicros();
    return target.projectionIds().contains(other.id())
        ? directMicros
        : Math.max(
            directMicros,
            Math.max(
                editor.getProgress(other.id()).newestEventMicros(),
                other.getServedVersion().asOfMicros()));
  }
}
