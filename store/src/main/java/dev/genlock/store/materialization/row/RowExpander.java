package dev.genlock.store.materialization.row;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.DerivedColumnWriter;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowProjector;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.materialization.generation.TransformPlan;
import dev.genlock.transform.StoredColumn;
import dev.genlock.transform.TransformEvaluator;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the projections and derived columns of source rows. The result depends on the input
 * alone, so any thread may do this before the rows are compared with the stored ones. Not
 * thread-safe.
 *
 * <p>The output is a row block. For each input row it has the row's own record, then that of each
 * projection. If these would exceed their limit, the columns of the newest views become errors, so
 * that a view cannot make a legal row unwritable or take the space of an older view.
 */
public final class RowExpander {
  /** The limit on all records that follow from one source row, which must share a log entry. */
  static final int MAX_EXPANDED_ROW_BYTES = DerivedColumns.MAX_RECORD_SIZE;

  private static final int PROJECTION_BIT = 1 << 29;

  /** An evaluator's buffer keeps the size of its largest row. */
  private static final int MAX_RETAINED_ROW_BYTES = 16 << 10;

  private final LongSupplier clock;
  private final int rowsPerClockRead;
  private final LongObjectMap<TransformEvaluator> evaluators = new LongObjectHashMap<>();
  private final DerivedColumnWriter record = new DerivedColumnWriter();
  private final LongObjectMap<RowProjector> projectors = new LongObjectHashMap<>();

  private record SourceColumn(int sourceId, long columnId) {}

  public RowExpander(LongSupplier clock, int rowsPerClockRead) {
    this.clock = clock;
    this.rowsPerClockRead = rowsPerClockRead;
  }

  static boolean isProjection(int recordId) {
    return (recordId & PROJECTION_BIT) != 0;
  }

  /** Returns the id of the projected source, or else the table id of the input row. */
  static int getTableId(int recordId) {
    return recordId & ~PROJECTION_BIT;
  }

  /** Forgets the evaluators, some of whose generations may have ended. */
  public void clear() {
    evaluators.clear();
    projectors.clear();
  }

  /**
   * Expands rows of {@code block} from {@code offset}, at least one, until {@code budget} is spent.
   * A row without a plan gives only an empty record, so that the output still counts it.
   *
   * @return the offset of the first row that was not expanded
   * @throws GenlockException if a row exceeds the limit without the values of the columns that may
   *     fail, or its evaluation fails
   */
  public int expandRows(
      byte[] block,
      int offset,
      IntFunction<@Nullable TransformPlan> plans,
      WorkBudget budget,
      RowBlockWriter output) {
    RowBlockReader rows = new RowBlockReader(block, offset, block.length - offset);
    for (int rowCount = 1; rows.next(); rowCount++) {
      int startSize = output.size();
      TransformPlan plan = plans.apply(rows.getTableId());
      if (plan == null) {
        output.append(rows.getTableId(), rows, block, 0, 0);
      } else {
        expandOrFailColumns(rows, plan, output);
      }
      budget.spend(
          rows.getKeyLength() + rows.getRowLength() + RowBlockWriter.ENTRY_HEADER_SIZE,
          output.size() - startSize);
      if (rowCount % rowsPerClockRead == 0) {
        budget.checkTime(clock.getAsLong());
      }
      if (budget.isExhausted()) {
        break;
      }
    }
    return rows.getEndOffset();
  }

  /** Appends the row and its projections as {@link #expandRows} does, but computes no column. */
  void projectRow(RowBlockReader row, TransformPlan plan, RowBlockWriter output) {
    output.append(row.getTableId(), row);
    byte[] block = row.getBuffer();

    for (TransformPlan.Target older : plan.targets().subList(1, plan.targets().size())) {
      RowProjector projector = getProjector(plan.targets().getFirst(), older);
      int length = projector.apply(block, row.getRowOffset(), row.getRowLength());
      output.append(older.sourceId() | PROJECTION_BIT, row, projector.getOutput(), 0, length);
    }
  }

  private void expandOrFailColumns(RowBlockReader row, TransformPlan plan, RowBlockWriter output) {
    int size = output.size();
    int rowCount = output.getRowCount();
    try {
      expandRow(row, plan, Set.of(), output);
    } catch (GenlockException e) {
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      output.truncate(size, rowCount);
      expandRow(row, plan, selectFailedColumns(row, plan), output);
    }
  }

