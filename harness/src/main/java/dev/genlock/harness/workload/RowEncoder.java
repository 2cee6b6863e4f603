package dev.genlock.harness.workload;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import java.util.function.LongFunction;

/** Appends the oracle's rows of one source or view generation to row blocks. Not thread-safe. */
public final class RowEncoder {
  private final WorkloadView view;
  private final int generation;
  private final int tableId;
  private final RowWriter writer;
  private final LongFunction<byte[]> encodeKey;

  /**
   * Creates an encoder; {@code generation} is {@link Oracle#SOURCE} for source rows. The keys of a
   * view's rows are plain numbers.
   */
  public RowEncoder(WorkloadView view, int generation, int tableId) {
    this.view = view;
    this.generation = generation;
    this.tableId = tableId;
    encodeKey =
        generation == Oracle.SOURCE ? view.getEntity().createKeyEncoder() : KeyCodec::encodeInt64;
    writer =
        new RowWriter(
            generation == Oracle.SOURCE
                ? RowLayout.of(view.createSourceDefinition())
                : RowLayout.of(view.createViewDefinition(generation)));
  }

  public void appendRow(RowBlockWriter block, long key, long eventTimeMicros) {
    int length = Oracle.writeRow(writer, view, generation, key, eventTimeMicros);
    byte[] encodedKey = encodeKey.apply(key);
    block.append(tableId, encodedKey, 0, encodedKey.length, writer.getBuffer(), 0, length);
  }
}
