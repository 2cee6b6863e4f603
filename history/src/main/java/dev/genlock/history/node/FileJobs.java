package dev.genlock.history.node;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/**
 * File operations that run in parallel, because each request to an object store takes tens of
 * milliseconds. A failed job does not keep the others from running. Not thread-safe.
 */
final class FileJobs {
  /** Each file that one of the writer's 16 threads creates is later read and deleted. */
  private static final int THREAD_COUNT = 32;

  /** The compressed bytes that running jobs hold together. A larger job runs alone. */
  private static final int MAX_FILE_BYTES = 8 << 20;

  interface Job {
    void run() throws IOException;
  }

  private final ExecutorService threads =
      Executors.newFixedThreadPool(THREAD_COUNT, Thread.ofVirtual().factory());
  private final Semaphore fileBytes = new Semaphore(MAX_FILE_BYTES, true);
  private final List<Future<?>> results = new ArrayList<>();

  /** {@code byteCount} is the size of the files that {@code job} reads. */
  void startJob(long byteCount, Job job) {
    int permitCount = (int) Math.min(byteCount, MAX_FILE_BYTES);
    results.add(
        threads.submit(
            () -> {
              fileBytes.acquire(permitCount);
              try {
                job.run();
                return null;
              } finally {
                fileBytes.release(permitCount);
              }
            }));
  }

  /** Returns once all jobs have ended, and throws the first one's failure. No job may follow. */
  void awaitJobs() throws IOException, InterruptedException {
    threads.close();
    for (Future<?> result : results) {
      try {
        result.get();
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case IOException failure -> throw failure;
          case RuntimeException failure -> throw failure;
          case null, default -> throw new IllegalStateException(e);
        }
      }
    }
  }
}
