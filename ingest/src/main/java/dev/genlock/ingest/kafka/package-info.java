/** Copies a Kafka topic into a source generation. Start at {@link KafkaIngester}. */
@NullMarked
package dev.genlock.ingest.kafka;

import org.jspecify.annotations.NullMarked;
