package dev.genlock.aggregate;

import static dev.genlock.transform.AggregateInputs.NONE;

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

  private final int tag;
  private final int usedSlotBytes;

  /** By feature. */
  private final FeatureInput[] featureInputs;

  /** Null if the inputs are read from the given row itself. */
  private final @Nullable ViewProjector projector;

  private final long[] scratch = SCRATCH.get();
  private byte[] row = new byte[0];
  private int offset;

  private EventInputs(
      ViewAggregator view, RowLayout layout, int[] columns, @Nullable ViewProjector projector) {
    tag = layout.getTag();
    usedSlotBytes =
        projector == null
            ? layout.getSlotOffset(Arrays.stream(columns).max().orElseThrow() + 1)
            : EventRows.ALL_BYTES;
    this.projector = projector;
    featureInputs = new FeatureInput[view.getOutputLayout().getColumnCount()];
    for (int feature = 0; feature < featureInputs.length; feature++) {
      int expression = view.inputs.getExpressionIndex(feature);
      int filter = view.inputs.getFilterIndex(feature);
      featureInputs[feature] =
          new FeatureInput(
              layout,
              expression == NONE ? NONE : columns[expression],
              filter == NONE ? NONE : columns[filter],
              view.inputs.hasOneZero(feature));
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
      return RowHeader.getTag(buffer, offset) == tag;
    }
    while (true) {
      int length =
          projector.project(buffer, event.getRowOffset(), event.getRowLength(), row, 0, scratch);
      if (length != ViewProjector.OUTPUT_FULL) {
        return length != ViewProjector.UNREADABLE_ROW;
      }
      row = growRows(row);
    }
  }

  /**
   * Makes the events of {@code block} in the range of indexes the rows of its {@link InputBatch},
   * or returns false if one lacks a derived column.
   */
  boolean trySelectRange(EventBlock block, int start, int end) {
    if (projector != null) {
      return tryProjectRange(projector, block, start, end);
    }
    byte[] rows = block.bytes;
    int[] eventOffsets = block.rowOffsets;
    int[] rowOffsets = block.inputs.rowOffsets;
    int tagDifference = 0;
    for (int index = start; index < end; index++) {
      rowOffsets[index] = eventOffsets[index];
      tagDifference |= RowHeader.getTag(rows, eventOffsets[index]) ^ tag;
    }
    block.inputs.rows = rows;
    return tagDifference == 0;
  }

  private boolean tryProjectRange(
      ViewProjector rowProjector, EventBlock block, int start, int end) {
    InputBatch batch = block.inputs;
    int position = 0;
    for (int index = start; index < end; ) {
      int length =
          rowProjector.project(
              block.bytes,
              block.rowOffsets[index],
              block.rowLengths[index],
              batch.projectedRows,
              position,
              scratch);
      if (length == ViewProjector.UNREADABLE_ROW) {
        return false;
      } else if (length == ViewProjector.OUTPUT_FULL) {
        batch.projectedRows = growRows(batch.projectedRows);
      } else {
        batch.rowOffsets[index++] = position;
        position += length;
      }
    }
    batch.rows = batch.projectedRows;
    return true;
  }

  private static byte[] growRows(byte[] rows) {
    return Arrays.copyOf(rows, 2 * rows.length + 64);
  }

  /** Returns the length of a stored row's prefix that holds the slots of all inputs. */
  int getUsedSlotBytes() {
    return usedSlotBytes;
  }

  FeatureInput getFeatureInput(int featureIndex) {
    return featureInputs[featureIndex];
  }

  /** Gives {@code event} the input of the feature at {@code featureIndex}, but not its identity. */
  public Event fillInput(int featureIndex, Event event) {
    return featureInputs[featureIndex].fillEvent(row, offset, event);
  }
}
