package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.store.table.RowTable;
import java.util.ArrayList;
import java.util.List;

/** The rows of one generation in one shard. Only {@link ShardState} changes a table. */
public abstract sealed class ShardTable {
  private final int id;
  private final RowTable rows;

  private ShardTable(int id, RowTable rows) {
    this.id = id;
    this.rows = rows;
  }

  public final int getId() {
    return id;
  }

  public final RowTable getRows() {
    return rows;
  }

  /**
   * A source generation's newest rows, and the progress of its writers. Read loops never read its
   * rows.
   */
  public static final class Source extends ShardTable {
    private static final int MAX_ACTIVITY_INTERVALS = 16;

    final List<View> views = new ArrayList<>();
    final List<Interval> activity = new ArrayList<>();
    long newestEventTimeMicros = Long.MIN_VALUE;
    private byte[] newestKey = new byte[0];
    private long newestKeyMicros = Long.MIN_VALUE;

    Source(int id, RowTable rows) {
      super(id, rows);
    }

    /** Returns the views that each write must compute. */
    public List<View> getViews() {
      return views;
    }

    public List<Interval> getActivity() {
      return activity;
    }

    /** Returns the newest event time of a row that was not a delete. */
    public long getNewestEventTimeMicros() {
      return newestEventTimeMicros;
    }

    /** Returns the key of the newest such row that this replica has stored, or an empty array. */
    public byte[] getNewestKey() {
      return newestKey.clone();
    }

    /** Records the row on which {@code rows} is positioned. */
    void recordRow(RowBlockReader rows) {
      byte[] bytes = rows.getBuffer();
      long eventMicros = RowHeader.getEventTimeMicros(bytes, rows.getRowOffset());
      if (eventMicros > newestKeyMicros && !RowHeader.isTombstone(bytes, rows.getRowOffset())) {
        newestKeyMicros = eventMicros;
        newestEventTimeMicros = Math.max(newestEventTimeMicros, eventMicros);
        if (newestKey.length != rows.getKeyLength()) {
          newestKey = new byte[rows.getKeyLength()];
        }
        System.arraycopy(bytes, rows.getKeyOffset(), newestKey, 0, newestKey.length);
      }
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

    View(int id, int sourceId, RowTable rows) {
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
