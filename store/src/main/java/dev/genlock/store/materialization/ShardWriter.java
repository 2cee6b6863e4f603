package dev.genlock.store.materialization;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.replication.Primary;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.table.RowTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Produces the entries of one shard while this node is its primary: the commands that make its
 * tables follow the image, the waiting writes, and the backfills.
 *
 * <p>A backfill adds the rows that a started view lacks. Writes keep all other rows current, so it
 * is complete exactly when the view has as many rows as its source, and a new primary resumes it by
 * scanning again.
 */
final class ShardWriter implements Primary.Listener {
  /**
   * Each entry costs the primary three messages per peer, so a shard with many caches batches for
   * longer.
   */
  private static final long ENTRY_INTERVAL_PER_PEER_NANOS = 2_000_000;

  private static final int UNPACED_PEER_COUNT = 6;
  private static final int MAX_BACKFILL_PAGES_PER_ENTRY = 8;

  /** After this time a client has repeated the write, so saving it would only delay the copy. */
  private static final long MAX_WAIT_SECONDS = 5;

  private final Materializer materializer;
  private final GenerationIndex generations;
  private final Primary primary;
  private final ShardState state;
  private final int keyspaceId;
  private final ArrayDeque<Write> waiting = new ArrayDeque<>();
  private final List<Write> appended = new ArrayList<>();
  private final ArrayDeque<ShardTable.View> backfills = new ArrayDeque<>();
  private boolean awaitsCompilation;
  private long backfillCursor;
  private long lastEntryNanos;
  private long waitingBytes;
  private boolean tablesMatchImage;
  private boolean canCompute;
  private boolean owesAnnouncement;
  private boolean completesBackfill;

  /** Receives every committed write while this is an old shard of a reshard. */
  @Nullable ShardExporter exporter;

  /** {@code callback} receives null once the rows are saved, or the failure. */
  @SuppressWarnings("ArrayRecordComponent")
  record Write(
      byte[] rows,
      boolean provesProgress,
      long arrivalNanos,
      Consumer<@Nullable GenlockException> callback) {}

  ShardWriter(
      Materializer materializer,
      GenerationIndex generations,
      Primary primary,
      ShardState state,
      int keyspaceId) {
    this.materializer = materializer;
    this.generations = generations;
    this.primary = primary;
    this.state = state;
    this.keyspaceId = keyspaceId;
  }

  int getShardId() {
    return state.getShardId();
  }

  int getKeyspaceId() {
    return keyspaceId;
  }

  ShardState getState() {
    return state;
  }

  long getWaitingBytes() {
    return waitingBytes;
  }

  boolean isEstablished() {
    return primary.isEstablished();
  }

  /** Returns whether every accepted write has committed. */
  boolean hasNoWrites() {
    return primary.isEstablished() && waiting.isEmpty() && appended.isEmpty();
  }

  /** Returns whether every maintained view is complete in this shard. */
  boolean hasAllViews() {
    return primary.isEstablished()
        && tablesMatchImage
        && !awaitsCompilation
        && backfills.isEmpty()
        && !completesBackfill;
  }

  void add(Write write) {
    waiting.add(write);
    waitingBytes += write.rows.length;
    materializer.schedule(this);
  }

  void handleGenerationChange() {
    tablesMatchImage = false;
    materializer.schedule(this);
  }

  @Override
  public void onIdle() {
    if (exporter != null) {
      for (Write write : appended) {
        exporter.forward(write.rows);
      }
    }
    complete(appended, null);
    owesAnnouncement = true;
    if (completesBackfill) {
      completesBackfill = false;
      materializer.reportBackfillsSoon();
    }
    materializer.scheduleAfterCommit(this);
  }

  @Override
  public void onClosed() {
    GenlockException failure =
        new GenlockException(
            ErrorCode.NOT_PRIMARY, "the primary of shard " + getShardId() + " changed");
    complete(appended, failure);
    complete(waiting, failure);
    materializer.remove(this);
  }

  /** Tells the readers of a commit that no new entry has announced. */
  void announceCommit() {
    if (owesAnnouncement && primary.isIdle()) {
      primary.announceCommit();
    }
    owesAnnouncement = false;
  }

  boolean hasWork() {
    return primary.isIdle()
        && (!tablesMatchImage || (canCompute && !(waiting.isEmpty() && backfills.isEmpty())));
  }

  boolean hasFullBatch(BatchLimits limits) {
    return waitingBytes >= limits.writeBytes();
  }

  /** Returns whether an entry is due, and if so starts the next interval. */
  boolean tryBeginEntry(long nowNanos, BatchLimits limits) {
    long intervalNanos =
        (primary.getPeerCount() - UNPACED_PEER_COUNT) * ENTRY_INTERVAL_PER_PEER_NANOS;
    if (Math.abs(nowNanos - lastEntryNanos) < intervalNanos && !hasFullBatch(limits)) {
      return false;
    }
    // Intervals begin at the same instants in all shards, so that their entries share frames.
    lastEntryNanos = nowNanos - Math.floorMod(nowNanos, Math.max(1, intervalNanos));
    return true;
  }

