package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpPacerTest {
  private static final int MESSAGE_BYTES = 1000;

  private final CatchUpPacer pacer = new CatchUpPacer();

  /** Returns whether an entry as large as the next message to the joiner has to wait. */
  private boolean delaysLargeEntry(long matchIndex, long commitIndex) {
    pacer.recordAck(matchIndex, commitIndex);
    pacer.recordMessage(MESSAGE_BYTES);
    pacer.recordEntry(MESSAGE_BYTES);
    return pacer.isDelayingCommit();
  }

  @Test
  void delaysCommitsOnlyAfterTheJoinerHasTheEntriesThatItFirstLacked() {
    assertThat(delaysLargeEntry(100, 200)).isFalse();
    assertThat(delaysLargeEntry(199, 290)).isFalse();
    assertThat(delaysLargeEntry(200, 291)).isTrue();
  }

  @Test
  void delaysCommitsOnceTheyEqualTheEntriesThatTheJoinerFirstLacked() {
    assertThat(delaysLargeEntry(100, 200)).isFalse();
    assertThat(delaysLargeEntry(110, 299)).isFalse();
    assertThat(delaysLargeEntry(111, 300)).isTrue();
  }

  @Test
  void delaysCommitsDuringASecondSnapshotButNotTheFirst() {
    assertThat(delaysLargeEntry(PeerStream.UNKNOWN_INDEX, 1000)).isFalse();
    assertThat(delaysLargeEntry(1000, 1500)).isTrue();
    assertThat(delaysLargeEntry(PeerStream.UNKNOWN_INDEX, 1600)).isTrue();
  }
}
