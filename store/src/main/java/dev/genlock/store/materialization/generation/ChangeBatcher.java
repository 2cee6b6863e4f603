package dev.genlock.store.materialization.generation;

import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies a change at once, and those that follow it closely in batches. Each notification costs a
 * pass over all views and an entry without rows in each shard, so one per view would stall writes
 * for as long as many views are compiled or dropped. Loop only.
 */
final class ChangeBatcher {
  private static final long INTERVAL_NANOS = 250_000_000;

  private final EventLoop loop;
  private final Runnable onApplied;
  private final List<Runnable> pendingChanges = new ArrayList<>();
  private boolean isBatching;

  ChangeBatcher(EventLoop loop, Runnable onApplied) {
    this.loop = loop;
    this.onApplied = onApplied;
  }

  void add(Runnable change) {
    pendingChanges.add(change);
    if (!isBatching) {
      beginInterval();
    }
  }

  /** Applies the pending changes now. */
  void flush() {
    if (!pendingChanges.isEmpty()) {
      pendingChanges.forEach(Runnable::run);
      pendingChanges.clear();
      onApplied.run();
    }
  }

  private void beginInterval() {
    isBatching = !pendingChanges.isEmpty();
    if (isBatching) {
      loop.schedule(INTERVAL_NANOS, this::beginInterval);
      flush();
    }
  }
}
