package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.TieOrder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A random history of daily rows, whose first part is saved under another order than the rest.
 * Values grow with each write, so no key's value may ever decrease.
 */
final class OrderChangeHistory extends IngestFixture {
  enum Change {
    TIE_ORDER,
    ADDED_PARTITIONS,
    /** The tie order then changes for half of the seeds. */
    TRUNCATION,
    /** Release 0.3.0 saved the first part, with pushes, and one writer is behind the other. */
    UPGRADE,
    /** Release 0.3.0 saved the first part, and created times order the records. */
    UPGRADE_WITH_CREATED_TIMES
  }

  private static final long DAY_MICROS = START_MICROS - 3_600_000_000L;
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "e");

  private final int seed;
  private final Map<String, Long> expectedValues = new HashMap<>();
  private final Map<String, Long> servedValues = new HashMap<>();
  private int partitionCount;
  private long lastValue;

  OrderChangeHistory(int seed) {
    super(seed);
    this.seed = seed;
    partitionCount = 1 + seed % 2;
    topic.growTo(partitionCount);
  }

  void checkOutcome(Change change) {
    boolean isUpgrade = change == Change.UPGRADE || change == Change.UPGRADE_WITH_CREATED_TIMES;
    boolean hasCreatedTimes = change == Change.UPGRADE_WITH_CREATED_TIMES;
    if (isUpgrade) {
      saveWithRelease3(hasCreatedTimes);
    } else {
      saveUnderOffsets(change);
    }
    checkNoValueDecreased();
    TopicIngester node = openNode("kafka");
    for (int step = 0; step < 150; step++) {
      switch (random.nextInt(12)) {
        case 0 -> sendNextRow(hasCreatedTimes);
        case 1 -> node = openNode(isUpgrade || random.nextBoolean() ? "kafka" : "replay" + step);
        case 2 -> node.saveProgress();
        case 3 -> generation.saveRandomBlock();
        default -> {
          node.refreshTopic();
          node.copyRecords(Duration.ZERO);
        }
      }
      checkNoValueDecreased();
    }
    runNode();
    expectedValues.forEach(
        (key, value) ->
            assertThat(generation.readValue(key))
                .as("seed %d, key %s", seed, key)
                .isEqualTo(value));
  }

  private void saveUnderOffsets(Change change) {
    for (int index = 0; index < 30; index++) {
      sendNextRow(false);
    }
    runNode();
    if (change == Change.ADDED_PARTITIONS) {
      topic.growTo(++partitionCount);
    } else if (change == Change.TRUNCATION) {
      topic.truncateTo(0, random.nextLong(topic.getEndOffset(0)));
      sendNextRow(false);
      runNode();
      if (seed % 4 < 2) {
        return;
      }
    }
    if (change == Change.ADDED_PARTITIONS) {
      sendNextRow(false);
      for (String writer : List.of("kafka", "kafka", "new")) {
        assertThatThrownBy(() -> runNode(writer), "seed %d", seed)
            .hasMessageContaining("tie_order: timestamp");
      }
    }
    generation.setTieOrder(TieOrder.TIMESTAMP);
  }

  /** That release dated a row by its stated created time, or else by its record's timestamp. */
  private void saveWithRelease3(boolean hasCreatedTimes) {
    int checkpointIndex = hasCreatedTimes ? 29 : random.nextInt(30);
    for (int index = 0; index < 30; index++) {
      String key = sendNextRow(hasCreatedTimes);
      generation.pushRow(key, DAY_MICROS, nowMicros, lastValue);
      if (!hasCreatedTimes && random.nextInt(4) == 0) {
        generation.pushRow(key, DAY_MICROS, nowMicros + 1, ++lastValue);
        expectedValues.put(key, lastValue);
      }
      if (index == checkpointIndex) {
        saveLegacyCheckpoint("kafka");
      }
    }
    saveLegacyCheckpoint("ahead");
    if (hasCreatedTimes) {
      generation.setTieOrder(TieOrder.CREATED_TIME);
      KEYS.stream()
          .filter(expectedValues::containsKey)
          .forEach(
              key -> appendRow(key, addCreatedTime(formatRow(key, DAY_MICROS, 0), DAY_MICROS)));
    }
  }

  private void saveLegacyCheckpoint(String writer) {
    Map<String, Long> positions = new HashMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      positions.put(topic.getId() + "/" + partition, topic.getEndOffset(partition));
    }
    generation.addLegacyWriter(writer, positions, Long.MIN_VALUE, nowMicros);
  }

  /** Returns the key of the new record. */
  private String sendNextRow(boolean hasCreatedTime) {
    nowMicros = (nowMicros / 1000 + 1) * 1000;
    String key = KEYS.get(random.nextInt(KEYS.size()));
    String row = formatRow(key, DAY_MICROS, ++lastValue);
    appendRow(key, hasCreatedTime ? addCreatedTime(row, nowMicros) : row);
    expectedValues.put(key, lastValue);
    return key;
  }

  private void appendRow(String key, String row) {
    topic.append(KEYS.indexOf(key) % partitionCount, nowMicros / 1000, key, row);
  }

  private void checkNoValueDecreased() {
    for (String key : KEYS) {
      Long value = generation.readValue(key);
      if (value != null) {
        assertThat(value)
            .as("seed %d, key %s", seed, key)
            .isGreaterThanOrEqualTo(servedValues.getOrDefault(key, value));
        servedValues.put(key, value);
      }
    }
  }
}
