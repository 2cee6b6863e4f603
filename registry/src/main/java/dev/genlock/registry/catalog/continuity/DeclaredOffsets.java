package dev.genlock.registry.catalog.continuity;

import dev.genlock.core.row.PartitionTags;
import java.util.Collection;
import java.util.Comparator;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far another generation had read its Kafka topic at a declaration. A record that offsets order
 * has no time of writing, so only its offset shows whether the declaration covers it.
 *
 * @param sourceId the first grouping of that generation
 * @param nextOffsets by {@linkplain PartitionTags partition tag}
 */
public record DeclaredOffsets(int sourceId, SortedMap<Integer, Long> nextOffsets) {
  private static final Pattern KAFKA_PARTITION = Pattern.compile("[^/]+/[^/]+/(\\d{1,4})");

  /** Takes each partition from the last checkpoint of {@code writers} that has it. */
  public static DeclaredOffsets collect(int sourceId, Collection<WriterState> writers) {
    SortedMap<Integer, Long> offsets = new TreeMap<>();
    writers.stream()
        .map(WriterState::checkpoint)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(WriterState.Checkpoint::timeMicros))
        .flatMap(checkpoint -> checkpoint.positions().entrySet().stream())
        .forEach(
            position -> {
              Matcher name = KAFKA_PARTITION.matcher(position.getKey());
              if (name.matches()) {
                offsets.put(
                    PartitionTags.encodePartition(Integer.parseInt(name.group(1))),
                    position.getValue());
              }
            });
    return new DeclaredOffsets(sourceId, offsets);
  }
}
