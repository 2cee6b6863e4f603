package dev.genlock.store.state;

import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.ViewTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one generation in one shard: those of the served data version, and those of a staged
 * one. Only {@link ShardState} changes a table.
 */
public abstract sealed class ShardTable {
  private final int id;
  SourceTable rows;
  @Nullable SourceTable stagedRows;

  private ShardTable(int id, SourceTable rows) {
    this.id = id;
    this.rows = rows;
  }

  public final int getId() {
    return id;
  }

  public final Table getRows() {
    return rows;
  }

  /** Returns the rows of the staged data version, or null while it has none. */
  public final @Nullable Table findStagedRows() {
    return stagedRows;
  }

  public final long getStagedRowCount() {
    return stagedRows == null ? 0 : stagedRows.getRowCount();
  }

  /**
   * A source generation's newest rows, and the progress of its writers. Read loops never read its
   * rows.
   */
  public static final class Source extends ShardTable {
    private static final int MAX_ACTIVITY_INTERVALS = 16;

    final List<View> views = new ArrayList<>();
    final List<Interval> activity = new ArrayList<>();
    NewestRow newestRow = new NewestRow();
    NewestRow newestStagedRow = new NewestRow();
    int versionId;
    int stagedVersionId;

    Source(int id, SourceTable rows) {
      super(id, rows);
      versionId = id;
    }

    /** Returns the table id of the served data version. */
    public int getVersionId() {
      return versionId;
    }

    /** Returns the table id of the staged data version, or 0. */
    public int getStagedVersionId() {
      return stagedVersionId;
    }

    /** Returns the views that each write must compute. */
    public List<View> getViews() {
      return views;
    }

    public List<Interval> getActivity() {
      return activity;
    }

    /** Returns the newest event time of a served row that was no delete or correction. */
    public long getNewestEventTimeMicros() {
      return newestRow.eventTimeMicros;
    }

    /** Returns the key of the newest such row that this replica has stored, or an empty array. */
    public byte[] getNewestKey() {
      return newestRow.key.clone();
    }

    CheckpointHeader.Source toHeader() {
      return new CheckpointHeader.Source(
          getId(), newestRow.eventTimeMicros, List.copyOf(activity), versionId, stagedVersionId);
    }

    void restore(CheckpointHeader.Source saved) {
      newestRow.eventTimeMicros = saved.newestEventTimeMicros();
      activity.addAll(saved.activity());
      versionId = saved.versionId() == 0 ? getId() : saved.versionId();
      stagedVersionId = saved.stagedVersionId();
    }

    void recordProgress(long timeMicros, long maxLagMicros) {
      Interval last = activity.isEmpty() ? null : activity.getLast();
      if (last == null || timeMicros - last.endMicros() > maxLagMicros) {
        activity.add(new Interval(timeMicros, timeMicros));
        if (activity.size() > MAX_ACTIVITY_INTERVALS) {
          activity.removeFirst();
        }
      } else if (timeMicros > last.endMicros()) {
        activity.set(activity.size() - 1, new Interval(last.startMicros(), timeMicros));
      }
    }
  }

  /** A view generation. It has been maintained without interruption since its creation. */
  public static final class View extends ShardTable {
    private final int sourceId;
    long backfillEpoch;
    volatile long completedEpoch;

    View(int id, int sourceId, ViewTable rows) {
      super(id, rows);
      this.sourceId = sourceId;
    }

    public int getSourceId() {
      return sourceId;
    }

    /** Returns the epoch of the newest backfill that started. */
    public long getBackfillEpoch() {
      return backfillEpoch;
    }

    /** Returns the epoch of the newest backfill that ended, or 0. Thread-safe. */
    public long getCompletedEpoch() {
      return completedEpoch;
    }
  }
}
