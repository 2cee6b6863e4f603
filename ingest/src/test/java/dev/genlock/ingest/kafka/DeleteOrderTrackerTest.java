package dev.genlock.ingest.kafka;

import static dev.genlock.ingest.kafka.DeleteOrderTracker.survivesLaterDelete;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.ingest.kafka.DeleteOrderTracker.RowTimes;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class DeleteOrderTrackerTest {
  private static final byte[] KEY = {1};

  private final DeleteOrderTracker tracker = new DeleteOrderTracker();

  @Test
  void deleteTakesTheTimeOfTheRowInItsMillisecond() {
    tracker.observeRow(KEY, new RowTimes(5300, 5000), false);
    tracker.observeRow(new byte[] {2}, new RowTimes(5900, 5001), false);

    assertThat(tracker.orderDelete(KEY, new RowTimes(5000, 5002)))
        .isEqualTo(new RowTimes(5300, 5002));
    tracker.observeRow(KEY, new RowTimes(5400, 5003), false);
    assertThat(tracker.orderDelete(KEY, new RowTimes(4000, 5004)).eventMicros()).isEqualTo(4000);
  }

  @Test
  void deleteAlsoTakesACreatedTimeWithinItsMillisecond() {
    tracker.observeRow(KEY, new RowTimes(5000, 5700), true);
    assertThat(tracker.orderDelete(KEY, new RowTimes(5000, 5001)))
        .isEqualTo(new RowTimes(5000, 5700));
  }

  @Test
  void deleteOfAnEvictedRowKeepsItsTimeAndSupersedesOnlyEarlierStoredRows() {
    addRows(5300);
    RowTimes delete = new RowTimes(5000, 6000);

    assertThat(tracker.orderDelete(KEY, delete)).isEqualTo(delete);
    assertThat(tracker.mayFollowEvictedRow(delete)).isTrue();
    assertThat(survivesLaterDelete(new RowTimes(5300, 5999), delete)).isTrue();
    assertThat(survivesLaterDelete(new RowTimes(5300, 6001), delete)).isFalse();
    assertThat(survivesLaterDelete(new RowTimes(6000, 5999), delete)).isFalse();
  }

  @Test
  void timesOfATopicWithWholeMillisecondsNeverChange() {
    addRows(5000);

    assertThat(tracker.orderDelete(KEY, new RowTimes(5000, 6000)).eventMicros()).isEqualTo(5000);
    assertThat(tracker.mayFollowEvictedRow(new RowTimes(4000, 6000))).isFalse();
    assertThat(tracker.getMaxEventMicros()).isZero();
  }

  private void addRows(long eventMicros) {
    tracker.observeRow(KEY, new RowTimes(eventMicros, 0), false);
    for (int index = 0; index < 100_000; index++) {
      tracker.observeRow(
          ByteBuffer.allocate(4).putInt(index).array(), new RowTimes(eventMicros, 0), true);
    }
  }
}
