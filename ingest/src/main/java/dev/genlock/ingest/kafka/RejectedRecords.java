package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.StopOverrides.RecordId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest rejected records of a topic, which are tried again after a change of the decoding
 * options. The records between them are saved, and may have other values or none under the new
 * options. Not thread-safe.
 */
final class RejectedRecords {
  static final int MAX_COUNT = 500;

  private final LinkedHashSet<RecordId> records = new LinkedHashSet<>();
  private final Map<Integer, TreeSet<Long>> untriedOffsets = new HashMap<>();
  private final @Nullable String savedOptions;
  private final String options;

  /** {@code saved} were rejected under {@code savedOptions}. */
  RejectedRecords(List<RecordId> saved, @Nullable String savedOptions, String options) {
    this.savedOptions = savedOptions;
    this.options = options;
    records.addAll(saved);
    if (!options.equals(savedOptions)) {
      for (RecordId record : saved) {
        untriedOffsets
            .computeIfAbsent(record.partition(), _ -> new TreeSet<>())
            .add(record.offset());
      }
    }
  }

  void addRecord(int partition, long offset) {
    records.add(new RecordId(partition, offset));
    if (records.size() > MAX_COUNT) {
      records.removeFirst();
    }
  }

  void removeRecord(int partition, long offset) {
    records.remove(new RecordId(partition, offset));
  }

  /** Returns the first offset of {@code partition} that is still to be tried, or the maximum. */
  long getFirstUntriedOffset(int partition) {
    TreeSet<Long> offsets = untriedOffsets.get(partition);
    return offsets == null ? Long.MAX_VALUE : offsets.first();
  }

  /** Notes that the offsets of {@code partition} before {@code offset} were tried or are gone. */
  void markTriedBefore(int partition, long offset) {
    untriedOffsets.computeIfPresent(
        partition,
        (_, offsets) -> {
          offsets.headSet(offset).clear();
          return offsets.isEmpty() ? null : offsets;
        });
  }

  List<RecordId> listRecords() {
    return List.copyOf(records);
  }

  /** Returns the options for a checkpoint: the earlier ones, until every record has been tried. */
  @Nullable String getTriedOptions() {
    return untriedOffsets.isEmpty() ? options : savedOptions;
  }
}
