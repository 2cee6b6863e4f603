package dev.genlock.store.events;

import dev.genlock.aggregate.CachedRow;
import dev.genlock.aggregate.SummaryWriter;
import dev.genlock.aggregate.ViewSummary;
import dev.genlock.transform.ViewTransform;
import org.jspecify.annotations.Nullable;

/**
 * The summary of one view for the sealed chunks of a large key, built from their newest event to
 * their oldest.
 */
final class KeySummary {
  final LargeKey key;
  final ViewTransform view;
  final SummaryWriter writer;
  final ViewSummary summary;

  /** The summary has the events from this identity on, and follows their changes. */
  EventIdentity start = EventIdentity.MAX;

  volatile boolean isBuilt;

  /** Set by reads, and cleared when the eviction passes it. */
  boolean wasRead = true;

  /** Set by a read that needs what the summary has discarded. */
  volatile boolean isOutdated;

  /** Set by reads. It includes the head, and has both versions of a {@link KeyReference}. */
  @Nullable CachedRow cachedRow;

  long byteCount;

  KeySummary(LargeKey key, ViewTransform view, SummaryWriter writer) {
    this.key = key;
    this.view = view;
    this.writer = writer;
    summary = writer.createSummary();
  }

  /** Returns whether the summary follows the changes of {@code event} already. */
  boolean coversEvent(StoredEvent event) {
    return isBuilt || event.compareTo(start) >= 0;
  }
}
