package dev.genlock.store.materialization;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The backfills, merges and sweeps of one shard while this node is its primary. */
final class BackgroundWork {
  final Sweeper sweeper;
  private final ShardContext shard;
  private final NodeContext node;
  private final List<ShardTable.View> incompleteViews = new ArrayList<>();
  private final List<Backfill> backfills = new ArrayList<>();
  private final List<VersionMerge> merges = new ArrayList<>();
  private final List<IndexedSource> switchedSources = new ArrayList<>();

  BackgroundWork(ShardContext shard) {
    this.shard = shard;
    node = shard.node();
    sweeper = new Sweeper(shard);
  }

  /** Starts and ends tasks, once the tables match the image. Running ones keep their progress. */
  void updateTasks(TableReconciler tables, ShardRole role, long nowNanos) {
    close();
    incompleteViews.clear();
    incompleteViews.addAll(tables.incompleteViews);
    Map<Long, Backfill> running = new HashMap<>();
    backfills.forEach(
        backfill -> running.put(getKey(backfill.getView(), backfill.getVersionId()), backfill));
    backfills.clear();
    for (ShardTable.View view : incompleteViews) {
      ShardTable.Source source =
          (ShardTable.Source) Objects.requireNonNull(shard.state().findTable(view.getSourceId()));
      for (int versionId : new int[] {source.getVersionId(), source.getStagedVersionId()}) {
        Backfill backfill = running.get(getKey(view, versionId));
        if (backfill != null && backfill.getView() == view) {
          backfills.add(backfill);
        } else if (versionId != 0) {
          backfills.add(new Backfill(shard, view, versionId));
        }
      }
    }
    List<VersionMerge> runningMerges = List.copyOf(merges);
    merges.clear();
    switchedSources.clear();
    // An idle shard of a reshard lacks rows that a merge needs.
    boolean isInUse = role != ShardRole.IDLE;
    for (IndexedSource source : tables.sources) {
      if (isInUse && source.served().state() == DataVersion.State.SWITCHING) {
        switchedSources.add(source);
      }
      DataVersion staged = source.staged();
      if (isInUse && staged != null && staged.state() == DataVersion.State.MERGING) {
        merges.add(
            runningMerges.stream()
                .filter(merge -> merge.getVersion().equals(staged))
                .findFirst()
                .orElseGet(() -> new VersionMerge(shard, source, staged)));
      }
    }
    Stream.concat(backfills.stream(), merges.stream())
        .filter(BackgroundTask::holdsRows)
        .forEach(node.costlyTasks::add);
    sweeper.updateSources(role == ShardRole.STABLE ? tables.sources : List.of(), nowNanos);
  }

  /** Lets other shards' costly tasks begin. */
  void close() {
    backfills.forEach(BackgroundTask::close);
    merges.forEach(BackgroundTask::close);
  }

  boolean hasIncompleteViews() {
    return !incompleteViews.isEmpty();
  }

  /** Returns, by view id, why the first {@code maxCount} failed backfills cannot continue. */
  Map<Integer, GenlockException> listBackfillFailures(int maxCount) {
    Map<Integer, GenlockException> failures = new LinkedHashMap<>();
    for (int i = 0; i < backfills.size() && failures.size() < maxCount; i++) {
      GenlockException failure = backfills.get(i).findFailure();
      if (failure != null) {
        failures.put(backfills.get(i).getView().getId(), failure);
      }
    }
    return failures;
  }

  List<VersionMerge> getMerges() {
    return merges;
  }

  /** Returns the sources whose switch the shard has committed and the registry still awaits. */
  List<IndexedSource> getSwitchedSources() {
    return switchedSources;
  }

  /** Notes that the shard has no uncommitted entry. */
  void handleIdleShard() {
    merges.forEach(VersionMerge::handleIdleShard);
  }

  boolean hasWork() {
    for (ShardTable.View view : incompleteViews) {
      if (Backfill.isComplete(shard.state(), view)) {
        return true;
      }
    }
    return findReadyTask(backfills) != null
        || ((findReadyTask(merges) != null || sweeper.hasWork()) && node.hasLease.getAsBoolean());
  }

  /** Adds the ends of complete backfills to the entry, and returns whether there are any. */
  boolean addCompletions() {
    Set<Integer> completedViewIds = new HashSet<>();
    for (ShardTable.View view : incompleteViews) {
      if (Backfill.isComplete(shard.state(), view)) {
        node.entry.addCommand(
            new TableCommand(
                TableCommand.Kind.COMPLETE_VIEW, view.getId(), view.getBackfillEpoch()));
        completedViewIds.add(view.getId());
      }
    }
    if (completedViewIds.isEmpty()) {
      return false;
    }
    Predicate<Backfill> isCompleted =
        backfill -> completedViewIds.contains(backfill.getView().getId());
    backfills.stream().filter(isCompleted).forEach(Backfill::close);
    backfills.removeIf(isCompleted);
    incompleteViews.removeIf(view -> completedViewIds.contains(view.getId()));
    return true;
  }

  /**
   * Adds rows to an entry that has none yet, and returns the bytes that it processed. Each kind of
   * work has its own budget, which ends {@code maxNanos} after it begins.
   */
  int addRows(int pageBytes, long maxNanos, long nowMicros) {
    int byteCount = runTasks(backfills, node.backfillPacer, pageBytes, maxNanos, nowMicros);
    // Sweeps and merges discard expired rows. Without a lease the retention may have been
    // lengthened.
    if (!node.hasLease.getAsBoolean()) {
      return byteCount;
    }
    if (sweeper.hasWork()) {
      WorkBudget budget = createBudget(pageBytes, maxNanos);
      sweeper.addRemovals(pageBytes, budget, nowMicros);
      byteCount += budget.getSpentBytes();
    }
    return byteCount + runTasks(merges, node.mergePacer, pageBytes, maxNanos, nowMicros);
  }

  private int runTasks(
      List<? extends BackgroundTask> tasks,
      BackfillPacer pacer,
      int pageBytes,
      long maxNanos,
      long nowMicros) {
    BackgroundTask task = findReadyTask(tasks);
    if (task == null) {
      return 0;
    }
    WorkBudget budget = createBudget(pageBytes, maxNanos);
    while (task != null && !budget.isSpent() && pacer.tryBeginPage(node.loop.getNanoTime())) {
      task.runStep(pageBytes, budget, nowMicros);
      long nowNanos = node.loop.getNanoTime();
      pacer.endPage(nowNanos);
      budget.checkTime(nowNanos);
      task = findReadyTask(tasks);
    }
    return budget.getSpentBytes();
  }

  private WorkBudget createBudget(int pageBytes, long maxNanos) {
    return new WorkBudget(
        BackgroundTask.MAX_PAGES_PER_ENTRY * pageBytes, node.loop.getNanoTime() + maxNanos);
  }

  /** Cheap tasks thus run one after the other, and costly ones beside them on their workers. */
  private static @Nullable BackgroundTask findReadyTask(List<? extends BackgroundTask> tasks) {
    for (BackgroundTask task : tasks) {
      if (task.isReady()) {
        return task;
      }
    }
    return null;
  }

  private static long getKey(ShardTable.View view, int versionId) {
    return (long) view.getId() << Integer.SIZE | versionId;
  }
}
