package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.CreatedTimeBase;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
