package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.ingest.kafka.DeleteOrderTracker.RowTimes;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class DeleteOrderTrackerTest {
  private static final byte[] KEY = {1};

  private final DeleteOrderTracker tracker = new DeleteOrderTracker();

  @Test
  void deleteTakesTheTimeOfTheRowInItsMillisecondAndALaterRowKeepsItsOwn() {
    tracker.orderRow(KEY, new RowTimes(5300, 5000), false);
    tracker.orderRow(new byte[] {2}, new RowTimes(5900, 5001), false);

    assertThat(tracker.orderDelete(KEY, new RowTimes(5000, 5002)))
        .isEqualTo(new RowTimes(5300, 5002));
    assertThat(tracker.orderRow(KEY, new RowTimes(5400, 5003), false).eventMicros())
        .isEqualTo(5400);
    assertThat(tracker.orderDelete(KEY, new RowTimes(4000, 5004)).eventMicros()).isEqualTo(4000);
  }

  @Test
  void deleteAlsoTakesACreatedTimeWithinItsMillisecond() {
    tracker.orderRow(KEY, new RowTimes(5000, 5700), true);
    assertThat(tracker.orderDelete(KEY, new RowTimes(5000, 5001)))
        .isEqualTo(new RowTimes(5000, 5700));
  }

  @Test
  void offsetStillDecidesAfterTheRowWasEvicted() {
    addRows(5300);

    assertThat(tracker.orderDelete(KEY, new RowTimes(5000, 6000)))
        .isEqualTo(new RowTimes(5999, 6000));
    assertThat(tracker.orderRow(KEY, new RowTimes(5400, 6001), false))
        .isEqualTo(new RowTimes(5999, 6001));
  }

  @Test
  void timesOfATopicWithWholeMillisecondsNeverChange() {
    addRows(5000);

    assertThat(tracker.orderDelete(KEY, new RowTimes(5000, 6000)).eventMicros()).isEqualTo(5000);
    assertThat(tracker.getMaxEventMicros()).isZero();
  }

  private void addRows(long eventMicros) {
    tracker.orderRow(KEY, new RowTimes(eventMicros, 0), false);
    for (int index = 0; index < 100_000; index++) {
      tracker.orderRow(
          ByteBuffer.allocate(4).putInt(index).array(), new RowTimes(eventMicros, 0), true);
    }
  }
}
