package dev.genlock.registry.catalog.rollout;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.EventCoverage;
import dev.genlock.registry.catalog.continuity.Lookbacks;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.ComparisonEvidence;
import dev.genlock.registry.catalog.state.DataChange;
import dev.genlock.registry.catalog.state.DataHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the catalog which source generations the primaries compare, and with which
 * exemptions. Nothing of it is stored.
 */
public final class ComparisonPlanner {
  /**
   * The generations that one grouping is compared with.
   *
   * @param target the grouping that is judged, or the first one, which stands in for it
   */
  record Pairing(SourceGeneration target, List<SourceGeneration> others) {}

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
            .allMatch(source -> listPairings(source).isEmpty())) {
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
      for (Pairing pairing : target == null ? List.<Pairing>of() : listPairings(target)) {
        requests.addAll(listRequests(pairing, this::getMaxStalenessMicros));
      }
    }
    return new ComparisonEvidence(new TreeSet<>(targetIds), requests, null);
  }

  /** Returns the source generations whose reports the gate of {@code targetId} needs. */
  public Set<Integer> listNeededIds(int targetId) {
    SourceGeneration target = editor.getSource(targetId);
    Set<Integer> ids = new TreeSet<>(List.of(target.getFirstGroupingId()));
    editor.getGenerations(target).forEach(other -> ids.add(other.id()));
    listPairings(target).forEach(pairing -> pairing.others.forEach(other -> ids.add(other.id())));
    return ids;
  }

  /** Leaves out a generation with other entities, and one whose shards are changing their rows. */
  List<GenerationComparison> listRequests(
      Pairing pairing, ToLongFunction<SourceGeneration> getLookbackMicros) {
    SourceGeneration target = pairing.target;
    return pairing.others.stream()
        .filter(other -> other.keyspaceId() == target.keyspaceId())
        .filter(other -> !isSwitching(target) && !isSwitching(other))
        .filter(other -> !isSuperseded(target, other))
        .map(other -> createRequest(target, other, getLookbackMicros))
        .toList();
  }

  /** Returns the pairings of {@code target} with all other generations that do not feed it. */
  List<Pairing> listPairings(SourceGeneration target) {
    return listPairings(target, _ -> true);
  }

  /**
   * Pairs {@code target} with the grouping of the same entities in each selected generation that
   * does not feed it. If a generation has none, the first grouping stands in for {@code target},
   * because it receives every event.
   */
  List<Pairing> listPairings(SourceGeneration target, Predicate<SourceGeneration> isSelected) {
    SourceGeneration first = editor.getSource(target.getFirstGroupingId());
    List<SourceGeneration> counterparts = new ArrayList<>();
    List<SourceGeneration> substitutes = new ArrayList<>();
    for (SourceGeneration other : editor.getGenerations(first)) {
      if (isSeparate(first, other) && isSelected.test(other)) {
        SourceGeneration counterpart = findCounterpart(target, other);
        if (counterpart != null || target.id() == first.id()) {
          counterparts.add(Objects.requireNonNullElse(counterpart, other));
        } else {
          substitutes.add(Objects.requireNonNullElse(findCounterpart(first, other), other));
        }
      }
    }
    return Stream.of(new Pairing(target, counterparts), new Pairing(first, substitutes))
        .filter(pairing -> !pairing.others.isEmpty())
        .toList();
  }

  private @Nullable SourceGeneration findCounterpart(
      SourceGeneration grouping, SourceGeneration other) {
    return other.listGroupingIds().stream()
        .map(editor::getSource)
        .filter(candidate -> candidate.keyspaceId() == grouping.keyspaceId())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether a replace load or a declaration of the event source {@code target} follows
   * every write of {@code other}. The rows of {@code other} need not show that.
   */
  boolean isSuperseded(SourceGeneration target, SourceGeneration other) {
    long statedMicros =
        Math.max(
            target.getServedVersion().asOfMicros(),
            editor.getProgress(target.id()).declaredCompleteUntilMicros());
    return target.definition().isEventSource()
        && statedMicros != NONE
        && getLastChangeMicros(target, other) <= statedMicros;
  }

  public static boolean isSeparate(SourceGeneration target, SourceGeneration other) {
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
      SourceGeneration target,
      SourceGeneration other,
      ToLongFunction<SourceGeneration> getLookbackMicros) {
    long lookbackMicros = getLookbackMicros.applyAsLong(target);
    long originMicros = findOriginMicros(target.id());
    if (target.id() == target.getFirstGroupingId()) {
      for (int id : target.listGroupingIds()) {
        if (findCounterpart(editor.getSource(id), other) == null) {
          lookbackMicros =
              Math.max(lookbackMicros, getLookbackMicros.applyAsLong(editor.getSource(id)));
          originMicros = Math.min(originMicros, findOriginMicros(id));
        }
      }
    }
    Continuity continuity = editor.getContinuity(target.id(), editor.nowMicros);
    DataVersion targetVersion = target.getServedVersion();
    DataVersion otherVersion = other.getServedVersion();
    boolean isFirstLoad =
        otherVersion.number() != 0 && getServedRecord(other).replacedNumber() == 0;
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
        lookbackMicros,
        continuity.getDeclaredCompleteUntilMicros(),
        continuity.progress().findDeclaredOffsets(other.getFirstGroupingId()),
        isOtherOlder ? continuity.getBaselineMicros() : NONE,
        !isOtherOlder && isFirstLoad && !isLater(otherAsOfMicros, continuity.getReachedMicros())
            ? editor.getProgress(other.id()).historyUntilMicros()
            : null,
        isFirstLoad && isFirstWrite(other),
        originMicros);
  }

  /** Compares whole milliseconds, because only one generation may round its as-of times. */
  static boolean isLater(long firstMicros, long secondMicros) {
    return Math.floorDiv(firstMicros, 1000) > Math.floorDiv(secondMicros, 1000);
  }

  private long findOriginMicros(int sourceId) {
    return editor.getSource(sourceId).definition().isEventSource()
        ? new EventCoverage(editor.getContinuity(sourceId, editor.nowMicros)).getOriginMicros()
        : NONE;
  }

  /** Returns whether no write preceded the served load, which would have dropped its tombstones. */
  private boolean isFirstWrite(SourceGeneration source) {
    DataChange.Load load = getServedRecord(source).load();
    return load != null && !editor.getProgress(source.id()).isWrittenBefore(load.timeMicros());
  }

  /** Returns how many archived loads of {@code source} the served one did not advance. */
  static long countReloads(SourceGeneration source) {
    DataVersion served = source.getServedVersion();
    return source.dataVersions().stream()
        .filter(old -> old.number() < served.number() && old.asOfMicros() >= served.asOfMicros())
        .count();
  }

  private DataHistory.Version getServedRecord(SourceGeneration source) {
    return editor
        .getDataHistory(source.definition().name())
        .getVersion(source.id(), source.getServedVersion().number());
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
