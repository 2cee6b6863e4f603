package dev.genlock.store.state;

import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records of one source generation in one shard, in the served and a staged data version, and
 * the progress of its writers. Only {@link ShardState} changes a table, apart from {@link
 * #dropActivity}.
 */
public final class ShardTable {
  /** A push may be committed after the survey that follows its time, so the last ones stay. */
  private static final int MIN_KEPT_INTERVAL_COUNT = 16;

  final List<ShardView> views = new ArrayList<>();
  final TreeMap<Long, ColumnState> columns = new TreeMap<>();
  final List<Interval> activity = new ArrayList<>();
  @Nullable Long directWriteMicros;
  SourceTable rows;
  @Nullable SourceTable stagedRows;
  NewestRow newestRow = new NewestRow();
  NewestRow newestStagedRow = new NewestRow();
  TableCopy copy = new TableCopy();
  TableCopy stagedCopy = new TableCopy();
  int versionId;
  int stagedVersionId;
  private final int id;

  ShardTable(int id, SourceTable rows) {
    this.id = id;
    this.rows = rows;
    versionId = id;
  }

  public int getId() {
    return id;
  }

  public Table getRows() {
    return rows;
  }

  /** Returns the rows of the staged data version, or null while it has none. */
  public @Nullable Table findStagedRows() {
    return stagedRows;
  }

  public long getStagedRowCount() {
    return stagedRows == null ? 0 : stagedRows.getRowCount();
  }

  /** Returns the derived columns by id. */
  public SortedMap<Long, ColumnState> getColumns() {
    return columns;
  }

  /** Returns the table id of the served data version. */
  public int getVersionId() {
    return versionId;
  }

  /** Returns the table id of the staged data version, or 0. */
  public int getStagedVersionId() {
    return stagedVersionId;
  }

  public List<ShardView> getViews() {
    return views;
  }

  public List<Interval> getActivity() {
    return activity;
  }

  /** Drops the intervals that the registry has committed. It would take any other for a pause. */
  public void dropActivity(long recordedUntilMicros) {
    activity
        .subList(0, Math.max(0, activity.size() - MIN_KEPT_INTERVAL_COUNT))
        .removeIf(interval -> interval.endMicros() < recordedUntilMicros);
  }

  /** Returns the time of the last write that named this source, or null if none is recorded. */
  public @Nullable Long getDirectWriteMicros() {
    return directWriteMicros;
  }

  /** Returns the newest event time of a served row that was no delete or correction. */
  public long getNewestEventTimeMicros() {
    return newestRow.eventTimeMicros;
  }

  /** Returns a number that grows with every change of the served version's rows in this process. */
  public long getChangeCount() {
    return copy.getChangeCount();
  }

  void invalidateCopies() {
    copy.invalidate();
    stagedCopy.invalidate();
  }

  CheckpointHeader.Source toHeader() {
    List<CheckpointHeader.Column> savedColumns = new ArrayList<>();
    columns.forEach(
        (columnId, state) -> savedColumns.add(new CheckpointHeader.Column(columnId, state)));
    return new CheckpointHeader.Source(
        id,
        newestRow.eventTimeMicros,
        List.copyOf(activity),
        versionId,
        stagedVersionId,
        savedColumns,
        directWriteMicros);
  }

  void restore(CheckpointHeader.Source saved) {
    newestRow.eventTimeMicros = saved.newestEventTimeMicros();
    activity.addAll(saved.activity());
    directWriteMicros = saved.directWriteMicros();
    versionId = saved.versionId() == 0 ? getId() : saved.versionId();
    stagedVersionId = saved.stagedVersionId();
    saved.columns().forEach(column -> columns.put(column.id(), column.state()));
  }

  void recordProgress(long timeMicros, long maxLagMicros) {
    Interval last = activity.isEmpty() ? null : activity.getLast();
    if (last == null || timeMicros - last.endMicros() > maxLagMicros) {
      activity.add(new Interval(timeMicros, timeMicros));
    } else if (timeMicros > last.endMicros()) {
      activity.set(activity.size() - 1, new Interval(last.startMicros(), timeMicros));
    }
  }
}
