package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.TieOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A random history in which each key has a row and a record without a value, in either order. Their
 * times may contradict the order in which they were sent. Under {@code timestamp} they can lie in
 * different partitions and topics, which are read in random order.
 */
final class DeleteHistory extends IngestFixture {
  private static final int KEY_COUNT = 3;

  private final int seed;
  private final TieOrder tieOrder;
  private final List<MemoryTopic> topics = new ArrayList<>();
  private final List<TopicIngester> nodes = new ArrayList<>();
  private final int partitionCount;
  private final @Nullable Long[] expectedValues = new Long[KEY_COUNT];
  private boolean hasContradiction;

  DeleteHistory(int seed, TieOrder tieOrder) {
    super(seed);
    this.seed = seed;
    this.tieOrder = tieOrder;
    partitionCount = 1 + seed % 3;
    generation.setTieOrder(tieOrder);
    int topicCount = tieOrder == TieOrder.TIMESTAMP ? 1 + seed % 2 : 1;
    for (int index = 0; index < topicCount; index++) {
      topics.add(new MemoryTopic("stats" + index, partitionCount));
      nodes.add(startNode(index));
    }
  }

  /** Returns whether a node stopped. That needs a contradiction; otherwise the last record wins. */
  boolean checkOutcome() {
    try {
      for (int key = 0; key < KEY_COUNT; key++) {
        sendRecords(key);
      }
      nodes.forEach(IngestFixture::catchUp);
      topic = topics.getFirst();
      runNode("replay");
    } catch (RecordStopException stop) {
      assertThat(hasContradiction).as("seed %d: %s", seed, stop.getMessage()).isTrue();
      return true;
    }
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(generation.readValue("k" + key))
          .as("seed %d, key %d", seed, key)
          .isEqualTo(expectedValues[key]);
    }
    return false;
  }

  private TopicIngester startNode(int index) {
    topic = topics.get(index);
    TopicIngester node = openNode(topic.getName());
    node.refreshTopic();
    return node;
  }

  private void sendRecords(int key) {
    boolean deletesFirst = random.nextBoolean();
    boolean moves = tieOrder == TieOrder.TIMESTAMP && random.nextBoolean();
    long firstMillis = START_MILLIS - 1000 + 20L * key;
    // Only offsets show that a timestamp has decreased.
    long secondMillis = firstMillis + (!moves && random.nextInt(8) == 0 ? -3 : 3);
    long eventMillis = (deletesFirst ? secondMillis : firstMillis) + random.nextInt(-4, 5);
    long orderOfRow = eventMillis - (deletesFirst ? firstMillis : secondMillis);
    hasContradiction |=
        secondMillis < firstMillis || (deletesFirst ? orderOfRow < 0 : orderOfRow > 0);
    expectedValues[key] = deletesFirst ? (Long) 1L : null;
    String row = formatRow("k" + key, eventMillis * 1000, 1);
    topics
        .getFirst()
        .append(key % partitionCount, firstMillis, "k" + key, deletesFirst ? null : row);
    runRandomSteps();
    topics
        .get(moves ? random.nextInt(topics.size()) : 0)
        .append(
            moves ? random.nextInt(partitionCount) : key % partitionCount,
            secondMillis,
            "k" + key,
            deletesFirst ? row : null);
    runRandomSteps();
  }

  private void runRandomSteps() {
    while (random.nextBoolean()) {
      int index = random.nextInt(nodes.size());
      switch (random.nextInt(4)) {
        case 0 -> nodes.set(index, startNode(index));
        case 1 -> nodes.get(index).saveProgress();
        default -> nodes.get(index).copyRecords(Duration.ZERO);
      }
      // Two writers do not see the rows that the other has in flight.
      if (nodes.size() > 1) {
        nodes.get(index).saveProgress();
      }
    }
  }
}
