package dev.genlock.ingest.kafka;

import dev.genlock.core.image.SourceGeneration;

/**
 * What the parts of one ingester share for its whole life.
 *
 * @param readAheadBytes the size of polled records after which they are processed before another
 *     poll
 */
record IngestContext(
    IngestSettings settings,
    SourceGeneration source,
    RecordSource records,
    RowSink sink,
    ParallelDecoder decoder,
    int readAheadBytes,
    RecordClock clock,
    IngestMetrics metrics) {
  long getClusterMicros() {
    return clock.clusterClock().getAsLong();
  }
}
