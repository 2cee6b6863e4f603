package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.control.NodeMessage.CompletedBackfill;
import dev.genlock.registry.catalog.generation.GenerationManager;
import dev.genlock.registry.catalog.machine.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Collects the shards' completion reports, and proposes the backfills that all have reported. The
 * reports are not replicated: primaries repeat them, so a new leader collects them again.
 */
final class BackfillTracker {
  private static final int MAX_WEIGHT_PER_COMMAND = 1 << 18;

  private record Reports(long backfillEpoch, Set<Integer> shardIds) {}

  private final LeaderContext leader;
  private final Map<Integer, Reports> reportsByViewId = new TreeMap<>();
  private boolean proposing;

  BackfillTracker(LeaderContext leader) {
    this.leader = leader;
  }

  void addReports(List<CompletedBackfill> backfills) {
    for (CompletedBackfill backfill : backfills) {
      if (findRunningView(backfill.viewId(), backfill.backfillEpoch()) != null) {
        Reports reports = reportsByViewId.get(backfill.viewId());
        if (reports == null || reports.backfillEpoch() != backfill.backfillEpoch()) {
          reports = new Reports(backfill.backfillEpoch(), new TreeSet<>());
          reportsByViewId.put(backfill.viewId(), reports);
        }
        reports.shardIds().addAll(backfill.shardIds());
      }
    }
    proposeCompleted();
  }

  private void proposeCompleted() {
    if (proposing || leader.isClosed()) {
      return;
    }
    List<CompletedBackfill> completed = new ArrayList<>();
    long weight = 0;
    for (var iterator = reportsByViewId.entrySet().iterator();
        iterator.hasNext() && weight < MAX_WEIGHT_PER_COMMAND; ) {
      Map.Entry<Integer, Reports> entry = iterator.next();
      Reports reports = entry.getValue();
      ViewGeneration view = findRunningView(entry.getKey(), reports.backfillEpoch());
      Keyspace keyspace =
          view == null ? null : leader.host.getImage().keyspaces().get(view.keyspaceId());
      if (keyspace == null) {
        iterator.remove();
      } else if (reports.shardIds().size() >= keyspace.shardIds().size()
          && reports.shardIds().containsAll(keyspace.shardIds())) {
        completed.add(
            new CompletedBackfill(
                entry.getKey(), reports.backfillEpoch(), List.copyOf(reports.shardIds())));
        weight += completed.getLast().getWeight();
        iterator.remove();
      }
    }
    if (completed.isEmpty()) {
      return;
    }
    proposing = true;
    var _ =
        leader
            .execute(
                Operation.fromEdit(
                        command -> GenerationManager.completeBackfills(command.editor, completed))
                    .allowDuringRestore(),
                leader.createEmptyEvidence(),
                LeaderContext.INTERNAL,
                "")
            .whenComplete(
                (_, _) -> {
                  proposing = false;
                  proposeCompleted();
                });
  }

  private @Nullable ViewGeneration findRunningView(int viewId, long backfillEpoch) {
    ViewGeneration view = leader.host.getImage().views().get(viewId);
    return view != null
            && view.state() == GenerationState.BACKFILLING
            && view.backfillEpoch() == backfillEpoch
            && !leader.stateMachine.getState().backfilledEpochs().containsKey(viewId)
        ? view
        : null;
  }
}
