package dev.genlock.store.node;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.table.Table;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Runs the sampling of one status request. A mass promotion asks for hundreds of tables, so they
 * are sampled in short tasks, between which the shard loop commits writes.
 */
final class SamplingTasks {
  private static final int MAX_SAMPLE_ROW_COUNT = 512;
  private static final long MAX_SAMPLE_BYTES = 8 << 20;
  private static final int ROWS_PER_TASK = 1024;
  private static final int BYTES_PER_TASK = 1 << 20;

  private final EventLoop loop;
  private final ArrayDeque<Consumer<RowBlockWriter>> steps = new ArrayDeque<>();
  private final RowBlockWriter sampledRows = new RowBlockWriter();

  SamplingTasks(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the size of one sample of {@code table}, which is smaller if its rows are large. */
  static int getSampleRowCount(Table table) {
    return Math.clamp(MAX_SAMPLE_BYTES / getMeanRowBytes(table), 1, MAX_SAMPLE_ROW_COUNT);
  }

  static long getMeanRowBytes(Table table) {
    return table.getByteCount() / Math.max(1, table.getRowCount()) + 1;
  }

  /** Adds a step, which copies its sample to the empty block that it receives. */
  void addStep(Consumer<RowBlockWriter> step) {
    steps.add(step);
  }

  /** Runs all steps, and then {@code onDone}. */
  void runSteps(Runnable onDone) {
    int rowCount = 0;
    int byteCount = 0;
    while (!steps.isEmpty()) {
      if (rowCount >= ROWS_PER_TASK || byteCount >= BYTES_PER_TASK) {
        loop.schedule(0, () -> runSteps(onDone));
        return;
      }
      sampledRows.clear();
      steps.removeFirst().accept(sampledRows);
      rowCount += sampledRows.getRowCount();
      byteCount += sampledRows.size();
    }
    onDone.run();
  }
}
