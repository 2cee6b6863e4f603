package dev.genlock.store.state;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Lets read loops wait for the end of an apply that needs no further message: the shard loop has
 * begun it, or is about to at the entry's visibility time. It is only a hint. A notified read
 * checks the pending keys again, like a new one.
 */
public final class DueApply {
  private final Supplier<PendingKeys> pendingKeys;
  private final Queue<Runnable> listeners = new ConcurrentLinkedQueue<>();
  private volatile boolean isExpected;

  DueApply(Supplier<PendingKeys> pendingKeys) {
    this.pendingKeys = pendingKeys;
  }

  /**
   * Sets whether the shard loop applies the published keys as soon as they are no longer hidden. It
   * must follow each publication.
   */
  public void setExpected(boolean newIsExpected) {
    isExpected = newIsExpected;
    if (!listeners.isEmpty() && !isDue()) {
      notifyListeners();
    }
  }

  /** Thread-safe. */
  public boolean isDue() {
    return isExpected && !pendingKeys.get().isHidden();
  }

  /** Runs {@code listener} once, on any thread, when no apply is due or earlier. Thread-safe. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
    if (!isDue()) {
      notifyListeners();
    }
  }

  /** Thread-safe. */
  public void notifyListeners() {
    for (Runnable listener; (listener = listeners.poll()) != null; ) {
      listener.run();
    }
  }
}
