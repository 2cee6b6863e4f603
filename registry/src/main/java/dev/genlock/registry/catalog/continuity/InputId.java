package dev.genlock.registry.catalog.continuity;

import dev.genlock.core.error.GenlockException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a sequence of records in all generations of a source.
 *
 * @param writer null for a Kafka partition, which is the same input for every writer. Any other
 *     partition name, such as "0", is unique only within one writer name.
 * @param partition null for the input of a writer without positions
 */
public record InputId(@Nullable String writer, @Nullable String partition) {
  /** The topic's name, the topic's id and the partition's number. */
  private static final Pattern KAFKA_PARTITION = Pattern.compile("[\\w.-]+/[\\w-]{22}/\\d+");

  static InputId ofPartition(String writer, String partition) {
    return new InputId(KAFKA_PARTITION.matcher(partition).matches() ? null : writer, partition);
  }

  static InputId ofWriter(String writer) {
    return new InputId(writer, null);
  }

  /** Returns the name and id of a Kafka partition's topic, or null for another input. */
  @Nullable String findTopic() {
    return writer != null || partition == null
        ? null
        : partition.substring(0, partition.lastIndexOf('/'));
  }

  String formatName() {
    return partition == null
        ? "the input of writer " + writer
        : "partition "
            + (writer == null
                ? '"' + partition + '"'
                : GenlockException.formatValue(partition) + " of writer " + writer);
  }
}
