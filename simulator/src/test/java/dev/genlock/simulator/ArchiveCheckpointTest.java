package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Only a checkpoint rewrites an archive, so one must follow the rows that replays repeat. */
class ArchiveCheckpointTest extends SourceClusterFixture {
  @Test
  void replaysOfArchivedRowsTakeBoundedDiskSpace() {
    replicationFactor = 1;
    maxLogLength = 2;
    startCluster(1);
    List<Map<String, Object>> rows =
        IntStream.range(0, 500)
            .mapToObj(
                key ->
                    Map.<String, Object>of(
                        "id",
                        key,
                        "time",
                        getNow(),
                        "_created_time",
                        getNow(),
                        "text",
                        "x".repeat(8000)))
            .toList();
    awaitResult(writer.writeAsync(rows));
    runForMillis(1000);
    replaceRows(getNow(), 1.0);
    runForMillis(10_000);
    long byteCount = getStore(1).getDisk().measureUsedBytes();

    for (int replay = 0; replay < 5; replay++) {
      awaitResult(writer.writeAsync(rows));
      runForMillis(10_000);
      assertThat(getStore(1).getDisk().measureUsedBytes()).isLessThan(3 * byteCount);
    }
  }
}
