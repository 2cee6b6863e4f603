package dev.genlock.ingest.format;

/**
 * Replaces a value of the Kafka Connect type {@code typeName} that cannot be converted, such as an
 * infinite time. No column type accepts it, so it fails a row only if the row stores it, and not in
 * the old row of a change event. It omits the value, which no erasure could remove from a log.
 */
public record OutOfRangeValue(String typeName) {}
