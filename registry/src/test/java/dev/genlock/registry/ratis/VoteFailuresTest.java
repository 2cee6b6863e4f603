package dev.genlock.registry.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;

class VoteFailuresTest {
  private static final RaftPeerId PEER = RaftPeerId.valueOf("peer");
  private static final long ELECTION_NANOS = VoteFailures.MAX_SILENCE_NANOS / 3;

  private final VoteFailures failures = new VoteFailures();

  @Test
  void silentChannelIsReplacedOncePerPeriod() {
    assertThat(IntStream.range(0, 6).mapToObj(this::failElection))
        .containsExactly(false, false, true, false, false, true);
  }

  @Test
  void replyKeepsTheChannel() {
    failElection(0);
    failures.recordReply(PEER);

    assertThat(failElection(100)).isFalse();
  }

  private boolean failElection(int index) {
    return failures.recordFailure(PEER, index * ELECTION_NANOS, (index + 1) * ELECTION_NANOS);
  }
}
