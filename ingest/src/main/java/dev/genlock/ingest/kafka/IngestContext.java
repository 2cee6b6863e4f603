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
  /** Returns the estimate of cluster time, which is later than the resume checkpoint. */
  long getClusterMicros() {
    return Math.max(clock.clusterClock().getAsLong(), sink.getResumeCheckpointMicros() + 1);
  }
}
