package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Roster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FragmentAssemblerTest {
  private final FragmentAssembler assembler = new FragmentAssembler();

  @Test
  void joinsReorderedAndRepeatedFragments() {
    assertThat(addByte(1, 7, 1, 20)).isNull();
    assertThat(addByte(1, 7, 1, 20)).isNull();

    assertThat(addByte(1, 7, 0, 10)).containsExactly(10, 20);
  }

  @Test
  void neverMixesFramesOrProcesses() {
    assertThat(addByte(1, 7, 0, 10)).isNull();
    assertThat(addByte(2, 7, 1, 20)).isNull();
    assertThat(addByte(1, 8, 1, 40)).isNull();
    assertThat(addByte(1, 7, 0, 10)).isNull();

    assertThat(addByte(1, 8, 0, 30)).containsExactly(30, 40);
  }

  @Test
  void dropsAnAbandonedFrame() {
    assertThat(addByte(1, 7, 0, 10)).isNull();
    for (int tick = 0; tick <= FragmentAssembler.ABANDON_TICKS; tick++) {
      assembler.tick();
    }

    assertThat(addByte(1, 7, 1, 20)).isNull();
  }

  private byte @Nullable [] addByte(long incarnation, long frameId, int offset, int value) {
    return assembler.addFragment(
        new Roster.Reader("a", incarnation),
        new PeerMessage.Fragment(1, frameId, 2, offset, new byte[] {(byte) value}));
  }
}
