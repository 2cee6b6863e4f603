package dev.genlock.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardTableTest {
  @Test
  void dropsOnlyRecordedActivityAndKeepsItsLastIntervals() {
    ShardTable table = new ShardTable(1, null);
    for (long timeMicros = 0; timeMicros < 1000; timeMicros += 10) {
      table.recordProgress(timeMicros, 5);
    }

    table.dropActivity(300);
    assertThat(table.getActivity().getFirst().startMicros()).isEqualTo(300);
    table.dropActivity(2000);
    assertThat(table.getActivity()).hasSize(16);
  }
}
