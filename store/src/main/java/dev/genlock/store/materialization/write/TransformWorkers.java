package dev.genlock.store.materialization.write;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each source one worker thread at a time. The operating system then shares the CPUs between
 * sources, so that one source's expressions delay only its own rows.
 */
final class TransformWorkers {
  private final WorkerPool pool;
  private final Map<Integer, ArrayDeque<Job>> jobsBySourceId = new HashMap<>();

  private record Job(Runnable task, Runnable onDone) {}

  TransformWorkers(WorkerPool pool) {
    this.pool = pool;
  }

  void submit(int sourceId, Runnable task, Runnable onDone) {
    ArrayDeque<Job> jobs = jobsBySourceId.computeIfAbsent(sourceId, _ -> new ArrayDeque<>());
    jobs.add(new Job(task, onDone));
    if (jobs.size() == 1) {
      startFirstJob(sourceId, jobs);
    }
  }

  private void startFirstJob(int sourceId, ArrayDeque<Job> jobs) {
    pool.execute(
        jobs.getFirst().task,
        () -> {
          Job finished = jobs.removeFirst();
          if (jobs.isEmpty()) {
            jobsBySourceId.remove(sourceId);
          } else {
            startFirstJob(sourceId, jobs);
          }
          finished.onDone.run();
        });
  }
}
