package dev.genlock.aggregate;

import static dev.genlock.transform.AggregateInputs.NONE;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.transform.AggregateInputs;
import dev.genlock.transform.ViewProjector;
import dev.genlock.transform.ViewTransform;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives the features of an aggregate view their inputs from one event at a time. Not thread-safe.
 */
public final class EventInputs {
  private static final ThreadLocal<long[]> SCRATCH =
      ThreadLocal.withInitial(ViewProjector::createScratch);

  private final RowLayout layout;

  /** By feature: the column of {@link #layout}, or {@code NONE}. */
  private final int[] expressionColumns;

  private final int[] filterColumns;

  /** By feature: what is added to a float. 0.0 turns -0.0 into 0.0, and -0.0 changes nothing. */
  private final double[] zeros;

  /** Null if the inputs are read from the given row itself. */
  private final @Nullable ViewProjector projector;

  private final long[] scratch = SCRATCH.get();
  private byte[] row = new byte[0];
  private int offset;

  private EventInputs(
      ViewAggregator view, RowLayout layout, int[] columns, @Nullable ViewProjector projector) {
    this.layout = layout;
    this.projector = projector;
    int featureCount = view.getOutputLayout().getColumnCount();
    expressionColumns = new int[featureCount];
    filterColumns = new int[featureCount];
    zeros = new double[featureCount];
    for (int feature = 0; feature < featureCount; feature++) {
      int expression = view.inputs.getExpressionIndex(feature);
      int filter = view.inputs.getFilterIndex(feature);
      zeros[feature] = view.inputs.hasOneZero(feature) ? 0.0 : -0.0;
      expressionColumns[feature] = expression == NONE ? NONE : columns[expression];
      filterColumns[feature] = filter == NONE ? NONE : columns[filter];
    }
  }

  /** Returns the inputs for {@link #setInputRow}. */
  public static EventInputs createForInputRows(ViewAggregator view) {
    RowLayout layout = view.getInputTransform().getOutputLayout();
    int[] columns = new int[layout.getColumnCount()];
    Arrays.setAll(columns, input -> input);
    return new EventInputs(view, layout, columns, null);
  }

  /** Returns the inputs of {@code features} for {@link #trySelect}, for the calling thread. */
  static EventInputs createForStoredRows(ViewAggregator view, BitSet features) {
    ViewTransform transform = view.getInputTransform();
    AggregateInputs inputs = view.inputs;
    BitSet selected = inputs.selectInputs(features);
    int[] columns = new int[transform.getOutputLayout().getColumnCount()];
    if (selected.stream().allMatch(input -> inputs.findCopiedColumn(input) != NONE)) {
      selected.stream().forEach(input -> columns[input] = inputs.findCopiedColumn(input));
      return new EventInputs(view, transform.getSourceLayout(), columns, null);
    }
    selected.stream().forEach(input -> columns[input] = selected.get(0, input).cardinality());
    return new EventInputs(
        view,
        transform.getOutputLayout().selectColumns(selected),
        columns,
        transform.createProjector(features));
  }

  /**
   * Selects the event for which an evaluator of the view's input transform gave {@code inputRow}.
   */
  public void setInputRow(byte[] inputRow, int inputOffset) {
    row = inputRow;
    offset = inputOffset;
  }

  /** Selects {@code event}, or returns false if it lacks a derived column. */
  boolean trySelect(EventRows.Row event) {
    byte[] buffer = event.getBuffer();
    if (projector == null) {
      row = buffer;
      offset = event.getRowOffset();
      return RowHeader.getTag(buffer, offset) == layout.getTag();
    }
    while (true) {
      int length =
          projector.project(buffer, event.getRowOffset(), event.getRowLength(), row, 0, scratch);
      if (length != ViewProjector.OUTPUT_FULL) {
        return length != ViewProjector.UNREADABLE_ROW;
      }
      row = new byte[2 * row.length + 64];
    }
  }

  /** Gives {@code event} the input of the feature at {@code featureIndex}, but not its identity. */
  public Event fillInput(int featureIndex, Event event) {
    int filter = filterColumns[featureIndex];
    if (filter != NONE) {
      if (layout.isNull(row, offset, filter)) {
        return fillMissingInput(filter, event);
      } else if (!layout.getBoolean(row, offset, filter)) {
        return event.setSkipped();
      }
    }
    int column = expressionColumns[featureIndex];
    if (column == NONE) {
      return event.setLong(0);
    } else if (layout.isNull(row, offset, column)) {
      return fillMissingInput(column, event);
    }
    ValueType type = layout.getType(column);
    return switch (type) {
      case FLOAT64 -> event.setDouble(layout.getDouble(row, offset, column) + zeros[featureIndex]);
      case INT64, TIMESTAMP -> event.setLong(layout.getLong(row, offset, column));
      case FLOAT32 -> event.setDouble(layout.getFloat(row, offset, column) + zeros[featureIndex]);
      case INT32 -> event.setLong(layout.getInt(row, offset, column));
      case BOOL -> event.setLong(layout.getBoolean(row, offset, column) ? 1 : 0);
      default ->
          event.setBytes(
              row,
              layout.getVariableOffset(row, offset, column),
              layout.getVariableLength(row, offset, column));
    };
  }

  private Event fillMissingInput(int column, Event event) {
    return layout.isError(row, offset, column) ? event.setFailed() : event.setSkipped();
  }
}
