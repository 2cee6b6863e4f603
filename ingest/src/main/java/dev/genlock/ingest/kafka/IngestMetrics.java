package dev.genlock.ingest.kafka;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;

/** The counters of one ingester, which docs/internals/kafka-rules.md describes. */
record IngestMetrics(
    Counter savedRows,
    Counter supersededRows,
    Counter rejectedRecords,
    Counter recordsBeforeStart,
    Counter losses) {
  static IngestMetrics register(MeterRegistry meters, Tags tags) {
    return new IngestMetrics(
        meters.counter("genlock.ingest.rows", tags),
        meters.counter("genlock.ingest.superseded.rows", tags),
        meters.counter("genlock.ingest.rejected.records", tags),
        meters.counter("genlock.ingest.predating.records", tags),
        meters.counter("genlock.ingest.gaps", tags));
  }
}
