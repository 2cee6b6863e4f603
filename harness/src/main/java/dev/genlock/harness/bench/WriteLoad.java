package dev.genlock.harness.bench;

import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.KeySampler;
import dev.genlock.harness.workload.StreamSampler;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The writing clients of one event loop. */
final class WriteLoad {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final WorkloadSpec.Writes spec;
  private final EventLoop loop;
  private final AcknowledgedVersions versions;
  private final RandomGenerator random;
  private final KeySampler keySampler;
  private final StreamSampler streamSampler;
  private final List<CompletableFuture<Target.WriteClient>> clients = new ArrayList<>();
  private final AtomicLong acknowledgedRowCount = new AtomicLong();

  WriteLoad(
      Workload workload,
      Target target,
      EventLoop loop,
      int clientCount,
      AcknowledgedVersions versions,
      RandomGenerator random) {
    this.spec = workload.getSpec().writes();
    this.loop = loop;
    this.versions = versions;
    this.random = random;
    keySampler = new KeySampler(workload, random);
    streamSampler = new StreamSampler(workload, random);
    for (int i = 0; i < clientCount; i++) {
      clients.add(target.openWriteClient(loop));
    }
  }

  void waitUntilOpen() {
    clients.forEach(CompletableFuture::join);
  }

  PoissonDriver start(RunSchedule schedule) {
    double rowsPerSecond = spec.rowsPerSecond() * clients.size() / spec.clientCount();
    return new PoissonDriver(
        loop, schedule, rowsPerSecond / spec.rowsPerCall(), TIMEOUT, random, this::write);
  }

  /** Thread-safe. */
  long getAcknowledgedRowCount() {
    return acknowledgedRowCount.get();
  }

  private void write(PoissonDriver.Call call) {
    WorkloadView view = streamSampler.sampleView();
    long nowMicros = loop.getWallTimeMicros();
    long[] keys =
        IntStream.range(0, spec.rowsPerCall())
            .mapToLong(i -> keySampler.sampleWriteKey(view, nowMicros))
            .filter(key -> key != KeySampler.NO_KEY)
            .toArray();
    long[] eventTimesMicros = new long[keys.length];
    // Distinct times make each row of a repeated key a version of its own.
    Arrays.setAll(
        eventTimesMicros, i -> streamSampler.sampleEventTimeMicros(nowMicros - keys.length + i));
    Target.WriteClient client = clients.get(random.nextInt(clients.size())).join();
    var _ =
        client
            .write(view, keys, eventTimesMicros)
            .whenCompleteAsync(
                (result, error) -> {
                  if (error != null) {
                    call.recordFailure(error);
                    return;
                  }
                  for (int i = 0; i < keys.length; i++) {
                    versions.record(view, keys[i], eventTimesMicros[i]);
                  }
                  acknowledgedRowCount.addAndGet(keys.length);
                  call.recordSuccess();
                },
                loop::execute);
  }
}
