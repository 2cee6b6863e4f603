package dev.genlock.history.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.serving.ClientReply;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardFollowerTest extends HistoryFixture {
  @Test
  void keysOfAnUndatedCommitAreUnknownUntilItsLatestTime() throws IOException {
    recordCommits(createCommit(1, 10, 0), createCommit(2, 11, 0), createCommit(1, 20, 30));

    assertThat(findRows(1, 19, 20, 29, 30)).containsExactly(10L, UNKNOWN, UNKNOWN, 20L);
    assertThat(findRows(2, 25)).containsExactly(11L);
    assertThat(findRows(3, 25)).containsExactly(ABSENT);
  }

  @Test
  void laterWriteOfTheKeyEndsTheUnknownPeriod() throws IOException {
    recordCommits(createCommit(1, 20, 90), createCommit(1, 30, 0));

    assertThat(findRows(1, 29, 30)).containsExactly(UNKNOWN, 30L);
  }

  private static ClientReply.Commit createCommit(long id, long timeMicros, long latestMicros) {
    return new ClientReply.Commit(
        timeMicros,
        latestMicros,
        createRowBlock(id, createRow(timeMicros)),
        new byte[0],
        List.of());
  }

  private void recordCommits(ClientReply.Commit... commits) throws IOException {
    HistoryMetrics metrics = new HistoryMetrics(new SimpleMeterRegistry());
    new ShardFollower(null, new SourceCatalog(writer), writer, metrics, KEYS, null)
        .recordChanges(
            new ClientReply.Changes(
                1, commits.length, 0, true, true, 100, List.of(commits), Map.of()),
            Map.of(SOURCE.id(), SOURCE));
    writer.flush();
  }
}
