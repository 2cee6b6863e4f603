package dev.genlock.harness.bench;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.harness.workload.Oracle;
import dev.genlock.harness.workload.RowEncoder;
import dev.genlock.harness.workload.WorkloadView;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates the rows of the initial loads as blocks, on several threads. */
public final class InitialRows {
  private static final int KEYS_PER_TASK = 1 << 18;
  private static final int BLOCK_BYTES = 1 << 20;
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  private InitialRows() {}

  /** One thread's connection to the system that is being loaded. */
  public interface Sink extends AutoCloseable {
    RowEncoder createEncoder(WorkloadView view);

    /** The block is saved once {@link #close} has returned. */
    void writeBlock(WorkloadView view, RowBlockWriter block);

    @Override
    void close();
  }

  private record Task(WorkloadView view, int fromKey, int toKey) {}

  /**
   * Writes every covered key at {@code eventTimeMicros}, and returns each view's row count.
   *
   * @param views the first views of a workload
   */
  public static long[] writeAll(
      List<WorkloadView> views,
      long eventTimeMicros,
      int threadCount,
      Supplier<Sink> openSink,
      Consumer<String> progress) {
    ConcurrentLinkedQueue<Task> tasks = new ConcurrentLinkedQueue<>();
    for (WorkloadView view : views) {
      int keyCount = view.getEntity().spec().keyCount();
      for (int from = 0; from < keyCount; from += KEYS_PER_TASK) {
        tasks.add(new Task(view, from, Math.min(keyCount, from + KEYS_PER_TASK)));
      }
    }
    LongAdder[] rowCounts = new LongAdder[views.size()];
    Arrays.setAll(rowCounts, index -> new LongAdder());
    Runnable runTasks =
        () -> {
          try (Sink sink = openSink.get()) {
            for (Task task; (task = tasks.poll()) != null; ) {
              writeRows(task, eventTimeMicros, sink, rowCounts[task.view.getIndex()]);
            }
          } finally {
            // After a failure, the other threads stop too.
            tasks.clear();
          }
        };
    long startNanos = System.nanoTime();
    Runnable report =
        () -> {
          long rowCount = Stream.of(rowCounts).mapToLong(LongAdder::sum).sum();
          double seconds = (System.nanoTime() - startNanos) / 1e9;
          progress.accept(
              String.format(Locale.ROOT, "  %,d rows loaded in %.1f s", rowCount, seconds));
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount);
        ScheduledExecutorService reporter = Executors.newSingleThreadScheduledExecutor()) {
      long millis = REPORT_INTERVAL.toMillis();
      var _ = reporter.scheduleAtFixedRate(report, millis, millis, TimeUnit.MILLISECONDS);
      Stream.generate(() -> CompletableFuture.runAsync(runTasks, threads))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    report.run();
    return Stream.of(rowCounts).mapToLong(LongAdder::sum).toArray();
  }

  private static void writeRows(Task task, long eventTimeMicros, Sink sink, LongAdder rowCount) {
    RowEncoder encoder = sink.createEncoder(task.view);
    RowBlockWriter block = new RowBlockWriter();
    for (int key = task.fromKey; key < task.toKey; key++) {
      if (Oracle.isCovered(task.view, key)) {
        encoder.appendRow(block, key, eventTimeMicros);
      }
      if (block.size() >= BLOCK_BYTES || (key == task.toKey - 1 && block.size() > 0)) {
        sink.writeBlock(task.view, block);
        rowCount.add(block.getRowCount());
        block.clear();
      }
    }
  }
}
