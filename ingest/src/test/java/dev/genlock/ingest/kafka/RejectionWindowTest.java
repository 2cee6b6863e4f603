package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.CreatedTimeBase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RejectionWindowTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100})
  void rejectionsOfOneHourCountAcrossRestarts(int maxMarkerCount) {
    RejectionWindow window = new RejectionWindow();
    for (long index = 1; index <= 100; index++) {
      assertThat(window.addRejection(index * 5000, NOW_MILLIS + index * 30_000)).isEmpty();
      window = resumeWindow(window, maxMarkerCount);
    }

    assertThat(window.addRejection(600_000, NOW_MILLIS + 3_500_000)).hasValue(5000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100})
  void rareRejectionsAreNoGapAcrossRestarts(int maxMarkerCount) {
    RejectionWindow window = new RejectionWindow();
    for (long index = 0; index < 300; index++) {
      assertThat(window.addRejection(index * 5000, NOW_MILLIS + index / 60 * 7_200_000)).isEmpty();
      window = resumeWindow(window, maxMarkerCount);
    }
  }

  @Test
  void rareRejectionsOfOtherPartitionsMakeNoGapAfterARestart() {
    checkRejectionsBelowTheLimit(7_200_000);
  }

  @Test
  @ExpectedToFail("rejections-of-many-partitions-make-false-gap")
  void frequentRejectionsOfOtherPartitionsMakeNoGapAfterARestart() {
    checkRejectionsBelowTheLimit(60_000);
  }

  /** One of 100 partitions has 95 rejections an hour. */
  private static void checkRejectionsBelowTheLimit(long otherIntervalMillis) {
    long intervalMillis = 3_600_000 / 95;
    Map<String, RejectionWindow> windows = new HashMap<>();
    for (int partition = 0; partition < 100; partition++) {
      RejectionWindow window = new RejectionWindow();
      addRejections(window, 0, partition == 0 ? intervalMillis : otherIntervalMillis);
      windows.put("p" + partition, window);
    }

    List<CheckpointMarker> markers = RejectionWindow.allocateMarkers(windows, 1000);
    RejectionWindow resumed = new RejectionWindow();
    markers.stream()
        .filter(marker -> marker.partition().equals("p0"))
        .forEach(resumed::restoreMarker);

    assertThat(markers).hasSizeLessThanOrEqualTo(1000);
    addRejections(resumed, 100, intervalMillis);
  }

  private static void addRejections(RejectionWindow window, long firstIndex, long intervalMillis) {
    for (long index = firstIndex; index < firstIndex + 100; index++) {
      assertThat(window.addRejection(index * 5000, NOW_MILLIS + index * intervalMillis)).isEmpty();
    }
  }

  private static RejectionWindow resumeWindow(RejectionWindow window, int maxMarkerCount) {
    List<CreatedTimeBase> bases =
        window.getMarkers("p", maxMarkerCount).stream().map(CheckpointMarker::encodeBase).toList();
    assertThat(bases).hasSizeLessThanOrEqualTo(maxMarkerCount);
    RejectionWindow resumed = new RejectionWindow();
    CheckpointMarker.decodeMarkers(bases, CheckpointMarker.Kind.REJECTIONS)
        .forEach(resumed::restoreMarker);
    return resumed;
  }
}
