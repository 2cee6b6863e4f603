package dev.genlock.core.row;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.Arrays;
import java.util.BitSet;

/** Converts source rows to an exact projection of their source generation. Not thread-safe. */
public final class RowProjector {
  private final RowLayout fromLayout;
  private final RowWriter writer;
  private final int[] fromColumns;
  private byte[] output = {};

  /** Requires {@code toSource.isExactProjectionOf(fromSource)}. */
  public RowProjector(SourceDefinition fromSource, SourceDefinition toSource) {
    this(
        RowLayout.of(fromSource), RowLayout.of(toSource), toSource.findColumnIndexesIn(fromSource));
    if (!toSource.isExactProjectionOf(fromSource)) {
      throw GenlockException.invalidArgument(
          "toSource " + toSource.name() + " is not an exact projection of fromSource");
    }
  }

  /** A column is null if its element of {@code fromColumns} is negative. */
  private RowProjector(RowLayout fromLayout, RowLayout toLayout, int[] fromColumns) {
    this.fromLayout = fromLayout;
    this.fromColumns = fromColumns;
    writer = new RowWriter(toLayout);
  }

  /**
   * Projects a valid row, with its origin and trailer but without derived columns, and returns the
   * size of the result in {@link #getOutput}.
   */
  public int apply(byte[] row, int offset, int length) {
    int size = copyValues(row, offset);
    output = writer.getBuffer();
    if (StreamOrigin.isPresent(row, offset)) {
      output = StreamOrigin.copyOrigin(row, offset, length, output, size);
      size = output.length;
    }
    if (RowTrailer.isPresent(row, offset)) {
      output = RowTrailer.copyTrailer(row, offset, length, output, size);
      size = output.length;
    }
    return size;
  }

  /** Returns a copy of a row in which {@code columns} are null, without derived columns. */
  public static byte[] clearColumns(
      RowLayout layout, byte[] row, int offset, int length, BitSet columns) {
    int[] fromColumns = new int[layout.getColumnCount()];
    Arrays.setAll(fromColumns, column -> columns.get(column) ? -1 : column);
    RowProjector projector = new RowProjector(layout, layout, fromColumns);
    int size = projector.apply(row, offset, length);
    return Arrays.copyOf(projector.getOutput(), size);
  }

  private int copyValues(byte[] row, int offset) {
    long eventTimeMicros = RowHeader.getEventTimeMicros(row, offset);
    long createdTimeMicros = RowHeader.getCreatedTimeMicros(row, offset);
    if (RowHeader.isTombstone(row, offset)) {
      return writer.writeTombstone(eventTimeMicros, createdTimeMicros);
    }
    writer.begin(eventTimeMicros, createdTimeMicros);
    for (int column = 0; column < fromColumns.length; column++) {
      if (fromColumns[column] >= 0) {
        writer.copyColumn(column, fromLayout, row, offset, fromColumns[column]);
      }
    }
    return writer.finish();
  }

  /** Returns the array that holds the last result at offset 0. {@link #apply} may replace it. */
  public byte[] getOutput() {
    return output;
  }
}
