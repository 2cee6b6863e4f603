package dev.genlock.harness.valkey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.genlock.harness.bench.BenchOptions;
import dev.genlock.harness.bench.Benchmark;
import dev.genlock.harness.bench.Peer;
import dev.genlock.harness.bench.RunSummary;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadFile;
import dev.genlock.launcher.cluster.ClusterOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ValkeyPeerTest {
  @Test
  void slotMatchesTheCheckValueOfCrc16() {
    assertThat(HashSchema.getSlot("123456789".getBytes(StandardCharsets.US_ASCII)))
        .isEqualTo(0x31C3);
  }

  @Test
  void peerServesBatchesWithNoWrongAnswerAndStopsItsServers() {
    Optional<Path> server = ValkeyPeer.findServer();
    assumeTrue(server.isPresent(), "neither valkey-server nor redis-server is on PATH");
    Workload workload =
        new Workload(
            WorkloadFile.readBundled(
                "tiny.yaml", "reads.vectors_per_call=3", "reads.timeout_seconds=10"));
    Peer peer = new ValkeyPeer(server.get(), 2, List.of(), true);
    BenchOptions options =
        new BenchOptions(
            List.of(), List.of(600.0), false, false, List.of(), peer, true, ClusterOptions.DEFAULT);

    RunSummary run = new Benchmark(workload, options, message -> {}).run().peerRuns().getFirst();

    assertThat(run.examples()).isEmpty();
    assertThat(run.vectorsPerSecond()).isBetween(500.0, 700.0);
    assertThat(run.writes().rowsPerSecond()).isPositive();
    assertThat(ProcessHandle.current().children()).isEmpty();
  }
}