  /** Appends at most one entry, and returns the bytes of source rows that it processed. */
  int appendEntry(EntryBuilder builder, BatchLimits limits, long nowNanos) {
    dropExpiredWrites(nowNanos);
    builder.begin();
    int inputBytes = 0;
    if (!tablesMatchImage) {
      tablesMatchImage = !addTableCommands(builder);
    }
    if (tablesMatchImage && canCompute) {
      while (!waiting.isEmpty() && inputBytes < limits.writeBytes()) {
        Write write = takeWrite(limits.writeBytes());
        builder.addWrite(state, write.rows, write.provesProgress);
        appended.add(write);
        inputBytes += write.rows.length;
      }
      waitingBytes -= inputBytes;
      inputBytes += addBackfills(builder, limits.backfillBytes());
    }
    LogEntry.Content content = builder.finish(materializer.getClusterTimeMicros());
    if (content.isEmpty()) {
      // Committed rows already supersede these writes.
      complete(appended, null);
    } else {
      owesAnnouncement = false;
      primary.append(content);
    }
    return inputBytes;
  }

  private void dropExpiredWrites(long nowNanos) {
    while (!waiting.isEmpty()
        && nowNanos - waiting.getFirst().arrivalNanos
            > TimeUnit.SECONDS.toNanos(MAX_WAIT_SECONDS)) {
      Write write = waiting.removeFirst();
      waitingBytes -= write.rows.length;
      write.callback.accept(
          new GenlockException(
              ErrorCode.TIMEOUT,
              "the write waited for over %d s in shard %d"
                  .formatted(MAX_WAIT_SECONDS, getShardId())));
    }
  }

  /** Removes the first write or, if it far exceeds {@code maxBytes}, that much of its rows. */
  private Write takeWrite(int maxBytes) {
    Write write = waiting.removeFirst();
    byte[] rows = write.rows;
    if (rows.length <= 2 * maxBytes) {
      return write;
    }
    int splitOffset = 0;
    for (RowBlockReader reader = new RowBlockReader(rows);
        splitOffset < maxBytes && reader.next(); ) {
      splitOffset = reader.getRowOffset() + reader.getRowLength();
    }
    if (splitOffset == rows.length) {
      return write;
    }
    // Entries commit in order, so the outcome of the last part is that of the write.
    waiting.addFirst(
        new Write(
            Arrays.copyOfRange(rows, splitOffset, rows.length),
            write.provesProgress,
            write.arrivalNanos,
            write.callback));
    return new Write(
        Arrays.copyOf(rows, splitOffset), write.provesProgress, write.arrivalNanos, _ -> {});
  }

  /** Adds the commands that start and drop tables, and returns whether there are any. */
  private boolean addTableCommands(EntryBuilder builder) {
    List<TableCommand> commands = new ArrayList<>();
    awaitsCompilation = false;
    for (GenerationIndex.View view : generations.getViews()) {
      ViewGeneration generation = view.generation;
      awaitsCompilation |= view.evaluator == null;
      if (generation.keyspaceId() == keyspaceId
          && !view.stopping
          && view.evaluator != null
          && !(state.findTable(generation.id()) instanceof ShardTable.View table
              && table.getBackfillEpoch() >= generation.backfillEpoch())) {
        commands.add(
            new TableCommand(
                TableCommand.Kind.START_VIEW,
                generation.id(),
                generation.sourceId(),
                generation.backfillEpoch()));
      }
    }
    ShardTable.View firstBackfill = backfills.peekFirst();
    backfills.clear();
    canCompute = true;
    for (ShardTable.View table : state.getViews()) {
      GenerationIndex.View view = generations.findView(table.getId());
      if (generations.isFenced(table.getId())) {
        commands.add(new TableCommand(TableCommand.Kind.DROP_TABLE, table.getId(), 0, 0));
      } else if (view == null || view.evaluator == null) {
        canCompute = false;
      } else if (!view.stopping && table.getCompletedEpoch() < table.getBackfillEpoch()) {
        backfills.add(table);
      }
    }
    // The backfill in progress keeps its turn and its cursor.
    if (firstBackfill != null && backfills.remove(firstBackfill)) {
      backfills.addFirst(firstBackfill);
    } else {
      backfillCursor = 0;
    }
    for (ShardTable.Source source : state.getSources()) {
      if (generations.findSource(source.getId()) == null && source.getViews().isEmpty()) {
        commands.add(new TableCommand(TableCommand.Kind.DROP_TABLE, source.getId(), 0, 0));
      }
    }
    commands.forEach(builder::addCommand);
    return !commands.isEmpty();
  }

  private int addBackfills(EntryBuilder builder, int pageBytes) {
    ShardTable.View first = backfills.peekFirst();
    for (Iterator<ShardTable.View> views = backfills.iterator(); views.hasNext(); ) {
      ShardTable.View view = views.next();
      if (view.getRows().getRowCount() == getSource(view).getRows().getRowCount()) {
        builder.addCommand(
            new TableCommand(
                TableCommand.Kind.COMPLETE_VIEW, view.getId(), 0, view.getBackfillEpoch()));
        completesBackfill = true;
        views.remove();
      }
    }
    ShardTable.View view = backfills.peekFirst();
    if (view != first) {
      backfillCursor = 0;
    }
    int pageCount = 0;
    while (view != null
        && pageCount < MAX_BACKFILL_PAGES_PER_ENTRY
        && materializer.tryBeginBackfillPage()) {
      backfillCursor = builder.addBackfill(getSource(view), view, backfillCursor, pageBytes);
      materializer.endBackfillPage();
      pageCount++;
      if (backfillCursor == RowTable.SCAN_END) {
        backfillCursor = 0;
        break;
      }
    }
    return pageCount * pageBytes;
  }

  private ShardTable.Source getSource(ShardTable.View view) {
    return (ShardTable.Source) Objects.requireNonNull(state.findTable(view.getSourceId()));
  }

  private static void complete(Collection<Write> writes, @Nullable GenlockException failure) {
    writes.forEach(write -> write.callback.accept(failure));
    writes.clear();
  }
}
