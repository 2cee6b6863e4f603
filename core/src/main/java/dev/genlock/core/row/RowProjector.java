package dev.genlock.core.row;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.GenlockException;

/** Converts source rows to an exact projection of their source generation. Not thread-safe. */
public final class RowProjector {
  private final RowLayout fromLayout;
  private final RowWriter writer;
  private final int[] fromColumns;
  private byte[] output = {};

  /** Requires {@code toSource.isExactProjectionOf(fromSource)}. */
  public RowProjector(SourceDefinition fromSource, SourceDefinition toSource) {
    if (!toSource.isExactProjectionOf(fromSource)) {
      throw GenlockException.invalidArgument(
          "toSource " + toSource.name() + " is not an exact projection of fromSource");
    }
    fromLayout = RowLayout.of(fromSource);
    writer = new RowWriter(RowLayout.of(toSource));
    fromColumns = toSource.findColumnIndexesIn(fromSource);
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

  private int copyValues(byte[] row, int offset) {
    long eventTimeMicros = RowHeader.getEventTimeMicros(row, offset);
    long createdTimeMicros = RowHeader.getCreatedTimeMicros(row, offset);
    if (RowHeader.isTombstone(row, offset)) {
      return writer.writeTombstone(eventTimeMicros, createdTimeMicros);
    }
    writer.begin(eventTimeMicros, createdTimeMicros);
    for (int column = 0; column < fromColumns.length; column++) {
      writer.copyColumn(column, fromLayout, row, offset, fromColumns[column]);
    }
    return writer.finish();
  }

  /** Returns the array that holds the last result at offset 0. {@link #apply} may replace it. */
  public byte[] getOutput() {
    return output;
  }
}
