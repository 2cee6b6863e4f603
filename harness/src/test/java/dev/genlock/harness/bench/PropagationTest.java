package dev.genlock.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PropagationTest {
  @Test
  void eachClientCountsOnceWithItsFirstNoticeAfterTheChange() {
    List<Propagation.Notice> notices =
        List.of(
            new Propagation.Notice(0, 3),
            new Propagation.Notice(0, 10.25),
            new Propagation.Notice(0, 15),
            new Propagation.Notice(1, 10.75));
    assertThat(
            Propagation.describe(new RunRecord.Event(10, 0.1, true, "promoted"), notices)
                .description())
        .isEqualTo(
            "promoted; known to 50% of 2 clients 0.25 s after the request, and to 99% after 0.75 s");
  }
}
