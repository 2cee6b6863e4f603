package dev.genlock.store.state;

import dev.genlock.core.image.SourceSet;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.archive.RowArchive;
import dev.genlock.store.events.EventTable;
import dev.genlock.store.events.LargeKeyIndex;
import dev.genlock.store.file.RowFile;
import dev.genlock.store.file.RowFileSet;
import dev.genlock.store.table.KeyPrefetcher;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableFactory;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The committed tables of one shard replica, and the keys that its uncommitted entries write.
 *
 * <p>The shard's loop makes every change. Read loops call only the methods marked thread-safe. A
 * reader must check {@link #getPendingKeys} before it reads a row: a key is added before the entry
 * is acknowledged and removed only after the entry is applied.
 *
 * <p>A reader must not read a pending row, and must enter the {@link TableFactory} before its
 * check. Once the readers that could have missed the pending keys have left, the rows of an entry
 * are therefore unshared, and are overwritten in place. Otherwise they are copied.
 */
public final class ShardState {
  /** The replay of a switch takes about as long as that of this many bytes of rows. */
  private static final long SWITCH_COST_BYTES = 64 << 10;

  private final int shardId;
  private final TableFactory memory;
  private final KeyPrefetcher prefetcher;
  private final @Nullable ArchiveStore archiveStore;
  private final RandomGenerator random;
  private final TreeMap<Integer, ShardTable> sources = new TreeMap<>();
  private final TreeMap<Integer, ShardTable> eventSources = new TreeMap<>();
  private final TreeMap<Integer, ShardView> views = new TreeMap<>();
  private final TreeMap<Integer, RowArchive> archives = new TreeMap<>();
  private final RowLoader loader = new RowLoader(this);
  private final TableDirectory completeViews = new TableDirectory();
  private final LargeKeyIndex largeKeys = new LargeKeyIndex();
  private final ReadSamples readSamples = new ReadSamples();
  private final DueApply dueApply = new DueApply(this::getPendingKeys);
  private final LongAdder readKeyCount = new LongAdder();
  private final IntObjectMap<ShardTable> tablesById = new IntObjectHashMap<>();
  private final AtomicInteger pinCount = new AtomicInteger();
  private volatile PendingKeys pendingKeys = PendingKeys.NONE;
  private volatile @Nullable ReadSchedule readSchedule;
  private volatile @Nullable InvisibleWrites invisibleWrites;
  private @Nullable Consumer<LogEntry> entryListener;
  private SourceSet loadedSources = SourceSet.ALL;
  private SourceSet heldSources = SourceSet.ALL;
  private long pendingKeysEpoch;
  private boolean keepsArchives;
  private long erasedEpoch;
  private long timeMicros;
  private long latestRowMicros;
  private long writtenRowCount;
  private long versionChangeBytes;

  /**
   * A cache passes false for {@code keepsArchives}. {@code archiveStore} is null if the state never
   * gets a disk.
   */
  public ShardState(
      int shardId,
      TableFactory memory,
      @Nullable ArchiveStore archiveStore,
      RandomGenerator random,
      boolean keepsArchives) {
    this.archiveStore = archiveStore;
    this.shardId = shardId;
    this.memory = memory;
    prefetcher = memory.createPrefetcher();
    this.random = random;
    this.keepsArchives = keepsArchives;
  }

  /** Returns the prefetcher for keys of this shard. Flush it within the same call. */
  public KeyPrefetcher getPrefetcher() {
    return prefetcher;
  }

  public int getShardId() {
    return shardId;
  }

  public @Nullable ShardTable findTable(int tableId) {
    return tablesById.get(scatterId(tableId));
  }

  /** A bijection. The map probes linearly from the low bits, where consecutive ids form runs. */
  private static int scatterId(int tableId) {
    return Integer.reverse(tableId * 0x9E3779B9);
  }

  public @Nullable ShardView findView(int viewId) {
    return views.get(viewId);
  }

  /** Returns whether this replica has applied the end of that backfill. */
  public boolean isViewComplete(int viewId, long backfillEpoch) {
    ShardView view = views.get(viewId);
    return view != null && view.completedEpoch >= backfillEpoch;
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

  /** Returns a time after which no row or tombstone of any table or archive is dated. */
  public long getLatestRowMicros() {
    return latestRowMicros;
  }

  /**
   * Returns, under the id of each view whose backfill has ended, the served records of its source.
   * The backfill's epoch is the version. Thread-safe.
   */
  public TableDirectory getCompleteViews() {
    return completeViews;
  }

  /** Thread-safe. */
  public LargeKeyIndex getLargeKeys() {
    return largeKeys;
  }

  /** Thread-safe. */
  public PendingKeys getPendingKeys() {
    return pendingKeys;
  }

  /** Thread-safe. */
  public DueApply getDueApply() {
    return dueApply;
  }

  /** Lets another loop read pending rows until {@link #unpinRows}: none is overwritten in place. */
  public void pinRows() {
    pinCount.incrementAndGet();
  }

  /** Thread-safe. */
  public void unpinRows() {
    pinCount.decrementAndGet();
  }

  /** Returns null unless the shard is delayed. Thread-safe. */
  public @Nullable ReadSchedule getReadSchedule() {
    return readSchedule;
  }

  public void setReadSchedule(ReadSchedule schedule) {
    readSchedule = schedule;
  }

  /** Requires a voter of a delayed shard. Thread-safe. */
  public InvisibleWrites getInvisibleWrites() {
    return Objects.requireNonNull(invisibleWrites);
  }

  /** Must precede the application of the writes. */
  public void setInvisibleWrites(InvisibleWrites writes) {
    invisibleWrites = writes;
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

  /** Thread-safe. */
  public ReadSamples getReadSamples() {
    return readSamples;
  }

  public long getReadKeyCount() {
    return readKeyCount.sum();
  }

  public long getWrittenRowCount() {
    return writtenRowCount;
  }

  /** Returns the total length of the keys and records of all tables. */
  public long getTableByteCount() {
    long byteCount = 0;
    for (ShardTable source : sources.values()) {
      byteCount += source.rows.getByteCount();
      byteCount += source.stagedRows == null ? 0 : source.stagedRows.getByteCount();
    }
    return byteCount;
  }

  /** Returns the total length of the keys and rows of all tables and archives. */
  public long getTotalByteCount() {
    long byteCount = getTableByteCount();
    for (RowArchive archive : archives.values()) {
      byteCount += archive.getByteCount();
    }
    return byteCount;
  }

  /**
   * Returns a total that grows by the replay cost of each switch, and by the size of each dropped
   * archive or staged table.
   */
  public long getVersionChangeBytes() {
    return versionChangeBytes;
  }

  public boolean hasArchivedFile(RowFile file) {
    return archives.values().stream().anyMatch(archive -> archive.hasFile(file));
  }

  public RowFileSet getFiles() {
    return Objects.requireNonNull(archiveStore).getFiles();
  }

  /** Returns the header of a copy that begins after the entry at {@code index}, of {@code term}. */
  public CheckpointHeader createHeader(long index, long term) {
    return new CheckpointHeader(
        CheckpointHeader.FORMAT_VERSION,
        index,
        term,
        sources.values().stream().map(ShardTable::toHeader).toList(),
        views.values().stream()
            .map(
                view ->
                    new CheckpointHeader.View(
                        view.getId(), view.getSourceId(), view.backfillEpoch, view.completedEpoch))
            .toList(),
        erasedEpoch,
        timeMicros,
        latestRowMicros);
  }

  public Collection<ShardTable> getSources() {
    return sources.values();
  }

  /** Returns the sources whose served or staged rows may be an {@link EventTable}. */
  public Collection<ShardTable> getEventSources() {
    return eventSources.values();
  }

  public Collection<ShardView> getViews() {
    return views.values();
  }

  public void apply(LogEntry entry) {
    apply(entry, List.of());
  }

  /** Applies an entry of which a voter has written {@code blocks} to files. */
  public void apply(LogEntry entry, List<StagedBlock> blocks) {
    boolean areRowsUnshared =
        pinCount.get() == 0
            && pendingKeys.getEntries().contains(entry)
            && memory.haveReadersLeft(pendingKeysEpoch);
    loader.addRows(entry.readBackfillRows(), false, false);
    applySourceRows(entry, blocks, areRowsUnshared);
    timeMicros = Math.max(timeMicros, entry.getTimeMicros());
    for (int i = 0; i < entry.getCommandCount(); i++) {
      TableCommand command = entry.getCommand(i);
      switch (command.kind()) {
        case START_VIEW ->
            getOrCreateView(command.tableId(), command.sourceId()).backfillEpoch = command.value();
        case COMPLETE_VIEW ->
            completeView(Objects.requireNonNull(views.get(command.tableId())), command.value());
        case DROP_TABLE -> dropTable(command.tableId());
        case PROGRESS ->
            getOrCreateSource(command.tableId())
                .recordProgress(entry.getTimeMicros(), command.value());
        case DIRECT_WRITE -> getOrCreateSource(command.tableId()).directWriteMicros = timeMicros;
        case STAGE_VERSION -> stageVersion(command.tableId(), (int) command.value());
        case SWITCH_VERSION -> switchVersion(command.tableId());
        case DROP_ARCHIVE -> dropArchive(command.tableId());
        case COMPLETE_ERASURES -> erasedEpoch = command.value();
        case START_COLUMN -> setColumnState(command, ColumnState.STARTED);
        case COMPLETE_COLUMN -> setColumnState(command, ColumnState.COMPLETE);
        case STOP_COLUMN -> setColumnState(command, ColumnState.STOPPED);
        case DROP_COLUMN -> dropColumn(getOrCreateSource(command.tableId()), command.value());
      }
    }
    if (entryListener != null) {
      entryListener.accept(entry);
    }
  }

  private void applySourceRows(LogEntry entry, List<StagedBlock> blocks, boolean areUnshared) {
    byte[] bytes = entry.getBytes();
    int offset = entry.readSourceRows().getEndOffset();
    for (StagedBlock block : blocks) {
      if (!block.isInCheckpoint()) {
        addSourceRows(bytes, offset, block.entryOffset(), areUnshared, false);
        offset = block.getEndOffset();
        addSourceRows(bytes, block.entryOffset(), offset, areUnshared, true);
        getCopy(LittleEndian.getInt(bytes, block.entryOffset())).addBlock(block);
      }
    }
    addSourceRows(bytes, offset, bytes.length, areUnshared, false);
    loader.flush(bytes);
  }

  private void addSourceRows(
      byte[] bytes, int offset, int endOffset, boolean areUnshared, boolean areInFile) {
    writtenRowCount +=
        loader.addRows(
            new RowBlockReader(bytes, offset, endOffset - offset), areUnshared, areInFile);
  }

  public SourceSet getLoadedSources() {
    return loadedSources;
  }

  public SourceSet getHeldSources() {
    return heldSources;
  }

  /**
   * Keeps only the rows of the {@code loaded} sources, and lets reads find only the views of the
   * {@code held} ones among them. Commands still apply to every source.
   */
  public void setSources(SourceSet loaded, SourceSet held) {
    SourceSet loadedBefore = loadedSources;
    loadedSources = loaded;
    heldSources = held;
    for (ShardTable source : sources.values()) {
      publishViews(source);
      if (loadedBefore.contains(source.getId()) && !loaded.contains(source.getId())) {
        SourceTable droppedRows = source.rows;
        source.rows = memory.createSourceTable(random.nextLong());
        dropStagedRows(source);
        droppedRows.drop();
      }
    }
  }

  private void publishViews(ShardTable source) {
    source.views.forEach(view -> completeView(view, view.completedEpoch));
  }

  /** Sets the listener that receives each entry after it is applied. */
  public void setEntryListener(@Nullable Consumer<LogEntry> listener) {
    entryListener = listener;
  }

  /** The records that held the column were larger, so no later row would reuse their space. */
  private static void dropColumn(ShardTable source, long columnId) {
    source.columns.remove(columnId);
    source.rows.requestCompaction();
  }

  /** Replaces the state by the empty tables of {@code header}. */
  public void restore(CheckpointHeader header) {
    clear();
    erasedEpoch = header.erasedEpoch();
    timeMicros = header.timeMicros();
    recordRowTime(header.latestRowMicros());
    for (CheckpointHeader.Source saved : header.sources()) {
      getOrCreateSource(saved.id()).restore(saved);
    }
    for (CheckpointHeader.View saved : header.views()) {
      ShardView view = getOrCreateView(saved.id(), saved.sourceId());
      view.backfillEpoch = saved.backfillEpoch();
      completeView(view, saved.completedEpoch());
    }
  }

  /** Adds a chunk of a {@link StateScan}. */
  public void loadChunk(byte[] chunk) {
    loader.addRows(new RowBlockReader(chunk), false, false);
    loader.flush(chunk);
  }

  /** Adds a block of a table's file, for which {@link #attachFile} must follow. */
  void loadFileRows(byte[] rows) {
    loader.addRows(new RowBlockReader(rows), false, true);
    loader.flush(rows);
  }

  /**
   * Turns a cache's state into a voter's, which archives the versions that it replaces from now on.
   */
  public void keepArchives() {
    keepsArchives = true;
  }

  /** Turns a voter's state into a cache's, which has no files. */
  public void dropArchives() {
    keepsArchives = false;
    sources.values().forEach(ShardTable::invalidateCopies);
    List.copyOf(archives.keySet()).forEach(this::dropArchive);
  }

  public void clear() {
    List.copyOf(views.keySet()).forEach(this::dropTable);
    List.copyOf(sources.keySet()).forEach(this::dropTable);
    List.copyOf(archives.keySet()).forEach(this::dropArchive);
    erasedEpoch = 0;
  }

  void recordRowTime(long rowMicros) {
    latestRowMicros = Math.max(latestRowMicros, rowMicros);
  }

  /** Returns null for the id of a view, whose rows a checkpoint of format 1 holds. */
  @Nullable ShardTable findTableForRow(int tableId) {
    ShardTable table = findTable(tableId);
    return table != null || views.containsKey(tableId) ? table : getOrCreateSource(tableId);
  }

  /**
   * Returns the served or staged rows of {@code table} for the key at the position of {@code row}.
   * The first event makes them an {@link EventTable}, because a replay has no definitions.
   */
  SourceTable getRowsFor(ShardTable table, boolean isStaged, RowBlockReader row) {
    SourceTable rows = isStaged ? getOrCreateStagedRows(table) : table.rows;
    if (rows instanceof EventTable
        || !EventKey.isEventKey(row.getBuffer(), row.getKeyOffset(), row.getKeyLength())) {
      return rows;
    }
    // The expected rows are events, of which the table has one record per key.
    rows.expectRows(0);
    EventTable events = new EventTable(rows, memory, random.nextLong(), largeKeys);
    eventSources.put(table.getId(), table);
    if (isStaged) {
      table.stagedRows = events;
    } else {
      table.rows = events;
    }
    return events;
  }

  SourceTable getOrCreateStagedRows(ShardTable table) {
    if (table.stagedRows == null) {
      table.stagedRows = memory.createSourceTable(random.nextLong());
    }
    return table.stagedRows;
  }

  /** Returns the copy of the served or staged rows that {@code tableId} names. */
  TableCopy getCopy(int tableId) {
    ShardTable source = getOrCreateSource(TableIds.getBaseId(tableId));
    return TableIds.isStaged(tableId) ? source.stagedCopy : source.copy;
  }

  /** Adds {@code file} to an archive, or records that a table has taken its rows. */
  void attachFile(int tableId, RowFile file) {
    if (!TableIds.isArchive(tableId)) {
      getCopy(tableId).addFile(file);
      getOrCreateSource(TableIds.getBaseId(tableId)).rows.completePuts();
    } else if (keepsArchives) {
      getOrCreateArchive(TableIds.getBaseId(tableId)).adoptFile(file);
    }
  }

  void expectRows(int tableId, long rowCount) {
    ShardTable source = getOrCreateSource(TableIds.getBaseId(tableId));
    (TableIds.isStaged(tableId) ? getOrCreateStagedRows(source) : source.rows).expectRows(rowCount);
  }

  void reclaimMemory() {
    memory.reclaim();
  }

  /** Adds or removes the archived row at the reader's position. */
  void applyToArchive(RowBlockReader row) {
    if (!keepsArchives) {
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
    return archives.computeIfAbsent(
        versionId, _ -> Objects.requireNonNull(archiveStore).createArchive());
  }

  private void setColumnState(TableCommand command, ColumnState newState) {
    getOrCreateSource(command.tableId()).columns.put(command.value(), newState);
  }

  private void stageVersion(int sourceId, int versionId) {
    ShardTable source = getOrCreateSource(sourceId);
    dropStagedRows(source);
    source.stagedVersionId = versionId;
    source.newestStagedRow = new NewestRow();
  }

  private void switchVersion(int sourceId) {
    ShardTable source = findTable(sourceId);
    if (source == null) {
      return;
    }
    SourceTable replacedRows = source.rows;
    source.rows = getOrCreateStagedRows(source);
    source.stagedRows = null;
    int replacedId = source.versionId;
    source.versionId = source.stagedVersionId;
    publishViews(source);
    TableCopy replacedCopy = source.copy;
    source.copy = source.stagedCopy;
    source.stagedCopy = replacedCopy;
    List<RowFile.Prefix> parts = replacedCopy.findParts(replacedRows);
    if (keepsArchives && parts == null) {
      getOrCreateArchive(replacedId).adoptTable(replacedRows);
    } else {
      if (parts != null) {
        parts.forEach(part -> attachFile(TableIds.toArchive(replacedId), part.file()));
      }
      replacedRows.drop();
    }
    replacedCopy.reset();
    versionChangeBytes += SWITCH_COST_BYTES;
    source.stagedVersionId = 0;
    source.newestRow = source.newestStagedRow;
  }

  private void dropStagedRows(ShardTable table) {
    table.stagedCopy.reset();
    SourceTable rows = table.stagedRows;
    if (rows != null) {
      table.stagedRows = null;
      versionChangeBytes += rows.getByteCount();
      rows.drop();
    }
  }

  private void dropArchive(int versionId) {
    RowArchive archive = archives.remove(versionId);
    if (archive != null) {
      versionChangeBytes += archive.getByteCount();
      archive.drop();
    }
  }

  private ShardTable getOrCreateSource(int sourceId) {
    ShardTable source = findTable(sourceId);
    if (source == null) {
      source = new ShardTable(sourceId, memory.createSourceTable(random.nextLong()));
      sources.put(sourceId, source);
      tablesById.put(scatterId(sourceId), source);
    }
    return source;
  }

  private ShardView getOrCreateView(int viewId, int sourceId) {
    ShardView view = views.get(viewId);
    if (view == null) {
      view = new ShardView(viewId, sourceId);
      views.put(viewId, view);
      getOrCreateSource(sourceId).views.add(view);
    }
    return view;
  }

  private void completeView(ShardView view, long backfillEpoch) {
    view.completedEpoch = backfillEpoch;
    ShardTable source = getOrCreateSource(view.getSourceId());
    if (heldSources.contains(source.getId())) {
      source.rows.publishTo(completeViews, view.getId(), backfillEpoch, source.versionId);
    } else {
      // Publishing each dropped source's empty table would rebuild the directory each time.
      completeViews.remove(view.getId());
    }
  }

  /** A source is dropped only after its views. */
  private void dropTable(int tableId) {
    ShardView view = views.remove(tableId);
    if (view != null) {
      completeViews.remove(tableId);
      getOrCreateSource(view.getSourceId()).views.remove(view);
    }
    ShardTable source = sources.remove(tableId);
    if (source != null) {
      tablesById.remove(scatterId(tableId));
      eventSources.remove(tableId);
      source.invalidateCopies();
      dropStagedRows(source);
      source.rows.drop();
    }
  }

  /** Returns a copy of the served record of {@code key} in a source generation, or null. */
  public byte @Nullable [] findRow(int sourceId, byte[] key) {
    ShardTable table = findTable(sourceId);
    if (table == null || key.length > Table.MAX_KEY_LENGTH) {
      return null;
    }
    long hash = KeyHash.compute(key, 0, key.length);
    int length = table.getRows().copyRow(hash, key, 0, key.length, new byte[0], 0);
    if (length < 0) {
      return null;
    }
    byte[] row = new byte[length];
    table.getRows().copyRow(hash, key, 0, key.length, row, 0);
    return row;
  }
}