  /** Gives the space of one row's records to the columns in the order of their oldest views. */
  private Set<SourceColumn> selectFailedColumns(RowBlockReader row, TransformPlan plan) {
    record Candidate(SourceColumn column, int viewId, int valueBytes) {}
    List<Candidate> candidates = new ArrayList<>();
    long freeBytes = MAX_EXPANDED_ROW_BYTES;
    RowBlockWriter projections = new RowBlockWriter();
    projectRow(row, plan, projections);
    RowBlockReader projection = projections.createReader();
    for (TransformPlan.Target target : plan.targets()) {
      projection.next();
      byte[] bytes = projection.getBuffer();
      int offset = projection.getRowOffset();
      int valueLength = RowTrailer.getValueLength(bytes, offset, projection.getRowLength());
      freeBytes -=
          RowBlockWriter.ENTRY_HEADER_SIZE
              + row.getKeyLength()
              + valueLength
              + RowTrailer.MAX_SIZE
              + Integer.BYTES
              + (long) DerivedColumns.SHORT_HEADER_SIZE * target.columns().size();
      for (StoredColumn column : target.columns()) {
        Integer viewId = target.firstViewIds().get(column.getId());
        if (viewId != null && !RowHeader.isTombstone(bytes, offset)) {
          record.begin(bytes, offset, projection.getRowLength());
          int emptyLength = record.finish() + DerivedColumns.SHORT_HEADER_SIZE + Integer.BYTES;
          computeColumn(column, bytes, offset, valueLength);
          candidates.add(
              new Candidate(
                  new SourceColumn(target.sourceId(), column.getId()),
                  viewId,
                  record.finish() - emptyLength));
        }
      }
    }
    candidates.sort(Comparator.comparingInt(Candidate::viewId));
    Set<SourceColumn> failedColumns = new HashSet<>();
    for (Candidate candidate : candidates) {
      if (candidate.valueBytes <= freeBytes) {
        freeBytes -= candidate.valueBytes;
      } else {
        failedColumns.add(candidate.column);
      }
    }
    return failedColumns;
  }

  private void expandRow(
      RowBlockReader row,
      TransformPlan plan,
      Set<SourceColumn> failedColumns,
      RowBlockWriter output) {
    int maxSize = output.size() + MAX_EXPANDED_ROW_BYTES;
    byte[] block = row.getBuffer();

    TransformPlan.Target own = plan.targets().getFirst();
    try {
      appendRecord(
          row.getTableId(),
          own,
          row,
          block,
          row.getRowOffset(),
          row.getRowLength(),
          failedColumns,
          output);
      for (int i = 1; i < plan.targets().size(); i++) {
        TransformPlan.Target older = plan.targets().get(i);
        RowProjector projector = getProjector(own, older);
        int length = projector.apply(block, row.getRowOffset(), row.getRowLength());
        appendRecord(
            older.sourceId() | PROJECTION_BIT,
            older,
            row,
            projector.getOutput(),
            0,
            length,
            failedColumns,
            output);
        checkSize(own, maxSize, output);
      }
    } catch (GenlockException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new GenlockException(
          ErrorCode.INTERNAL,
          "a transform of source " + own.definition().name() + " failed: " + e,
          e);
    }
  }

  /** Appends the row with exactly the target's columns. Those that it has are not recomputed. */
  void appendRecord(
      int recordId,
      TransformPlan.Target target,
      RowBlockReader key,
      byte[] row,
      int offset,
      int length,
      RowBlockWriter output) {
    appendRecord(recordId, target, key, row, offset, length, Set.of(), output);
  }

  private void appendRecord(
      int recordId,
      TransformPlan.Target target,
      RowBlockReader key,
      byte[] row,
      int offset,
      int length,
      Set<SourceColumn> failedColumns,
      RowBlockWriter output) {
    if (RowHeader.isTombstone(row, offset)
        || (target.columns().isEmpty() && !DerivedColumns.isPresent(row, offset))) {
      output.append(recordId, key, row, offset, length);
      return;
    }
    record.begin(row, offset, length);
    int start = DerivedColumns.getStart(row, offset, length);
    int end = DerivedColumns.getEnd(offset, length);
    for (int i = 0; i < target.columns().size(); i++) {
      StoredColumn column = target.columns().get(i);
      int position = DerivedColumns.findColumnFrom(row, start, end, column.getId());
      if (!failedColumns.isEmpty()
          && failedColumns.contains(new SourceColumn(target.sourceId(), column.getId()))) {
        record.addError(column.getId());
      } else if (position >= 0) {
        record.copyColumn(row, position);
        start = position;
      } else {
        computeColumn(column, row, offset, RowTrailer.getValueLength(row, offset, length));
      }
    }
    int recordLength = record.finish();
    output.append(recordId, key, record.getBuffer(), 0, recordLength);
  }

  private void computeColumn(StoredColumn column, byte[] row, int offset, int length) {
    TransformEvaluator evaluator = evaluators.get(column.getId());
    if (evaluator == null) {
      evaluator = column.createEvaluator();
      evaluators.put(column.getId(), evaluator);
    }
    if (evaluator.apply(row, offset, length) > MAX_RETAINED_ROW_BYTES) {
      evaluators.remove(column.getId());
    }
    record.addColumn(column.getId(), column.getLayout(), evaluator.getOutput(), 0);
  }

  private static void checkSize(TransformPlan.Target target, int maxSize, RowBlockWriter output) {
    if (output.size() > maxSize) {
      throw GenlockException.limitExceeded(
          "one row of source %s and the records of its older generations exceed %d bytes together"
              .formatted(target.definition().name(), MAX_EXPANDED_ROW_BYTES));
    }
  }

  private RowProjector getProjector(TransformPlan.Target from, TransformPlan.Target to) {
    long pair = (long) from.sourceId() << Integer.SIZE | to.sourceId();
    RowProjector projector = projectors.get(pair);
    if (projector == null) {
      projector = new RowProjector(from.definition(), to.definition());
      projectors.put(pair, projector);
    }
    return projector;
  }
}
