package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.simulator.machine.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A joiner keeps what it receives on its heap until it has stored and acknowledged it. */
class WideRowRebuildTest extends SourceClusterFixture {
  private static final int ROW_BYTES = 2_500;
  private static final int ROW_COUNT = 48;
  private static final int SHARD_COUNT = 24;
  private static final long ACK_LATENCY_NANOS = 50_000_000;
  private static final Pattern FRAME_TO_JOINER = Pattern.compile("store-1 -> store-3 (\\d+) bytes");

  private final List<Frame> wideFrames = new ArrayList<>();

  private record Frame(long sentNanos, int byteCount) {}

  /** With a short log the primaries send snapshots, and with a long one entries. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10_000})
  void allShardsOfALoopSendOneWideRowPerAcknowledgement(int logLength) {
    maxLogLength = logLength;
    batchBytes = 32;
    copyWindowBytes = 2048;
    scheduler = new Scheduler(1, this::recordFrame);
    startCluster(3);
    callAdmin(new AdminRequest.ReshardKeyspace(1, SHARD_COUNT));
    runUntil(() -> cluster.getImage().keyspaces().get(1).shardIds().size() == SHARD_COUNT);
    for (int key = 0; key < ROW_COUNT; key++) {
      awaitResult(writer.writeAsync(createRows(key, 1, "x".repeat(ROW_BYTES))));
    }
    runForMillis(5000);

    getStore(3).crash(true, 5_000_000_000L);
    getStore(3).replaceDisk(true);
    cluster.network.slowDown(
        getStore(3).getHost(), getStore(1).getHost(), CUT_NANOS, ACK_LATENCY_NANOS);
    wideFrames.clear();
    runUntil(() -> !wideFrames.isEmpty());
    runUntil(
        () ->
            cluster.getImage().rosters().values().stream()
                .allMatch(roster -> roster.readers().size() == 3));

    assertThat(getStore(3).getCount("genlock.store.snapshots.installed") > 0)
        .isEqualTo(logLength == 1);
    assertThat(wideFrames).hasSizeGreaterThan(ROW_COUNT / 4);
    assertThat(wideFrames.stream().mapToInt(this::countUnacknowledgedBytes).max().orElseThrow())
        .isLessThan(2 * ROW_BYTES);
  }

  /** Returns the bytes that were sent before an acknowledgement of {@code first} could arrive. */
  private int countUnacknowledgedBytes(Frame first) {
    return wideFrames.stream()
        .filter(frame -> frame.sentNanos >= first.sentNanos)
        .filter(frame -> frame.sentNanos < first.sentNanos + ACK_LATENCY_NANOS)
        .mapToInt(Frame::byteCount)
        .sum();
  }

  private void recordFrame(String traceLine) {
    Matcher match = FRAME_TO_JOINER.matcher(traceLine);
    int byteCount = match.find() ? Integer.parseInt(match.group(1)) : 0;
    if (byteCount > ROW_BYTES) {
      wideFrames.add(new Frame(scheduler.getNowNanos(), byteCount));
    }
  }
}
