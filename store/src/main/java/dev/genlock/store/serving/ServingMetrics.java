package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts what the node answers. Thread-safe. */
final class ServingMetrics {
  private final MeterRegistry registry;
  final Counter readRequests;
  private final Counter readRows;
  private final Map<ErrorCode, Counter> refusals = new ConcurrentHashMap<>();
  final Counter deferredReads;
  final Counter skippedRows;
  final Counter pendingReads;
  final Counter heldReads;
  final Counter incompleteReads;
  final Counter holdSeconds;
  final Counter writeRequests;

  static {
    // A counter loads these classes when two threads first collide on it. If the read path is
    // compiled before that, the collision discards its code.
    try {
      var _ = Class.forName("java.util.concurrent.atomic.Striped64$Cell").arrayType();
    } catch (ClassNotFoundException otherJdk) {
      // The counters work without it.
    }
  }

  ServingMetrics(MeterRegistry registry) {
    this.registry = registry;
    readRequests = registry.counter("genlock.store.read.requests");
    readRows = registry.counter("genlock.store.read.rows");
    deferredReads = registry.counter("genlock.store.reads.deferred");
    pendingReads = registry.counter("genlock.store.reads.pending");
    incompleteReads = registry.counter("genlock.store.reads.incomplete");
    heldReads = registry.counter("genlock.store.reads.held");
    holdSeconds = registry.counter("genlock.store.reads.hold.seconds");
    skippedRows = registry.counter("genlock.store.read.rows.skipped");
    writeRequests = registry.counter("genlock.store.write.requests");
  }

  void recordReads(int requestCount, int rowCount) {
    readRequests.increment(requestCount);
    readRows.increment(rowCount);
  }

  void recordRefusal(ErrorCode code) {
    refusals
        .computeIfAbsent(code, _ -> registry.counter("genlock.store.refusals", "code", code.name()))
        .increment();
  }
}
