package dev.genlock.store.materialization;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.store.materialization.backfill.Backfill;
import dev.genlock.store.materialization.backfill.ColumnRemoval;
import dev.genlock.store.materialization.backfill.ColumnTask;
import dev.genlock.store.materialization.dataversion.TableReconciler;
import dev.genlock.store.materialization.dataversion.VersionMerge;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.materialization.retention.Sweeper;
import dev.genlock.store.materialization.row.WorkBudget;
import dev.genlock.store.materialization.write.BackfillPacer;
import dev.genlock.store.materialization.write.BackgroundTask;
import dev.genlock.store.materialization.write.NodeContext;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.materialization.write.ShardRole;
import dev.genlock.store.state.ColumnState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.ShardView;
import dev.genlock.store.state.TableCommand;
import dev.genlock.transform.StoredColumn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The backfills, merges and sweeps of one shard while this node is its primary. */
final class BackgroundWork {
  final Sweeper sweeper;
  private final ShardContext shard;
  private final NodeContext node;
  private final List<ShardView> incompleteViews = new ArrayList<>();
  private final List<Backfill> backfills = new ArrayList<>();
  private final List<ColumnRemoval> removals = new ArrayList<>();
  private final List<VersionMerge> merges = new ArrayList<>();
  private final List<IndexedSource> switchedSources = new ArrayList<>();

  /** True if a view has started, or a column has been completed, since the views were checked. */
  private boolean mayCompleteViews;

  private BackfillPacer backfillPacer;

  BackgroundWork(ShardContext shard) {
    this.shard = shard;
    node = shard.node();
    backfillPacer = node.backfillPacer;
    sweeper = new Sweeper(shard);
  }

