package dev.genlock.store.materialization.reshard;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The ids of the imports that the primary of a new shard has received. A retransmission must not be
 * queued again: it would lengthen the queue, which causes further retransmissions, and an archive
 * would keep both copies of its rows.
 */
public final class ReceivedImports {
  /** Only a retransmission that crosses its acknowledgement needs a saved id. */
  private static final int MAX_SAVED_ID_COUNT = 1024;

  private final Set<Long> pendingIds = new HashSet<>();
  private final LinkedHashSet<Long> savedIds = new LinkedHashSet<>();

  /** Returns whether the import is queued or uncommitted. */
  public boolean isPending(long importId) {
    return pendingIds.contains(importId);
  }

  public boolean isSaved(long importId) {
    return savedIds.contains(importId);
  }

  public void markPending(long importId) {
    pendingIds.add(importId);
  }

  /** Unless {@code isSaved}, the next retransmission is queued. */
  public void markCompleted(long importId, boolean isSaved) {
    pendingIds.remove(importId);
    if (isSaved && savedIds.add(importId) && savedIds.size() > MAX_SAVED_ID_COUNT) {
      savedIds.removeFirst();
    }
  }

  public void clearSavedIds() {
    savedIds.clear();
  }
}
