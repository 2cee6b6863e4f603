package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.row.RowPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs random histories of two nodes with crashes, replays, pushes, compaction and blocks that are
 * saved out of order, and compares them with a model that knows every record.
 */
@Tag("slow")
class IngestModelTest {
  private static final int SEED_COUNT = 300;
  private static final int STEP_COUNT = 300;
  private static final int PARTITION_COUNT = 3;
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "e");
  private static final Duration DELETE_RETENTION = Duration.ofMillis(2);

  /** A record, or a push if {@code partition} is -1. {@code value} is null for a delete. */
  private record Write(
      String key,
      long eventMicros,
      long tieValue,
      int partition,
      long offset,
      long producedMicros,
      @Nullable Long value) {}

  private static final Comparator<Write> EXPECTED_ORDER =
      Comparator.<Write>comparingLong(write -> write.eventMicros / 1000)
          .thenComparing(write -> write.partition >= 0)
          .thenComparingLong(Write::tieValue)
          .thenComparingLong(Write::offset);

  @ParameterizedTest
  @EnumSource(TieOrder.class)
  void everyHistoryGivesTheRowsOfOneCleanPass(TieOrder tieOrder) {
    for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
      History history = new History(seed, tieOrder, false);
      history.runSteps();
      history.runNode("first");

      History cleanPass = new History(seed, tieOrder, false);
      cleanPass.topic = history.fullTopic;
      history.writes.stream().filter(write -> write.partition < 0).forEach(cleanPass::pushRow);
      cleanPass.runNode();
      for (String key : KEYS) {
        Write expected = history.findWinner(key);
        assertThat(history.generation.readValue(key))
            .as("seed %d, key %s", seed, key)
            .isEqualTo(expected == null ? null : expected.value);
        assertThat(history.generation.findRow(key))
            .as("seed %d, key %s", seed, key)
            .isEqualTo(cleanPass.generation.findRow(key));
      }
      assertThat(history.metrics.losses().count()).as("seed %d", seed).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource(TieOrder.class)
  void noStatedIntervalHoldsALostRecord(TieOrder tieOrder) {
    int lossCount = 0;
    for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
      History history = new History(seed, tieOrder, true);
      history.runSteps();
      history.runNode("first");

      history.checkIntervals();
      RowSink.Checkpoint last = history.generation.findCheckpoint("first");
      assertThat(last.untilMicros()).as("seed %d", seed).isGreaterThanOrEqualTo(last.sinceMicros());
      lossCount += history.metrics.losses().count() > 0 ? 1 : 0;
    }
    assertThat(lossCount).isGreaterThan(SEED_COUNT / 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"OFFSET", "TIMESTAMP"})
  void recordWithoutAValueFollowsTheLogOrStopsTheNode(TieOrder tieOrder) {
    int stopCount = 0;
    for (int seed = 0; seed < 10 * SEED_COUNT; seed++) {
      stopCount += new DeleteHistory(seed, tieOrder).checkOutcome() ? 1 : 0;
    }
    assertThat(stopCount).isBetween(SEED_COUNT, 9 * SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(OrderChangeHistory.Change.class)
  void noReplayServesAnEarlierRecordAfterTheOrderChanged(OrderChangeHistory.Change change) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new OrderChangeHistory(seed).checkOutcome(change);
    }
  }

  private static final class History extends IngestFixture {
    private final int seed;
    private final TieOrder tieOrder;
    private final boolean losesRecords;
    private final boolean isCompacted;
    private final MemoryTopic fullTopic = new MemoryTopic("stats", PARTITION_COUNT);
    private final List<Write> writes = new ArrayList<>();
    private final Map<String, Write> lastRecords = new HashMap<>();
    private final String[] writers = {"first", "second"};
    private final TopicIngester[] nodes = new TopicIngester[2];

    History(int seed, TieOrder tieOrder, boolean losesRecords) {
      super(seed);
      this.seed = seed;
      this.tieOrder = tieOrder;
      this.losesRecords = losesRecords;
      isCompacted = seed % 2 == 0;
      readAheadBytes = seed < SEED_COUNT ? 0 : 2000;
      topic = new MemoryTopic("stats", PARTITION_COUNT);
      if (isCompacted) {
        topic.enableCompaction(losesRecords ? DELETE_RETENTION : Duration.ofDays(1));
      }
      generation.setTieOrder(tieOrder);
      // Rows of a compacted topic are never late, so no stop is expected there.
      overrides =
          new StopOverrides(
              Set.of(), false, !isCompacted, false, false, false, !isCompacted, false, false);
    }

    void runSteps() {
      nodes[0] = openNode(writers[0]);
      nodes[1] = openNode(writers[1]);
      for (int step = 0; step < STEP_COUNT; step++) {
        nowMicros += random.nextInt(600);
        int index = random.nextInt(nodes.length);
        switch (random.nextInt(20)) {
          case 0, 1, 2, 3, 4, 5 -> produceRecord();
          case 6 -> pushRandomRow();
          case 7, 8 -> nodes[index].refreshTopic();
          case 9, 10 -> nodes[index].saveProgress();
          case 11 -> generation.saveRandomBlock();
          case 12 -> restartNode(index);
          case 13 -> removeRecords();
          default -> {
            if (nodes[index].canCopyRecords()) {
              nodes[index].copyRecords(Duration.ZERO);
            }
          }
        }
        checkIntervals();
      }
    }

    /** The old process saves no checkpoint, but its blocks may still arrive. */
    private void restartNode(int index) {
      if (index == 1 && random.nextBoolean()) {
        writers[1] = "replay" + nowMicros;
      }
      nodes[index] = openNode(writers[index]);
    }

    private void produceRecord() {
      String key = KEYS.get(random.nextInt(KEYS.size()));
      Write last = lastRecords.get(key);
      boolean hasFixedPartition = tieOrder == TieOrder.OFFSET || isCompacted;
      int partition =
          hasFixedPartition ? KEYS.indexOf(key) % PARTITION_COUNT : random.nextInt(PARTITION_COUNT);
      long eventMicros = createRecentMicros();
      long timestampMillis = createRecentMicros() / 1000;
      long createdMicros = createRecentMicros();
      if (isCompacted && last != null) {
        // Compaction keeps the last record, so that must also be the greatest.
        eventMicros = Math.max(eventMicros, last.eventMicros / 1000 * 1000);
        createdMicros = Math.max(createdMicros, last.tieValue);
        timestampMillis = Math.max(timestampMillis, last.tieValue / 1000);
      }
      Long value = (long) writes.size();
      String row = formatRow(key, eventMicros, value);
      if (random.nextInt(3) == 0) {
        value = null;
        row = addDeleteFlag(row);
        if (tieOrder != TieOrder.CREATED_TIME && random.nextBoolean()) {
          row = null;
          timestampMillis = Math.max(timestampMillis, eventMicros / 1000);
          eventMicros = timestampMillis * 1000;
        }
      }
      long tieValue =
          switch (tieOrder) {
            case OFFSET -> 0;
            case TIMESTAMP -> timestampMillis * 1000;
            case CREATED_TIME -> createdMicros;
          };
      Write write =
          new Write(
              key,
              eventMicros,
              tieValue,
              partition,
              topic.getEndOffset(partition),
              ++nowMicros,
              value);
      if (writes.stream()
          .anyMatch(other -> other.key.equals(key) && EXPECTED_ORDER.compare(other, write) == 0)) {
        // Equal offsets of two partitions leave the order to the bytes, which the model lacks.
        return;
      }
      if (tieOrder == TieOrder.CREATED_TIME) {
        row = addCreatedTime(row, createdMicros);
      }
      topic.append(partition, timestampMillis, key, row);
      fullTopic.append(partition, timestampMillis, key, row);
      writes.add(write);
      lastRecords.put(key, write);
    }

    /** Returns a time in one of a few milliseconds, so that most records tie with another. */
    private long createRecentMicros() {
      return nowMicros / 16_000 * 16_000 - random.nextInt(2500);
    }

    private void pushRandomRow() {
      long eventMicros = createRecentMicros();
      Write write =
          new Write(
              KEYS.get(random.nextInt(KEYS.size())),
              eventMicros,
              eventMicros,
              -1,
              ++nowMicros,
              nowMicros,
              -(long) writes.size());
      writes.add(write);
      pushRow(write);
    }

    private void pushRow(Write write) {
      generation.pushRow(write.key, write.eventMicros, write.producedMicros, write.value);
    }

    private void removeRecords() {
      if (isCompacted) {
        long expiredMicros = nowMicros - DELETE_RETENTION.toMillis() * 1000;
        topic.compact(
            record ->
                losesRecords
                    && writes.stream()
                        .anyMatch(
                            write ->
                                write.partition == record.partition()
                                    && write.offset == record.offset()
                                    && write.producedMicros < expiredMicros));
      } else if (losesRecords) {
        int partition = random.nextInt(PARTITION_COUNT);
        topic.deleteBefore(partition, random.nextLong(topic.getEndOffset(partition) + 1));
      }
    }

    private @Nullable Write findWinner(String key) {
      return writes.stream()
          .filter(write -> write.key.equals(key))
          .max(EXPECTED_ORDER)
          .orElse(null);
    }

    /**
     * Each record of an interval is saved or superseded, or compaction kept a later one instead.
     */
    void checkIntervals() {
      for (String writer : writers) {
        RowSink.Checkpoint checkpoint = generation.findCheckpoint(writer);
        if (checkpoint == null) {
          continue;
        }
        for (Write write : isCompacted ? lastRecords.values() : writes) {
          if (write.partition >= 0
              && write.producedMicros >= checkpoint.sinceMicros()
              && write.producedMicros <= checkpoint.untilMicros()
              && !isSavedOrSuperseded(write)) {
            throw new AssertionError(
                "seed %d: %s holds the lost %s".formatted(seed, checkpoint, write));
          }
        }
      }
    }

    private boolean isSavedOrSuperseded(Write write) {
      byte[] row = generation.findRow(write.key);
      if (row == null) {
        return false;
      }
      RowPosition stored = RowPosition.read(row, 0, row.length);
      Write storedWrite =
          new Write(
              write.key,
              stored.eventMicros(),
              stored.tieValue(),
              stored.hasStreamOrigin() ? 0 : -1,
              stored.recordOffset(),
              0,
              null);
      return EXPECTED_ORDER.compare(storedWrite, write) >= 0;
    }
  }
}