  /** Starts and ends tasks, once the tables match the image. Running ones keep their progress. */
  void updateTasks(TableReconciler tables, ShardRole role, long nowNanos) {
    close();
    incompleteViews.clear();
    incompleteViews.addAll(tables.incompleteViews);
    mayCompleteViews = !incompleteViews.isEmpty();
    backfillPacer = tables.delaysReads ? node.mergePacer : node.backfillPacer;
    updateColumnTasks(
        backfills,
        tables.incompleteColumnIds,
        (sourceId, columnIds) -> new Backfill(shard, sourceId, columnIds, backfillPacer));
    updateColumnTasks(
        removals,
        tables.stoppedColumnIds,
        (sourceId, columnIds) -> new ColumnRemoval(shard, sourceId, columnIds));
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
                .filter(merge -> merge.canContinue(source))
                .findFirst()
                .orElseGet(() -> new VersionMerge(shard, source, staged)));
      }
    }
    Stream.concat(backfills.stream(), merges.stream())
        .filter(BackgroundTask::holdsRows)
        .forEach(
            task -> {
              node.costlyTasks.add(task);
              node.tasksWithRows.add(task);
            });
    sweeper.updateSources(role == ShardRole.STABLE ? tables.sources : List.of(), nowNanos);
  }

  /** Ends the scan of a column that starts or stops, which may now miss the next writes. */
  void handleCommand(TableCommand command) {
    if (command.kind() == TableCommand.Kind.START_COLUMN
        || command.kind() == TableCommand.Kind.STOP_COLUMN) {
      Predicate<ColumnTask> isOutdated = task -> task.columnIds.contains(command.value());
      backfills.stream().filter(isOutdated).forEach(Backfill::close);
      backfills.removeIf(isOutdated);
      removals.removeIf(isOutdated);
    }
  }

  /** Lets other shards' costly tasks begin. */
  void close() {
    backfills.forEach(BackgroundTask::close);
    merges.forEach(BackgroundTask::close);
  }

  boolean hasIncompleteViews() {
    return !incompleteViews.isEmpty() || !backfills.isEmpty();
  }

  /**
   * Returns how many records of its source the slowest backfill of a view has scanned, or {@code
   * Long.MAX_VALUE} if it has none.
   */
  long getBackfilledRowCount(int viewId) {
    return backfills.stream()
        .filter(backfill -> isNeededBy(backfill, viewId))
        .mapToLong(Backfill::getScannedRowCount)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns, by view id, why the first {@code maxCount} failed backfills cannot continue. */
  Map<Integer, GenlockException> listBackfillFailures(int maxCount) {
    Map<Integer, GenlockException> failures = new LinkedHashMap<>();
    for (Backfill backfill : backfills) {
      GenlockException failure = backfill.findFailure();
      for (int i = 0;
          failure != null && i < incompleteViews.size() && failures.size() < maxCount;
          i++) {
        if (isNeededBy(backfill, incompleteViews.get(i).getId())) {
          failures.put(incompleteViews.get(i).getId(), failure);
        }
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
    return mayCompleteViews
        || findReadyTask(backfills) != null
        || findReadyTask(removals) != null
        || ((findReadyTask(merges) != null || sweeper.hasWork()) && node.hasLease.getAsBoolean());
  }

  /** Completes the views whose columns are complete, and returns whether there are any. */
  boolean addCompletions() {
    if (!mayCompleteViews) {
      return false;
    }
    mayCompleteViews = false;
    return incompleteViews.removeIf(this::tryCompleteView);
  }

  /**
   * Adds rows to an entry that has none yet, and returns the bytes that it processed. Each kind of
   * work has its own budget, which ends {@code maxNanos} after it begins.
   */
  int addRows(int pageBytes, long maxNanos, long nowMicros) {
    int byteCount =
        runTasks(backfills, backfillPacer, pageBytes, (long) (maxNanos / node.speedup), nowMicros)
            + runTasks(removals, node.sweepPacer, pageBytes, maxNanos, nowMicros);
    mayCompleteViews |= completeFinishedTasks(backfills);
    completeFinishedTasks(removals);
    // Sweeps and merges discard expired rows. Without a lease the retention may have been
    // lengthened.
    if (!node.hasLease.getAsBoolean()) {
      return byteCount;
    }
    if (sweeper.hasWork()) {
      // Few of the scanned rows enter the entry, so a longer round may scan more of them.
      WorkBudget budget = createBudget(node.entryScale * pageBytes, maxNanos);
      sweeper.addRemovals(pageBytes, budget, nowMicros);
      byteCount += budget.getUsedBytes();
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
    while (task != null && !budget.isExhausted() && pacer.tryBeginPage(node.loop.getNanoTime())) {
      task.runStep(pageBytes, budget, nowMicros);
      long nowNanos = node.loop.getNanoTime();
      pacer.endPage(nowNanos);
      budget.checkTime(nowNanos);
      task = findReadyTask(tasks);
    }
    return budget.getUsedBytes();
  }

  private WorkBudget createBudget(int pageBytes, long maxNanos) {
    return new WorkBudget(
        BackgroundTask.MAX_PAGES_PER_ENTRY * pageBytes, node.loop.getNanoTime() + maxNanos);
  }

  /**
   * Returns the first of {@code tasks} that is ready, or null. Tasks on the shard loop therefore
   * run sequentially, while tasks that wait for a worker thread overlap with them.
   */
  private static @Nullable BackgroundTask findReadyTask(List<? extends BackgroundTask> tasks) {
    for (BackgroundTask task : tasks) {
      if (task.isReady()) {
        return task;
      }
    }
    return null;
  }

  /**
   * Keeps the tasks all of whose columns are still listed, and starts one for the other listed
   * columns of each source.
   */
  private static <T extends ColumnTask> void updateColumnTasks(
      List<T> tasks,
      Map<Integer, Set<Long>> columnIdsBySourceId,
      BiFunction<Integer, Set<Long>, T> factory) {
    tasks.removeIf(
        task ->
            !columnIdsBySourceId.getOrDefault(task.sourceId, Set.of()).containsAll(task.columnIds));
    Set<Long> runningIds = new HashSet<>();
    tasks.forEach(task -> runningIds.addAll(task.columnIds));
    columnIdsBySourceId.forEach(
        (sourceId, columnIds) -> {
          Set<Long> newIds = new TreeSet<>(columnIds);
          newIds.removeIf(runningIds::contains);
          if (!newIds.isEmpty()) {
            tasks.add(factory.apply(sourceId, newIds));
          }
        });
  }

  private static boolean completeFinishedTasks(List<? extends ColumnTask> tasks) {
    for (ColumnTask task : tasks) {
      if (task.isFinished()) {
        task.addCompletion();
      }
    }
    return tasks.removeIf(ColumnTask::isFinished);
  }

  private boolean tryCompleteView(ShardView view) {
    ShardTable source = Objects.requireNonNull(shard.state().findTable(view.getSourceId()));
    for (StoredColumn column : listColumns(view.getId())) {
      if (source.getColumns().get(column.getId()) != ColumnState.COMPLETE) {
        return false;
      }
    }
    node.entry.addCommand(
        new TableCommand(TableCommand.Kind.COMPLETE_VIEW, view.getId(), view.getBackfillEpoch()));
    return true;
  }

  private boolean isNeededBy(Backfill backfill, int viewId) {
    return listColumns(viewId).stream()
        .anyMatch(column -> backfill.columnIds.contains(column.getId()));
  }

  private List<StoredColumn> listColumns(int viewId) {
    GenerationIndex.View view = node.generations.findView(viewId);
    return view == null ? List.of() : view.listColumns();
  }
}
