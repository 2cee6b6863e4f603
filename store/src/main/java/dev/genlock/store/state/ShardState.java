package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.archive.ArchiveFactory;
import dev.genlock.store.archive.RowArchive;
import dev.genlock.store.table.KeyPrefetcher;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableFactory;
import dev.genlock.store.table.ViewTable;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The committed tables of one shard replica, and the keys that its uncommitted entries write.
 *
 * <p>The node's protocol loop makes every change. Read loops call only the methods marked
 * thread-safe. A reader must check {@link #getPendingKeys} before it reads a row: a key is added
 * before the entry is acknowledged and removed only after the entry is applied.
 *
 * <p>A reader must not read a pending row, and must enter the {@link TableFactory} before its
 * check. Once the readers that could have missed the pending keys have left, the rows of an entry
 * are therefore unshared, and are overwritten in place. Otherwise they are copied.
 */
public final class ShardState {
  private final int shardId;
  private final TableFactory memory;
  private final KeyPrefetcher prefetcher;
  private final ArchiveFactory archiveFactory;
  private final RandomGenerator random;
  private final TreeMap<Integer, ShardTable.Source> sources = new TreeMap<>();
  private final TreeMap<Integer, ShardTable.View> views = new TreeMap<>();
  private final TreeMap<Integer, RowArchive> archives = new TreeMap<>();
  private final RowLoader loader = new RowLoader(this);
  private final TableDirectory completeViews = new TableDirectory();
  private final LongAdder readKeyCount = new LongAdder();
  private final IntObjectMap<ShardTable> tablesById = new IntObjectHashMap<>();
  private volatile PendingKeys pendingKeys = PendingKeys.NONE;
  private long pendingKeysEpoch;
  private boolean keepsSources;
  private long erasedEpoch;
  private long timeMicros;
  private long writtenRowCount;
  private long viewByteCount;
  private long sourceByteCount;

  /** A cache passes false for {@code keepsSources}. */
  public ShardState(
      int shardId,
      TableFactory memory,
      ArchiveFactory archiveFactory,
      RandomGenerator random,
      boolean keepsSources) {
    this.archiveFactory = archiveFactory;
    this.shardId = shardId;
    this.memory = memory;
    prefetcher = memory.createPrefetcher();
    this.random = random;
    this.keepsSources = keepsSources;
  }

  /** Returns the prefetcher for keys of this shard. Flush it within the same call. */
  public KeyPrefetcher getPrefetcher() {
    return prefetcher;
  }

  public int getShardId() {
    return shardId;
  }

  public @Nullable ShardTable findTable(int tableId) {
    return tablesById.get(tableId);
  }

  /** Returns the view's rows if this replica has applied the end of that backfill. */
  public @Nullable Table findCompleteRows(int viewId, long backfillEpoch) {
    return findTable(viewId) instanceof ShardTable.View view && view.completedEpoch >= backfillEpoch
        ? view.getRows()
        : null;
  }

  /** Returns the served or staged rows that a {@link TableIds table id} names. */
  public @Nullable Table findRows(int tableId) {
    ShardTable table = findTable(TableIds.getBaseId(tableId));
    return table == null ? null : TableIds.isStaged(tableId) ? table.stagedRows : table.rows;
  }

  public @Nullable RowArchive findArchive(int versionId) {
    return archives.get(versionId);
  }

  /** Returns the table ids of the data versions that have archived rows. */
  public Set<Integer> getArchiveIds() {
    return archives.keySet();
  }

  /** Returns the epoch of the newest erasure whose rows the shard has removed, or 0. */
  public long getErasedEpoch() {
    return erasedEpoch;
  }

  /** Returns the newest cluster time of any entry, which a change of primary cannot turn back. */
  public long getTimeMicros() {
    return timeMicros;
  }

  /** Returns the views whose backfill has ended, with its epoch as their version. Thread-safe. */
  public TableDirectory getCompleteViews() {
    return completeViews;
  }

  /** Thread-safe. */
  public PendingKeys getPendingKeys() {
    return pendingKeys;
  }

  public void setPendingKeys(PendingKeys keys) {
    if (pendingKeys != keys) {
      pendingKeys = keys;
      pendingKeysEpoch = memory.endEpoch();
    }
  }

  /** Thread-safe. */
  public void addReadKeyCount(int count) {
    readKeyCount.add(count);
  }

  public long getReadKeyCount() {
    return readKeyCount.sum();
  }

  public long getWrittenRowCount() {
    return writtenRowCount;
  }

  /** Returns the total length of the keys and rows of all views. */
  public long getViewByteCount() {
    return viewByteCount;
  }

  public long getSourceByteCount() {
    return sourceByteCount;
  }

  /** Returns the total length of the keys and rows of all tables and archives. */
  public long getTotalByteCount() {
    long byteCount = viewByteCount + sourceByteCount;
    for (RowArchive archive : archives.values()) {
      byteCount += archive.getByteCount();
    }
    return byteCount;
  }

  public Collection<ShardTable.Source> getSources() {
    return sources.values();
  }

  public Collection<ShardTable.View> getViews() {
    return views.values();
  }

  public void apply(LogEntry entry) {
    boolean areViewRowsUnshared =
        pendingKeys.getEntries().contains(entry) && memory.haveReadersLeft(pendingKeysEpoch);
    loader.addRows(entry.readBackfillRows(), false);
    writtenRowCount += loader.addRows(entry.readViewRows(), areViewRowsUnshared);
    loader.addRows(entry.readSourceRows(), true);
    loader.flush(entry.getBytes());
    timeMicros = Math.max(timeMicros, entry.getTimeMicros());
    for (int i = 0; i < entry.getCommandCount(); i++) {
      TableCommand command = entry.getCommand(i);
      switch (command.kind()) {
        case START_VIEW ->
            getOrCreateView(command.tableId(), command.sourceId()).backfillEpoch = command.value();
        case COMPLETE_VIEW ->
            completeView(Objects.requireNonNull(views.get(command.tableId())), command.value());
        case DROP_TABLE -> dropTable(command.tableId());
        case PROGRESS -> {
          if (keepsSources) {
            getOrCreateSource(command.tableId())
                .recordProgress(entry.getTimeMicros(), command.value());
          }
        }
        case STAGE_VERSION -> stageVersion(command.tableId(), (int) command.value());
        case SWITCH_VERSION -> switchVersion(command.tableId());
        case DROP_ARCHIVE -> dropArchive(command.tableId());
        case COMPLETE_ERASURES -> erasedEpoch = command.value();
      }
    }
  }

  /** Replaces the state by the empty tables of {@code header}. */
  public void restore(CheckpointHeader header) {
    clear();
    erasedEpoch = header.erasedEpoch();
    timeMicros = header.timeMicros();
    if (keepsSources) {
      for (CheckpointHeader.Source saved : header.sources()) {
        getOrCreateSource(saved.id()).restore(saved);
      }
    }
    for (CheckpointHeader.View saved : header.views()) {
      ShardTable.View view = getOrCreateView(saved.id(), saved.sourceId());
      view.backfillEpoch = saved.backfillEpoch();
      completeView(view, saved.completedEpoch());
    }
  }

  /** Adds a chunk of a {@link StateScan}. */
  public void loadChunk(byte[] chunk) {
    loader.addRows(new RowBlockReader(chunk), false);
    loader.flush(chunk);
  }

  /** Turns a voter's state into a cache's. */
  public void dropSources() {
    keepsSources = false;
    dropSourceRows();
  }

  public void clear() {
    List.copyOf(views.keySet()).forEach(this::dropTable);
    dropSourceRows();
    erasedEpoch = 0;
  }

  /** Records that the keys and rows of {@code table} grew by {@code byteCount}. */
  void addByteCount(ShardTable table, long byteCount) {
    if (table instanceof ShardTable.View) {
      viewByteCount += byteCount;
    } else {
      sourceByteCount += byteCount;
    }
  }

  /** View tables are created by a command, so an unknown id is a source. A cache ignores those. */
  @Nullable ShardTable findTableForRow(int tableId) {
    ShardTable table = findTable(tableId);
    return table != null || !keepsSources ? table : getOrCreateSource(tableId);
  }

  SourceTable getOrCreateStagedRows(ShardTable table) {
    if (table.stagedRows == null) {
      long seed = random.nextLong();
      table.stagedRows =
          table instanceof ShardTable.View
              ? memory.createViewTable(seed)
              : memory.createSourceTable(seed);
    }
    return table.stagedRows;
  }

  /** Adds or removes the archived row at the reader's position. */
  void applyToArchive(RowBlockReader row) {
    if (!keepsSources) {
      return;
    }
    RowArchive archive = getOrCreateArchive(TableIds.getBaseId(row.getTableId()));
    if (TableIds.isArchiveRemoval(row.getTableId())) {
      archive.removeRows(row);
    } else {
      archive.addRow(row);
    }
  }

  private RowArchive getOrCreateArchive(int versionId) {
    return archives.computeIfAbsent(versionId, _ -> archiveFactory.createArchive());
  }

  private void stageVersion(int sourceId, int versionId) {
    for (ShardTable.View view : views.values()) {
      if (view.getSourceId() == sourceId) {
        dropStagedRows(view);
      }
    }
    if (keepsSources) {
      ShardTable.Source source = getOrCreateSource(sourceId);
      dropStagedRows(source);
      source.stagedVersionId = versionId;
      source.newestStagedRow = new NewestRow();
    }
  }

  private void switchVersion(int tableId) {
    ShardTable table = findTable(tableId);
    if (table == null) {
      return;
    }
    SourceTable replacedRows = table.rows;
    table.rows = getOrCreateStagedRows(table);
    table.stagedRows = null;
    addByteCount(table, -replacedRows.getByteCount());
    switch (table) {
      case ShardTable.View view -> {
        completeView(view, view.completedEpoch);
        replacedRows.drop();
      }
      case ShardTable.Source source -> {
        getOrCreateArchive(source.versionId).adoptTable(replacedRows);
        source.versionId = source.stagedVersionId;
        source.stagedVersionId = 0;
        source.newestRow = source.newestStagedRow;
      }
    }
  }

  private void dropStagedRows(ShardTable table) {
    SourceTable rows = table.stagedRows;
    if (rows != null) {
      table.stagedRows = null;
      addByteCount(table, -rows.getByteCount());
      rows.drop();
    }
  }

  private void dropArchive(int versionId) {
    RowArchive archive = archives.remove(versionId);
    if (archive != null) {
      archive.drop();
    }
  }

  private void dropSourceRows() {
    List.copyOf(sources.keySet()).forEach(this::dropTable);
    List.copyOf(archives.keySet()).forEach(this::dropArchive);
  }

  private ShardTable.Source getOrCreateSource(int sourceId) {
    if (findTable(sourceId) instanceof ShardTable.Source existing) {
      return existing;
    }
    ShardTable.Source source =
        new ShardTable.Source(sourceId, memory.createSourceTable(random.nextLong()));
    sources.put(sourceId, source);
    tablesById.put(sourceId, source);
    return source;
  }

  private ShardTable.View getOrCreateView(int viewId, int sourceId) {
    if (findTable(viewId) instanceof ShardTable.View existing) {
      return existing;
    }
    ShardTable.View view =
        new ShardTable.View(viewId, sourceId, memory.createViewTable(random.nextLong()));
    views.put(viewId, view);
    if (keepsSources) {
      getOrCreateSource(sourceId).views.add(view);
    }
    tablesById.put(viewId, view);
    return view;
  }

  private void completeView(ShardTable.View view, long backfillEpoch) {
    view.completedEpoch = backfillEpoch;
    ((ViewTable) view.rows).publishTo(completeViews, view.getId(), backfillEpoch);
  }

  private void dropTable(int tableId) {
    ShardTable table = findTable(tableId);
    if (table == null) {
      return;
    }
    tablesById.remove(tableId);
    completeViews.remove(tableId);
    sources.remove(tableId);
    views.remove(tableId);
    if (table instanceof ShardTable.View view
        && findTable(view.getSourceId()) instanceof ShardTable.Source source) {
      source.views.remove(view);
    }
    dropStagedRows(table);
    addByteCount(table, -table.getRows().getByteCount());
    table.rows.drop();
  }
}
