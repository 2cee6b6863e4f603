package dev.genlock.registry.catalog.continuity;

import dev.genlock.core.row.KeyHash;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/**
 * What remains of the inputs of an evicted writer, in constant space.
 *
 * @param provenMicros the least of its inputs
 * @param minPosition the least next position of its partitions, or 0
 */
public record EvictedWriter(long nameHash, long provenMicros, long minPosition) {
  static EvictedWriter fromInputs(String name, List<InputState> inputs) {
    return new EvictedWriter(
        hashName(name),
        inputs.stream().mapToLong(InputState::provenMicros).min().orElseThrow(),
        inputs.stream()
            .map(InputState::positions)
            .filter(Objects::nonNull)
            .mapToLong(DeliveredPositions::nextPosition)
            .min()
            .orElse(0));
  }

  static long hashName(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return KeyHash.compute(bytes, 0, bytes.length);
  }

  InputState toInput(InputId id, WriterCheckpoint first) {
    String partition = id.partition();
    DeliveredPositions positions =
        partition == null
            ? null
            : DeliveredPositions.startAt(Math.min(minPosition, first.getFirstPosition(partition)));
    return new InputState(
        id,
        List.of(),
        true,
        null,
        provenMicros,
        provenMicros,
        provenMicros,
        positions,
        List.of(),
        null,
        false,
        SourceProgress.NONE);
  }
}
