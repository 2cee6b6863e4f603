package dev.genlock.ingest.file;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.RowWriter;
import org.duckdb.DuckDBReadableVector;

/** The value of the current row in one of DuckDB's column vectors, which may be null. */
public final class VectorCursor {
  private final DuckDatabase.ChunkRow row;
  private final int vectorIndex;
  private final ValueType type;

  VectorCursor(DuckDatabase.ChunkRow row, int vectorIndex, ValueType type) {
    this.row = row;
    this.vectorIndex = vectorIndex;
    this.type = type;
  }

  /** Sets {@code column}, which is still null and has the field's type, without boxing. */
  public void copyValue(RowWriter writer, int column) {
    DuckDBReadableVector vector = row.vectors[vectorIndex];
    long rowIndex = row.rowIndex;
    if (vector.isNull(rowIndex)) {
      return;
    }
    switch (type) {
      case BOOL -> writer.setBoolean(column, vector.getBoolean(rowIndex));
      case INT32 -> writer.setInt(column, vector.getInt(rowIndex));
      case INT64 -> writer.setLong(column, vector.getLong(rowIndex));
      case FLOAT32 -> writer.setFloat(column, vector.getFloat(rowIndex));
      case FLOAT64 -> writer.setDouble(column, vector.getDouble(rowIndex));
      default -> writer.setString(column, vector.getString(rowIndex));
    }
  }
}
