package dev.genlock.history.node;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats steps on virtual threads, also after a failed request or file operation. Any other
 * exception ends all tasks. Thread-safe.
 */
final class TaskRunner {
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

  /** No step begins once it is complete. */
  final CompletableFuture<Void> termination = new CompletableFuture<>();

  private final HistoryMetrics metrics;

  /** By task, the failure of its last step. */
  private final Map<String, String> failures = new ConcurrentSkipListMap<>();

  interface Step {
    void run() throws IOException, InterruptedException;
  }

  TaskRunner(HistoryMetrics metrics) {
    this.metrics = metrics;
  }

  /** Returns the message of each task whose last step failed, by the task's name. */
  Map<String, String> getFailures() {
    return Collections.unmodifiableMap(failures);
  }

  static void stopTask(Thread thread) throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  Thread startTask(String name, Duration pause, Step step) {
    return Thread.ofVirtual().name(name).start(() -> repeatStep(name, pause, step));
  }

  private void repeatStep(String name, Duration pause, Step step) {
    try {
      while (!termination.isDone()) {
        Thread.sleep(tryStep(name, step) ? pause : POLL_INTERVAL);
      }
    } catch (InterruptedException e) {
      LOG.debug("Stopped {}", name);
    } catch (HistoryWriter.FencedException e) {
      termination.completeExceptionally(
          new GenlockException(ErrorCode.CONFLICT, String.valueOf(e.getMessage())));
    } catch (RuntimeException | Error e) {
      termination.completeExceptionally(e);
    } finally {
      failures.remove(name);
    }
  }

  private boolean tryStep(String name, Step step) throws InterruptedException {
    try {
      step.run();
      failures.remove(name);
      return true;
    } catch (IOException | UncheckedIOException | GenlockException e) {
      metrics.failures.increment();
      if (failures.put(name, String.valueOf(e.getMessage())) == null) {
        LOG.warn("Failed in {}: {}", name, e.toString());
      }
      return false;
    }
  }
}
