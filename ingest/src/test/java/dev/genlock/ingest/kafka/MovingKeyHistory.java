package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.TieOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A random history of one key under {@code timestamp} order. Each of its records has a partition of
 * its own in one of two topics, and they arrive in any order. No replay follows, because that could
 * find a contradiction that the first pass has missed.
 */
final class MovingKeyHistory extends IngestFixture {
  private static final int MAX_RECORD_COUNT = 5;

  /** {@code eventMillis} is null for a record without a value. The index is a row's value. */
  private record SentRecord(int index, long timestampMillis, @Nullable Long eventMillis) {
    boolean isDelete() {
      return eventMillis == null;
    }

    long getOrderMillis() {
      return eventMillis == null ? timestampMillis : eventMillis;
    }
  }

  private final int seed;
  private final List<SentRecord> records = new ArrayList<>();
  private final List<MemoryTopic> topics = new ArrayList<>();
  private final List<TopicIngester> nodes = new ArrayList<>();

  MovingKeyHistory(int seed) {
    super(seed);
    this.seed = seed;
    generation.setTieOrder(TieOrder.TIMESTAMP);
    for (int index = 0; index < 1 + seed % 2; index++) {
      topics.add(new MemoryTopic("stats" + index, MAX_RECORD_COUNT));
      nodes.add(startNode(index));
    }
    for (int index = 0; index < MAX_RECORD_COUNT - seed % 3; index++) {
      long timestampMillis = START_MILLIS - 1000 + 4L * index;
      Long eventMillis = random.nextInt(3) == 0 ? null : timestampMillis + random.nextInt(-12, 13);
      records.add(new SentRecord(index, timestampMillis, eventMillis));
    }
  }

  /**
   * Returns whether a node stopped, which needs a contradiction. Otherwise the newest row after the
   * last delete is served.
   */
  boolean checkOutcome() {
    List<SentRecord> arrivals = new ArrayList<>(records);
    Collections.shuffle(arrivals, random);
    try {
      arrivals.forEach(this::sendRecord);
      nodes.forEach(IngestFixture::catchUp);
    } catch (RecordStopException stop) {
      assertThat(hasContradiction()).as("seed %d: %s", seed, stop.getMessage()).isTrue();
      return true;
    }
    assertThat(generation.readValue("a"))
        .as("seed %d: %s", seed, arrivals)
        .isEqualTo(
            records.reversed().stream()
                .takeWhile(record -> !record.isDelete())
                .max(
                    Comparator.comparingLong(SentRecord::getOrderMillis)
                        .thenComparingInt(SentRecord::index))
                .map(record -> (long) record.index())
                .orElse(null));
    return false;
  }

  private boolean hasContradiction() {
    return records.stream()
        .anyMatch(
            earlier ->
                records.stream()
                    .skip(earlier.index())
                    .anyMatch(
                        later ->
                            later.isDelete() != earlier.isDelete()
                                && later.getOrderMillis() < earlier.getOrderMillis()));
  }

  private TopicIngester startNode(int index) {
    topic = topics.get(index);
    TopicIngester node = openNode(topic.getName());
    node.refreshTopic();
    return node;
  }

  private void sendRecord(SentRecord record) {
    topics
        .get(random.nextInt(topics.size()))
        .append(
            record.index(),
            record.timestampMillis(),
            "a",
            record.isDelete()
                ? null
                : formatRow("a", record.getOrderMillis() * 1000, record.index()));
    while (random.nextBoolean()) {
      int index = random.nextInt(nodes.size());
      switch (random.nextInt(4)) {
        case 0 -> nodes.set(index, startNode(index));
        case 1 -> catchUp(nodes.get(index));
        default -> nodes.get(index).copyRecords(Duration.ZERO);
      }
    }
  }
}
