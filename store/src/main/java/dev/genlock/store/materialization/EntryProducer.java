package dev.genlock.store.materialization;

import dev.genlock.core.error.GenlockException;
import dev.genlock.store.materialization.dataversion.MissedMerge;
import dev.genlock.store.materialization.dataversion.TableReconciler;
import dev.genlock.store.materialization.row.WorkBudget;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.BackgroundTask;
import dev.genlock.store.materialization.write.NodeContext;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.materialization.write.ShardRole;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides the content of a shard's next entry. After each change of the image, entries of commands
 * make the tables match it. Only then does the background work go on. Writes wait only for commands
 * that stage or switch a data version, so a series of changes cannot starve them. Each entry must
 * commit before the next one is produced.
 */
final class EntryProducer {

  final WaitingWrites waiting;
  final BackgroundWork background;
  private final ShardContext shard;
  private final NodeContext node;
  private final ShardState state;
  private final int keyspaceId;
  private final long forcedRecoveryEpoch;
  private final Map<Integer, MissedMerge> missedMerges = new HashMap<>();
  private final List<Write> appended = new ArrayList<>();
  private boolean awaitsCompilation;
  private boolean tablesMatchImage;
  private boolean canCompute;
  private boolean completesBackfill;
  private int omittedWriteBytes;

  EntryProducer(ShardContext shard, int keyspaceId, long forcedRecoveryEpoch) {
    this.forcedRecoveryEpoch = forcedRecoveryEpoch;
    this.shard = shard;
    node = shard.node();
    state = shard.state();
    this.keyspaceId = keyspaceId;
    waiting = new WaitingWrites(shard);
    background = new BackgroundWork(shard);
  }

  /** Returns whether every accepted write has committed. */
  boolean hasNoWrites() {
    return waiting.isEmpty() && appended.isEmpty();
  }

  /** Returns whether every entry that was produced under an earlier image has committed. */
  boolean matchesImage() {
    return tablesMatchImage;
  }

  /** Returns whether the shard has committed every switch and erasure of the image. */
  boolean hasExecutedImage() {
    return tablesMatchImage && background.sweeper.hasExecutedAllErasures();
  }

  /** Returns whether every maintained view is complete in this shard. */
  boolean hasAllViews() {
    return tablesMatchImage
        && !awaitsCompilation
        && !background.hasIncompleteViews()
        && !completesBackfill;
  }

  boolean hasWork() {
    return !tablesMatchImage || (canCompute && (waiting.isReady() || background.hasWork()));
  }

  void handleImageChange() {
    tablesMatchImage = false;
  }

  /**
   * Fills the node's {@code EntryBuilder}, and returns the bytes of source rows that it processed.
   */
  int produceEntry(BatchLimits limits, ShardRole role, long clusterTimeMicros) {
    node.entry.begin();
    omittedWriteBytes = 0;
    boolean takesWrites = tablesMatchImage || reconcileTables(role, limits);
    if (!takesWrites || !canCompute) {
      return 0;
    }
    long nowMicros = Math.max(clusterTimeMicros, state.getTimeMicros());
    int backgroundBytes = tablesMatchImage ? addBackgroundRows(limits, nowMicros) : 0;
    int backgroundRowBytes = node.entry.getRowBytes();
    int writeBytes =
        waiting.addRows(
            limits,
            (write, rows) -> {
              node.memory.checkSlice(state, write);
              node.merger.addRows(state, write, rows, nowMicros);
            },
            appended);
    omittedWriteBytes = Math.max(0, writeBytes - (node.entry.getRowBytes() - backgroundRowBytes));
    return backgroundBytes + writeBytes;
  }

  /** Returns the size of the write rows that the last entry omitted, such as duplicate rows. */
  int getOmittedWriteBytes() {
    return omittedWriteBytes;
  }

  /**
   * Returns true if {@code content} must be replicated. An empty entry must be if it acknowledges a
   * write, because only its commit proves that no newer primary has changed the rows that supersede
   * the write.
   */
  boolean needsCommit(LogEntry.Content content) {
    return !content.isEmpty() || !appended.isEmpty();
  }

  /**
   * Follows the commit of the last entry, or its production if it needs no commit.
   *
   * @return whether the entry completed a backfill
   */
  boolean handleCommit() {
    completeAppendedWrites(null);
    background.handleIdleShard();
    boolean hasCompletedBackfill = completesBackfill;
    completesBackfill = false;
    return hasCompletedBackfill;
  }

  /** Fails the writes and ends the background work. */
  void close(GenlockException failure) {
    completeAppendedWrites(failure);
    waiting.failAll(failure);
    background.close();
  }

  /** Returns whether writes may share the entry: it must not rename the tables that they go to. */
  private boolean reconcileTables(ShardRole role, BatchLimits limits) {
    TableReconciler tables =
        new TableReconciler(shard, keyspaceId, forcedRecoveryEpoch, missedMerges);
    tables.commands.forEach(node.entry::addCommand);
    tables.commands.forEach(background::handleCommand);
    tablesMatchImage = tables.commands.isEmpty() && tables.missedMerges.isEmpty();
    awaitsCompilation = tables.awaitsCompilation;
    canCompute = tables.canCompute;
    if (tablesMatchImage) {
      background.updateTasks(tables, role, node.loop.getNanoTime());
    }
    if (!tables.missedMerges.isEmpty()) {
      tables
          .missedMerges
          .getFirst()
          .addPage(BackgroundTask.MAX_PAGES_PER_ENTRY * limits.backfillBytes(), tables.canCompute);
      return false;
    }
    return tables.commands.stream()
        .map(TableCommand::kind)
        .noneMatch(
            kind ->
                kind == TableCommand.Kind.STAGE_VERSION
                    || kind == TableCommand.Kind.SWITCH_VERSION);
  }

  private int addBackgroundRows(BatchLimits limits, long nowMicros) {
    completesBackfill |= background.addCompletions();
    return node.allowsLargeEntries()
        ? background.addRows(limits.backfillBytes(), WorkBudget.MAX_STEP_NANOS, nowMicros)
        : 0;
  }

  private void completeAppendedWrites(@Nullable GenlockException failure) {
    appended.forEach(write -> write.complete(failure));
    appended.clear();
  }
}
