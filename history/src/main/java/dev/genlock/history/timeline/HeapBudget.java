package dev.genlock.history.timeline;

import static dev.genlock.core.error.GenlockException.limitExceeded;

import dev.genlock.history.file.HistoryIndex.Source;

/** The heap that one or more {@link SourceTimeline}s may take together. Not thread-safe. */
public final class HeapBudget {
  private final long maxBytes;
  private long usedBytes;

  public HeapBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void addBytes(Source source, long byteCount) {
    usedBytes += byteCount;
    if (usedBytes > maxBytes) {
      throw limitExceeded(
          "the needed keys and rows of %s exceed their %d MiB of the heap; use a shorter period, or set GENLOCK_JAVA_OPTS=-Xmx<size>"
              .formatted(source.getName(), maxBytes >> 20));
    }
  }
}
