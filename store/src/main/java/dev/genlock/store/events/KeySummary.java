package dev.genlock.store.events;

import dev.genlock.aggregate.SummaryWriter;
import dev.genlock.aggregate.ViewSummary;
import dev.genlock.transform.ViewTransform;

/**
 * The summary of one view for one large key, which is built from its newest event to its oldest.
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

  /** Set by a read whose window needs discarded tiles, after the cluster time has stepped back. */
  volatile boolean isOutdated;

  long byteCount;

  KeySummary(LargeKey key, ViewTransform view, SummaryWriter writer) {
    this.key = key;
    this.view = view;
    this.writer = writer;
    summary = writer.createSummary();
  }
}
