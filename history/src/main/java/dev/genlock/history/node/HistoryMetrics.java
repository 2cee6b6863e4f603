package dev.genlock.history.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of a history node. */
final class HistoryMetrics {
  final Counter rows;
  final Counter scannedBytes;
  final Counter gaps;
  final Counter failures;
  final Counter loggedVectors;
  final Counter droppedVectors;

  HistoryMetrics(MeterRegistry meters) {
    rows = meters.counter("genlock.history.rows");
    scannedBytes = meters.counter("genlock.history.scanned.bytes");
    gaps = meters.counter("genlock.history.gaps");
    failures = meters.counter("genlock.history.failures");
    loggedVectors = meters.counter("genlock.history.logged.vectors");
    droppedVectors = meters.counter("genlock.history.dropped.vectors");
  }
}
