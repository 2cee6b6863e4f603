package dev.genlock.harness.bench;

import dev.genlock.client.SourceWriter;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.EventWorkload;
import dev.genlock.harness.workload.KeySampler;
import dev.genlock.harness.workload.StreamSampler;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadEntity;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The clients of one event loop that write events. */
final class EventLoad {
  private static final WriteMode PUSH = new WriteMode(ClientRequest.WriteKind.PUSH, null);

  private final WorkloadSpec spec;
  private final EventLoop loop;
  private final AcknowledgedVersions versions;
  private final RandomGenerator random;
  private final KeySampler keySampler;
  private final List<Function<List<EventWorkload.Event>, CompletableFuture<?>>> clients =
      new ArrayList<>();
  private final AtomicLong acknowledgedEventCount = new AtomicLong();
  private long nextId;

  EventLoad(
      Workload workload,
      Target target,
      EventLoop loop,
      int clientCount,
      AcknowledgedVersions versions,
      RandomGenerator random) {
    spec = workload.getSpec();
    this.loop = loop;
    this.versions = versions;
    this.random = random;
    keySampler = new KeySampler(workload, random);
    nextId = random.nextLong(1L << 60);
    while (clients.size() < clientCount) {
      clients.add(target.openEventClient(loop).join());
    }
  }

  /** Returns a function that pushes events through {@code writer}, for one thread. */
  static Function<List<EventWorkload.Event>, CompletableFuture<?>> createWriter(
      SourceWriter writer) {
    RowWriter row = new RowWriter(RowLayout.of(writer.getSource().definition()));
    RowBlockWriter block = new RowBlockWriter();
    return events -> {
      block.clear();
      events.forEach(
          event -> EventWorkload.appendEvent(block, row, writer.getSource().id(), event));
      return writer.writeBlockAsync(block.toByteArray(), PUSH);
    };
  }

  PoissonDriver start(RunSchedule schedule) {
    double eventsPerSecond =
        spec.events().eventsPerSecond() * clients.size() / spec.writes().clientCount();
    return new PoissonDriver(
        loop,
        schedule,
        eventsPerSecond / spec.writes().rowsPerCall(),
        WriteLoad.TIMEOUT,
        random,
        this::writeEvents);
  }

  /** Thread-safe. */
  long getAcknowledgedEventCount() {
    return acknowledgedEventCount.get();
  }

  private void writeEvents(PoissonDriver.Call call) {
    long nowMicros = loop.getWallTimeMicros();
    List<WorkloadEntity> groupings = versions.getGroupings();
    List<EventWorkload.Event> events = new ArrayList<>();
    while (events.size() < spec.writes().rowsPerCall()) {
      long[] keys = new long[groupings.size()];
      Arrays.setAll(
          keys, grouping -> keySampler.sampleKnownKey(groupings.get(grouping), nowMicros));
      events.add(
          new EventWorkload.Event(
              keys,
              StreamSampler.sampleEventTimeMicros(spec.writes(), random, nowMicros),
              nextId++,
              random.nextInt(100) < EventWorkload.LATE_PERCENT));
    }
    var _ =
        clients
            .get(random.nextInt(clients.size()))
            .apply(events)
            .whenCompleteAsync(
                (_, error) -> {
                  if (error != null) {
                    call.recordFailure(error);
                    return;
                  }
                  events.forEach(versions::recordEvent);
                  acknowledgedEventCount.addAndGet(events.size());
                  call.recordSuccess();
                },
                loop::execute);
  }
}
