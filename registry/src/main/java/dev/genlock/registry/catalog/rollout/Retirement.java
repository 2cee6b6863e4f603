package dev.genlock.registry.catalog.rollout;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.ComparisonEvidence;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.Messages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the verdict of rule 4 when source generations are retired. Their rows are its evidence, so
 * a remaining generation that misses any of them gets a loss, which rule 1 judges from then on.
 */
public final class Retirement {
  private final CatalogEditor editor;

  /** The retired generations that each remaining one is compared with, by the latter's id. */
  private final Map<Integer, List<SourceGeneration>> retiredByTargetId = new LinkedHashMap<>();

  public Retirement(CatalogEditor editor, Set<Integer> retiredIds) {
    this.editor = editor;
    Map<String, List<SourceGeneration>> retiredByName = new LinkedHashMap<>();
    for (int id : retiredIds) {
      SourceGeneration source = editor.image.sources.find(id);
      if (source != null) {
        retiredByName
            .computeIfAbsent(source.definition().name(), _ -> new ArrayList<>())
            .add(source);
      }
    }
    for (List<SourceGeneration> retired : retiredByName.values()) {
      for (SourceGeneration target : editor.getGenerations(retired.getFirst())) {
        if (!retiredIds.contains(target.id())) {
          retiredByTargetId.put(
              target.id(), retired.stream().filter(other -> isEvidence(target, other)).toList());
        }
      }
    }
  }

  /**
   * Returns true if the rows of {@code other} can show that {@code target} missed a write. An older
   * {@code other} counts only once {@code target} has a baseline, because {@code target} needs no
   * row that precedes its baseline.
   */
  private boolean isEvidence(SourceGeneration target, SourceGeneration other) {
    return ComparisonPlanner.isSeparate(target, other)
        && (other.id() > target.id()
            || editor.getContinuity(target.id(), editor.nowMicros).getBaselineMicros() != NONE);
  }

  /** Returns the comparisons that it needs. They also cover views that are defined later. */
  public ComparisonEvidence planComparisons() {
    ComparisonPlanner comparisons = new ComparisonPlanner(editor);
    Set<GenerationComparison> requests = new LinkedHashSet<>();
    retiredByTargetId.forEach(
        (id, retired) -> {
          SourceGeneration target = editor.getSource(id);
          requests.addAll(
              comparisons.listRequests(
                  target, retired, ComparisonPlanner.getRetentionMicros(target)));
        });
    return new ComparisonEvidence(retiredByTargetId.keySet(), requests, null);
  }

  /** Returns the refusals by rule 4, by the id of each remaining generation. */
  public Map<Integer, List<Refusal>> compareKeys(Evidence evidence) {
    KeyGate gate = new KeyGate(editor, evidence);
    Map<Integer, List<Refusal>> refusals = new LinkedHashMap<>();
    retiredByTargetId.forEach(
        (id, retired) -> {
          SourceGeneration target = editor.getSource(id);
          refusals.put(
              id, gate.compareKeys(target, retired, ComparisonPlanner.getRetentionMicros(target)));
        });
    return refusals;
  }

  /** Returns whether {@code refusal} only says that the comparison has no result yet. */
  public static boolean isUndecided(Refusal refusal) {
    return refusal.code().isRetryable() || refusal.reason() == RefusalReason.COMPARISON_PENDING;
  }

  /** Records the losses. A comparison without a result counts as failed. */
  public void recordLosses(Evidence evidence) {
    KeyGate gate = new KeyGate(editor, evidence);
    compareKeys(evidence).forEach((id, refusals) -> recordLoss(gate, id, !refusals.isEmpty()));
  }

  private void recordLoss(KeyGate gate, int targetId, boolean hasMissedRows) {
    SourceGeneration target = editor.getSource(targetId);
    List<SourceGeneration> retired = retiredByTargetId.getOrDefault(targetId, List.of());
    long statedMicros = gate.getStatedMicros(target);
    long lostMicros = hasMissedRows ? statedMicros + 1 : NONE;
    for (SourceGeneration other : retired) {
      long changeMicros = gate.comparisons.getLastChangeMicros(target, other);
      // The comparison ends at the snapshot or declaration, which a data rollback can take back.
      lostMicros =
          Math.max(lostMicros, hasMissedRows ? changeMicros : Math.min(changeMicros, statedMicros));
      lostMicros = Math.max(lostMicros, gate.findExpiredMicros(target, other));
    }
    if (lostMicros != NONE) {
      long untilMicros = lostMicros;
      String cause =
          "it may have missed rows of generation %s, which is retired"
              .formatted(
                  Messages.formatList(retired.stream().map(SourceGeneration::number).toList()));
      editor.editProgress(targetId, progress -> progress.recordLoss(untilMicros, cause));
    }
  }
}
