package dev.genlock.harness.workload;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;

/** Appends the oracle's rows of one source or view generation to row blocks. Not thread-safe. */
public final class RowEncoder {
  private final WorkloadView view;
  private final int generation;
  private final int tableId;
  private final RowWriter writer;

  /** Creates an encoder; {@code generation} is {@link Oracle#SOURCE} for source rows. */
  public RowEncoder(WorkloadView view, int generation, int tableId) {
    this.view = view;
    this.generation = generation;
    this.tableId = tableId;
    writer =
        new RowWriter(
            generation == Oracle.SOURCE
                ? RowLayout.of(view.createSourceDefinition())
                : RowLayout.of(view.createViewDefinition(generation)));
  }

  public void appendRow(RowBlockWriter block, long key, long eventTimeMicros) {
    int length = Oracle.writeRow(writer, view, generation, key, eventTimeMicros);
    block.append(tableId, KeyCodec.encodeInt64(key), 0, Long.BYTES, writer.getBuffer(), 0, length);
  }
}
