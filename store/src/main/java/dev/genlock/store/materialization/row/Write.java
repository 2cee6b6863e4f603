package dev.genlock.store.materialization.row;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.generation.TransformPlan;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Source rows on their way into a shard's log, from a client or from background work. */
public final class Write {
  public final byte[] rows;
  public final Kind kind;

  /** The correction's epoch for CORRECTION, and the data version's table id for SNAPSHOT. */
  final long argument;

  public final IntFunction<@Nullable TransformPlan> plans;
  public final long arrivalNanos;
  final Callback callback;

  /** The indexes of the rows that lost to a stored row, a floor or an erasure. */
  final BitSet supersededRows = new BitSet(0);

  /** The indexes of the merged rows that lost to a row with equal times, only by their bytes. */
  final BitSet tiedRows = new BitSet(0);

  /** The indexes of the {@link dev.genlock.core.row.ContestedRows}. */
  final BitSet contestedRows = new BitSet(0);

  /** Why a row was left out, or null. The write then fails, once its other rows are saved. */
  @Nullable GenlockException refusal;

  /** The offset and the index of the first row that is in no entry yet. */
  public int offset;

  int rowIndex;

  /** The session whose token must still be the newest when the rows enter an entry. */
  public ClientRequest.@Nullable Writer session;

  /** Whether the rows of a MERGE are those of a load, and not of a stream. */
  public boolean isMergeLoad;

  /** Where the rows go. */
  public enum Kind {
    /** To every data version that accepts their time. A newer event time proves progress. */
    PUSH,
    /** Likewise, without proving progress. */
    MERGE,
    /** Likewise, and to the served version whatever its as-of time. */
    CORRECTION,
    /** To the staged version, as the content of its load. */
    SNAPSHOT,
    /** To the served version, whatever its floor. */
    RESTORE,
    /** Unchanged, to the version whose table id each row has. */
    COPY,
    /** Likewise, but also if they have expired, so that a new shard equals the old ones. */
    IMPORT,
    /** Nowhere: only their derived columns are used. */
    BACKFILL
  }

  /** Receives the outcome, once. */
  public interface Callback {
    /**
     * {@code failure} is null if the rows are saved. The bitmap is that of {@link
     * ClientReply.Written}.
     */
    void onDone(BitSet supersededRows, @Nullable GenlockException failure);
  }

  /** {@code plans} gives the current plan for the table id of a row, or null to skip the row. */
  public Write(
      byte[] rows,
      Kind kind,
      long argument,
      IntFunction<@Nullable TransformPlan> plans,
      long arrivalNanos,
      Callback callback) {
    this.rows = rows;
    this.kind = kind;
    this.argument = argument;
    this.plans = plans;
    this.arrivalNanos = arrivalNanos;
    this.callback = callback;
  }

  /** Creates the write of a client's valid request. */
  public static Write create(
      ClientRequest.Write request, GenerationIndex generations, long nowNanos, Callback callback) {
    Kind kind =
        switch (request.kind()) {
          case PUSH -> Kind.PUSH;
          case LOAD, SESSION -> Kind.MERGE;
          case OVERWRITE -> Kind.CORRECTION;
          case REPLACE -> Kind.SNAPSHOT;
          case RESTORE -> Kind.RESTORE;
        };
    long argument =
        kind == Kind.SNAPSHOT
            ? Objects.requireNonNull(request.writer()).token()
            : request.correctionEpoch();
    // A backup has the rows of the older generations too.
    IntFunction<@Nullable TransformPlan> plans =
        kind == Kind.RESTORE ? generations::findPlanWithoutProjections : generations::findPlan;
    Write write = new Write(request.rows(), kind, argument, plans, nowNanos, callback);
    write.session = kind == Kind.SNAPSHOT ? null : request.writer();
    write.isMergeLoad = request.kind() == ClientRequest.WriteKind.LOAD;
    return write;
  }

  /** Creates a write of rows whose table ids are those of data versions. */
  public static Write createCopy(
      byte[] rows, Kind kind, GenerationIndex generations, long nowNanos, Callback callback) {
    return new Write(rows, kind, 0, generations::findCopyPlan, nowNanos, callback);
  }

  /** Returns whether the table ids of its rows are those of data versions. */
  boolean isCopy() {
    return kind == Kind.COPY || kind == Kind.IMPORT;
  }

  public boolean isLoadOrRestore() {
    return isMergeLoad || kind == Kind.SNAPSHOT || kind == Kind.RESTORE;
  }

  public RowBlockReader readRemainingRows() {
    return new RowBlockReader(rows, offset, rows.length - offset);
  }

  /** Returns the sources of the remaining rows that need a worker. */
  public List<Integer> listCostlySourceIds() {
    Set<Integer> sourceIds = new TreeSet<>();
    int previousTableId = -1;
    TransformPlan plan = null;
    for (RowBlockReader row = readRemainingRows(); row.next(); previousTableId = row.getTableId()) {
      if (row.getTableId() != previousTableId) {
        plan = plans.apply(row.getTableId());
      }
      if (plan != null && row.getRowLength() > plan.maxInlineRowLength()) {
        sourceIds.add(plan.getSourceId());
      }
    }
    return List.copyOf(sourceIds);
  }

  /** Returns the first of {@link #listCostlySourceIds}, or 0. */
  public int findCostlySourceId() {
    List<Integer> sourceIds = listCostlySourceIds();
    return sourceIds.isEmpty() ? 0 : sourceIds.getFirst();
  }

  public void complete(@Nullable GenlockException failure) {
    tiedRows.stream().forEach(index -> supersededRows.set(rowIndex + index));
    contestedRows.stream().forEach(index -> supersededRows.set(2 * rowIndex + index));
    callback.onDone(supersededRows, failure == null ? refusal : failure);
  }
}
