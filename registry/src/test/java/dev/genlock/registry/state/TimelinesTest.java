package dev.genlock.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.control.RegistryPosition;
import org.junit.jupiter.api.Test;

class TimelinesTest {
  private final Timelines restoredCopy =
      Timelines.EMPTY.startTimeline("a", 0).startTimeline("c", 5);

  @Test
  void containsOnlyTheEpochsBeforeTheCopyAndItsOwn() {
    assertThat(restoredCopy.containsPosition(new RegistryPosition("a", 5), 100)).isTrue();
    assertThat(restoredCopy.containsPosition(new RegistryPosition("c", 100), 100)).isTrue();
    assertThat(restoredCopy.containsPosition(new RegistryPosition("a", 6), 100)).isFalse();
    assertThat(restoredCopy.containsPosition(new RegistryPosition("b", 6), 100)).isFalse();
    assertThat(restoredCopy.containsPosition(new RegistryPosition("c", 101), 100)).isFalse();
    assertThat(Timelines.EMPTY.containsPosition(new RegistryPosition("a", 1), 100)).isFalse();
  }

  @Test
  void acceptsAPositionThatPrecedesTheRetainedTimelines() {
    Timelines timelines = restoredCopy;
    for (int index = 0; index < Timelines.MAX_ENTRY_COUNT; index++) {
      timelines = timelines.startTimeline("t" + index, 10);
    }

    assertThat(timelines.entries()).hasSize(Timelines.MAX_ENTRY_COUNT);
    assertThat(timelines.containsPosition(new RegistryPosition("c", 10), 100)).isTrue();
    assertThat(timelines.containsPosition(new RegistryPosition("c", 11), 100)).isFalse();
  }
}
